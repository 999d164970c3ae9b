//! Measures what players' timers deliver, which their node holds to the rate at which players may be sent anything.
//!
//! All of an actor's timers wait together, which keeps their order. One of them may be the clock of a whole room. So
//! they wait only while *every* player of that actor is over the rate, and the actor keeps its share of each one's.

use std::collections::BTreeMap;

use super::turn::Input;
use crate::actor::Actor;
use crate::actor::image::runtime_state::RuntimeState;
use crate::api::access::SubjectId;
use crate::api::game::Output;
use crate::time::WallTime;

/// The bytes that players' timers have delivered.
#[derive(Default)]
pub(crate) struct Delivered {
    bytes: usize,
    to_all: usize,
    /// A backend pays for nothing, so the players share these.
    to_backends: usize,
    to_players: BTreeMap<SubjectId, usize>,
}

impl Delivered {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// What each session of a player pays. `attendees` has the player of each session, in order.
    pub(crate) fn for_each_of(&self, player: SubjectId, attendees: &[SubjectId]) -> u64 {
        let own = attendees.partition_point(|it| *it <= player)
            - attendees.partition_point(|it| *it < player);
        let pushed = self.to_players.get(&player).map_or(0, |it| it.div_ceil(own));
        (self.to_all + self.to_backends.div_ceil(attendees.len()) + pushed) as u64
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
            let session = match output {
                Output::Broadcast(_) | Output::Newest { session: None, .. } if has_clients => None,
                Output::Broadcast(_) | Output::Newest { session: None, .. } => return false,
                Output::Push { session, .. } | Output::Newest { session: Some(session), .. } => {
                    match self.sessions.get(*session).filter(|it| it.is_open()) {
                        None => return false,
                        open => open,
                    }
                }
                _ => return true,
            };
            if is_a_players {
                sum.bytes += output.body_bytes();
                *match session.map(|it| it.player()) {
                    None => &mut sum.to_all,
                    Some(None) => &mut sum.to_backends,
                    Some(Some(player)) => sum.to_players.entry(player).or_default(),
                } += output.body_bytes();
            }
            true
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
