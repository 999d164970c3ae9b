//! The objects that make up a node's index, and when the older ones can go.
//!
//! Each checkpoint adds an object with what has changed. A *renewal* has each of the next checkpoints add a piece of
//! the catalog too. Every row is then in a piece or has changed since, so the objects before the first piece can go.
//! A small catalog is one piece.

use std::time::Duration;

use crate::api::config::Config;
use crate::api::tuning::memory::PARTS_FOR_A_PIECE;
use crate::context::Context;
use crate::object_layout::ObjectId;
use crate::time::Instant;

/// Which rows of its catalog a host gives for an index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Rows {
    #[default]
    None,
    FirstPiece,
    NextPiece,
    All,
}

#[derive(Default)]
pub(super) struct Chain {
    /// The objects, with their sizes.
    objects: Vec<(ObjectId, usize)>,
    /// How many of the first have the pieces of the last renewal, and when that began.
    pieces: usize,
    renewed_at: Instant,
    /// When the last object that has changes was cut.
    changed_at: Option<Instant>,
    /// The place of the first piece of the renewal under way, and when that was cut.
    renewal: Option<(usize, Instant)>,
    /// Whether the next index must do without these objects, since the store has lost some.
    pub(super) is_lost: bool,
}

/// What a checkpoint does to the chain, once it is stored.
#[derive(Clone, Copy)]
pub(super) struct Link {
    /// If it ends a renewal, how many objects can go.
    replaces: Option<usize>,
    /// Whether its object has all of the catalog, and so needs no changes.
    pub(super) is_whole: bool,
}

impl Chain {
    pub(super) fn objects(&self) -> impl DoubleEndedIterator<Item = ObjectId> {
        self.objects.iter().map(|(object, _)| *object)
    }

    /// Whether it needs another object though nothing has changed.
    pub(super) fn is_owed_one(&self, cx: &Context) -> bool {
        // The changes may have the tags of an actor that was deleted since.
        let is_to_be_erased = self.changed_at >= Some(self.renewed_at)
            && cx.is_past(self.renewed_at + cx.config.erase_within / 4);
        self.is_lost || self.renewal.is_some() || is_to_be_erased
    }

    /// How long after the last cut the next is due. A deletion may need two renewals, so those must not take long.
    pub(super) fn interval(&self, config: &Config) -> Duration {
        let for_a_piece = self.renewal.map(|_| config.erase_within / PARTS_FOR_A_PIECE);
        config.checkpoint_interval.min(for_a_piece.unwrap_or(Duration::MAX))
    }

    /// What the next object needs, given the size of its changes if it has any.
    pub(super) fn wanted_rows(&self, cx: &Context, changes: Option<usize>) -> Rows {
        let size = |objects: &[(ObjectId, usize)]| objects.iter().map(|it| it.1).sum::<usize>();
        let (pieces, later) = self.objects.split_at(self.pieces);
        let is_long = |changes: usize| {
            pieces.is_empty()
                || self.objects.len() + pieces.len() > cx.config.tuning.snapshots.longest_index
                || changes + size(later) > 2 * size(pieces)
        };
        match self.renewal {
            _ if self.is_lost => Rows::All,
            Some(_) => Rows::NextPiece,
            None if self.is_owed_one(cx) || changes.is_some_and(is_long) => Rows::FirstPiece,
            None => Rows::None,
        }
    }

    /// Notes a cut for which the hosts have given these rows, and whether none of them has more.
    pub(super) fn cut(
        &mut self,
        now: Instant,
        (rows, are_last): (Rows, bool),
        has_changes: bool,
    ) -> Link {
        if matches!(rows, Rows::FirstPiece | Rows::All) {
            self.renewal = Some((self.objects.len(), now));
        }
        let ended = self.renewal.take_if(|_| are_last);
        let is_whole = ended.is_some_and(|(first, _)| first == self.objects.len());
        self.renewed_at = ended.map_or(self.renewed_at, |(_, began)| began);
        if is_whole {
            (self.is_lost, self.changed_at) = (false, None);
        } else if has_changes {
            self.changed_at = Some(now);
        }
        Link { replaces: ended.map(|(first, _)| first), is_whole }
    }

    /// The objects that stay.
    pub(super) fn kept_by(&self, link: Link) -> impl Iterator<Item = ObjectId> {
        self.objects().skip(link.replaces.unwrap_or(0))
    }

    /// Adds the object of a checkpoint that is stored, if that has one. Returns the objects that go.
    pub(super) fn add(
        &mut self,
        link: Link,
        new: Option<(ObjectId, usize)>,
    ) -> Vec<(ObjectId, usize)> {
        self.objects.extend(new);
        let Some(count) = link.replaces else { return Vec::new() };
        self.pieces = self.objects.len() - count;
        self.objects.drain(..count).collect()
    }
}
