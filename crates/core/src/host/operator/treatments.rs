//! Resuming, resetting and deleting actors.
//!
//! A remedy stays in its actor's slot until a visit has applied it and is logged, so it outlasts a
//! visit that is given up.

use super::Outcome;
use crate::api::actors::{ActorName, ParkedAction, Remedy};
use crate::api::errors::Halt;
use crate::api::operator::{Notice, Refusal, Reply, Ticket};
use crate::api::tuning::operator::ACTOR_COMMAND_TIMEOUT;
use crate::context::Context;
use crate::host::Host;
use crate::ids::ActorId;
use crate::log::Log;
use crate::time::Instant;

pub(super) struct Treatment {
    ticket: Ticket,
    remedy: Remedy,
    deadline: Instant,
    left: Vec<ActorId>,
    /// The actors whose slots were given the remedy.
    under_way: Vec<ActorId>,
    done: u64,
    refusal: Option<Refusal>,
}

/// The outcome of one actor's remedy, or `None` while it is pending.
type Progress = Option<Result<(), Refusal>>;

impl Treatment {
    /// Returns whether the actor is still to be waited for.
    fn note(&mut self, progress: Progress) -> bool {
        match progress {
            None => return true,
            Some(Ok(())) => self.done += 1,
            // It went to a node of the version that it waited for, or another command was faster.
            Some(Err(Refusal::NotHalted | Refusal::NoSuchActor))
                if self.remedy == Remedy::AcceptReplay => {}
            Some(Err(refusal)) => self.refusal = Some(refusal),
        }
        false
    }

    fn outcome(self) -> Outcome {
        match (self.refusal, self.remedy) {
            (Some(refusal), _) => Err(refusal),
            (None, Remedy::AcceptReplay) => Ok(Reply::Resumed(self.done)),
            (None, _) => Ok(Reply::Done),
        }
    }
}

impl Host {
    pub(crate) fn treat(
        &mut self,
        cx: &Context,
        ticket: Ticket,
        actor: &ActorName,
        remedy: Remedy,
    ) {
        self.begin_treatment(cx, ticket, remedy, vec![self.id_of(actor)]);
    }

    /// Restores the actors that wait for `version` with this node's version of the game.
    pub(crate) fn accept_replay(&mut self, cx: &Context, ticket: Ticket, version: u32) {
        let waits = |why: &Halt| matches!(why, Halt::WaitsForBuild(it, _) if *it == version);
        let waiting = self.stopped().filter(|(_, it)| waits(&it.why));
        let waiting = waiting.map(|(id, _)| id).collect();
        self.begin_treatment(cx, ticket, Remedy::AcceptReplay, waiting);
    }

    /// Whether an operator's remedy for the actor has yet to take effect.
    pub(crate) fn is_being_treated(&self, id: ActorId) -> bool {
        self.actors.get(id).is_some_and(|slot| slot.remedy.is_some())
    }

    fn begin_treatment(
        &mut self,
        cx: &Context,
        ticket: Ticket,
        remedy: Remedy,
        left: Vec<ActorId>,
    ) {
        let (deadline, under_way) = (cx.after(ACTOR_COMMAND_TIMEOUT), Vec::new());
        let treatment =
            Treatment { ticket, remedy, deadline, left, under_way, done: 0, refusal: None };
        self.commands.treatments.push(treatment);
    }

    pub(super) fn advance_treatments(&mut self, cx: &mut Context, log: &mut Log) {
        let mut all = std::mem::take(&mut self.commands.treatments);
        // Each must see that its remedy has left a slot, before another puts one there.
        for it in &mut all {
            let (mut actors, is_late) =
                (std::mem::take(&mut it.under_way), cx.is_past(it.deadline));
            let remedy = it.remedy;
            actors.retain(|&id| it.note(self.follow_remedy(cx, log, (id, remedy), is_late)));
            it.under_way = actors;
        }
        for mut it in all {
            while it.under_way.len() < cx.config.tuning.operator.treated_at_once
                && let Some(&id) = it.left.last()
            {
                match self.give_remedy(cx, id, it.remedy) {
                    Ok(true) => it.under_way.push(id),
                    Ok(false) if !cx.is_past(it.deadline) => break,
                    Ok(false) => _ = it.note(Some(Err(self.delay(id)))),
                    Err(refusal) => _ = it.note(Some(Err(refusal))),
                }
                it.left.pop();
            }
            if it.left.is_empty() && it.under_way.is_empty() {
                self.commands.reply(cx, log, it.ticket, it.outcome());
            } else {
                self.commands.treatments.push(it);
            }
        }
    }

    /// Gives the actor the remedy. Returns false if that isn't possible yet.
    fn give_remedy(&mut self, cx: &Context, id: ActorId, remedy: Remedy) -> Result<bool, Refusal> {
        if !self.runs_here(cx, id)? || self.actors.get(id).is_some_and(|it| it.remedy.is_some()) {
            return Ok(false);
        }
        match (remedy, self.actors.stopped(id)) {
            _ if !self.has(id) => return Err(Refusal::NoSuchActor),
            // It may be on its way to the old version, which couldn't read the new one's state.
            (Remedy::AcceptReplay, _) if !self.shards.is_at_home(id) => return Ok(false),
            (_, None) if remedy.resumes_actor() => return Err(Refusal::NotHalted),
            (Remedy::Resume | Remedy::ResumeWith(_), Some(it)) if it.why.is_wait() => {
                return Err(Refusal::StillStopped(it.advise(id)));
            }
            (Remedy::ResumeWith(replay), _)
                if self.actors.get(id).and_then(|it| it.shown_state(replay)).is_none() =>
            {
                return Err(Refusal::NotShown);
            }
            _ => {}
        }
        self.storage.wake(&mut self.actors, id);
        self.actors.get_mut(id).expect("it is awake now").remedy = Some(remedy);
        self.actors.make_ready(id);
        Ok(true)
    }

    fn follow_remedy(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        (id, remedy): (ActorId, Remedy),
        is_late: bool,
    ) -> Progress {
        let still_stopped = self.actors.stopped(id).map(|it| match remedy {
            Remedy::Resume => Refusal::StillStopped(it.refuse_resume(id)),
            _ => Refusal::StillStopped(it.warning(id).to_string()),
        });
        let Some(slot) = self.actors.get_mut(id) else {
            // It has left before its visit. Its new owner must be asked.
            return Some(self.runs_here(cx, id).and_then(|_| Err(self.delay(id))));
        };
        if slot.remedy.is_none() {
            // Parked inputs are discarded or returned whether or not their actor can run.
            let is_done = matches!(remedy, Remedy::Parked(it) if it.action != ParkedAction::Retry);
            return Some(still_stopped.filter(|_| !is_done).map_or(Ok(()), Err));
        }
        let is_lost = slot.is_lost() || (remedy.ends_actor() && self.storage.fetches_in_vain(id));
        if slot.is_lost() && !remedy.ends_actor() {
            slot.remedy = None;
            still_stopped.map(Err)
        } else if is_lost && self.shards.is_at_home(id) {
            // Its counters are lost too. Senders go on from what was acknowledged to them.
            cx.notice(Notice::Info(format!("an operator gave up the lost image of actor {id}")));
            self.forget(cx, log, id);
            Some(Ok(()))
        } else if is_late && !slot.state().is_in_a_visit() {
            slot.remedy = None;
            Some(Err(self.delay(id)))
        } else {
            None
        }
    }
}
