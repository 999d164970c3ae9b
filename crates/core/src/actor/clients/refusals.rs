//! The joins that an actor has refused.
//!
//! A gateway repeats a join until it hears the answer, and a copy can come after the actor has changed
//! its mind. Its client has been told no by then. So a refusal is logged, and stands for all copies.

use std::collections::{BTreeMap, BTreeSet};

use decant_wire::Failure;
use serde::{Deserialize, Serialize};

use crate::actor::Setup;
use crate::ids::SessionId;
use crate::mail::Attempt;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Refusals(BTreeMap<SessionId, Refusal>);

#[derive(Debug, Serialize, Deserialize)]
struct Refusal {
    attempt: Attempt,
    why: Failure,
    age_ms: u64,
}

impl Refusals {
    pub(in crate::actor) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(in crate::actor) fn add(&mut self, session: SessionId, attempt: Attempt, why: Failure) {
        self.0.insert(session, Refusal { attempt, why, age_ms: 0 });
    }

    /// Why this attempt was refused, if it or a later one was.
    pub(in crate::actor) fn of(&self, session: SessionId, attempt: Attempt) -> Option<&Failure> {
        self.0.get(&session).filter(|it| attempt <= it.attempt).map(|it| &it.why)
    }

    /// Forgets them as late as a closed session, and not while a copy of the join waits in the mailbox.
    pub(in crate::actor) fn age(
        &mut self,
        setup: &Setup,
        sweeps: u32,
        joining: &BTreeSet<SessionId>,
    ) {
        self.0.retain(|session, refusal| {
            refusal.age_ms += setup.ms_of(sweeps);
            refusal.age_ms <= setup.ms_of(setup.sweeps_to_expire) || joining.contains(session)
        });
    }
}
