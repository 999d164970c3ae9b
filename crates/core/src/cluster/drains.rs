//! Keeps nodes that drain at the same time from overloading the cluster, without any message
//! between them.
//!
//! They share the directory, the network and their targets, and every node must process each step
//! that one of them takes. So they wait until the operator has stopped asking for more drains, and
//! each goes more slowly the more of them there are.

use std::time::Duration;

use super::view::View;
use crate::api::config::Config;
use crate::api::operator::Standing;
use crate::ids::NodeId;
use crate::time::Instant;

/// Requests to drain tend to come in a burst. A shard that moves before the burst ends may go to a
/// node that is about to drain, and so move twice. A burst is over once no request has come for
/// this long, plus a few commit intervals.
const LULL: Duration = Duration::from_millis(100);
const LULL_COMMITS: u32 = 10;
const LONGEST_BURST: Duration = Duration::from_secs(2);
const LONGEST_SPREAD: Duration = Duration::from_secs(45);

/// Every drain begins with writes to the directory, so the drains start at different times within
/// this fraction of the spread.
const STAGGERED: f64 = 0.15;
/// Balancing pauses while nodes are drained one after another. It resumes when a drain is stuck, or
/// shortly after the last one ends.
const STUCK_AFTER: Duration = LONGEST_SPREAD;
const BETWEEN_DRAINS: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct ConcurrentDrains {
    draining: usize,
    /// The most nodes that have drained at once since the last time that none did. The pace follows
    /// this, so that the last few don't speed up.
    peak: usize,
    /// When the last burst of requests to drain began, and when it ends.
    burst: (Instant, Instant),
    /// How long after the burst this node starts. It is derived from the node's random id.
    stagger: Duration,
    goes_on_until: Instant,
}

impl ConcurrentDrains {
    /// Takes in a change of members.
    pub(crate) fn follow(&mut self, me: NodeId, view: &View, config: &Config, now: Instant) {
        let draining = view.members().filter(|it| it.standing == Standing::Draining);
        self.count(draining.count(), config, now);
        if now < self.burst.1 {
            let place = me.0 as f64 / u64::MAX as f64;
            self.stagger = self.least_spread(config).mul_f64(place * STAGGERED);
        }
    }

    fn count(&mut self, draining: usize, config: &Config, now: Instant) {
        let before = std::mem::replace(&mut self.draining, draining);
        if draining != before {
            self.goes_on_until = now + if draining > 0 { STUCK_AFTER } else { BETWEEN_DRAINS };
        }
        if draining > before {
            let began = if self.is_gathering(now) { self.burst.0 } else { now };
            let lull = LULL + config.commit_interval * LULL_COMMITS;
            self.burst = (began, (now + lull).min(began + LONGEST_BURST));
        }

        self.peak = self.peak.max(draining).min(2 * draining);
    }

    /// Whether more nodes may be about to drain, or it isn't yet this node's turn to act on that.
    pub(crate) fn is_gathering(&self, now: Instant) -> bool {
        now < self.burst.1 + self.stagger
    }

    /// Whether the next drain of a roll may be about to fill the nodes that are short of their
    /// share.
    pub(crate) fn may_go_on(&self, now: Instant) -> bool {
        now < self.goes_on_until
    }

    /// The *spread*: the least time over which a node should now move all of its load.
    pub(crate) fn spread(&self, config: &Config, slowdown: f64) -> Duration {
        self.least_spread(config).mul_f64(slowdown).min(LONGEST_SPREAD)
    }

    /// The spread grows with the square root of the number of other drains, because only some of
    /// the resources that they share grow with the cluster.
    fn least_spread(&self, config: &Config) -> Duration {
        let rivals = self.peak.saturating_sub(1) as f64;
        config.drain_spread.min(LONGEST_SPREAD).mul_f64(rivals.sqrt()).min(LONGEST_SPREAD)
    }

    /// How many nodes drain.
    pub(crate) fn size(&self) -> usize {
        self.draining
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1000)
    }

    #[test]
    fn a_burst_of_orders_is_waited_out_but_not_for_ever() {
        let (mut drains, config) = (ConcurrentDrains::default(), Config::default());
        drains.count(1, &config, at(1000));
        assert!(drains.is_gathering(at(1100)) && !drains.is_gathering(at(1200)));
        (1..20).for_each(|nth| drains.count(1 + nth, &config, at(1000 + 105 * nth as u64)));
        assert!(drains.is_gathering(at(2999)) && !drains.is_gathering(at(3000)));
    }

    #[test]
    fn a_lone_drain_goes_at_full_pace_and_many_share_the_cluster() {
        let (mut drains, config) = (ConcurrentDrains::default(), Config::default());
        let mut spread_at = |draining| {
            drains.count(draining, &config, at(0));
            drains.least_spread(&config).as_secs()
        };
        assert_eq!([1, 26, 20, 5, 0].map(&mut spread_at), [0, 10, 10, 6, 0]);
    }
}
