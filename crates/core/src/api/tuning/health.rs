//! When a node counts as sick, and when it empties itself.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Health:
    /// How often a node compares its times with those of its peers. Sickness is counted in these.
    checkup_every: Duration = secs(1);
}

/// A time stands out if it is this many times that of the peers, and this much more.
pub(crate) const STANDS_OUT: (u32, Duration) = (4, ms(20));
/// A round in which a time stands out raises the score, and any other lowers it. At the first of
/// these scores the node is sick, and at the second it empties itself. At zero it is well again.
pub(crate) const SICK_AT: u32 = 4;
/// The second of those scores.
pub(crate) const EMPTIES_AT: u32 = 12;
/// The good rounds after which a node that has emptied itself is well. They double each time.
pub(crate) const PROBATION: u32 = 30;
/// How often they double at most.
pub(crate) const MOST_DOUBLINGS: u32 = 7;
/// The rounds for which a sick node stays in use, once it has returned because it was needed.
pub(crate) const REST: u32 = 10;
/// One of this many nodes may be emptying itself, or one in a smaller cluster.
pub(crate) const NODES_PER_EMPTYING: usize = 10;
/// Work explains a slow node if its loop is this late with a quarter more mail than the peers have,
/// or if it writes this many bytes in a round and twice as many as they do.
pub(crate) const BUSY_LATENESS: Duration = ms(5);
/// Peers whose syncs take this long have their disks at the limit.
pub(crate) const BUSY_SYNC: Duration = ms(100);
/// A node restarts once it has been unable for so long either to run its actors or to move them.
pub(crate) const STRANDED_FOR: Duration = secs(5);
/// The bytes that it sends its peers in a round, which explain slow round trips.
pub(crate) const BUSY_LINK_BYTES: u64 = 4 << 20;
/// So few do if the slowness has come with them: if it sent less than half as many while it was quick.
pub(crate) const NARROW_LINK_BYTES: u64 = 256 << 10;
/// That is an average over about so many rounds.
pub(crate) const QUICK_ROUNDS: u64 = 30;
/// The bytes in a round that explain a slow disk.
pub(crate) const BUSY_BYTES: u64 = 8 << 20;
