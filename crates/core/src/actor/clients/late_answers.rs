//! Has a player pay for the answers that later turns give to its asks, whether or not it is still there to read them.

use bytes::Bytes;

use crate::actor::image::runtime_state::{Asker, RuntimeState};
use crate::actor::turns::turn::Input;
use crate::api::access::SubjectId;
use crate::api::calls::DEDUPLICATOR;
use crate::api::game::Output;

impl RuntimeState {
    /// Tells `charge` who pays for each such answer, and its bytes. One that nobody waits for has no payer, so it is
    /// emptied before the log gets it.
    pub(in crate::actor) fn price_late_answers(
        &self,
        outputs: &mut [Output],
        mut charge: impl FnMut(SubjectId, u64),
    ) {
        let mut deferred_now = None;
        for output in outputs {
            match output {
                Output::Defer { ask, .. } => deferred_now = Some(*ask),
                Output::Answer { ask, body } if deferred_now != Some(*ask) => {
                    match self.asker_of(*ask).map(|it| self.payer_for(it)) {
                        Some(Some(payer)) => charge(payer, body.len() as u64),
                        Some(None) => {}
                        None => *body = Bytes::new(),
                    }
                }
                _ => {}
            }
        }
    }

    /// A deferred call is known only by its deduplicator, whose address stands in for the subject.
    fn payer_for(&self, asker: &Asker) -> Option<SubjectId> {
        match asker {
            Asker::Client { session, .. } => self.sessions.get(*session)?.player(),
            Asker::Actor { address, .. } | Asker::InDoubt { address, .. } => {
                (address.kind() == DEDUPLICATOR).then(|| SubjectId::of(address.as_str()))
            }
        }
    }
}

/// Whether this is a player's call, whose deduplicator is among the `slowed`.
pub(in crate::actor) fn is_call_of_slowed_deduplicator(
    input: &Input,
    slowed: &[SubjectId],
) -> bool {
    matches!(input, Input::Letter(it) if !slowed.is_empty()
        && it.from.kind() == DEDUPLICATOR
        && it.originator.player().is_some()
        && slowed.contains(&SubjectId::of(it.from.as_str())))
}
