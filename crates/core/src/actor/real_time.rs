//! Real-time actors, whose answers and pushes leave before their turns are in the log.
//!
//! 1. Such an actor first runs as a saved one, and logs that it *runs ahead*.
//! 2. From then on it keeps its turns to itself. Their deliveries leave at once, without acknowledgements.
//! 3. A few times a second it is *saved*: the changes to its state go to the log, with its runtime state
//!    or else its turns, and the acknowledgements leave once that is committed. A visit with any
//!    other output, such as a letter, is saved at once, and all of its outputs wait.
//! 4. For a move, a sleep or a stop it *catches up*: it is saved, and logs that it no longer runs ahead.
//!
//! Whoever finds an actor that runs ahead, and doesn't have its unsaved turns, *rewinds* it. Each
//! session gets a delivery that says so, numbered above all that the lost turns can have used. So a
//! client learns of the rewind before any later push, and then drops what a frozen node still sends.

use std::collections::BTreeSet;

use bytes::Bytes;
use decant_wire::Delivery;

use super::run::Run;
use super::runtime_state::RuntimeState;
use super::state::GameRunner;
use super::turn::Entry;
use super::{Actor, Replay, Report};
use crate::api::errors::{DataError, Halt};
use crate::encoding::{Rope, encode_into, take_stored};
use crate::ids::SessionId;
use crate::mail::{Dispatch, News, Outgoing};
use crate::stored::Snapshot;
use crate::time::WallTime;

/// What an actor that runs ahead has done since its last save.
#[derive(Default)]
pub(super) struct Unsaved {
    /// These can be replayed, which undoes a turn that has left the state half changed.
    entries: Vec<u8>,
    pub(super) save_at: Option<WallTime>,
    /// The sessions whose acknowledgements were withheld.
    owed: BTreeSet<SessionId>,
    /// How many bytes of turns are logged before the runtime state is tried again, since it was larger.
    bytes_until_next_try: usize,
    /// Whether a sweep has passed, and no handler has run since.
    is_idle: bool,
}

impl RuntimeState {
    pub(super) fn rewind(&mut self, out: &mut Vec<Outgoing>) {
        self.runs_ahead = false;
        let open = self.sessions.all.values_mut().filter(|session| session.is_open());
        open.for_each(|session| session.rewind(&self.sessions.feed, out));
    }
}

impl Actor {
    /// The entries that it has kept to itself, if it runs ahead.
    pub(crate) fn unsaved(&self) -> Option<&[u8]> {
        self.unsaved.as_ref().map(|it| &it.entries[..])
    }

    /// Step 1, after a visit in which it ran as a saved actor.
    pub(super) fn run_ahead(&mut self, report: &mut Report) {
        encode_into(&mut report.entries, &Entry::RunsAhead);
        (self.runtime.runs_ahead, self.unsaved) = (true, Some(Box::default()));
    }

    /// Steps 2 and 3, after a visit in which it ran ahead.
    pub(super) fn keep_or_save(
        &mut self,
        runner: &mut GameRunner,
        report: &mut Report,
        (now, image): (WallTime, &(Snapshot, Rope)),
        must_save: bool,
    ) -> Result<(), Halt> {
        let (tuning, has_failed) = (&runner.setup.tuning.turns, self.needs_replay());
        let unsaved = self.unsaved.as_mut().expect("it runs ahead");
        unsaved.entries.append(&mut report.entries);
        unsaved.is_idle &= report.handlers == 0;
        if !unsaved.entries.is_empty() {
            unsaved.save_at.get_or_insert(now + tuning.real_time_save);
        }
        let is_due = unsaved.save_at.is_some_and(|at| at <= now)
            || unsaved.entries.len() >= tuning.unsaved_bytes
            || report.is_ack_awaited;
        report.leaves_early = !report.wrote_letter
            && report.refusals.is_empty()
            && report.outputs.iter().all(may_be_taken_back);
        if report.leaves_early {
            withhold_acknowledgements(&mut report.outputs, &mut unsaved.owed);
        }
        if has_failed {
            self.undo_failed_turn(runner, image)?;
        }
        if is_due || must_save || has_failed || !report.leaves_early {
            self.save_unsaved(runner, report)?;
        }
        Ok(())
    }

    /// Step 3.
    fn save_unsaved(&mut self, runner: &mut GameRunner, report: &mut Report) -> Result<(), Halt> {
        let runtime = self.runtime_state_if_smaller();
        let unsaved = self.unsaved.as_mut().expect("it runs ahead");
        match runtime {
            Some(bytes) => encode_into(&mut report.entries, &Entry::Runtime(&bytes)),
            None => log_without_inputs(&unsaved.entries, &mut report.entries)?,
        }
        unsaved.entries.clear();
        unsaved.save_at = None;
        let owed = std::mem::take(&mut unsaved.owed);
        if self.state.is_ahead {
            let state = self.state.bytes(runner, &self.runtime.address);
            let state = state.map_err(|why| Halt::Broken(why.reason))?;
            encode_into(&mut report.entries, &Entry::State(&self.change_to(state)));
            report.restore_time += self.state.save_time;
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
        let turns = unsaved.entries.len();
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
    pub(super) fn catch_up(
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
    pub(super) fn has_been_idle_for_a_sweep(&mut self) -> bool {
        self.unsaved.as_mut().is_some_and(|it| std::mem::replace(&mut it.is_idle, true))
    }

    /// Goes on with the unsaved entries that the host has kept, after a visit was given up.
    pub(super) fn take_up_unsaved(
        &mut self,
        runner: &mut GameRunner,
        entries: Vec<u8>,
    ) -> Result<(), Halt> {
        self.replay_unsaved(runner, &entries)?;
        let save_at = Some(self.runtime.time);
        self.unsaved = Some(Box::new(Unsaved { entries, save_at, ..Unsaved::default() }));
        Ok(())
    }

    fn undo_failed_turn(
        &mut self,
        runner: &mut GameRunner,
        (snapshot, entries): &(Snapshot, Rope),
    ) -> Result<(), Halt> {
        let mut copy = Self::restore(runner, snapshot, &entries.joined(), Replay::OwnBuild)?;
        let replayed = copy.replay_unsaved(runner, self.unsaved().expect("it runs ahead"));
        self.state.replace(copy.state);
        replayed
    }

    fn replay_unsaved(&mut self, runner: &mut GameRunner, entries: &[u8]) -> Result<(), Halt> {
        self.follow(runner, entries, Replay::OwnBuild)?;
        let why = "a turn had to be undone, and the turns before it gave other outputs when they ran again";
        self.halt().map_or(Ok(()), |_| Err(Halt::Broken(why.into())))
    }

    /// Rewinds the actor, if it ran ahead with turns that are lost.
    pub(super) fn rewind_if_need_be(&mut self, run: &mut Run) {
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
    matches!(output, Outgoing::ToGateway(_, Dispatch { news: News::Deliver(_) | News::Ack, .. }))
}

fn withhold_acknowledgements(outputs: &mut Vec<Outgoing>, owed: &mut BTreeSet<SessionId>) {
    outputs.retain_mut(|output| {
        let Outgoing::ToGateway(_, Dispatch { to, news }) = output else { return true };
        // A message also brings an answer, a failure or an acknowledgement.
        if !matches!(news, News::Deliver(Delivery::Push(_))) {
            owed.extend(to.iter().map(|receipt| receipt.session));
        }
        to.iter_mut().for_each(|receipt| receipt.ack = 0);
        !matches!(news, News::Ack)
    });
}

/// Copies entries into the `log` as those of a saved actor.
fn log_without_inputs(mut entries: &[u8], log: &mut Vec<u8>) -> Result<(), DataError> {
    while !entries.is_empty() {
        let mut entry = take_stored(&mut entries)?;
        if let Entry::Turn(turn) = &mut entry {
            turn.replay = None;
            turn.strip();
        }
        encode_into(log, &entry);
    }
    Ok(())
}
