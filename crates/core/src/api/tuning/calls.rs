//! Calls by HTTP, and jobs.

use std::time::Duration;

use super::secs;

/// The longest idempotency key.
pub const MAX_KEY_BYTES: usize = 255;
/// A deduplicator keeps a call's outcome for at least this long.
pub const RECEIPTS_KEPT: Duration = secs(24 * 3600);
/// The time of the last salvage is written anew once it is this old.
pub const SALVAGE_NOTED_EVERY: Duration = secs(30);
/// A deduplicator drops its old receipts this often. It is also the span in which it counts a player's actors.
pub const DEDUPLICATOR_SWEEP: Duration = secs(3600);
/// One that keeps nothing ends this long after its last call. No actor sleeps so shortly before its timer.
pub const DEDUPLICATOR_LINGERS: Duration = super::snapshots::WAKE_EARLY;
/// A call waits this long for its deduplicator, as it then does for its answer.
pub(crate) const CALL_PATIENCE: Duration = secs(60);
/// It keeps a receipt this much longer, since nodes' readings of the time differ.
pub const RECEIPTS_LEEWAY: Duration = secs(60);
/// A backend's calls are spread over so many deduplicators. Changing it would lose their receipts.
pub(crate) const DEDUPLICATORS_OF_A_BACKEND: u64 = 64;
/// A player's deduplicator takes no new key while its receipts weigh this much.
pub const PLAYER_RECEIPT_BYTES: u64 = 1 << 20;
/// The same for each deduplicator of a backend. It leaves room in the state for the answers that are on their way.
pub const BACKEND_RECEIPT_BYTES: u64 = 128 << 20;
/// How many of a player's calls with keys may run at once. Each answer must be kept, however large it is.
pub const RUNNING_KEYS_OF_A_PLAYER: u32 = 8;
/// Such a call counts for as long as its caller waits.
pub const RUNNING_KEY_COUNTS_FOR: Duration = secs(60);
/// After that it counts only at its actor, and towards this many in all.
pub const UNANSWERED_KEYS_OF_A_PLAYER: usize = 32;
/// What a receipt weighs besides its key and its answer.
pub const RECEIPT_BYTES: u64 = 100;
/// How many repeats may wait for one call. Of more, the oldest run out of time.
pub const WAITING_REPEATS: usize = 64;
/// How many actors a player may call between two sweeps, since each call may create one.
pub const ACTORS_OF_A_PLAYER: usize = 1000;

/// A run of a job is divided among so many actors. Each keeps some bytes for two minutes after an answer.
pub const JOB_PARTS: u32 = 64;
/// How many of a part's messages are on their way at once.
pub const JOB_WINDOW: u32 = 16;
/// A part reports its progress this often.
pub const JOB_REPORT: Duration = secs(1);
/// After so many reports, it stops waiting for the answers so far. So a halted actor holds up no other.
pub const JOB_PATIENCE_REPORTS: u32 = 10;
/// The parts of a run that haven't ended are asked this often whether they are still there.
pub const JOB_ROLL_CALL: Duration = secs(3);
/// A part counts as lost once it has been missing for this long. A sweep must first have told of a salvage.
pub const JOB_PART_MISSED_FOR: Duration = super::actors::LONGEST_SWEEP.saturating_add(secs(1));
/// A cancel waits this long for its run's final counts.
pub const JOB_CANCEL_PATIENCE: Duration = secs(9);
/// A new job whose first run was due no longer ago than this runs at once. An older time only gives its beat.
pub const JOB_START_GRACE: Duration = secs(120);
/// How many jobs a cluster keeps, finished ones included.
pub const MAX_JOBS: usize = 256;
/// The longest name of a job.
pub const MAX_JOB_NAME_BYTES: usize = 100;
/// The largest message of a job.
pub const MAX_JOB_BODY_BYTES: usize = 64 << 10;
