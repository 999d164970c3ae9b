//! The limit on what no sleep frees: the rows of the catalog, and the actors' tags.
//!
//! A row must be kept, so a node that is full of rows creates no actor. Tags can be derived again, so they give way:
//! a sleeper for whose tags there is no room does without, until `labelling` finds room. Queries are incomplete
//! meanwhile. So a recovery or a restore can always bring its rows, and the budget keeps room for awake actors.

use super::Storage;
use crate::api::tuning::memory::{PARTS_OF_SLACK, ROWS_PER_TICK};
use crate::context::Context;
use crate::host::actors::Actors;
use crate::host::parts::Parts;
use crate::ids::{self, Range};
use crate::load::Lasting;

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

    pub(super) fn has_room_for_tags(&self, cx: &Context, actors: &Actors) -> bool {
        self.lasting(actors).has_room_for_tags(&cx.config)
    }

    /// Takes some sleepers' tags away, if rows have come that need their room.
    pub(in crate::host) fn shed_tags(&mut self, parts: &mut Parts) {
        let most = parts.cx.config.max_lasting_bytes();
        let most = most.saturating_add(most / PARTS_OF_SLACK);
        let is_due = |it: &Self, parts: &Parts| {
            it.catalog.tag_bytes() > 0
                && it.lasting(parts.actors).bytes() > most
                && parts.log.has_room_for_bulk()
                && !parts.log.is_over_its_limit()
        };
        if !is_due(self, parts) {
            return;
        }
        let left = self.unshed.take().unwrap_or(Range::ALL);
        for (id, place) in Vec::from_iter(self.catalog.within(left).take(ROWS_PER_TICK)) {
            self.unshed = ids::after(left, Some(id));
            if place.has_tags() && parts.shards.is_at_home(id) && parts.actors.get(id).is_none() {
                self.log_place(parts, id, place);
                if !is_due(self, parts) {
                    return;
                }
            }
        }
    }
}
