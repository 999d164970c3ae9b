//! What one client does in the game: it seeds or wakes its player, enters an actor, plays, and logs out.

use decant_client::session::Session;
use decant_wire::{Channel, Code, Delivery, Failure, typed, typed::Message};

use super::{Career, Support, Tie, records::micros, shared::Shared};
use crate::{
    check::{Check, Conversation, Findings, Plays},
    clock::{self, NEVER, Time},
    game::{
        self, Count, Due, Enter, Goodbye, Inspect, Key, Ping, Play, Played, Relay, Shout, Stamp,
        Summary,
    },
    workload::Seat,
};

pub(super) struct Player {
    pub(super) key: Key,
    /// Its own player actor. That has the client's key, unless the client has returned to it.
    pub(super) actor: Key,
    pub(super) seat: Seat,
    login_due: Time,
    career: u32,
    /// The node that has its connection.
    pub(super) gateway: u32,
    /// The channel to its own player actor, until that is closed.
    own: Option<Channel>,
    own_ack: u64,
    own_step: Step,
    /// Oldest first. It has several while it goes over from a retired actor to the next.
    stays: Vec<Stay>,
    is_leaving: bool,
}

/// A membership of a joined actor.
struct Stay {
    channel: Channel,
    ack: u64,
    step: Step,
    conversation: Conversation,
    /// The answer to its goodbye, and that ask's number.
    farewell: Option<(u64, Count)>,
    /// Whether a rewind has taken back the answer to its first ask, with which it entered.
    enters_again: bool,
}

impl Stay {
    /// Waits again for each answer that the actor has taken back.
    fn rewind(&mut self, ran: u64, findings: &mut Findings) {
        self.conversation.rewind(ran, clock::now(), findings);
        self.enters_again = ran == 0 && !matches!(self.step, Step::Opening(_));
        if let Some((goodbye, _)) = self.farewell.take_if(|(goodbye, _)| *goodbye > ran) {
            self.step = Step::Closing(goodbye);
        }
    }
}

/// How far a channel has come. The number is that of the ask whose answer ends the step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Opening(u64),
    Open,
    Closing(u64),
    Closed,
}

impl Player {
    pub(super) fn log_in(
        key: Key,
        actor: Key,
        due: Time,
        session: &mut Session,
        shared: &mut Shared,
    ) -> Self {
        let seat = shared.population.seat(key);
        let career = shared.records.careers.len() as u32;
        let (probe, via_player) = (seat.probe, seat.via_player);
        let is_beside = shared.population.workload.clients[seat.block].player_beside_joined;
        let beside = is_beside.then(|| shared.current(seat.joins));
        let record =
            Career { client: key, player: actor, beside, probe, via_player, ties: Vec::new() };
        let own = session.join(record.address(), false);
        shared.records.careers.push(record);
        let last = if seat.returns_from.is_some() {
            send(session, own, &Ping, true)
        } else {
            let seeds = game::seeds(&shared.population.state(key), shared.population.traits(key));
            seeds.iter().fold(0, |_, seed| send(session, own, seed, seed.traits.is_some()))
        };
        let (own, own_step) = (Some(own), Step::Opening(last));
        let mut player = Self {
            key,
            actor,
            seat,
            login_due: due,
            career,
            gateway: 0,
            own,
            own_ack: 0,
            own_step,
            stays: Vec::new(),
            is_leaving: false,
        };
        player.enter(session, shared);
        player
    }

    /// Joins the actor that is now in its slot. It plays with the old one until that is done.
    pub(super) fn enter(&mut self, session: &mut Session, shared: &mut Shared) {
        if !self.is_leaving {
            let actor = shared.join(self.seat.joins);
            let channel = session.join(actor.address(), true);
            let step = Step::Opening(send(session, channel, &Enter { client: self.key }, true));
            let conversation = Conversation::new(self.key, self.actor, actor);
            self.stays.push(Stay {
                channel,
                ack: 0,
                step,
                conversation,
                farewell: None,
                enters_again: false,
            });
        }
    }

    pub(super) fn can_play(&self) -> bool {
        self.own_step == Step::Open && !self.is_leaving && self.current().is_some()
    }

    pub(super) fn unanswered(&self) -> usize {
        self.stays.iter().map(|stay| stay.conversation.unanswered()).sum()
    }

    /// The first thing that an actor owes it.
    pub(super) fn awaited(&self) -> Option<String> {
        let stays = self.stays.iter();
        let stays = stays.map(|it| (it.conversation.actor, it.step, it.conversation.unanswered()));
        let own = self.own.map(|_| (self.actor, self.own_step, 0));
        stays.chain(own).find_map(|(actor, step, unanswered)| match step {
            Step::Opening(_) => Some(format!("{actor:?} to let it in")),
            Step::Open if unanswered == 0 => None,
            Step::Open => Some(format!("{unanswered} answers of {actor:?}")),
            Step::Closing(_) => Some(format!("{actor:?} to answer its goodbye")),
            Step::Closed => Some(format!("{actor:?} to close its channel")),
        })
    }

    pub(super) fn has_left(&self) -> bool {
        self.own.is_none() && self.stays.is_empty()
    }

    pub(super) fn play(&mut self, due: Time, session: &mut Session, shared: &mut Shared) {
        let (Some(place), Some(own)) = (self.current(), self.own) else { return };
        let Stay { channel, conversation, .. } = &mut self.stays[place];
        let (to, number) = (conversation.actor, conversation.sent + 1);
        let (payload, is_shout) = shared.population.message(self.key, to, number);
        let shout = is_shout.then_some(Due { at: self.seat.timed.then_some(due) });
        let play = Play { from: self.key, number, payload: payload.into(), shout };
        let seq = match self.seat.via_player {
            true => send(session, own, &Relay { to, play }, false),
            false => send(session, *channel, &play, true),
        };
        conversation.send(due, seq);
        if shared.is_timed(due) {
            shared.records.lags_us.push(micros(clock::now().since(due)));
        }
    }

    /// Logs out, once every answer is in, or at once if `is_impatient`.
    ///
    /// A client that plays through its own actor always waits. Its goodbye goes straight to the joined actor, and
    /// so could overtake plays that are still on their way, whose answers would then have nowhere to go.
    pub(super) fn log_out(&mut self, is_impatient: bool, session: &mut Session) {
        self.is_leaving = true;
        self.advance(is_impatient && !self.seat.via_player, session);
    }

    pub(super) fn acknowledged(&mut self, channel: Channel, ack: u64) {
        match self.stay_on(channel) {
            Some(place) => {
                self.stays[place].ack = ack;
                self.stays[place].conversation.acknowledge(ack);
            }
            None => self.own_ack = ack,
        }
    }

    pub(super) fn delivered(
        &mut self,
        channel: Channel,
        delivery: &Delivery,
        session: &mut Session,
        shared: &mut Shared,
    ) {
        let understood = match (self.stay_on(channel), delivery) {
            (_, Delivery::Failed { .. }) => None,
            (Some(place), _) => self.read_joined(place, delivery, session, shared),
            (None, _) => self.read_own(delivery, session, shared),
        };
        if understood.is_none() {
            let is_failure = matches!(delivery, Delivery::Failed { .. });
            let check = if is_failure { Check::Lost } else { Check::Misrouted };
            shared.records.findings.count(check, 1, || format!("{:?} got {delivery:?}", self.key));
        }
        self.advance(false, session);
    }

    pub(super) fn closed(
        &mut self,
        channel: Channel,
        why: &Failure,
        session: &mut Session,
        shared: &mut Shared,
    ) {
        let step = match self.stay_on(channel) {
            Some(place) => self.end_stay(place, shared),
            None => {
                self.own = None;
                std::mem::replace(&mut self.own_step, Step::Closed)
            }
        };
        if step != Step::Closed || !matches!(why.code, Code::Left | Code::Ended) {
            let describe = || format!("a channel of {:?} was closed under it: {why}", self.key);
            shared.records.findings.count(Check::Lost, 1, describe);
            self.is_leaving = true;
        }
        self.advance(false, session);
    }

    /// Finishes its records, whether or not it could log out.
    pub(super) fn end(mut self, shared: &mut Shared) {
        while !self.stays.is_empty() {
            self.end_stay(0, shared);
        }
        let describe = || format!("{:?} has no last word from its player", self.key);
        shared.records.findings.count(
            Check::Unanswered,
            (self.own_step != Step::Closed).into(),
            describe,
        );
        self.untie(Support::Player, shared);
        self.untie(Support::Stream, shared);
    }

    pub(super) fn tie(&self, to: Support, node: u32, shared: &mut Shared) {
        let tie = Tie { to, node, from: clock::now(), until: NEVER };
        shared.records.careers[self.career as usize].ties.push(tie);
    }

    pub(super) fn untie(&self, from: Support, shared: &mut Shared) {
        let ties = &mut shared.records.careers[self.career as usize].ties;
        if let Some(tie) = ties.iter_mut().rfind(|tie| tie.to == from) {
            tie.until = tie.until.min(clock::now());
        }
    }

    fn read_own(
        &mut self,
        delivery: &Delivery,
        session: &mut Session,
        shared: &mut Shared,
    ) -> Option<()> {
        let Delivery::Answer { to, body } = delivery else { return None };
        if self.own_step == Step::Opening(*to) {
            let stamp = typed::decode(body).ok()?;
            self.see_own(stamp, shared);
            self.tie(Support::Player, stamp.node, shared);
            self.own_step = Step::Open;
            if self.seat.returns_from.is_some()
                && self.seat.timed
                && shared.is_timed(self.login_due)
            {
                let took = micros(clock::now().since(self.login_due));
                shared.records.wakes_us.push((self.login_due, took));
            }
        } else if self.own_step == Step::Closing(*to) {
            // A player that stays alive is inspected at the end, when all its clients are known.
            if self.seat.returns_from.is_some() {
                self.see_own(typed::decode(body).ok()?, shared);
            } else {
                let summary: Summary = typed::decode(body).ok()?;
                shared.records.owners.see(summary.stamp);
                shared.records.summaries.push((self.key, summary));
            }
            self.own_step = Step::Closed;
            session.leave(self.own?);
        } else {
            return None;
        }
        Some(())
    }

    /// A player that came back empty, or with another's state, doesn't know its own name.
    fn see_own(&self, stamp: Stamp, shared: &mut Shared) {
        let describe = || format!("{:?} answered as {:?}", self.actor, stamp.actor);
        shared.records.findings.count(
            Check::StateErrors,
            (stamp.actor != self.actor).into(),
            describe,
        );
        shared.records.owners.see(stamp);
    }

    fn read_joined(
        &mut self,
        place: usize,
        delivery: &Delivery,
        session: &mut Session,
        shared: &mut Shared,
    ) -> Option<()> {
        let stay = &mut self.stays[place];
        let body = match delivery {
            Delivery::Rewound { ran } => {
                stay.rewind(*ran, &mut shared.records.findings);
                return Some(());
            }
            Delivery::Answer { to: 1, body } if stay.enters_again => {
                stay.conversation.count(&typed::decode(body).ok()?, &mut shared.records.findings);
                stay.enters_again = false;
                return Some(());
            }
            Delivery::Answer { to, body } if stay.step == Step::Opening(*to) => {
                let count: Count = typed::decode(body).ok()?;
                shared.records.owners.see(count.stamp);
                stay.conversation.count(&count, &mut shared.records.findings);
                stay.step = Step::Open;
                let joined = Support::Joined(stay.conversation.actor);
                self.tie(joined, count.stamp.node, shared);
                return Some(());
            }
            Delivery::Answer { to, body } if stay.step == Step::Closing(*to) => {
                let count: Count = typed::decode(body).ok()?;
                shared.records.owners.see(count.stamp);
                stay.conversation.count(&count, &mut shared.records.findings);
                stay.farewell = Some((*to, count));
                stay.step = Step::Closed;
                session.leave(stay.channel);
                return Some(());
            }
            Delivery::Push(message) if message.name == Shout::NAME => {
                let shout: Shout = typed::decode(&message.body).ok()?;
                shared.records.owners.see(shout.stamp);
                stay.conversation.hear(&shout, &mut shared.records.findings);
                if let Some(due) = shared.due_of(&shout).filter(|_| self.seat.timed) {
                    shared.time(self.career, due, true);
                }
                return Some(());
            }
            Delivery::Push(message) => &message.body,
            Delivery::Answer { body, .. } => body,
            Delivery::Failed { .. } => return None,
        };
        let played: Played = typed::decode(body).ok()?;
        played
            .via
            .into_iter()
            .chain([played.stamp])
            .for_each(|stamp| shared.records.owners.see(stamp));
        if let Some(due) = stay.conversation.answer(&played, &mut shared.records.findings) {
            let now = clock::now();
            shared.records.answers.count(now);
            if played.via.iter().chain([&played.stamp]).all(|it| it.node == self.gateway) {
                shared.records.local_answers.count(now);
            }
            if self.seat.timed {
                shared.time(self.career, due, false);
            }
        }
        Some(())
    }

    /// Says goodbye to the actors that it is done with, and last of all to its own, which ends
    /// unless the client returned to it.
    fn advance(&mut self, is_impatient: bool, session: &mut Session) {
        let done_with =
            if self.is_leaving { self.stays.len() } else { self.current().unwrap_or(0) };
        for stay in &mut self.stays[..done_with] {
            if stay.step == Step::Open && (is_impatient || stay.conversation.unanswered() == 0) {
                let goodbye = Goodbye { client: self.key };
                stay.step = Step::Closing(send(session, stay.channel, &goodbye, true));
            }
        }
        let is_last = self.is_leaving && self.stays.is_empty() && self.own_step == Step::Open;
        if let Some(own) = self.own.filter(|_| is_last) {
            self.own_step = Step::Closing(match self.seat.returns_from {
                Some(_) => send(session, own, &Ping, true),
                None => send(session, own, &Inspect { end: true }, true),
            });
        }
    }

    fn end_stay(&mut self, place: usize, shared: &mut Shared) -> Step {
        let Stay { ack, step, conversation, farewell, .. } = self.stays.remove(place);
        let (to, via) = (conversation.actor, self.seat.via_player.then_some(self.actor));
        shared.records.plays.push(Plays { from: self.key, to, count: conversation.sent, via });
        let ack = if via.is_some() { self.own_ack } else { ack };
        let farewell = farewell.map(|(_, count)| count);
        let rewinds = conversation.close(ack, farewell, &mut shared.records.findings);
        shared.records.rewinds.extend(rewinds);
        self.untie(Support::Joined(to), shared);
        shared.leave(to);
        step
    }

    /// The stay that its plays go to.
    fn current(&self) -> Option<usize> {
        self.stays.iter().rposition(|stay| stay.step == Step::Open)
    }

    fn stay_on(&self, channel: Channel) -> Option<usize> {
        self.stays.iter().position(|stay| stay.channel == channel)
    }
}

/// Returns the message's number. On a closed channel it is never sent, and so never acknowledged.
fn send<M: Message>(session: &mut Session, channel: Channel, message: &M, ask: bool) -> u64 {
    let message = typed::pack(message).expect("the lab's messages are plain data");
    session.send(channel, message, ask).unwrap_or(u64::MAX)
}
