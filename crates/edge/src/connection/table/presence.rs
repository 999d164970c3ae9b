//! Noticing a client that has fallen silent without closing.
//!
//! A watched connection is looked at in steps. One that has been quiet for a step gets WebSocket's
//! own ping, which every client answers unasked. So a client that keeps sending costs no packet.
//! Counting steps rather than time keeps a stall of this thread from being taken for silence.

use std::time::{Duration, Instant};

use decant_core::ids::ConnectionId;
use serde::{Deserialize, Serialize};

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
    /// When it is next checked, if it is in the queue for that.
    next_look: Option<Instant>,
    /// What it has brought from its last node, until it is watched here or sends anything.
    moved: Option<Silence>,
}

/// How far a connection's silence has come. It moves with the socket, or each move would begin it anew.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Silence {
    looks: u8,
    until_look: Duration,
}

impl Presence {
    /// Notes that something came, and returns whether that ends a silence.
    pub(super) fn hear(&mut self) -> bool {
        (self.looks, self.moved) = (0, None);
        std::mem::take(&mut self.is_silent)
    }

    pub(super) fn save(&self) -> Option<Silence> {
        let until_look = self.next_look?.saturating_duration_since(Instant::now());
        self.is_watched.then_some(Silence { looks: self.looks, until_look })
    }

    pub(super) fn restore(moved: Option<Silence>) -> Self {
        Self { moved, ..Self::default() }
    }
}

impl Table {
    pub(crate) fn watch(&mut self, id: ConnectionId, is_silent: bool) {
        let step = self.step();
        let Some(connection) = find(&mut self.slots, id) else { return };
        let Presence { next_look, moved, .. } = connection.presence;
        let Silence { looks, until_look } = moved.unwrap_or(Silence { looks: 0, until_look: step });
        connection.presence =
            Presence { is_watched: true, is_silent, looks, next_look, moved: None };
        if next_look.is_none() {
            // The packets that were held during a move need a moment to be read.
            self.plan_look(id, Instant::now() + until_look.clamp(step / 8, step));
        }
    }

    pub(crate) fn unwatch(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.slots, id) {
            (connection.presence.is_watched, connection.presence.is_silent) = (false, false);
        }
    }

    fn step(&self) -> Duration {
        self.limits.silence / STEPS_TO_SILENCE.into()
    }

    fn plan_look(&mut self, id: ConnectionId, at: Instant) {
        find(&mut self.slots, id).into_iter().for_each(|it| it.presence.next_look = Some(at));
        let place = self.presence_deadlines.partition_point(|(due, _)| *due <= at);
        self.presence_deadlines.insert(place, (at, id));
    }

    pub(super) fn look(&mut self, id: ConnectionId, now: Instant) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        // The ping waits behind a download, however well its client is.
        let Presence { looks, is_silent, .. } = connection.presence;
        if looks == STEPS_TO_SILENCE && !is_silent && connection.is_downloading() {
            // It gets two more steps, and no second ping.
            connection.presence.looks = STEPS_TO_SILENCE - 2;
        }
        let presence = &mut connection.presence;
        presence.next_look = None;
        if !presence.is_watched {
            return;
        }
        // The silence of a connection that isn't read, or that is moving, says nothing.
        let is_listening = connection.stage == Stage::Live
            && !connection.paused
            && !connection.awaits_turn
            && connection.permit != Permit::Awaited;
        presence.looks = match connection.stage {
            _ if is_listening => presence.looks.saturating_add(1),
            // What the client sends meanwhile is held, and gets a whole step to be read.
            Stage::Still => presence.looks.min(STEPS_TO_SILENCE - 1),
            _ => 0,
        };
        if presence.looks > STEPS_TO_SILENCE && !std::mem::replace(&mut presence.is_silent, true) {
            self.events.push_back(EdgeEvent::Silent(id));
        }
        // TCP delivers the one ping whenever the client is back.
        if presence.looks == 2 && is_listening {
            connection.stream.websocket.ping();
            self.want_write(id);
        }
        self.plan_look(id, now + self.step());
    }
}
