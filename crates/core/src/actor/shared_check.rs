//! One check for all turns of a visit, if a replayed actor's checks are dear.
//!
//! Only messages can form a group, since a join, a timer or an answer needs the turns before it applied to the
//! runtime state. So these turns are booked *unchecked*, and the state is checked once, before the visit ends.
//! If that fails, the whole visit is taken back. Its inputs come again, and each group is then checked by itself.

use super::run::Run;
use super::state::GameRunner;
use super::turn::{Entry, TurnRecord};
use super::{Actor, Report};
use crate::api::errors::Halt;
use crate::api::game::Call;
use crate::api::tuning::turns::DEAR_CHECK;
use crate::api::work::{Admission, Caller, SHARED_CHECK};
use crate::encoding::{Rope, encode_into};
use crate::stored::Snapshot;

/// The turns of a visit that wait for its check.
pub(super) struct Unchecked {
    /// Where they begin in its entries.
    from: usize,
    /// While they are all one player's: that player, and the handler that answers for them.
    culprit: Option<(String, String)>,
}

impl Actor {
    /// Notes that a group is about to be booked without a check.
    pub(super) fn leave_unchecked(&self, report: &mut Report, group: &[TurnRecord]) {
        let ran = group.iter().filter(|it| it.ran_handler());
        let calls = ran.filter_map(|it| Some((&it.input, self.runtime.call_for(&it.input)?)));
        let calls = calls.map(|(input, call)| (self.runtime.caller_of(input, call).player(), call));
        let first = || {
            let culprit = calls
                .clone()
                .next()
                .and_then(|(player, call)| Some((player?.into(), call.name().into())));
            Unchecked { from: report.entries.len(), culprit }
        };
        let culprit = &mut report.unchecked.get_or_insert_with(first).culprit;
        for (player, call) in calls {
            culprit.take_if(|(only, _)| Some(&**only) != player);
            // A join behind it must not take the blame, or a few accounts could close the kind to all.
            if let (Some((_, handler)), Call::Message { .. }) = (&mut *culprit, call) {
                call.name().clone_into(handler);
            }
        }
    }

    pub(super) fn has_dear_checks(&self) -> bool {
        self.state.check_time >= DEAR_CHECK
    }

    /// One that hangs or aborts names no turn, if several callers share it. Its quarantine only ends the sharing, so that the turn
    /// has a check of its own when it comes again. Any other does too, since the two would add up.
    pub(super) fn may_risk_a_shared_check(&self, run: &mut Run) -> bool {
        !run.runner.setup.quarantined.contains_key(self.address())
            && run.runner.worker.admit(self.address(), SHARED_CHECK, Caller::Other)
                == Admission::Now
    }

    /// Checks the state that the visit's unchecked turns have left. An `Err` means that none of it counts.
    pub(super) fn check_shared(
        &mut self,
        runner: &mut GameRunner,
        image: &(Snapshot, Rope),
        report: &mut Report,
    ) -> Result<(), Halt> {
        let Some(Unchecked { from, culprit }) = report.unchecked.take().filter(|_| self.is_ahead())
        else {
            return Ok(());
        };
        let (began, halt) = (runner.worker.now(), self.halt().cloned());
        // A later turn has panicked, or has halted the actor.
        if !self.is_loaded() {
            self.rebuild_state(runner, image, report.entries.split_at(from))?;
            self.halt().cloned().map_or(Ok(()), Err)?;
        }
        match &culprit {
            Some((player, handler)) => {
                runner.worker.blame(handler, Caller::Instigator(player, None))
            }
            None => runner.worker.blame(SHARED_CHECK, Caller::Other),
        }
        let digest = self.state.check(runner, &self.runtime.address);
        encode_into(
            &mut report.entries,
            &Entry::Digest(digest.map_err(|it| Halt::Broken(it.reason))?),
        );
        halt.into_iter().for_each(|it| self.state.stop(it));
        report.longest_turn = report.longest_turn.max(runner.worker.now().since(began));
        Ok(())
    }
}
