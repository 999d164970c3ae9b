//! Finds the actors that a log of format 8 has left with turns to replay. Only release 0.1.0 can finish those.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::actor::format8::needs_replay;
use crate::encoding::take_stored;
use crate::ids::{ActorId, Index, Range};
use crate::log::{Assembly, INDEX_SEAL, Payload, Record};
use crate::object_layout::{Image, ObjectId, Place, Wake, unseal};

/// What matters of a record.
#[derive(Clone)]
enum Step {
    /// Nothing before it is needed, if these objects of an index were stored.
    Start(Vec<ObjectId>),
    Actor(ActorId, Ending),
    Gone(Range),
}

/// Where an actor's last change of state is.
#[derive(Clone)]
enum Ending {
    Stored(Place),
    Logged { needs_replay: bool },
}

/// What one disk has of a log.
#[derive(Default)]
pub struct OldLog {
    /// Its last batch.
    pub last: Index,
    steps: Vec<Step>,
    assembly: Assembly,
}

impl OldLog {
    /// Takes the batches in order. What came before a gap is dropped.
    pub fn add(&mut self, index: Index, batch: &[u8]) {
        if index.previous() != std::mem::replace(&mut self.last, index) {
            self.steps.clear();
        }
        self.steps.extend((index == Index(1)).then(|| Step::Start(Vec::new())));
        self.add_records(batch);
    }

    fn add_records(&mut self, mut records: &[u8]) {
        while let Ok(record) = take_stored(&mut records) {
            let step = self.step(record);
            self.steps.extend(step);
        }
    }

    fn step(&mut self, record: Record) -> Option<Step> {
        Some(match record {
            Record::Checkpoint { index, .. } => Step::Start(index),
            Record::Reopened { .. } => Step::Start(Vec::new()),
            Record::Stored(actor, place) => Step::Actor(actor, Ending::Stored(place)),
            Record::Gone(actor) => Step::Gone(Range::only(actor)),
            Record::Clear(range) => Step::Gone(range),
            Record::Piece(piece) => {
                let bytes = self.assembly.add(&piece)?;
                let needs_replay = match piece.payload {
                    Payload::Entries => needs_replay(&bytes)?,
                    _ => image_needs_replay(bytes),
                };
                Step::Actor(piece.actor, Ending::Logged { needs_replay })
            }
            _ => return None,
        })
    }

    /// How many actors have turns to replay, unless this disk has too little of the log to tell. `read` gives the object
    /// with a key, if there is one.
    pub fn count_unfinished<E>(
        &self,
        mut read: impl FnMut(String) -> Result<Option<Bytes>, E>,
    ) -> Result<Option<usize>, E> {
        let Some(steps) = self.steps_from_a_start(&mut read)? else { return Ok(None) };
        let mut actors = BTreeMap::new();
        for step in steps {
            match step {
                Step::Start(_) => {}
                Step::Actor(actor, ending) => _ = actors.insert(actor, ending),
                Step::Gone(range) => actors.extract_if(range.ids(), |_, _| true).for_each(drop),
            }
        }
        let (mut count, mut objects) = (0, BTreeMap::<_, Vec<_>>::new());
        for (actor, ending) in actors {
            match ending {
                Ending::Logged { needs_replay } => count += usize::from(needs_replay),
                // An actor was saved before it fell asleep.
                Ending::Stored(place) if place.wake != Wake::Now => {}
                Ending::Stored(place) => {
                    place.extents().enumerate().for_each(|(number, extent)| {
                        objects.entry(extent.object).or_default().push((actor, number, extent));
                    })
                }
            }
        }
        let mut images = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (object, extents) in objects {
            let object = read(object.key())?.unwrap_or_default();
            for (actor, number, extent) in extents {
                let sealed = object.get(extent.offset as usize..extent.end() as usize);
                let bytes = sealed.and_then(|it| unseal(actor, Bytes::copy_from_slice(it)));
                images.entry(actor).or_default().insert(number, bytes);
            }
        }
        // No release can finish an actor whose image is damaged.
        let whole =
            images.into_values().filter_map(|it| it.into_values().collect::<Option<Vec<_>>>());
        Ok(Some(count + whole.filter(|parts| image_needs_replay(parts.concat().into())).count()))
    }

    /// The records of the first index that the store has, and those of the log since.
    fn steps_from_a_start<E>(
        &self,
        read: &mut impl FnMut(String) -> Result<Option<Bytes>, E>,
    ) -> Result<Option<Vec<Step>>, E> {
        'starts: for (at, step) in self.steps.iter().enumerate() {
            let Step::Start(index) = step else { continue };
            let mut start = Self::default();
            for object in index {
                let copies = object.keys().map(&mut *read).collect::<Result<Vec<_>, E>>()?;
                match copies.into_iter().find_map(|it| unseal(INDEX_SEAL, it?)) {
                    Some(records) => start.add_records(&records),
                    None => continue 'starts,
                }
            }
            return Ok(Some([&start.steps, &self.steps[at..]].concat()));
        }
        Ok(None)
    }
}

fn image_needs_replay(image: Bytes) -> bool {
    let contents = Image::decode(image).ok().and_then(|mut it| it.contents());
    contents.and_then(|(_, entries)| needs_replay(&entries.joined())) == Some(true)
}
