//! The senders whose mail found a queue on the way to their actor full.
//!
//! They keep that mail anyway, and are called back once there is room. If the room went to whoever
//! answers first, a distant player would get none for as long as a near one floods. So it is set aside
//! for one message of each of those that were served longest ago. That time is kept with the
//! session, so a move of the actor costs no player its place.

use std::collections::BTreeMap;

use crate::api::tuning::mail::LONGEST_RESEND;
use crate::mail::{Numbered, Origin};
use crate::time::{Instant, WallTime};

/// `C` is what it takes to call a sender back.
#[derive(Debug)]
pub(crate) struct WaitingLine<C> {
    places: BTreeMap<Origin, Place<C>>,
    tickets: u64,
}

#[derive(Debug)]
struct Place<C> {
    /// The first message that was turned away.
    awaited: Numbered,
    ticket: u64,
    call: C,
    /// Since then room is set aside for it.
    called_at: Option<Instant>,
}

impl<C> Default for WaitingLine<C> {
    fn default() -> Self {
        Self { places: BTreeMap::new(), tickets: 0 }
    }
}

impl<C: Clone> WaitingLine<C> {
    pub(crate) fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub(crate) fn has_room_for(&self, message: Numbered) -> bool {
        let place = self.places.get(&message.origin);
        place.is_some_and(|it| it.called_at.is_some() && message.seq <= it.awaited.seq)
    }

    /// Whether an earlier message of its sender was turned away. Its actor would then drop this one.
    pub(crate) fn awaits_one_before(&self, message: Numbered) -> bool {
        self.places.get(&message.origin).is_some_and(|it| it.awaited.seq < message.seq)
    }

    /// Notes that a message got in. What follows the awaited one is of no use before that has come.
    pub(crate) fn let_in(&mut self, message: Numbered) {
        if self.places.get(&message.origin).is_some_and(|it| message.seq <= it.awaited.seq) {
            self.places.remove(&message.origin);
        }
    }

    pub(crate) fn turn_away(&mut self, message: Numbered, call: C) {
        self.tickets += 1;
        let new = || Place {
            awaited: message,
            ticket: self.tickets,
            call: call.clone(),
            called_at: None,
        };
        let place = self.places.entry(message.origin).or_insert_with(new);
        if message.seq <= place.awaited.seq {
            (place.awaited, place.called_at) = (message, None);
        }
        place.call = call;
    }

    /// Notes that a sender has not heard its call.
    pub(crate) fn call_again(&mut self, origin: Origin) {
        self.places.entry(origin).and_modify(|it| it.called_at = None);
    }

    /// Sets `room` aside for the first in line, but for no message above `largest`, and returns whom
    /// to call. One whose message isn't awaited leaves the line. It is called too, for those that followed.
    pub(crate) fn call(
        &mut self,
        (mut room, largest): (usize, usize),
        now: Instant,
        awaited_since: impl Fn(Numbered) -> Option<WallTime>,
    ) -> Vec<C> {
        let mut calls = Vec::new();
        self.places.retain(|_, place| {
            let is_awaited = awaited_since(place.awaited).is_some();
            match place.called_at {
                None if !is_awaited => calls.push(place.call.clone()),
                Some(at) if !is_awaited || now >= at + LONGEST_RESEND => return false,
                Some(_) => room = room.saturating_sub(place.awaited.weight),
                None => {}
            }
            is_awaited
        });
        let waits = |it: &&mut Place<C>| it.called_at.is_none() && it.awaited.weight <= largest;
        let mut line: Vec<_> = self.places.values_mut().filter(waits).collect();
        line.sort_by_cached_key(|place| (awaited_since(place.awaited), place.ticket));
        for place in line {
            if room == 0 {
                break;
            }
            (place.called_at, room) = (Some(now), room.saturating_sub(place.awaited.weight));
            calls.push(place.call.clone());
        }
        calls
    }
}
