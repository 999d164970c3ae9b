//! Tells a client why its connection is silent, when it asks over another one.
//!
//! A client can't tell a dead node from a slow one, or from a broken path. The cluster can. If the
//! connection's node is a live member, it is asked to write to the connection, and the client is told
//! once it has. So a slow node is simply late with both, and loses no client. Nothing is kept
//! here, since the client asks again.

use decant_wire::DoorFrame;

use super::{Gateway, send};
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId};
use crate::peer::Traffic;
use crate::peer::liveness::ProbeMessage;

impl Gateway {
    pub(super) fn probe(&mut self, cx: &mut Context, spare: ConnectionId, name: &str) {
        let Some(connection) = self.connections.get(&spare) else { return };
        if !connection.pay_for_probe(cx, &mut self.shared.credit) {
            return send(cx, spare, DoorFrame::Pong);
        }
        let session = connection.session;
        let holder = cx.view.live_id(name);
        if let Some(holder) = holder {
            cx.send(holder, Traffic::Probe(ProbeMessage::Write { session, spare }));
        }
        let answer = match holder {
            // Without the directory nobody is declared dead, so the client has to go by what it hears.
            _ if !cx.view.reachable => DoorFrame::Alive,
            Some(_) => DoorFrame::Pong,
            None => DoorFrame::Gone,
        };
        send(cx, spare, answer);
    }

    /// While `moves_sockets`, a connection that isn't here may be on its way to another node.
    pub(crate) fn handle_probe(
        &self,
        cx: &mut Context,
        from: NodeId,
        message: ProbeMessage,
        moves_sockets: bool,
    ) {
        match message {
            ProbeMessage::Write { session, spare } => {
                let is_spare = |id: &ConnectionId| (from, *id) == (cx.me.id, spare);
                match self.by_session.get(&session).copied().filter(|id| !is_spare(id)) {
                    Some(silent) => send(cx, silent, DoorFrame::Pong),
                    None if moves_sockets => return,
                    None => {}
                }
                cx.send(from, Traffic::Probe(ProbeMessage::Written { session, spare }));
            }
            ProbeMessage::Written { session, spare } => {
                if self.connections.get(&spare).is_some_and(|it| it.session == session) {
                    send(cx, spare, DoorFrame::Alive);
                }
            }
        }
    }
}
