//! Gives sleepers new labels, if a release has changed their tags or they have none.
//!
//! It walks through the catalog, and has a worker read a few images at a time. None of them wakes, so an actor that
//! this build can't load stays asleep.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::Storage;
use crate::actor::{Relabelled, Setup, label_of};
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::memory::PACE_STEP;
use crate::api::tuning::tags::{LABELLED_AT_ONCE, LABELLING_PAUSE, SCANNED_AT_ONCE};
use crate::api::work::{JobId, Lane};
use crate::cold_storage::Fetcher;
use crate::context::Context;
use crate::host::actors::{Slot, Stay};
use crate::host::parts::Parts;
use crate::ids::{self, ActorId, Range};
use crate::jobs::{Errand, Fetched, JobResult};
use crate::object_layout::{Class, Image, Label, Place, Snapshot};
use crate::time::Instant;
use crate::version::{Since, Version};

#[derive(Default)]
pub(crate) struct Labelling {
    /// The ids that the walk under way has yet to pass.
    left: Option<Range>,
    /// The sleepers that are being read, with their rows as they were.
    batch: BTreeMap<ActorId, Place>,
    step: Step,
    resumes_at: Instant,
    /// How many sleepers the walk has tried, and how many of them have got a label.
    counts: (usize, usize),
    /// Whether some have a new image that the store is yet to get.
    awaits_checkpoint: bool,
    version: Version,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Fetching(Box<Fetcher>, Vec<(ActorId, Vec<Bytes>)>),
    Reading(JobId),
}

impl Labelling {
    pub(crate) fn take_fetched(&mut self, fetched: Fetched) {
        if let Step::Fetching(fetcher, images) = &mut self.step {
            let gathered = fetcher.gather(fetched).into_iter();
            images.extend(gathered.filter_map(|(id, extents)| Some((id, extents.ok()?))));
        }
    }

    /// Takes the walk back to the sleepers of a job that hangs. The one that it hangs on is in quarantine then.
    pub(in crate::host) fn give_up(&mut self, job: JobId) {
        if self.end_reading(job) {
            self.left = self.batch.keys().next().map(|&first| Range { first, ..Range::ALL });
        }
    }

    /// Returns whether this job was awaited.
    fn end_reading(&mut self, job: JobId) -> bool {
        let is_awaited = matches!(self.step, Step::Reading(it) if it == job);
        if is_awaited {
            self.step = Step::Idle;
        }
        is_awaited
    }
}

impl Storage {
    pub(in crate::host) fn advance_labelling(&mut self, parts: &mut Parts, setup: &Arc<Setup>) {
        self.follow_version(parts);
        let Parts { cx, log, .. } = parts;
        if matches!(self.labelling.step, Step::Idle)
            && cx.is_past(self.labelling.resumes_at)
            && cx.view.version().gate::<20>().is_some()
            && log.has_room_for_bulk()
            && !log.is_over_its_limit()
            && self.checkpoints.awaited_bytes() <= cx.config.idle_bytes()
        {
            self.begin_batch(parts);
        }
        let (Labelling { batch, step, .. }, cx) = (&mut self.labelling, &mut *parts.cx);
        let Step::Fetching(fetcher, images) = step else { return };
        fetcher.advance(cx);
        if fetcher.waiting() == 0 {
            fetcher.stop(cx);
            let (setup, places, images) = (setup.clone(), batch.clone(), std::mem::take(images));
            let version = cx.view.version();
            *step = Step::Reading(cx.spawn(Lane::Bulk, move |worker| {
                let labels = images.into_iter().filter_map(|(id, extents)| {
                    let mut image = Image::at(places[&id].clone());
                    image.fill(extents).ok()?;
                    Some((id, label_of(&setup, worker, (&image.contents()?, version))?))
                });
                JobResult::Labels(labels.collect())
            }));
        }
    }

    fn begin_batch(&mut self, Parts { cx, actors, shards, .. }: &mut Parts) {
        let (lasting, catalog) = (self.lasting(actors), &self.catalog);
        let has_room =
            |class| lasting.has_room_for_tags(&cx.config, catalog.has_few_tags_of(class));
        let is_due = |class: &Class| self.index.taggings.is_outdated(*class) && has_room(*class);
        let (due, it) =
            (Vec::from_iter(catalog.sleeping_classes().filter(is_due)), &mut self.labelling);
        let Some(left) = it.left else {
            self.checkpoints.is_hurried |= std::mem::take(&mut it.awaits_checkpoint);
            let was_in_vain = matches!(std::mem::take(&mut it.counts), (1.., 0));
            it.resumes_at =
                cx.after(if was_in_vain { LABELLING_PAUSE.1 } else { LABELLING_PAUSE.0 });
            return it.left = (!due.is_empty()).then_some(Range::ALL);
        };
        let (mut fetcher, mut bytes) = (Fetcher::new(Errand::Labels), 0);
        (it.left, it.batch) = Default::default();
        for (id, class) in self.catalog.classes(left).take(SCANNED_AT_ONCE.0) {
            it.left = ids::after(left, Some(id));
            let is_due = class.is_some_and(|class| due.contains(&class));
            if is_due && shards.is_at_home(id) && actors.get(id).is_none() {
                let place = self.catalog.get(id).expect("it has a row");
                bytes += u64::from(place.first.len);
                fetcher.fetch_ahead(id, place.extents().collect());
                it.batch.insert(id, place);
                if it.batch.len() >= LABELLED_AT_ONCE.0 || bytes >= LABELLED_AT_ONCE.1 {
                    break;
                }
            }
        }
        it.counts.0 += it.batch.len();
        if !it.batch.is_empty() {
            it.step = Step::Fetching(Box::new(fetcher), Vec::new());
        }
        it.resumes_at = cx.after(if cx.pressure.is_high() { TICK } else { PACE_STEP });
        cx.wake_at(it.resumes_at);
    }

    pub(in crate::host) fn take_labels(
        &mut self,
        parts: &mut Parts,
        job: JobId,
        mut labels: Vec<(ActorId, Relabelled)>,
    ) {
        if !self.labelling.end_reading(job) {
            return;
        }
        warn_once(parts.cx, &mut labels);
        for (id, ((label, _), snapshot)) in labels {
            let place = self.labelling.batch.remove(&id).expect("it is of this batch");
            let is_unchanged = self.catalog.get(id).as_ref() == Some(&place);
            self.labelling.counts.1 += 1;
            if is_unchanged && parts.shards.is_at_home(id) && parts.actors.get(id).is_none() {
                match snapshot {
                    Some(snapshot) => self.store_anew(parts, (id, &place), snapshot, label),
                    None => {
                        let label = Since::new(parts.cx.view.version(), label);
                        self.log_place(parts, id, Place { label, ..place });
                    }
                }
            }
        }
    }

    /// Has the next checkpoint store a sleeper's new snapshot, as a compaction would. Only then does its label count.
    fn store_anew(
        &mut self,
        parts: &mut Parts,
        (id, place): (ActorId, &Place),
        snapshot: Snapshot,
        label: Label,
    ) {
        self.index.doubt(id, Some(&label));
        let mut slot = Slot::new(Image::new(snapshot), place.lives());
        (slot.stay, slot.label, slot.chores.resend) = (Stay::Asleep(place.wake), Some(label), true);
        self.checkpoints.note_awaited(slot.weight());
        self.add_slot(parts.actors, id, slot);
        self.labelling.awaits_checkpoint = true;
    }

    /// Has the actors that owe a label visited once the cluster's version lets them log it.
    fn follow_version(&mut self, Parts { cx, actors, shards, .. }: &mut Parts) {
        if std::mem::replace(&mut self.labelling.version, cx.view.version()) == cx.view.version() {
            return;
        }
        self.labelling.resumes_at = cx.now.instant;
        for id in self.index.taggings.classes().flat_map(|it| self.index.in_doubt(it, Range::ALL)) {
            if shards.get(id).is_some()
                && let Some(slot) =
                    actors.get_mut(id).filter(|it| it.image.is_loaded() && !it.is_asleep())
            {
                slot.chores.resend = true;
                actors.make_ready(id);
                cx.wake_now();
            }
        }
    }
}

/// A release may spoil the tags of millions.
fn warn_once(cx: &mut Context, labels: &mut [(ActorId, Relabelled)]) {
    if let Some(warning) = labels.iter_mut().find_map(|(_, ((_, warning), _))| warning.take()) {
        cx.warn(*warning);
    }
}
