//! What waits for an actor's turns, and which of it runs next.
//!
//! Only the next number of each sender is let in, so nothing runs twice or out of order, and a
//! sender's window bounds what it can have waiting. All else is dropped: its sender still has it.

use std::collections::VecDeque;

use decant_wire::{Code, Failure};

use super::session::{self, Holder};
use super::{Actor, Input};
use crate::ids::{ActorId, Generation, NodeId};
use crate::mail::{Envelope, Mail, Outgoing, SessionMail};
use crate::time::WallTime;

/// With this much unacknowledged by other actors, an actor stops taking messages from clients.
const CONGESTED_BYTES: usize = 1 << 20;
/// It takes letters and timers all the same, or two actors that flood each other would deadlock;
/// but only as fast as its own letters leave, and this much more in a tick.
const TRICKLE_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub(crate) struct Mailbox {
    from_clients: VecDeque<Input>,
    from_within: VecDeque<Input>,
    /// How far above [`CONGESTED_BYTES`] the actor may go just now.
    leeway: usize,
    /// Timers, clients and the rest take turns at going first.
    rotation: u8,
}

pub(crate) enum Next {
    Run(Input),
    /// Something waits, but the actor's own letters must leave first.
    Congested,
    Idle,
}

impl Mailbox {
    pub(crate) fn len(&self) -> usize {
        self.from_clients.len() + self.from_within.len()
    }
}

impl Actor {
    pub(crate) fn receive(
        &mut self,
        Envelope { via, mail, .. }: Envelope,
        out: &mut Vec<Outgoing>,
    ) {
        let Self { ledger, mailbox, .. } = self;
        ledger.changed_between_turns = true;
        match mail {
            Mail::Join { session: id, epoch, client, .. } => {
                let holder = Holder { node: via, epoch };
                mailbox.from_clients.push_back(Input::Join { session: id, client, holder });
            }
            Mail::Session(id, _, mail) => {
                let Some(session) = ledger.sessions.get_mut(&id) else { return };
                match mail {
                    SessionMail::Attach { epoch, delivered, received } => {
                        session.hear(received);
                        session.attach(id, Holder { node: via, epoch }, delivered, out);
                    }
                    SessionMail::Send { seq, received, ask, message } => {
                        session.hear(received);
                        if seq == session.taken() + 1 {
                            session.queued = seq;
                            let input = Input::Send { session: id, seq, ask, message };
                            mailbox.from_clients.push_back(input);
                        }
                    }
                    SessionMail::Received(received) => session.hear(received),
                    SessionMail::Leave => {
                        let why = Failure::new(Code::Left, "the client left");
                        mailbox.from_clients.push_back(Input::Leave { session: id, why });
                    }
                }
            }
            Mail::Letter { letter, .. } => {
                if ledger.letters.admit(&ledger.address, &letter, out) {
                    mailbox.from_within.push_back(Input::Letter(letter));
                }
            }
            Mail::LettersRan { by, stream, upto } => {
                ledger.letters.acknowledge(&ledger.address, (by, stream), upto, out);
            }
            Mail::EffectDone { effect, result } => {
                mailbox.from_within.push_back(Input::EffectDone { effect, result });
            }
        }
    }

    /// What to tell the sender of mail that `actor` can't take, if there is such an actor at all.
    pub(crate) fn refusal(actor: Option<&Self>, envelope: &Envelope) -> Option<Outgoing> {
        let (id, binding) = match envelope.mail {
            Mail::Join { session, .. } => (session, None),
            Mail::Session(session, binding, _) => (session, Some(binding)),
            _ => return None,
        };
        let known = actor.and_then(|actor| actor.ledger.sessions.get(&id)).map(|it| it.binding);
        let why = match actor.and_then(|actor| actor.halted.as_deref()) {
            Some(reason) => Failure::new(Code::Halted, reason),
            None if binding.is_none() || binding == known => return None,
            None => expired(),
        };
        Some(session::refusal(id, envelope.via, binding, why))
    }

    pub(crate) fn next_input(&mut self, now: WallTime, out: &mut Vec<Outgoing>) -> Next {
        let timer = self.ledger.next_timer().filter(|(due, _)| *due <= now);
        loop {
            let Self { ledger, mailbox, .. } = self;
            if self.halted.is_some() || (mailbox.len() == 0 && timer.is_none()) {
                return Next::Idle;
            }
            let excess = ledger.letters.unacked_bytes.checked_sub(CONGESTED_BYTES);
            match excess {
                None => mailbox.leeway = 0,
                Some(excess) if excess >= mailbox.leeway => return Next::Congested,
                Some(_) => {}
            }
            mailbox.rotation = (mailbox.rotation + 1) % 3;
            let input = (0..3).find_map(|step| match (mailbox.rotation + step) % 3 {
                0 => timer.map(|(_, id)| Input::Timer(id)),
                1 => mailbox.from_within.pop_front(),
                _ if excess.is_none() => mailbox.from_clients.pop_front(),
                _ => None,
            });
            match input {
                None => return Next::Congested,
                Some(input) if self.still_applies(&input, out) => return Next::Run(input),
                Some(_) => {}
            }
        }
    }

    /// Whether an input is still worth a turn, after those that ran since it was queued.
    fn still_applies(&mut self, input: &Input, out: &mut Vec<Outgoing>) -> bool {
        let ledger = &mut self.ledger;
        match input {
            Input::Join { session: id, holder, .. } => {
                let Some(session) = ledger.sessions.get_mut(id) else { return true };
                session.hear(0);
                session.attach(*id, *holder, 0, out);
                false
            }
            Input::Send { session, seq, .. } => {
                ledger.sessions.get(session).is_some_and(|it| it.is_open() && it.ran + 1 == *seq)
            }
            Input::Leave { session, .. } => {
                ledger.sessions.get(session).is_some_and(|it| it.is_open())
            }
            Input::EffectDone { effect, .. } => ledger.effects.contains_key(effect),
            Input::CloseStream(receiver) => ledger.letters.can_close(*receiver),
            Input::Letter(_) | Input::Timer(_) => true,
        }
    }

    /// Lets a congested actor get a little further behind.
    pub(crate) fn trickle(&mut self) {
        let excess = self.ledger.letters.unacked_bytes.saturating_sub(CONGESTED_BYTES);
        self.mailbox.leeway = excess + TRICKLE_BYTES;
    }

    /// Ends, before anything else runs, the sessions whose clients have too much unread.
    pub(crate) fn shed_slow_clients(&mut self, limit: usize) {
        for (&session, _) in self.ledger.sessions.iter().filter(|(_, it)| it.is_too_slow(limit)) {
            let why = Failure::new(Code::TooSlow, format!("over {limit} bytes were left unread"));
            self.mailbox.from_within.push_front(Input::Leave { session, why });
        }
    }

    /// Ages sessions and streams, and ends those that have been silent for `patience` sweeps.
    pub(crate) fn expire(&mut self, patience: u32) {
        let Self { ledger, mailbox, .. } = self;
        ledger.changed_between_turns |= !ledger.sessions.is_empty() || !ledger.letters.is_empty();
        ledger.sessions.retain(|&id, session| {
            session.silent_sweeps += 1;
            let silent = session.silent_sweeps > patience;
            if silent && session.is_open() {
                mailbox.from_within.push_back(Input::Leave { session: id, why: expired() });
                session.silent_sweeps = 0;
                return true;
            }
            !silent
        });
        if ledger.sessions.is_empty() {
            ledger.sessions = Default::default();
        }
        mailbox
            .from_within
            .extend(ledger.letters.sweep(patience).into_iter().map(Input::CloseStream));
        if mailbox.len() == 0 {
            *mailbox = Mailbox::default();
        }
    }

    /// What is queued, as mail for a new owner. What came from the actor itself will come again.
    pub(crate) fn queued_mail(
        &self,
        to: ActorId,
        me: NodeId,
        generation: Generation,
    ) -> Vec<Envelope> {
        let as_mail = |input: &Input| {
            Some(match input.clone() {
                Input::Join { session, client, holder: Holder { node, epoch } } => (
                    node,
                    Mail::Join { session, epoch, actor: self.ledger.address.clone(), client },
                ),
                Input::Send { session: id, seq, ask, message } => {
                    let session = self.ledger.sessions.get(&id)?;
                    let send = SessionMail::Send { seq, received: 0, ask, message };
                    (session.holder.node, Mail::Session(id, session.binding, send))
                }
                Input::Letter(letter) => {
                    (me, Mail::Letter { to: self.ledger.address.clone(), letter })
                }
                Input::EffectDone { effect, result } => (me, Mail::EffectDone { effect, result }),
                Input::Leave { .. } | Input::Timer(_) | Input::CloseStream(_) => return None,
            })
        };
        let queued = self.mailbox.from_clients.iter().chain(&self.mailbox.from_within);
        queued
            .filter_map(as_mail)
            .map(|(via, mail)| Envelope { to, via, generation, mail })
            .collect()
    }
}

fn expired() -> Failure {
    Failure::new(Code::Expired, "the session expired; join again")
}
