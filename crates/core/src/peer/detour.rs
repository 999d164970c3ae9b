//! What goes through a third node, between two that have lost only each other.

use serde::{Deserialize, Serialize};

use super::door::DoorMessage;
use super::handoff::{ToSource, ToTarget};
use super::log::{ToLeader, ToReplica};
use super::store::{GarbageMessage, ProofMessage};
use super::{Announcement, Traffic};
use crate::api::disk::Room;
use crate::api::door::Ownership;
use crate::cluster::routes::Route;
use crate::ids::{Index, MoveId, NodeId, SegmentId};
use crate::mail::{Dispatch, Envelope};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum DetourMessage {
    /// Asks for an [`Answer`](Self::Answer) over the link itself.
    Knock,
    Answer,
    /// Please send this on, over your own link to that node.
    To(NodeId, Box<Freight>),
    /// That node has sent this.
    From(NodeId, Box<Freight>),
}

/// The traffic for which no other node will do. It may be lost, and overtaken by what comes the other way.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most freight is of the largest sort")]
pub(crate) enum Freight {
    ToActor(Envelope),
    ToGateway(Dispatch),
    Redirect(Route, Option<u64>),
    Door(Ownership, DoorMessage),
    Announcement(Announcement),
    /// The sender gets no answer over its link, and asks for one this way. If it has taken a detour
    /// already, the receiver does so too.
    Knock {
        has_detour: bool,
    },
    Answer,
    /// The sender's link to the third node is new, and mail may have been lost with the old one.
    LinkUp,
    Garbage(GarbageMessage),
    Committed(NodeId, Index),
    /// These two go this way only if a log has no other replica left.
    ToReplica(ToReplica),
    ToWriter(SegmentId, ToLeader, Room),
    /// Only the questions for which an upload has had to wait, and answers. No mail waits for a verifier that isn't needed.
    Proof(ProofMessage),
    /// These two go this way only in a move that evens out shares.
    ToSource(MoveId, ToSource),
    ToTarget(MoveId, ToTarget),
}

impl Traffic {
    pub(crate) fn may_take_a_detour(&self) -> bool {
        matches!(
            self,
            Self::ToActor(_)
                | Self::ToGateway(_)
                | Self::Redirect(..)
                | Self::Door(..)
                | Self::Announcement(_)
                | Self::Garbage(_)
                | Self::Proof(ProofMessage::Look { is_repeat: true, .. } | ProofMessage::Seen(..))
                | Self::Committed(..)
        )
    }

    /// The same traffic, for a third node to send on.
    pub(crate) fn for_detour(self, to: NodeId) -> Self {
        let freight = match self {
            Self::ToActor(envelope) => Freight::ToActor(envelope),
            Self::ToGateway(dispatch) => Freight::ToGateway(dispatch),
            Self::Redirect(route, fingerprint) => Freight::Redirect(route, fingerprint),
            Self::Door(ownership, message) => Freight::Door(ownership, message),
            Self::Announcement(announcement) => Freight::Announcement(announcement),
            Self::Garbage(message) => Freight::Garbage(message),
            Self::Proof(message) => Freight::Proof(message),
            Self::Committed(writer, batch) => Freight::Committed(writer, batch),
            Self::ToReplica(message) => Freight::ToReplica(message),
            Self::ToWriter(segment, message, room) => Freight::ToWriter(segment, message, room),
            Self::ToSource(id, message) => Freight::ToSource(id, message),
            Self::ToTarget(id, message) => Freight::ToTarget(id, message),
            other => unreachable!("{other:?} takes no detour"),
        };
        freight.to(to)
    }
}

impl Freight {
    pub(crate) fn to(self, node: NodeId) -> Traffic {
        Traffic::Detour(DetourMessage::To(node, Box::new(self)))
    }
}

impl DetourMessage {
    pub(super) fn envelope(&self) -> Option<&Envelope> {
        let (Self::To(_, freight) | Self::From(_, freight)) = self else { return None };
        if let Freight::ToActor(envelope) = &**freight { Some(envelope) } else { None }
    }

    pub(super) fn dispatch(&self) -> Option<&Dispatch> {
        let (Self::To(_, freight) | Self::From(_, freight)) = self else { return None };
        if let Freight::ToGateway(dispatch) = &**freight { Some(dispatch) } else { None }
    }

    pub(super) fn is_mail(&self) -> bool {
        let (Self::To(_, freight) | Self::From(_, freight)) = self else { return false };
        super::is_mail!(Freight, **freight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::{PeerMessage, Round};

    /// An echo that overtook the mail would say that late mail is on time.
    #[test]
    fn an_echo_waits_with_the_mail_on_a_detour_too() {
        use Announcement::{Coming, Echo, Echoed, Heard};
        let round = Round(1);
        for (sent, is_mail) in [
            (Echo(round), true),
            (Echoed(round), true),
            (Heard(round), true),
            (Coming(round), false),
        ] {
            let direct = Traffic::Announcement(sent);
            let both = [direct.clone(), direct.for_detour(NodeId(2))];
            assert_eq!(both.map(|it| PeerMessage(it, Default::default()).is_mail()), [is_mail; 2]);
        }
    }
}
