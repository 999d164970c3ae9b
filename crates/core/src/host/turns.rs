//! Running turns, in slices, so that one actor's backlog never holds the others up.

use decant_wire::{Code, Failure};

use super::{Host, shard};
use crate::actor::{Actor, Input, Moment, Next};
use crate::api::operator::Notice;
use crate::context::{Budget, Context};
use crate::ids::ActorId;
use crate::log::Log;

/// The most turns that an actor gets before the next one's.
const SLICE: usize = 8;
/// How many turns of an actor pass between looks at what its clients have left unread.
const TURNS_BETWEEN_LOOKS: u32 = 16;

impl Host {
    /// Runs what is due, for as long as the budget lasts.
    pub(crate) fn run(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.ring_alarms(cx);
        while log.has_lease(cx)
            && log.has_room()
            && let Some(id) = self.agenda.ready.pop_front()
        {
            if !self.run_slice(cx, log, id, budget) {
                return cx.wake_now();
            }
        }
    }

    fn ring_alarms(&mut self, cx: &mut Context) {
        while let Some(&(due, id)) = self.agenda.alarms.first() {
            if due > cx.now.instant {
                // What the turn does can't leave before the log's next beat anyway.
                let by_the_wall = cx.now.wall + due.since(cx.now.instant);
                return cx.wake_at(due + by_the_wall.until_multiple_of(cx.config.commit_interval));
            }
            self.agenda.alarms.pop_first();
            if let Some(actor) = self.shards.running(id) {
                actor.books.alarm = None;
                self.agenda.make_ready(id, actor);
            }
        }
    }

    /// Returns whether there is time for more.
    fn run_slice(&mut self, cx: &mut Context, log: &mut Log, id: ActorId, budget: Budget) -> bool {
        let Some(shard) = self.shards.of(id).filter(|shard| shard.is_open()) else { return true };
        let Some(actor) = shard.actors.get_mut(&id) else { return true };
        actor.books.ready = false;
        self.agenda.congested.remove(&id);
        let time = actor.books.clock.read(cx.now);
        actor.books.clock.reach(time, cx.now.instant);
        let was_remnant = actor.is_remnant();
        let (mut turns, mut has_time) = (0, true);
        loop {
            let input = match actor.next_input(time, &mut self.outputs) {
                Next::Run(input) => input,
                Next::Idle => break self.agenda.note(cx.now, id, actor),
                Next::Congested => {
                    self.agenda.congested.insert(id);
                    break self.agenda.note_letters(id, actor);
                }
            };
            let moment = Moment {
                time,
                seed: cx.random.u64(..),
                node: self.name.clone(),
                generation: shard.record.generation,
            };
            let veto = quarantine(cx, actor, &input);
            if let Some(record) =
                actor.run(&*self.game, id, (moment, input), veto, &mut self.outputs)
            {
                let (bytes, batch) =
                    (record.len(), shard::write(log, &mut shard.copier, id, record));
                actor.books.last_batch = batch;
                actor.books.count_turn(bytes);
                log.pace.earn(bytes);
                cx.counters.turns += 1;
            }
            actor.books.turns_this_sweep += 1;
            if actor.books.turns_this_sweep.is_multiple_of(TURNS_BETWEEN_LOOKS) {
                actor.shed_slow_clients(cx.config.session_backlog_bytes);
            }
            (turns, has_time) = (turns + 1, budget());
            if turns == SLICE || !has_time || !log.has_room() {
                self.agenda.make_ready(id, actor);
                break self.agenda.note_letters(id, actor);
            }
        }
        if actor.is_remnant() {
            self.remnants.insert(id);
        } else if was_remnant {
            self.remnants.remove(&id);
        }
        log.hold(cx, actor.books.last_batch, &mut self.outputs);
        self.checkpoints.take_if_due(cx, log, id, actor);
        if let Some(reason) = actor.halted.as_deref().filter(|_| turns > 0) {
            cx.notice(Notice::Warning(format!("halted {reason}")));
        }
        has_time
    }
}

/// The failure for a message that once hung a node, so that it doesn't go on to hang them all.
fn quarantine(cx: &Context, actor: &Actor, input: &Input) -> Option<Failure> {
    let name = cx.view.quarantined().get(&actor.ledger.address)?;
    (name == actor.ledger.handler_name(input)).then(|| {
        Failure::new(
            Code::Halted,
            format!("{name} is quarantined here, since a turn of it never ended"),
        )
    })
}
