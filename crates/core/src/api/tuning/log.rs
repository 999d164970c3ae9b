//! Writing, replicating, trimming and reading a node's log.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Log:
    /// The most batches in flight. More would only queue at a slow disk, where one larger batch is
    /// cheaper.
    batches_in_flight: usize = 2, drawn from 1 => 8;
    /// With no more clients than this, a batch has so few messages that a longer interval would only delay them.
    few_clients: u64 = 500;
    /// An idle node commits an empty batch this many times in a lease, to keep it.
    renewals_per_lease: u32 = 3, drawn from 3 => 6;
    /// How long after a commit was due a batch may still be cut for it.
    longest_grace: Duration = ms(2), drawn from ms(0) => ms(5);
    /// A draining node will soon drop its log, so it replaces a draining replica only after this
    /// long.
    keep_draining_replica_for: Duration = secs(20), drawn from secs(2) => secs(20);
    /// How long a log waits for links to its best replicas, before it makes do with others.
    wait_for_links: Duration = ms(500), drawn from ms(100) => secs(1);
    /// A new segment waits this long for a checkpoint, before the old batches are copied to it
    /// instead.
    wait_for_checkpoint: Duration = ms(700), drawn from ms(0) => secs(1);
    /// Every node must process every write to the directory. So the time between two trims whose
    /// only use is to free objects grows by this much for each node in the cluster.
    trim_gap_per_node: Duration = ms(200), drawn from ms(0) => ms(400);
    /// A new log goes on looking for better replicas while its segment is smaller than this.
    young_bytes: u64 = 256 << 10, drawn from 0 => 1 << 20;
    /// And while it has had fewer segments than this.
    young_segments: u32 = 16, drawn from 2 => 16;
    /// How many bytes of old batches may be on their way to the slowest replica.
    backfill_window_bytes: usize = 1 << 20, drawn from 4 << 10 => 1 << 20;
    /// How often a node that can't reach the directory offers its log's change to a peer.
    between_offers: Duration = ms(500), drawn from ms(100) => secs(1);
    /// A replica is read in large pages, because a reader waits for one before it asks for the next.
    page_bytes: usize = 1 << 20, drawn from 4 << 10 => 1 << 20;
    /// Reading stays this many pages ahead of its user at most.
    pages_ahead: usize = 2, drawn from 1 => 4;
    /// A reader asks a silent replica again after this long.
    ticks_to_ask_again: u32 = 5, drawn from 2 => 10;
    /// A disk is given no more batches while this many bytes wait for it.
    disk_queue_bytes: usize = 64 << 20, drawn from 256 << 10 => 64 << 20;
}

/// A node commits less often while its event loop takes more than this share of a core, and more often
/// below half of that.
pub(crate) const BUSY_LOOP: f64 = 0.6;
/// A node with many clients commits more often only if each gets so much news in a second.
pub(crate) const EAGER_NEWS_PER_SECOND: f64 = 2.0;
/// It doubles its commit interval while its loop waits for a core for a greater share of the time than this, and
/// goes back at a smaller one. A doubling halves the wake-ups that wait, so the two are further apart than that.
pub(crate) const SHORTAGE: std::ops::Range<f64> = 0.08..0.25;
/// That share is a mean of about so many ticks.
pub(crate) const SHORTAGE_TICKS: f64 = 4.0;
/// No doubled interval is longer than a tick, or than one such part of the lease.
pub(crate) const DOUBLED_INTERVALS_PER_LEASE: u32 = 12;
/// A log that has cut no batch for this many intervals doesn't wait for the beat.
pub(crate) const QUIET_INTERVALS: u32 = 4;
/// For this long after a real-time input, a node leaves no socket unread until its next commit.
pub(crate) const REAL_TIME_LINGERS: Duration = secs(5);
/// A log takes only half of its lease if this many slow commits fit in that.
pub(crate) const COMMITS_PER_HALF_LEASE: u32 = 8;
/// Large payloads are cut up, so that other actors' turns can go between the pieces.
pub(crate) const PIECE_BYTES: usize = 64 << 10;
/// No turn starts while this many bytes wait for the disks.
pub(crate) const UNCOMMITTED_BYTES: usize = 8 << 20;
/// Large payloads add to a batch only while it is smaller than this, so that its commit stays
/// quick.
pub(crate) const BULK_BATCH_BYTES: usize = 4 * PIECE_BYTES;
/// The entries of a large visit join a batch whole only while it is smaller than this. The disk and the link
/// to each replica keep a copy of a batch, so a burst would take several times its size.
pub(crate) const VISITS_BATCH_BYTES: usize = 4 * BULK_BATCH_BYTES;
/// What a batch takes on a disk beyond its records, roughly. Counting it makes an idle log get
/// trimmed too.
pub(crate) const BATCH_OVERHEAD_BYTES: u64 = 64;
/// How many batches may be on their way to one replica. The link would keep a copy of each for a
/// replica that is slow.
pub(crate) const MAX_IN_FLIGHT: u64 = 256;
/// And how many bytes: as many as may wait for a commit.
pub(crate) const MAX_BYTES_IN_FLIGHT: usize = UNCOMMITTED_BYTES;
/// A replica that takes this long over a batch is replaced, and then passed over for a while.
pub const SLOW_REPLICA: Duration = secs(3);
/// A draining node that fails to store a log waits this long for that to reach its new replicas. That
/// is longer than a slow replica is passed over, so it has been tried again by then.
pub(crate) const WAIT_FOR_NEW_REPLICAS: Duration = SLOW_REPLICA.saturating_mul(15);
/// A slow replica gets this many of the writer's quickest round trips more.
pub(crate) const ROUND_TRIPS_PER_BATCH: u32 = 8;
/// One that answers gets this many of the writer's own syncs, if that is longer.
pub(crate) const SYNCS_PER_BATCH: u32 = 4;
/// That doubles with each segment that no checkpoint has made needless, up to this often.
pub(crate) const MOST_DOUBLED_SYNCS: usize = 4;
/// A batch that takes longer than a lease is only slow, until it has taken this many times as long as the last.
pub(crate) const COMMITS_TO_BE_STUCK: u32 = 4;
/// A node keeps at most this many logs, its own included, even if others then lack its zone.
pub const LOGS_PER_NODE: usize = 6;
/// An actor logs its runtime state once it has logged this many times as much in outputs.
pub(crate) const OUTPUTS_PER_RUNTIME_STATE: usize = 16;
/// The memory that batches may take while they wait for the slowest replica.
pub(crate) const RETAINED_BYTES: usize = 64 << 20;
/// A reader turns from a silent replica to another after this long.
pub(crate) const TICKS_TO_ASK_ANOTHER: u32 = 30;
/// A reader that has had no page for this long says whom it waits for.
pub(crate) const TICKS_TO_STALL: u32 = 100;
