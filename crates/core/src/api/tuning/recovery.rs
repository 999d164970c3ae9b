//! Sealing a dead node's log, and giving its shards away.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Recovery:
    /// What may be on its way to a new owner. No pace limits it, since these actors are unavailable
    /// until it has arrived.
    window_bytes: usize = 1 << 20, drawn from 4 << 10 => 1 << 20;
    /// How many shards are being given away at once.
    shards_at_once: usize = 32, drawn from 4 => 32;
    /// After a new owner has opened a shard, the coordinator waits this long for its view to show
    /// that.
    view_lag: Duration = secs(1), drawn from ms(200) => secs(2);
}

/// Missing answers to a seal are normal for this long, while leases run out and nodes restart.
pub(crate) const WAIT_FOR_SEALS: Duration = secs(3);
/// The time before a round of sealing begins again.
pub(crate) const SEAL_PAUSE: Duration = secs(1);
/// How many records are read between two looks at the clock.
pub(crate) const RECORDS_PER_LOOK: usize = 256;
/// When all nodes stop, each has at least this long for its last checkpoint. It waits for recoveries
/// only while it has more.
pub(crate) const TIME_FOR_LAST_CHECKPOINTS: Duration = secs(15);
/// A shard that a busy node has declined is offered again after the time since one last opened, divided by this.
pub(crate) const WAIT_PER_PAUSE: u32 = 4;
/// A target that has taken a shard may be silent twice as long as the last one that did so and was given up, but
/// only this many times the usual span.
pub(crate) const MOST_PATIENCE: u32 = 16;
/// A recovery that opens no shard for this long is named as a problem.
pub(crate) const SLOW_RECOVERY: Duration = secs(10);
