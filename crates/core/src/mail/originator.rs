//! Who has set a turn off, however it was reached.

use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use super::Stamp;
use crate::api::game::Client;
use crate::api::observed::Trace;
use crate::api::tuning::actors::INSTIGATED_STEPS;

/// The player behind an input, if there is one. What a turn starts inherits it from the turn.
///
/// It fades after a few steps. A game's clockwork is mostly wound by whoever came first, and a
/// matchmaker's tick would else make all matches that one player's, for good. What the same actor
/// goes on keeping still counts against that player, or a timer that sets itself again would be free.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "stored::Originator")]
pub(crate) struct Originator {
    /// The player, and how many steps ago it acted.
    player: Option<(Arc<str>, u8)>,
    pub(crate) stamp: Stamp,
}

mod stored {
    #[derive(serde::Deserialize)]
    pub(super) struct Originator(pub(super) Option<(std::sync::Arc<str>, u8)>);
}

impl From<stored::Originator> for Originator {
    fn from(stored: stored::Originator) -> Self {
        Self { player: stored.0, stamp: Stamp::default() }
    }
}

impl Serialize for Originator {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_newtype_struct("Originator", &self.player)
    }
}

impl Originator {
    /// That of a client's own message, or of its coming or going.
    pub(crate) fn of(client: &Client) -> Self {
        let player = (!client.backend).then(|| (client.subject.as_str().into(), 0));
        Self { player, stamp: Stamp::default() }
    }

    pub(crate) fn player(&self) -> Option<&str> {
        let recent = self.player.as_ref().filter(|(_, steps)| *steps <= INSTIGATED_STEPS);
        recent.map(|(player, _)| &**player)
    }

    /// The same, even if it has faded.
    pub(crate) fn payer(&self) -> Option<&str> {
        self.player.as_ref().map(|(player, _)| &**player)
    }

    /// What a letter takes along.
    pub(crate) fn for_letter(&self) -> Self {
        Self { player: self.player().and_then(|_| self.player.clone()), stamp: self.stamp.clone() }
    }

    /// That of what the turn starts.
    pub(crate) fn next(self) -> Self {
        let player = self.player.map(|(player, steps)| (player, steps.saturating_add(1)));
        Self { player, stamp: Stamp::of(self.stamp.trace) }
    }

    /// Has what the turn starts go on in this trace, in place of its input's.
    pub(crate) fn set_trace(&mut self, trace: Option<Trace>) {
        self.stamp.trace = trace;
    }
}
