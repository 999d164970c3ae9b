//! Runs seeds, and says what became of them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;

use decant_core::api::game::catching;
use decant_core::api::operator::Counters;

use crate::world::World;
use crate::{Fault, Plan, Promise, Trace, Violation};

/// What runs did, in all.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Totals {
    pub seeds: u64,
    pub steps: u64,
    pub simulated_seconds: u64,
    pub turns: u64,
    /// Clients' messages, deliveries to clients, letters and their answers.
    pub messages_checked: u64,
    pub peer_messages: u64,
    /// Those of them that were to or from actors, and the jobs that workers were given.
    pub mail: u64,
    pub jobs: u64,
    pub directory_writes: u64,
    /// Changed keys, summed over the nodes that were told of them.
    pub watch_events: u64,
    pub named_moves: u64,
    pub drains: u64,
    pub sockets_frozen: u64,
    pub faults: BTreeMap<Fault, u64>,
    /// How often a move reached each step, which shows what the seeds cover.
    pub move_steps: BTreeMap<&'static str, u64>,
    /// How often other rare things happened, for the same reason.
    pub covered: BTreeMap<&'static str, u64>,
}

impl Totals {
    pub(crate) fn count(&mut self, what: &'static str, count: u64) {
        *self.covered.entry(what).or_default() += count;
    }

    pub(crate) fn add_counters(&mut self, counters: &Counters) {
        self.count("sleeps", counters.sleeps);
        self.count("early sleeps", counters.early_sleeps);
        self.count("fetches", counters.fetches);
        self.count("compactions", counters.compactions);
        self.count("relays shunned", counters.relays_shunned);
        self.count("backfills", counters.backfills);
        self.count("rewinds", counters.rewinds);
    }

    fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.steps += other.steps;
        self.simulated_seconds += other.simulated_seconds;
        self.turns += other.turns;
        self.messages_checked += other.messages_checked;
        self.peer_messages += other.peer_messages;
        self.mail += other.mail;
        self.jobs += other.jobs;
        self.directory_writes += other.directory_writes;
        self.watch_events += other.watch_events;
        self.named_moves += other.named_moves;
        self.drains += other.drains;
        self.sockets_frozen += other.sockets_frozen;
        for (fault, count) in other.faults {
            *self.faults.entry(fault).or_default() += count;
        }
        other.covered.into_iter().for_each(|(what, count)| self.count(what, count));
        for (step, count) in other.move_steps {
            *self.move_steps.entry(step).or_default() += count;
        }
    }
}

/// A run that broke a promise.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Failure {
    /// Its seed.
    pub seed: u64,
    /// What it broke.
    pub violation: Violation,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, violation: Violation { promise, detail } } = self;
        writeln!(f, "seed {seed} broke {promise:?}: {detail}")?;
        write!(f, "    replay it: cargo run --release -p decant-sim -- replay {seed}")
    }
}

/// Runs one plan to its end.
pub fn run(plan: Plan, trace: Trace) -> Result<Totals, Failure> {
    let seed = plan.seed;
    let mut world = World::new(plan, trace);
    let verdict = catching(|| world.tell_story()).unwrap_or_else(|panic| {
        Err(Violation { promise: Promise::Contract, detail: format!("panicked: {panic}") })
    });
    verdict.map_err(|violation| Failure { seed, violation })?;
    Ok(Totals { seeds: 1, ..world.totals })
}

/// Runs the plan of each seed on some threads, until `most_failures` have failed.
pub fn sweep(
    seeds: impl Iterator<Item = u64> + Send,
    plan: impl Fn(u64) -> Plan + Sync,
    threads: usize,
    most_failures: usize,
) -> (Totals, Vec<Failure>) {
    let (seeds, results) = (Mutex::new(seeds), Mutex::new((Totals::default(), Vec::new())));
    let next_seed = || seeds.lock().expect("no thread panics").next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let result = run(plan(seed), Trace::Off);
                    let (total, failures) = &mut *results.lock().expect("no thread panics");
                    match result {
                        Ok(totals) => total.add(totals),
                        Err(failure) => failures.push(failure),
                    }
                    if failures.len() >= most_failures {
                        return;
                    }
                }
            });
        }
    });
    let (total, mut failures) = results.into_inner().expect("no thread panics");
    failures.sort_by_key(|failure| failure.seed);
    (total, failures)
}
