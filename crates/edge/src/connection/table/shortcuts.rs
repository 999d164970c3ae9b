//! The way round the line for [permits](super::room), for a large message that has come in full.
//!
//! A permit is held for as long as its client takes, so enough clients that stall hold up the line.
//! A message whose rest lies in the kernel's buffer takes no time, and needn't wait for them. TLS
//! hides how much of a message that is, so a client can still come up short, and few may.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use decant_core::{api::access::SubjectId, ids::ConnectionId};

use super::room::{Gathering, Permit};
use super::{Table, find};
use crate::connection::{Connection, Stage, Unread};
use crate::listener::RECEIVE_BUFFER_BYTES;

/// How many subjects may be on a shortcut at once, each with one connection.
const SHORTCUTS: usize = 64;
/// A shortcut stays taken for this long after its message, so that a burst can't outrun an owner that
/// runs out of room. While permits are withheld, it then stays taken while its connection is paused.
const TIME_TO_PAUSE: Duration = Duration::from_millis(500);

struct Shortcut {
    id: ConnectionId,
    subject: Option<SubjectId>,
    ended_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Shortcuts {
    /// The oldest first.
    taken: Vec<Shortcut>,
    /// The connections that wait for a permit, and whose messages seem to have come in full.
    waiting: VecDeque<ConnectionId>,
}

impl Connection {
    #[cfg(linux)]
    fn unread_bytes(&self) -> usize {
        crate::kernel::unread_bytes(&self.socket).unwrap_or(0)
    }

    #[cfg(not(linux))]
    fn unread_bytes(&self) -> usize {
        self.socket.peek(&mut vec![0; RECEIVE_BUFFER_BYTES]).unwrap_or(0)
    }

    fn seems_to_have_come_in_full(&self) -> bool {
        let most = || RECEIVE_BUFFER_BYTES.min(self.stream.input.len() + self.unread_bytes());
        self.stream.websocket.missing_bytes().is_some_and(|missing| missing <= most())
    }

    /// Whether all that was there at the start of its shortcut has been read, to no end.
    fn has_come_up_short(&self) -> bool {
        self.permit == Permit::Shortcut
            && self.gathering.bytes_left == 0
            && (self.paused || !self.backlog.has_more)
    }
}

impl Table {
    /// Looks at a connection that has begun to wait for a permit, or has had more input since.
    pub(super) fn look_for_shortcut(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.slots, id)
            && connection.permit == Permit::Awaited
            && !connection.awaits_shortcut
            && connection.seems_to_have_come_in_full()
        {
            connection.awaits_shortcut = true;
            self.shortcuts.waiting.push_back(id);
        }
    }

    /// Only one begins in a pass, since thousands of small frames take many times their size at first.
    pub(super) fn grant_shortcuts(&mut self, now: Instant) {
        self.free_shortcuts(now);
        for _ in 0..self.shortcuts.waiting.len() {
            if self.shortcuts.taken.len() == SHORTCUTS && !self.drop_one_that_came_up_short() {
                return;
            }
            let Shortcuts { taken, waiting } = &mut self.shortcuts;
            let Some(id) = waiting.pop_front() else { return };
            let Some(connection) = find(&mut self.slots, id) else { continue };
            let subject = connection.subject;
            if connection.permit != Permit::Awaited || connection.stage == Stage::Closing {
                connection.awaits_shortcut = false;
            } else if (connection.paused && connection.unread != Unread::End)
                || taken
                    .iter()
                    .any(|it| it.id == id || (subject.is_some() && it.subject == subject))
            {
                waiting.push_back(id);
            } else {
                connection.awaits_shortcut = false;
                if connection.seems_to_have_come_in_full() {
                    connection.permit = Permit::Shortcut;
                    connection.gathering = Gathering::of(connection.unread_bytes());
                    taken.push(Shortcut { id, subject, ended_at: None });
                    self.buffers.leave_line(id);
                    return self.want_turn(id);
                }
            }
        }
    }

    fn free_shortcuts(&mut self, now: Instant) {
        self.shortcuts.taken.retain_mut(|it| {
            find(&mut self.slots, it.id).is_some_and(|connection| {
                connection.permit == Permit::Shortcut
                    || now < *it.ended_at.get_or_insert(now) + TIME_TO_PAUSE
                    || (self.buffers.is_withheld && connection.paused)
            })
        });
    }

    /// An honest client comes up short only if its last few bytes are late. So none is closed until
    /// half of the shortcuts are held that way.
    fn drop_one_that_came_up_short(&mut self) -> bool {
        let is_short =
            |id: &ConnectionId| find(&mut self.slots, *id).is_some_and(|it| it.has_come_up_short());
        let short = Vec::from_iter(self.shortcuts.taken.iter().map(|it| it.id).filter(is_short));
        if short.len() < SHORTCUTS / 2 {
            return false;
        }
        self.shortcuts.taken.retain(|it| it.id != short[0]);
        self.drop_stalled(short[0]);
        true
    }
}
