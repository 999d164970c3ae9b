//! The inputs that are still parked when a run ends. Each must have a reason to be.

use std::collections::BTreeSet;

use decant_core::api::actors::{ParkedInput, ParkedSort};
use decant_wire::Address;

use super::{History, Verdict, ensure};
use crate::game::{Deed, Note, Stamp};

#[derive(Default)]
pub(crate) struct Leftovers {
    found: BTreeSet<(Address, Stamp, bool)>,
    /// The actors that have more than an operator is shown.
    pub(crate) partial: BTreeSet<Address>,
}

/// There is none if the body wasn't shown.
fn note_in(input: &ParkedInput) -> Option<Note> {
    let body = serde_json::from_value::<Vec<u8>>(input.body["$bytes"].clone());
    body.ok().map(|it| Note::read(&it))
}

impl History {
    /// Notes what an operator has had retried. Only what had outlived its actor by then may run in
    /// a later life.
    pub(crate) fn note_retry(&mut self, actor: &Address, inputs: &[ParkedInput]) {
        for input in inputs {
            if let ParkedSort::Timer | ParkedSort::Result | ParkedSort::Answer = input.sort
                && let Some(Note { stamp: stamp @ Stamp::Turn(id, _), .. }) = note_in(input)
                && self.may_have_ended(id)
            {
                self.given.insert((actor.clone(), stamp), input.times);
            }
        }
    }
}

impl Leftovers {
    pub(crate) fn len(&self) -> usize {
        self.found.len()
    }

    /// Whether a letter, a timer or a result with this stamp is parked at the actor.
    pub(super) fn has(&self, actor: &Address, stamp: Stamp) -> bool {
        self.found.contains(&(actor.clone(), stamp, false))
    }

    /// The same for the answer to such a letter, or the letter that has come back.
    pub(super) fn has_reply(&self, actor: &Address, stamp: Stamp) -> bool {
        self.found.contains(&(actor.clone(), stamp, true))
    }

    /// Takes in an actor's parked inputs, the oldest first, when every node runs this version.
    pub(crate) fn add(
        &mut self,
        history: &History,
        actor: &Address,
        inputs: &[ParkedInput],
        version: u32,
    ) -> Verdict {
        let mut lines = BTreeSet::new();
        for input in inputs {
            let Some(Note { stamp, deed }) = note_in(input) else {
                self.partial.insert(actor.clone());
                return Ok(());
            };
            let is_orphan =
                matches!(stamp, Stamp::Turn(id, _) if history.is_of_an_earlier_life(id));
            let is_stuck = match (input.sort, &deed) {
                (ParkedSort::Undelivered, _) if is_orphan => true,
                (ParkedSort::Timer | ParkedSort::Result | ParkedSort::Answer, _)
                    if is_orphan && input.why.contains("it has outlived its actor") =>
                {
                    true
                }
                (ParkedSort::Undelivered, Deed::Bounce(deed)) => deed.never_runs_in(version),
                (ParkedSort::Undelivered, _) => false,
                (ParkedSort::Tell | ParkedSort::Ask, deed) if deed.always_fails() => false,
                (_, deed) => deed.never_runs_in(version),
            };
            let is_in_line =
                matches!(input.sort, ParkedSort::Tell | ParkedSort::Ask | ParkedSort::Answer);
            let is_held_up = is_in_line && lines.contains(&input.other);
            ensure!(is_stuck || is_held_up, Progress, "{actor} could run {deed:?}: {input}");
            if is_in_line && matches!(deed, Deed::OnlyIn(_)) {
                lines.insert(&input.other);
            }
            let is_reply = matches!(input.sort, ParkedSort::Answer | ParkedSort::Undelivered);
            let is_new = self.found.insert((actor.clone(), stamp, is_reply));
            ensure!(is_new, OnceInOrder, "{actor} has parked {stamp:?} twice");
        }
        Ok(())
    }
}
