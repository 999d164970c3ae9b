//! How a node keeps time, and tells whether its peers are alive.

use std::time::Duration;

use super::ms;

/// How often a node checks its deadlines, and sends again whatever has gone unanswered.
pub const TICK: Duration = ms(100);
/// How often a node reviews its moves and replicas while nothing in the cluster changes.
pub(crate) const REPLAN: Duration = ms(250);
/// How often a node is pinged by those that watch it. Another watcher's suspicion counts for as long.
pub const PING_INTERVAL: Duration = ms(300);
/// A peer counts as running for this long after its last ping, and as gone for as long after it has
/// refused a dial.
pub(crate) const PING_COUNTS_FOR: Duration = PING_INTERVAL.saturating_mul(2);
/// How many nodes watch each node at least.
pub(crate) const WATCHERS: usize = 3;
/// How many of its watchers are in other zones: as many as must agree on its death.
pub(crate) const FOREIGN_WATCHERS: usize = 2;
/// They are among this many nodes after it, so that a small zone doesn't watch all of a large one.
pub(crate) const WATCHERS_REACH: usize = 16;
/// How many nodes are asked to dial one that has refused a watcher. Most of them may have died with it.
pub(crate) const WITNESSES_OF_A_REFUSAL: usize = 8;
/// A refusal counts once the node has had so many ticks to answer through others. A firewall refuses too.
pub(crate) const TICKS_FOR_INDIRECT_PROBE: u32 = 1;
/// To how many nodes of its own zone a node measures round trips. One of them may be slow itself.
pub(crate) const ZONE_MATES: usize = 2;
/// How many timeouts a watcher waits whose own log doesn't commit. It is likely on the smaller side of a
/// cut, which the larger must give up first.
pub(crate) const TIMEOUTS_CUT_OFF: u32 = 2;
/// [`PING_INTERVAL`] in ticks.
pub(crate) const TICKS_BETWEEN_PINGS: u32 = (PING_INTERVAL.as_millis() / TICK.as_millis()) as u32;
/// How many timeouts pass before one watcher acts alone, if no other speaks: they may be dead too.
pub(crate) const TIMEOUTS_ALONE: u32 = 5;
/// How many timeouts are allowed to a node that sends other messages but no pong. It may be
/// overloaded, with its pongs in a queue, and declaring it dead would only overload the other
/// nodes.
pub(crate) const TIMEOUTS_BUSY: u32 = 6;
/// How many timeouts are allowed to a silent node whose machine still acknowledges its pings. Its process is
/// there, and is starved or frozen. A frozen one must still be replaced within 5 s. One that answers through
/// others, and whose log doesn't commit, gets as many.
pub(crate) const TIMEOUTS_STALLED: u32 = 2;
/// A path counts as lossy for this long after it has held up a ping.
pub(crate) const LOSS_COUNTS_FOR: Duration = ms(30_000);
/// A view that doesn't show a death this long after its timeout may be stale.
pub(crate) const DEATH_SHOWS_WITHIN: Duration = ms(700);
/// How many timeouts a node gets to make its first links.
pub(crate) const TIMEOUTS_STARTING: u32 = 4;
/// A timeout grows by this many times the time that few round trips exceed, since TCP doubles its
/// wait with each loss.
pub const ROUND_TRIPS_PER_TIMEOUT: u32 = 4;
/// The most times as long that a timeout gets.
pub const MOST_TIMEOUT_STRETCH: u32 = 10;
/// How many neighbours' wall clocks a node compares its own with. Two wrong ones among the five are overruled.
pub(crate) const CLOCKS_COMPARED: usize = WATCHERS + 1;
/// Clocks agree if they differ by no more than this.
pub(crate) const CLOCK_TOLERANCE: Duration = ms(100);
/// While the cluster's clock is ahead of the wall clocks, it runs slower by one part in this many.
pub(crate) const SLEW: u32 = 16;
/// The cluster's clock steps further ahead than this only by order, or with most members' clocks as they start.
pub(crate) const LARGE_STEP: Duration = ms(1000);
/// For this long, that includes the members that are down. After a stop of all nodes, turns wait for them.
pub(crate) const ABSENT_CLOCKS_COUNT_FOR: Duration = ms(10_000);
/// The longest that turns wait for pongs after a jump of their node's own clocks.
pub(crate) const WAIT_AFTER_A_JUMP: Duration = ms(1000);
/// How long the wall clock of a peer counts that is no neighbour.
pub(crate) const READING_COUNTS_FOR: Duration = ms(10_000);
