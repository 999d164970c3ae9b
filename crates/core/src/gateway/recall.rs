//! A new connection goes back to its session's earlier tokens, for the joins and messages that were made under those.
//!
//! An earlier token gives no right that it wouldn't give in a hello. Where it can't be used, the connection's own stands
//! in for it if that has the same claims. Otherwise its messages are *void*: they never run, and end their channel unless
//! they have run before.

use serde::{Deserialize, Serialize};

use super::expiry::is_too_old;
use super::{Connection, Gateway};
use crate::api::client::{Grant, Recalled};
use crate::context::partition::Context;
use crate::ids::ConnectionId;

/// What has come of a connection's last recall, until it goes back to its own token.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Recall {
    /// The connection goes by the earlier token.
    InForce {
        own: Box<Grant>,
    },
    Void,
    /// The same, and the token is another subject's.
    Stranger,
}

impl Connection {
    /// That of its hello or its last renewal.
    pub(super) fn own_grant(&self) -> &Grant {
        if let Some(Recall::InForce { own }) = &self.recall { own } else { &self.grant }
    }
}

impl Gateway {
    pub(super) fn recall(&mut self, cx: &mut Context, id: ConnectionId, recalled: Recalled) {
        let Some(connection) = self.connections.get(&id) else { return };
        let own = connection.own_grant().clone();
        // An expired token's claims must reach no channel that a good one has opened.
        let is_usable = |cx: &Context, it: &Grant| {
            !it.has_expired(cx.now.wall)
                || (connection.channels.is_empty()
                    && it.claims != own.claims
                    && !is_too_old(cx, it))
        };
        let (grant, recall) = match recalled {
            Recalled::Own => (own, None),
            Recalled::Genuine(it) | Recalled::Unproven(it) if !it.has_subject_of(&own) => {
                (own, Some(Recall::Stranger))
            }
            Recalled::Genuine(it) if is_usable(cx, &it) && self.check_grant(cx, &it).is_ok() => {
                (it, Some(Recall::InForce { own: own.into() }))
            }
            Recalled::Genuine(it) | Recalled::Unproven(it) if it.claims == own.claims => {
                (own, None)
            }
            _ => (own, Some(Recall::Void)),
        };
        let connection = self.connections.get_mut(&id).expect("it was just found");
        connection.recall = recall;
        if connection.grant != grant {
            self.go_by(cx, id, grant);
        }
    }
}
