//! Calls back the senders that were [turned away](crate::mail::turned_away), and keeps those that links have.

use std::collections::BTreeMap;

use crate::api::link_credit::Room;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::{NodeId, SessionId};
use crate::mail::Mail;
use crate::mail::turned_away::{Callback, Sender, TurnedAway};
use crate::peer::{Announcement, PeerMessage, Traffic};

pub(crate) fn send(cx: &mut Context, calls: Vec<Callback>) {
    if calls.is_empty() {
        return;
    }
    // A host knows too few routes.
    cx.at_node(move |cx| {
        let mut sessions = BTreeMap::<NodeId, Vec<SessionId>>::new();
        for Callback { actor: by, sender, after, .. } in calls {
            match sender {
                Sender::Writer(writer, stream) => {
                    cx.post(writer, Mail::LettersWanted { by, stream, after, at: cx.clock.time() })
                }
                Sender::Gateway(node, session) => sessions.entry(node).or_default().push(session),
            }
        }
        let Some(gate) = cx.view.version().gate() else { return };
        for (node, sessions) in sessions {
            cx.send(node, Traffic::Announcement(Announcement::HasRoom(gate, sessions)));
        }
    });
}

/// The links that have dropped mail. A link has one room for letters and another for clients' mail.
#[derive(Default)]
pub(crate) struct FullLinks(BTreeMap<NodeId, Lines>);

#[derive(Default)]
struct Lines {
    letters: TurnedAway,
    from_clients: TurnedAway,
}

impl FullLinks {
    pub(crate) fn turn_away(&mut self, cx: &Context, link: NodeId, message: &PeerMessage) {
        let call = message.envelope().and_then(|it| Callback::of(cx.view.address_key(), it));
        let Some(call) = call else { return };
        let places = TurnedAway::places(&cx.config, self.0.len());
        let Lines { letters, from_clients } = self.0.entry(link).or_default();
        if message.is_letter() { letters } else { from_clients }.add(call, places);
    }

    /// Those who are called take a round trip to fill the room, so it is offered only once in a tick.
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.0.retain(|_, it| !(it.letters.is_empty() && it.from_clients.is_empty()));
        self.0.keys().for_each(|link| cx.act(Action::CheckRoom(*link)));
    }

    pub(crate) fn call_back(&mut self, cx: &mut Context, link: NodeId, room: Room) {
        let Some(Lines { letters, from_clients }) = self.0.get_mut(&link) else { return };
        send(cx, letters.pop_within(room.for_letters));
        send(cx, from_clients.pop_within(room.for_clients));
    }
}
