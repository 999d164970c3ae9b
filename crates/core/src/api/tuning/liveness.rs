//! How a node keeps time, and tells whether its peers are alive.

use std::time::Duration;

use super::ms;

/// How often a node checks its deadlines, and sends again whatever has gone unanswered.
pub const TICK: Duration = ms(100);
/// How often a node reviews its moves and replicas while nothing in the cluster changes.
pub(crate) const REPLAN: Duration = ms(250);
/// How often a node is pinged by those that watch it. Another watcher's suspicion counts for as long.
pub const PING_INTERVAL: Duration = ms(300);
/// A peer counts as running for this long after its last ping.
pub(crate) const PING_COUNTS_FOR: Duration = PING_INTERVAL.saturating_mul(2);
/// How many nodes watch each node.
pub(crate) const WATCHERS: usize = 3;
/// [`PING_INTERVAL`] in ticks.
pub(crate) const TICKS_BETWEEN_PINGS: u32 = (PING_INTERVAL.as_millis() / TICK.as_millis()) as u32;
/// How many timeouts pass before one watcher acts alone, if no other speaks: they may be dead too.
pub(crate) const TIMEOUTS_ALONE: u32 = 5;
/// How many timeouts are allowed to a node that sends other messages but no pong. It may be
/// overloaded, with its pongs in a queue, and declaring it dead would only overload the other
/// nodes.
pub(crate) const TIMEOUTS_BUSY: u32 = 6;
/// A view that doesn't show a death this long after its timeout may be stale.
pub(crate) const DEATH_SHOWS_WITHIN: Duration = ms(700);
/// How many timeouts a node gets to make its first links.
pub(crate) const TIMEOUTS_STARTING: u32 = 4;
/// A timeout grows by this many times the time that few round trips exceed, since TCP doubles its
/// wait with each loss.
pub(crate) const ROUND_TRIPS_PER_TIMEOUT: u32 = 4;
/// The most times as long that a timeout gets.
pub(crate) const MOST_TIMEOUT_STRETCH: u32 = 10;
/// A node goes by its peers' wall clocks if its own is ahead of them all, or behind them all, by more
/// than this. A greater jump of the time postpones an actor's timers.
pub(crate) const CLOCK_TOLERANCE: Duration = ms(100);
/// After a jump of more than this, every actor that has a timer is woken to postpone it, while the cluster
/// still knows by how much. Two nodes' readings of its uptime differ by less, so an actor that arrives
/// postpones its timers for such a jump, however uncertain its node's reading is.
pub(crate) const LARGE_JUMP: Duration = ms(1000);
/// A peer that tells of a longer uptime is wrong, and sums with that could overflow.
pub(crate) const LONGEST_UPTIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
/// How many peers it takes to overrule a clock, since one alone may as well be the one that is wrong.
pub(crate) const CLOCKS_TO_OVERRULE: usize = 2;
/// How long a node ignores a jump of its own clock, unless each neighbour's pong comes sooner.
pub(crate) const WAIT_AFTER_A_JUMP: Duration = ms(1000);
/// How long a peer's reading of its wall clock counts.
pub(crate) const READING_COUNTS_FOR: Duration = ms(10_000);
