//! Giving connections their turns to read. A pass with many handshakes shares them with its [`helpers`](super::helpers).

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use bytes::Bytes;
use decant_core::ids::ConnectionId;

use super::{Table, find, room::Permit};
use crate::{
    EdgeEvent, Kind,
    connection::{Connection, End, Reader, STRANGER_READ_BYTES, Stage},
};

/// The longest that the players' turns of a pass take together. When each has a backlog, a pass would
/// otherwise last long enough for peers to give the node up.
const PLAYER_TIME: Duration = Duration::from_millis(5);
/// Waking another thread is worth it for this many turns of newcomers.
const NEWCOMERS_PER_THREAD: usize = 4;
/// An event for each pong would cost more than the pong.
const CHATTER_PER_EVENT: u16 = 64;

/// What the table must know of a connection's turn.
struct Turn {
    /// Whether there is more to do.
    outcome: Result<bool, End>,
    has_returned_permit: bool,
    is_newly_named: bool,
}

impl Connection {
    fn read_on(
        &mut self,
        id: ConnectionId,
        (reader, buffer): (&Reader, &mut [u8]),
        events: &mut VecDeque<EdgeEvent>,
    ) -> Turn {
        let (tag, origin, had_permit) = (self.tag, self.origin, self.permit == Permit::Held);
        let outcome = self.take_turn(reader, buffer, |kind: Kind, payload: Bytes| {
            events.push_back(EdgeEvent::Message { connection: id, tag, kind, payload });
        });
        if self.chatter >= CHATTER_PER_EVENT {
            events.push_back(EdgeEvent::Chatter(id, mem::take(&mut self.chatter).into()));
        }
        self.backlog.note_turn(matches!(outcome, Ok(true)));
        if matches!(self.permit, Permit::None | Permit::Awaited) {
            self.stream.compact();
        }
        Turn {
            outcome,
            has_returned_permit: had_permit && self.permit != Permit::Held,
            is_newly_named: tag == 0 && self.origin != origin,
        }
    }
}

impl Table {
    /// Lets the next connections read. Returns false when none is left for this pass.
    pub(crate) fn give_turn(&mut self) -> bool {
        if self.turns_left > 0
            && let Some(id) = self.players.pop_front()
        {
            let now = Instant::now();
            let has_time = now < *self.turns_end.get_or_insert(now + PLAYER_TIME);
            self.read(id);
            self.turns_left = if has_time { self.turns_left - 1 } else { 0 };
        } else if !self.newcomer_time_left.is_zero() && !self.newcomers.is_empty() {
            let start = Instant::now();
            let count = self.newcomers.len().min(self.helpers.threads * NEWCOMERS_PER_THREAD);
            let is_shared = self.helpers.are_worth(count, NEWCOMERS_PER_THREAD)
                && self.read_together(count) > 0;
            if !is_shared && let Some(id) = self.newcomers.pop_front() {
                self.read(id);
            }
            self.newcomer_time_left = self.newcomer_time_left.saturating_sub(start.elapsed());
        } else {
            return false;
        }
        true
    }

    pub(crate) fn end_turns(&mut self) {
        self.turns_left = 0;
    }

    fn read(&mut self, id: ConnectionId) {
        if self.begin_turn(id)
            && let Some(connection) = find(&mut self.slots, id)
        {
            let turn =
                connection.read_on(id, (&self.reader, &mut self.read_buffer), &mut self.events);
            self.end_turn(id, turn);
        }
    }

    /// Gives turns to those of the first `count` newcomers that can bring only a little, and says how many they
    /// were. The others keep their places.
    fn read_together(&mut self, count: usize) -> usize {
        let first = Vec::from_iter(self.newcomers.drain(..count));
        let is_light = |id: &_| {
            find(&mut self.slots, *id).is_some_and(|it| it.stage == Stage::Live && it.tag == 0)
        };
        let (mut light, others): (Vec<_>, Vec<_>) = first.into_iter().partition(is_light);
        others.into_iter().rev().for_each(|id| self.newcomers.push_front(id));
        let turns = light.len();
        light.retain(|id| self.begin_turn(*id));
        let step = |id, connection: &mut Connection| {
            let mut events = VecDeque::new();
            let buffer = &mut [0; STRANGER_READ_BYTES];
            let turn = connection.read_on(id, (&self.reader, buffer), &mut events);
            if turn.outcome.is_ok() {
                // The answer stays in the output if this fails, and the table's own write then ends the connection.
                let _ = connection.write();
            }
            (turn, events)
        };
        for (id, (turn, events)) in
            self.helpers.each(&mut self.slots, light, NEWCOMERS_PER_THREAD, step)
        {
            // The end of an earlier turn may have evicted it.
            if find(&mut self.slots, id).is_some() {
                self.events.extend(events);
                self.end_turn(id, turn);
            }
        }
        turns
    }

    /// Says whether the connection may read.
    fn begin_turn(&mut self, id: ConnectionId) -> bool {
        let Some(connection) = find(&mut self.slots, id) else { return false };
        connection.awaits_turn = false;
        // The owner has no room for what it has left to say, and would only drop that at the end.
        if connection.is_paused_for_good() && self.buffers.is_withheld {
            self.end(id, &End::Hangup);
        } else if connection.may_read() {
            return true;
        } else {
            self.note_if_gone(id);
            self.expect_backlog(self.last_flush);
        }
        false
    }

    fn end_turn(&mut self, id: ConnectionId, turn: Turn) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        connection.keepalive.read_at = self.last_flush;
        if turn.has_returned_permit {
            self.buffers.give_back(id);
        }
        let awaits_permit = connection.permit == Permit::Awaited && connection.stage == Stage::Live;
        if connection.stream.unsent_bytes() > 0 {
            self.want_write(id);
        }
        if awaits_permit {
            self.await_permit(id);
        }
        if turn.is_newly_named {
            self.count_stranger(id);
        }
        match turn.outcome {
            Ok(true) => self.unfinished.push(id),
            Ok(false) => {}
            Err(end) => self.end(id, &end),
        }
    }
}
