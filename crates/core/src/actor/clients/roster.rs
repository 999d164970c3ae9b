//! The open sessions as a handler sees them: those of which its hooks have been told.

use std::collections::BTreeMap;

use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::turns::turn::TurnRecord;
use crate::api::client::Presence;
use crate::api::game::{Call, OpenSession, Roster, Sender};

/// The roster during one call. The runtime state shows neither that call nor the earlier turns of its group.
pub(in crate::actor) struct RosterAt<'a> {
    pub(in crate::actor) runtime: &'a RuntimeState,
    pub(in crate::actor) group: &'a [TurnRecord],
    pub(in crate::actor) call: Call<'a>,
}

impl Roster for RosterAt<'_> {
    fn list(&self) -> Vec<OpenSession<'_>> {
        let Self { runtime, group, call } = *self;
        let known = runtime.sessions.all.current().iter().filter(|_| runtime.started);
        let known = known.filter_map(|(id, it)| Some((*id, (&it.client, it.belief()?))));
        let mut all = BTreeMap::from_iter(known);
        let earlier = group.iter().filter_map(|turn| runtime.call_for(&turn.input));
        for call in earlier.chain([call]) {
            match call {
                // The message that creates an actor stands for its sender's join.
                Call::Message { from: Sender::Session(session, client), .. }
                    if !runtime.started =>
                {
                    all.insert(session, (client, Presence::Present))
                }
                Call::Join { session, client }
                | Call::Back { session, client }
                | Call::Heard { session, client } => {
                    all.insert(session, (client, Presence::Present))
                }
                Call::Doubt { session, client } => all.insert(session, (client, Presence::InDoubt)),
                Call::Away { session, client } => all.insert(session, (client, Presence::Away)),
                // A parked one may be of an earlier session with the same id.
                Call::Leave { session, client, .. } => {
                    let is_this = all.get(&session).is_some_and(|it| std::ptr::eq(it.0, client));
                    is_this.then(|| all.remove(&session)).flatten()
                }
                _ => None,
            };
        }
        all.into_iter()
            .map(|(id, (client, presence))| OpenSession { id, client, presence })
            .collect()
    }
}
