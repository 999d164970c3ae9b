//! Where in the object store an actor is.

use serde::{Deserialize, Serialize};

use super::{Class, Label};
use crate::ids::NodeId;
use crate::time::WallTime;
use crate::version::{Since, Version};

/// The prefix of every object's key.
pub(crate) const PREFIX: &str = "snapshots/";
/// Ends the key of an index's second copy.
const COPY: &str = "-copy";
/// The part that is no pack, but says that an index has a successor.
const SUCCESSION: u32 = u32::MAX;

/// The name of an object. It is never used twice, since a node's id is new at every start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ObjectId {
    /// When it was written, in seconds since 1970. A wrong clock only changes how soon it is
    /// compacted or deleted.
    pub(crate) written: u32,
    pub(crate) writer: NodeId,
    /// Counts the writer's checkpoints.
    pub(crate) checkpoint: u32,
    /// 0 is the checkpoint's index, and the rest are its packs of images.
    pub(crate) part: u32,
}

impl ObjectId {
    pub(crate) fn key(self) -> String {
        let Self { written, writer, checkpoint, part } = self;
        format!("{PREFIX}{writer}-{written}-{checkpoint}-{part}")
    }

    /// Every key that it is stored under. All of a dead node's actors depend on its index, so an
    /// index is stored twice.
    pub(crate) fn keys(self) -> impl Iterator<Item = String> {
        std::iter::once(self.key()).chain((self.part == 0).then(|| self.key() + COPY))
    }

    /// The object with this key, if it is one of ours.
    pub(crate) fn of(key: &str) -> Option<Self> {
        let mut fields = key.strip_prefix(PREFIX)?.split('-');
        let writer = fields.next()?.parse().ok()?;
        let mut number = || fields.next()?.parse().ok();
        let id = Self { writer, written: number()?, checkpoint: number()?, part: number()? };
        id.keys().any(|it| it == key).then_some(id)
    }

    /// The object that is stored once the log has committed the index after this one. Its key is known without a listing.
    pub(crate) fn succession(self) -> Self {
        Self { part: SUCCESSION, ..self }
    }

    pub(crate) fn is_succession(self) -> bool {
        self.part == SUCCESSION
    }

    /// The index whose second copy has this key.
    pub(crate) fn of_copy(key: &str) -> Option<Self> {
        Self::of(key).filter(|_| key.ends_with(COPY))
    }
}

/// Some bytes of an object, which begin with their checksum.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub(crate) object: ObjectId,
    pub(crate) offset: u32,
    pub(crate) len: u32,
}

impl Extent {
    pub(crate) fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }
}

/// An actor's image in the store.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// A snapshot, and maybe some entries.
    pub(crate) first: Extent,
    /// Later entries. An actor that sleeps has none.
    pub(crate) more: Vec<Extent>,
    pub(crate) wake: Wake,
    /// An awake actor's has only its kind, since its tags would soon be outdated.
    pub(crate) label: Since<20, Label>,
    /// Whether the actor lives as of this image, if that is known and `wake` doesn't say so.
    pub(crate) lives: Since<21, bool>,
}

impl Place {
    /// Whether the actor lives as of this image, and is no tombstone. Only a visit can tell if this doesn't.
    pub(crate) fn lives(&self) -> Option<bool> {
        self.lives.get().copied().or(self.wake.implies_life())
    }

    /// The class of its label, if that has tags.
    pub(crate) fn tagged_class(&self) -> Option<Class> {
        self.label.get().filter(|it| !it.tags.is_empty()).map(|it| it.class)
    }

    /// Leaves the label of a kind that had no tags, so that a build with tags derives them again.
    pub(crate) fn drop_tags(&mut self) {
        self.label = Label::of_awake(self.label.get());
    }

    pub(crate) fn extents(&self) -> impl Iterator<Item = Extent> {
        std::iter::once(self.first).chain(self.more.iter().copied())
    }
}

/// When the owner must load an actor, if no mail comes for it before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wake {
    /// It was awake.
    Now,
    /// It has a timer, or parked inputs.
    Later(Sleep),
    Never,
    /// It is a tombstone that only remembers streams of letters and receipts, and wakes to forget them. One that is deleted
    /// for good, or whose image was given up, is never due.
    ToForget(Sleep),
}

impl Wake {
    fn implies_life(self) -> Option<bool> {
        match self {
            Self::Now => None,
            Self::Later(_) | Self::Never => Some(true),
            Self::ToForget(_) => Some(false),
        }
    }

    /// What a place with this must say, so that a reader knows whether its actor `lives`.
    pub(crate) fn note_of_life(self, version: Version, lives: Option<bool>) -> Since<21, bool> {
        let news = lives.filter(|_| lives != self.implies_life());
        news.map(|it| Since::new(version, it)).unwrap_or_default()
    }

    pub(crate) fn sleep(self) -> Option<Sleep> {
        if let Self::Later(sleep) | Self::ToForget(sleep) = self { Some(sleep) } else { None }
    }
}

/// What the owner of a sleeping actor must know of it, without loading it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sleep {
    /// When it next has something to do.
    pub(crate) due: Option<WallTime>,
    /// How many of its inputs are parked.
    pub(crate) parked: u32,
    /// When it fell asleep. After a stop of all nodes, the cluster's clock goes on from the latest such time.
    pub(crate) time: WallTime,
}
