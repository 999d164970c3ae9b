//! Runs the game's code for views, and works out what brings a client from one version to another.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use decant_data::patch::view::UNCHANGED;
use decant_wire::{Code, Failure};

use super::history::{Account, Record};
use super::{Flow, Group, Made, Views, Watcher};
use crate::api::game::{Client, Instance, catching, no_such_actor};
use crate::api::views::{Difference, LoadView, View, ViewKind};
use crate::ids::SessionId;
use crate::mail::views::Version;

/// JavaScript's numbers are exact up to here.
const VERSIONS: u64 = 1 << 53;

/// What brings a client from one version to another.
#[derive(Clone)]
enum Step {
    Same,
    Patch(Bytes),
    Whole,
}

/// Makes each view and each patch once, however many clients get it.
pub(super) struct Maker<'a> {
    instance: &'a dyn Instance,
    load: LoadView,
    account: Arc<Account>,
    random: &'a mut fastrand::Rng,
    changes: u64,
    pub(super) groups: BTreeMap<Vec<u8>, Group>,
    /// The bytes of the last client's group.
    group: Vec<u8>,
    /// By the old version and the new one.
    steps: BTreeMap<(Version, Version), Step>,
    /// How many bytes it has written, or read back.
    pub(super) work: usize,
}

impl<'a> Maker<'a> {
    /// It takes the last views of the groups, which must be put back.
    pub(super) fn new(
        views: &mut Views,
        (kind, instance): (ViewKind, &'a dyn Instance),
        random: &'a mut fastrand::Rng,
    ) -> Self {
        Self {
            instance,
            load: kind.load,
            account: views.account.clone(),
            random,
            changes: views.changes,
            groups: std::mem::take(&mut views.groups),
            group: Vec::new(),
            steps: BTreeMap::new(),
            work: 0,
        }
    }

    /// The client's view, whether it gets that whole, and its body, unless there is nothing to send.
    pub(super) fn next_for(
        &mut self,
        (id, client): (SessionId, &Client),
        watcher: &Watcher,
        base: Version,
    ) -> Result<Option<(Arc<Made>, bool, Bytes)>, Failure> {
        self.group.clear();
        catching(|| self.instance.group(id, client, &mut self.group)).map_err(panicked)?;
        let new = self.view_of_group()?;
        let step = match &watcher.flow {
            Flow::Following(old) => match self.step(base, &new, |_| diff(&new, &*old.value)) {
                Step::Same => return Ok(None),
                step => step,
            },
            _ if base == new.version => Step::Same,
            _ => match watcher.trail.find(base) {
                Some(old) => self.step(base, &new, |maker| maker.diff_from_record(&new, old)),
                None => Step::Whole,
            },
        };
        let (is_whole, body) = match step {
            Step::Same => (false, Bytes::from_static(UNCHANGED)),
            Step::Patch(patch) => (false, patch),
            Step::Whole => (true, self.whole(&new)?),
        };
        Ok(Some((new, is_whole, body)))
    }

    fn step(&mut self, base: Version, new: &Made, make: impl FnOnce(&mut Self) -> Step) -> Step {
        if base == new.version {
            return Step::Same;
        } else if let Some(known) = self.steps.get(&(base, new.version)) {
            return known.clone();
        }
        let step = make(self);
        if let Step::Patch(patch) = &step {
            self.work += patch.len();
        }
        self.steps.entry((base, new.version)).or_insert(step).clone()
    }

    fn diff_from_record(&mut self, new: &Made, old: &Arc<Record>) -> Step {
        let mut bodies = Vec::from_iter(old.backwards().map(|it| &it.body[..]));
        bodies.reverse();
        self.work += old.chain_bytes;
        (self.load)(bodies[0], &bodies[1..]).map_or(Step::Whole, |old| diff(new, &*old))
    }

    fn whole(&mut self, made: &Made) -> Result<Bytes, Failure> {
        let write = || match made.value.whole() {
            Ok(whole) => {
                self.work += whole.len();
                Ok(whole.into_boxed_slice().into())
            }
            Err(why) => Err(Failure::new(Code::TooLarge, format!("the view can't be sent: {why}"))),
        };
        made.whole.get_or_init(write).clone()
    }

    fn view_of_group(&mut self) -> Result<Arc<Made>, Failure> {
        let last = match self.groups.get(&self.group) {
            Some(group) if group.as_of == self.changes => return group.view.clone(),
            last => last.and_then(|it| it.view.clone().ok()),
        };
        let view = catching(|| self.make(last)).map_err(panicked).flatten();
        self.groups.insert(self.group.clone(), Group { view: view.clone(), as_of: self.changes });
        view
    }

    /// Makes the group's view, which keeps its version if it is the same as the `last`.
    fn make(&mut self, last: Option<Arc<Made>>) -> Result<Arc<Made>, Failure> {
        let value = self.instance.view(&self.group).ok_or_else(no_such_actor)?;
        let version = Version(self.random.u64(1..VERSIONS));
        let mut made = Made { version, value, record: None, whole: OnceLock::new() };
        let mut link = None;
        if let Some(last) = last {
            match self.step(last.version, &made, |_| diff(&made, &*last.value)) {
                Step::Same => return Ok(last),
                Step::Patch(patch) => {
                    link = last.record.clone().filter(|it| it.may_be_followed()).zip(Some(patch));
                }
                Step::Whole => {}
            }
        }
        if let Some((before, patch)) = link {
            made.record = self.account.record(Some(before), (version, patch));
        } else if self.account.has_room() {
            let whole = self.whole(&made)?;
            made.record = self.account.record(None, (version, whole));
        }
        Ok(Arc::new(made))
    }
}

fn diff(new: &Made, old: &dyn View) -> Step {
    match new.value.difference(old) {
        Difference::None => Step::Same,
        Difference::Patch(patch) => Step::Patch(patch.into_boxed_slice().into()),
        Difference::TooGreat => Step::Whole,
    }
}

fn panicked(message: String) -> Failure {
    Failure::new(Code::Panicked, message)
}
