//! Notices whether the game's own code gets a large collection in hand while a value is read.
//!
//! Serde's code, be it derived or that of the standard collections, reads each element without regard to the
//! others. The game's may refuse a list for its length, or drop what it has seen before. It can come in as a
//! visitor, or between a visitor's value and the type that was asked for, as `try_from` and `with` do. Only the
//! types' names show either. A name that isn't known counts as the game's, which costs time and nothing else.

use std::any::type_name;

use serde::de::Visitor;

use super::variants::Untagged;

/// A value of fewer bytes is not large.
pub(super) const LARGE_BYTES: usize = 4 << 10;

const SERDES_OWN: &str = "serde_core::de::impls::";
const WRAPPERS: [&str; 2] = ["core::option::Option<", "alloc::boxed::Box<"];

/// It is told of each large value, and of how many bytes are `left` behind that.
#[derive(Default)]
pub(super) struct Bulk {
    /// The end and the type of what a visitor has last made of a large list or map.
    last: Option<(usize, &'static str)>,
    is_handled: bool,
}

impl Bulk {
    /// Whether the game's code may have had such a list or map.
    pub(super) fn is_handled(&self) -> bool {
        self.is_handled
    }

    #[cold]
    pub(super) fn note_visit<'de, V: Visitor<'de>>(&mut self, left: usize) {
        self.is_handled |=
            !(Untagged::is_derived::<V>() || type_name::<V>().starts_with(SERDES_OWN));
        self.last = Some((left, type_name::<V::Value>()));
    }

    /// A derived visitor asks for a map if it has a flattened field, whose type then gets the entries unseen.
    #[cold]
    pub(super) fn note_map<V>(&mut self) {
        self.is_handled |= Untagged::is_derived::<V>();
    }

    #[cold]
    pub(super) fn note_part<T>(&mut self, left: usize) {
        if let Some((_, made)) = self.last.filter(|(end, _)| *end == left) {
            let unwrap = |name: &&'static str| {
                WRAPPERS.iter().find_map(|it| name.strip_prefix(it))?.strip_suffix('>')
            };
            let mut names = std::iter::successors(Some(type_name::<T>()), unwrap);
            self.is_handled |= !names.any(|name| name == made);
        }
    }
}
