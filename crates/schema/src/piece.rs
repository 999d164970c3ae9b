//! MessagePack that is looked at where it lies, since taking a value apart needs many times its size.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::iter;
use std::ops::Range;

use decant_wire::item::{self, Item};

/// The end of a shorter part is found by reading it.
const LONG_BYTES: usize = 4 << 10;

/// Few structs have more fields.
const MANY_PARTS: u32 = 32;

/// A whole value.
pub(crate) struct Value<'a> {
    bytes: &'a [u8],
    /// Where its long parts end, by their starts. Each level of a chain would otherwise read all those below it.
    ends: HashMap<usize, usize>,
}

impl<'a> Value<'a> {
    pub(crate) fn of(bytes: &'a [u8]) -> Self {
        // Each part that is open has its start, and the number of its parts that are still to come.
        let (mut rest, mut open, mut ends) = (bytes, Vec::new(), HashMap::new());
        while let (start, Some(item)) = (bytes.len() - rest.len(), item::take(&mut rest)) {
            if let Some((_, left)) = open.last_mut() {
                *left -= 1;
            }
            open.push((start, parts_of(item)));
            let end = bytes.len() - rest.len();
            while let Some((start, _)) = open.pop_if(|(_, left)| *left == 0) {
                if end - start > LONG_BYTES {
                    ends.insert(start, end);
                }
            }
        }
        Self { bytes, ends }
    }

    pub(crate) fn whole(&self) -> Piece<'_> {
        Piece(self.bytes, self)
    }

    fn start_of(&self, part: &[u8]) -> usize {
        part.as_ptr().addr() - self.bytes.as_ptr().addr()
    }

    /// Takes one of its parts off `rest`.
    fn take(&'a self, rest: &mut &'a [u8]) -> Option<Piece<'a>> {
        let (mut ahead, mut items) = (*rest, 1);
        while items > 0 && rest.len() - ahead.len() <= LONG_BYTES {
            items = items + parts_of(item::take(&mut ahead)?) - 1;
        }
        let length = match items {
            0 => rest.len() - ahead.len(),
            _ => self.ends.get(&self.start_of(rest))? - self.start_of(rest),
        };
        Some(Piece(rest.split_off(..length)?, self))
    }
}

fn parts_of(item: Item) -> u64 {
    match item {
        Item::List(count) => count.into(),
        Item::Map(count) => 2 * u64::from(count),
        _ => 0,
    }
}

/// The bytes of a whole value, or of a whole part of one.
#[derive(Clone, Copy)]
pub(crate) struct Piece<'a>(pub(crate) &'a [u8], &'a Value<'a>);

impl PartialEq for Piece<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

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
        iter::from_fn(move || self.1.take(&mut rest))
    }

    pub(crate) fn entries(self) -> impl Iterator<Item = Entry<'a>> {
        let mut parts = self.parts();
        iter::from_fn(move || Some([parts.next()?, parts.next()?]))
    }

    /// Whether two long lists, or maps, differ only in their order. That spares most hashed ones the memory for pairing.
    pub(crate) fn is_reordered_as(self, other: Self) -> bool {
        let sum = |it: Self| match it.item() {
            Item::Map(_) => {
                it.entries().map(|[key, value]| hash((key.0, value.0))).fold(0, u64::wrapping_add)
            }
            _ => it.parts().map(|it| hash(it.0)).fold(0, u64::wrapping_add),
        };
        let is_long =
            matches!(self.item(), Item::List(count) | Item::Map(count) if count > MANY_PARTS);
        is_long && self.0.len() == other.0.len() && sum(self) == sum(other)
    }

    /// The part of its value that begins there.
    pub(crate) fn part_at(self, start: usize) -> Option<Self> {
        self.1.take(&mut self.1.bytes.get(start..)?)
    }

    /// The bytes of the value that it is a part of.
    pub(crate) fn whole(self) -> &'a [u8] {
        self.1.bytes
    }

    /// Where it begins in its value.
    pub(crate) fn start(self) -> usize {
        self.1.start_of(self.0)
    }

    pub(crate) fn range(self) -> Range<usize> {
        self.start()..self.start() + self.0.len()
    }

    /// The bytes of this map with one more entry.
    pub(crate) fn with(self, [key, value]: Entry) -> Vec<u8> {
        let count = self.entries().count() as u32 + 1;
        [&[0xdf][..], &count.to_be_bytes(), self.contents(), key.0, value.0].concat()
    }
}

pub(crate) fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
