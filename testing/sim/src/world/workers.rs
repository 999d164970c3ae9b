//! A node's workers. Jobs start after any delay, so they finish in any order.

use std::sync::{Arc, Mutex};

use decant_core::api::game::catching;
use decant_core::api::work::{Admission, Caller, DROP, Hung, SAVE, VIEW, Worker};
use decant_core::driver::{Event, Job};
use decant_core::ids::{Life, NodeId};
use decant_core::time::Instant;
use decant_wire::Address;

use super::{Happening, World};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{History, Verdict, ensure};
use crate::plan::pick;

/// A worker on which each call of the game's code takes the same time.
struct Thread {
    now: Micros,
    per_call: Micros,
    slow_actor: Option<(Address, Micros)>,
    only_saves_are_slow: bool,
    history: Arc<Mutex<History>>,
    /// The actor and the task of the call under way.
    inside: Option<(Address, String)>,
    life: Life,
}

impl Thread {
    fn slow_down_for(&mut self, actor: &Address) {
        if let Some((_, time)) = self.slow_actor.as_ref().filter(|(slow, _)| slow == actor) {
            self.per_call = *time;
        }
    }
}

impl Worker for Thread {
    fn now(&mut self) -> Instant {
        Instant(self.now)
    }

    fn enter(&mut self, actor: &Address, task: &str) {
        // The simulated game's states take no time to drop.
        if task == DROP {
            return;
        }
        self.inside = Some((actor.clone(), task.into()));
        if !self.only_saves_are_slow {
            self.slow_down_for(actor);
        }
    }

    fn note_life(&mut self, life: Life) {
        self.life = life;
    }

    fn admit(&mut self, _: &Address, _: &str, caller: Caller) -> Admission {
        let history = self.history.lock().expect("the history never panics");
        let waits = history.rations_are_used_up && !caller.is_direct();
        if waits { Admission::Later } else { Admission::Now }
    }

    fn blame(&mut self, handler: &str, caller: Caller) {
        if handler == VIEW {
            let mut history = self.history.lock().expect("the history never panics");
            history.behind_last_showing = caller.player().map(Into::into);
        }
    }

    fn expect_state(&mut self, bytes: usize) {
        self.history.lock().expect("the history never panics").expected_bytes = bytes;
    }

    fn leave(&mut self) {
        let Some((actor, task)) = self.inside.clone() else { return };
        if self.only_saves_are_slow && task == SAVE {
            self.slow_down_for(&actor);
        }
        if std::mem::take(&mut self.history.lock().expect("the history never panics").hangs) {
            // Unwinding stands in for a thread that never gets any further.
            std::panic::resume_unwind(Box::new("the handler hangs"));
        }
        self.now += self.per_call;
        self.inside = None;
    }
}

impl World {
    pub(super) fn queue_job(&mut self, node: NodeId, job: Job) {
        self.totals.jobs += 1;
        let longest = pick(&mut self.rng, &[50, 50, 50, 500, 5_000]);
        let delay = self.rng.u64(..longest) + self.slowness(node);
        self.linger(delay, Happening::Work(node, job));
    }

    /// While a machine's workers are slow, some of their steps take up to seconds.
    fn slowness(&mut self, node: NodeId) -> Micros {
        let left = self.machines[self.hosts[&node]].slow_workers_until.saturating_sub(self.now());
        if left > 0 && self.rng.u8(..4) == 0 { self.rng.u64(..left.min(2 * SECOND)) } else { 0 }
    }

    pub(super) fn work(&mut self, node: NodeId, job: Job) -> Verdict {
        let Some(host) = self.host_of(node) else { return Ok(()) };
        if self.is_paused(host) {
            self.agenda.at(self.machines[host].paused_until, Happening::Work(node, job));
            return Ok(());
        }
        let uptime = self.machines[host].process.as_ref().map_or(0, |process| process.uptime);
        let per_call = pick(&mut self.rng, &[1, 1, 20, 400, 3_000]);
        let per_call = self.machines[host].turn_time.or(self.plan.turn_time).unwrap_or(per_call);
        let (id, began, history) =
            (job.id, self.now().saturating_add_signed(uptime), self.history.clone());
        let (slow_actor, only_saves_are_slow) = (self.slow_actor.clone(), self.only_saves_are_slow);
        let mut thread = Thread {
            now: began,
            per_call,
            slow_actor,
            only_saves_are_slow,
            history,
            inside: None,
            life: Life::default(),
        };
        let mut interims = Vec::new();
        let ended = catching(|| job.run_with_interims(&mut thread, |it| interims.push(it)));
        let (event, delay) = match (ended, thread.inside) {
            (Ok(done), _) => {
                let ran_a_turn = !self.history().fresh.is_empty();
                let told = self.machines[host].next_turn_takes.take_if(|_| ran_a_turn);
                (Event::Done(done), told.unwrap_or_else(|| self.slowness(node)))
            }
            (Err(_), Some((actor, task))) => {
                self.totals.count("hung jobs", 1);
                (
                    Event::Hung(Hung {
                        id: Some(id),
                        actor,
                        task,
                        life: thread.life,
                        player: None,
                        sender: None,
                        bars_player: false,
                    }),
                    self.rng.u64(200..3_000) * MILLISECOND,
                )
            }
            (Err(panic), None) => {
                ensure!(false, Contract, "a job panicked on n{host}: {panic}");
                return Ok(());
            }
        };
        let (took, parts) = (thread.now - began, interims.len() as Micros + 1);
        for (interim, part) in interims.into_iter().zip(1..) {
            let has_hung = matches!(event, Event::Hung(_));
            self.totals.count(if has_hung { "interims of hung jobs" } else { "interims" }, 1);
            self.linger(took * part / parts, Happening::Post(node, Event::Done(interim)));
        }
        self.linger(took + delay, Happening::Post(node, event));
        self.judge_turns(host)
    }
}
