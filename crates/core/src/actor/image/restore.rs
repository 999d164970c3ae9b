//! Rebuilding an actor from its snapshot and its entries, after a move, a crash or a sleep.
//!
//! No handler runs for that. The runtime state comes from the turns' logged outputs, and the game's state
//! from their patches.

use bytes::Bytes;

use super::delta;
use super::runtime_state::{RuntimeState, Sink};
use super::state::{GameRunner, State};
use crate::actor::Actor;
use crate::actor::turns::turn::{Entry, StateHash};
use crate::api::errors::DataError;
use crate::encoding::{Rope, take_stored};
use crate::ids::AddressKey;
use crate::object_layout::Snapshot;

pub(in crate::actor) const MISFIT: DataError =
    DataError::Inconsistent("a logged change doesn't fit its state");
const NEEDS_REPLAY: &str = "an earlier release of Decant logged its last turns without their state; \
                            restore a backup of that release, or reset the actor";

impl Actor {
    pub(in crate::actor) fn restore(
        runner: &mut GameRunner,
        (snapshot, entries): &(Snapshot, Rope),
    ) -> Result<Self, DataError> {
        let runtime = RuntimeState::decode(&snapshot.runtime)?;
        let mut actor = Self::assemble(runtime, State::from_whole(snapshot.state.clone()));
        actor.follow(runner, entries)?;
        Ok(actor)
    }

    /// Applies entries that were logged here or elsewhere. Nothing is sent.
    pub(in crate::actor) fn follow(
        &mut self,
        runner: &mut GameRunner,
        entries: &Rope,
    ) -> Result<(), DataError> {
        let patches = self.follow_all_but_patches(runner.setup.key, entries)?;
        self.state.follow(runner, &self.runtime.address, patches);
        Ok(())
    }

    /// Returns the patches that the state is yet to get. That takes no game.
    pub(in crate::actor) fn follow_all_but_patches(
        &mut self,
        key: AddressKey,
        entries: &Rope,
    ) -> Result<Vec<Bytes>, DataError> {
        let (mut patches, mut parts) = (Vec::new(), entries.parts().map(|part| (part, &part[..])));
        while let Some((part, mut rest)) = parts.next() {
            let mut unread = rest;
            while let Ok(entry) = take_stored(&mut rest) {
                self.follow_entry(key, (entry, part), &mut patches)?;
                unread = rest;
            }
            if !unread.is_empty() {
                // A recovery may cut a long tail within an entry. Only from there on are the parts copied.
                let tail = std::iter::once(unread).chain(parts.by_ref().map(|(_, bytes)| bytes));
                let tail = Bytes::from(Vec::from_iter(tail).concat());
                let mut rest = &tail[..];
                while !rest.is_empty() {
                    self.follow_entry(key, (take_stored(&mut rest)?, &tail), &mut patches)?;
                }
            }
        }
        Ok(patches)
    }

    /// Applies an entry that was read from `part`. A patch is only added to `patches`.
    fn follow_entry(
        &mut self,
        key: AddressKey,
        (entry, part): (Entry, &Bytes),
        patches: &mut Vec<Bytes>,
    ) -> Result<(), DataError> {
        let mut unseen = Vec::new();
        if !matches!(entry, Entry::Fallback { is_first: false, .. }) {
            self.fallback = Vec::new();
        }
        match entry {
            Entry::Fallback { part, .. } => self.fallback.extend_from_slice(part),
            Entry::Author(author) => self.runtime.author = author,
            Entry::Turn(turn) => {
                if turn.ends_actor() {
                    patches.clear();
                    self.state.replace(State::default());
                }
                self.runtime.apply(turn, &mut Sink::new(key, &mut unseen, false));
            }
            Entry::Whole(state) => {
                patches.clear();
                self.state.replace(State::from_whole(part.slice_ref(state)));
                self.runtime.state_hash = StateHash::of_whole(state);
            }
            Entry::Patch(base, patch) if base == self.runtime.state_hash => {
                patches.push(part.slice_ref(patch));
                self.runtime.state_hash = base.after(patch);
            }
            Entry::Summary { base, patch, runtime } if base == self.runtime.state_hash => {
                patches.push(part.slice_ref(patch));
                let holds_ended_state = self.runtime.holds_ended_state;
                self.runtime = RuntimeState::decode(runtime)?;
                self.runtime.holds_ended_state = holds_ended_state;
            }
            Entry::Patch(..) | Entry::Summary { .. } => self.state.stop(MISFIT.into()),
            Entry::Delta(change) => {
                let base = &self.state.saved().ok_or(MISFIT)?.whole;
                let whole = delta::apply(base, change).ok_or(MISFIT)?;
                self.state.replace(State::from_whole(whole.into()));
            }
            Entry::TurnToReplay(turn) => {
                self.state.stop(DataError::Inconsistent(NEEDS_REPLAY).into());
                self.follow_entry(key, (Entry::Turn(turn), part), patches)?;
            }
            Entry::LinesCleared(action) => _ = self.runtime.parking.clear_lines(action),
            Entry::RetryOrdered(only) => self.runtime.parking.order_retry(only, self.runtime.life),
            Entry::RetryOfThisLifeOrdered => self.runtime.parking.order_retry_of(self.runtime.life),
            Entry::Creating(creator) => self.runtime.sessions.note_creation(creator),
            Entry::SetBack(by) => self.runtime.set_back(by),
            Entry::AsksInDoubt => self.runtime.doubt_deferred_asks(),
            Entry::Obeyed(order) => self.runtime.receipts.orders.push(order),
            Entry::Overdue(timer, since) => self.runtime.backdate(timer, since),
            Entry::Migrated(_, migrated) => self.runtime.set_migrated(migrated),
            Entry::Obsolete => {}
            Entry::Holder(id, holder) => self.runtime.sessions.with(id, |it, _| it.holder = holder),
            Entry::Bearer(id, bearer) => {
                self.runtime.sessions.with(id, |it, _| _ = it.follow_bearer(&bearer))
            }
            Entry::Refused(id, attempt, why) => self.runtime.refusals.add(id, attempt, why),
            Entry::Aged(ms) => _ = self.runtime.sessions.age_absent(ms),
            Entry::Interrupted => self.runtime.interrupt(),
            Entry::Salvaged => self.runtime.letters.salvage(self.runtime.time),
            Entry::Resumed(time) => self.runtime.resume(time),
            Entry::Postponed(time, by) => self.runtime.postpone(time, by),
            Entry::RunsAhead => self.runtime.runs_ahead = true,
            Entry::CaughtUp => self.runtime.runs_ahead = false,
            Entry::Rewound => self.runtime.rewind(&mut unseen),
            Entry::Runtime(bytes) => {
                let RuntimeState { holds_ended_state, state_hash, .. } = self.runtime;
                self.runtime = RuntimeState::decode(bytes)?;
                self.runtime.holds_ended_state = holds_ended_state;
                self.runtime.state_hash = state_hash;
            }
        }
        Ok(())
    }
}
