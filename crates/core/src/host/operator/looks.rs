//! Listing and showing actors. Both read images, and so create and wake no actor.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use decant_wire::Address;

use super::Outcome;
use crate::actor::{ADDRESS_BYTES, Inspection, UnsavedTurns, address_in, inspect};
use crate::api::actors::{
    ActorContents, ActorDetails, ActorName, ActorPage, ActorSummary, Condition, ListRequest,
};
use crate::api::errors::DataError;
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::api::tuning::objects::GETS_AHEAD;
use crate::api::tuning::operator::{ACTOR_COMMAND_TIMEOUT, PAGE_ACTORS};
use crate::api::tuning::tags::SCANNED_AT_ONCE;
use crate::api::work::Lane;
use crate::cold_storage::Fetcher;
use crate::context::Context;
use crate::driver::Action;
use crate::encoding::Rope;
use crate::host::actors::Need;
use crate::host::{Host, Journal};
use crate::ids::{self, ActorId, AddressKey, Range};
use crate::jobs::{Errand, Fetched, JobResult};
use crate::object_layout::{Class, Extent, Image, Place, Snapshot};
use crate::time::Instant;

pub(super) struct Look {
    ticket: Ticket,
    deadline: Instant,
    /// The actor, or where the page begins.
    id: ActorId,
    /// The actor that it last had to wait for, or else the same.
    awaited: ActorId,
    fetcher: Fetcher,
    step: Step,
}

enum Step {
    ToList(ListRequest),
    /// The addresses of the sleepers are being fetched.
    Listing(BTreeMap<ActorId, ActorSummary>, Option<ActorId>),
    ToShow(Unsaved),
    /// A sleeper's image is being fetched.
    Fetching(ActorSummary, Place),
    /// A worker reads the image.
    Reading(ActorSummary),
    Done(Outcome),
}

/// What becomes of the turns that a real-time actor has yet to save.
#[derive(Clone, Copy)]
enum Unsaved {
    Shown,
    /// Their save is waited for. It adds entries to the image, which had this many bytes of those.
    Awaited(Option<usize>),
}

impl Host {
    pub(crate) fn list(&mut self, cx: &mut Context, ticket: Ticket, request: ListRequest) {
        self.begin_look(cx, ticket, request.from, Step::ToList(request));
    }

    pub(crate) fn show(&mut self, cx: &mut Context, ticket: Ticket, actor: &ActorName) {
        self.begin_look(cx, ticket, actor.id(self.setup.key), Step::ToShow(Unsaved::Awaited(None)));
    }

    pub(crate) fn peek_at(&mut self, cx: &mut Context, ticket: Ticket, actor: &ActorName) {
        self.begin_look(cx, ticket, actor.id(self.setup.key), Step::ToShow(Unsaved::Shown));
    }

    fn begin_look(&mut self, cx: &Context, ticket: Ticket, id: ActorId, step: Step) {
        let (deadline, fetcher) =
            (cx.after(ACTOR_COMMAND_TIMEOUT), Fetcher::new(Errand::Look(ticket)));
        self.commands.looks.push(Look { ticket, deadline, id, awaited: id, fetcher, step });
    }

    pub(super) fn advance_looks(&mut self, cx: &mut Context, log: &mut Journal) {
        // All parts of a job ask for pages at once. They share the reads that players can spare, the oldest first.
        let mut free_reads = GETS_AHEAD.1;
        self.commands.looks.sort_by_key(|look| look.deadline);
        for mut look in std::mem::take(&mut self.commands.looks) {
            match (&look.step, self.runs_here(cx, look.id)) {
                (Step::ToList(_), Ok(true))
                    if look.awaited != look.id && self.is_unread(look.awaited) => {}
                (Step::ToList(request), Ok(true)) => {
                    let request = request.clone();
                    self.make_page(cx, &mut look, request)
                }
                (Step::ToList(_), Err(Refusal::NotOwner(owner))) => {
                    let page = Reply::Actors(page_of_another(cx, look.id, owner));
                    cx.act(Action::Reply(look.ticket, Ok(page)));
                    continue;
                }
                (&Step::ToShow(unsaved), Ok(true)) => self.find_image(cx, &mut look, unsaved),
                (Step::ToShow(_), Err(refusal)) => look.step = Step::Done(Err(refusal)),
                _ => {}
            }
            if matches!(look.step, Step::Listing(..)) {
                free_reads = free_reads.saturating_sub(look.fetcher.advance_upto(cx, free_reads));
            } else {
                look.fetcher.advance(cx);
            }
            let outcome = match look.step {
                Step::Done(outcome) => outcome,
                Step::Listing(actors, next) if look.fetcher.waiting() == 0 => {
                    let actors = actors.into_values().collect();
                    Ok(Reply::Actors(ActorPage { actors, next, missing: Vec::new() }))
                }
                _ if cx.is_past(look.deadline) => Err(self.delay(look.awaited)),
                _ => {
                    self.commands.looks.push(look);
                    continue;
                }
            };
            look.fetcher.stop(cx);
            self.commands.reply(cx, log, look.ticket, outcome);
        }
    }

    fn make_page(&self, cx: &Context, look: &mut Look, request: ListRequest) {
        let shard = self.shards.get(look.id).expect("it runs here").record().range;
        let mut range = Range { first: look.id, ..shard };
        let mut found: Vec<_> = if request.parked {
            self.actors.agenda.parked(range).map(|(id, _)| id).take(PAGE_ACTORS).collect()
        } else if request.stopped {
            self.actors.stopped_in(range).map(|(id, _)| id).take(PAGE_ACTORS).collect()
        } else {
            self.first_of_kind(&mut range, request.kind.as_deref().map(Class::of))
        };
        found.sort_unstable();
        found.dedup();
        let last = found.get(PAGE_ACTORS - 1).copied().unwrap_or(range.last);
        found.truncate(PAGE_ACTORS);
        if let Some(&id) = found.iter().rfind(|id| self.is_unread(**id)) {
            look.awaited = id;
            return;
        }
        let mut actors = BTreeMap::new();
        for id in found {
            let summary = self.summary(cx, id);
            if summary.condition == Condition::Ended && summary.parked_inputs == 0 {
                continue;
            }
            if let Some(place) = self.storage.catalog().get(id).filter(|_| summary.actor.is_none())
            {
                look.fetcher.peek(id, place.first, Snapshot::LEDGER_OFFSET + ADDRESS_BYTES);
            }
            actors.insert(id, summary);
        }
        look.step = Step::Listing(actors, id_after(last));
    }

    /// Whether a visit is to come that will tell if the actor has ended. Such an actor is awake, and on its way to that.
    fn is_unread(&self, id: ActorId) -> bool {
        self.actors.get(id).is_some_and(|it| it.is_unread && !it.is_lost())
            && !self.storage.fetches_in_vain(id)
    }

    /// Enough actors for a page that may be of this kind. It ends `range` early if they are hard to find.
    fn first_of_kind(&self, range: &mut Range, kind: Option<Class>) -> Vec<ActorId> {
        let may_be = |class: Class| kind.is_none_or(|kind| class.may_be_of_kind(kind));
        let rows = self.storage.catalog().classes(*range);
        let rows = rows
            .map(|(id, class)| (id, class.map_or_else(|| self.actors.get(id).is_none(), may_be)));
        let mut found = first_wanted(rows, SCANNED_AT_ONCE.0, &mut range.last);
        let slots = self.actors.within(*range);
        let slots = slots.map(|(id, it)| (id, it.label.as_ref().is_none_or(|it| may_be(it.class))));
        found.extend(first_wanted(slots, SCANNED_AT_ONCE.1, &mut range.last));
        found.retain(|id| range.contains(*id));
        found
    }

    fn summary(&self, cx: &Context, id: ActorId) -> ActorSummary {
        let (slot, stopped) = (self.actors.get(id), self.actors.stopped(id));
        let parked_inputs =
            self.actors.agenda.parked(Range::only(id)).map(|(_, count)| count).sum();
        let condition = match (stopped.map(|it| &it.why), slot) {
            (Some(why), _) if why.is_wait() => Condition::Waiting,
            (Some(_), _) => Condition::Halted,
            // It is listed for its parked inputs, and so says where those are.
            (None, None) if parked_inputs > 0 => Condition::Asleep,
            _ if self.actors.is_tombstone(id) => Condition::Ended,
            (None, Some(slot)) if !slot.is_asleep() => Condition::Awake,
            _ => Condition::Asleep,
        };
        let in_image = || address_in(slot?.image.runtime()?).ok();
        let stored_bytes = |place: Place| place.extents().map(|it| u64::from(it.len)).sum();
        let bytes = match slot.filter(|slot| slot.image.is_loaded()) {
            Some(slot) => slot.image.bytes() as u64,
            None => self.storage.catalog().get(id).map_or(0, stored_bytes),
        };
        ActorSummary {
            actor: slot.and_then(|slot| slot.address.clone()).or_else(in_image),
            id,
            node: cx.me.name.clone(),
            condition,
            why: stopped.map(|it| it.why.to_string()),
            bytes,
            parked_inputs,
        }
    }

    fn find_image(&mut self, cx: &mut Context, look: &mut Look, unsaved: Unsaved) {
        let summary = self.summary(cx, look.id);
        look.step = match (self.actors.get_mut(look.id), self.storage.catalog().get(look.id)) {
            (Some(slot), _) if slot.is_lost() => self.details(summary, None),
            (Some(slot), _) if slot.is_unread && slot.image.is_loaded() => return,
            (Some(slot), _) => match slot.image.contents() {
                Some(image) => {
                    let (turns, bytes) = (slot.unsaved.as_ref(), slot.image.entry_bytes());
                    match (unsaved, turns.filter(|it| !it.is_empty())) {
                        (Unsaved::Awaited(before), Some(_))
                            if before.is_none_or(|it| it == bytes) =>
                        {
                            Step::ToShow(Unsaved::Awaited(Some(bytes)))
                        }
                        (Unsaved::Shown, Some(turns)) => {
                            let turns = turns.clone();
                            self.read(cx, (look.ticket, summary), image, turns)
                        }
                        _ => self.read(cx, (look.ticket, summary), image, UnsavedTurns::default()),
                    }
                }
                // It is waking.
                None => return self.storage.line_up(&mut self.actors, look.id, Need::Player),
            },
            (None, Some(place)) => {
                look.fetcher.fetch(look.id, place.extents().collect());
                Step::Fetching(summary, place)
            }
            (None, None) => Step::Done(Err(Refusal::NoSuchActor)),
        };
    }

    fn read(
        &self,
        cx: &mut Context,
        (ticket, summary): (Ticket, ActorSummary),
        image: (Snapshot, Rope),
        unsaved: UnsavedTurns,
    ) -> Step {
        let setup = self.setup.clone();
        cx.spawn(Lane::Bulk, move |worker| {
            JobResult::Inspection(ticket, Box::new(inspect(&setup, worker, &image, unsaved)))
        });
        Step::Reading(summary)
    }

    fn details(&self, summary: ActorSummary, contents: Option<ActorContents>) -> Step {
        let quarantined = summary.actor.as_ref().and_then(|actor| {
            self.setup.quarantined.get(actor).filter(|it| !self.has_ended(actor, it))
        });
        let quarantined = quarantined.map(|it| it.task().to_owned());
        let details = ActorDetails { quarantined, summary, contents };
        Step::Done(Ok(Reply::Actor(Box::new(details))))
    }

    pub(crate) fn take_fetched_for_look(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        fetched: Fetched,
    ) {
        let Some(mut look) = self.take_look(ticket) else { return cx.discard(fetched) };
        let stale = fetched.iter().filter(|(extent, id, _)| !self.begins_at(*id, *extent));
        let stale = BTreeSet::from_iter(stale.map(|(_, id, _)| *id));
        for (id, extents) in look.fetcher.gather(fetched) {
            match &mut look.step {
                Step::Listing(actors, _) => {
                    let is_stale = stale.contains(&id);
                    actors
                        .entry(id)
                        .and_modify(|it| note_address(it, self.setup.key, extents, is_stale));
                }
                Step::Fetching(summary, place) => {
                    let is_stale = self
                        .storage
                        .catalog()
                        .get(id)
                        .is_none_or(|it| !it.extents().eq(place.extents()));
                    let mut image = Image::at(place.clone());
                    let (summary, filled) =
                        (summary.clone(), extents.and_then(|it| image.fill(it)));
                    look.step = match image.contents() {
                        Some(image) => {
                            self.read(cx, (look.ticket, summary), image, UnsavedTurns::default())
                        }
                        // It has woken or was stored anew, and the store may have freed the old place.
                        None if is_stale => Step::ToShow(Unsaved::Awaited(None)),
                        None => self.details(
                            ActorSummary {
                                why: filled.err().map(|why| why.to_string()),
                                ..summary
                            },
                            None,
                        ),
                    };
                }
                _ => {}
            }
        }
        self.commands.looks.push(look);
    }

    /// Whether the actor's stored image still begins where this extent does.
    fn begins_at(&self, id: ActorId, Extent { object, offset, .. }: Extent) -> bool {
        let place = self.storage.catalog().get(id);
        place.is_some_and(|it| (it.first.object, it.first.offset) == (object, offset))
    }

    pub(crate) fn take_inspected(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        inspected: Result<Inspection, DataError>,
    ) {
        let Some(mut look) = self.take_look(ticket) else {
            return cx.discard(inspected);
        };
        if let Step::Reading(summary) = look.step {
            look.step = match inspected {
                Ok(Inspection { actor, contents }) => {
                    self.details(ActorSummary { actor: Some(actor), ..summary }, Some(contents))
                }
                Err(why) => {
                    self.details(ActorSummary { why: Some(why.to_string()), ..summary }, None)
                }
            };
        }
        self.commands.looks.push(look);
    }

    fn take_look(&mut self, ticket: Ticket) -> Option<Look> {
        self.commands.looks.extract_if(.., |look| look.ticket == ticket).next()
    }
}

/// The wanted ones of the first `most` actors, and no more than a page. If it stops early, `last` says where.
fn first_wanted(
    all: impl Iterator<Item = (ActorId, bool)>,
    most: usize,
    last: &mut ActorId,
) -> Vec<ActorId> {
    let mut wanted = Vec::new();
    for (count, (id, is_wanted)) in (1..).zip(all) {
        wanted.extend(is_wanted.then_some(id));
        if count == most || wanted.len() == PAGE_ACTORS {
            *last = id;
            break;
        }
    }
    wanted
}

/// A failure says nothing of the actor if its place `is_stale`, since the store may have freed that.
fn note_address(
    summary: &mut ActorSummary,
    key: AddressKey,
    beginning: Result<Vec<Bytes>, DataError>,
    is_stale: bool,
) {
    let read =
        |it: Vec<Bytes>| address_in(it.concat().get(Snapshot::LEDGER_OFFSET..).unwrap_or_default());
    // Only the whole image has a checksum.
    let check = |address: Address| match key.id_of(&address) == summary.id {
        true => Ok(address),
        false => Err(DataError::Inconsistent("its stored address is damaged")),
    };
    match beginning.and_then(read).and_then(check) {
        Ok(address) => summary.actor = Some(address),
        Err(_) if is_stale => {}
        Err(why) => summary.why = Some(why.to_string()),
    }
}

/// Says whom to ask for the page, and where to go on if that node doesn't answer.
fn page_of_another(cx: &Context, from: ActorId, owner: String) -> ActorPage {
    let last = cx.routes.get(from).map_or(Range::ALL.last, |route| route.range.last);
    ActorPage { actors: Vec::new(), next: id_after(last), missing: vec![owner] }
}

fn id_after(id: ActorId) -> Option<ActorId> {
    ids::after(Range::ALL, Some(id)).map(|rest| rest.first)
}
