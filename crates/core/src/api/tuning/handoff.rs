//! Moving a shard to another node.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Handoff:
    /// The least and the most time that stopped actors wait for the directory to answer a claim. They wait
    /// longer only for a directory whose last answer took over half of that.
    wait_for_claim: (Duration, Duration) = (ms(100), ms(1600));
    /// How many shards a node takes in at once, so that their copying doesn't slow its own players.
    arrivals_at_once: usize = 2, drawn from 1 => 6;
    /// A dead node's actors are unavailable until they arrive, so more of those shards are taken at
    /// once.
    recoveries_at_once: usize = 8, drawn from 6 => 16;
    /// Whatever the target lacks at the fence, it must apply while players wait. So the fence waits
    /// until the target is no more than one commit interval and this much behind.
    fence_lag: Duration = ms(3), drawn from ms(1) => ms(20);
    /// The lag that is tolerated grows by the time spent waiting, divided by this.
    lag_per_wait: u32 = 50, drawn from 10 => 50;
    /// Of an actor that is far behind, only this many messages are sent on: enough to keep it busy
    /// until their senders, who still have them all, have heard of the move.
    forwarded_per_actor: usize = 64, drawn from 1 => 64;
    /// How many bytes of images may be on their way to the target, where they delay other messages
    /// on the link.
    window_bytes: usize = 1 << 20, drawn from 4 << 10 => 1 << 20;
    /// Once this many bytes of turns have had to wait for the target, a copy goes on in rounds. Fewer are
    /// followed sooner than a summary of them could be made.
    most_behind: usize = 4 << 20, drawn from 0 => 4 << 20;
    /// Entries that are held back are dropped at this many times what their summary may weigh. A target follows
    /// entries while more come, but can begin with a summary only once it has all of that.
    entries_per_summary: usize = 4, drawn from 0 => 4;
}

/// How long a target remembers at least that it renounced a move, in case the source missed the
/// message.
pub(crate) const RENUNCIATION_KEPT: Duration = secs(60);
/// How long the target may take, besides the directory's time, before the source races its claim. That
/// doubles each time that a target of the shard is late, or targets that are all slow would never get it.
pub const TIME_TO_CLAIM: Duration = ms(800);
/// A source that has nothing to send tells the target this often that the move goes on.
pub(crate) const SOURCE_SIGN_OF_LIFE: Duration = secs(1);
/// A source that sends nothing for this long is given up.
pub(crate) const LONGEST_SOURCE_SILENCE: Duration = SOURCE_SIGN_OF_LIFE.saturating_mul(10);
/// One chunk can take long to arrive and be logged. The source hears this often that the move goes on.
pub(crate) const TARGET_SIGN_OF_LIFE: Duration = ms(500);
/// The deadline on each step before the fence: a target that is silent for this long is given up.
pub(crate) const LONGEST_TARGET_SILENCE: Duration = TARGET_SIGN_OF_LIFE.saturating_mul(4);
/// The target of a drain may always fall this far behind, before the actors stop for it.
pub(crate) const CATCH_UP: Duration = secs(4);
/// A turn that goes on for this long behind the fence has the fence lifted, so that only its own
/// actor's players wait for it.
pub(crate) const LONGEST_TURN_BEHIND_FENCE: Duration = ms(250);
/// A fence is lifted at most this often in one move. Then the whole shard waits for its last turns,
/// or long turns that keep coming would hold the move up for ever.
pub(crate) const MOST_LIFTS: u32 = 2;
/// For the same reason, the fence waits only for the long visits that begin this soon after the shard
/// has begun to close.
pub(crate) const TIME_TO_CLOSE: Duration = secs(2);
/// How long stopped actors wait for their target to catch up, before the move is called off.
pub(crate) const LONGEST_PAUSE: Duration = secs(5);
/// That doubles each time that a move of the shard is called off for it, without a limit, or a shard
/// that needs longer would be stopped again and again. The lag at which it stops falls to a quarter
/// too, but only this often.
pub(crate) const MOST_QUARTERED_LAGS: u32 = 3;
/// A turn or a settling that keeps a move waiting for this long is named as what holds a drain up.
pub(crate) const SLOW_STEP: Duration = secs(3);
/// In a recovery, a node lacks the object store once that has been silent for this long.
pub(crate) const STORE_LAG: Duration = secs(1);
