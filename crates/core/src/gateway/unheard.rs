//! Finds the resuming clients whose path carries nothing towards this node.
//!
//! One that hears pushes or views sees no silence, and so never [probes](super::probes). But it confirms nothing either. That
//! may also be a game that is suspended, which must keep its connection. So it is only asked to hand over.

use std::time::Duration;

use super::Gateway;
use super::rerouting::ChannelKey;
use crate::api::client::ClientAction;
use crate::api::tuning::gateway::LONGEST_DOUBT;
use crate::context::partition::Context;
use crate::driver::Action;
use crate::ids::ConnectionId;

impl Gateway {
    /// Has the connections of those channels checked that still owe a confirmation from the last such look.
    pub(super) fn look_for_the_unheard(&mut self, cx: &mut Context, channels: &[ChannelKey]) {
        for (_, id, channel) in channels {
            let Some(connection) = self.connections.get_mut(id) else { continue };
            let Some(state) = connection.channels.get_mut(channel) else { continue };
            let mirror = state.mirror.as_mut().filter(|_| !connection.plain);
            let owes_a_view = mirror.is_some_and(|it| it.is_overdue());
            let owes = state.received < std::mem::replace(&mut state.to_confirm, state.delivered);
            if (owes || owes_a_view) && !std::mem::replace(&mut connection.may_be_unheard, true) {
                cx.act(Action::Client(*id, ClientAction::CheckOutflow));
            }
        }
    }

    pub(super) fn judge_the_unheard(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        quiet_for: Duration,
    ) {
        let connection = self.connections.get_mut(&id);
        if connection.is_some_and(|it| std::mem::take(&mut it.may_be_unheard))
            && quiet_for >= LONGEST_DOUBT
        {
            let mut doors = super::other_doors(cx);
            doors.extend(doors.is_empty().then(|| cx.me.client_url.clone()));
            self.send_handover(cx, id, doors);
        }
    }
}
