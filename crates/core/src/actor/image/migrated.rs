//! The migrated state that an actor's label has come from.
//!
//! `migrate` may give another state each time, and to save one would end the actor's rollback. So the image keeps it
//! beside the saved state, which the old build still reads. `migrate` runs again whenever the actor is loaded, so that
//! a mended one takes effect. Only if that gives other tags does the kept state take its place.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::runtime_state::RuntimeState;
use super::state::GameRunner;
use crate::actor::turns::turn::{Entry, StateHash};
use crate::actor::{Actor, Draft, Setup};
use crate::api::tuning::limits::MAX_STATE_BYTES;
use crate::encoding::encode_into;
use crate::ids::Life;
use crate::version::{Gate, Since, Version};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Migrated {
    /// The saved state that it was made of.
    base: (Life, StateHash),
    /// Those of its label.
    rules: u32,
    pub(super) tags: Bytes,
    pub(super) state: Bytes,
}

impl RuntimeState {
    pub(in crate::actor) fn set_migrated(&mut self, migrated: Option<Box<Migrated>>) {
        self.migrated = migrated.map(|it| Since::new(Version::NEWEST, it)).unwrap_or_default();
    }

    /// It ends with the first change of the saved state, and must then be erased as that is.
    pub(in crate::actor) fn drop_old_migrated(&mut self) {
        let base = self.started.then_some((self.life, self.state_hash));
        if self.migrated.get().is_some_and(|it| Some(it.base) != base) {
            self.set_migrated(None);
        }
    }
}

impl Actor {
    fn rules(&self, setup: &Setup) -> Option<u32> {
        setup.taggings.of(self.address().kind()).map(|(tagging, _)| tagging.rules())
    }

    /// Has the next load keep to the tags that the image has promised.
    pub(in crate::actor) fn heed_migrated(&mut self, setup: &Setup) {
        self.runtime.drop_old_migrated();
        let kept = self.runtime.migrated.get().filter(|it| Some(it.rules) == self.rules(setup));
        self.state.keep_to(kept.map(|it| &**it));
    }

    /// Whether its label is good only once [`log_migrated`](Self::log_migrated) has run.
    pub(super) fn must_log_migrated(&self) -> bool {
        self.state.tags.are_of_migrated() || self.runtime.migrated.get().is_some()
    }

    /// Logs the migrated state that its tags are of, or that they are of none.
    pub(super) fn log_migrated(
        &mut self,
        runner: &mut GameRunner,
        gate: Gate<21>,
        entries: &mut Vec<u8>,
    ) {
        let migrated = self.state.tags.are_of_migrated().then(|| self.write_migrated(runner));
        let migrated = migrated.transpose().unwrap_or_else(|why| {
            self.state.tags.set(Err(why));
            None
        });
        encode_into(entries, &Entry::Migrated(gate, migrated.clone()));
        self.state.keep_to(migrated.as_deref());
        self.runtime.set_migrated(migrated);
    }

    fn write_migrated(&mut self, runner: &mut GameRunner) -> Result<Box<Migrated>, String> {
        let (address, life) = (self.address().clone(), self.life());
        if !self.state.is_loaded() {
            self.state.tags.derived = None;
            self.state.load_for_tags(runner, &address);
        }
        let tags = self.state.tags.derived.clone().expect("they were just derived")?.into();
        let state = self.state.freeze().ok_or("it is not loaded")?;
        let draft =
            Draft::Frozen { address, life: Some(life), state, most_bytes: self.state.most_bytes };
        let state = draft.write(runner.setup, runner.worker).map_err(|why| why.to_string())?;
        if state.len() > MAX_STATE_BYTES {
            return Err(format!("its migrated state is over the limit of {MAX_STATE_BYTES} bytes"));
        }
        let rules = self.rules(runner.setup).expect("its kind has tags");
        Ok(Box::new(Migrated { base: (life, self.runtime.state_hash), rules, tags, state }))
    }
}
