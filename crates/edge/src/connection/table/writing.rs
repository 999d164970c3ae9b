//! Writing a pass's output to the sockets.
//!
//! A broadcast to a large room is one write for each member, and the system calls and TLS for a
//! thousand take many milliseconds. So a pass with that many shares them among several threads.

use std::mem;

use decant_core::ids::ConnectionId;
use rayon::prelude::*;

use super::{Table, find, index};
use crate::{
    EdgeEvent,
    connection::{Connection, End, Stage, Unread},
};

/// Waking another thread is worth it for this many writes.
const WRITES_PER_THREAD: usize = 64;

/// The threads that share large writes. They are started when they are first needed.
#[derive(Default)]
pub(crate) struct Writers {
    pub(crate) count: usize,
    pool: Option<rayon::ThreadPool>,
}

/// Whether the connection could be read before its write, and how that went.
type Written = (bool, Result<(), End>);

impl Writers {
    fn pool(&mut self) -> Option<&rayon::ThreadPool> {
        if self.count > 1 && self.pool.is_none() {
            let builder = rayon::ThreadPoolBuilder::new().num_threads(self.count);
            self.pool = builder.thread_name(|number| format!("writes-{number}")).build().ok();
        }
        self.pool.as_ref()
    }
}

impl Table {
    pub(crate) fn report_written(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.slots, id) {
            connection.reports_written = true;
            self.want_write(id);
        }
    }

    pub(super) fn write_all(&mut self) {
        if self.to_write.len() >= 3 * WRITES_PER_THREAD {
            self.write_in_parallel();
        }
        while let Some(id) = self.to_write.pop() {
            if let Some(written) = find(&mut self.slots, id).and_then(write) {
                self.after_write(id, written);
            }
        }
    }

    fn write_in_parallel(&mut self) {
        let Some(pool) = self.writers.pool() else { return };
        // A closed connection's id may be listed beside that of the next one in its slot.
        self.to_write.retain(|id| self.slots[index(*id)].id == *id);
        self.to_write.sort_unstable_by_key(|id| index(*id));
        self.to_write.dedup();
        let (mut slots, mut next) = (self.slots.iter_mut(), 0);
        let connections = self.to_write.drain(..).filter_map(|id| {
            let slot = slots.nth(index(id) - mem::replace(&mut next, index(id) + 1))?;
            Some((id, slot.connection.as_mut()?))
        });
        let connections =
            Vec::from_iter(connections).into_par_iter().with_min_len(WRITES_PER_THREAD / 2);
        let written = connections.filter_map(|(id, connection)| Some((id, write(connection)?)));
        for (id, written) in pool.install(|| written.collect::<Vec<_>>()) {
            self.after_write(id, written);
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
