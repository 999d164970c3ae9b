//! A game whose state has the id of its last turn, which is a hash of all that came before.
//!
//! Each turn is reported to the [`History`], and all that it sends carries its id. So the judge
//! can tell which turns the world has seen, without asking the runtime.
//!
//! No handler is deterministic, so one that wrongly runs again gives itself away. A plan may make some
//! actors real-time.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use decant_core::api::game::{Call, Game, Instance, LoadError, Output, Repeat, Sender, Turn};
use decant_core::api::tags::Find;
use decant_core::api::views::ViewKind;
use decant_core::ids::{AskId, EffectId, NodeId, SessionId, TimerId};
use decant_wire::typed::Message as _;
use decant_wire::{Address, Code, Failure, Message};
use serde::{Deserialize, Serialize};

use crate::check::{History, Input, Record, TurnId};
use crate::sight::Sight;
use crate::state::{self, State, version_of};

/// How often a repeating timer fires before its actor cancels it.
pub(crate) const REPEATS: u8 = 3;

/// The kind whose state the newer game has changed.
pub(crate) const CHANGED_KIND: &str = "room";

/// No timer is further off than this.
pub(crate) const LONG_TIMER_MS: u16 = 6000;

/// The actor that is told when another ends, so that the last turn of a life is seen.
pub(crate) fn registrar() -> Address {
    Address::new("room", "registrar").expect("the address is short")
}

/// From this number on, every fourth actor is the anchor of the next three.
pub(crate) const GROUPED: u32 = 120_000_000;

/// Every third actor is a match, which may end.
pub(crate) fn address(number: u32) -> Address {
    let kind = if number % 3 == 2 { "match" } else { "room" };
    let text = match number % 4 {
        place @ 1.. if number > GROUPED => format!("/{kind}/{number}/{}", address(number - place)),
        _ => format!("{kind}/{number}"),
    };
    text.parse().expect("the address is short")
}

pub(crate) fn may_end(actor: &Address) -> bool {
    actor.kind().ends_with("match")
}

/// These actors keep each bulky message until their next turn, so it fills their log.
fn keeps_bulk(actor: &Address) -> bool {
    actor.name().ends_with(['0', '2', '4', '6', '8'])
}

/// Which actors are real-time: one bit for each last digit of their numbers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RealTime(pub u16);

impl RealTime {
    pub(crate) fn has(self, actor: &Address) -> bool {
        let digit = actor.name().chars().last().and_then(|it| it.to_digit(10));
        digit.is_some_and(|digit| self.0 >> digit & 1 == 1)
    }
}

/// These actors watch presence, and of half of what they push only the newest matters.
fn watches_presence(actor: &Address) -> bool {
    actor.name().ends_with(['1', '2', '5', '6'])
}

/// Where a message comes from, which makes it unique.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Stamp {
    /// A client's message, by its channel's base plus its number there.
    Client(u64),
    /// A turn's output, by its position.
    Turn(TurnId, u8),
}

/// What a message makes its actor do.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Deed {
    Nothing,
    Push,
    Broadcast,
    Tell(u32, Box<Deed>),
    Ask(u32, Box<Deed>),
    Both(Box<Deed>, Box<Deed>),
    Timer {
        ms: u16,
        repeats: bool,
    },
    CancelTimer,
    Effect,
    /// Replaces the state's ballast by this many new bytes.
    Resize(u32),
    /// Does nothing, at length.
    Bulk(Bytes),
    /// Tells another actor more than the runtime lets be on its way.
    Flood(u32),
    Kick,
    End,
    Refuse,
    Panic,
    /// Never returns. It has a handler of its own, which is then quarantined.
    Hang,
    /// Panics until the game's bugs are mended.
    Bug,
    /// Only this version of the game can read it: the second has added it, or has changed it.
    OnlyIn(u32),
    /// Does the deed when a timer, a result, an answer or a returned letter comes.
    Later(Occasion, Box<Deed>),
    /// Panics, and has its sender do the deed when it comes back.
    Bounce(Box<Deed>),
    /// Leaves the answer to a client's ask to a timer, which adds so many bytes. Only stories do this.
    AnswerAfter {
        ms: u16,
        bytes: usize,
    },
    /// What that timer does.
    Answer(AskId, usize),
    /// Sets timers of over 1 GiB in all. Only stories do this.
    Hoard,
    /// Leaves a state that can't be saved. Only stories do this.
    Spoil,
    /// Leaves a state that only the newer game can read, though its kind has the same version. Only stories do this.
    Outgrow,
    /// Pushes this many bytes, or broadcasts them if no client has asked. Only stories do this.
    Shout(usize),
    /// Has its ask answered with so many bytes. Only stories do this.
    Fetch(usize),
    /// Never returns, in yet another handler. Only stories do this.
    Freeze,
    /// Starts so many effects that its host takes for queries. Only stories do this.
    Find(u16),
    /// Sets a timer that pushes this many bytes to the asker, each second. Only stories do this.
    Echo(usize),
    PushTo(SessionId, usize),
}

/// An input that an actor brings on itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Occasion {
    Timer { ms: u16, repeats: bool },
    Result,
    AnswerOf(u32),
    ReturnFrom(u32),
}

impl Deed {
    pub(crate) fn bulk() -> Self {
        Self::Bulk(Bytes::from_static(&[0; 100_000]))
    }

    pub(crate) fn fails(&self) -> bool {
        matches!(
            self,
            Self::Refuse | Self::Hoard | Self::Spoil | Self::Panic | Self::Hang | Self::Freeze
        )
    }

    /// Whether it fails even when the bugs are mended, and every node runs this version.
    pub(crate) fn never_runs_in(&self, version: u32) -> bool {
        match self {
            Self::OnlyIn(only) => *only != version,
            other => other.always_fails(),
        }
    }

    pub(crate) fn always_fails(&self) -> bool {
        matches!(self, Self::Refuse | Self::Panic | Self::Spoil | Self::Bounce(_))
    }

    pub(crate) fn may_fail(&self) -> bool {
        self.always_fails()
            || matches!(self, Self::Hang | Self::Freeze | Self::Bug | Self::OnlyIn(_))
    }
}

/// Every message and every answer of the game.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Note {
    pub(crate) stamp: Stamp,
    pub(crate) deed: Deed,
}

impl Note {
    pub(crate) fn read(body: &[u8]) -> Self {
        postcard::from_bytes(body).expect("the runtime hands on a message as it was written")
    }

    pub(crate) fn message(&self) -> Message {
        let body = postcard::to_stdvec(self).expect("a note can be encoded");
        let name = match self.deed {
            Deed::Hang => "hang",
            Deed::Freeze => "freeze",
            _ => "note",
        };
        Message { name: name.into(), body: body.into() }
    }
}

/// The game as one run of one node has it.
#[derive(Clone)]
pub(crate) struct Witness {
    pub(crate) node: NodeId,
    pub(crate) version: u32,
    /// The version of the [`CHANGED_KIND`].
    pub(crate) rooms: u32,
    pub(crate) real_time: RealTime,
    pub(crate) seats: u8,
    pub(crate) has_tags: bool,
    pub(crate) history: Arc<Mutex<History>>,
}

impl Witness {
    pub(crate) fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("the history never panics")
    }

    fn version_of_kind(&self, address: &Address) -> u32 {
        if address.kind() == CHANGED_KIND { self.rooms } else { 1 }
    }
}

/// If the plan has seats at all.
pub(crate) fn has_seats(address: &Address) -> bool {
    !address.key().ends_with(['3', '7'])
}

impl Game for Witness {
    fn is_real_time(&self, address: &Address) -> bool {
        self.real_time.has(address)
    }

    fn seats(&self, address: &Address) -> u8 {
        if has_seats(address) { self.seats } else { 0 }
    }

    fn taggings(&self) -> Vec<decant_core::api::tags::Tagging> {
        if self.has_tags { crate::queries::taggings(self.version) } else { Vec::new() }
    }

    fn view_kind(&self, address: &Address) -> Option<ViewKind> {
        let ms = if address.kind() == CHANGED_KIND { 50 } else { 0 };
        Some(ViewKind::of::<Sight>(Duration::from_millis(ms)))
    }

    fn watches_presence(&self, address: &Address) -> bool {
        // An owner asks this before any turns, even those whose handlers are in quarantine.
        if self.real_time.has(address) {
            self.history().excuses.note_owner(address, self.node);
        }
        watches_presence(address)
    }

    fn foreign_version(&self, address: &Address, state: &[u8]) -> Option<u32> {
        Some(version_of(state)).filter(|it| *it > self.version_of_kind(address))
    }

    fn migrates(&self, address: &Address, state: &[u8]) -> bool {
        version_of(state) < self.version_of_kind(address)
    }

    fn create(&self, address: &Address) -> Result<Box<dyn Instance>, Failure> {
        Ok(state::open(self, self.version_of_kind(address), None).expect("it reads nothing"))
    }

    fn load(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        if let Some(version) = self.foreign_version(address, state) {
            return Err(LoadError::Broken(format!("version {version} saved it")));
        } else if state.len() > self.history().expected_bytes {
            return Err(LoadError::Broken("it had only the time of a smaller state".into()));
        }
        self.history().loads += 1;
        state::open(self, self.version_of_kind(address), Some(state))
    }

    /// Only stories import. The dump's size stands for its state.
    fn import(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        self.history().loads += 1;
        state::with_ballast(self, self.version_of_kind(address), state)
    }

    fn fold(&self, state: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>, String> {
        state::fold(self, state, patches)
    }
}

/// An actor during one turn.
pub(crate) struct Actor<'a> {
    pub(crate) witness: &'a Witness,
    pub(crate) state: &'a mut State,
    /// In the newer game, its rank and how many turns that game has run.
    pub(crate) new: Option<(&'a mut u16, &'a mut u32)>,
}

impl Actor<'_> {
    pub(crate) fn turn(
        &mut self,
        call: Call<'_>,
        turn: &mut Turn<'_>,
    ) -> Result<Option<Bytes>, Failure> {
        let (input, mut deed) = read(call);
        if let Call::Answer { answer: Err(why), .. } | Call::Undelivered { why, .. } = call {
            self.witness.history().last_failure.clone_from(&why.reason);
        }
        if matches!(input, Input::Join { .. }) {
            deed = self.witness.history().deed_of_joins.clone().unwrap_or(deed);
        }
        if deed == Deed::Refuse {
            return Err(Failure::new(Code::Denied, "refused as asked"));
        }
        let is_mended = self.witness.history().is_mended;
        if let Deed::OnlyIn(version) = deed
            && version != self.witness.version
        {
            let code = if version > self.witness.version { Code::Unknown } else { Code::Malformed };
            return Err(Failure::new(code, "another version wrote it"));
        }
        if matches!(deed, Deed::Panic | Deed::Bounce(_)) || (deed == Deed::Bug && !is_mended) {
            // The damage must not outlive the panic. This way of panicking prints nothing.
            self.state.stir(TurnId(turn.random.u64(..)));
            std::panic::resume_unwind(Box::new("panicked as asked"));
        }
        let is_absence = matches!(input, Input::Away(_) | Input::Leave(_));
        if deed == Deed::Spoil || (is_absence && self.witness.history().absences_spoil) {
            self.state.is_spoiled = true;
            return Ok(None);
        }
        if deed == Deed::Hoard {
            self.state.stir(TurnId(turn.random.u64(..)));
            let message = Message { name: "hoard".into(), body: vec![0; 4 << 20].into() };
            turn.outputs.extend((0..257).map(|id| {
                let (after, message) = (Duration::from_secs(3600), message.clone());
                Output::SetTimer { id: TimerId(id), after, repeat: Repeat::Never, message }
            }));
            return Ok(None);
        }
        if matches!(deed, Deed::Hang | Deed::Freeze) && !is_mended {
            self.state.stir(TurnId(turn.random.u64(..)));
            self.witness.history().hangs = true;
            return Err(Failure::new(Code::Denied, "nobody should ever see this"));
        }
        let parent = self.state.last.map(TurnId);
        let by_input = TurnId::of(parent, &input, turn);
        let id = self.witness.history().begin(by_input, turn.address);
        self.state.stir(id);
        self.state.kept = match &deed {
            Deed::Bulk(bulk) if keeps_bulk(turn.address) => noise(bulk.len(), turn).into(),
            _ => Bytes::new(),
        };
        if let Some((rank, turns)) = &mut self.new {
            if deed == Deed::Outgrow {
                **rank = 256;
                self.witness.history().outgrown.insert(turn.address.clone());
            }
            **turns += 1;
        }
        let session = match input {
            Input::Client { session, .. } => Some(session),
            Input::Join { session, .. } if deed == Deed::Kick => Some(session),
            _ => None,
        };
        if let Input::Timer(timer) = input {
            self.count_firing(timer, turn);
        }
        self.act(&deed, id, session, turn);
        let state = (self.state.fingerprint(), self.new.is_some());
        let verdict = self.witness.history().rosters.check((parent, id), &input, turn);
        if let Err(violation) = verdict {
            self.witness.history().violation.get_or_insert(violation);
        }
        self.witness.history().ran(id, self.witness.node, Record::new(parent, input, turn, state));
        let asked = matches!(call, Call::Message { ask: true, .. });
        let deed = match deed {
            Deed::Fetch(bytes) => Deed::Bulk(vec![0; bytes].into()),
            _ => Deed::Nothing,
        };
        Ok(asked.then(|| Note { stamp: Stamp::Turn(id, 0), deed }.message().body))
    }
}

fn noise(len: usize, turn: &mut Turn<'_>) -> Vec<u8> {
    let mut bytes = vec![0; len];
    turn.random.fill(&mut bytes);
    bytes
}

fn read(call: Call<'_>) -> (Input, Deed) {
    let input = match call {
        Call::Message { from, message, ask } => {
            let Note { stamp, deed } = Note::read(&message.body);
            let input = match from {
                Sender::Session(session, _) => Input::Client { session, stamp, ask },
                Sender::Actor(from) => Input::Letter { from: from.clone(), stamp },
                Sender::Timer(timer) => Input::Timer(timer),
                Sender::Effect(effect) => Input::Effect(effect),
            };
            return (input, deed);
        }
        Call::Join { session, client } => Input::Join { session, subscribed: client.subscribed },
        Call::Admit { .. } | Call::Delete => unreachable!("a join creates any actor here"),
        Call::Leave { session, .. } => Input::Leave(session),
        Call::Away { session, .. } => Input::Away(session),
        Call::Back { session, .. } => Input::Back(session),
        Call::Doubt { session, .. } => Input::Doubt(session),
        Call::Heard { session, .. } => Input::Heard(session),
        Call::Answer { from, then, answer } => {
            let Note { stamp: to, deed } = Note::read(&then.body);
            let answer = answer.ok().map(|body| Note::read(body).stamp);
            return (Input::Answer { from: from.clone(), to, answer }, deed);
        }
        Call::Undelivered { to, message, .. } => {
            let Note { stamp, deed } = Note::read(&message.body);
            let deed = if let Deed::Bounce(deed) = deed { *deed } else { Deed::Nothing };
            return (Input::Undelivered { to: to.clone(), stamp }, deed);
        }
    };
    (input, Deed::Nothing)
}

impl Actor<'_> {
    fn count_firing(&mut self, timer: TimerId, turn: &mut Turn<'_>) {
        self.state.timers.retain_mut(|(id, left)| {
            *left -= u8::from(*id == timer.0);
            *left > 0
        });
        if self.state.timers.iter().all(|(id, _)| *id != timer.0) {
            turn.outputs.push(Output::CancelTimer(timer));
        }
    }

    fn act(&mut self, deed: &Deed, id: TurnId, session: Option<SessionId>, turn: &mut Turn<'_>) {
        let stamp = Stamp::Turn(id, turn.outputs.len() as u8);
        let version = self.witness.version;
        let note = |deed: &Deed| {
            let message = Note { stamp, deed: deed.clone() }.message();
            let is_renamed = version > 1 && *deed != Deed::Hang;
            if is_renamed { Message { name: "memo".into(), ..message } } else { message }
        };
        let output = match (deed, session) {
            (
                Deed::Tell(to, _)
                | Deed::Ask(to, _)
                | Deed::Later(Occasion::AnswerOf(to) | Occasion::ReturnFrom(to), _),
                _,
            ) if turn.backlogged.contains(&address(*to)) => {
                return self.witness.history().backlogged += 1;
            }
            (Deed::Push, Some(_)) | (Deed::Broadcast, _)
                if watches_presence(turn.address) && id.0.is_multiple_of(2) =>
            {
                let session = session.filter(|_| *deed == Deed::Push);
                Output::Newest { session, key: String::new(), message: note(&Deed::Nothing) }
            }
            (Deed::Push, Some(session)) => Output::Push { session, message: note(&Deed::Nothing) },
            (&Deed::Shout(bytes), Some(session)) => {
                Output::Push { session, message: note(&Deed::Bulk(vec![0; bytes].into())) }
            }
            (&Deed::Shout(bytes), None) => {
                Output::Broadcast(note(&Deed::Bulk(vec![0; bytes].into())))
            }
            (&Deed::Echo(bytes), _) => {
                let timer = Occasion::Timer { ms: 1000, repeats: true };
                let push = Deed::PushTo(session.expect("a client asks for it"), bytes);
                return self.act(&Deed::Later(timer, push.into()), id, session, turn);
            }
            (&Deed::PushTo(session, bytes), _) => {
                let message = note(&Deed::Bulk(vec![0; bytes].into()));
                match watches_presence(turn.address) {
                    true => Output::Newest { session: Some(session), key: String::new(), message },
                    false => Output::Push { session, message },
                }
            }
            (Deed::Kick, Some(session)) => Output::Close { session, reason: "kicked".into() },
            (Deed::Broadcast, _) => Output::Broadcast(note(&Deed::Nothing)),
            (Deed::Tell(to, deed), _) => Output::Tell { to: address(*to), message: note(deed) },
            (Deed::Ask(to, deed), _) => {
                Output::Ask { to: address(*to), message: note(deed), then: note(&Deed::Nothing) }
            }
            (Deed::Both(first, second), _) => {
                self.act(first, id, session, turn);
                return self.act(second, id, session, turn);
            }
            (&Deed::Find(count), _) => {
                let work = Message { name: Find::NAME.into(), ..note(&Deed::Nothing) };
                let find =
                    |_| Output::Effect { id: EffectId(turn.random.u128(..)), work: work.clone() };
                let finds = Vec::from_iter((0..count).map(find));
                return turn.outputs.extend(finds);
            }
            (Deed::Flood(to), _) => {
                let tell = Deed::Tell(*to, Box::new(Deed::bulk()));
                return (0..12).for_each(|_| self.act(&tell, id, session, turn));
            }
            (&Deed::Timer { ms, repeats }, _) => {
                let later = Deed::Later(Occasion::Timer { ms, repeats }, Deed::Broadcast.into());
                return self.act(&later, id, session, turn);
            }
            (Deed::Later(Occasion::Result, deed), _) => {
                Output::Effect { id: EffectId(turn.random.u128(..)), work: note(deed) }
            }
            (Deed::Later(Occasion::AnswerOf(to), deed), _) => {
                Output::Ask { to: address(*to), message: note(&Deed::Nothing), then: note(deed) }
            }
            (Deed::Later(Occasion::ReturnFrom(to), deed), _) => {
                Output::Tell { to: address(*to), message: note(&Deed::Bounce(deed.clone())) }
            }
            (&Deed::Later(Occasion::Timer { ms, repeats }, ref deed), _) => {
                let (id, after) = (TimerId(turn.random.u64(..)), Duration::from_millis(ms.into()));
                self.state.timers.push((id.0, if repeats { REPEATS } else { 1 }));
                let repeat = if repeats { Repeat::CatchingUp(after) } else { Repeat::Never };
                Output::SetTimer { id, after, repeat, message: note(deed) }
            }
            (&Deed::AnswerAfter { ms, bytes }, _) => {
                let ask = AskId(turn.random.u64(..));
                turn.outputs.push(Output::Defer { ask, patience: Duration::from_secs(60) });
                let timer = Occasion::Timer { ms, repeats: false };
                return self.act(
                    &Deed::Later(timer, Deed::Answer(ask, bytes).into()),
                    id,
                    session,
                    turn,
                );
            }
            (&Deed::Answer(ask, bytes), _) => {
                Output::Answer { ask, body: note(&Deed::Bulk(vec![0; bytes].into())).body }
            }
            (Deed::CancelTimer, _) => match self.state.timers.pop() {
                Some((id, _)) => Output::CancelTimer(TimerId(id)),
                None => return,
            },
            (Deed::Effect, _) => {
                Output::Effect { id: EffectId(turn.random.u128(..)), work: note(&Deed::Nothing) }
            }
            (Deed::Resize(bytes), _) => {
                self.state.ballast = noise(*bytes as usize, turn).into();
                return;
            }
            (Deed::End, _) if may_end(turn.address) => {
                turn.outputs.push(Output::Tell { to: registrar(), message: note(&Deed::Nothing) });
                Output::End
            }
            _ => return,
        };
        turn.outputs.push(output);
    }
}
