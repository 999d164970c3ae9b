//! A value in MessagePack, taken apart so that it can be compared and put together differently.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use decant_wire::item::{self, Item};
use decant_wire::typed::MAX_LEVELS;

/// A value, or a part of one.
pub(crate) struct Node<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) item: Item<'a>,
    /// A list's elements, or a map's keys and values in turn. A list of scalars has none, to save memory.
    pub(crate) parts: Vec<Node<'a>>,
    /// A hash of the names and the lengths in it, in whatever order they are written.
    pub(crate) outline: u64,
    /// A hash of the scalars that are its own parts, in any order.
    scalars: u64,
}

/// It stands for a part that isn't there.
pub(crate) static ABSENT: Node =
    Node { bytes: &[0xc0], item: Item::Nil, parts: Vec::new(), outline: 0, scalars: 0 };

impl<'a> Node<'a> {
    pub(crate) fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        Self::take(&mut bytes, 0)
    }

    fn take(rest: &mut &'a [u8], levels: usize) -> Option<Self> {
        let whole = *rest;
        let item = item::take(rest).filter(|_| levels <= MAX_LEVELS)?;
        let (mut parts, mut outline, mut scalars) = (Vec::new(), 0_u64, 0_u64);
        match item {
            Item::List(count) => {
                let mut ahead = *rest;
                let has_parts = (0..count)
                    .any(|_| matches!(item::take(&mut ahead), Some(Item::List(_) | Item::Map(_))));
                for _ in 0..count {
                    let element = Self::take(rest, levels + 1)?;
                    outline = outline.wrapping_add(element.outline);
                    match has_parts {
                        true => parts.push(element),
                        false => scalars = scalars.wrapping_add(hash(element.bytes)),
                    }
                }
                outline = hash(("list", count, outline));
            }
            Item::Map(count) => {
                for _ in 0..count {
                    let (key, value) =
                        (Self::take(rest, levels + 1)?, Self::take(rest, levels + 1)?);
                    outline = outline.wrapping_add(hash((key.text(), key.outline, value.outline)));
                    parts.extend([key, value]);
                }
                outline = hash(("map", count, outline));
            }
            Item::Nil => {}
            _ => outline = 1,
        }
        Some(Self { bytes: &whole[..whole.len() - rest.len()], item, parts, outline, scalars })
    }

    pub(crate) fn is_nil(&self) -> bool {
        matches!(self.item, Item::Nil)
    }

    pub(crate) fn is_map(&self) -> bool {
        matches!(self.item, Item::Map(_))
    }

    pub(crate) fn text(&self) -> Option<&'a str> {
        if let Item::Text(bytes) = self.item { str::from_utf8(bytes).ok() } else { None }
    }

    /// How many elements or entries it has, if it is a list or a map.
    pub(crate) fn length(&self) -> Option<usize> {
        if let Item::List(count) | Item::Map(count) = self.item {
            Some(count as usize)
        } else {
            None
        }
    }

    /// Its keys and values, if it is a map.
    pub(crate) fn entries(&self) -> &[[Self; 2]] {
        if self.is_map() { self.parts.as_chunks().0 } else { &[] }
    }

    /// For each of its entries, the number of the one in `other` that has the same key. None is given twice.
    pub(crate) fn same_keys(&self, other: &Node) -> Vec<Option<usize>> {
        let (own, other) = (self.entries(), other.entries());
        if own.len() <= other.len() && own.iter().zip(other).all(|(a, b)| a[0].bytes == b[0].bytes)
        {
            return (0..own.len()).map(Some).collect();
        }
        let mut numbers: HashMap<_, _> = other.iter().map(|[key, _]| key.bytes).zip(0..).collect();
        own.iter().map(|[key, _]| numbers.remove(key.bytes)).collect()
    }

    /// Whether `other` has all that it has, with the same names and values and in the same places.
    pub(crate) fn is_within(&self, other: &Node) -> bool {
        match (self.item, other.item) {
            (Item::Nil, _) => true,
            _ if self.bytes == other.bytes => true,
            (Item::List(count), Item::List(others)) => {
                (count, self.scalars, self.parts.len())
                    == (others, other.scalars, other.parts.len())
                    && self.parts.iter().zip(&other.parts).all(|(a, b)| a.is_within(b))
            }
            (Item::Map(_), Item::Map(_)) => {
                let mut pairs = self.entries().iter().zip(self.same_keys(other));
                pairs.all(|([_, a], at)| at.is_some_and(|at| a.is_within(&other.entries()[at][1])))
            }
            _ => false,
        }
    }

    /// Whether `other` is the same but for its order, and for fields whose names are new.
    pub(crate) fn has_only_gained(&self, other: &Node) -> bool {
        let mut names = HashSet::new();
        self.collect_names(&mut names);
        self.hash_within(&names) == other.hash_within(&names)
    }

    fn collect_names(&self, names: &mut HashSet<&'a str>) {
        names.extend(self.entries().iter().filter_map(|[key, _]| key.text()));
        self.parts.iter().for_each(|it| it.collect_names(names));
    }

    /// Hashes it in any order, without the fields that have none of these names.
    fn hash_within(&self, names: &HashSet<&str>) -> u64 {
        let of = |part: &Self| part.hash_within(names);
        match self.item {
            Item::List(_) => {
                hash(("list", self.parts.iter().map(of).fold(self.scalars, u64::wrapping_add)))
            }
            Item::Map(_) => {
                let known = self
                    .entries()
                    .iter()
                    .filter(|it| it[0].text().is_none_or(|it| names.contains(it)));
                hash((
                    "map",
                    known.map(|[key, value]| hash((of(key), of(value)))).fold(0, u64::wrapping_add),
                ))
            }
            _ => hash(self.bytes),
        }
    }
}

/// Hashes the names and the values in a [`Node`]'s bytes. Order doesn't count, not even within a text, which may be made of a set.
pub(crate) fn content(mut bytes: &[u8]) -> u64 {
    fn take(rest: &mut &[u8]) -> u64 {
        let whole = *rest;
        let sum = |sum: u64, it| sum.wrapping_add(it);
        match item::take(rest) {
            Some(Item::List(count)) => hash(("list", (0..count).map(|_| take(rest)).fold(0, sum))),
            Some(Item::Map(count)) => {
                hash(("map", (0..count).map(|_| hash((take(rest), take(rest)))).fold(0, sum)))
            }
            Some(Item::Text(bytes) | Item::Bytes(bytes)) => {
                let mut sorted = bytes.to_vec();
                sorted.sort_unstable();
                hash(("text", sorted))
            }
            _ => hash(&whole[..whole.len() - rest.len()]),
        }
    }
    take(&mut bytes)
}

/// How a list or a map of this length begins.
pub(crate) fn head(is_map: bool, length: usize) -> Vec<u8> {
    [&[if is_map { 0xdf } else { 0xdd }][..], &(length as u32).to_be_bytes()].concat()
}

/// Puts a list or a map together.
pub(crate) fn join<'a>(is_map: bool, parts: impl IntoIterator<Item = &'a Node<'a>>) -> Vec<u8> {
    let parts = Vec::from_iter(parts.into_iter().map(|it| it.bytes));
    [head(is_map, parts.len() >> u8::from(is_map)), parts.concat()].concat()
}

pub(crate) fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
