//! The slow work of a host: resending, expiring, freeing and counting.

use std::time::Duration;

use decant_wire::Address;

use super::{Host, shard};
use crate::context::{Budget, Context, TICK};
use crate::ids::{ActorId, Range};
use crate::log::{Log, Record, encode_into};
use crate::mail::resend;
use crate::time::Instant;

/// Every actor is visited once in a sweep, and sessions expire after so many sweeps.
const LONGEST_SWEEP: Duration = Duration::from_secs(5);
const LEAST_SWEEPS_TO_EXPIRE: u32 = 8;
/// After this many sweeps without a turn, an actor keeps its state only in its snapshot.
const IDLE_SWEEPS: u32 = 3;
const HOTTEST: usize = 8;
const FREED_PER_PASS: usize = 32;

/// What a sweep finds.
#[derive(Debug, Default)]
pub(crate) struct Census {
    pub(crate) state_bytes: u64,
    /// With their turns a second, the busiest first.
    pub(crate) hottest: Vec<(Address, u64)>,
    /// Why actors are halted.
    pub(crate) halted: Vec<String>,
}

#[derive(Default)]
pub(super) struct Sweep {
    cursor: Option<ActorId>,
    began: Instant,
    turns_before: u64,
    /// Visits that are owed to keep the sweep on time.
    owed: u64,
    census: Census,
}

impl Host {
    pub(crate) fn tick(&mut self, cx: &mut Context, log: &mut Log) {
        self.resend_letters(cx, log, |cx, receiver, stalled_ticks| {
            *stalled_ticks += 1;
            resend::is_due(cx, receiver, *stalled_ticks)
        });
        for id in std::mem::take(&mut self.agenda.congested) {
            if let Some(actor) = self.shards.running(id) {
                actor.trickle();
                self.agenda.make_ready(id, actor);
            }
        }
        let ticks = (sweep_period(cx).as_millis() / TICK.as_millis()).max(1) as u64;
        if self.sweep.cursor.is_some() || cx.is_past(self.sweep.began + sweep_period(cx)) {
            self.sweep.owed = self.actor_count() / ticks + 1;
        }
    }

    /// Does a little of the sweep, and frees a few departed actors.
    pub(crate) fn tidy(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.departed.retain_mut(|actors| actors.nth(FREED_PER_PASS).is_some());
        while self.sweep.owed > 0 {
            self.sweep.owed -= 1;
            if self.sweep.cursor.is_none() {
                self.begin_sweep(cx);
            }
            self.sweep.cursor = self.shards.after(self.sweep.cursor).map(|(id, _)| id);
            match self.sweep.cursor {
                Some(id) => self.visit(cx, log, id),
                None => self.end_sweep(log),
            }
            if !budget() {
                break;
            }
        }
        if self.sweep.owed > 0 || !self.departed.is_empty() {
            cx.wake_now();
        }
    }

    fn begin_sweep(&mut self, cx: &mut Context) {
        let seconds = cx.now.instant.since(self.sweep.began).as_secs_f64().max(0.001);
        let turns = cx.counters.turns - self.sweep.turns_before;
        cx.turns_per_second = (turns as f64 / seconds) as u64;
        (self.sweep.began, self.sweep.turns_before) = (cx.now.instant, cx.counters.turns);
    }

    fn end_sweep(&mut self, log: &mut Log) {
        self.census = std::mem::take(&mut self.sweep.census);
        self.sweep.owed = 0;
        log.pace.state_bytes = self.census.state_bytes;
    }

    fn visit(&mut self, cx: &mut Context, log: &mut Log, id: ActorId) {
        let Some(shard) = self.shards.of(id).filter(|shard| shard.is_open()) else { return };
        let Some(actor) = shard.actors.get_mut(&id) else { return };
        let census = &mut self.sweep.census;
        census.state_bytes += actor.image().snapshot.len() as u64;
        if let Some(reason) = &actor.halted {
            return census.halted.push(reason.to_string());
        }
        let turns = std::mem::take(&mut actor.books.turns_this_sweep);
        let rate = (f64::from(turns) / sweep_period(cx).as_secs_f64()) as u64;
        let rank = census.hottest.partition_point(|(_, other)| *other >= rate);
        if rate > 0 && rank < HOTTEST {
            census.hottest.insert(rank, (actor.ledger.address.clone(), rate));
            census.hottest.truncate(HOTTEST);
        }
        actor.books.idle_sweeps = if turns == 0 { actor.books.idle_sweeps + 1 } else { 0 };
        if actor.books.idle_sweeps == IDLE_SWEEPS && actor.snapshot().is_ok() {
            actor.sleep();
        }
        actor.shed_slow_clients(cx.config.session_backlog_bytes);
        actor.expire(cx.config.session_timeout.div_duration_f64(sweep_period(cx)).ceil() as u32);
        if actor.mailbox.len() > 0 {
            self.agenda.make_ready(id, actor);
        } else if actor.ledger.is_blank() {
            let mut record = Vec::new();
            encode_into(&mut record, &Record::Gone(id));
            shard::write(log, &mut shard.copier, id, &record);
            shard.actors.remove(&id);
            self.remnants.remove(&id);
            self.checkpoints.cancel(Range::only(id));
        }
    }
}

fn sweep_period(cx: &Context) -> Duration {
    LONGEST_SWEEP.min(cx.config.session_timeout / LEAST_SWEEPS_TO_EXPIRE)
}
