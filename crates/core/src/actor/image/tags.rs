//! Deriving an actor's tags. They follow from its state, and so are logged only with a [migrated](super::migrated) one.
//!
//! A visit reports a new label only once all turns that it shows are among the visit's entries. So the host's
//! index keeps step with its log.

use decant_wire::{Code, Failure};

use super::state::GameRunner;
use crate::actor::{Actor, Setup, fold_image};
use crate::api::game::{Instance, catching};
use crate::api::warning::Warning;
use crate::api::work::Worker;
use crate::encoding::Rope;
use crate::object_layout::{Label, Snapshot};
use crate::version::{Gate, Version};

/// A state's tags as bytes, or why it has none.
pub(super) type Derived = Result<Vec<u8>, String>;

/// The tags of an actor's last good state.
#[derive(Default)]
pub(super) struct StateTags {
    /// Absent until they are derived.
    pub(super) derived: Option<Derived>,
    is_reported: bool,
    /// Whether that state has come from `migrate`, and no turn has followed.
    pub(super) is_of_migrated: bool,
}

impl StateTags {
    pub(super) fn are_good(&self) -> bool {
        matches!(self.derived, Some(Ok(_)))
    }

    pub(super) fn set(&mut self, new: Derived) {
        if self.derived.as_ref() != Some(&new) {
            (self.derived, self.is_reported) = (Some(new), false);
        }
        self.is_of_migrated = false;
    }

    pub(super) fn set_of_migrated(&mut self, new: Derived) {
        self.set(new);
        self.is_of_migrated = true;
    }

    pub(super) fn are_of_migrated(&self) -> bool {
        self.is_of_migrated && self.are_good()
    }

    /// Derives them after turns, which fail if they have spoiled them. But a release may have done that, and
    /// must not stop the actor.
    pub(super) fn after_turns(&self, instance: &dyn Instance) -> Result<Derived, Failure> {
        match catching(|| instance.tags()) {
            new if matches!(self.derived, Some(Err(_))) => Ok(new.flatten()),
            Err(panic) => Err(Failure::new(Code::Panicked, panic)),
            Ok(Err(why)) => Err(Failure::new(Code::TooLarge, format!("it can't be tagged: {why}"))),
            Ok(new) => Ok(new),
        }
    }
}

/// A new label, with a warning if it says that the tags can't be derived.
pub(crate) type Labelled = (Label, Option<Box<Warning>>);

impl Actor {
    /// Whether its host may have other tags than its state has.
    pub(in crate::actor) fn has_new_tags(&self, setup: &Setup) -> bool {
        !self.state.tags.is_reported && setup.taggings.of(self.address().kind()).is_some()
    }

    /// Whether its label is unknown until a visit that may write to the log.
    pub(crate) fn owes_label(&self) -> bool {
        !self.fallback.is_empty() || (!self.state.tags.is_reported && self.must_log_migrated())
    }

    /// Its label, if that may have changed and no turn is unsaved. That of unsaved turns is kept with them.
    /// It has `entries` if it may write to the log.
    pub(in crate::actor) fn take_label(
        &mut self,
        runner: &mut GameRunner,
        entries: Option<(Gate<21>, &mut Vec<u8>)>,
    ) -> Option<Labelled> {
        if self.state.tags.is_reported {
            return None;
        }
        let (setup, exists) = (runner.setup, !self.is_tombstone());
        let is_wanted = exists && self.has_new_tags(setup);
        if is_wanted {
            self.state.load_for_tags(runner, &self.runtime.address);
        }
        self.runtime.drop_old_migrated();
        if self.must_log_migrated() {
            let is_saved = self.unsaved.as_ref().is_none_or(|it| !it.has_turns());
            let (gate, entries) = entries.filter(|_| is_saved && self.fallback.is_empty())?;
            self.log_migrated(runner, gate, entries);
        }
        let derived = self.state.tags.derived.as_ref().filter(|_| is_wanted);
        let why = derived.and_then(|it| it.as_ref().err()).filter(|_| self.halt().is_none());
        let warning =
            why.map(|why| Warning::Untagged { actor: self.address().clone(), why: why.clone() });
        let tags = derived.map(|it| it.as_deref().map_err(drop));
        let label = setup.taggings.label(self.address(), tags);
        if let Some(unsaved) = self.unsaved.as_mut().filter(|it| it.has_turns()) {
            unsaved.note_label(label);
            return None;
        }
        self.state.tags.is_reported = true;
        Some((label, warning.map(Box::new)))
    }
}

/// A sleeper's label, and the snapshot that must replace its image before that counts.
pub(crate) type Relabelled = (Labelled, Option<Snapshot>);

/// There is none if it would need a migrated state, which this version can't keep.
pub(crate) fn label_of(
    setup: &Setup,
    worker: &mut dyn Worker,
    (image, version): (&(Snapshot, Rope), Version),
) -> Option<Relabelled> {
    let runner = &mut GameRunner::new(setup, worker);
    let mut copy = Actor::restore(runner, image).ok()?;
    runner.life = Some(copy.life());
    runner.worker.note_life(copy.life());
    let mut entries = Vec::new();
    let labelled = copy.take_label(runner, version.gate().map(|it| (it, &mut entries)));
    copy.state.unload();
    copy.state.drop_unloaded(runner, &copy.runtime.address);
    let snapshot = (!entries.is_empty()).then(|| {
        let mut image = image.clone();
        image.1.push(entries.into());
        fold_image(setup, runner.worker, &image)
    });
    Some((labelled?, snapshot.transpose().ok()?))
}
