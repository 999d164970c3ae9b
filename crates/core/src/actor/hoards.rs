//! What an actor keeps for each subject, so that its node can bound the sum.

use std::collections::BTreeMap;

use decant_wire::{Code, Failure};

use super::Actor;
use super::turn::Input;

/// The unread deliveries and deferred asks of one subject's sessions, if they are many.
#[derive(Default)]
pub(crate) struct Hoard {
    pub(crate) is_backend: bool,
    own_bytes: usize,
    /// A broadcast is kept once, however many of the sessions lack it.
    broadcast_bytes: usize,
}

impl Hoard {
    pub(crate) fn bytes(&self) -> usize {
        self.own_bytes + self.broadcast_bytes
    }
}

impl Actor {
    /// Its hoards, by their subjects. What waits for a slow node is left out if that is `excused`.
    pub(crate) fn hoards(&self, excused: bool) -> BTreeMap<&str, Hoard> {
        let (sessions, mut hoards) = (&self.runtime.sessions, BTreeMap::<_, Hoard>::new());
        for (_, session) in sessions.hoarders() {
            let hoard = hoards.entry(session.client.subject.as_str()).or_default();
            let (own, broadcast) = session.kept_bytes(&sessions.feed);
            hoard.is_backend |= session.client.backend;
            let spared = if excused { session.spared_bytes(&sessions.feed) } else { 0 };
            hoard.own_bytes += own.saturating_sub(spared.saturating_sub(broadcast));
            hoard.broadcast_bytes = hoard.broadcast_bytes.max(broadcast.saturating_sub(spared));
        }
        hoards
    }

    /// What its players' hoards come to together.
    pub(crate) fn hoarded_bytes(&self) -> usize {
        let sessions = &self.runtime.sessions;
        let of_players = sessions.hoarders().filter(|(_, it)| !it.client.backend);
        let sizes = of_players.map(|(_, it)| it.kept_bytes(&sessions.feed));
        let (own, broadcast) = sizes.fold((0, 0), |all, it| (all.0 + it.0, it.1.max(all.1)));
        own + broadcast
    }

    /// Whether a hoard may have grown since this was last asked.
    pub(crate) fn take_growth(&mut self) -> bool {
        self.runtime.sessions.take_growth()
    }

    /// Ends the sessions of a subject's hoard, before anything else runs.
    pub(crate) fn shed(&mut self, subject: &str, reason: String) {
        let why = Failure::new(Code::TooSlow, reason);
        let sessions =
            self.runtime.sessions.hoarders().filter(|(_, it)| it.client.subject == subject);
        for (session, _) in sessions {
            self.mailbox.from_within.push_front(Input::Leave { session, why: why.clone() });
        }
    }
}
