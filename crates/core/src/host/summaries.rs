//! Gives the rounds of a move the marks and the summaries that they need of actors.

use bytes::Bytes;

use super::Host;
use super::actors::Slot;
use super::shard::{Shard, Shards};
use crate::actor::{Chores, Mark, Report};
use crate::api::work::{JobId, Lane};
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::jobs::JobResult;
use crate::log::Copier;

impl Shards {
    pub(super) fn copier_of(&mut self, id: ActorId) -> Option<&mut Copier> {
        self.of(id).and_then(Shard::copier_mut)
    }

    /// Has a visit leave its actor loaded and with every turn logged, if a summary is to end there.
    pub(super) fn ask_for_summary(&mut self, id: ActorId, chores: &mut Chores) {
        if self.copier_of(id).is_some_and(|it| it.rounds.base_of(id).is_some()) {
            *chores =
                Chores { summarize: true, load: true, catch_up: true, rest: false, ..*chores };
        }
    }
}

impl Host {
    pub(crate) fn begin_round(&mut self, cx: &mut Context, range: Range) {
        let marks = self.shards.copier_of(range.first).map(Copier::begin_round);
        marks.into_iter().flatten().for_each(|mark| cx.discard(mark));
        cx.wake_now();
    }

    /// Sees to it that each actor whose summary is wanted gets a visit, even if it is stopped.
    pub(crate) fn visit_for_summaries(&mut self, cx: &mut Context, range: Range) {
        let Some(copier) = self.copier(range) else { return };
        for id in Vec::from_iter(copier.rounds.wanted()) {
            match self.actors.get(id).filter(|slot| !slot.is_lost()) {
                Some(slot) if slot.state().is_in_a_visit() || slot.chores.catch_up => continue,
                Some(_) => self.actors.ask_to_catch_up(id),
                None => self.send_again(cx, id),
            }
            cx.wake_now();
        }
    }

    /// Marks or summarizes an actor whose visit has just been logged, if its move needs that.
    pub(super) fn serve_rounds(&mut self, cx: &mut Context, id: ActorId, report: &mut Report) {
        let Some(copier) = self.shards.copier_of(id) else { return };
        let slot = self.actors.get(id).expect("it was visited");
        let actor = slot.actor.as_deref().expect("it is back");
        if copier.rounds.wants_mark(id) {
            actor.mark().into_iter().for_each(|it| copier.mark(id, with_weight(cx, it, slot)));
        } else if let Some((base, runtime)) = copier.rounds.base_of(id).zip(report.runtime.take()) {
            let Some((summary, end)) = actor.summarize(base, runtime) else {
                return self.send_again(cx, id);
            };
            let setup = self.setup.clone();
            let job = cx.spawn(Lane::Bulk, move |worker| {
                JobResult::Summary(id, summary.write(&setup, worker))
            });
            let base = copier.rounds.await_summary((id, job), with_weight(cx, end, slot));
            cx.discard(base);
        }
    }

    /// Takes the result of a job, if a move still waits for it.
    pub(crate) fn take_summary(
        &mut self,
        cx: &mut Context,
        (id, job): (ActorId, JobId),
        entry: Option<Bytes>,
    ) {
        if let Some(copier) = self.shards.copier_of(id)
            && copier.rounds.end_summary((id, job))
        {
            match entry {
                Some(entry) => copier.queue(id, entry.into()),
                None => self.send_again(cx, id),
            }
        }
    }

    fn send_again(&mut self, cx: &mut Context, id: ActorId) {
        cx.discard(self.shards.copier_of(id).and_then(|it| it.send_again(id)));
    }
}

/// Adds a guess at the bytes that a summary from this mark is worth. A summary costs a visit, and has all of the
/// runtime state, but only as much of the game's as has changed.
fn with_weight(cx: &Context, mark: Mark, Slot { image, .. }: &Slot) -> (Mark, usize) {
    let (runtime, most) =
        (image.runtime().map_or(0, Bytes::len), cx.config.tuning.handoff.most_behind);
    (mark, runtime + (image.snapshot_bytes() - runtime).clamp(most / 64, most))
}
