//! Packing many actors' images into few objects, and uploading those.

use bytes::{Buf, Bytes};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::{Extent, Label, ObjectId, Place, Wake};
use crate::api::objects::ObjectRequest;
use crate::api::tuning::objects::{COPIED_BYTES, OBJECT_BYTES};
use crate::encoding::Rope;
use crate::ids::ActorId;
use crate::version::Since;

pub(crate) const CHECKSUM_BYTES: usize = 8;

/// What one actor adds to the store.
#[derive(Debug)]
pub(crate) struct Item {
    pub(crate) actor: ActorId,
    /// The extents that `bytes` come after, unless those begin with a snapshot.
    pub(crate) kept: Option<Place>,
    pub(crate) bytes: Rope,
    pub(crate) wake: Wake,
    pub(crate) label: Since<20, Label>,
    pub(crate) lives: Since<21, bool>,
}

impl Item {
    /// That of an actor that is awake.
    pub(crate) fn new(actor: ActorId, kept: Option<Place>, bytes: Rope) -> Self {
        Self {
            actor,
            kept,
            bytes,
            wake: Wake::Now,
            label: Since::default(),
            lives: Since::default(),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Object {
    pub(crate) id: ObjectId,
    parts: Vec<Bytes>,
    newest: Vec<u8>,
    pub(crate) len: usize,
}

impl Object {
    pub(crate) fn new(id: ObjectId) -> Self {
        Self { id, parts: Vec::new(), newest: Vec::new(), len: 0 }
    }

    /// The mark that `index` has a successor. It has a byte, since other nodes look for an upload by reading one.
    pub(crate) fn succession_of(index: ObjectId) -> Self {
        Self { newest: vec![0], len: 1, ..Self::new(index.succession()) }
    }

    /// Appends a checksum and then the bytes. The checksum also covers the actor's id, so a pointer
    /// to another actor's bytes is detected.
    pub(crate) fn seal(&mut self, actor: ActorId, bytes: &Rope) -> Extent {
        self.seal_copying_under(COPIED_BYTES, actor, bytes)
    }

    /// The same, and shares the parts that have at least `least` bytes.
    pub(super) fn seal_copying_under(
        &mut self,
        least: usize,
        actor: ActorId,
        bytes: &Rope,
    ) -> Extent {
        let mut checksum = Xxh3::with_seed(actor.0 as u64);
        bytes.parts().for_each(|part| checksum.update(part));
        self.newest.extend(checksum.digest().to_le_bytes());
        for part in bytes.parts() {
            if part.len() < least {
                self.newest.extend_from_slice(part);
            } else {
                let newest = (!self.newest.is_empty()).then(|| std::mem::take(&mut self.newest));
                self.parts.extend(newest.map(Bytes::from).into_iter().chain([part.clone()]));
            }
        }
        let (offset, len) = (self.len, CHECKSUM_BYTES + bytes.len());
        self.len += len;
        Extent { object: self.id, offset: offset as u32, len: len as u32 }
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|part| &part[..]).chain([&self.newest[..]])
    }

    pub(crate) fn into_parts(mut self) -> Vec<Bytes> {
        self.parts.push(self.newest.into());
        self.parts.retain(|part| !part.is_empty());
        self.parts
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = ObjectRequest> {
        let (keys, parts) = (self.id.keys(), self.into_parts());
        keys.map(move |key| ObjectRequest::Put { key, parts: parts.clone() })
    }
}

/// The bytes of an extent, if their checksum is right.
pub(crate) fn unseal(actor: ActorId, mut extent: Bytes) -> Option<Bytes> {
    let checksum = extent.try_get_u64_le().ok()?;
    (xxh3_64_with_seed(&extent, actor.0 as u64) == checksum).then_some(extent)
}

/// Fills one object after another. It runs on a worker.
pub(crate) struct Packer {
    /// The objects are numbered on from this one.
    last: ObjectId,
    /// Whether the last object takes more items.
    is_open: bool,
    pub(crate) objects: Vec<Object>,
}

impl Packer {
    pub(crate) fn after(index: ObjectId) -> Self {
        Self { last: index, is_open: false, objects: Vec::new() }
    }

    /// Has the next item begin a new object.
    pub(crate) fn close_object(&mut self) {
        self.is_open = false;
    }

    pub(crate) fn add(&mut self, Item { actor, kept, bytes, wake, label, lives }: Item) -> Place {
        let has_room = |object: &Object| object.len + bytes.len() <= OBJECT_BYTES;
        if !(self.is_open && self.objects.last().is_some_and(has_room)) {
            self.is_open = true;
            self.last.part += 1;
            self.objects.push(Object::new(self.last));
        }
        let extent = self.objects.last_mut().expect("one was just added").seal(actor, &bytes);
        let Some(Place { first, mut more, .. }) = kept else {
            return Place { first: extent, more: Vec::new(), wake, label, lives };
        };
        more.push(extent);
        Place { first, more, wake, label, lives }
    }
}
