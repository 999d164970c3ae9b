//! Which nodes drain at the same time, as far as any one of them needs to know.
//!
//! Requests to drain tend to come in a burst. A shard that moves before the burst ends may go to a
//! node that is about to drain, and so move twice. So drains wait until the operator has stopped
//! asking for more.

use std::time::Duration;

use super::view::View;
use crate::api::config::Config;

use crate::api::tuning::drains::LULL_COMMITS;
use crate::ids::NodeId;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct ConcurrentDrains {
    draining: usize,
    /// When the last burst of requests to drain began, and when it ends.
    burst: (Instant, Instant),
    /// How long after the burst this node starts. It is derived from the node's random id.
    stagger: Duration,
    goes_on_until: Instant,
}

impl ConcurrentDrains {
    /// Takes in a change of members.
    pub(crate) fn follow(&mut self, me: NodeId, view: &View, config: &Config, now: Instant) {
        self.count(view.totals.draining, config, now);
        if now < self.burst.1 {
            let span =
                config.tuning.drains.stagger_per_drain * self.draining.saturating_sub(1) as u32;
            self.stagger =
                span.min(config.tuning.drains.longest_burst).mul_f64(me.0 as f64 / u64::MAX as f64);
        }
    }

    fn count(&mut self, draining: usize, config: &Config, now: Instant) {
        let before = std::mem::replace(&mut self.draining, draining);
        if draining != before {
            let stuck_after = config.tuning.drains.drain_within * 2 / 3;
            self.goes_on_until =
                now + if draining > 0 { stuck_after } else { config.tuning.drains.between_drains };
        }
        if draining > before {
            let began = if self.is_gathering(now) { self.burst.0 } else { now };
            let lull = config.tuning.drains.lull + config.commit_interval * LULL_COMMITS;
            self.burst = (began, (now + lull).min(began + config.tuning.drains.longest_burst));
        }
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
}
