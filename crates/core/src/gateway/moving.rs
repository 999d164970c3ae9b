//! Connections that leave or arrive with their sockets.
//!
//! An exported or imported connection is *parked* until its own driver says that its socket is awake. So no frame
//! meets a gateway that lacks the connection, and nothing is written to a socket that is frozen. What comes for
//! it meanwhile is dropped, and asked for again by whoever takes it in.

use std::collections::BTreeMap;

use bytes::Bytes;
use decant_wire::{Code, DoorFrame, Failure};
use rustc_hash::FxHashMap;

use super::{Connection, DisconnectNotices, Gateway, refuse, send};
use crate::api::client::ClientAction;
use crate::api::door::DoorId;
use crate::api::tuning::doors::BYTES_PER_CHANNEL;
use crate::context::partition::Context;
use crate::driver::Action;
use crate::encoding::{decode_from_peer, encode_for_peers};
use crate::ids::{ConnectionId, NodeId};
use crate::peer::partition::{Passage, Report};

#[derive(Default)]
pub(super) struct Moving {
    parked: FxHashMap<ConnectionId, Parked>,
    /// For each leaving door's released connections. Their actors take this node for their holder until the target attaches.
    released: BTreeMap<DoorId, DisconnectNotices>,
}

struct Parked {
    exported: Bytes,
    /// Whether it has come from another node.
    has_moved: bool,
}

impl Gateway {
    pub(super) fn note_pick(&mut self, cx: &mut Context, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.is_picked = true;
            let weight = connection.input.bytes() + connection.channels.len() * BYTES_PER_CHANNEL;
            cx.report(Report::Picked(id, weight));
        }
    }

    pub(crate) fn pass(&mut self, cx: &mut Context, id: ConnectionId, step: Passage) {
        match step {
            Passage::Export => {
                // One that has woken since its pick would never be taken in again.
                let is_picked = self.connections.get(&id).is_some_and(|it| it.is_picked);
                let exported = is_picked.then(|| self.export(cx, id)).flatten();
                if let Some(exported) = exported.clone() {
                    self.moving.parked.insert(id, Parked { exported, has_moved: false });
                    cx.act(Action::Client(id, ClientAction::Unmeter));
                }
                cx.report(Report::Exported(id, exported));
            }
            Passage::Import(exported) => {
                self.moving.parked.insert(id, Parked { exported, has_moved: true });
            }
            Passage::Release(door) => {
                if let Some(connection) = self.take_parked(cx, id) {
                    self.moving.released.entry(door).or_default().keep_for(cx, &connection);
                }
            }
        }
    }

    pub(super) fn wake(&mut self, cx: &mut Context, id: ConnectionId) {
        match self.moving.parked.remove(&id) {
            Some(Parked { exported, has_moved: true }) => self.import(cx, id, &exported),
            // It has gone nowhere, so its client hears of no move.
            Some(Parked { exported, has_moved: false }) => self.take_in(cx, id, &exported, None),
            None => _ = self.connections.entry(id).and_modify(|it| it.is_picked = false),
        }
    }

    /// Has the node name a client that a door closes, like any other that a drain closes.
    pub(super) fn name_left_behind(&self, cx: &mut Context, id: ConnectionId) {
        let parked = self.moving.parked.get(&id).and_then(|it| unpack(cx, &it.exported));
        if let Some(connection) = parked.as_ref().or(self.connections.get(&id).map(Box::as_ref)) {
            let subjects = vec![connection.grant.subject.clone()];
            cx.report(Report::Cut(subjects, "could not go on with their door"));
        }
    }

    /// Ends a parked connection whose socket has broken.
    pub(super) fn end_parked(&mut self, cx: &mut Context, id: ConnectionId) {
        if let Some(connection) = self.take_parked(cx, id) {
            self.shared.disconnect_notices.add(cx, &connection);
        }
    }

    fn take_parked(&mut self, cx: &Context, id: ConnectionId) -> Option<Connection> {
        unpack(cx, &self.moving.parked.remove(&id)?.exported)
    }

    /// Tells the actors of the door's released connections if those have died with their target, now or soon.
    pub(crate) fn end_move(&mut self, cx: &mut Context, door: DoorId, target: Option<NodeId>) {
        let Some(kept) = self.moving.released.remove(&door) else { return };
        match target {
            Some(target) => self.shared.disconnect_notices.keep_after_move(cx, target, kept),
            None => self.shared.disconnect_notices.add_kept(cx, kept),
        }
    }

    pub(super) fn export(&mut self, cx: &Context, id: ConnectionId) -> Option<Bytes> {
        let (mut connection, mut bytes) = (self.remove(id)?, Vec::new());
        connection.note_time_to_leave(cx);
        connection.drop_repeated_claims();
        connection.ages_of_joins().for_each(|age| age.count(cx, false));
        encode_for_peers(&mut bytes, cx.outlook.version, &connection);
        Some(bytes.into())
    }

    pub(super) fn import(&mut self, cx: &mut Context, id: ConnectionId, exported: &[u8]) {
        let moved = DoorFrame::Moved { node: cx.me.name.clone() };
        self.take_in(cx, id, exported, Some(moved));
    }

    /// The driver starts out reading from the connection.
    fn take_in(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        exported: &[u8],
        news: Option<DoorFrame>,
    ) {
        let Some(mut connection) = unpack(cx, exported) else {
            return refuse(
                cx,
                id,
                Failure::new(Code::Unavailable, "the connection's state was lost"),
            );
        };
        connection.epoch.hops += 1;
        if self.insert(cx, id, connection)
            && let Some(connection) = self.connections.get_mut(&id)
        {
            news.into_iter().for_each(|frame| send(cx, id, frame));
            cx.act(Action::Client(id, ClientAction::Meter(connection.grant.payer())));
            connection.settle_in(cx, id, &mut self.shared);
            // Its grant may have been withdrawn while the connection was on its way.
            self.review(cx, id);
        }
    }
}

fn unpack(cx: &Context, exported: &[u8]) -> Option<Connection> {
    let mut connection = decode_from_peer::<Connection>(exported).ok()?;
    connection.restore_repeated_claims();
    connection.ages_of_joins().for_each(|age| age.counted_at = cx.now.instant);
    Some(Connection { may_leave_until: cx.after(connection.may_leave_for), ..connection })
}
