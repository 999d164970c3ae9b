//! Whether an actor has cause to take a client for away.
//!
//! Something must have befallen that very client, or a machine that has had one of its sockets. And
//! the excuse is spent once the actor has acknowledged a message that was sent afterwards.

use decant_core::ids::SessionId;
use decant_wire::{Address, Code};

use super::{Host, World};
use crate::agenda::Micros;
use crate::check::{ChannelLog, History, Input, Record};

/// A copy of such a join may still be admitted, and that session then has no client, and so no message.
fn is_expired_join(channel: &ChannelLog) -> bool {
    channel.closed == Some(Code::Expired) && channel.acknowledged == 0 && channel.heard.is_empty()
}

impl World {
    pub(super) fn note_unheard(&mut self, hosts: [Host; 2], until: Micros) {
        for host in hosts {
            self.machines[host].unheard_until = self.machines[host].unheard_until.max(until);
        }
    }

    /// A plain client doesn't know its session, so any that no library has may be its.
    pub(super) fn may_seem_away(
        &self,
        history: &History,
        actor: &Address,
        session: SessionId,
    ) -> bool {
        let channels = self.players.logs.iter().filter(|it| it.actor == *actor);
        let named =
            Some(session).filter(|_| channels.clone().any(|it| it.session == Some(session)));
        let has_sent = |turn: &Record| matches!(turn.input, Input::Client { session: it, .. } if it == session);
        channels.filter(|it| it.session == named).any(|it| {
            self.has_an_excuse(it) || (is_expired_join(it) && !history.any_turn(has_sent))
        })
    }

    fn has_an_excuse(&self, &ChannelLog { player, present_at, .. }: &ChannelLog) -> bool {
        let was_unheard = |host: Host| {
            let machine = &self.machines[host];
            machine.unheard_until.max(machine.paused_until) >= present_at
                || self.node_on(host).is_some_and(|node| self.directory.has_deposed(node))
        };
        let mut sockets = self.sockets.iter().filter(|it| self.flows[it.flow].player == player);
        self.players.was_troubled_since(player, present_at)
            || (self.has_closed_clients && self.players.was_cut(player))
            || sockets.any(|socket| was_unheard(socket.host))
    }
}
