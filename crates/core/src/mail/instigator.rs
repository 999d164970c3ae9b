//! Who has set a turn off, however it was reached.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::api::game::Client;
use crate::api::tuning::actors::INSTIGATED_STEPS;

/// The player behind an input, if there is one. What a turn starts inherits it from the turn.
///
/// It fades after a few steps. A game's clockwork is mostly wound by whoever came first, and a
/// matchmaker's tick would else make all matches that one player's, for good. What the same actor
/// goes on keeping still counts against that player, or a timer that sets itself again would be free.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Instigator(Option<(Arc<str>, u8)>);

impl Instigator {
    /// That of a client's own message, or of its coming or going.
    pub(crate) fn of(client: &Client) -> Self {
        Self((!client.backend).then(|| (client.subject.as_str().into(), 0)))
    }

    pub(crate) fn player(&self) -> Option<&str> {
        self.0.as_ref().filter(|(_, steps)| *steps <= INSTIGATED_STEPS).map(|(player, _)| &**player)
    }

    /// The same, even if it has faded.
    pub(crate) fn payer(&self) -> Option<&str> {
        self.0.as_ref().map(|(player, _)| &**player)
    }

    /// What a letter takes along.
    pub(crate) fn for_letter(&self) -> Self {
        self.player().map_or_else(Self::default, |_| self.clone())
    }

    /// That of what the turn starts.
    pub(crate) fn next(self) -> Self {
        Self(self.0.map(|(player, steps)| (player, steps.saturating_add(1))))
    }
}
