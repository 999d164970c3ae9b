//! How often a node commits: as often as its spare CPU and its replicas allow.
//!
//! A batch costs the same wake-ups and syncs whatever is in it, and a message waits for the next one. So a node
//! halves its interval while that is cheap, and doubles it again when it gets busy. All intervals divide the
//! configured one, so nodes at different commit intervals still cut batches together, and share syncs.
//!
//! Many clients who each send rarely would get a commit for nearly every message, and don't notice a millisecond.
//! So their node keeps the configured interval.

use std::time::Duration;

use super::{Mean, Overload};
use crate::api::beat::Beat;
use crate::api::config::Config;
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::log::{BUSY_LOOP, EAGER_NEWS_PER_SECOND, FEW_CLIENTS, REAL_TIME_LINGERS};
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct CommitInterval {
    halvings: u32,
    /// What was measured in this tick, and when that began.
    pub(crate) loop_cpu: Duration,
    pub(crate) commit: Mean,
    /// How much news came for the node's clients, and how many clients it has.
    pub(crate) news: u64,
    pub(crate) clients: u64,
    since: Instant,
    real_time_until: Instant,
    /// Whether the loop comes round a tick late, although it uses little CPU time.
    pub(crate) lacks_a_core: bool,
}

impl CommitInterval {
    fn interval(&self, config: &Config) -> Duration {
        config.commit_interval / (1 << self.halvings)
    }

    pub(crate) fn beat(&self, config: &Config, overload: &Overload, now: Instant) -> Beat {
        Beat {
            interval: self.interval(config),
            has_real_time: now < self.real_time_until,
            is_starved: self.lacks_a_core && overload.retry_after(now).is_some(),
        }
    }

    /// The node has passed input on to a real-time actor, or has run one.
    pub(crate) fn note_real_time(&mut self, now: Instant) {
        self.real_time_until = now + REAL_TIME_LINGERS;
    }

    /// Half the interval takes twice the CPU at most, so one step doesn't call for the step back. An interval
    /// much shorter than a commit gains little, and slow commits show that a disk or a machine is crowded.
    pub(crate) fn tick(&mut self, config: &Config, peak_wait: Duration, now: Instant) {
        let span = now.since(std::mem::replace(&mut self.since, now));
        let busy = std::mem::take(&mut self.loop_cpu).div_duration_f64(span);
        self.lacks_a_core = peak_wait >= TICK && busy < BUSY_LOOP;
        let (interval, commit) = (self.interval(config), self.commit.take().unwrap_or_default());
        let news_per_second = std::mem::take(&mut self.news) as f64 / span.as_secs_f64();
        let are_clients_patient = self.clients > FEW_CLIENTS
            && news_per_second < self.clients as f64 * EAGER_NEWS_PER_SECOND;
        if are_clients_patient || busy > BUSY_LOOP || commit > interval * 2 {
            self.halvings = self.halvings.saturating_sub(1);
        } else if busy < BUSY_LOOP / 2.0
            && commit < interval * 3 / 4
            && self.halvings < config.commit_halvings
        {
            self.halvings += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_shrinks_while_there_is_room_and_grows_with_a_busy_loop_or_slow_commits() {
        let (config, mut commit_interval, mut now) =
            (Config::default(), CommitInterval::default(), Instant(0));
        let mut after = |loop_ms, commit_us| {
            now = now + Duration::from_millis(100);
            commit_interval.loop_cpu = Duration::from_millis(loop_ms);
            commit_interval.commit.note(Duration::from_micros(commit_us));
            commit_interval.tick(&config, Duration::ZERO, now);
            commit_interval.interval(&config).as_micros()
        };
        assert_eq!([after(10, 100), after(20, 100), after(20, 100)], [1000, 500, 500]);
        assert_eq!([after(50, 100), after(70, 100), after(40, 100)], [500, 1000, 1000]);
        assert_eq!([after(99, 100), after(99, 100), after(10, 1600)], [2000, 2000, 2000]);
        assert_eq!([after(10, 900), after(10, 900), after(10, 2500)], [1000, 1000, 2000]);
    }

    #[test]
    fn a_node_of_many_clients_who_rarely_send_keeps_the_whole_interval() {
        let config = Config::default();
        let interval_us = |(clients, news)| {
            let mut commit_interval = CommitInterval { clients, ..CommitInterval::default() };
            for ticks in 1..5 {
                commit_interval.news = news;
                commit_interval.tick(&config, Duration::ZERO, Instant(0) + TICK * ticks);
            }
            commit_interval.interval(&config).as_micros()
        };
        assert_eq!([(2000, 50), (2000, 500), (10, 0)].map(interval_us), [2000, 500, 500]);
    }

    #[test]
    fn only_an_overloaded_node_whose_loop_is_late_and_not_busy_is_starved() {
        let (config, span) = (Config::default(), Duration::from_secs(3));
        let now = Instant(0) + span;
        let mut overload = Overload::default();
        (0..=30).for_each(|ticks| overload.note(span, true, Instant(0) + TICK * ticks));
        let is_starved = |(overload, peak_wait, loop_cpu)| {
            let mut commit_interval = CommitInterval { loop_cpu, ..CommitInterval::default() };
            commit_interval.tick(&config, peak_wait, now);
            commit_interval.beat(&config, overload, now).is_starved
        };
        let (calm, little) = (&Overload::default(), span / 10);
        let nodes = [
            (&overload, TICK, little),
            (&overload, TICK, span),
            (&overload, TICK / 2, little),
            (calm, TICK, little),
        ];
        assert_eq!(nodes.map(is_starved), [true, false, false, false]);
    }
}
