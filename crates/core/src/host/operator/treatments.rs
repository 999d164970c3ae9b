//! Resuming, resetting, deleting and importing actors, and settling such orders.
//!
//! A remedy stays in its actor's slot until a visit has applied it and is logged, so it outlasts a
//! visit that is given up.

use std::sync::Arc;

use bytes::Bytes;
use decant_wire::Address;

use crate::actor::{Actor, LostCounters, Terms};
use crate::api::actors::{ActorName, OrderedRemedy, ParkedAction, ParkedOrder, Remedy};
use crate::api::errors::Halt;
use crate::api::operator::{MORE_MEMORY, Notice, Refusal, Reply, Ticket};
use crate::api::tuning::operator::ACTOR_COMMAND_TIMEOUT;
use crate::api::work::Lane;
use crate::context::Context;
use crate::host::writes::Then;
use crate::host::{Host, Journal};
use crate::ids::{ActorId, Range};
use crate::jobs::JobResult;
use crate::object_layout::{Image, Snapshot};
use crate::time::Instant;
use crate::version::Since;

pub(super) struct Treatment {
    ticket: Ticket,
    ordered: Arc<OrderedRemedy>,
    deadline: Instant,
    actor: ActorId,
    /// Unless the operator has named only the id.
    address: Option<Address>,
    /// Whether the actor's slot was given the remedy.
    is_under_way: bool,
    /// Why the actor has turned the remedy down.
    refusal: Option<Refusal>,
    replacement: Replacement,
}

/// The image that an import puts in the place of a lost one. That may yet come back, so it is given up only in the batch
/// that completes the new one.
enum Replacement {
    NotBegun,
    /// A worker imports into a blank actor.
    BeingMade,
    Made(Result<Bytes, Refusal>),
    BeingWritten,
}

/// The outcome of a remedy, or `None` while it is pending.
type Progress = Option<Result<(), Refusal>>;

impl Host {
    pub(crate) fn treat(
        &mut self,
        cx: &Context,
        ticket: Ticket,
        actor: &ActorName,
        ordered: Arc<OrderedRemedy>,
    ) {
        let subject = ordered.subject(actor);
        let actor = subject.id(self.setup.key);
        let address = if let ActorName::Address(address) = subject { Some(address) } else { None };
        self.commands.treatments.push(Treatment {
            ticket,
            ordered,
            deadline: cx.after(ACTOR_COMMAND_TIMEOUT),
            actor,
            address,
            is_under_way: false,
            refusal: None,
            replacement: Replacement::NotBegun,
        });
    }

    pub(crate) fn take_replacement(&mut self, ticket: Ticket, image: Result<Bytes, Refusal>) {
        if let Some(it) = self.commands.treatments.iter_mut().find(|it| it.ticket == ticket) {
            it.replacement = Replacement::Made(image);
        }
    }

    pub(in crate::host) fn note_refusal(&mut self, id: ActorId, why: Refusal) {
        let mut all = self.commands.treatments.iter_mut();
        all.find(|it| it.actor == id && it.is_under_way)
            .into_iter()
            .for_each(|it| it.refusal = Some(why.clone()));
    }

    /// The actors with a remedy that has yet to take effect.
    pub(in crate::host) fn being_treated(&self) -> impl Iterator<Item = ActorId> {
        let ordered = self.commands.treatments.iter().map(|it| it.actor);
        ordered.filter(|id| self.actors.get(*id).is_some_and(|slot| slot.remedy.is_some()))
    }

    pub(super) fn advance_treatments(&mut self, cx: &mut Context, log: &mut Journal) {
        let mut all = std::mem::take(&mut self.commands.treatments);
        // Each must see that its remedy has left a slot, before another puts one there.
        all.sort_by_key(|it| !it.is_under_way);
        for mut it in all {
            match self.advance_treatment(cx, log, &mut it) {
                Some(done) => self.commands.reply(cx, log, it.ticket, done.map(|()| Reply::Done)),
                None => self.commands.treatments.push(it),
            }
        }
    }

    fn advance_treatment(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        it: &mut Treatment,
    ) -> Progress {
        let is_late = cx.is_past(it.deadline)
            || it.ordered.order.is_some_and(|it| it.has_expired(cx.clock.time()));
        if it.is_under_way {
            return self.follow_remedy(cx, log, it, is_late);
        } else if is_late {
            return Some(Err(self.delay(it.actor)));
        }
        match self.give_remedy(cx, log, it) {
            Ok(is_given) => it.is_under_way = is_given,
            Err(refusal) => return Some(Err(refusal)),
        }
        None
    }

    /// Gives the actor the remedy. Returns false if that isn't possible yet.
    fn give_remedy(
        &mut self,
        cx: &Context,
        log: &mut Journal,
        Treatment { actor, address, ordered, .. }: &Treatment,
    ) -> Result<bool, Refusal> {
        let id = *actor;
        if !self.runs_here(cx, id)? || self.actors.get(id).is_some_and(|it| it.remedy.is_some()) {
            return Ok(false);
        }
        match (&ordered.remedy, self.actors.stopped(id)) {
            (Remedy::Import(_), _)
                if !self.has(id)
                    && !self.storage.lasting(&self.actors).has_room_for_imports(&cx.config) =>
            {
                return Err(Refusal::NoRoom(format!(
                    "the sleepers of {} fill their part of its memory; {MORE_MEMORY}",
                    cx.me.name
                )));
            }
            // An actor that doesn't exist yet must not obey a void order later.
            (Remedy::Import(_) | Remedy::Settle(_), _) if !self.has(id) => {
                self.create(log, id, Actor::new(address.clone().ok_or(Refusal::NoSuchActor)?))
            }
            _ if !self.has(id) => return Err(Refusal::NoSuchActor),
            (Remedy::Resume, None) => return Err(Refusal::NotHalted),
            // Any other halt came from trying to load, which may work now.
            (Remedy::Resume, Some(it)) if matches!(it.why, Halt::WaitsForReader(_)) => {
                return Err(Refusal::StillStopped(it.advise(id)));
            }
            _ => {}
        }
        self.storage.wake(&mut self.actors, id);
        let slot = self.actors.get_mut(id).expect("it is awake now");
        slot.remedy = Some(ordered.clone());
        let need = slot.need();
        self.storage.line_up(&mut self.actors, id, need);
        self.actors.make_ready(id);
        Ok(true)
    }

    fn follow_remedy(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        treatment: &mut Treatment,
        is_late: bool,
    ) -> Progress {
        let (id, ordered) = (treatment.actor, treatment.ordered.clone());
        let remedy = &ordered.remedy;
        if let Some(why) = treatment.refusal.take() {
            return Some(Err(why));
        }
        let still_stopped =
            self.actors.stopped(id).map(|it| Refusal::StillStopped(it.warning(id).to_string()));
        let Some(slot) = self.actors.get_mut(id) else {
            // It has left before its visit. Its new owner must be asked.
            return Some(self.runs_here(cx, id).and_then(|_| Err(self.delay(id))));
        };
        if slot.remedy.is_none() {
            // Any other has taken effect, whether or not its actor can run now.
            let is_to_run = matches!(
                remedy,
                Remedy::Resume | Remedy::Parked(ParkedOrder { action: ParkedAction::Retry, .. })
            );
            return Some(still_stopped.filter(|_| is_to_run).map_or(Ok(()), Err));
        }
        // Errors may pass, and only the image knows of a deletion for good, or can run `on_delete`.
        let is_lost =
            slot.is_lost() || (*remedy == Remedy::Reset && self.storage.fetches_in_vain(id));
        if slot.is_lost() && !remedy.ends_actor() {
            slot.remedy = None;
            still_stopped.map(Err)
        } else if self.writes.any_in(Range::only(id)) && is_lost {
            None
        } else if is_lost && remedy.ends_actor() && !is_late && self.shards.is_at_home(id) {
            let was_awake = slot.image.bytes() > 0 || self.storage.was_awake_when_stored(id);
            let counters =
                Since::new(cx.view.version(), LostCounters::new(cx.clock.time(), was_awake));
            let address = treatment.address.clone().or_else(|| slot.address.clone());
            let blank = Actor::in_place_of_a_lost_one((id, address), counters);
            if let Remedy::Import(_) = remedy {
                return self.replace(cx, log, treatment, blank.expect("a dump has an address"));
            }
            self.give_up_image(cx, log, id);
            // A blank actor takes its place, to bear the order and the mark.
            let Some(blank) = blank else { return Some(Ok(())) };
            self.create(log, id, blank);
            self.actors.get_mut(id).expect("it was just made").remedy = Some(ordered);
            self.actors.make_ready(id);
            None
        } else if is_late && !slot.state().is_in_a_visit() {
            slot.remedy = None;
            Some(Err(self.delay(id)))
        } else {
            None
        }
    }

    /// Takes the next step of an import whose actor's image is lost.
    fn replace(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        treatment: &mut Treatment,
        blank: (Actor, Snapshot),
    ) -> Progress {
        let (id, ticket, ordered) = (treatment.actor, treatment.ticket, treatment.ordered.clone());
        match std::mem::replace(&mut treatment.replacement, Replacement::BeingMade) {
            // A write is dropped if its actor's shard is in a move.
            Replacement::NotBegun | Replacement::BeingWritten => {
                let group = self.size_of_group(id).filter(|_| self.actors.is_tombstone(id));
                let is_group_full = group.is_some_and(|it| it.is_full());
                let terms = Terms { version: cx.view.version(), is_group_full, ..Terms::default() };
                let (setup, time, seed) = (self.setup.clone(), cx.clock.time(), cx.random.u64(..));
                cx.spawn(Lane::Bulk, move |worker| {
                    let when = (time, seed, &terms);
                    let image = Actor::image_after_import(blank, (&setup, worker), &ordered, when);
                    JobResult::Replacement(ticket, image)
                });
            }
            Replacement::BeingMade => {}
            Replacement::Made(Err(why)) => {
                self.actors.get_mut(id).expect("it has the remedy").remedy = None;
                return Some(Err(why));
            }
            Replacement::Made(Ok(bytes)) => {
                let image = Image::decode(bytes.clone()).expect("it was just encoded");
                treatment.replacement = Replacement::BeingWritten;
                self.write(cx, log, id, bytes, Then::Replace(image.into(), ordered));
                cx.wake_now();
            }
        }
        None
    }

    /// Whether the actor's image is still lost, and may be replaced now for this remedy.
    pub(in crate::host) fn awaits_replacement(&self, id: ActorId, by: &Arc<OrderedRemedy>) -> bool {
        let remedy =
            self.actors.get(id).filter(|it| it.is_lost()).and_then(|it| it.remedy.as_ref());
        remedy.is_some_and(|it| Arc::ptr_eq(it, by)) && self.shards.is_at_home(id)
    }

    pub(in crate::host) fn give_up_image(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
    ) {
        cx.notice(Notice::Info(format!("an operator gave up the lost image of actor {id}")));
        self.forget(cx, log, id);
        self.actors.group_sizes.forget(Range::only(id));
    }
}
