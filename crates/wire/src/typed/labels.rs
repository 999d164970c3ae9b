//! What a value tells serde about its parts, and its bytes leave out.
//!
//! In MessagePack a struct is a map, a tuple a list and a variant a text. Whoever compares the values of two
//! builds needs to tell those apart, also inside a type with `tag`, `untagged` or `flatten`, which has no shape.

use std::any::type_name;
use std::collections::HashMap;
use std::iter;

use super::writer::Fingerprint;

/// What a part of a value is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sort {
    /// A list whose elements have fixed places.
    Tuple,
    /// A list that is known to be made of a hashed collection.
    Set,
    /// A map whose keys are all fields.
    Struct,
    /// Any other map. It may be a struct that has a flattened field.
    Map,
    /// The name of a variant, or the map of one entry that has it as its key.
    Variant,
    /// A text that is written as a bare `str`. Serde's derive does so with a tag, and with the keys of a flattened type.
    Name,
}

/// What is known of one part.
#[derive(Debug, Clone, Copy)]
pub struct Label {
    start: u32,
    /// What it is.
    pub sort: Sort,
    /// The type that wrote it. It compares only within one process.
    pub origin: u64,
    /// The number of its last omission, counted from 1.
    omitted: u32,
}

/// The labels of a value. A plain list has none, nor has a scalar that is no name.
#[derive(Default)]
pub struct Labels {
    /// In the order of their parts.
    all: Vec<Label>,
    /// The type that is being written.
    writing: u64,
    /// Structs that leave out the same fields share these, and find them by their numbers.
    omissions: Vec<Omission>,
    numbers: HashMap<Omission, u32>,
}

/// The number of a struct's previous omission, and the field that it has left out next.
type Omission = (u32, &'static str);

impl Labels {
    /// That of the part which begins at this byte.
    pub fn at(&self, start: usize) -> Option<Label> {
        self.number_of(start).map(|number| self.all[number])
    }

    /// Each, with the byte at which its part begins.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Label)> {
        self.all.iter().map(|it| (it.start as usize, *it))
    }

    /// The fields that a struct has left out for their values, as `skip_serializing_if` does.
    pub fn left_out(&self, label: Label) -> impl Iterator<Item = &'static str> {
        let omission = |number: u32| Some(self.omissions[number.checked_sub(1)? as usize]);
        iter::successors(omission(label.omitted), move |it| omission(it.0)).map(|it| it.1)
    }

    fn number_of(&self, start: usize) -> Option<usize> {
        self.all.binary_search_by_key(&start, |it| it.start as usize).ok()
    }

    /// Begins a `T`, and returns what [`leave`](Self::leave) needs.
    pub(super) fn enter<T: ?Sized>(&mut self, start: usize) -> u64 {
        let outer = self.writing;
        match type_name::<T>() {
            "str" => self.add(start, Sort::Name, ""),
            // Its address is enough, since no two names have the same address and length.
            name => {
                self.writing = Fingerprint(name.as_ptr().addr() as u64).and(name.len() as u64).0
            }
        }
        outer
    }

    pub(super) fn leave(&mut self, outer: u64) {
        self.writing = outer;
    }

    #[cold]
    pub(super) fn add(&mut self, start: usize, sort: Sort, name: &str) {
        let origin = Fingerprint::of_name(name).and(self.writing).0;
        self.all.push(Label { start: start as u32, sort, origin, omitted: 0 });
    }

    /// Notes that the struct at `start` has left out a field.
    #[cold]
    pub(super) fn skip(&mut self, start: usize, field: &'static str) {
        let Some(label) = self.number_of(start).map(|it| &mut self.all[it]) else { return };
        label.omitted =
            *self.numbers.entry((label.omitted, field)).or_insert_with_key(|omission| {
                self.omissions.push(*omission);
                self.omissions.len() as u32
            });
    }

    /// Notes that the head at `start` has been replaced.
    #[cold]
    pub(super) fn shift(&mut self, start: usize, old_bytes: usize, new_bytes: usize) {
        for label in self.all.iter_mut().rev().take_while(|it| it.start as usize > start) {
            label.start = (label.start as usize + new_bytes - old_bytes) as u32;
        }
    }
}
