//! What a node's control loop and its partitions say to each other. None of it leaves the process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use decant_wire::DoorFrame;

use super::liveness::ProbeMessage;
use super::{Round, Traffic};
use crate::api::access::{Ban, ConnectionFilter, ConnectionList};
use crate::api::door::DoorId;
use crate::api::trust::Trust;
use crate::cluster::clock::Clock;
use crate::cluster::records::MemberRecord;
use crate::cluster::routes::{Change, Route};
use crate::ids::{ActorId, AddressKey, ConnectionId, NodeId, Range, SessionId};
use crate::mail::Dispatch;
use crate::mail::resend::Silence;
use crate::queue::Chunks;
use crate::version::Version;

/// What the control loop has for one partition after a pass.
#[derive(Debug, Default)]
pub struct Instructions {
    pub(crate) list: Vec<Instruction>,
    /// For how many channels it has news.
    pub deliveries: usize,
    /// About the memory that this news takes.
    pub(crate) weight: usize,
}

/// What a partition has for the control loop after a pass. The loop sends the mail before it reads the reports.
#[derive(Debug, Default)]
pub struct Reports {
    pub(crate) partition: usize,
    pub(crate) mail: Chunks<(NodeId, Traffic)>,
    pub(crate) reports: Vec<Report>,
}

#[derive(Debug, Clone)]
pub(crate) enum Instruction {
    Dispatch(Dispatch),
    /// News for these channels was dropped, since the partition was far behind.
    Missed(BTreeSet<SessionId>),
    /// These are the routes to that range now, or the link to its owner was reset.
    Reroute(Range, Change, Vec<Route>),
    Outlook(Box<(Outlook, Clock)>),
    Tick(Box<Tick>),
    Alternatives(Arc<Alternatives>),
    Trust(Box<Trust>),
    /// This subject's ban was written, lifted, or holds again.
    Ban(String, Option<Box<Ban>>),
    Died(Vec<NodeId>),
    /// This owner has said that it is behind.
    Congested(NodeId),
    /// Mail of these sessions was dropped, and may be sent again now.
    CallBack(Vec<SessionId>),
    Digested(Round, Vec<usize>),
    /// The pool of output has room for one of its connections that wait.
    HasRoom,
    /// It needs one [`Report::Answer`] with the same number.
    Question(u64, Box<Question>),
    /// The answer to a probe, for the spare connection of this session.
    Probed(SessionId, ConnectionId, Box<DoorFrame>),
    Leave(Leave),
    Passage(ConnectionId, Passage),
    /// This door's released connections live at that node, or else have died with it.
    MoveEnded(DoorId, Option<NodeId>),
}

/// The steps of a connection that moves with its socket.
#[derive(Debug, Clone)]
pub(crate) enum Passage {
    /// It needs one [`Report::Exported`].
    Export,
    /// It goes on at the target of this door's move.
    Release(DoorId),
    Import(Bytes),
}

/// What a partition must know of its node.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Outlook {
    pub(crate) takes_clients: bool,
    /// Whether the node is cordoned, and others are not.
    pub(crate) is_leaving: bool,
    /// If the node refuses new logins, when they may try again.
    pub(crate) retry_after: Option<Duration>,
    pub(crate) has_the_time: bool,
    pub(crate) reaches_directory: bool,
    pub(crate) address_key: AddressKey,
    pub(crate) version: Version,
    pub(crate) longest_session_timeout: Duration,
}

/// A partition has no timer for its upkeep, and ticks when its node does.
#[derive(Debug, Clone, Default)]
pub(crate) struct Tick {
    /// Whether this tick leaves out the senders that wait for an answer, and else how many ticks before it did.
    pub(crate) skips_senders: bool,
    pub(crate) skipped: u32,
    /// Whether senders that wait are [noted for a call](crate::mail::waits).
    pub(crate) notes_waits: bool,
    /// How many times as patient as usual they are.
    pub(crate) stretch: u32,
    pub(crate) other_partitions: u32,
    /// The peers that answer by no way.
    pub(crate) lost: Vec<NodeId>,
    pub(crate) counts_stragglers: bool,
}

/// Where else clients can connect, if there is no load balancer.
#[derive(Debug, Default)]
pub(crate) struct Alternatives {
    /// The doors of other nodes. Only if there are none does it have the nodes that take clients.
    pub(crate) doors: Vec<DoorId>,
    pub(crate) nodes: Vec<Arc<MemberRecord>>,
}

/// What the control loop asks of its partitions.
#[derive(Debug, Clone)]
pub(crate) enum Question {
    /// Whether it has come this far.
    Reached,
    /// The same, once all channels that were due to attach at this owner have done so.
    Attached(NodeId),
    /// Whether it has written to the connection that this node's probe is about.
    Written(NodeId, ProbeMessage),
    Connections(ConnectionFilter),
}

#[derive(Debug)]
pub(crate) enum Answer {
    Yes,
    No,
    Connections(ConnectionList),
}

/// The steps by which a node gets rid of clients whose sockets can't move.
#[derive(Debug, Clone)]
pub(crate) enum Leave {
    /// All clients are to leave. Report those that have yet to be asked, and ask the slow ones again.
    All { closes_the_silent: bool },
    /// Report up to so many clients that could go to this node.
    Some(NodeId, u64),
    /// Ask a client to hand over, to this URL if there is one. One [`Report::Settled`] follows.
    Ask(ConnectionId, Option<String>),
    /// The clients that are still here may stay.
    Stay,
    /// Close those that have been silent for so long.
    CutSilent(Duration),
    /// Close up to so many.
    CutAny(usize),
}

/// Where a client is to go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Goal {
    Any,
    /// To this node, which has too few clients.
    Inviter(NodeId),
    /// To the node of this actor.
    Seat(ActorId),
}

#[derive(Debug)]
pub(crate) enum Report {
    /// It differs from the last.
    Tally(Tally),
    /// It wants the news for the session with this channel 0, or no longer.
    Claimed(SessionId),
    Unclaimed(SessionId),
    /// A door has picked this connection, whose export would have about so many bytes.
    Picked(ConnectionId, usize),
    Exported(ConnectionId, Option<Bytes>),
    /// Mail for the shard of this actor has no answer.
    Silence(ActorId, Silence),
    /// The pool of output has room for this connection of another partition.
    HasRoom(ConnectionId),
    /// It has passed on input for a real-time actor.
    RealTime,
    Answer(u64, Answer),
    /// This session's spare connection asks about the node with this name.
    Probe(SessionId, ConnectionId, String),
    /// Clients that can be asked to hand over. They `are_all` in answer to [`Leave::All`].
    Leavers {
        leavers: Vec<(ConnectionId, Goal)>,
        are_all: bool,
    },
    /// A client that was asked has left, stays, or has taken so long that it was asked again.
    Settled(ConnectionId),
    /// It has closed the connections of these subjects, for this reason.
    Cut(Vec<String>, &'static str),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Tally {
    pub(crate) connections: u64,
    /// How many of them are at a seat, and how many have one on another node.
    pub(crate) seated: u64,
    pub(crate) unseated: u64,
    /// Whether more may come.
    pub(crate) takes_clients: bool,
    /// How many subjects' clients were [ahead of their actors](crate::gateway::ahead).
    pub(crate) subjects_ahead: usize,
    pub(crate) stragglers: Option<Stragglers>,
}

/// The connections that keep a drain by handovers from ending.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Stragglers {
    pub(crate) plain: u64,
    /// Those that were asked more than once.
    pub(crate) slow: u64,
    pub(crate) silent: u64,
}
