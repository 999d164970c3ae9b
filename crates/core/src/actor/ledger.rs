//! The runtime's part of an actor: counters, unacknowledged outputs, timers and effects.
//!
//! Turns change it, and replaying them gives the same changes. Between turns it only forgets what
//! was acknowledged and notes who holds a session; no turn depends on that, so it needs no record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Address, Binding, Code, Delivery, Failure, Message};
use serde::{Deserialize, Serialize};

use super::letters::Letters;
use super::session::{self, Session};
use super::turn::{Input, TurnRecord, TurnResult};
use crate::api::game::Output;
use crate::ids::{EffectId, SessionId, TimerId};
use crate::mail::{Content, Letter, News, Outgoing};
use crate::time::WallTime;

/// MessagePack's nil, the answer of a handler that gave none.
const NIL: Bytes = Bytes::from_static(&[0xc0]);
const SHORTEST_PERIOD: Duration = Duration::from_millis(1);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Timer {
    due: WallTime,
    every: Option<Duration>,
    pub(super) message: Message,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub(crate) address: Address,
    /// Whether the game's state exists: from the first handler that ran, until the actor ends.
    pub(crate) started: bool,
    pub(crate) time: WallTime,
    pub(crate) sessions: BTreeMap<SessionId, Box<Session>>,
    pub(crate) letters: Letters,
    pub(super) timers: BTreeMap<TimerId, Box<Timer>>,
    /// The timers, in the order of firing.
    schedule: BTreeSet<(WallTime, TimerId)>,
    pub(super) effects: BTreeMap<EffectId, Message>,
    #[serde(skip)]
    pub(crate) changed_between_turns: bool,
}

impl Ledger {
    pub(super) fn new(address: Address) -> Self {
        Self {
            address,
            started: false,
            time: WallTime::default(),
            sessions: BTreeMap::new(),
            letters: Letters::default(),
            timers: BTreeMap::new(),
            schedule: BTreeSet::new(),
            effects: BTreeMap::new(),
            changed_between_turns: false,
        }
    }

    pub(crate) fn next_timer(&self) -> Option<(WallTime, TimerId)> {
        self.schedule.first().copied()
    }

    /// Whether the actor could vanish without anyone noticing.
    pub(crate) fn is_blank(&self) -> bool {
        !self.started && self.sessions.is_empty() && self.letters.is_empty()
    }

    /// The outputs that a new owner must send again. Sessions aren't among them: their gateways
    /// ask.
    pub(crate) fn resend(&mut self, out: &mut Vec<Outgoing>) {
        self.letters.resend(&self.address, out, |_| true);
        for (&effect, work) in &self.effects {
            out.push(Outgoing::Effect {
                address: self.address.clone(),
                effect,
                work: work.clone(),
            });
        }
    }

    /// Books a turn: first what it consumed, then what it did, then what its sender is owed.
    pub(super) fn apply(
        &mut self,
        TurnRecord { moment, input, .. }: TurnRecord,
        result: Result<TurnResult, Failure>,
        out: &mut Vec<Outgoing>,
    ) {
        self.time = self.time.max(moment.time);
        // Not the handler's sequence, so that the game can't give a binding away.
        let mut random = fastrand::Rng::with_seed(!moment.seed);
        self.consume(&input, &mut random, out);
        let (answer, outputs) = match result {
            Ok(TurnResult { handled, answer, outputs }) => {
                self.started |= handled;
                (Ok(answer.unwrap_or(NIL)), outputs)
            }
            Err(why) => (Err(why), Vec::new()),
        };
        // The answer must go out before the session that it is for is closed.
        let closing = |it: &Output| matches!(it, Output::Close { .. } | Output::End);
        let (last, first): (Vec<_>, Vec<_>) = outputs.into_iter().partition(closing);
        first.into_iter().for_each(|output| self.perform(output, &mut random, out));
        self.reply(input, answer, &mut random, out);
        last.into_iter().for_each(|output| self.perform(output, &mut random, out));
    }

    fn consume(&mut self, input: &Input, random: &mut fastrand::Rng, out: &mut Vec<Outgoing>) {
        match input {
            Input::Join { session: id, client, holder } => {
                let session =
                    Session::new(client.clone(), Binding(random.u64(1..1 << 53)), *holder);
                session.tell(*id, session.attached(), out);
                self.sessions.insert(*id, Box::new(session));
            }
            Input::Send { session, seq, .. } => {
                self.sessions.get_mut(session).into_iter().for_each(|it| it.ran = *seq);
            }
            Input::Leave { session: id, why } => {
                if let Some(session) = self.sessions.get_mut(id) {
                    session.abandon(*id, why.clone(), out);
                }
            }
            Input::Letter(letter) => self.letters.ran(&self.address, letter, out),
            Input::Timer(id) => {
                if let Some(mut timer) = self.take_timer(*id)
                    && let Some(every) = timer.every
                {
                    // Counting from when it was due, so that a pause skips no firing.
                    timer.due = timer.due + every.max(SHORTEST_PERIOD);
                    self.set_timer(*id, timer);
                }
            }
            Input::EffectDone { effect, .. } => _ = self.effects.remove(effect),
            Input::CloseStream(to) => self.letters.close(&self.address, *to, out),
        }
    }

    fn perform(&mut self, output: Output, random: &mut fastrand::Rng, out: &mut Vec<Outgoing>) {
        match output {
            Output::Tell { to, message } => {
                self.letters.write(&self.address, to, Content::Tell(message), random, out);
            }
            Output::Ask { to, message, then } => {
                self.letters.write(&self.address, to, Content::Ask { message, then }, random, out);
            }
            Output::Push { session, message } => {
                self.deliver(session, Delivery::Push(message), out)
            }
            Output::Broadcast(message) => session::broadcast(&mut self.sessions, message, out),
            Output::Close { session: id, reason } => {
                if let Some(session) = self.sessions.get_mut(&id) {
                    session.close(id, Failure::new(Code::Ended, reason), out);
                }
            }
            Output::SetTimer { id, after, every, message } => {
                self.set_timer(id, Box::new(Timer { due: self.time + after, every, message }));
            }
            Output::CancelTimer(id) => _ = self.take_timer(id),
            Output::Effect { id: effect, work } => {
                self.effects.insert(effect, work.clone());
                out.push(Outgoing::Effect { address: self.address.clone(), effect, work });
            }
            Output::End => {
                self.started = false;
                (self.timers, self.schedule, self.effects) = Default::default();
                for (&id, session) in &mut self.sessions {
                    session.close(id, Failure::new(Code::Ended, "the actor ended"), out);
                }
            }
        }
    }

    fn reply(
        &mut self,
        input: Input,
        answer: Result<Bytes, Failure>,
        random: &mut fastrand::Rng,
        out: &mut Vec<Outgoing>,
    ) {
        match input {
            Input::Send { session: id, seq: to, ask, .. } => match answer {
                Err(why) => self.deliver(id, Delivery::Failed { to, why }, out),
                Ok(body) if ask => self.deliver(id, Delivery::Answer { to, body }, out),
                Ok(_) => {
                    self.sessions.get(&id).into_iter().for_each(|it| it.tell(id, News::Ack, out))
                }
            },
            Input::Letter(Letter { from, content, .. }) => {
                let reply = match (content, answer) {
                    (Content::Ask { then, .. }, answer) => Content::Answer { then, answer },
                    (Content::Tell(sent), Err(why)) => {
                        Content::Undelivered { name: sent.name, why }
                    }
                    _ => return,
                };
                self.letters.write(&self.address, from, reply, random, out);
            }
            _ => {}
        }
    }

    fn deliver(&mut self, id: SessionId, delivery: Delivery, out: &mut Vec<Outgoing>) {
        if let Some(session) = self.sessions.get_mut(&id).filter(|it| it.is_open()) {
            let receipt = session.keep(id, delivery.clone());
            out.push(Outgoing::news(session.holder.node, receipt, News::Deliver(delivery)));
        }
    }

    fn set_timer(&mut self, id: TimerId, timer: Box<Timer>) {
        self.take_timer(id);
        self.schedule.insert((timer.due, id));
        self.timers.insert(id, timer);
    }

    fn take_timer(&mut self, id: TimerId) -> Option<Box<Timer>> {
        self.timers.remove(&id).inspect(|timer| _ = self.schedule.remove(&(timer.due, id)))
    }
}
