//! MessagePack that is looked at where it lies, since taking a value apart needs many times its size.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::iter;

use decant_wire::item::{self, Item};

/// The bytes of a whole value, or of a whole part of one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Piece<'a>(pub(crate) &'a [u8]);

/// A key and its value.
pub(crate) type Entry<'a> = [Piece<'a>; 2];

impl<'a> Piece<'a> {
    /// A scalar, or the head of a list or a map.
    pub(crate) fn item(self) -> Item<'a> {
        item::take(&mut { self.0 }).unwrap_or(Item::Reserved)
    }

    pub(crate) fn is_nil(self) -> bool {
        matches!(self.item(), Item::Nil)
    }

    pub(crate) fn text(self) -> Option<&'a str> {
        if let Item::Text(bytes) = self.item() { str::from_utf8(bytes).ok() } else { None }
    }

    /// What follows its head.
    fn contents(self) -> &'a [u8] {
        let mut rest = self.0;
        item::take(&mut rest).map_or(&[], |_| rest)
    }

    /// A list's elements, or a map's keys and values in turn.
    pub(crate) fn parts(self) -> impl Iterator<Item = Self> {
        let mut rest = self.contents();
        iter::from_fn(move || Self::take(&mut rest))
    }

    pub(crate) fn entries(self) -> impl Iterator<Item = Entry<'a>> {
        let mut parts = self.parts();
        iter::from_fn(move || Some([parts.next()?, parts.next()?]))
    }

    /// Every item in it, at any depth.
    pub(crate) fn items(self) -> impl Iterator<Item = Item<'a>> {
        let mut rest = self.0;
        iter::from_fn(move || item::take(&mut rest))
    }

    /// Where it begins in the value that it is a part of.
    pub(crate) fn start_in(self, whole: Self) -> usize {
        self.0.as_ptr().addr() - whole.0.as_ptr().addr()
    }

    /// The bytes of this map with one more entry.
    pub(crate) fn with(self, [key, value]: Entry) -> Vec<u8> {
        let count = self.entries().count() as u32 + 1;
        [&[0xdf][..], &count.to_be_bytes(), self.contents(), key.0, value.0].concat()
    }

    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let (whole, mut items) = (*rest, 1_u64);
        while items > 0 {
            items += match item::take(rest)? {
                Item::List(count) => u64::from(count),
                Item::Map(count) => 2 * u64::from(count),
                _ => 0,
            };
            items -= 1;
        }
        Some(Self(&whole[..whole.len() - rest.len()]))
    }
}

pub(crate) fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
