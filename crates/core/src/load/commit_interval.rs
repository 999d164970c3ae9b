//! How often a node commits: as often as its spare CPU and its replicas allow.
//!
//! A batch costs the same wake-ups and syncs whatever is in it, and a message waits for the next one. So a node
//! halves its interval while that is cheap, and doubles it again when it gets busy. Each interval divides all
//! longer ones, so nodes at different commit intervals still cut batches together, and share syncs.
//!
//! Many clients who each send rarely would get a commit for nearly every message, and don't notice a millisecond.
//! So their node keeps the configured interval. While its loop waits for a core, it even doubles that, since those
//! waits delay its players far more than a longer interval does. `journal/long-beats.md` has the figures.

use std::time::Duration;

use super::{Mean, Overload};
use crate::api::beat::Beat;
use crate::api::config::Config;
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::log::{
    BUSY_LOOP, DOUBLED_INTERVALS_PER_LEASE, EAGER_NEWS_PER_SECOND, REAL_TIME_LINGERS, SHORTAGE,
    SHORTAGE_TICKS,
};
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct CommitInterval {
    /// At least one of these is 0.
    halvings: u32,
    doublings: u32,
    /// The share of the last few ticks for which the loop has waited for a core.
    shortage: f64,
    /// What was measured in this tick, and when that began.
    pub(crate) loop_cpu: Duration,
    pub(crate) core_awaited: Duration,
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
        config.commit_interval * (1 << self.doublings) / (1 << self.halvings)
    }

    pub(crate) fn beat(&self, config: &Config, overload: &Overload, now: Instant) -> Beat {
        Beat {
            interval: self.interval(config),
            doublings: self.doublings,
            has_real_time: now < self.real_time_until,
            is_starved: self.lacks_a_core && overload.retry_after(now).is_some(),
        }
    }

    /// The node has passed input on to a real-time actor, or has run one.
    pub(crate) fn note_real_time(&mut self, now: Instant) {
        (self.real_time_until, self.doublings) = (now + REAL_TIME_LINGERS, 0);
    }

    /// Half the interval takes twice the CPU at most, so one step doesn't call for the step back. An interval
    /// much shorter than a commit gains little, and slow commits show that a disk or a machine is crowded.
    pub(crate) fn tick(&mut self, config: &Config, peak_wait: Duration, now: Instant) {
        let span = now.since(std::mem::replace(&mut self.since, now));
        let busy = std::mem::take(&mut self.loop_cpu).div_duration_f64(span);
        self.lacks_a_core = peak_wait >= TICK && busy < BUSY_LOOP;
        let (interval, commit) = (self.interval(config), self.commit.take().unwrap_or_default());
        let news_per_second = std::mem::take(&mut self.news) as f64 / span.as_secs_f64();
        let has_many_clients = self.clients > config.tuning.log.few_clients;
        let are_clients_patient =
            has_many_clients && news_per_second < self.clients as f64 * EAGER_NEWS_PER_SECOND;
        self.follow_shortage(config, span, has_many_clients && now >= self.real_time_until);
        if self.doublings > 0 {
            self.halvings = 0;
        } else if are_clients_patient || busy > BUSY_LOOP || commit > interval * 2 {
            self.halvings = self.halvings.saturating_sub(1);
        } else if busy < BUSY_LOOP / 2.0
            && commit < interval * 3 / 4
            && self.halvings < config.commit_halvings
        {
            self.halvings += 1;
        }
    }

    /// Each step needs ticks of its own, which show what the last one has done.
    fn follow_shortage(&mut self, config: &Config, span: Duration, may_double: bool) {
        let awaited = std::mem::take(&mut self.core_awaited).div_duration_f64(span).min(1.0);
        self.shortage += (awaited - self.shortage) / SHORTAGE_TICKS;
        let doubled = config.commit_interval * (2 << self.doublings);
        let fits =
            !doubled.is_zero() && doubled <= TICK.min(config.lease / DOUBLED_INTERVALS_PER_LEASE);
        let doublings = if !may_double || self.shortage < SHORTAGE.start {
            self.doublings.saturating_sub(1)
        } else if self.shortage > SHORTAGE.end && fits {
            config.commit_doublings.min(self.doublings + 1)
        } else {
            self.doublings
        };
        if std::mem::replace(&mut self.doublings, doublings) != doublings {
            self.shortage = SHORTAGE.start.midpoint(SHORTAGE.end);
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

    /// The intervals in milliseconds, after ticks in which the loop has waited so many percent of the time.
    fn intervals(config: &Config, mut node: CommitInterval, percents: &[u32]) -> Vec<u128> {
        let after = |(percent, ticks): (&u32, u32)| {
            (node.core_awaited, node.loop_cpu) = (TICK * *percent / 100, TICK / 2);
            node.tick(config, Duration::ZERO, Instant(0) + TICK * ticks);
            node.interval(config).as_millis()
        };
        percents.iter().zip(1..).map(after).collect()
    }

    fn with_clients(clients: u64) -> CommitInterval {
        CommitInterval { clients, ..CommitInterval::default() }
    }

    #[test]
    fn the_interval_doubles_while_the_loop_waits_for_a_core_and_not_for_one_stall() {
        let after = |percents| intervals(&Config::default(), with_clients(2000), percents);
        assert_eq!(after(&[0, 80, 0, 0]), [2; 4]);
        assert_eq!(after(&[20; 30]), [2; 30]);
        assert_eq!(
            after(&[60, 60, 60, 15, 15, 15, 0, 0, 0, 0, 0, 0]),
            [2, 4, 8, 8, 8, 8, 8, 8, 4, 4, 4, 2]
        );
        assert_eq!(after(&[100; 30])[29], 8);
    }

    #[test]
    fn few_clients_real_time_a_short_lease_and_the_setting_each_bound_the_doublings() {
        let usual = Config::default;
        let longest = |config, node| intervals(&config, node, &[100; 10])[9];
        assert_eq!(longest(usual(), with_clients(500)), 2);
        let mut real_time = CommitInterval { doublings: 2, ..with_clients(2000) };
        real_time.note_real_time(Instant(0));
        assert_eq!(intervals(&usual(), real_time, &[100; 10]), [2; 10]);
        let ms = Duration::from_millis;
        let configs = [
            Config { commit_doublings: 0, ..usual() },
            Config { commit_doublings: 255, ..usual() },
            Config { commit_interval: ms(49), ..usual() },
            Config { commit_interval: ms(500), lease: ms(60_000), ..usual() },
            Config { commit_interval: ms(20), lease: ms(300), ..usual() },
        ];
        assert_eq!(configs.map(|it| longest(it, with_clients(2000))), [2, 64, 98, 500, 20]);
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
