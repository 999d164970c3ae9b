//! All that waits for room runs before its actor ends, whatever its receivers' backlogs.
//!
//! That is the parked inputs with such a reason, and the news of clients' presence that the game has missed. A turn that
//! would end the actor ahead of one is undone, and runs again after this *last call*. So does a deletion wait for it.

use super::run::Run;
use super::turn::Input;
use crate::actor::Actor;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::inputs::parking::Unrun;
use crate::api::game::Output;
use crate::ids::{ParkedId, SessionId};

#[derive(Debug, Default)]
pub(in crate::actor) struct LastCall {
    /// The parked inputs that would end the actor, and so go last.
    put_off: Vec<ParkedId>,
}

impl RuntimeState {
    fn is_put_off(&self, id: ParkedId) -> bool {
        self.last_call.as_ref().is_some_and(|it| it.put_off.contains(&id))
    }

    fn waiting(&self) -> impl Iterator<Item = ParkedId> {
        self.parking.waiting_for_room().filter(|id| !self.is_put_off(*id))
    }

    fn first_mistaken(&self) -> Option<SessionId> {
        let mut all = self.sessions.all.iter();
        all.find(|(_, it)| it.is_mistaken()).map(|(id, _)| *id)
    }

    /// A repeating timer's firings share one place, and missed news has none. So any other may have come first.
    fn has_no_sure_place(&self, id: ParkedId) -> bool {
        let input = self.parking.get(id).map(|it| &it.input);
        matches!(input, Some(Unrun::Timer { id, .. }) if self.timers.contains_key(id))
            || self.first_mistaken().is_some()
    }

    /// Whether this turn would end the actor ahead of something that may have come before it.
    pub(in crate::actor) fn ends_too_soon(&self, input: &Input, outputs: &[Output]) -> bool {
        let (any_waits, any_missed) =
            (|| self.waiting().next().is_some(), || self.first_mistaken().is_some());
        match *input {
            _ if !outputs.contains(&Output::End) => false,
            Input::LastTurn => false,
            Input::Retry(id) if self.is_put_off(id) => false,
            Input::Retry(id) if self.has_no_sure_place(id) => {
                self.waiting().any(|other| other != id) || any_missed()
            }
            Input::Retry(id) => self.waiting().next().is_some_and(|first| first < id),
            Input::Introduce(_) => any_waits(),
            _ => any_waits() || any_missed(),
        }
    }

    /// Follows the undoing of a turn that has ended the actor too soon.
    pub(in crate::actor) fn begin_last_call(&mut self, ahead_of: &Input) {
        let put_off = match *ahead_of {
            Input::Retry(id) if self.has_no_sure_place(id) => Some(id),
            _ => None,
        };
        self.last_call.get_or_insert_default().put_off.extend(put_off);
    }
}

impl Actor {
    /// The call ends with the last input, or at one that has to wait for overdue turns.
    pub(in crate::actor) fn next_in_last_call(&mut self) -> Option<Input> {
        let (runtime, call) = (&self.runtime, self.runtime.last_call.as_ref()?);
        let put_off = || runtime.parking.waiting_for_room().find(|id| call.put_off.contains(id));
        let next = (runtime.waiting().next().map(Input::Retry))
            .or_else(|| runtime.first_mistaken().map(Input::Introduce))
            .or_else(|| put_off().map(Input::Retry))
            .filter(|input| match *input {
                Input::Retry(id) => !runtime.parking.is_postponed(id),
                _ => !self.mailbox.has_postponed_an_introduction(),
            });
        self.runtime.last_call.take_if(|_| next.is_none());
        next
    }

    /// Returns whether the deletion may follow in this visit.
    pub(in crate::actor) fn make_last_call_for_deletion(&mut self, run: &mut Run) -> bool {
        // Until this first look after a load, the parking notes no postponement.
        self.runtime.parking.next_to_try(self.runtime.life);
        self.runtime.begin_last_call(&Input::LastTurn);
        while self.halt().is_none() {
            if self.state.is_only_in_image() || run.lap() >= run.deadline {
                return false;
            }
            let Some(input) = self.next_in_last_call() else { break };
            self.run_group(run, input, run.now);
        }
        true
    }
}
