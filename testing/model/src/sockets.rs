//! One batch of sockets: frozen, restored in silence, and then released for good or given back.
//!
//! Two copies of a connection that both encrypt the next record repeat a TLS nonce, so it is not
//! enough that they never send at the same time. Messages are late, repeated and out of order.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::Recovers;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Sockets {
    /// How often the source may freeze the batch.
    pub attempts: u8,
    /// How many records are sent to the client.
    pub records: u8,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// The target sends when it has waited long enough for the release.
    WakeOnTimeout,
    /// The source takes back a batch that it has released.
    TakeBackReleased,
    /// The target drops a restored batch when it has waited long enough.
    DropOnTimeout,
    /// Messages don't say which attempt they belong to.
    UnnumberedAttempts,
}

/// A node's copy of the connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Socket {
    Absent,
    Silent { attempt: u8, nonce: u8 },
    Released { attempt: u8, nonce: u8 },
    Sending { nonce: u8 },
    Crashed,
}

/// What the nodes tell each other. Each starts with the number of the attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    /// The frozen state, with its next nonce.
    Frozen(u8, u8),
    /// The target has a silent copy.
    Restored(u8),
    /// The source will never send again.
    Release(u8),
    /// The source has taken the batch back.
    Cancel(u8),
}

/// The two copies, and all that was ever sent between them.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    source: Socket,
    target: Socket,
    messages: BTreeSet<Message>,
    attempts: u8,
    /// The newest attempt that the target has restored.
    restored: u8,
    /// The nonce that the client expects.
    records: u8,
    repeated_nonce: bool,
}

/// The node that takes a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Side {
    Source,
    Target,
}

/// One step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The source freezes the batch.
    Freeze,
    /// A message arrives.
    Deliver(Message),
    /// The node sends the client a record.
    Send(Side),
    /// The node's deadline passes.
    Deadline(Side),
    /// The node dies, and its sockets with it.
    Crash(Side),
    /// The target learns that the source is dead.
    Mourn,
}

impl State {
    fn socket(&mut self, side: Side) -> &mut Socket {
        match side {
            Side::Source => &mut self.source,
            Side::Target => &mut self.target,
        }
    }
}

impl Sockets {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        use Socket::*;
        match (step, state.source, state.target) {
            (Step::Freeze, Sending { nonce }, _) if state.attempts < self.attempts => {
                state.attempts += 1;
                state.source = Silent { attempt: state.attempts, nonce };
                state.messages.insert(Message::Frozen(state.attempts, nonce));
            }
            (Step::Deliver(message), ..) => self.deliver(state, message)?,
            (Step::Send(side), ..) if state.records < self.records => {
                let Sending { nonce } = *state.socket(side) else { return None };
                *state.socket(side) = Sending { nonce: nonce + 1 };
                state.repeated_nonce |= nonce < state.records;
                state.records += 1;
            }
            (Step::Deadline(Side::Source), Silent { attempt, nonce }, _) => {
                state.source = Sending { nonce };
                state.messages.insert(Message::Cancel(attempt));
            }
            (Step::Deadline(Side::Source), Released { nonce, .. }, _)
                if self.has(Flaw::TakeBackReleased) =>
            {
                state.source = Sending { nonce };
            }
            (Step::Deadline(Side::Target), _, Silent { nonce, .. }) => match self.flaw? {
                Flaw::WakeOnTimeout => state.target = Sending { nonce },
                Flaw::DropOnTimeout => state.target = Absent,
                _ => return None,
            },
            (Step::Crash(side), ..) => *state.socket(side) = Crashed,
            // The source may have taken the batch back and sent more before it died.
            (Step::Mourn, Crashed, Silent { .. }) => state.target = Absent,
            _ => return None,
        }
        Some(())
    }

    fn deliver(&self, state: &mut State, message: Message) -> Option<()> {
        use Socket::*;
        let same = |one: u8, other: u8| one == other || self.has(Flaw::UnnumberedAttempts);
        match (message, state.source, state.target) {
            (Message::Frozen(attempt, nonce), _, Absent | Silent { .. })
                if attempt > state.restored =>
            {
                (state.target, state.restored) = (Silent { attempt, nonce }, attempt);
                state.messages.insert(Message::Restored(attempt));
            }
            (Message::Restored(of), Silent { attempt, nonce }, _) if same(of, attempt) => {
                state.source = Released { attempt, nonce };
                state.messages.insert(Message::Release(attempt));
            }
            (Message::Release(of), _, Silent { attempt, nonce }) if same(of, attempt) => {
                state.target = Sending { nonce };
            }
            (Message::Cancel(of), _, Silent { attempt, .. }) if same(of, attempt) => {
                state.target = Absent;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Sockets {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            source: Socket::Sending { nonce: 0 },
            target: Socket::Absent,
            messages: BTreeSet::new(),
            attempts: 0,
            restored: 0,
            records: 0,
            repeated_nonce: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Freeze, Step::Mourn]);
        steps.extend(state.messages.iter().copied().map(Step::Deliver));
        for side in [Side::Source, Side::Target] {
            steps.extend([Step::Send(side), Step::Deadline(side), Step::Crash(side)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one sender", |_, state: &State| {
                let sending = |socket| matches!(socket, Socket::Sending { .. });
                !(sending(state.source) && sending(state.target))
            }),
            Property::always("no nonce repeats", |_, state: &State| !state.repeated_nonce),
        ]
    }
}

impl Recovers for Sockets {
    fn is_repair(step: &Step) -> bool {
        matches!(step, Step::Deliver(_) | Step::Deadline(_) | Step::Mourn)
    }

    /// One copy sends and none is left frozen. Only a crash may cost the connection.
    fn is_healthy(&self, state: &State) -> bool {
        let sockets = [state.source, state.target];
        !sockets.iter().any(|socket| matches!(socket, Socket::Silent { .. }))
            && sockets.iter().any(|s| matches!(s, Socket::Sending { .. } | Socket::Crashed))
    }
}
