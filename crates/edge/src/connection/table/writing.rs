//! Writing a pass's output to the sockets.
//!
//! A broadcast to a large room is one write for each member, and the system calls and TLS for a
//! thousand take many milliseconds. So a pass with many shares them with its [`helpers`](super::helpers).

use std::mem;

use decant_core::ids::ConnectionId;

use super::{Table, find};
use crate::{
    EdgeEvent,
    connection::{Connection, End, Stage, Unread},
};

/// Waking another thread is worth it for this many writes.
const WRITES_PER_THREAD: usize = 24;

/// Whether the connection could be read before its write, and how that went.
type Written = (bool, Result<(), End>);

impl Table {
    pub(crate) fn report_written(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.slots, id) {
            connection.reports_written = true;
            self.want_write(id);
        }
    }

    pub(super) fn write_all(&mut self) {
        if self.helpers.are_worth(self.to_write.len(), WRITES_PER_THREAD) {
            let (ids, step) = (mem::take(&mut self.to_write), |_, it: &mut _| write(it));
            for (id, written) in self.helpers.each(&mut self.slots, ids, WRITES_PER_THREAD, step) {
                written.into_iter().for_each(|written| self.after_write(id, written));
            }
        }
        while let Some(id) = self.to_write.pop() {
            if let Some(written) = find(&mut self.slots, id).and_then(write) {
                self.after_write(id, written);
            }
        }
    }

    fn after_write(&mut self, id: ConnectionId, (could_read, result): Written) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        connection.backlog.note_write();
        self.buffers.note_output(connection);
        if let Err(end) = result {
            // The client's last messages may still be there to read, and then the end shows again.
            if matches!(end, End::Socket(_)) && connection.stage != Stage::Closing {
                (connection.full, connection.unread) = (true, Unread::End);
                return self.want_turn(id);
            }
            return self.end(id, &end);
        }
        if connection.stream.unsent_bytes() == 0
            && mem::take(&mut connection.reports_written)
            && connection.stage != Stage::Closing
        {
            self.events.push_back(EdgeEvent::Written(id));
        }
        if !could_read && connection.may_read() {
            self.want_turn(id);
        }
    }
}

fn write(connection: &mut Connection) -> Option<Written> {
    connection.awaits_write = false;
    (connection.stage != Stage::Still).then(|| (connection.may_read(), connection.write()))
}
