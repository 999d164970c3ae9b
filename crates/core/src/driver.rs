//! Everything that crosses the boundary between the protocol and what drives it.
//!
//! The driver feeds [`Event`]s in and carries [`Action`]s out. It owes the protocol this:
//!
//! 1. A link delivers a prefix of what was sent on it, in order. When it is made again, both ends
//!    get [`Event::LinkUp`]. Messages for a node with no link may be dropped. The one exception is
//!    that mail may fall behind all else: see [`PeerMessage::is_mail`].
//! 2. The disk works through its requests in order, and reports `Synced` only after a real sync.
//! 3. Every directory transaction gets exactly one outcome, within a second or so.
//! 4. After [`Action::Restart`] the node is dropped, and a new one starts with a new id. It inherits
//!    a [lasting cordon](crate::Node::has_lasting_cordon).
//! 5. Instructions and reports each arrive in the order that they were made, however late. A connection belongs to the
//!    [`Partition`](crate::Partition) that its id names, and all connections of a subject to the same one.

use std::time::Duration;

use decant_wire::{Address, Message};

use crate::api::observed::Trace;
use crate::api::{
    backup, client, directory, disk, door, front, link_credit, objects, operator, trust, work,
};
use crate::ids::{ActorId, ConnectionId, EffectId, NodeId, Range};
pub use crate::jobs::{Done, Job};
pub use crate::peer::PeerMessage;
pub use crate::peer::partition::{Instructions, Reports};

/// Something that happened outside.
#[derive(Debug)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Event {
    /// A message came from another node.
    Peer { from: NodeId, message: PeerMessage },
    /// A link to this node was made, or made again. Messages before it may have been lost.
    LinkUp(NodeId),
    /// A part of a long message came from this node, which shows that it is alive.
    Receiving(NodeId),
    /// This node's machine has refused a dial, as it does when the process is gone. A driver needn't say.
    Refused(NodeId),
    /// Answers [`Action::CheckLink`]: whether this node's machine acknowledges what it is sent.
    LinkChecked { node: NodeId, is_acknowledged: bool },
    /// From now on the links to these nodes have much mail waiting, and are working it off. A driver
    /// needn't say.
    SlowLinks(Vec<NodeId>),
    /// The link to this node had no room for a letter or a client's mail.
    TurnedAway { link: NodeId, message: PeerMessage },
    /// Answers [`Action::CheckRoom`].
    RoomChecked { link: NodeId, room: link_credit::Room },
    /// The directory changed or answered.
    Directory(directory::DirectoryEvent),
    /// The disk finished something.
    Disk(disk::DiskEvent),
    /// The object store answered.
    Object(objects::RequestId, Result<objects::ObjectReply, objects::ObjectError>),
    /// The last [`Action::Export`] for this backup is durable, or has failed for this reason.
    Exported(backup::CutNumber, Result<(), String>),
    /// A worker has finished a job.
    Done(Done),
    /// A worker never will.
    Hung(work::Hung),
    /// A job is taking longer than its lane is for, and the lane has another thread in its place.
    Overdue(work::JobId),
    /// The thread that drives the node has used this much more CPU time. A driver needn't say.
    CpuUsed(Duration),
    /// It has had work and no core for this much longer. A driver needn't say.
    CoreAwaited(Duration),
    /// The links have carried this many more bytes to peers.
    BytesSent(u64),
    /// For lack of time, the driver has yet to hand in mail that came this long ago. It needn't say.
    MailPutOff(Duration),
    /// The process takes this many bytes of memory. A driver needn't say.
    Resident(u64),
    /// A client connection did something.
    Client(ConnectionId, client::ClientEvent),
    /// The control loop has these for the partition.
    Instructions(Instructions),
    /// A partition has these for the control loop.
    Reports(Reports),
    /// The node has read its credentials. Until this first comes it accepts every grant, and gives
    /// out no pass.
    Trust(trust::Trust),
    /// Since [`Action::CloseEntrance`], the clients that were still logging in have had their answer.
    EntranceClosed,
    /// A door reports.
    Door(door::Ownership, door::DoorEvent),
    /// The front's tunnel or address reports.
    Front(front::FrontEvent),
    /// An effect finished, and `result` is the message for its actor. Its body has at most
    /// [`MAX_RESULT_BYTES`](crate::api::tuning::limits::MAX_RESULT_BYTES).
    EffectDone { actor: ActorId, effect: EffectId, result: Message, trace: Option<Trace> },
    /// An operator asked for something. One [`Action::Reply`] will carry the same ticket.
    Command(operator::Ticket, operator::Command),
}

impl Event {
    /// Whether it is for a [`Partition`](crate::Partition), and not for the [`Node`](crate::Node).
    pub fn is_for_a_partition(&self) -> bool {
        matches!(self, Self::Client(..) | Self::Instructions(_))
    }
}

/// Something for the driver to do.
#[derive(Debug)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Action {
    /// Send a message to another node.
    Send { to: NodeId, message: PeerMessage },
    /// Keep a link to this node, whose peers' port is at `address`, from now on.
    Link { node: NodeId, address: String },
    /// The same, but only from the first message for that node on, which waits for the link.
    LinkWhenNeeded { node: NodeId, address: String },
    /// This node is dead: drop its link, and accept no other from it.
    Unlink(NodeId),
    /// From now on these nodes are sick, this one perhaps among them. Their links may lose packets
    /// without being congested.
    ExpectLoss(Vec<NodeId>),
    /// This node is silent or late. Say with [`Event::LinkChecked`] whether its machine acknowledges packets. A driver
    /// whose links are never cut needn't.
    CheckLink(NodeId),
    /// The link to this node has [turned mail away](Event::TurnedAway). Answer with [`Event::RoomChecked`].
    CheckRoom(NodeId),
    /// Run a transaction on the directory.
    Directory(directory::TxnId, directory::Txn),
    /// Report when the view has caught up with the directory as it is now.
    RefreshDirectory(directory::Refresh),
    /// Watch the directory, and report its changes at most once in this span; or stop watching. A node
    /// begins with a watch that gathers nothing.
    WatchDirectory(Option<Duration>),
    /// A relay has sent this. Report it like a change from the watch, unless it is old or leaves a gap.
    UpdateDirectory(directory::Update),
    /// Another node has seen this of the directory. Keep it for a recovery of that, and report nothing.
    Remember(directory::DirectoryUpdate),
    /// Use the disk.
    Disk(disk::DiskRequest),
    /// Use the object store. Exactly one [`Event::Object`] will carry the same id.
    Object(objects::RequestId, objects::ObjectRequest),
    /// Store an object in a backup.
    Export(backup::Export),
    /// Run a job on a worker.
    Work(Job),
    /// Use a client connection.
    Client(ConnectionId, client::ClientAction),
    /// Hand these to the partition with this number.
    Instruct(usize, Instructions),
    /// Hand these to the control loop.
    Report(Reports),
    /// While this is on, leave players' connections unread at the start of a large message. Pausing
    /// a connection comes only after such a message, and a thousand of them would fill a node.
    HoldLargeMessages(bool),
    /// Refuse new connections to the node's own address, so that a load balancer or a client tries
    /// another node.
    RefuseClients,
    /// The same, and [`Event::EntranceClosed`] follows, within this time if one is given.
    CloseEntrance(Option<Duration>),
    /// Accept new clients again.
    OpenEntrance,
    /// Use a door.
    Door(door::Ownership, door::DoorAction),
    /// Use the front's tunnel or address.
    Front(front::FrontAction),
    /// Start outside work, and report it with [`Event::EffectDone`]. `player` has set it off. It takes
    /// the place of an earlier start of the same effect.
    RunEffect {
        actor: ActorId,
        address: Address,
        effect: EffectId,
        work: Message,
        player: Option<String>,
        trace: Option<Trace>,
    },
    /// This node no longer has these actors, so none of their effects that it has started needs another
    /// try. Whoever runs such an actor next starts them anew, even if that is this node.
    DropEffects(Range),
    /// Answer an operator.
    Reply(operator::Ticket, Result<operator::Reply, operator::Refusal>),
    /// Tell the logs and the metrics.
    Notice(operator::Notice),
    /// The cluster has given this node up. Start again under a new id, with the same disk.
    Restart { reason: RestartReason },
    /// The node was told to stop, and nothing needs it or its disk any more. End the process.
    Exit,
}

/// Why a node starts again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is described by its message")]
pub enum RestartReason {
    #[error("its peers declared it dead")]
    DeclaredDead,
    #[error("another node took its name while it joined")]
    NameTaken,
    #[error("the cluster's version changed while it joined")]
    VersionChanged,
    #[error(
        "its log is full, and it alone lacks both the object store and the directory; \
         the other nodes will recover its actors"
    )]
    Stranded,
    #[error("all nodes stop, and its time is up; the next start needs this node's disk")]
    StopIsLate,
    #[error(
        "all nodes stop, but one has died or joined meanwhile, and only its log has its last turns; \
         the next start needs this node's disk"
    )]
    DisksAreNeeded,
}
