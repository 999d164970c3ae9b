//! Writing a node's actors to a backup, one batch after another: pack and export.

use std::sync::Arc;

use super::batches::{Batch, Batches};
use super::restore::WAS_AWAKE;
use crate::actor::{Setup, address_in, fold_image, interruption, summarize};
use crate::api::actors::ActorName;
use crate::api::backup::{Export, Part, checksum};
use crate::api::errors::DataError;
use crate::api::tuning::operator::ACTORS_NAMED;
use crate::api::work::{JobId, Lane, Worker};
use crate::context::{Budget, Context};
use crate::driver::Action;
use crate::encoding::Rope;
use crate::jobs::{BackupSoFar, JobResult};
use crate::log::{INDEX_SEAL, Record};
use crate::object_layout::{Image, Item, ObjectId, Packer, Parcel, Records, Sleep, Wake};
use crate::version::Version;

pub(super) struct Writer {
    url: String,
    version: Version,
    pub(super) batches: Batches,
    /// Absent while the `job` has it.
    packed: Option<BackupSoFar>,
    job: Option<JobId>,
    is_last_batch: bool,
    is_exporting: bool,
    actors: u64,
}

impl Writer {
    pub(super) fn new(cx: &Context, batches: Batches, url: String) -> Self {
        let written = (cx.now.wall.0 / 1_000_000) as u32;
        let index = ObjectId { written, writer: cx.me.id, checkpoint: cx.last_cut.0, part: 0 };
        let key = index.key();
        let part = Part { prefix: key[..key.len() - 1].into(), ..Part::default() };
        Self {
            url,
            version: cx.view.version(),
            batches,
            packed: Some(BackupSoFar {
                index,
                records: Records::default(),
                packer: Packer::after(index),
                part,
            }),
            job: None,
            is_last_batch: false,
            is_exporting: false,
            actors: 0,
        }
    }

    pub(super) fn actors(&self) -> u64 {
        self.actors
    }

    /// Returns this node's part of the backup, once all of it has been written.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        setup: &Arc<Setup>,
        budget: Budget,
    ) -> Option<Part> {
        self.batches.advance(cx, budget);
        let packed = self.packed.as_mut().filter(|_| !self.is_exporting)?;
        if let Some(object) = packed.packer.objects.pop() {
            packed.part.objects += 1;
            packed.part.bytes += object.len as u64;
            let (number, url, key) = (cx.last_cut, self.url.clone(), object.id.key());
            cx.act(Action::Export(Export { number, url, key, parts: object.into_parts() }));
            self.is_exporting = true;
        } else if self.is_last_batch {
            return Some(packed.part.clone());
        } else if let Some((batch, left)) = self.batches.take() {
            self.is_last_batch = left.is_empty();
            let packed = self.packed.take()?;
            let (setup, version, is_last) = (setup.clone(), self.version, self.is_last_batch);
            let pack = move |worker: &mut dyn Worker| {
                JobResult::Backup(Box::new(packed.add((&setup, version), worker, batch, is_last)))
            };
            self.job = Some(cx.spawn(Lane::Bulk, pack));
            cx.wake_now();
        }
        None
    }

    pub(super) fn take_packed(&mut self, packed: BackupSoFar) {
        (self.job, self.actors) = (None, self.packed.insert(packed).part.actors);
    }

    pub(super) fn waits_for(&self, job: JobId) -> bool {
        self.job == Some(job)
    }

    pub(super) fn note_exported(&mut self) {
        self.is_exporting = false;
    }
}

impl BackupSoFar {
    fn add(
        mut self,
        (setup, version): (&Setup, Version),
        worker: &mut dyn Worker,
        batch: Batch,
        is_last: bool,
    ) -> Result<Self, DataError> {
        for Parcel { actor, place, image, entries } in batch.into_values() {
            let mut is_tombstone = place.as_ref().is_some_and(|it| it.lives() == Some(false));
            let (mut wake, label) =
                place.map_or((Wake::Now, Default::default()), |it| (it.wake, it.label));
            let mut bytes = image.unwrap_or_default();
            bytes.append(entries);
            // The image of a sleeping actor is fit for a backup as it is.
            if wake == Wake::Now {
                let mut image = Image::decode(bytes.joined())?.contents().expect("it is in memory");
                match fold_image(setup, worker, &image) {
                    Ok(snapshot) => {
                        bytes = snapshot.clone().encode(Rope::default());
                        image = (snapshot, Rope::default());
                    }
                    Err(why) if self.part.halted.len() < ACTORS_NAMED => {
                        let name = address_in(&image.0.runtime)
                            .map_or(ActorName::Id(actor), ActorName::Address);
                        self.part.halted.push(format!("{name}: {why}"))
                    }
                    Err(_) => self.part.more_halted += 1,
                }
                let parked;
                (parked, is_tombstone) = summarize(setup, worker, &image).unwrap_or_default();
                // Status counts them in the restored cluster, long before the actor's turn to wake.
                if parked > 0 {
                    wake = Wake::Later(Sleep { due: WAS_AWAKE, parked, ..Sleep::default() });
                }
            }
            bytes.push(interruption());
            // A restore has them all sleep, so only an end needs a note.
            let lives = wake.note_of_life(version, is_tombstone.then_some(false));
            let place = self.packer.add(Item { actor, kept: None, bytes, wake, label, lives });
            Record::Stored(actor, place).add_to(&mut self.records);
            self.part.actors += u64::from(!is_tombstone);
        }
        if is_last {
            let index = std::mem::take(&mut self.records).into_object(self.index, INDEX_SEAL);
            self.packer.objects.push(index);
        }
        // All of these are exported before the next batch, so none of them grows any more.
        for object in &self.packer.objects {
            let (checksums, number) = (&mut self.part.checksums, object.id.part as usize);
            checksums.resize(checksums.len().max(number + 1), 0);
            checksums[number] = checksum(object.pieces());
        }
        Ok(self)
    }
}
