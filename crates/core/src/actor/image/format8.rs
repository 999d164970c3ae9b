//! The entries and runtime states of format 8, and their conversion to today's.
//!
//! Each type here *decodes* as format 8, and *encodes* as its namesake of today, so [`recode`] converts
//! it. A field that has gone is marked `skip_serializing`. A new one is added with `skip_deserializing`,
//! and gets its default. For more than that, use `serialize_with` or `into`.
//!
//! Types that haven't changed are used as they are. A test in `formats/` fails if one of those changes;
//! then copy its old form to here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Address, Binding, Delivery, Failure, Message};
use serde::{Deserialize, Serialize};

use super::runtime_state::Effect;
use crate::actor::clients::refusals::Refusals;
use crate::actor::clients::rights::Rights;
use crate::actor::clients::session::Holder;
use crate::actor::inputs::quotas::Quotas;
use crate::actor::turns::timer::Due;
use crate::actor::turns::turn::{self, StateHash};
use crate::api::actors::ParkedAction;
use crate::api::game::Client;
use crate::api::trust::KeyName;
use crate::api::tuning::liveness::LARGE_STEP;
use crate::encoding::{Stored, encode_into, recode, recode_with, take_stored};
use crate::ids::{
    ActorId, AskId, EffectId, Generation, Life, NodeId, ParkedId, SessionId, StreamId, TimerId,
};
use crate::mail::{Attempt, Bearer, Originator};
use crate::time::WallTime;

#[derive(Deserialize)]
#[allow(clippy::large_enum_variant, reason = "an entry lives only while it is read")]
pub(crate) enum Entry<'a> {
    Turn(TurnRecord),
    State(#[serde(with = "serde_bytes")] &'a [u8]),
    Holder(SessionId, Holder),
    Aged(u16),
    Interrupted,
    Resumed(WallTime),
    RunsAhead,
    CaughtUp,
    Rewound,
    Runtime(#[serde(with = "serde_bytes")] &'a [u8]),
    Bearer(SessionId, Arc<Bearer>),
    Postponed(WallTime, Duration),
    Salvaged,
    Digest(Digest),
    LinesCleared(ParkedAction),
    RetryOrdered(Option<ParkedId>),
    Refused(SessionId, Attempt, Failure),
    Anchor(Anchor),
}

impl<'a> Entry<'a> {
    pub(crate) fn convert(self) -> postcard::Result<turn::Entry<'a>> {
        use turn::Entry as New;
        Ok(match self {
            Self::Turn(turn) if turn.replay.is_some() => New::TurnToReplay(recode(&turn)?),
            Self::Turn(turn) => New::Turn(recode(&turn)?),
            Self::State(delta) => New::Delta(delta),
            Self::Holder(session, holder) => New::Holder(session, holder),
            Self::Aged(ms) => New::Aged(ms),
            Self::Interrupted => New::Interrupted,
            Self::Resumed(time) => New::Resumed(time),
            Self::RunsAhead => New::RunsAhead,
            Self::CaughtUp => New::CaughtUp,
            Self::Rewound => New::Rewound,
            // These bytes tell their own format, and are converted when they are read.
            Self::Runtime(bytes) => New::Runtime(bytes),
            Self::Bearer(session, bearer) => New::Bearer(session, bearer),
            Self::Postponed(time, by) => New::Postponed(time, by),
            Self::Salvaged => New::Salvaged,
            Self::Digest(Digest { .. }) => New::Obsolete,
            Self::LinesCleared(action) => New::LinesCleared(action),
            Self::RetryOrdered(only) => New::RetryOrdered(only),
            Self::Refused(session, attempt, why) => New::Refused(session, attempt, why),
            // An anchor changed no due time.
            Self::Anchor(_anchor) => New::Obsolete,
        })
    }
}

/// Whether these entries leave their actor with turns to replay, if they change that.
pub(crate) fn needs_replay(mut entries: &[u8]) -> Option<bool> {
    let each = std::iter::from_fn(|| take_stored(&mut entries).ok());
    let changes = each.filter_map(|entry| match entry {
        turn::Entry::TurnToReplay(turn) => Some(!turn.ends_actor()),
        turn::Entry::Turn(turn) => turn.ends_actor().then_some(false),
        turn::Entry::Delta(_) => Some(false),
        _ => None,
    });
    changes.last()
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TurnRecord {
    time: WallTime,
    seed: [u8; 8],
    input: Input,
    result: Result<TurnResult, Failure>,
    #[serde(skip_serializing)]
    replay: Option<Setting>,
}

#[derive(Serialize, Deserialize)]
struct Setting {
    game_version: u32,
    build: [u8; 8],
    node: String,
    generation: Generation,
    backlogged: Vec<Address>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Digest {
    contents: u64,
    order: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Anchor {
    first_node: NodeId,
    began: WallTime,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RuntimeState {
    address: Address,
    started: bool,
    #[serde(skip_deserializing)]
    is_deleted_for_good: bool,
    life: Life,
    time: WallTime,
    sessions: Sessions,
    refusals: Refusals,
    letters: Letters,
    timers: BTreeMap<TimerId, Timer>,
    schedule: BTreeMap<Due, TimerId>,
    scheduled: u64,
    #[serde(skip_serializing)]
    #[expect(dead_code, reason = "it is only read past")]
    anchor: Option<Anchor>,
    effects: BTreeMap<EffectId, Effect>,
    quotas: Quotas,
    is_interrupted: bool,
    runs_ahead: bool,
    #[serde(skip_serializing, rename = "has_turns_to_replay")]
    _has_turns_to_replay: bool,
    #[serde(skip_deserializing)]
    state_hash: StateHash,
    deferred: BTreeMap<AskId, (Due, Asker)>,
    parking: Parking,
}

impl RuntimeState {
    pub(crate) fn convert(self) -> postcard::Result<crate::actor::RuntimeState> {
        let mut runtime: crate::actor::RuntimeState =
            recode_with(&self, |bytes| Stored::take_marked(bytes))?;
        runtime.has_unchecked_time = true;
        Ok(runtime)
    }
}

#[derive(Serialize, Deserialize)]
enum Asker {
    Client { session: SessionId, binding: Binding, seq: u64 },
    Actor { address: Address, then: Message, life: Life },
}

#[derive(Serialize, Deserialize)]
struct Timer {
    due: Due,
    rounding: u16,
    every: Option<Duration>,
    message: Message,
    originator: Originator,
}

#[derive(Serialize, Deserialize)]
struct TurnResult {
    handled: bool,
    answer: Option<Bytes>,
    outputs: Vec<Output>,
}

#[derive(Serialize, Deserialize)]
enum Output {
    Tell { to: Address, message: Message },
    Ask { to: Address, message: Message, then: Message },
    Push { session: SessionId, message: Message },
    Broadcast(Message),
    Newest { session: Option<SessionId>, key: String, message: Message },
    Defer { ask: AskId, patience: Duration },
    Answer { ask: AskId, body: Bytes },
    Close { session: SessionId, reason: String },
    SetTimer { id: TimerId, after: Duration, every: Option<Duration>, message: Message },
    CancelTimer(TimerId),
    Effect { id: EffectId, work: Message },
    End,
    Reply,
}

#[derive(Serialize, Deserialize)]
struct Sessions {
    feed: Feed,
    all: BTreeMap<SessionId, Session>,
}

#[derive(Serialize, Deserialize)]
struct Session {
    id: SessionId,
    client: Client,
    rights: Rights,
    binding: Binding,
    holder: Holder,
    ran: u64,
    ran_at: WallTime,
    unread: Unread,
    deferred: u32,
    closed: Option<Failure>,
    away: Option<u64>,
    silent_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Unread {
    read: Place,
    until: Option<u64>,
    own: Vec<Own>,
    own_bytes: u64,
    newest: Newest,
    last_failure: u64,
}

#[derive(Serialize, Deserialize)]
struct Place {
    seq: u64,
    cursor: u64,
}

#[derive(Serialize, Deserialize)]
struct Own {
    after: Place,
    lasting: Option<Delivery>,
}

#[derive(Serialize, Deserialize)]
struct Feed {
    end: u64,
    lasting: Vec<Lasting>,
    lasting_bytes: u64,
    newest: Newest,
}

#[derive(Serialize, Deserialize)]
struct Lasting {
    position: u64,
    bytes_before: u64,
    message: Message,
}

#[derive(Serialize, Deserialize)]
struct Newest(Option<Kept>);

#[derive(Serialize, Deserialize)]
struct Kept {
    by_number: BTreeMap<u64, (String, Message)>,
    numbers: BTreeMap<(String, String), u64>,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
enum Input {
    Join { session: SessionId, client: Client, key: KeyName, holder: Holder, attempt: Attempt },
    Send { session: SessionId, seq: u64, ask: bool, message: Message },
    Leave { session: SessionId, why: Failure },
    Away(SessionId),
    Back(SessionId),
    Letter(Letter),
    Timer(TimerId),
    EffectDone { effect: EffectId, result: Message },
    Retry(ParkedId),
    GiveUp(ParkedId),
    Discard(ParkedId),
    CloseStream(ActorId),
    Reset,
    Delete,
}

#[derive(Serialize, Deserialize)]
struct Letters {
    inlets: BTreeMap<StreamId, Inlet>,
    outlets: BTreeMap<(ActorId, StreamId), Outlet>,
    forgot_at: Option<WallTime>,
    unacked_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Inlet {
    ran: u64,
    closed_ms: Option<u64>,
    may_be_forgotten: bool,
}

#[derive(Serialize, Deserialize)]
struct Outlet {
    to: Address,
    acked: u64,
    unacked: Vec<(Content, Originator)>,
    unacked_bytes: u64,
    closed: bool,
    idle_sweeps: u32,
    skips: Vec<(u64, u64)>,
    salvaged: (u64, WallTime),
}

#[derive(Serialize, Deserialize)]
struct Letter {
    from: Address,
    stream: StreamId,
    seq: u64,
    acked: u64,
    content: Content,
    originator: Originator,
    salvaged_from: Option<WallTime>,
}

#[derive(Serialize, Deserialize)]
enum Content {
    Tell(Message, Life),
    Ask { message: Message, then: Message, life: Life },
    Answer { then: Message, answer: Result<Bytes, Failure>, life: Life },
    Undelivered { message: Message, why: Failure, life: Life },
    Goodbye,
}

#[derive(Serialize, Deserialize)]
struct Parking {
    last: ParkedId,
    inputs: BTreeMap<ParkedId, Parked>,
    lines: BTreeMap<Address, Vec<ParkedId>>,
    in_line: Vec<ParkedId>,
    line_bytes: u64,
    stranded_bytes: u64,
    stranded_from: BTreeMap<Address, u64>,
    quotas: Quotas,
    timers: BTreeMap<TimerId, ParkedId>,
    order: Option<(ParkedId, ParkedAction)>,
}

#[derive(Serialize, Deserialize)]
struct Parked {
    input: Unrun,
    originator: Originator,
    since: WallTime,
    why: Failure,
    is_ordered: bool,
}

#[derive(Serialize, Deserialize)]
enum Unrun {
    Timer { id: TimerId, message: Message, firings: u64 },
    Result { effect: EffectId, result: Message },
    Letter { from: Address, content: Content },
    Leave { session: SessionId, client: Client, why: Failure },
}

impl crate::actor::RuntimeState {
    /// Brings a time of this format into line with the cluster's, before any turn goes on from it. Otherwise one
    /// machine's former clock would take the whole cluster's along.
    pub(in crate::actor) fn check_time(&mut self, now: WallTime, entries: &mut Vec<u8>) {
        if self.has_unchecked_time {
            let lead = Some(self.time.since(now)).filter(|it| *it > LARGE_STEP).unwrap_or_default();
            encode_into(entries, &crate::actor::turns::turn::Entry::SetBack(lead));
            self.set_back(lead);
        }
    }
}
