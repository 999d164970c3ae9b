//! The writers whose letters found no place in the line of the actors that wait to come into memory.

use std::collections::BTreeMap;

use super::Host;
use super::actors::Need;
use crate::api::tuning::mail::PLACE_KEPT_FOR;
use crate::callbacks;
use crate::context::Context;
use crate::ids::ActorId;
use crate::mail::Envelope;
use crate::mail::turned_away::{Callback, TurnedAway};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct WaitingWriters(BTreeMap<Need, Line>);

#[derive(Default)]
struct Line {
    waiting: TurnedAway,
    /// The receivers for which a place is kept, and until when. New letters would else take every one.
    called: BTreeMap<ActorId, Instant>,
}

impl WaitingWriters {
    /// Calls all who wait for an actor that has a slot now. A player's later letter may have brought it in, and
    /// can't run before theirs.
    pub(super) fn note_arrival(&mut self, cx: &mut Context, id: ActorId) {
        for Line { waiting, called } in self.0.values_mut() {
            called.remove(&id);
            callbacks::send(cx, waiting.take_for(id).collect());
        }
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        self.0.retain(|_, Line { waiting, called }| {
            called.retain(|_, until| !cx.is_past(*until));
            !(waiting.is_empty() && called.is_empty())
        });
    }
}

impl Host {
    /// Whether the actor that this mail is for may wait for memory. If not, its writer is called back later.
    pub(super) fn takes_into_line(&mut self, cx: &Context, envelope: &Envelope) -> bool {
        let need = Need::of(&envelope.mail);
        let called = self.waiting_writers.0.get(&need).map(|it| &it.called);
        if called.is_some_and(|it| it.contains_key(&envelope.to))
            || self.storage.places_in_line(cx, &self.actors, need) > called.map_or(0, BTreeMap::len)
        {
            return true;
        }
        let places = TurnedAway::places(&cx.config, cx.config.tuning.hosts.count);
        let line = self.waiting_writers.0.entry(need).or_default();
        Callback::of(self.setup.key, envelope)
            .into_iter()
            .for_each(|it| line.waiting.add(it, places));
        false
    }

    /// Calls back as many as there are places for.
    pub(super) fn call_waiting_writers(&mut self, cx: &mut Context) {
        let mut calls = Vec::new();
        for (&need, Line { waiting, called }) in &mut self.waiting_writers.0 {
            let places = self.storage.places_in_line(cx, &self.actors, need);
            while called.len() < places
                && let Some(call) = waiting.pop()
            {
                if self.actors.get(call.actor).is_none() {
                    called.insert(call.actor, cx.after(PLACE_KEPT_FOR));
                }
                calls.push(call);
            }
        }
        callbacks::send(cx, calls);
    }
}
