//! Writing a pass's output to the sockets.

use std::mem;

use decant_core::ids::ConnectionId;

use super::{Table, find};
use crate::{
    EdgeEvent, Kind,
    connection::{End, Stage, Unread},
    tls::Way,
};

impl Table {
    pub(crate) fn report_written(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.slots, id) {
            connection.reports_written = true;
            self.want_write(id);
        }
    }

    pub(crate) fn broadcast(
        &mut self,
        id: ConnectionId,
        kind: Kind,
        payload: &[u8],
        may_ping: bool,
    ) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        connection.send(kind, payload, may_ping);
        self.buffers.note_output(connection);
        if !mem::replace(&mut connection.awaits_broadcast, true) {
            self.audience.push_back(id);
        }
        self.bound_output();
    }

    pub(crate) fn has_audience(&self) -> bool {
        !self.audience.is_empty()
    }

    pub(crate) fn write_to_next_listener(&mut self) -> bool {
        let Some(id) = self.audience.pop_front() else { return false };
        self.prefetch_key(self.audience.front().copied());
        find(&mut self.slots, id).into_iter().for_each(|it| it.awaits_broadcast = false);
        self.write(id);
        true
    }

    /// The next connection's key comes from memory during this one's system call.
    fn prefetch_key(&mut self, next: Option<ConnectionId>) {
        let next = next.and_then(|next| find(&mut self.slots, next));
        next.and_then(|it| it.stream.tls.as_ref()).inspect(|it| it.prefetch_key(Way::Outgoing));
    }

    pub(super) fn write_all(&mut self) {
        let mut ids = mem::take(&mut self.to_write);
        for (place, &id) in ids.iter().enumerate() {
            self.prefetch_key(ids.get(place + 1).copied());
            self.write(id);
        }
        ids.clear();
        ids.append(&mut self.to_write);
        self.to_write = ids;
    }

    fn write(&mut self, id: ConnectionId) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        connection.awaits_write = false;
        if connection.stage == Stage::Still {
            return;
        }
        if connection.stream.unsent_bytes() > 0 {
            connection.keepalive.wrote_at = self.last_flush;
        }
        let (could_read, result) = (connection.may_read(), connection.write());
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
