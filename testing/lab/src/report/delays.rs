//! The report's figures about delays.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use rayon::prelude::*;

use super::{
    EventReport, Moment, Quiet, Slow, SqueezeReport,
    affected::{Affected, falls_in},
    seconds_from,
};
use crate::{
    clock::{Time, seconds},
    load::{Delay, Support, micros},
    run::{
        Outcome,
        history::{Squeeze, Subject, Window},
    },
};

/// The quiet figure for worst delays is taken over this long.
const QUIET_WINDOW: Duration = Duration::from_secs(10);

pub(super) struct Delays<'a> {
    outcome: &'a Outcome,
    /// In order of when they were due.
    all: &'a [Delay],
    longest: u64,
    affected: Affected<'a>,
}

/// The value that this share of the values doesn't exceed, in milliseconds; zero if there are none.
pub(crate) fn quantile_ms(micros: impl IntoIterator<Item = u32>, share: f64) -> f64 {
    let mut micros: Vec<_> = micros.into_iter().collect();
    if micros.is_empty() {
        return 0.0;
    }
    let rank = ((micros.len() as f64 * share).ceil() as usize).max(1) - 1;
    f64::from(*micros.select_nth_unstable(rank).1) / 1e3
}

fn of<'d>(delays: impl IntoIterator<Item = &'d Delay>, share: f64) -> f64 {
    quantile_ms(delays.into_iter().map(|delay| delay.micros), share)
}

impl<'a> Delays<'a> {
    pub(super) fn new(outcome: &'a Outcome) -> Self {
        let all = &outcome.records.delays;
        let longest = all.iter().map(|delay| delay.micros).max().unwrap_or(0).into();
        Self {
            outcome,
            all,
            longest,
            affected: Affected::new(&outcome.history.windows, &outcome.records.careers),
        }
    }

    /// When the first event was to happen, or else the end of the run.
    pub(super) fn quiet_until(&self) -> Time {
        let (first, (zero, end)) =
            (self.outcome.population.workload.events.first(), self.outcome.timed);
        first.map_or(end, |event| zero + seconds(event.at_s))
    }

    pub(super) fn quiet(&self) -> Quiet {
        let until = self.quiet_until();
        let quiet: Vec<_> =
            self.between(Time(0), until).iter().filter(|d| d.arrival() <= until).collect();
        let last = quiet.iter().copied().filter(|delay| delay.arrival() + QUIET_WINDOW >= until);
        let median_of_answers = |via_player: bool| {
            let career = |it: &Delay| &self.outcome.records.careers[it.career as usize];
            let answers = quiet.iter().copied().filter(|it| !it.is_broadcast);
            of(answers.filter(|it| career(it).via_player == via_player), 0.5)
        };
        Quiet {
            direct_p50_ms: median_of_answers(false),
            via_player_p50_ms: median_of_answers(true),
            p50_ms: of(quiet.iter().copied(), 0.5),
            p99_ms: of(quiet.iter().copied(), 0.99),
            worst_delay_p99_ms: quantile_ms(self.worst_of_each_probe(last), 0.99),
            delays: quiet.len(),
        }
    }

    /// The worst delay of which some part lies between the two times.
    pub(super) fn worst_between(&self, from: Time, until: Time) -> f64 {
        let near = self.between(Time(from.0.saturating_sub(self.longest)), until).iter();
        of(near.filter(|delay| delay.arrival() >= from).max_by_key(|delay| delay.micros), 1.0)
    }

    /// The median delay of the messages that were due in this time.
    pub(super) fn median_between(&self, from: Time, until: Time) -> f64 {
        of(self.between(from, until), 0.5)
    }

    /// How long after `from` the first of five good seconds in a row began.
    pub(super) fn recovered_s(&self, from: Time) -> Option<f64> {
        const GOOD_P99_MS: f64 = 100.0;
        let is_good = |second: u64| {
            let at = from + Duration::from_secs(second);
            let delays = self.between(at, at + Duration::from_secs(1));
            !delays.is_empty() && of(delays, 0.99) < GOOD_P99_MS
        };
        let good: Vec<_> = (0..self.outcome.timed.1.since(from).as_secs()).map(is_good).collect();
        good.windows(5).position(|five| !five.contains(&false)).map(|second| second as f64)
    }

    pub(super) fn squeeze(&self, &Squeeze { cores, from, until }: &Squeeze) -> SqueezeReport {
        /// The top rate is that of the best stretch of this many seconds.
        const STRETCH: usize = 10;
        let mut answers = vec![0_u32; until.since(from).as_secs() as usize];
        for delay in self.all.iter().filter(|it| !it.is_broadcast && it.arrival() >= from) {
            if let Some(count) = answers.get_mut(delay.arrival().since(from).as_secs() as usize) {
                *count += 1;
            }
        }
        let mean = |all: &[u32]| f64::from(all.iter().sum::<u32>()) / all.len().max(1) as f64;
        let drains = self.outcome.history.windows.iter().filter(|window| window.from < until);
        let drained = drains.map(|window| window.done.since(from).as_secs_f64().ceil() as usize);
        SqueezeReport {
            quota_cores: cores,
            from_s: seconds_from(self.outcome.timed.0, from),
            until_s: seconds_from(self.outcome.timed.0, until),
            answers_per_s: mean(answers.get(drained.max().unwrap_or(0)..).unwrap_or_default()),
            top_answers_per_s: answers.windows(STRETCH).map(mean).fold(mean(&answers), f64::max),
        }
    }

    /// The figures of each `drain` and `move` event.
    pub(super) fn events(&self) -> Vec<EventReport> {
        let events: BTreeSet<_> = self.outcome.history.windows.iter().map(|w| w.event).collect();
        events.into_par_iter().map(|event| self.event(event)).collect()
    }

    fn event(&self, event: usize) -> EventReport {
        let windows: Vec<_> =
            self.outcome.history.windows.iter().filter(|w| w.event == event).collect();
        let from = windows.iter().map(|window| window.from).min().unwrap_or_default();
        let until = windows.iter().map(|window| window.until).max().unwrap_or_default();
        let (mut affected, mut bystanders) = (Vec::new(), Vec::new());
        let mut by_cause = BTreeMap::<_, Vec<_>>::new();
        for delay in self.between(Time(from.0.saturating_sub(self.longest)), until) {
            let ours = self.affected.causes(delay).filter(|(window, _)| window.event == event);
            let causes: BTreeSet<_> = ours.map(|(_, support)| self.name_of(support)).collect();
            if !causes.is_empty() {
                affected.push(delay);
                by_cause.entry(causes).or_default().push(delay);
            } else if self.affected.causes(delay).next().is_none()
                && windows.iter().any(|w| falls_in(delay, w))
            {
                bystanders.push(delay);
            }
        }
        let worsts = self.worst_of_each_probe(affected.iter().copied());
        let by_cause = by_cause.into_iter().map(|(causes, delays)| {
            let worsts = worst_of_each(delays.into_iter()).into_values();
            (Vec::from_iter(causes).join(" + "), quantile_ms(worsts, 0.99))
        });
        let reads = self.outcome.watch.reads.lock();
        let reads = reads
            .iter()
            .filter(|read| windows.iter().any(|w| (w.from..=w.done).contains(&read.due)));
        let directory_read_p99_ms = quantile_ms(reads.map(|read| micros(read.took)), 0.99);
        EventReport {
            event,
            control: self.outcome.is_pretended(event),
            nodes: windows.iter().filter(|w| matches!(w.subject, Subject::Node(..))).count(),
            slowest_s: windows.iter().map(|w| w.took.as_secs_f64()).fold(0.0, f64::max),
            directory_read_p99_ms,
            at_s: self.outcome.population.workload.events[event].at_s,
            affected_players: worst_of_each(affected.iter().copied()).len(),
            affected_share: self.affected.count(event) as f64
                / self.outcome.census.streams.max(1) as f64,
            affected_probes: worsts.len(),
            worst_delay_p50_ms: quantile_ms(worsts.iter().copied(), 0.5),
            worst_delay_p99_ms: quantile_ms(worsts, 0.99),
            worst_delay_max_ms: of(affected.iter().copied(), 1.0),
            message_p99_ms: of(affected, 0.99),
            bystander_p99_ms: of(bystanders, 0.99),
            worst_delay_p99_ms_by_cause: by_cause.collect(),
        }
    }

    pub(super) fn over_time(&self) -> Vec<Moment> {
        const MOST_MOMENTS: f64 = 1000.0;
        let (zero, end) = self.outcome.timed;
        let step_s = (end.since(zero).as_secs_f64() / MOST_MOMENTS * 10.0).ceil().max(1.0) / 10.0;
        let moment = |delay: &Delay| (delay.due.since(zero).as_secs_f64() / step_s) as u64;
        let moments = self.all.par_chunk_by(|a, b| moment(a) == moment(b)).map(|delays| Moment {
            at_s: (moment(&delays[0]) as f64 * step_s * 10.0).round() / 10.0,
            delays: delays.len(),
            p50_ms: of(delays, 0.5),
            p99_ms: of(delays, 0.99),
            max_ms: of(delays, 1.0),
            affected_max_ms: of(
                delays.iter().filter(|d| self.affected.causes(d).next().is_some()),
                1.0,
            ),
        });
        moments.collect()
    }

    /// The players with the worst delays: the first few of the affected, and of all others.
    pub(super) fn slowest(&self) -> Vec<Slow> {
        const LISTED: usize = 15;
        let mut worsts = HashMap::<_, &Delay>::new();
        for delay in self.all {
            let is_affected = self.affected.causes(delay).next().is_some();
            let worst = worsts.entry((is_affected, delay.career)).or_insert(delay);
            *worst = std::cmp::max_by_key(*worst, delay, |delay| delay.micros);
        }
        let mut worsts: Vec<_> = worsts.into_iter().collect();
        worsts.sort_by_key(|(_, delay)| std::cmp::Reverse(delay.micros));
        let listed = |wanted| {
            worsts.iter().filter(move |((is_affected, _), _)| *is_affected == wanted).take(LISTED)
        };
        listed(true).chain(listed(false)).map(|(_, delay)| self.describe(delay)).collect()
    }

    fn describe(&self, delay: &Delay) -> Slow {
        let career = &self.outcome.records.careers[delay.career as usize];
        let cause = |(window, support): (&Window, _)| match &window.subject {
            Subject::Node(node, ..) => format!("{} on n{node}", self.name_of(support)),
            Subject::Actors(_) => format!("{} moved", self.name_of(support)),
        };
        let held =
            career.ties.iter().rfind(|tie| tie.to == Support::Stream && tie.from <= delay.due);
        let joined = career.ties.iter().rev().find_map(|tie| match tie.to {
            Support::Joined(actor) if tie.from <= delay.arrival() => {
                Some(actor.address().to_string())
            }
            _ => None,
        });
        Slow {
            ms: f64::from(delay.micros) / 1e3,
            due_s: seconds_from(self.outcome.timed.0, delay.due),
            block: self.outcome.population.client_block(career.client.slot()).name.clone(),
            player: career.address().to_string(),
            joined: joined.unwrap_or_default(),
            stream_on: held.map(|tie| format!("n{}", tie.node)).unwrap_or_default(),
            probe: career.probe,
            via_player: career.via_player,
            broadcast: delay.is_broadcast,
            affected_by: self.affected.causes(delay).map(cause).collect(),
        }
    }

    fn name_of(&self, support: Support) -> &'a str {
        match support {
            Support::Stream => "stream",
            Support::Player => "player",
            Support::Joined(actor) => &self.outcome.population.actor_block(actor.slot()).name,
        }
    }

    /// With `probes = 0`, or if none of them is among these, every player stands in for one.
    fn worst_of_each_probe<'d>(&self, delays: impl Iterator<Item = &'d Delay>) -> Vec<u32> {
        let mut worsts = worst_of_each(delays);
        let is_probe = |career: &u32| self.outcome.records.careers[*career as usize].probe;
        if self.outcome.population.workload.probes > 0 && worsts.keys().any(is_probe) {
            worsts.retain(|career, _| is_probe(career));
        }
        worsts.into_values().collect()
    }

    fn between(&self, from: Time, until: Time) -> &'a [Delay] {
        let start = self.all.partition_point(|delay| delay.due < from);
        &self.all[start..self.all.partition_point(|delay| delay.due <= until)]
    }
}

fn worst_of_each<'d>(delays: impl Iterator<Item = &'d Delay>) -> HashMap<u32, u32> {
    let mut worsts = HashMap::new();
    for delay in delays {
        let worst = worsts.entry(delay.career).or_default();
        *worst = delay.micros.max(*worst);
    }
    worsts
}
