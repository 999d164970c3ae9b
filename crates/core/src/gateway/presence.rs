//! Telling the actors that want to know whether their client is present, in doubt or away.
//!
//! The driver does the listening, because only it knows whether a socket is being read. The news
//! travels in the channel's attaches, so it is repeated until it arrives, and again for each new
//! owner of the actor.

use decant_wire::Channel;

use super::{Connection, Gateway, Shared};
use crate::api::client::{ClientAction, Presence};
use crate::context::partition::Context;
use crate::driver::Action;
use crate::ids::ConnectionId;
use crate::mail::{News, Receipt};

impl Gateway {
    /// Tells an actor that misses a session if this node has neither its channel nor news of its end.
    pub(super) fn answer_if_lacking(&self, cx: &mut Context, receipt: Receipt, news: &News) {
        let (News::Missed(..), Receipt { session, binding, .. }) = (news, receipt) else { return };
        let id = self.by_session.get(&session.with_channel(Channel(0)));
        let state = id.and_then(|id| self.connections[id].channels.get(&session.channel()));
        let is_here = state.is_some_and(|it| it.binding().is_none_or(|it| it == binding));
        if !is_here && !self.shared.disconnect_notices.has(session) {
            news.answer_if_lacking(receipt).into_iter().for_each(|(to, mail)| cx.post(to, mail));
        }
    }
}

impl Connection {
    /// The actor of this channel has said that it wants to know.
    pub(super) fn watch_presence(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        channel: Channel,
        shared: &mut Shared,
    ) {
        let Some(state) = self.channels.get_mut(&channel) else { return };
        state.presence = Some(Presence::Present);
        match self.presence {
            None => {
                (self.presence, self.silent_since) = (Some(Presence::Present), None);
                cx.act(Action::Client(id, ClientAction::Watch(Presence::Present)));
            }
            Some(Presence::Present) => {}
            Some(presence) => self.note_presence(cx, id, shared, presence),
        }
    }

    pub(super) fn unwatch_if_needless(&mut self, cx: &mut Context, id: ConnectionId) {
        if self.channels.values().all(|it| it.presence.is_none()) {
            self.presence = None;
            if !self.is_watched {
                self.silent_since = None;
                cx.act(Action::Client(id, ClientAction::Unwatch));
            }
        }
    }

    pub(super) fn note_presence(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        shared: &mut Shared,
        presence: Presence,
    ) {
        self.silent_since = (presence == Presence::Away).then_some(cx.now.instant);
        let Some(known) = &mut self.presence else { return };
        *known = presence;
        // A new epoch, so that a late copy of the news before can't undo this.
        self.epoch.hops += 1;
        let channels: Vec<_> = self.channels.keys().copied().collect();
        for state in self.channels.values_mut() {
            state.presence = state.presence.and(Some(presence));
        }
        channels.into_iter().for_each(|channel| self.resend(cx, id, channel, &mut shared.watched));
    }
}
