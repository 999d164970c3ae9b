//! How a drain spends its time, and how drains of several nodes fit together.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Drains:
    /// The deadline of a drain that was given none.
    drain_within: Duration = secs(90);
    /// How many percent of its time a drain plans to take for its data, and for its clients.
    planned_percent: (u32, u32) = (50, 60);
    /// The most of its time that it waits for a load balancer to notice.
    notice_percent: u32 = 34;
    /// How many clients change nodes in a second, at the top pace.
    clients_per_second: u32 = 1600, drawn from 100 => 3200;
    /// How many handovers are open at once, unless a deadline needs more: from one node, and from all
    /// drains together to one node or load balancer.
    open_handovers: usize = 32, drawn from 2 => 64;
    /// How many shards leave a node at once, and how many if its deadline needs more.
    departures: (usize, usize) = (2, 6);
    /// A burst of requests to drain is over once none has come for this long, plus a few commit
    /// intervals.
    lull: Duration = ms(100), drawn from ms(10) => ms(200);
    /// A burst ends after this long, even if requests keep coming.
    longest_burst: Duration = secs(2), drawn from ms(200) => secs(2);
    /// After a burst every node writes to the directory, so they start at different times. Each
    /// further drain spreads the starts over this much more, up to the longest burst.
    stagger_per_drain: Duration = ms(40), drawn from ms(0) => ms(100);
    /// Balancing pauses while nodes are drained one after another. It resumes when a drain is
    /// stuck, or shortly after the last one ends.
    between_drains: Duration = secs(2), drawn from ms(200) => secs(3);
}

/// The last clients are closed an eighth of the drain's time before its end, and no sooner than
/// this.
pub(crate) const LONGEST_LAST_CALL: Duration = secs(5);
/// The last clients are closed over up to this many ticks, so that they don't all come back at once.
pub(crate) const TICKS_OF_THE_LAST_CALL: u64 = 4;
/// If more than this part of a drain's clients is silent, the fault is likelier on the way to them.
pub(crate) const MOST_VANISHED: u64 = 10;
/// Other nodes' logs often leave this node a moment after its own actors and connections. A delay
/// up to this long is not reported.
pub(crate) const WRITERS_LAG: Duration = secs(1);

/// How many commit intervals a lull lasts longer.
pub(crate) const LULL_COMMITS: u32 = 10;
