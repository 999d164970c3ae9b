//! Real-time actors, whose answers and pushes leave before their turns are in the log.
//!
//! 1. Such an actor first runs as a saved one, and logs that it *runs ahead*.
//! 2. From then on it keeps its turns to itself, and writes no patch. Their deliveries leave at once,
//!    without acknowledgements.
//! 3. A few times a second it is *saved*: the changes to its state go to the log, with its runtime state
//!    or else its turns, and the acknowledgements leave once that is committed. A visit with any
//!    other output, such as a letter, is saved at once, and all of its outputs wait.
//! 4. For a move, a sleep or a stop it *catches up*: it is saved, and logs that it no longer runs ahead.
//!
//! Whoever finds an actor that runs ahead, and doesn't have its unsaved turns, *rewinds* it. Each
//! session gets a delivery that says so, numbered above all that the lost turns can have used. So a
//! client learns of the rewind before any later push, and then drops what a frozen node still sends.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use decant_wire::Delivery;

use super::run::Run;
use super::turn::{Entry, TurnRecord};
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::image::state::GameRunner;
use crate::actor::{Actor, Report};
use crate::api::errors::Halt;
use crate::api::game::Frozen;
use crate::encoding::encode_into;
use crate::ids::SessionId;
use crate::mail::{Dispatch, News, Outgoing};
use crate::object_layout::Label;
use crate::time::WallTime;

/// What an actor that runs ahead has done since its last save.
#[derive(Default)]
pub(in crate::actor) struct Unsaved {
    turns: UnsavedTurns,
    /// Whether those have run handlers on the state.
    has_changes: bool,
    /// The weight of their inputs, which their senders keep until the save.
    input_bytes: usize,
    pub(in crate::actor) save_at: Option<WallTime>,
    /// The sessions whose acknowledgements were withheld.
    owed: BTreeSet<SessionId>,
    /// How many bytes of turns are logged before the runtime state is tried again, since it was larger.
    bytes_until_next_try: usize,
    /// Whether a sweep has passed, and no handler has run since.
    is_idle: bool,
}

/// The turns that a real-time actor has yet to save. Its host keeps a copy, in case a later turn hangs.
#[derive(Clone, Default)]
pub(crate) struct UnsavedTurns {
    pub(in crate::actor) entries: Vec<u8>,
    /// The state that they had left at the end of the last visit, if they ran handlers.
    pub(in crate::actor) state: Option<Arc<dyn Frozen>>,
    /// The label that they had left, if the host may have another.
    pub(crate) label: Option<Label>,
}

impl UnsavedTurns {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

impl Unsaved {
    pub(in crate::actor) fn save_state_at(&mut self, time: WallTime) {
        (self.has_changes, self.save_at) = (true, Some(time));
    }

    pub(in crate::actor) fn note_label(&mut self, label: Label) {
        self.turns.label = Some(label);
    }

    pub(in crate::actor) fn has_turns(&self) -> bool {
        self.has_changes || !self.turns.is_empty()
    }

    pub(in crate::actor) fn note(&mut self, turn: &TurnRecord) {
        self.has_changes = (self.has_changes || turn.ran_handler()) && !turn.ends_actor();
        self.input_bytes += turn.input.weight();
    }
}

impl RuntimeState {
    pub(in crate::actor) fn rewind(&mut self, out: &mut Vec<Outgoing>) {
        self.runs_ahead = false;
        let open = self.sessions.all.values_mut().filter(|session| session.is_open());
        open.for_each(|session| session.rewind(&self.sessions.feed, out));
    }
}

impl Actor {
    /// Brings the host's `copy` up to date. It is present while the actor runs ahead.
    pub(crate) fn copy_unsaved(&mut self, copy: &mut Option<UnsavedTurns>) {
        // The event loop must not be the one to drop a state.
        copy.iter_mut().flat_map(|it| it.state.take()).for_each(|old| self.state.retire(old));
        let Some(Unsaved { turns, .. }) = self.unsaved.as_deref() else { return *copy = None };
        let UnsavedTurns { entries, state, label } = copy.get_or_insert_default();
        // They only grow, until a save ends a visit with none.
        entries.truncate(turns.entries.len());
        entries.extend_from_slice(&turns.entries[entries.len()..]);
        state.clone_from(&turns.state);
        label.clone_from(&turns.label);
    }

    pub(in crate::actor) fn has_unsaved_changes(&self) -> bool {
        self.unsaved.as_ref().is_some_and(|it| it.has_changes)
    }

    /// Whether its instance is gone, with changes that the log lacks.
    pub(in crate::actor) fn has_lost_unsaved_turns(&self) -> bool {
        self.has_unsaved_changes() && !self.is_loaded()
    }

    /// Step 1, after a visit in which it ran as a saved actor.
    pub(in crate::actor) fn run_ahead(&mut self, report: &mut Report) {
        encode_into(&mut report.entries, &Entry::RunsAhead);
        (self.runtime.runs_ahead, self.unsaved) = (true, Some(Box::default()));
    }

    /// Steps 2 and 3, after a visit in which it ran ahead.
    pub(in crate::actor) fn keep_or_save(
        &mut self,
        runner: &mut GameRunner,
        report: &mut Report,
        (began, now): (WallTime, WallTime),
        must_save: bool,
    ) -> Result<(), Halt> {
        if self.has_lost_unsaved_turns() {
            let failed = || Halt::Broken("a turn could not be undone".into());
            return Err(self.halt().cloned().unwrap_or_else(failed));
        }
        let tuning = &runner.setup.tuning.turns;
        let unsaved = self.unsaved.as_mut().expect("it runs ahead");
        unsaved.turns.entries.append(&mut report.entries);
        unsaved.is_idle &= report.handlers == 0;
        if !unsaved.turns.entries.is_empty() {
            unsaved.save_at.get_or_insert(began + tuning.real_time_save);
        }
        let is_due = unsaved.save_at.is_some_and(|at| at <= now)
            || unsaved.turns.entries.len() + unsaved.input_bytes >= tuning.unsaved_bytes
            || report.is_ack_awaited;
        report.leaves_early = !report.wrote_letter
            && report.refusals.is_empty()
            && report.outputs.iter().all(may_be_taken_back);
        if report.leaves_early {
            withhold_acknowledgements(&mut report.outputs, &mut unsaved.owed);
        }
        if is_due || must_save || !report.leaves_early {
            self.save_unsaved(runner, report)?;
        } else if report.handlers > 0 {
            unsaved.turns.state = self.state.freeze().filter(|_| unsaved.has_changes);
        }
        Ok(())
    }

    /// Step 3.
    pub(in crate::actor) fn save_unsaved(
        &mut self,
        runner: &mut GameRunner,
        report: &mut Report,
    ) -> Result<(), Halt> {
        let runtime = self.runtime_state_if_smaller();
        let unsaved = self.unsaved.as_mut().expect("it runs ahead");
        match runtime {
            Some(bytes) => encode_into(&mut report.entries, &Entry::Runtime(&bytes)),
            None => report.entries.extend_from_slice(&unsaved.turns.entries),
        }
        unsaved.turns.entries.clear();
        unsaved.turns.label = None;
        (unsaved.save_at, unsaved.turns.state, unsaved.input_bytes) = (None, None, 0);
        let owed = std::mem::take(&mut unsaved.owed);
        if std::mem::take(&mut unsaved.has_changes) {
            let RuntimeState { address, state_hash, .. } = &mut self.runtime;
            let logged = self.state.log(runner, (address, state_hash), &mut report.entries);
            logged.map_err(|why| Halt::Broken(why.reason))?;
        }
        for id in owed {
            self.runtime.sessions.with(id, |it, feed| it.tell(feed, News::Ack, &mut report.acks));
        }
        Ok(())
    }

    /// It usually is, because it lacks the deliveries that clients have confirmed. Where it isn't, it is
    /// encoded so seldom that this costs no more than the turns do.
    fn runtime_state_if_smaller(&mut self) -> Option<Bytes> {
        let unsaved = self.unsaved.as_mut()?;
        let turns = unsaved.turns.entries.len();
        unsaved.bytes_until_next_try = unsaved.bytes_until_next_try.saturating_sub(turns);
        // Only its turn says that the state was emptied by an end.
        if turns == 0 || unsaved.bytes_until_next_try > 0 || self.runtime.holds_ended_state {
            return None;
        }
        let runtime = self.encode_runtime_state();
        if runtime.len() >= turns {
            self.unsaved.as_mut()?.bytes_until_next_try = runtime.len();
            return None;
        }
        Some(runtime)
    }

    /// Step 4.
    pub(in crate::actor) fn catch_up(
        &mut self,
        runner: &mut GameRunner,
        report: &mut Report,
    ) -> Result<(), Halt> {
        self.save_unsaved(runner, report)?;
        encode_into(&mut report.entries, &Entry::CaughtUp);
        (self.runtime.runs_ahead, self.unsaved) = (false, None);
        Ok(())
    }

    /// Returns whether no handler has run since the sweep before. Such an actor catches up, so that a
    /// crash doesn't rewind it for nothing.
    pub(in crate::actor) fn has_been_idle_for_a_sweep(&mut self) -> bool {
        self.unsaved.as_mut().is_some_and(|it| std::mem::replace(&mut it.is_idle, true))
    }

    /// Goes on with the unsaved turns that the host has kept, after a visit was given up.
    pub(in crate::actor) fn take_up_unsaved(
        &mut self,
        runner: &mut GameRunner,
        turns: UnsavedTurns,
    ) -> Result<(), Halt> {
        self.follow(runner, &Bytes::from(turns.entries.clone()).into())?;
        if let Some(state) = turns.state.clone() {
            self.state.thaw(runner, &self.runtime.address, state)?;
        }
        let (save_at, has_changes) = (Some(self.runtime.time), turns.state.is_some());
        self.unsaved =
            Some(Box::new(Unsaved { turns, has_changes, save_at, ..Unsaved::default() }));
        Ok(())
    }

    /// Rewinds the actor, if it ran ahead with turns that are lost.
    pub(in crate::actor) fn rewind_if_need_be(&mut self, run: &mut Run) {
        if self.runtime.runs_ahead && self.unsaved.is_none() {
            encode_into(&mut run.report.entries, &Entry::Rewound);
            self.runtime.rewind(&mut run.report.outputs);
            self.careful_until = run.now + run.runner.setup.tuning.turns.careful_for;
            run.report.was_rewound = true;
        }
    }
}

/// Only what a client is shown can be taken back. Acknowledgements are withheld instead.
fn may_be_taken_back(output: &Outgoing) -> bool {
    matches!(
        output,
        Outgoing::ToGateway(_, Dispatch { news: News::Deliver(_) | News::View(_) | News::Ack, .. })
    )
}

fn withhold_acknowledgements(outputs: &mut Vec<Outgoing>, owed: &mut BTreeSet<SessionId>) {
    outputs.retain_mut(|output| {
        let Outgoing::ToGateway(_, Dispatch { to, news }) = output else { return true };
        // A message also brings an answer, a failure or an acknowledgement.
        if !matches!(news, News::Deliver(Delivery::Push(_)) | News::View(_)) {
            owed.extend(to.iter().map(|receipt| receipt.session));
        }
        to.iter_mut().for_each(|receipt| receipt.ack = 0);
        !matches!(news, News::Ack)
    });
}
