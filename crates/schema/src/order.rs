//! Tells whether two values differ only in their order.
//!
//! It needs no pairing and so no budget: each value is hashed in a way that such an order doesn't change. Only the new
//! value has labels. So it marks the *places* whose order is free, and those count for the old value too.

use std::collections::HashSet;

use decant_wire::item::Item;
use decant_wire::typed::{Labels, Sort, hash_in_any_order};

use crate::piece::{Piece, hash};

/// What may be in another order, besides the entries of maps.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Free {
    /// The sets that are known to be hashed.
    Hashed,
    /// All lists, texts and bytes, as in the read-back of [`decant_wire::typed::keep`]. Tuples and names aren't.
    AsWhenSaved,
}

/// The names of the fields and keys on the way to a part. All elements of a list have one place.
type Place = u64;

pub(crate) fn is_reordered(old: Piece, new: Piece, labels: &Labels, free: Free) -> bool {
    if old.0.len() != new.0.len() {
        return false;
    }
    let mut places = Places { labels, free, marked: HashSet::new(), tuples: HashSet::new() };
    places.mark(new, 0);
    places.digest(old, 0) == places.digest(new, 0)
}

struct Places<'a> {
    labels: &'a Labels,
    free: Free,
    marked: HashSet<Place>,
    /// Their elements have a place each, so that a hashed set frees no list beside it.
    tuples: HashSet<Place>,
}

impl Places<'_> {
    fn mark(&mut self, new: Piece, place: Place) {
        let (item, sort) = (new.item(), self.labels.at(new.start()).map(|it| it.sort));
        let is_free = match (item, sort) {
            (_, Some(Sort::Set)) => true,
            (_, Some(Sort::Tuple | Sort::Variant)) => false,
            (Item::List(_) | Item::Text(_) | Item::Bytes(_), _) => self.free == Free::AsWhenSaved,
            _ => false,
        };
        if is_free {
            self.marked.insert(place);
        }
        if sort == Some(Sort::Tuple) && self.free == Free::Hashed {
            self.tuples.insert(place);
        }
        match item {
            Item::List(_) => new
                .parts()
                .enumerate()
                .for_each(|(index, it)| self.mark(it, self.of_element(place, index))),
            Item::Map(_) => new.entries().for_each(|[key, value]| {
                if !matches!(sort, Some(Sort::Struct | Sort::Variant)) {
                    self.mark(key, of_keys(place));
                }
                self.mark(value, of_value(place, key));
            }),
            _ => {}
        }
    }

    fn digest(&self, piece: Piece, place: Place) -> u64 {
        let is_free = || self.marked.contains(&place);
        match piece.item() {
            Item::List(_) => {
                let is_free = is_free();
                let each = piece.parts().enumerate().map(|(index, it)| {
                    hash((
                        (!is_free).then_some(index),
                        self.digest(it, self.of_element(place, index)),
                    ))
                });
                hash(("list", each.fold(0, u64::wrapping_add)))
            }
            Item::Map(_) => {
                let each = piece.entries().map(|[key, value]| {
                    hash((
                        self.digest(key, of_keys(place)),
                        self.digest(value, of_value(place, key)),
                    ))
                });
                hash(("map", each.fold(0, u64::wrapping_add)))
            }
            Item::Text(bytes) if is_free() => hash(("text", hash_in_any_order(bytes))),
            Item::Bytes(bytes) if is_free() => hash(("bytes", hash_in_any_order(bytes))),
            // What is no number may come back as another such thing.
            Item::F32(number) if number.is_nan() => hash("NaN"),
            Item::F64(number) if number.is_nan() => hash("NaN"),
            _ => hash(piece.0),
        }
    }

    fn of_element(&self, place: Place, index: usize) -> Place {
        hash((place, "element", self.tuples.contains(&place).then_some(index)))
    }
}

fn of_keys(place: Place) -> Place {
    hash((place, "key"))
}

/// The key may itself be in another order.
fn of_value(place: Place, key: Piece) -> Place {
    hash((place, key.text().map(|it| hash_in_any_order(it.as_bytes()))))
}
