//! The senders whose mail was dropped on the way to its actor, for lack of room.
//!
//! They keep that mail anyway. Whoever drops some notes its sender here, and calls that back once there is room.
//! A call confirms nothing, so one that is needless or late costs only a repeat, and one that is lost leaves
//! the sender to its [probes](super::resend).

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::{Envelope, Mail};
use crate::api::config::Config;
use crate::api::tuning::mail::TURNED_AWAY_BYTES;
use crate::ids::{ActorId, AddressKey, NodeId, SessionId, StreamId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sender {
    Writer(ActorId, StreamId),
    Gateway(NodeId, SessionId),
}

/// Has a sender repeat what was dropped of its mail for one actor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Callback {
    pub(crate) actor: ActorId,
    pub(crate) sender: Sender,
    /// The last letter that wasn't dropped. A gateway asks the actor instead.
    pub(crate) after: u64,
    pub(crate) weight: usize,
}

/// It goes round the senders, so one that is turned away again comes after all the others.
#[derive(Debug, Default)]
pub(crate) struct TurnedAway {
    waiting: BTreeMap<(ActorId, Sender), (u64, usize)>,
    last_called: Option<(ActorId, Sender)>,
}

impl Callback {
    /// The call for this mail, if its sender waits for an answer.
    pub(crate) fn of(key: AddressKey, envelope: &Envelope) -> Option<Self> {
        let (sender, after) = match &envelope.mail {
            Mail::Letter { letter, is_probe, .. } => {
                let after = if *is_probe { letter.acked } else { letter.seq.saturating_sub(1) };
                (Sender::Writer(key.id_of(&letter.from), letter.stream), after)
            }
            _ => (Sender::Gateway(envelope.via, envelope.session()?.0), 0),
        };
        Some(Self { actor: envelope.to, sender, after, weight: envelope.weight() })
    }
}

impl TurnedAway {
    /// How many senders each of so many lines of one sort may remember. The rest are left to their probes.
    pub(crate) fn places(config: &Config, lines: usize) -> usize {
        // A tree's nodes may be half empty.
        config.pool_bytes(TURNED_AWAY_BYTES) / (2 * size_of::<Callback>()) / lines.max(1)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn add(&mut self, call: Callback, places: usize) {
        let has_place = self.waiting.len() < places;
        match self.waiting.get_mut(&(call.actor, call.sender)) {
            Some((after, weight)) => {
                (*after, *weight) = (call.after.min(*after), *weight + call.weight);
            }
            None if has_place => {
                self.waiting.insert((call.actor, call.sender), (call.after, call.weight));
            }
            None => {}
        }
    }

    pub(crate) fn pop(&mut self) -> Option<Callback> {
        let later = (self.last_called.map_or(Unbounded, Excluded), Unbounded);
        let (&next, _) = self.waiting.range(later).next().or(self.waiting.first_key_value())?;
        self.last_called = Some(next);
        self.waiting.remove_entry(&next).map(callback)
    }

    /// The next senders, until their mail has used up this room.
    pub(crate) fn pop_within(&mut self, mut room: usize) -> Vec<Callback> {
        let next = || {
            let call = (room > 0).then(|| self.pop())??;
            room = room.saturating_sub(call.weight);
            Some(call)
        };
        std::iter::from_fn(next).collect()
    }

    /// All who wait for this actor.
    pub(crate) fn take_for(&mut self, actor: ActorId) -> impl Iterator<Item = Callback> {
        let first = Sender::Writer(ActorId(0), StreamId(0));
        let own = self.waiting.range((actor, first)..).map(|(key, _)| *key);
        let own = Vec::from_iter(own.take_while(|(it, _)| *it == actor));
        own.into_iter().filter_map(|key| self.waiting.remove_entry(&key).map(callback))
    }
}

fn callback(((actor, sender), (after, weight)): ((ActorId, Sender), (u64, usize))) -> Callback {
    Callback { actor, sender, after, weight }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn letter(actor: u128, after: u64) -> Callback {
        let sender = Sender::Writer(ActorId(9), StreamId(1));
        Callback { actor: ActorId(actor), sender, after, weight: 100 }
    }

    #[test]
    fn a_sender_is_called_once_for_all_its_mail_and_then_waits_for_the_others() {
        let mut line = TurnedAway::default();
        let letters = [letter(1, 5), letter(1, 4), letter(2, 0), letter(3, 0), letter(4, 0)];
        letters.into_iter().for_each(|it| line.add(it, 3));
        assert_eq!(line.pop_within(200), [Callback { weight: 200, ..letter(1, 4) }]);
        line.add(letter(1, 4), 3);
        assert_eq!(Vec::from_iter(line.take_for(ActorId(2))), [letter(2, 0)]);
        assert_eq!(line.pop_within(usize::MAX), [letter(3, 0), letter(1, 4)]);
    }
}
