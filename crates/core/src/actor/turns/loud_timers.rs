//! Measures what players' timers deliver, which their node holds to the rate at which players may be sent anything.
//!
//! All of an actor's timers wait together, which keeps their order. One of them may be the clock of a whole room. So
//! they wait only while *every* player of that actor is over the rate, and the actor keeps its share of each one's.

use super::turn::Input;
use crate::actor::Actor;
use crate::actor::image::runtime_state::RuntimeState;
use crate::api::game::Output;
use crate::time::WallTime;

/// The bytes that players' timers have delivered.
#[derive(Default, Clone, Copy)]
pub(crate) struct Delivered {
    to_all: usize,
    to_one: usize,
}

impl Delivered {
    pub(crate) fn bytes(self) -> usize {
        self.to_all + self.to_one
    }

    /// What each of so many sessions pays. They share the pushes, whoever got those.
    pub(crate) fn for_each_of(self, sessions: usize) -> u64 {
        (self.to_all + self.to_one.div_ceil(sessions.max(1))) as u64
    }
}

impl RuntimeState {
    /// Adds what a player's timer delivers. Any timer's deliveries that reach nobody are dropped instead.
    pub(in crate::actor) fn price_firing(
        &self,
        input: &Input,
        outputs: &mut Vec<Output>,
        sum: &mut Delivered,
    ) {
        let Input::Timer(id) = input else { return };
        let is_a_players = self.timers.get(id).is_some_and(|it| it.originator.payer().is_some());
        let has_clients = self.sessions.any_open();
        outputs.retain(|output| {
            let bytes = match output {
                Output::Broadcast(_) | Output::Newest { session: None, .. } => &mut sum.to_all,
                Output::Push { .. } | Output::Newest { .. } => &mut sum.to_one,
                _ => return true,
            };
            if has_clients && is_a_players {
                *bytes += output.body_bytes();
            }
            has_clients
        });
    }
}

impl Actor {
    /// Whether a backend has a session here, or a timer is no player's.
    pub(crate) fn serves_more_than_players(&self) -> bool {
        let RuntimeState { sessions, timers, .. } = &self.runtime;
        sessions.all.current().values().any(|it| it.is_open() && it.client.backend)
            || timers.values().any(|it| it.originator.payer().is_none())
    }

    pub(crate) fn timers_wait_until(&self) -> WallTime {
        self.timers_wait_until
    }

    pub(crate) fn hold_timers_until(&mut self, time: WallTime) {
        self.timers_wait_until = time;
    }
}
