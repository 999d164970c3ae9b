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

    /// Whether it drains, and has no door left to take its clients along.
    pub(super) fn drains_by_handover(&self) -> bool {
        self.cx.cordoned && !self.doors.must_move(&self.cx)
    }

    pub(super) fn send_clients_away(&mut self) {
        let count = if self.liveness.is_isolated(&self.cx) && !self.log.has_lease(&self.cx) {
            // It can do nothing for them, and they can't tell, since it still answers their pings.
            usize::MAX
        } else if self.drains_by_handover() {
            HANDOVERS_PER_TICK
        } else {
            return;
        };
        let cx = &mut self.cx;
        // If every node drains, clients have nowhere better to go, and one may yet join.
        if cx.view.active().any(|member| member.id() != cx.me.id) {
            self.gateway.hand_over(cx, count);
        }
    }
}
