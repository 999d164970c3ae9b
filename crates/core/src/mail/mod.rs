//! What travels to an actor, and from an actor to the gateways of its clients.

mod originator;
pub(crate) mod resend;
mod stamp;
pub(crate) mod standstills;
pub(crate) mod turned_away;
pub(crate) mod views;
pub(crate) mod waits;

use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use decant_wire::{Address, Binding, Delivery, Failure, Message};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

pub(crate) use self::originator::Originator;
pub(crate) use self::stamp::Stamp;
use self::views::{Carried, ViewNews, Watching};
use crate::api::game::Client;
use crate::api::trust::KeyName;
use crate::api::tuning::actors::REWIND_NUMBERS;
use crate::api::tuning::mail::OVERHEAD_BYTES;
use crate::ids::{ActorId, ClaimsMark, EffectId, Generation, Life, NodeId, SessionId, StreamId};
use crate::time::WallTime;
use crate::version::Since;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub(crate) to: ActorId,
    /// The node that sent it first, which gets the reply.
    pub(crate) via: NodeId,
    /// The generation of the route that it was sent by.
    pub(crate) generation: Generation,
    pub(crate) mail: Mail,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Mail {
    Join {
        session: SessionId,
        epoch: Epoch,
        actor: Address,
        client: Client,
        /// The key that signed the client's token.
        key: KeyName,
        attempt: Attempt,
        /// Its gateway's count of the copies of this attempt, or 0 if that may not tell it apart.
        copy: u32,
        /// The cluster's time from which its age counts, unless a node has found it too old to be admitted.
        born: Option<WallTime>,
    },
    Session(SessionId, Binding, SessionMail),
    Letter {
        to: Address,
        #[serde(with = "stamp::with_letter")]
        letter: Letter,
        /// Whether its writer has heard nothing for long, and asks which letters before it are missing.
        is_probe: bool,
        /// When this copy was made, unless a node has found it so old that it may open no stream.
        made_at: Option<WallTime>,
    },
    /// The receiver `by` has committed the stream's letters up to `upto`.
    LettersRan {
        by: ActorId,
        stream: StreamId,
        upto: u64,
    },
    EffectDone {
        effect: EffectId,
        result: Message,
        stamp: Stamp,
    },
    /// The receiver `by` lacks the stream's letters after this one: they were lost, or found no room.
    LettersWanted {
        by: ActorId,
        stream: StreamId,
        after: u64,
        /// The receiver's time. The new copies are no older, however far behind their writer's clock is.
        at: WallTime,
    },
    /// From the actor's last owner.
    Views(Box<Carried>),
}

/// A client's message or a letter, which its sender keeps until it is acknowledged.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Numbered {
    pub(crate) origin: Origin,
    pub(crate) seq: u64,
    pub(crate) weight: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Origin {
    Session(SessionId),
    Stream(StreamId),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum SessionMail {
    /// The sending node holds the client's connection now, and asks for the deliveries after
    /// `delivered`.
    Attach {
        epoch: Epoch,
        delivered: u64,
        received: u64,
        wanted: Wanted,
        /// Whether its client's presence is in doubt.
        is_in_doubt: bool,
        /// The weight that may be delivered and unconfirmed from now on.
        window: u32,
        bearer: Arc<Bearer>,
        expiry: Expiry,
        view: Option<Watching>,
    },
    Send {
        seq: u64,
        received: u64,
        ask: bool,
        message: Message,
        stamp: Stamp,
        /// Whether its client can send no more until something is acknowledged.
        is_cramped: bool,
        claims: ClaimsMark,
        has_expired_token: bool,
    },
    Received(u64),
    /// Asks whether the session exists, and wakes no sleeper for an expired token. [`News::Reattach`] says yes, and [`News::Closed`] no.
    Inquire(Expiry),
    /// The client of the holder with this epoch has dropped out, and may yet resume.
    Away(Epoch),
    /// The same, unless it has handed over or moved to a node that has yet to be heard.
    MayBeAway(Epoch),
    Leave,
    /// The holder with this epoch has ended the client's channel for good. A later holder may have another.
    Dismiss {
        epoch: Epoch,
        /// Whether a ban or a revoked key has ended it, and not its client.
        is_denied: bool,
        /// Whether the holder has ended it, because it couldn't go on.
        has_expired: Since<21, ()>,
    },
    /// The holder with this epoch has closed the channel, because the actor was halted.
    Halted(Epoch),
    /// The client's new token doesn't cover the actor. Unlike one that leaves, it still wants what is unread.
    Withdraw,
    /// The holder with this epoch has paused the client's view, or had it confirmed.
    Watching(Epoch, Watching),
    /// The client leaves if no answer or failure follows this delivery, which it has.
    Finish(u64),
    /// Answers [`News::MayForget`]: this node will send no more copies of the session's join.
    Forget,
}

impl SessionMail {
    /// The last delivery that it confirms.
    pub(crate) fn received(&self) -> Option<u64> {
        match *self {
            Self::Attach { received, .. }
            | Self::Send { received, .. }
            | Self::Finish(received)
            | Self::Received(received) => Some(received),
            _ => None,
        }
    }
}

/// What an attach would say of a channel that waits for nothing, and whose client is present.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct IdleChannel {
    pub(crate) actor: ActorId,
    pub(crate) session: SessionId,
    pub(crate) binding: Binding,
    pub(crate) epoch: Epoch,
    pub(crate) ack: u64,
    pub(crate) delivered: u64,
    pub(crate) received: u64,
    pub(crate) window: u32,
    pub(crate) has_expired_token: bool,
    /// Whether its gateway would report a silence of its client.
    pub(crate) is_watched: bool,
    pub(crate) view: Option<Watching>,
}

/// Tells a client's joins on one channel apart, and is the same for the copies of one. Later ones are greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// The epoch of its connection, and when its gateway read it.
    pub(crate) connection: u32,
    pub(crate) time: WallTime,
}

/// What may differ between the tokens that hold one session.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bearer {
    pub(crate) claims: String,
    pub(crate) mark: ClaimsMark,
    pub(crate) key: KeyName,
}

/// Whether the token behind an attach has expired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Expiry {
    Valid,
    /// It has, but a new one may be on its way, as after a handover with a pass.
    Renewable,
    Final,
}

/// How much of what a client lacks its gateway has room for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wanted {
    /// The client has fallen silent, so it is away.
    Nothing,
    /// The deliveries that fit into this many bytes.
    UpTo(u32),
    /// The same, and the first however large it is.
    OneOrUpTo(u32),
}

impl Wanted {
    /// The least that answers this. The gateway then asks for the rest.
    pub(crate) fn least(self) -> Self {
        match self {
            Self::Nothing => Self::Nothing,
            Self::UpTo(_) => Self::UpTo(0),
            Self::OneOrUpTo(_) => Self::OneOrUpTo(0),
        }
    }

    /// Whether a resend may go on after `sent` bytes, with a delivery of this weight.
    pub(crate) fn has_room(self, sent: usize, weight: usize) -> bool {
        match self {
            Self::Nothing => false,
            Self::OneOrUpTo(_) if sent == 0 => true,
            Self::UpTo(bytes) | Self::OneOrUpTo(bytes) => sent + weight <= bytes as usize,
        }
    }
}

/// Orders the holders of a session: by the client's count of its connections, then by how often
/// the newest one has moved, fallen silent, been heard again or changed its token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub(crate) connection: u32,
    pub(crate) hops: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub(crate) from: Address,
    pub(crate) stream: StreamId,
    pub(crate) seq: u64,
    /// The last letter of the stream that the receiver has acknowledged.
    pub(crate) acked: u64,
    pub(crate) content: Content,
    pub(crate) originator: Originator,
    /// The time that a salvage took its sender back to, if it was written by then.
    pub(crate) salvaged_from: Option<WallTime>,
    /// Absent from its first copy, which can't have run.
    pub(crate) repetition: Since<21, Repetition>,
    /// Whether it is the call of a player who has created too many actors on its receiver's node.
    #[serde(skip)]
    pub(crate) may_not_create: bool,
}

/// What a receiver that has lost its counters must know of a later copy of a letter.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Repetition {
    /// The letter was written no earlier than this second since 1970. As bytes, it makes no envelope larger.
    since: [u8; 4],
    /// Whether its writer has been rebuilt since, and so has forgotten any acknowledgement of it.
    pub(crate) came_with_the_image: bool,
}

impl Repetition {
    pub(crate) fn new(since: WallTime, came_with_the_image: bool) -> Self {
        Self { since: ((since.0 / 1_000_000) as u32).to_le_bytes(), came_with_the_image }
    }

    pub(crate) fn since(self) -> WallTime {
        WallTime(u64::from(u32::from_le_bytes(self.since)) * 1_000_000)
    }
}

/// A tell or an ask names its sender's life, and what comes back for it names the same.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Content {
    Tell(Message, Life),
    Ask {
        message: Message,
        then: Message,
        life: Life,
    },
    Answer {
        then: Message,
        answer: Result<Bytes, Failure>,
        life: Life,
    },
    /// A tell that didn't run, on its way back.
    Undelivered {
        message: Message,
        why: Failure,
        life: Life,
    },
    /// The stream's last letter: the receiver may forget its counter.
    Goodbye,
    /// The same as an answer, from an actor that a salvage has taken back. It may have answered already.
    DoubtfulAnswer {
        then: Message,
        answer: Result<Bytes, Failure>,
        life: Life,
    },
}

/// News from one actor for one or more sessions that the same node holds.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Dispatch {
    pub(crate) to: Vec<Receipt>,
    pub(crate) news: News,
}

impl Dispatch {
    /// The memory that it takes, roughly.
    pub(crate) fn weight(&self) -> usize {
        let body = match &self.news {
            News::Deliver(delivery) => delivery_weight(delivery),
            News::View(ViewNews::Change { body, .. }) => body.len(),
            _ => 0,
        };
        size_of::<Self>() + size_of_val(&self.to[..]) + body
    }
}

/// How far a session has come, as its actor sees it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(crate) session: SessionId,
    pub(crate) binding: Binding,
    /// The number of this delivery, or else of the last one.
    pub(crate) seq: u64,
    pub(crate) ack: u64,
    /// The number of the last delivery that is a failure, or 0 if the client is known to have that.
    pub(crate) last_failure: u64,
}

impl Receipt {
    /// One for a session that the actor refuses, after the client's message `ack`.
    pub(crate) fn of_refusal(session: SessionId, binding: Binding, ack: u64) -> Self {
        Self { session, binding, seq: 0, ack, last_failure: 0 }
    }

    /// The acknowledgement for a client that has the deliveries up to this one. It gets none from beyond
    /// a rewind, or it would take an answer for final that has been taken back. Nor does it get
    /// one ahead of a failure, or it would take a tell that has failed for a success.
    pub(crate) fn ack_after(&self, delivered: u64) -> u64 {
        let lacks_rewind = self.seq / REWIND_NUMBERS > delivered / REWIND_NUMBERS;
        if lacks_rewind || self.last_failure > delivered { 0 } else { self.ack }
    }

    /// The same for an earlier delivery, whose number no longer shows the rewinds in between.
    pub(crate) fn as_of(self, seq: u64) -> Self {
        Self { seq, ack: self.ack_after(seq), ..self }
    }

    /// The same for the failure of the message `to`. Later failures are of later tells, so they hold
    /// back only what comes after it. A client that stays behind would else get no acknowledgement.
    pub(crate) fn as_of_failure(self, seq: u64, to: u64) -> Self {
        let ack = if self.last_failure > seq { self.ack.min(to) } else { self.ack };
        Self { ack, last_failure: seq, ..self }.as_of(seq)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum News {
    /// Answers a join or an attach, with the epoch of the holder that the actor now knows, and the
    /// last of the client's messages that it has run or queued.
    Attached {
        epoch: Epoch,
        taken: u64,
        /// The number of its last delivery, unless the session is closed, and may have dropped some.
        made: Option<u64>,
        /// The last delivery that it can't send again, because the client has confirmed it.
        forgotten: u64,
        /// Whether the actor wants to be told when the client falls silent.
        watches_presence: bool,
        /// Present if it wants the client on its own node.
        seat: Since<20, ()>,
    },
    Ack,
    /// The actor has the session, but may lack mail that it has not run yet.
    Reattach,
    Deliver(Delivery),
    /// Newer messages have replaced all deliveries after this one, up to the receipt's.
    Replaced {
        after: u64,
    },
    /// The session is over, once the deliveries up to the receipt's are through.
    Closed(Failure),
    /// A join has opened no session.
    Refused {
        attempt: Attempt,
        /// If nothing remembers the refusal, the copy that it answers. A later one may be admitted.
        copy: Option<u32>,
        why: Failure,
    },
    /// The window is full, so the deliveries from the receipt's on wait for an attach.
    Blocked,
    /// The actor needs to hear no more of an end with this epoch or an older one: it knows of that, or of a newer holder.
    DisconnectNotice(Epoch),
    /// Its receipts only name the sessions.
    View(ViewNews),
    /// The actor has ignored an attach, whose expired token would give the session these claims.
    OtherClaims(ClaimsMark),
    /// A copy of this join was too old at this time of its receiver's, and was dropped.
    Late(Attempt, WallTime),
    /// This actor asks whether it may forget a closed session.
    MayForget(ActorId),
    /// This actor has long had no attach from the session's holder, which had this epoch. That node attaches,
    /// or answers [`SessionMail::MayBeAway`] if it lacks the channel.
    Missed(ActorId, Epoch),
}

impl News {
    /// What a node answers that lacks the receipt's channel, and to which actor.
    pub(crate) fn answer_if_lacking(&self, receipt: Receipt) -> Option<(ActorId, Mail)> {
        let (actor, answer) = match *self {
            Self::MayForget(actor) => (actor, SessionMail::Forget),
            Self::Missed(actor, epoch) => (actor, SessionMail::MayBeAway(epoch)),
            _ => return None,
        };
        Some((actor, Mail::Session(receipt.session, receipt.binding, answer)))
    }

    /// Whether it refuses the join whose last copy this is. One that was repeated after what it answers
    /// may yet be admitted, so its client must not be told no.
    pub(crate) fn refuses(&self, last_copy: Option<(Attempt, u32)>) -> bool {
        let Self::Refused { attempt, copy, .. } = *self else { return false };
        last_copy.is_some_and(|last| last == (attempt, copy.unwrap_or(last.1)))
    }
}

impl Envelope {
    /// A hash that is equal for every resend of a numbered message by one route. It is used to
    /// count that message's redirects.
    pub(crate) fn fingerprint(&self) -> Option<u64> {
        let Numbered { origin, seq, .. } = self.numbered()?;
        Some(FxBuildHasher.hash_one((self.to, self.generation, origin, seq)))
    }

    pub(crate) fn numbered(&self) -> Option<Numbered> {
        let (origin, seq) = match &self.mail {
            Mail::Session(id, _, SessionMail::Send { seq, .. }) => (Origin::Session(*id), *seq),
            Mail::Letter { letter, .. } => (Origin::Stream(letter.stream), letter.seq),
            _ => return None,
        };
        Some(Numbered { origin, seq, weight: self.weight() })
    }

    /// The session that it is for, and the binding that its gateway knows, if any.
    pub(crate) fn session(&self) -> Option<(SessionId, Option<Binding>)> {
        match self.mail {
            Mail::Join { session, .. } => Some((session, None)),
            Mail::Session(session, binding, _) => Some((session, Some(binding))),
            _ => None,
        }
    }

    /// Tells the gateway that sent it that its session is over, after the client's message `ack`, or that
    /// this copy of a join is refused.
    pub(crate) fn refusal(&self, ack: u64, why: Failure) -> Option<Outgoing> {
        let (session, binding) = self.session()?;
        let receipt = Receipt::of_refusal(session, binding.unwrap_or(Binding(0)), ack);
        let news = match self.mail {
            Mail::Join { attempt, copy, .. } => News::Refused { attempt, copy: Some(copy), why },
            _ => News::Closed(why),
        };
        Some(Outgoing::news(self.via, receipt, news))
    }

    pub(crate) fn weight(&self) -> usize {
        match &self.mail {
            Mail::Session(_, _, SessionMail::Send { message, .. })
            | Mail::EffectDone { result: message, .. } => message_weight(message),
            Mail::Letter { letter, .. } => letter.content.weight(),
            Mail::Views(carried) => carried.weight(),
            _ => OVERHEAD_BYTES,
        }
    }
}

impl Mail {
    /// Its actor's address, if it may create that actor.
    pub(crate) fn receiver(&self) -> Option<&Address> {
        match self {
            Self::Join { actor: address, .. } | Self::Letter { to: address, .. } => Some(address),
            _ => None,
        }
    }

    /// Whether a client has sent it, or a player has set it off.
    pub(crate) fn is_for_a_client(&self) -> bool {
        match self {
            Self::Join { .. } | Self::Session(..) | Self::Views(_) => true,
            Self::Letter { letter, .. } => letter.originator.player().is_some(),
            _ => false,
        }
    }

    /// Whether it only says which letters or deliveries have arrived.
    pub(crate) fn is_a_confirmation(&self) -> bool {
        matches!(self, Self::LettersRan { .. } | Self::Session(.., SessionMail::Received(_)))
    }

    /// Whether it says which node has a session's client now.
    pub(crate) fn names_a_holder(&self) -> bool {
        matches!(self, Self::Join { .. } | Self::Session(.., SessionMail::Attach { .. }))
    }

    /// Whether its sender sends it again until it has had its effect, so that it may be dropped.
    pub(crate) fn is_kept_by_its_sender(&self) -> bool {
        match self {
            Self::Join { .. } | Self::Session(..) | Self::Letter { .. } => true,
            // The letters come again, and are acknowledged again.
            Self::LettersRan { .. } | Self::LettersWanted { .. } => true,
            Self::EffectDone { .. } | Self::Views(_) => false,
        }
    }
}

impl Content {
    /// Whether it goes back to its sender if it can't run.
    pub(crate) fn can_go_back(&self) -> bool {
        matches!(self, Self::Tell(..) | Self::Ask { .. })
    }

    /// Whether it has come back to a sender that has ended since, and now has this life.
    pub(crate) fn is_orphan_in(&self, present: Life) -> bool {
        let own = [present, present.with_namesake()];
        matches!(self, Self::Undelivered { life, .. } if !own.contains(life))
    }

    /// Whether it must not overtake a parked letter of its sender.
    pub(crate) fn keeps_order(&self) -> bool {
        self.can_go_back() || matches!(self, Self::Answer { .. })
    }

    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Tell(message, _) | Self::Undelivered { message, .. } => message_weight(message),
            Self::Ask { message, then, .. } => message_weight(message) + then.body.len(),
            Self::Answer { then, answer, .. } | Self::DoubtfulAnswer { then, answer, .. } => {
                message_weight(then) + answer.as_ref().map_or(0, Bytes::len)
            }
            Self::Goodbye => OVERHEAD_BYTES,
        }
    }
}

/// How many bytes a message counts as, against the limits on memory.
pub(crate) fn message_weight(message: &Message) -> usize {
    OVERHEAD_BYTES + message.name.len() + message.body.len()
}

pub(crate) fn delivery_weight(delivery: &Delivery) -> usize {
    match delivery {
        Delivery::Answer { body, .. } => OVERHEAD_BYTES + body.len(),
        Delivery::Failed { why, .. } => OVERHEAD_BYTES + why.reason.len(),
        Delivery::Push(message) => message_weight(message),
        Delivery::Rewound { .. } => OVERHEAD_BYTES,
    }
}

/// An output of an actor, which may leave once the actor's last turn is committed.
#[derive(Debug, Clone)]
pub(crate) enum Outgoing {
    ToGateway(NodeId, Dispatch),
    ToActor(ActorId, Mail),
    Effect {
        actor: ActorId,
        address: Address,
        effect: EffectId,
        work: Message,
        originator: Originator,
    },
}

impl Outgoing {
    /// Whether it brings clients a delivery, or says that one was replaced.
    pub(crate) fn is_a_delivery(&self) -> bool {
        let Self::ToGateway(_, dispatch) = self else { return false };
        matches!(dispatch.news, News::Deliver(_) | News::Replaced { .. })
    }

    /// Tells a gateway that a join was refused, and that all its copies will be.
    pub(crate) fn refusal(to: NodeId, session: SessionId, attempt: Attempt, why: Failure) -> Self {
        let receipt = Receipt::of_refusal(session, Binding(0), 0);
        Self::news(to, receipt, News::Refused { attempt, copy: None, why })
    }

    pub(crate) fn news(holder: NodeId, receipt: Receipt, news: News) -> Self {
        Self::ToGateway(holder, Dispatch { to: vec![receipt], news })
    }
}
