//! When a node takes clients, and when it asks them to go elsewhere.

use decant_wire::{Code, Failure};

use super::Node;
use crate::api::client::ClientEvent;
use crate::gateway;
use crate::ids::ConnectionId;

/// How many clients a drain asks in a tick, so that their handshakes don't come at once.
const HANDOVERS_PER_TICK: usize = 200;

impl Node {
    pub(super) fn handle_client(&mut self, id: ConnectionId, event: ClientEvent) {
        let takes_clients = self.membership.is_joined() && (!self.cx.cordoned || self.has_work());
        if matches!(event, ClientEvent::Opened { .. }) && !takes_clients {
            let why = Failure::new(
                Code::Unavailable,
                "this node is starting or leaving; try another door",
            );
            return gateway::refuse(&mut self.cx, id, why);
        }
        self.gateway.handle(&mut self.cx, id, event);
    }

    pub(super) fn send_clients_away(&mut self) {
        let cx = &mut self.cx;
        let is_isolated = self.liveness.is_isolated(cx) && !self.log.has_lease(cx);
        let count = match is_isolated {
            // It can do nothing for them, and they can't tell, since it still answers their pings.
            true => usize::MAX,
            false if cx.cordoned && !self.doors.must_move(cx) => HANDOVERS_PER_TICK,
            false => return,
        };
        // If every node drains, clients have nowhere better to go, and one may yet join.
        if cx.view.active().any(|member| member.id() != cx.me.id) {
            self.gateway.hand_over(cx, count);
        }
    }
}
