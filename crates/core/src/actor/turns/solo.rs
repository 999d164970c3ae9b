//! Holds what one player's timers deliver to the rate at which that player may be sent anything.
//!
//! A player's messages wait while it is over that rate. Its timers can't in general, since one may be the clock of
//! a whole room. So they wait only at an actor that is that player's alone, where nobody else can notice.

use super::turn::Input;
use crate::actor::Actor;
use crate::actor::image::runtime_state::RuntimeState;
use crate::api::access::SubjectId;
use crate::api::game::Output;
use crate::time::WallTime;

fn is_delivery(output: &Output) -> bool {
    matches!(output, Output::Push { .. } | Output::Broadcast(_) | Output::Newest { .. })
}

impl RuntimeState {
    /// The player who pays for a timer's deliveries, and their bytes. Those that reach nobody are dropped instead.
    pub(in crate::actor) fn price_of_firing(
        &self,
        input: &Input,
        outputs: &mut Vec<Output>,
    ) -> Option<(SubjectId, usize)> {
        let Input::Timer(id) = input else { return None };
        if !self.sessions.any_open() {
            outputs.retain(|it| !is_delivery(it));
        }
        let bytes = outputs.iter().filter(|it| is_delivery(it)).map(Output::body_bytes).sum();
        let player = self.timers.get(id).filter(|_| bytes > 0)?.originator.payer()?;
        self.has_no_client_but(player).then(|| (SubjectId::of(player), bytes))
    }

    fn has_no_client_but(&self, player: &str) -> bool {
        let mut open = self.sessions.all.current().values().filter(|it| it.is_open());
        open.all(|it| !it.client.backend && it.client.subject == player)
    }

    /// Whether all its timers and open sessions are one player's.
    fn is_solo(&self) -> bool {
        let mut payers = self.timers.values().map(|it| it.originator.payer());
        let Some(player) = payers.next().flatten() else { return false };
        self.sessions.any_open()
            && self.has_no_client_but(player)
            && payers.all(|it| it == Some(player))
    }
}

impl Actor {
    pub(crate) fn hold_timers_if_solo(&mut self, until: WallTime) {
        self.timers_wait_until = if self.runtime.is_solo() { until } else { WallTime::default() };
    }
}
