//! The senders whose mail found a queue on the way to their actor full.
//!
//! They keep that mail anyway, and are called back once there is room. If the room went to whoever
//! answers first, a distant player would get none for as long as a near one floods. So it is set aside
//! for one message of each of those that were served longest ago. That time is kept with the
//! session, so a move of the actor costs no player its place.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::tuning::mail::LONGEST_RESEND;
use crate::mail::{Numbered, Origin};
use crate::time::{Instant, WallTime};

/// `C` is what it takes to call a sender back. A call looks only at the new, the called and the first in line.
#[derive(Debug)]
pub(crate) struct WaitingLine<C> {
    places: BTreeMap<Origin, Place<C>>,
    /// Each place is in one of these three, as its [`Standing`] says.
    new: BTreeSet<Origin>,
    /// A queue for each power of two of the weight, so that small messages can pass those that are too large.
    queues: BTreeMap<u32, BTreeMap<Rank, Origin>>,
    called: BTreeMap<Origin, Instant>,
    tickets: u64,
}

/// When its sender was last served, as far as is known, and its ticket.
type Rank = (WallTime, u64);

#[derive(Debug)]
struct Place<C> {
    /// The first message that was turned away.
    awaited: Numbered,
    ticket: u64,
    call: C,
    standing: Standing,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// The actor has yet to say whether it awaits that message.
    New,
    Queued(Rank),
    /// Room is set aside for it.
    Called,
}

impl<C> Default for WaitingLine<C> {
    fn default() -> Self {
        let (places, new, queues, called) = Default::default();
        Self { places, new, queues, called, tickets: 0 }
    }
}

fn size_class(message: Numbered) -> u32 {
    message.weight.max(1).ilog2()
}

impl<C: Clone> WaitingLine<C> {
    pub(crate) fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub(crate) fn has_room_for(&self, message: Numbered) -> bool {
        let place = self.places.get(&message.origin);
        place.is_some_and(|it| it.standing == Standing::Called && message.seq <= it.awaited.seq)
    }

    /// Whether an earlier message of its sender was turned away. Its actor would then drop this one.
    pub(crate) fn awaits_one_before(&self, message: Numbered) -> bool {
        self.places.get(&message.origin).is_some_and(|it| it.awaited.seq < message.seq)
    }

    /// Notes that a message got in. What follows the awaited one is of no use before that has come.
    pub(crate) fn let_in(&mut self, message: Numbered) {
        if self.places.get(&message.origin).is_some_and(|it| message.seq <= it.awaited.seq) {
            self.remove(message.origin);
        }
    }

    pub(crate) fn turn_away(&mut self, message: Numbered, call: C) {
        match self.places.get_mut(&message.origin) {
            Some(place) if place.awaited.seq < message.seq => place.call = call,
            _ => {
                self.tickets += 1;
                let ticket = self.remove(message.origin).map_or(self.tickets, |it| it.ticket);
                self.add(Place { awaited: message, ticket, call, standing: Standing::New });
            }
        }
    }

    /// Notes that a sender has not heard its call.
    pub(crate) fn call_again(&mut self, origin: Origin) {
        self.remove(origin).into_iter().for_each(|place| self.add(place));
    }

    /// Sets `room` aside for the first in line, but for no message above `largest`, and returns whom
    /// to call. One whose message isn't awaited leaves the line. It is called too, for those that followed.
    pub(crate) fn call(
        &mut self,
        (mut room, largest): (usize, usize),
        now: Instant,
        awaited_since: impl Fn(Numbered) -> Option<WallTime>,
    ) -> Vec<C> {
        self.called.retain(|origin, at| {
            let awaited = self.places[origin].awaited;
            let may_come = now < *at + LONGEST_RESEND && awaited_since(awaited).is_some();
            match may_come {
                true => room = room.saturating_sub(awaited.weight),
                false => drop(self.places.remove(origin)),
            }
            may_come
        });
        let mut calls = Vec::new();
        while let Some(origin) = self.new.first().copied().or_else(|| self.first(room, largest)) {
            let mut place = self.remove(origin).expect("it is in line");
            let Some(since) = awaited_since(place.awaited) else {
                calls.push(place.call);
                continue;
            };
            // A sender that was served since it was ranked only falls back.
            let rank = (since, place.ticket);
            if place.standing == Standing::Queued(rank) {
                (place.standing, room) =
                    (Standing::Called, room.saturating_sub(place.awaited.weight));
                self.called.insert(origin, now);
                calls.push(place.call.clone());
            } else {
                place.standing = Standing::Queued(rank);
                self.queues.entry(size_class(place.awaited)).or_default().insert(rank, origin);
            }
            self.places.insert(origin, place);
        }
        calls
    }

    fn first(&self, room: usize, largest: usize) -> Option<Origin> {
        let firsts = self.queues.values().filter_map(BTreeMap::first_key_value);
        let fitting =
            firsts.filter(|(_, it)| room > 0 && self.places[it].awaited.weight <= largest);
        fitting.min().map(|(_, origin)| *origin)
    }

    fn add(&mut self, place: Place<C>) {
        self.new.insert(place.awaited.origin);
        self.places.insert(place.awaited.origin, Place { standing: Standing::New, ..place });
    }

    fn remove(&mut self, origin: Origin) -> Option<Place<C>> {
        let place = self.places.remove(&origin)?;
        let was_listed = match place.standing {
            Standing::New => self.new.remove(&origin),
            Standing::Queued(rank) => {
                let queue = self.queues.get_mut(&size_class(place.awaited));
                queue.and_then(|it| it.remove(&rank)).is_some()
            }
            Standing::Called => self.called.remove(&origin).is_some(),
        };
        assert!(was_listed, "{origin:?} isn't listed as {:?}", place.standing);
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::ids::StreamId;

    fn letter(stream: u64, weight: usize) -> Numbered {
        Numbered { origin: Origin::Stream(StreamId(stream)), seq: 1, weight }
    }

    #[test]
    fn a_call_costs_nothing_for_those_who_go_on_waiting() {
        let (mut line, looks) = (WaitingLine::default(), Cell::new(0));
        let awaited_since = |_| {
            looks.set(looks.get() + 1);
            Some(WallTime(0))
        };
        (0..10_000).for_each(|it| line.turn_away(letter(it, 1000), it));
        assert_eq!(line.call((2000, usize::MAX), Instant(0), awaited_since), [0, 1]);
        line.let_in(letter(0, 1000));
        looks.set(0);
        assert_eq!(line.call((2000, usize::MAX), Instant(0), awaited_since), [2]);
        assert!(looks.get() <= 2, "it has looked at {} senders", looks.get());
    }

    #[test]
    fn a_small_message_passes_those_that_are_too_large_and_a_sender_that_was_served_falls_back() {
        let mut line = WaitingLine::default();
        for (stream, weight) in [(1, 9000), (2, 100), (3, 100)] {
            line.turn_away(letter(stream, weight), stream);
        }
        assert_eq!(line.call((0, 0), Instant(0), |_| Some(WallTime(0))), [0; 0]);
        let served = |it: Numbered| Some(WallTime((it.origin == letter(2, 0).origin).into()));
        assert_eq!(line.call((1000, 1000), Instant(0), served), [3, 2]);
        assert_eq!(line.call((1000, usize::MAX), Instant(0), served), [1]);
    }
}
