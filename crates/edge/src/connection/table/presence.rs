//! Noticing a client that has fallen silent without closing.
//!
//! A watched connection is looked at in steps. One that has been quiet for a step gets WebSocket's
//! own ping, which every client answers unasked. So a client that keeps sending costs no packet.
//! Counting steps rather than time keeps a stall of this thread from being taken for silence.

use std::time::Instant;

use decant_core::ids::ConnectionId;

use super::{Permit, Stage, Table, find};
use crate::EdgeEvent;

/// A connection is silent after this many whole steps in which nothing came.
const STEPS_TO_SILENCE: u8 = 4;

#[derive(Debug, Default, Clone, Copy)]
pub(in crate::connection) struct Presence {
    is_watched: bool,
    is_silent: bool,
    /// How many times it has been checked since it last sent anything.
    looks: u8,
    /// Whether it is in the queue for a check.
    awaits_look: bool,
}

impl Presence {
    /// Notes that something came, and returns whether that ends a silence.
    pub(super) fn hear(&mut self) -> bool {
        self.looks = 0;
        std::mem::take(&mut self.is_silent)
    }
}

impl Table {
    pub(crate) fn watch(&mut self, id: ConnectionId, is_silent: bool) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        let awaited_look = connection.presence.awaits_look;
        connection.presence = Presence { is_watched: true, is_silent, looks: 0, awaits_look: true };
        if !awaited_look {
            self.plan_look(id, Instant::now());
        }
    }

    pub(crate) fn unwatch(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.slots, id) {
            (connection.presence.is_watched, connection.presence.is_silent) = (false, false);
        }
    }

    fn plan_look(&mut self, id: ConnectionId, now: Instant) {
        let step = self.limits.silence / STEPS_TO_SILENCE.into();
        self.presence_deadlines.push_back((now + step, id));
    }

    pub(super) fn look(&mut self, id: ConnectionId, now: Instant) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        let presence = &mut connection.presence;
        presence.awaits_look = presence.is_watched;
        if !presence.is_watched {
            return;
        }
        // The silence of a connection that isn't read, or that is moving, says nothing.
        let is_listening = connection.stage == Stage::Live
            && !connection.paused
            && !connection.awaits_turn
            && connection.permit != Permit::Awaited;
        presence.looks = if is_listening { presence.looks.saturating_add(1) } else { 0 };
        if presence.looks > STEPS_TO_SILENCE && !std::mem::replace(&mut presence.is_silent, true) {
            self.events.push_back(EdgeEvent::Silent(id));
        }
        // TCP delivers the one ping whenever the client is back.
        if presence.looks == 2 {
            connection.stream.websocket.ping();
            self.want_write(id);
        }
        self.plan_look(id, now);
    }
}
