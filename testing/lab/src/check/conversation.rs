//! All that passes between one client and the actor that it joined.

use std::collections::VecDeque;

use super::{Check, Findings, Rewind, Sequence, shown::Shown};
use crate::{
    clock::Time,
    game::{Count, Key, Kind, Played, Shout, Stamp, checksum},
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
    /// Only a real-time actor may take something back.
    shown: Option<Box<Shown>>,
}

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    number: u64,
    /// None once it has had an answer.
    due: Option<Time>,
    /// Its number on its channel, which acknowledgements go by.
    pub(super) seq: u64,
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
            shown: matches!(actor.kind(), Kind::Match | Kind::SeatedMatch)
                .then(|| Box::new(Shown::new(client, actor))),
        }
    }

    /// The play with the next number was sent.
    pub(crate) fn send(&mut self, due: Time, seq: u64) {
        self.sent += 1;
        self.waiting.push_back(Waiting { number: self.sent, due: Some(due), seq });
    }

    pub(crate) fn unanswered(&self) -> usize {
        self.waiting.len()
    }

    /// The actor said how many broadcasts it has made, in line with them.
    pub(crate) fn count(&mut self, count: &Count, findings: &mut Findings) {
        if self.is_from_actor(count.stamp, findings) {
            self.broadcasts.reach(count.broadcasts);
        }
    }

    /// Returns when the play was due, if this is its first answer.
    pub(crate) fn answer(&mut self, played: &Played, findings: &mut Findings) -> Option<Time> {
        let (client, number) = (self.client, played.number);
        let describe = || format!("{client:?} got {played:?}");
        if !self.is_from_actor(played.stamp, findings) {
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
        self.highest_answered = self.highest_answered.max(number);
        self.out_of_turn += u64::from(played.runs != number);
        let mut play = self.waiting.remove(place)?;
        let due = play.due.take();
        findings.acknowledged += u64::from(due.is_some());
        // A play that a player passed on is a letter, whose turn is saved before it is shown.
        match &mut self.shown {
            Some(shown) if played.via.is_some() => shown.keep(played.stamp.turn),
            Some(shown) => shown.answer(play, played.stamp.turn),
            None => {}
        }
        due
    }

    /// The actor has acknowledged the client's messages up to `ack`.
    pub(crate) fn acknowledge(&mut self, ack: u64) {
        self.shown.iter_mut().for_each(|shown| shown.acknowledge(ack));
    }

    /// The actor said that it has gone back to a save with the client's messages up to `ran`. The
    /// later plays must be answered again, and its broadcasts go on from that save.
    pub(crate) fn rewind(&mut self, ran: u64, at: Time, findings: &mut Findings) {
        let (client, actor) = (self.client, self.actor);
        let Some(shown) = &mut self.shown else {
            let describe = || format!("{actor:?} isn't real-time, but told {client:?} of a rewind");
            return findings.count(Check::RewindErrors, 1, describe);
        };
        for play in shown.rewind(ran, at, findings).into_iter().rev() {
            self.highest_answered = play.number - 1;
            self.waiting.push_front(play);
        }
        std::mem::take(&mut self.broadcasts).write_off(findings, broadcasts_of(actor, client));
    }

    pub(crate) fn hear(&mut self, shout: &Shout, findings: &mut Findings) {
        if self.is_from_actor(shout.stamp, findings) {
            let what = broadcasts_of(self.actor, self.client);
            self.broadcasts.arrive(shout.number, findings, what);
            let is_garbled = checksum(&shout.payload) != shout.checksum;
            findings.count(Check::StateErrors, is_garbled.into(), || what() + ": one is garbled");
        }
    }

    /// `ack` is the last acknowledged number on the plays' channel, and `farewell` the answer to
    /// the client's goodbye, which was counted when it came. Returns the rewinds, which only the run's
    /// faults can excuse.
    pub(crate) fn close(
        mut self,
        ack: u64,
        farewell: Option<Count>,
        findings: &mut Findings,
    ) -> Vec<Rewind> {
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
            let describe = || format!("{actor:?} ran {} of {sent} plays of {client:?}", count.runs);
            findings.count_runs(count.runs, sent - waiting, sent, self.out_of_turn, describe);
        } else {
            findings.count(Check::Unanswered, 1, || {
                format!("{client:?} has no farewell from {actor:?}")
            });
        }
        self.broadcasts.write_off(findings, broadcasts_of(actor, client));
        self.shown.map(|shown| shown.rewinds).unwrap_or_default()
    }

    fn is_from_actor(&mut self, stamp: Stamp, findings: &mut Findings) -> bool {
        let from = stamp.actor;
        if let Some(shown) = self.shown.as_mut().filter(|_| from == self.actor) {
            shown.see(stamp, findings);
        }
        let describe = || format!("{:?} heard {from:?} in place of {:?}", self.client, self.actor);
        findings.count(Check::Misrouted, u64::from(from != self.actor), describe);
        from == self.actor
    }
}

fn broadcasts_of(actor: Key, client: Key) -> impl Fn() -> String + Copy {
    move || format!("the broadcasts of {actor:?} to {client:?}")
}
