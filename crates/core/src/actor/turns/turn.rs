//! A turn: what goes in, what comes out, and what the log keeps of it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Address, Failure, Message};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::actor::clients::session::Holder;
use crate::actor::clients::views::Author;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::inputs::parking::Unrun;
use crate::api::actors::ParkedAction;
use crate::api::client::Presence;
use crate::api::game::{Call, Client, Output, Sender};
use crate::api::observed::Trace;
use crate::api::orders::Order;
use crate::api::trust::KeyName;
use crate::api::work::Caller;
use crate::encoding::{stored, take_stored};
use crate::ids::{ActorId, EffectId, Life, ParkedId, SessionId, TimerId};
use crate::mail::{Attempt, Bearer, Content, Letter, Origin, Originator, Stamp, message_weight};
use crate::time::WallTime;

/// The input of a turn. The mailbox has already dropped duplicates and messages that came out of
/// order.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Input {
    Join {
        session: SessionId,
        client: Client,
        key: KeyName,
        holder: Holder,
        attempt: Attempt,
    },
    Send {
        session: SessionId,
        seq: u64,
        ask: bool,
        message: Message,
        #[serde(skip)]
        stamp: Stamp,
    },
    Leave {
        session: SessionId,
        why: Failure,
    },
    /// The client has dropped out. Its time to come back starts now, and not when its gateway was last
    /// heard of: that of an idle session speaks only three times in a timeout.
    Away(SessionId),
    /// A client that was away or in doubt is there.
    Back(SessionId),
    Letter(Letter),
    Timer(TimerId),
    EffectDone {
        effect: EffectId,
        result: Message,
        #[serde(skip)]
        stamp: Stamp,
    },
    /// A parked input is tried again.
    Retry(ParkedId),
    /// A parked letter waits no longer. No handler runs.
    GiveUp(ParkedId),
    /// An operator drops a parked input.
    Discard(ParkedId),
    /// The stream to this actor is idle and wholly acknowledged, so its counters can go.
    CloseStream(ActorId),
    /// An operator ends the actor. No handler runs.
    Reset,
    /// The same, and nothing is kept for its clients.
    Delete,
    /// The same, and nothing starts it again until it is reset.
    DeleteForGood,
    /// The actor is about to be deleted.
    LastTurn,
    /// An operator has given the actor its state. No handler runs.
    Import,
    /// The game gets the join or the news of presence that it is [owed](crate::actor::clients::introductions).
    Introduce(SessionId),
    /// It isn't known whether the client is still there.
    Doubt(SessionId),
}

impl Input {
    /// Whose numbers it has, if it is a client's message or a letter.
    pub(in crate::actor) fn origin(&self) -> Option<Origin> {
        match self {
            Self::Send { session, .. } => Some(Origin::Session(*session)),
            Self::Letter(letter) => Some(Origin::Stream(letter.stream)),
            _ => None,
        }
    }

    /// The weight of the message or the letter that it is, if it is one.
    pub(in crate::actor) fn weight(&self) -> usize {
        match self {
            Self::Send { message, .. } => message_weight(message),
            Self::Letter(letter) => letter.content.weight(),
            _ => 0,
        }
    }

    /// Whether it has no sender whose order it must keep, so that it can be parked while it waits.
    pub(in crate::actor) fn comes_from_the_actor(&self) -> bool {
        matches!(self, Self::Timer(_) | Self::Retry(_) | Self::EffectDone { .. } | Self::LastTurn)
    }
}

/// One change to an actor, as the log keeps it. An actor is its snapshot and the entries since.
#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
#[allow(clippy::large_enum_variant, reason = "an entry lives only while it is written or read")]
pub(crate) enum Entry<'a> {
    Turn(TurnRecord),
    /// The session's connection is on another node now.
    Holder(SessionId, Holder),
    /// The sessions that are away have been so for one more sweep, of so many milliseconds.
    Aged(u16),
    /// Later entries may have been lost, though others have seen their outputs.
    Interrupted,
    /// The actor went on at this time, after it was interrupted.
    Resumed(WallTime),
    /// From here on, a real-time actor's clients may see turns that the log lacks.
    RunsAhead,
    /// The log has all that they have seen, until the next [`RunsAhead`](Self::RunsAhead).
    CaughtUp,
    /// The turns that the log lacked are lost, and the clients are told.
    Rewound,
    /// The whole runtime state, in place of a real-time actor's turns since its last save.
    Runtime(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Another token holds the session now.
    Bearer(SessionId, Arc<Bearer>),
    /// The actor's time has jumped ahead to this time, by this much, and so have its timers. Only format 8
    /// wrote this.
    Postponed(WallTime, Duration),
    /// Other actors haven't gone back with it, and may long have forgotten its letters.
    Salvaged,
    /// An operator wants this done with the letters that are in line, which may take many visits.
    LinesCleared(ParkedAction),
    /// An operator wants the parked inputs tried again, or only this one. That may take as many.
    RetryOrdered(Option<ParkedId>),
    /// A join was refused.
    Refused(SessionId, Attempt, Failure),
    /// The game's whole state.
    Whole(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A change to the game's state. It fits only the state that has this hash.
    Patch(StateHash, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The next turn creates the actor, by a message of this session if by any. All others are
    /// [early](crate::actor::clients::introductions). Up to format 11, that turn included their joins.
    Creating(Option<SessionId>),
    /// The entries before this one have carried out an operator's order.
    Obeyed(Order),
    /// The time that the actor had from format 8 was this far ahead of the cluster's, and so were its timers.
    SetBack(Duration),
    /// The lost turns may have answered the asks of other actors that are deferred now.
    AsksInDoubt,
    /// A tick that was just imported has been due since this time, which gives its beat.
    Overdue(TimerId, WallTime),
    /// Who has caused all turns of this life, with the next one.
    Author(Author),
    /// The same as [`RetryOrdered`](Self::RetryOrdered) for all, but for the inputs of earlier lives.
    RetryOfThisLifeOrdered,
    /// A part of a [`fallback`](crate::actor::image::fallback).
    Fallback {
        is_first: bool,
        #[serde(with = "serde_bytes")]
        part: &'a [u8],
    },
    /// A [`summary`](crate::actor::image::summary). It fits only the state that has the hash `base`.
    Summary {
        base: StateHash,
        #[serde(with = "serde_bytes")]
        patch: &'a [u8],
        #[serde(with = "serde_bytes")]
        runtime: &'a [u8],
    },
    /// The [`migrated`](crate::actor::image::migrated) state that its label is of, if any.
    Migrated(crate::version::Gate<21>, Option<Box<crate::actor::image::migrated::Migrated>>),
    /// Only from format 8: a change to the state, as a [`delta`](crate::actor::image::delta).
    #[serde(skip)]
    Delta(&'a [u8]),
    /// Only from format 8: a turn whose state was not logged. It halts its actor, unless a delta follows.
    #[serde(skip)]
    TurnToReplay(TurnRecord),
    /// Only from format 8: an entry that has no meaning any more.
    #[serde(skip)]
    Obsolete,
}

/// Names a logged state by a hash that is chained through its last whole form and each patch since.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateHash(#[serde(with = "postcard::fixint::le")] u32);

impl StateHash {
    /// No patch builds on this. A state from format 8 has it, until its next turn logs it whole.
    pub(in crate::actor) const NONE: Self = Self(0);

    pub(in crate::actor) fn of_whole(state: &[u8]) -> Self {
        Self::NONE.after(state)
    }

    pub(in crate::actor) fn after(self, patch: &[u8]) -> Self {
        Self(xxh3_64_with_seed(patch, self.0.into()) as u32)
    }
}

stored!(Entry<'a>, mark: *b"9", format_8: crate::actor::image::format8::Entry);

/// Whether these encoded entries are one [`Entry::Aged`] and nothing else.
pub(crate) fn only_ages(mut entries: &[u8]) -> bool {
    // Its mark, its tag and its number. Longer entries aren't worth decoding.
    entries.len() <= 5
        && matches!(take_stored(&mut entries), Ok(Entry::Aged(_)))
        && entries.is_empty()
}

/// Whether these encoded entries name new holders, and nothing else.
pub(crate) fn only_name_holders(mut entries: &[u8]) -> bool {
    while let Ok(Entry::Holder(..)) = take_stored(&mut entries) {
        if entries.is_empty() {
            return true;
        }
    }
    false
}

/// A turn with all its outputs, so that the runtime state can be rebuilt without the game.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TurnRecord {
    pub(in crate::actor) time: WallTime,
    #[serde(with = "postcard::fixint::le")]
    pub(in crate::actor) seed: u64,
    pub(in crate::actor) input: Input,
    pub(in crate::actor) result: Result<TurnResult, Failure>,
}

/// What a handler did, apart from changing its state.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::actor) struct TurnResult {
    /// Whether a handler ran at all.
    pub(in crate::actor) handled: bool,
    pub(in crate::actor) answer: Option<Bytes>,
    pub(in crate::actor) outputs: Vec<Output>,
    /// The trace that its letters and effects go on in.
    #[serde(skip)]
    pub(in crate::actor) trace: Option<Trace>,
}

impl TurnRecord {
    pub(in crate::actor) fn ran_handler(&self) -> bool {
        self.result.as_ref().is_ok_and(|result| result.handled)
    }

    pub(in crate::actor) fn outputs(&self) -> &[Output] {
        self.result.as_ref().map_or(&[], |result| &result.outputs)
    }

    pub(in crate::actor) fn ends_actor(&self) -> bool {
        self.outputs().contains(&Output::End)
    }

    /// Drops what only a handler needs, unless the input is kept because its turn failed.
    pub(in crate::actor) fn strip(&mut self) {
        match &mut self.input {
            Input::Send { message, .. } => *message = empty(),
            _ if self.result.is_err() => {}
            Input::EffectDone { result, .. } => *result = empty(),
            Input::Letter(Letter { content, .. }) => match content {
                Content::Tell(message, _) | Content::Ask { message, .. } => message.body.clear(),
                Content::Goodbye => {}
                _ => {
                    let (answer, life) = (Ok(Bytes::new()), Life::default());
                    *content = Content::Answer { then: empty(), answer, life }
                }
            },
            _ => {}
        }
    }
}

fn empty() -> Message {
    Message { name: String::new(), body: Bytes::new() }
}

impl RuntimeState {
    /// What the game sees of an input, if anything.
    pub(in crate::actor) fn call_for<'a>(&'a self, input: &'a Input) -> Option<Call<'a>> {
        let client = |session| self.sessions.get(session).map(|it| &it.client);
        let news = |session, presence| self.sessions.get(session)?.news(session, presence);
        Some(match *input {
            Input::Join { session, ref client, .. } => Call::Join { session, client },
            Input::Send { session, ask, ref message, .. } => {
                Call::Message { from: Sender::Session(session, client(session)?), message, ask }
            }
            Input::Leave { session, ref why } => {
                let open =
                    self.sessions.get(session).filter(|it| it.is_open() && !it.is_early())?;
                Call::Leave { session, client: &open.client, why }
            }
            Input::Away(session) => news(session, Presence::Away)?,
            Input::Back(session) => news(session, Presence::Present)?,
            Input::Doubt(session) => news(session, Presence::InDoubt)?,
            Input::Introduce(session) => self.sessions.get(session)?.introduction(session)?,
            Input::Timer(id) => tell(Sender::Timer(id), &self.timers.get(&id)?.message),
            Input::EffectDone { effect, ref result, .. } => {
                self.effects.get(&effect).filter(|it| it.is_awaited)?;
                tell(Sender::Effect(effect), result)
            }
            Input::Letter(Letter { ref from, ref content, .. }) => self.call_of(from, content)?,
            Input::Retry(id) => match self.parking.get(id)?.input {
                Unrun::Timer { id, ref message, .. } => tell(Sender::Timer(id), message),
                Unrun::Result { effect, ref result } => tell(Sender::Effect(effect), result),
                // An operator has given it to this life.
                Unrun::Letter {
                    ref from,
                    content:
                        Content::Answer { ref then, ref answer, .. }
                        | Content::DoubtfulAnswer { ref then, ref answer, .. },
                } if self.parking.get(id)?.has_outlived_its_actor() => {
                    Call::Answer { from, then, answer: answer.as_ref() }
                }
                Unrun::Letter { ref from, ref content } => self.call_of(from, content)?,
                Unrun::Leave { session, ref client, ref why } => {
                    Call::Leave { session, client, why }
                }
            },
            Input::LastTurn => Call::Delete,
            Input::GiveUp(_) | Input::Discard(_) | Input::DeleteForGood => return None,
            Input::CloseStream(_) | Input::Reset | Input::Delete | Input::Import => return None,
        })
    }

    /// The player who has set an input off.
    pub(in crate::actor) fn originator_of(&self, input: &Input) -> Originator {
        let client = match input {
            Input::Join { client, .. } => Some(client),
            Input::Send { session, .. }
            | Input::Leave { session, .. }
            | Input::Introduce(session)
            | Input::Away(session)
            | Input::Doubt(session)
            | Input::Back(session) => self.sessions.get(*session).map(|it| &it.client),
            _ => None,
        };
        client.map(Originator::of).or_else(|| self.inherited_by(input).cloned()).unwrap_or_default()
    }

    fn inherited_by<'a>(&'a self, input: &'a Input) -> Option<&'a Originator> {
        Some(match input {
            Input::Letter(letter) => &letter.originator,
            Input::Timer(id) => &self.timers.get(id)?.originator,
            Input::EffectDone { effect, .. } => &self.effects.get(effect)?.originator,
            Input::Retry(id) | Input::GiveUp(id) | Input::Discard(id) => {
                &self.parking.get(*id)?.originator
            }
            _ => return None,
        })
    }

    /// Who answers for the call that an input brings.
    pub(in crate::actor) fn caller_of<'a>(
        &'a self,
        input: &'a Input,
        call: Call<'a>,
    ) -> Caller<'a> {
        call.caller().set_off_by(self.inherited_by(input).and_then(Originator::player))
    }

    fn call_of<'a>(&self, from: &'a Address, content: &'a Content) -> Option<Call<'a>> {
        Some(match content {
            Content::Tell(message, _) => tell(Sender::Actor(from), message),
            Content::Ask { message, .. } => {
                Call::Message { from: Sender::Actor(from), message, ask: true }
            }
            // An answer neither brings back an actor that has ended, nor reaches the next at its address.
            Content::Answer { life, .. } | Content::DoubtfulAnswer { life, .. }
                if *life != self.life =>
            {
                return None;
            }
            Content::Answer { then, answer, .. } | Content::DoubtfulAnswer { then, answer, .. } => {
                Call::Answer { from, then, answer: answer.as_ref() }
            }
            Content::Undelivered { message, why, life } => {
                let had_namesake = *life == self.life.with_namesake();
                Call::Undelivered { to: from, message, why, had_namesake }
            }
            Content::Goodbye => return None,
        })
    }
}

fn tell<'a>(from: Sender<'a>, message: &'a Message) -> Call<'a> {
    Call::Message { from, message, ask: false }
}
