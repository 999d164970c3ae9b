//! Telling the actors that want to know when their client falls silent, and when it is back.
//!
//! The driver does the listening, because only it knows whether a socket is being read. The news
//! travels in the channel's attaches, so it is repeated until it arrives, and again for each new
//! owner of the actor.

use decant_wire::Channel;

use super::channel::Presence;
use super::{Connection, Shared};
use crate::api::client::ClientAction;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::ConnectionId;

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
        state.presence = Presence::Present;
        match self.silence {
            None => {
                (self.silence, self.silent_since) = (Some(false), None);
                cx.act(Action::Client(id, ClientAction::Watch { is_silent: false }));
            }
            Some(true) => self.note_silence(cx, id, shared, true),
            Some(false) => {}
        }
    }

    pub(super) fn unwatch_if_needless(&mut self, cx: &mut Context, id: ConnectionId) {
        if self.channels.values().all(|it| it.presence == Presence::Ignored) {
            self.silence = None;
            if !self.is_watched {
                self.silent_since = None;
                cx.act(Action::Client(id, ClientAction::Unwatch));
            }
        }
    }

    pub(super) fn note_silence(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        shared: &mut Shared,
        is_silent: bool,
    ) {
        self.silent_since = is_silent.then_some(cx.now.instant);
        let Some(silence) = &mut self.silence else { return };
        *silence = is_silent;
        // A new epoch, so that a late copy of the news before can't undo this.
        self.epoch.hops += 1;
        let channels: Vec<_> = self.channels.keys().copied().collect();
        for state in self.channels.values_mut().filter(|it| it.presence != Presence::Ignored) {
            state.presence = if is_silent { Presence::Silent } else { Presence::Present };
        }
        channels.into_iter().for_each(|channel| self.resend(cx, id, channel, &mut shared.watched));
    }
}
