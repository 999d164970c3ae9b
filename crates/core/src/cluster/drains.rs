//! How nodes that drain at the same time keep out of each other's way, without a word between them.
//!
//! They share the directory, the network and their targets, and every step of one is news to every
//! node. So they wait until all orders are in, and the more they are, the more time each takes.

use std::time::Duration;

use super::view::View;
use crate::api::config::Config;
use crate::api::operator::Standing;
use crate::ids::NodeId;
use crate::time::Instant;

/// Orders to drain tend to come in a burst. What moves before its end may go to a node that is
/// about to drain, and move twice. It is over when no order has come for this long, and a few
/// commit intervals.
const LULL: Duration = Duration::from_millis(100);
const LULL_COMMITS: u32 = 10;
const LONGEST_BURST: Duration = Duration::from_secs(2);
const LONGEST_SPREAD: Duration = Duration::from_secs(45);

/// The first steps are all writes to the directory, so they are dealt over this part of the spread.
const STAGGERED: f64 = 0.15;
/// Balancing waits for a roll, but not for a drain that is stuck, nor for long after the last.
const STUCK_AFTER: Duration = LONGEST_SPREAD;
const BETWEEN_DRAINS: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct ConcurrentDrains {
    draining: usize,
    /// The most that drained at once, since none did. The last ones have no reason to hurry.
    peak: usize,
    /// When the last burst of orders began, and when it is over.
    burst: (Instant, Instant),
    /// How long after that this node starts. Its id, which is random, gives it a place among all.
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

    /// The least time that moving a whole node's load should take just now.
    pub(crate) fn spread(&self, config: &Config, slowdown: f64) -> Duration {
        self.least_spread(config).mul_f64(slowdown).min(LONGEST_SPREAD)
    }

    /// It grows with the root of the rivals, because some of what they share grows with the
    /// cluster, and some doesn't.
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
