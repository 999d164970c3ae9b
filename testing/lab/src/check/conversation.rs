//! All that passes between one client and the actor that it joined.

use std::collections::VecDeque;

use super::{Check, Findings, Sequence};
use crate::{
    clock::Time,
    game::{Count, Key, Played, Shout, checksum},
};

pub(crate) struct Conversation {
    client: Key,
    /// The client's own player actor.
    player: Key,
    pub(crate) actor: Key,
    pub(crate) sent: u64,
    waiting: VecDeque<Waiting>,
    highest_answered: u64,
    /// Answers whose play wasn't the actor's next of this client.
    out_of_turn: u64,
    broadcasts: Sequence,
}

struct Waiting {
    number: u64,
    due: Time,
    /// Its number on its channel, which acknowledgements go by.
    seq: u64,
}

impl Conversation {
    pub(crate) fn new(client: Key, player: Key, actor: Key) -> Self {
        let (waiting, broadcasts) = Default::default();
        Self {
            client,
            player,
            actor,
            sent: 0,
            waiting,
            highest_answered: 0,
            out_of_turn: 0,
            broadcasts,
        }
    }

    /// The play with the next number was sent.
    pub(crate) fn send(&mut self, due: Time, seq: u64) {
        self.sent += 1;
        self.waiting.push_back(Waiting { number: self.sent, due, seq });
    }

    pub(crate) fn unanswered(&self) -> usize {
        self.waiting.len()
    }

    /// The actor said how many broadcasts it has made, in line with them.
    pub(crate) fn count(&mut self, count: &Count, findings: &mut Findings) {
        if self.is_from_actor(count.stamp.actor, findings) {
            self.broadcasts.reach(count.broadcasts);
        }
    }

    /// Returns when the play was due, if this is its first answer.
    pub(crate) fn answer(&mut self, played: &Played, findings: &mut Findings) -> Option<Time> {
        let (client, number) = (self.client, played.number);
        let describe = || format!("{client:?} got {played:?}");
        if !self.is_from_actor(played.stamp.actor, findings) {
            return None;
        }
        let through_another = played.via.is_some_and(|via| via.actor != self.player);
        if played.to != client || number > self.sent || through_another {
            findings.count(Check::Misrouted, 1, describe);
            return None;
        }
        let Ok(place) = self.waiting.binary_search_by_key(&number, |play| play.number) else {
            findings.count(Check::Duplicated, 1, describe);
            return None;
        };
        findings.count(Check::Reordered, u64::from(number < self.highest_answered), describe);
        findings.acknowledged += 1;
        self.highest_answered = self.highest_answered.max(number);
        self.out_of_turn += u64::from(played.runs != number);
        self.waiting.remove(place).map(|play| play.due)
    }

    pub(crate) fn hear(&mut self, shout: &Shout, findings: &mut Findings) {
        if self.is_from_actor(shout.stamp.actor, findings) {
            let what = broadcasts_of(self.actor, self.client);
            self.broadcasts.arrive(shout.number, findings, what);
            let is_garbled = checksum(&shout.payload) != shout.checksum;
            findings.count(Check::StateErrors, is_garbled.into(), || what() + ": one is garbled");
        }
    }

    /// `ack` is the last acknowledged number on the plays' channel, and `farewell` the answer to
    /// the client's goodbye.
    pub(crate) fn close(mut self, ack: u64, farewell: Option<Count>, findings: &mut Findings) {
        let (client, actor, sent) = (self.client, self.actor, self.sent);
        let waiting = self.waiting.len() as u64;
        let acknowledged = self.waiting.iter().filter(|play| play.seq <= ack).count() as u64;
        // If the actor doesn't answer at all, its answers may only be held up.
        let lost = if farewell.is_some() { acknowledged } else { 0 };
        let first = self.waiting.front().map_or(0, |play| play.number);
        let describe =
            || format!("{client:?} has no answer from {actor:?} to play {first} of {sent}");
        findings.acknowledged += acknowledged;
        findings.count(Check::Lost, lost, describe);
        findings.count(Check::Unanswered, waiting - lost, describe);
        if let Some(count) = farewell {
            self.count(&count, findings);
            let describe = || format!("{actor:?} ran {} of {sent} plays of {client:?}", count.runs);
            findings.count_runs(count.runs, sent - waiting, sent, self.out_of_turn, describe);
        } else {
            findings.count(Check::Unanswered, 1, || {
                format!("{client:?} has no farewell from {actor:?}")
            });
        }
        self.broadcasts.write_off(findings, broadcasts_of(actor, client));
    }

    fn is_from_actor(&self, from: Key, findings: &mut Findings) -> bool {
        let describe = || format!("{:?} heard {from:?} in place of {:?}", self.client, self.actor);
        findings.count(Check::Misrouted, u64::from(from != self.actor), describe);
        from == self.actor
    }
}

fn broadcasts_of(actor: Key, client: Key) -> impl Fn() -> String + Copy {
    move || format!("the broadcasts of {actor:?} to {client:?}")
}
