//! The limit on what no sleep frees: the rows of the catalog, and the actors' tags.
//!
//! A row must be kept, so a node that is full of rows creates no actor. Tags can be derived again, so they give way:
//! a sleeper for whose tags there is no room does without, until `labelling` finds room. Queries for its kind are
//! incomplete meanwhile, so a kind with few tags gives way last. Thus a recovery or a restore can always bring its rows,
//! and the budget keeps room for awake actors.

use super::Storage;
use crate::api::tuning::memory::ROWS_PER_TICK;
use crate::context::Context;
use crate::host::actors::Actors;
use crate::host::parts::Parts;
use crate::ids::{self, Range};
use crate::load::Lasting;
use crate::object_layout::Place;

impl Storage {
    pub(in crate::host) fn own_lasting(&self) -> Lasting {
        // The index shares its sleepers' tags with the catalog, which alone has those of other builds.
        let unindexed = self.catalog.tag_bytes().saturating_sub(self.index.tag_bytes());
        Lasting { rows: self.catalog.weight(), tags: self.index.weight() + unindexed }
    }

    /// The same for all hosts, as far as the others have told.
    pub(in crate::host) fn lasting(&self, actors: &Actors) -> Lasting {
        let (rows, tags) = (actors.shares.rows.elsewhere(), actors.shares.tags.elsewhere());
        self.own_lasting() + Lasting { rows, tags }
    }

    /// Whether the place has tags for which there is no room.
    pub(super) fn lacks_room_for(&self, cx: &Context, actors: &Actors, place: &Place) -> bool {
        place.tagged_class().is_some_and(|class| {
            !self.lasting(actors).has_room_for_tags(&cx.config, self.catalog.has_few_tags_of(class))
        })
    }

    /// Takes some sleepers' tags away, if rows or other tags have come that need their room.
    pub(in crate::host) fn shed_tags(&mut self, parts: &mut Parts) {
        let is_due = |it: &Self, parts: &Parts| {
            it.catalog.tag_bytes() > 0
                && it.lasting(parts.actors).is_overfull(&parts.cx.config)
                && parts.log.has_room_for_bulk()
                && !parts.log.is_over_its_limit()
        };
        if !is_due(self, parts) {
            return;
        }
        let left = self.unshed.take().unwrap_or(Range::ALL);
        for (id, place) in Vec::from_iter(self.catalog.within(left).take(ROWS_PER_TICK)) {
            self.unshed = ids::after(left, Some(id));
            if self.lacks_room_for(parts.cx, parts.actors, &place)
                && parts.shards.is_at_home(id)
                && parts.actors.get(id).is_none()
            {
                self.log_place(parts, id, place);
                if !is_due(self, parts) {
                    return;
                }
            }
        }
    }
}
