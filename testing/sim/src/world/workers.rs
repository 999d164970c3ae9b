//! A node's workers. Jobs start after any delay, so they finish in any order.

use decant_core::api::Event;
use decant_core::api::work::{Job, Worker};
use decant_core::ids::NodeId;
use decant_core::time::Instant;
use decant_wire::Address;

use super::{Happening, World};
use crate::agenda::Micros;
use crate::check::Verdict;
use crate::plan::pick;

/// A clock by which each call of the game's code takes the same time.
struct Stopwatch {
    now: Micros,
    per_call: Micros,
}

impl Worker for Stopwatch {
    fn now(&mut self) -> Instant {
        Instant(self.now)
    }

    fn enter(&mut self, _: &Address, _: &str) {}

    fn leave(&mut self) {
        self.now += self.per_call;
    }
}

impl World {
    pub(super) fn queue_job(&mut self, node: NodeId, job: Job) {
        let longest = pick(&mut self.rng, &[50, 50, 50, 500, 5_000]);
        let delay = self.rng.u64(..longest);
        self.agenda.after(delay, Happening::Work(node, job));
    }

    pub(super) fn work(&mut self, node: NodeId, job: Job) -> Verdict {
        let Some(host) = self.host_of(node) else { return Ok(()) };
        if self.is_paused(host) {
            self.agenda.at(self.machines[host].paused_until, Happening::Work(node, job));
            return Ok(());
        }
        let uptime = self.machines[host].process.as_ref().map_or(0, |process| process.uptime);
        let (began, per_call) = (self.now() + uptime, pick(&mut self.rng, &[1, 1, 20, 400, 3_000]));
        let mut stopwatch = Stopwatch { now: began, per_call };
        let done = job.run(&mut stopwatch);
        self.agenda.after(stopwatch.now - began, Happening::Post(node, Event::Done(done)));
        self.judge_turns(host)
    }
}
