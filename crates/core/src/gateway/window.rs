//! Keeps a backlog at the clients, by telling their libraries how many messages a channel may have
//! unacknowledged.
//!
//! Every node has a pool for the messages that wait for its actors, and each gateway has an equal part
//! of it, which acknowledgements give back. A channel may take as much of that part as is still free,
//! and always one message. So a slow node narrows only the channels to its own actors, and their
//! sockets are still read.

use decant_wire::DoorFrame;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::channel::ChannelState;
use super::send;
use crate::api::tuning::credit::WIDEST_WINDOW;
use crate::api::tuning::liveness::TICK;
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId};
use crate::time::Instant;

/// What this gateway has on its way to each node.
#[derive(Default)]
pub(super) struct Owners(FxHashMap<NodeId, usize>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Window {
    /// What the client was told, unless that is the widest.
    narrowed_to: Option<u32>,
    #[serde(skip)]
    changed_at: Instant,
    #[serde(skip)]
    charged: Option<(NodeId, usize)>,
}

impl Owners {
    /// Narrows a channel's window if a message has just filled what it may take.
    pub(super) fn note_message(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        state: &mut ChannelState,
    ) {
        let allowed = self.charge(cx, state);
        if allowed <= state.unacked.len() && allowed < state.window.width() {
            announce(cx, id, state, allowed);
        }
    }

    /// Widens it after an acknowledgement, but only twofold in a tick. The client may have a backlog,
    /// which the pool shows only a round trip later.
    pub(super) fn note_ack(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        state: &mut ChannelState,
    ) {
        let (allowed, width) = (self.charge(cx, state), state.window.width());
        if width < WIDEST_WINDOW && allowed > width && cx.is_past(state.window.changed_at + TICK) {
            announce(cx, id, state, 2 * width);
        }
    }

    pub(super) fn release(&mut self, state: &mut ChannelState) {
        let Some((owner, bytes)) = state.window.charged.take() else { return };
        let used = self.0.get_mut(&owner).expect("it was charged");
        *used -= bytes;
        if *used == 0 {
            self.0.remove(&owner);
        }
    }

    /// Counts the channel's messages against their present owner. Returns how many such messages fit
    /// into what is free there.
    fn charge(&mut self, cx: &Context, state: &mut ChannelState) -> usize {
        self.release(state);
        let (tuning, count) = (&cx.config.tuning, state.unacked.len());
        if count == 0 && state.window.narrowed_to.is_none() {
            return WIDEST_WINDOW;
        }
        let Some(owner) = cx.routes.get(state.actor).map(|route| route.owner) else {
            return WIDEST_WINDOW;
        };
        let bytes = state.unacked_bytes + count * tuning.credit.message_price_bytes;
        if count > 0 {
            *self.0.entry(owner).or_default() += bytes;
            state.window.charged = Some((owner, bytes));
        }
        let (pool, least) = tuning.credit.owner_pool_bytes;
        let part = (pool / cx.view.member_count().max(1)).max(least);
        let free = part.saturating_sub(self.0.get(&owner).copied().unwrap_or(0));
        let each = bytes.checked_div(count).unwrap_or(tuning.credit.message_price_bytes).max(1);
        // Powers of two, so that a pool that fills slowly costs few frames.
        1 << (free / each).clamp(1, WIDEST_WINDOW).ilog2()
    }
}

impl ChannelState {
    pub(super) fn has_filled_its_window(&self) -> bool {
        self.unacked.len() >= self.window.width()
    }
}

impl Window {
    fn width(&self) -> usize {
        self.narrowed_to.map_or(WIDEST_WINDOW, |messages| messages as usize)
    }
}

fn announce(cx: &mut Context, id: ConnectionId, state: &mut ChannelState, width: usize) {
    state.window.changed_at = cx.now.instant;
    state.window.narrowed_to = (width < WIDEST_WINDOW).then_some(width as u32);
    send(cx, id, DoorFrame::Credit { channel: state.session.channel(), upto: 0 });
}
