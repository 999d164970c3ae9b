//! An actor as bytes: a snapshot, and the entries since. It is what a move sends, what the store
//! keeps, and what brings the actor back after a panic or a hung turn.

use bytes::{Buf, BufMut, Bytes};

use super::{CHECKSUM_BYTES, Extent, Item, Place, Wake};
use crate::api::errors::DataError;
use crate::api::tuning::log::PIECE_BYTES;
use crate::api::tuning::objects::MOST_EXTENTS;
use crate::api::tuning::turns::USUAL_ENTRY_BYTES;
use crate::cache::prefetch_at;
use crate::encoding::Rope;
use crate::ids::ActorId;

#[derive(Debug, Clone)]
pub(crate) struct Snapshot {
    pub(crate) runtime: Bytes,
    /// Empty if the game has no state.
    pub(crate) state: Bytes,
}

#[derive(Debug)]
pub(crate) struct Image {
    /// Absent until the stored part is fetched. Until then the entries are only the later ones.
    snapshot: Option<Snapshot>,
    entries: Rope,
    newest_entries: Vec<u8>,
    stored: Option<Stored>,
    /// How many bytes of the entries an upload under way covers.
    uploading: Option<usize>,
}

/// The part of an image that the store has.
#[derive(Debug)]
struct Stored {
    place: Place,
    /// How many bytes of the entries it has.
    len: usize,
    /// How many of the last extents this node has uploaded from the entries. A later upload may replace those.
    own_extents: usize,
    /// What was uploaded since the snapshot was.
    uploaded_bytes: usize,
}

/// An actor on its way to another node.
#[derive(Debug)]
pub(crate) struct Parcel {
    pub(crate) actor: ActorId,
    pub(crate) place: Option<Place>,
    /// The encoded image: the stored part of it if there is a place, or else all of it.
    pub(crate) image: Option<Rope>,
    /// The entries that the store lacks.
    pub(crate) entries: Rope,
}

impl Parcel {
    pub(crate) fn pointer(actor: ActorId, place: Place) -> Self {
        Self { actor, place: Some(place), image: None, entries: Rope::default() }
    }
}

impl Snapshot {
    /// The lengths of its two parts, the parts, and then `entries`.
    pub(crate) fn encode(&self, entries: Rope) -> Rope {
        let mut header = Vec::with_capacity(Self::LEDGER_OFFSET);
        header.put_u32_le(self.runtime.len() as u32);
        header.put_u32_le(self.state.len() as u32);
        let mut rope = Rope::from(Bytes::from(header));
        rope.push(self.runtime.clone());
        rope.push(self.state.clone());
        rope.append(entries);
        rope
    }

    /// Where the runtime state begins in an encoded image.
    pub(crate) const LEDGER_OFFSET: usize = 8;

    /// Leaves the entries in `bytes`.
    fn decode(bytes: &mut Bytes) -> Option<Self> {
        let (runtime, state) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
        let mut take = |len| (len <= bytes.len()).then(|| bytes.split_to(len));
        Some(Self { runtime: take(runtime as usize)?, state: take(state as usize)? })
    }
}

impl Image {
    pub(crate) fn new(snapshot: Snapshot) -> Self {
        let (entries, newest_entries) = Default::default();
        Self { snapshot: Some(snapshot), entries, newest_entries, stored: None, uploading: None }
    }

    /// Creates an image whose contents are in the object store, and not yet in memory.
    pub(crate) fn at(place: Place) -> Self {
        let stored = Some(Stored { place, len: 0, own_extents: 0, uploaded_bytes: 0 });
        let (entries, newest_entries) = Default::default();
        Self { snapshot: None, entries, newest_entries, stored, uploading: None }
    }

    pub(crate) fn decode(mut bytes: Bytes) -> Result<Self, DataError> {
        let snapshot = Snapshot::decode(&mut bytes)
            .ok_or(DataError::Inconsistent("a snapshot is cut short"))?;
        Ok(Self { entries: bytes.into(), ..Self::new(snapshot) })
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.snapshot.is_some()
    }

    pub(crate) fn runtime(&self) -> Option<&Bytes> {
        self.snapshot.as_ref().map(|snapshot| &snapshot.runtime)
    }

    pub(crate) fn snapshot_bytes(&self) -> usize {
        self.snapshot.as_ref().map_or(0, |it| it.runtime.len() + it.state.len())
    }

    pub(crate) fn entry_bytes(&self) -> usize {
        self.entries.len() + self.newest_entries.len()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.snapshot_bytes() + self.entry_bytes()
    }

    /// [Fetches](crate::cache) the memory that the next turn's entries will be appended to.
    pub(crate) fn prefetch_end(&self) {
        prefetch_at(self.newest_entries.as_ptr_range().end, USUAL_ENTRY_BYTES / 2);
    }

    pub(crate) fn append(&mut self, entries: &[u8]) {
        // Growing a large buffer would copy all of it, while the event loop waits.
        let room = self.newest_entries.capacity() - self.newest_entries.len();
        if self.newest_entries.len() >= PIECE_BYTES && entries.len() > room {
            self.all_entries();
        }
        self.newest_entries.extend_from_slice(entries);
    }

    /// Appends large entries without copying them.
    pub(crate) fn append_whole(&mut self, entries: Bytes) {
        self.all_entries().push(entries);
    }

    fn all_entries(&mut self) -> &mut Rope {
        if !self.newest_entries.is_empty() {
            self.entries.push(std::mem::take(&mut self.newest_entries).into());
        }
        &mut self.entries
    }

    /// The entries before this byte, and the rest.
    fn entries_cut_at(&mut self, byte: usize) -> (Rope, Rope) {
        let mut rest = self.all_entries().clone();
        (rest.split_to(byte), rest)
    }

    /// The entries from this byte on.
    fn entries_from(&mut self, byte: usize) -> Rope {
        let count = self.entry_bytes().saturating_sub(byte);
        if count == 0 { Rope::default() } else { self.all_entries().last(count) }
    }

    pub(crate) fn contents(&mut self) -> Option<(Snapshot, Rope)> {
        Some((self.snapshot.clone()?, self.all_entries().clone()))
    }

    /// Replaces the snapshot, and the first `covered` bytes of the entries, by a newer snapshot.
    pub(crate) fn rebase(&mut self, snapshot: Snapshot, covered: usize) {
        let entries = self.entries_from(covered);
        *self = Self { entries, ..Self::new(snapshot) };
    }

    /// Takes in the stored part, one buffer for each extent that it had when it was only there.
    pub(crate) fn fill(&mut self, extents: Vec<Bytes>) -> Result<(), DataError> {
        let mut extents = extents.into_iter();
        let Self { snapshot, mut entries, .. } = Self::decode(extents.next().unwrap_or_default())?;
        extents.for_each(|more| entries.push(more));
        let stored = self.stored.iter_mut().map(|it| &mut it.len);
        stored.chain(&mut self.uploading).for_each(|byte| *byte += entries.len());
        entries.append(std::mem::take(&mut self.entries));
        (self.snapshot, self.entries) = (snapshot, entries);
        Ok(())
    }

    /// The extents that [`fill`](Self::fill) wants.
    pub(crate) fn missing(&self) -> Vec<Extent> {
        let Some(stored) = self.stored.as_ref().filter(|_| !self.is_loaded()) else {
            return Vec::new();
        };
        let count = 1 + stored.place.more.len() - stored.own_extents;
        stored.place.extents().take(count).collect()
    }

    pub(crate) fn missing_bytes(&self) -> u64 {
        self.missing().iter().map(|extent| u64::from(extent.len)).sum()
    }

    /// Whether the store lacks any of it.
    pub(crate) fn is_dirty(&self) -> bool {
        self.stored.as_ref().is_none_or(|stored| stored.len < self.entry_bytes())
    }

    /// Its one extent, if the store has all of it there.
    pub(crate) fn only_extent(&self) -> Option<Extent> {
        let place = &self.stored.as_ref().filter(|_| !self.is_dirty())?.place;
        place.more.is_empty().then_some(place.first)
    }

    /// Whether the next upload would be all of it, in one extent.
    pub(crate) fn is_new(&self) -> bool {
        self.stored.is_none()
    }

    /// Whether uploading a new snapshot would now be cheaper than going on with entries.
    pub(crate) fn has_outgrown_its_place(&self) -> bool {
        self.stored.as_ref().is_some_and(|stored| {
            stored.uploaded_bytes > self.snapshot_bytes() || stored.place.more.len() >= MOST_EXTENTS
        })
    }

    /// Has the next upload write all of it again, so that its old objects can be deleted.
    pub(crate) fn leave_place(&mut self) {
        if self.is_loaded() {
            (self.stored, self.uploading) = (None, None);
        }
    }

    /// What to upload so that the store has all of it. As a rule that is only the new entries. If there would
    /// be too many extents, the last ones go with them, as far back as each is no larger than all that follows it.
    pub(crate) fn begin_upload(&mut self, actor: ActorId) -> Item {
        let end = self.entry_bytes();
        self.uploading = Some(end);
        let Some(Stored { place, len, own_extents, .. }) = &self.stored else {
            let (snapshot, entries) = self.contents().expect("what isn't stored is in memory");
            return Item::new(actor, None, snapshot.encode(entries));
        };
        let (mut kept, mut from) = (place.clone(), *len);
        let is_full = kept.more.len() + 1 >= MOST_EXTENTS;
        for replaced in 0..if is_full { *own_extents } else { 0 } {
            let is_small = |it: &mut Extent| replaced == 0 || payload_of(it) <= end - from;
            let Some(last) = kept.more.pop_if(is_small) else { break };
            from -= payload_of(&last);
        }
        Item::new(actor, Some(kept), self.entries_from(from))
    }

    /// Notes where the upload went. Returns false if the image has been replaced meanwhile.
    pub(crate) fn finish_upload(&mut self, place: &Place) -> bool {
        let Some(len) = self.uploading.take() else { return false };
        let (own_extents, uploaded_bytes) = match self.stored.as_ref().zip(place.more.last()) {
            Some((old, last)) => (
                old.own_extents + place.more.len() - old.place.more.len(),
                old.uploaded_bytes + payload_of(last),
            ),
            None => (0, 0),
        };
        self.stored = Some(Stored { place: place.clone(), len, own_extents, uploaded_bytes });
        true
    }

    /// All of it, for a node that should have it in memory as this one does.
    pub(crate) fn parcel(&mut self, actor: ActorId) -> Parcel {
        let place = self.stored.as_ref().map(|Stored { place, .. }| Place {
            wake: Wake::Now,
            label: super::Label::of_awake(place.label.get()),
            ..place.clone()
        });
        let (first, entries) = self.entries_cut_at(self.stored.as_ref().map_or(!0, |it| it.len));
        let image = self.snapshot.as_ref().map(|snapshot| snapshot.encode(first));
        Parcel { actor, place, image, entries }
    }
}

fn payload_of(extent: &Extent) -> usize {
    extent.len as usize - CHECKSUM_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;
    use crate::object_layout::{ObjectId, Packer, unseal};

    const ACTOR: ActorId = ActorId(1);

    /// Each checkpoint's one object.
    #[derive(Default)]
    struct Store(Vec<Bytes>);

    impl Store {
        fn upload(&mut self, image: &mut Image) -> Place {
            let checkpoint = self.0.len() as u32;
            let mut packer =
                Packer::after(ObjectId { written: 0, writer: NodeId(1), checkpoint, part: 0 });
            let place = packer.add(image.begin_upload(ACTOR));
            self.0.push(packer.objects.remove(0).into_parts().concat().into());
            assert!(image.finish_upload(&place) && place.extents().count() <= MOST_EXTENTS);
            place
        }

        fn fill(&self, image: &mut Image) {
            let read = |it: Extent| unseal(ACTOR, self.0[it.object.checkpoint as usize].clone());
            image.fill(image.missing().into_iter().flat_map(read).collect()).unwrap();
        }
    }

    fn image() -> Image {
        Image::new(Snapshot { runtime: Bytes::new(), state: vec![0; 1 << 20].into() })
    }

    #[test]
    fn checkpoints_upload_about_what_has_changed() {
        for (checkpoints, most_uploads_of_a_byte) in [(7, 1.01), (30, 2.5), (200, 5.0)] {
            let (mut store, mut image) = (Store::default(), image());
            store.upload(&mut image);
            for _ in 0..checkpoints {
                image.append(&[1; 1000]);
                store.upload(&mut image);
            }
            let uploaded = store.0[1..].iter().map(Bytes::len).sum::<usize>() as f64;
            let factor = uploaded / image.entry_bytes() as f64;
            assert!(factor <= most_uploads_of_a_byte, "{factor} after {checkpoints}");
        }
    }

    #[test]
    fn the_store_has_every_entry_once_whenever_the_image_moves_or_is_fetched() {
        for mut random in (0..50).map(fastrand::Rng::with_seed) {
            let (mut store, mut all) = (Store::default(), Vec::new());
            let mut image = Image::new(Snapshot { runtime: Bytes::new(), state: "state".into() });
            let mut place = store.upload(&mut image);
            for _ in 0..60 {
                match random.u8(..10) {
                    0 if place.extents().count() < MOST_EXTENTS => image = Image::at(place.clone()),
                    1 if !image.is_loaded() => store.fill(&mut image),
                    _ => {}
                }
                let entries = vec![random.u8(..); random.usize(..50)];
                all.extend(&entries);
                image.append(&entries);
                place = store.upload(&mut image);
                let mut recovered = Image::at(place.clone());
                store.fill(&mut recovered);
                assert_eq!(recovered.contents().unwrap().1.joined(), all);
            }
            if !image.is_loaded() {
                store.fill(&mut image);
            }
            assert_eq!(image.contents().unwrap().1.joined(), all);
        }
    }
}
