//! The one pacer, for the shards, copies of logs and clients that a node moves while its players go on.
//!
//! Its *gentle* pace follows the delay that it causes: it starts slowly, speeds up while the pressure
//! stays as it was, and backs off when that rises. Nodes that drain together begin by sharing one such
//! pace, and speed up until each node that stays takes in what a lone drain gives. Its *floor* is what is
//! left to do, divided by the time that a deadline leaves for that. Work goes at the higher of the two.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::{Deadline, Pressure};
use crate::api::config::Config;
use crate::api::tuning::pace::{
    BURST_BYTES, COPY_MARGIN, FIRST_HALVINGS, LEAST_BYTES_PER_SECOND, LEAST_SHARE, LONGEST_COPY,
    MOST_HALVINGS, OVERLOADED_DRAIN, QUICKEST_CLIENTS, QUICKEST_DRAIN, ROUTINE_HALVINGS,
    SPEED_UP_TOGETHER,
};
use crate::time::Instant;

/// What is paced, each in a unit of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    /// Bytes of images, and of a log that is copied.
    Bytes,
    /// The shards of a drain, by their share of all ids, up to a move unit each. Each move is news to every node.
    Shards,
    /// Sockets that move, and clients that are asked to hand over.
    Clients,
}

/// The most urgent comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// The log has too few replicas.
    Repair,
    /// A drain or an operator waits for it.
    Awaited,
    /// Nobody waits for it.
    Routine,
    /// Earlier work of its sort has yet to complete, so it goes only as the floor demands.
    Floor,
}

/// How much of each [`Work`] the node holds.
pub(crate) struct Holdings {
    pub(crate) bytes: u64,
    pub(crate) share: f64,
    pub(crate) clients: u64,
}

/// What the pace must know of this node's drain.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PacedDrain {
    pub(crate) deadline: Deadline,
    /// Whether it has begun to move things.
    pub(crate) is_emptying: bool,
    /// Whether its players wait long whatever the pace, so that a gentle one would only draw that out.
    pub(crate) is_overloaded: bool,
    /// Whether the node empties itself for being sick.
    pub(crate) is_sick: bool,
    /// How many nodes drain, and how many take what they give.
    pub(crate) drains: usize,
    pub(crate) targets: usize,
}

/// A token bucket. Its rates are for a second.
#[derive(Debug, Default)]
struct Bucket {
    top: f64,
    floor: f64,
    burst: f64,
    credit: f64,
    refilled: Instant,
}

/// A clone is the same pace, for a host.
#[derive(Debug, Clone)]
pub(crate) struct Pace(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    buckets: [Bucket; 3],
    halvings: u32,
    /// Among how many drains the gentle pace is shared.
    sharers: f64,
    /// Whether the floors were last set for a deadline that was still ahead.
    is_timed: bool,
    is_draining: bool,
    is_sick: bool,
    /// How long the clients of this drain take at their top pace.
    time_for_clients: Duration,
    longest_time: Duration,
    /// How many ticks have passed since the pace last delayed work that somebody waits for.
    idle_ticks: u32,
    copied_bytes: u64,
}

impl Pace {
    pub(crate) fn new(config: &Config) -> Self {
        let tops = [
            config.bulk_bytes_per_second as f64,
            0.0,
            config.tuning.drains.clients_per_second.into(),
        ];
        let buckets = tops.map(|top| Bucket { top, ..Bucket::default() });
        let state = State {
            buckets,
            halvings: FIRST_HALVINGS,
            sharers: 1.0,
            is_timed: false,
            is_draining: false,
            is_sick: false,
            time_for_clients: Duration::ZERO,
            longest_time: Duration::MAX,
            copied_bytes: 0,
            idle_ticks: u32::MAX,
        };
        Self(Arc::new(state.into()))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the node")
    }

    /// The most time that a drain plans for anything, whatever its deadline. It has one only under overload.
    pub(crate) fn longest_time(&self) -> Duration {
        self.lock().longest_time
    }

    pub(crate) fn copied_bytes(&self) -> u64 {
        self.lock().copied_bytes
    }

    /// Whether another piece may go now, or else when.
    pub(crate) fn allows(
        &mut self,
        now: Instant,
        work: Work,
        urgency: Urgency,
    ) -> Result<(), Instant> {
        let (rate, mut state) = (self.rate(work, urgency), self.lock());
        let bucket = &mut state.buckets[work as usize];
        // Another thread may have asked at a later time.
        let now = now.max(bucket.refilled);
        let earned = now.since(std::mem::replace(&mut bucket.refilled, now)).as_secs_f64() * rate;
        bucket.credit = bucket.burst.min(bucket.credit + earned);
        if bucket.credit >= 0.0 {
            return Ok(());
        }
        let wait = (-bucket.credit / rate).min(1.0);
        if urgency <= Urgency::Awaited {
            state.idle_ticks = 0;
        }
        Err(now + Duration::from_secs_f64(wait) + Duration::from_micros(10))
    }

    /// How much of this work may be done in a second just now.
    pub(crate) fn rate(&self, work: Work, urgency: Urgency) -> f64 {
        let State { ref buckets, halvings, sharers, is_sick, .. } = *self.lock();
        // A sick node's pressure never falls, so it would wait after each move, however little that carries.
        let halvings = if is_sick && work == Work::Shards { 0 } else { halvings };
        let Bucket { top, floor, .. } = buckets[work as usize];
        let gentle = |halvings: u32| top / f64::from(1 << halvings);
        floor.max(match urgency {
            Urgency::Repair => gentle(halvings),
            Urgency::Awaited => gentle(halvings) / sharers,
            Urgency::Routine => gentle(halvings.max(ROUTINE_HALVINGS)) / sharers,
            Urgency::Floor => 0.0,
        })
    }

    /// The same without pressure, and with no other drain.
    pub(crate) fn top(&self, work: Work) -> f64 {
        self.lock().buckets[work as usize].top
    }

    /// Whether it has just delayed work that somebody waits for.
    pub(crate) fn holds_back(&self) -> bool {
        self.lock().idle_ticks <= 1
    }

    /// Takes work that was done from its budget. Work that came to nothing is given back.
    pub(crate) fn spend(&mut self, work: Work, amount: f64) {
        let State { buckets, copied_bytes, .. } = &mut *self.lock();
        let bucket = &mut buckets[work as usize];
        bucket.credit -= amount;
        if work == Work::Bytes {
            *copied_bytes += amount as u64;
            // While players wait, bytes go regardless of the pace, and later ones needn't pay for that.
            bucket.credit = bucket.credit.max(-2.0 * BURST_BYTES);
        }
    }

    /// Sets the floors by what is `left`, and the gentle pace by the pressure.
    pub(crate) fn plan(
        &mut self,
        node: (&Config, &Pressure),
        left: Holdings,
        drain: Option<PacedDrain>,
        now: Instant,
    ) {
        self.lock().plan(node, left, drain, now)
    }
}

impl State {
    fn plan(
        &mut self,
        (config, pressure): (&Config, &Pressure),
        left: Holdings,
        drain: Option<PacedDrain>,
        now: Instant,
    ) {
        // The last shard may have next to no share, and still waits until the one before is paid for.
        let share = left.share.max(0.0) - self.buckets[Work::Shards as usize].credit.min(0.0);
        let all = [
            (Work::Bytes, left.bytes as f64),
            (Work::Shards, share),
            (Work::Clients, left.clients as f64),
        ];
        let deadline = drain.map(|it| it.deadline);
        let is_timed =
            deadline.and_then(|it| it.time_left(now)).is_some_and(|left| !left.is_zero());
        let hurried = drain.filter(|it| it.is_overloaded);
        self.longest_time =
            hurried.map_or(Duration::MAX, |it| OVERLOADED_DRAIN * it.drains.max(1) as u32);
        for (work, left) in all {
            let time = deadline.and_then(|it| it.time_for(&config.tuning, work, now));
            let time = time.map(|time| time.min(self.longest_time));
            let bucket = &mut self.buckets[work as usize];
            // Nothing drives the clients of a node that stays.
            let is_driven = work == Work::Bytes || drain.is_some();
            let needed =
                if is_driven { left / time.unwrap_or(LONGEST_COPY).as_secs_f64() } else { 0.0 };
            // A floor that fell with what is left would draw the last of it out to the very end.
            bucket.floor =
                if is_timed && self.is_timed { bucket.floor.max(needed) } else { needed };
            // A loop that comes round late must be able to make up for that.
            bucket.burst = bucket.floor * pressure.peak().as_secs_f64();
        }
        self.is_timed = is_timed;
        let [bytes, shards, clients] = &mut self.buckets;
        let usual = f64::from(config.tuning.drains.clients_per_second);
        let for_all = left.clients as f64 / QUICKEST_CLIENTS.as_secs_f64();
        clients.top = if drain.is_some() { clients.top.max(for_all) } else { usual };
        (bytes.floor, bytes.burst) =
            (bytes.floor.max(LEAST_BYTES_PER_SECOND), bytes.burst.max(BURST_BYTES));
        if drain.is_none() {
            *shards = Bucket::default();
        } else if !self.is_draining {
            // The share may have shrunk since the tick before the drain.
            (shards.top, bytes.top) = (0.0, 0.0);
            self.time_for_clients = Duration::from_secs_f64(left.clients as f64 / clients.top);
        }
        (self.is_draining, self.is_sick) = (drain.is_some(), drain.is_some_and(|it| it.is_sick));
        // Data that left long before the clients would end the drain no sooner, and only crowd its targets.
        let has_leisure =
            self.is_draining && hurried.is_none() && self.time_for_clients > QUICKEST_DRAIN;
        let span = if has_leisure { self.time_for_clients } else { Duration::ZERO };
        // What a drain has moved already is still part of its work.
        shards.top =
            shards.top.max(share.max(LEAST_SHARE) / span.max(QUICKEST_DRAIN).as_secs_f64());
        let most = config.bulk_bytes_per_second as f64;
        let enough = COPY_MARGIN * left.bytes.max(1) as f64 / span.as_secs_f64();
        bytes.top = bytes.top.max(enough).clamp(most / f64::from(1 << FIRST_HALVINGS), most);
        self.sharers = drain.map_or(1.0, |it| self.next_sharers(it, pressure));
        self.follow(pressure, drain.is_some());
    }

    fn next_sharers(&self, drain: PacedDrain, pressure: &Pressure) -> f64 {
        let all = drain.drains.max(1) as f64;
        let for_each_target = (all / drain.targets.max(1) as f64).max(1.0);
        match (drain.is_emptying, pressure.is_high()) {
            (false, _) => all,
            (true, true) => self.sharers * 2.0,
            (true, false) => self.sharers / SPEED_UP_TOGETHER,
        }
        .clamp(for_each_target, all)
    }

    fn follow(&mut self, pressure: &Pressure, drains: bool) {
        self.halvings = match (self.idle_ticks == 0 || drains, pressure.is_high()) {
            (true, true) => MOST_HALVINGS.min(self.halvings + 1),
            (true, false) => self.halvings.saturating_sub(1),
            (false, _) if self.idle_ticks > 2 => FIRST_HALVINGS,
            (false, _) => self.halvings,
        };
        self.idle_ticks = self.idle_ticks.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn one_of(drains: usize, deadline: Deadline) -> Option<PacedDrain> {
        Some(PacedDrain {
            deadline,
            is_emptying: false,
            is_overloaded: false,
            is_sick: false,
            drains,
            targets: 25,
        })
    }

    #[test]
    fn drains_speed_up_together_as_far_as_their_targets_and_their_pressure_allow() {
        let (config, mut pressure, now) = (Config::default(), Pressure::default(), Instant(0));
        let mut pace = Pace::new(&config);
        let drain = one_of(50, Deadline::firm(Duration::from_secs(90), now)).unwrap();
        let mut sharers_after = |ticks, commit_ms, is_emptying| {
            for _ in 0..ticks {
                pressure.note_commit(Duration::from_millis(commit_ms));
                pressure.tick();
                let left = Holdings { bytes: 0, share: 0.1, clients: 3000 };
                pace.plan(
                    (&config, &pressure),
                    left,
                    Some(PacedDrain { is_emptying, ..drain }),
                    now,
                );
            }
            pace.lock().sharers.round()
        };
        assert_eq!(sharers_after(10, 1, false), 50.0);
        assert_eq!(sharers_after(10, 1, true), 10.0);
        assert_eq!(sharers_after(20, 1, true), 2.0);
        assert_eq!(sharers_after(5, 20, true), 50.0);
    }

    #[test]
    fn a_node_with_very_many_clients_has_a_higher_top_pace() {
        let (config, pressure, now) = (Config::default(), Pressure::default(), Instant(0));
        let rate = |clients| {
            let mut pace = Pace::new(&config);
            for _ in 0..FIRST_HALVINGS {
                let left = Holdings { bytes: 0, share: 0.1, clients };
                let drain = one_of(1, Deadline::by_default(&config.tuning, now));
                pace.plan((&config, &pressure), left, drain, now);
            }
            pace.rate(Work::Clients, Urgency::Awaited) as u32
        };
        assert_eq!([5400, 12_000].map(rate), [1600, 3000]);
    }

    #[test]
    fn data_leaves_in_the_time_that_the_clients_take_unless_the_node_is_overloaded() {
        let (config, pressure, now) = (Config::default(), Pressure::default(), Instant(0));
        let times_ms = |(clients, is_overloaded)| {
            let (mut pace, bytes, share) = (Pace::new(&config), config.bulk_bytes_per_second, 0.1);
            let drain = one_of(1, Deadline::by_default(&config.tuning, now));
            for _ in 0..FIRST_HALVINGS {
                let drain = drain.map(|it| PacedDrain { is_overloaded, ..it });
                pace.plan((&config, &pressure), Holdings { bytes, share, clients }, drain, now);
            }
            [(Work::Bytes, bytes as f64), (Work::Shards, share)].map(|(work, all)| {
                (1000.0 * all / pace.rate(work, Urgency::Awaited)).round() as u32
            })
        };
        let cases = [(0, false), (4800, false), (4800, true)];
        assert_eq!(cases.map(times_ms), [[1000; 2], [2000, 3000], [1000; 2]]);
    }

    #[test]
    fn an_overloaded_node_hurries_unless_many_drain() {
        let (config, pressure, now) = (Config::default(), Pressure::default(), Instant(0));
        let floor = |(drains, is_overloaded)| {
            let drain = one_of(drains, Deadline::by_default(&config.tuning, now));
            let drain = drain.map(|it| PacedDrain { is_overloaded, ..it });
            let (mut pace, left) =
                (Pace::new(&config), Holdings { bytes: 0, share: 0.1, clients: 5400 });
            pace.plan((&config, &pressure), left, drain, now);
            pace.rate(Work::Clients, Urgency::Floor) as u32
        };
        assert_eq!([(1, false), (1, true), (50, true)].map(floor), [100, 900, 100]);
    }

    #[test]
    fn bulk_work_speeds_up_until_commits_slow_down() {
        let (pace, mut pressure) = (Pace::new(&Config::default()), Pressure::default());
        let mut tick = |commit_ms, drains: bool| {
            pressure.note_commit(Duration::from_millis(commit_ms));
            pressure.tick();
            pace.lock().follow(&pressure, drains);
            pace.lock().halvings
        };
        assert_eq!((0..20).map(|_| tick(1, false)).last(), Some(FIRST_HALVINGS));
        assert_eq!([2, 2, 2, 9, 9, 2].map(|commit_ms| tick(commit_ms, true)), [1, 0, 0, 1, 2, 1]);
    }

    #[test]
    fn a_shard_that_came_and_went_between_two_plans_holds_up_no_other() {
        let (config, pressure) = (Config::default(), Pressure::default());
        let (mut pace, deadline) =
            (Pace::new(&config), Deadline::firm(Duration::from_secs(10), Instant(0)));
        pace.spend(Work::Shards, 0.02);

        let allows = |tick: u32| {
            let now = Instant(0) + Duration::from_millis(100) * tick;
            let left = Holdings { bytes: 0, share: 0.0, clients: 0 };
            pace.plan((&config, &pressure), left, one_of(50, deadline), now);
            pace.allows(now, Work::Shards, Urgency::Awaited).is_ok()
        };
        assert!((0..80).any(allows));
    }

    #[test]
    fn at_the_floor_alone_the_last_client_goes_when_planned() {
        let (config, pressure) = (Config::default(), Pressure::default());
        let (mut pace, deadline) =
            (Pace::new(&config), Deadline::firm(Duration::from_secs(15), Instant(0)));
        let mut clients = 3000.0_f64;
        for tick in 0..91 {
            let now = Instant(0) + Duration::from_millis(100) * tick;
            let left = Holdings { bytes: 0, share: 0.0, clients: clients as u64 };
            pace.plan((&config, &pressure), left, one_of(3, deadline), now);
            clients -= pace.rate(Work::Clients, Urgency::Floor) / 10.0;
        }
        assert!((-100.0..=0.0).contains(&clients), "{clients} are left after 9 s of 15");
    }

    #[test]
    fn many_drains_begin_with_one_gentle_pace_unless_their_deadline_needs_more() {
        let (config, pressure, now) = (Config::default(), Pressure::default(), Instant(0));
        let rate = |drains, seconds| {
            let (mut pace, deadline) =
                (Pace::new(&config), Deadline::firm(Duration::from_secs(seconds), now));
            for _ in 0..FIRST_HALVINGS {
                let left = Holdings { bytes: 0, share: 0.1, clients: 3000 };
                pace.plan((&config, &pressure), left, one_of(drains, deadline), now);
            }
            pace.rate(Work::Clients, Urgency::Awaited) as u32
        };
        assert_eq!([rate(1, 100), rate(8, 100), rate(50, 100), rate(8, 10)], [1600, 200, 50, 500]);
    }
}
