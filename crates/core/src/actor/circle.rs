//! Holds what players' timers deliver to the rate at which a player may be sent anything.
//!
//! A player's messages wait while it is over that rate. Its timers can't, since one may be the clock of a whole room.
//! So the rate is that of an actor's *circle*: all players who have a session, a timer or an effect there. Timers wait
//! only while each of those is sent more than it may take, and nobody's debts reach a room that has anybody else.

use super::Actor;
use super::runtime_state::RuntimeState;
use super::turn::Input;
use crate::api::access::SubjectId;
use crate::api::game::Output;
use crate::time::WallTime;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Circle {
    /// It is the same at all actors that have the same players.
    pub(crate) id: SubjectId,
    is_one_player: bool,
}

fn is_delivery(output: &Output) -> bool {
    matches!(output, Output::Push { .. } | Output::Broadcast(_) | Output::Newest { .. })
}

impl Circle {
    /// Whether each of its players has to take this.
    fn pays_for(self, output: &Output) -> bool {
        matches!(output, Output::Broadcast(_)) || (self.is_one_player && is_delivery(output))
    }
}

impl RuntimeState {
    /// Adds a timer's deliveries to what its visit owes. Those that reach nobody are dropped instead.
    pub(super) fn charge_firing(
        &self,
        input: &Input,
        outputs: &mut Vec<Output>,
        owed: &mut Option<(Circle, usize)>,
    ) {
        let Input::Timer(id) = input else { return };
        if !self.sessions.any_open() {
            outputs.retain(|it| !is_delivery(it));
        }
        let is_a_players = self.timers.get(id).is_some_and(|it| it.instigator.payer().is_some());
        if !is_a_players || !outputs.iter().any(is_delivery) {
            return;
        }
        *owed = owed.or_else(|| Some((self.circle()?, 0)));
        if let Some((circle, bytes)) = owed {
            let paid = outputs.iter().filter(|it| circle.pays_for(it));
            *bytes += paid.map(Output::body_bytes).sum::<usize>();
        }
    }

    /// An actor has none without clients, or while a backend is among them.
    fn circle(&self) -> Option<Circle> {
        let open = self.sessions.all.values().filter(|it| it.is_open());
        let clients = open.map(|it| it.subject()).collect::<Option<Vec<_>>>();
        let mut players = clients.filter(|it| !it.is_empty())?;
        players.extend(self.tabs.players().map(SubjectId::of));
        players.sort_unstable();
        players.dedup();
        Some(Circle { id: SubjectId::of_all(&players), is_one_player: players.len() == 1 })
    }
}

impl Actor {
    /// Has its timers wait, if all of them are players' and its circle is still this one.
    pub(crate) fn hold_timers(&mut self, circle: Circle, until: WallTime) {
        let are_players = || self.runtime.timers.values().all(|it| it.instigator.payer().is_some());
        let may_wait = self.runtime.circle() == Some(circle) && are_players();
        self.timers_wait = may_wait.then_some((circle, until));
    }

    pub(super) fn timers_wait_until(&self) -> WallTime {
        self.timers_wait.map(|(_, until)| until).unwrap_or_default()
    }
}
