//! What an actor's runtime keeps, and how it is saved.

use std::time::Duration;

use super::secs;

/// What one stream of letters may have on its way, and so in its receiver's mailbox.
pub(crate) const LETTER_WINDOW_BYTES: usize = 256 << 10;
/// A node counts the backlog of a stream by its receiver, once it is larger than this.
pub(crate) const SMALL_BACKLOG_BYTES: usize = 8 << 10;
/// What an ask that waits for its answer counts as, with what the game is likely to keep for it.
pub(crate) const DEFERRED_ASK_BYTES: usize = 1 << 10;
/// A client whose deliveries are dropped at its close is still told of this many failures.
pub const LAST_FAILURES: usize = 32;
/// Every gateway attaches again after a move. It gets at least this many sweeps for that.
pub(crate) const SWEEPS_TO_ATTACH: u32 = 2;
/// Looking at every session is worth it after this many bytes were delivered, and so many more for
/// each session.
pub(crate) const BYTES_BETWEEN_LOOKS: (usize, usize) = (16 << 10, 64);
/// The marks of replaced pushes are tidied once they are this many more than half of all.
pub(crate) const SPARE_MARKS: usize = 16;
/// Every actor is looked at once in a sweep, and sessions expire after so many sweeps.
pub const LONGEST_SWEEP: Duration = secs(5);
/// An actor with more sessions, streams and receipts than this is aged in a visit, which the event loop needn't wait for.
pub(crate) const AGED_IN_PLACE: usize = 512;
/// Sweeps are shorter if a session would otherwise expire after fewer than this many.
pub(crate) const LEAST_SWEEPS_TO_EXPIRE: u32 = 8;
/// A rewind is delivered under a multiple of this, so that two numbers show whether one lies between
/// them. It skips at least half as many, which is far more than fit between two saves.
pub(crate) const REWIND_NUMBERS: u64 = 1 << 32;
/// A player answers for the letters, timers and effects that follow from its message, for this many steps.
pub(crate) const INSTIGATED_STEPS: u8 = 8;
/// If all holders of a shard's sessions attach within this time of its arrival, nobody is waited for.
pub(crate) const TIME_TO_NAME_HOLDERS: Duration = secs(1);
/// Drained nodes that end within this time share one look at all of a node's sessions. The first doesn't wait.
pub(crate) const BETWEEN_ROLL_CALLS: Duration = secs(1);
/// After a handoff, the idle channels that no digest settles attach over this time.
pub(crate) const IDLE_ATTACHES: Duration = TIME_TO_NAME_HOLDERS.checked_div(2).unwrap();
/// A digest waits this long for its actors to be idle.
pub(crate) const DIGEST_PATIENCE: Duration = super::ms(50);
/// A member that says that its mail waits, or that its answer to an announcement is in the mail, is waited for
/// this much longer. It is
/// asked again within half of that.
pub(crate) const TIME_FOR_LATE_MAIL: Duration = super::mail::LONGEST_RESEND.saturating_mul(2);
/// Once a node's actors retain one part in this many of `retention_bytes`, it finds out which of their clients' nodes are late.
pub(crate) const PARTS_TO_ASK_A_HOLDER: usize = 16;
/// While all asks of a node wait, a client that is this far behind the least rate in reading its answers is closed.
pub(crate) const TIME_TO_CONFIRM_MS: u64 = 30_000;

/// How old the copy of a letter may be that opens a stream. Its receiver forgets a stream a `session_timeout` after
/// the last copy at the earliest, and the cluster's clock may run a sixteenth slow.
pub(crate) fn oldest_first_letter(session_timeout: Duration) -> Duration {
    session_timeout / 8 * 7
}
