//! Settles the most common releases as the bytes go by: those that add fields, or rename them with an alias.
//!
//! Taking a value apart needs many times its size, and a drain loads many states at once.

use std::collections::{HashMap, HashSet};

use decant_wire::item::{self, Item};
use decant_wire::typed::MAX_LEVELS;

use crate::shape::Segment;
use crate::tree::hash;
use crate::{Format, Shape};

/// How many times over a value may be read for parts that are out of order, since those can be nested.
const MOST_PASSES: usize = 16;

/// Whether `new` has all that `old` has. If not, that says nothing of a loss.
pub(crate) fn has_only_gained<'a>(shape: &'a Shape, mut old: &'a [u8], mut new: &'a [u8]) -> bool {
    let bytes_left = MOST_PASSES * (old.len() + new.len());
    Scan { shape, bytes_left }.follow(&shape.root, &mut old, &mut new, 0).is_some()
}

struct Scan<'a> {
    shape: &'a Shape,
    bytes_left: usize,
}

impl<'a> Scan<'a> {
    /// Takes a part off each, if the new one has all of the old one.
    fn follow(
        &mut self,
        format: &'a Format,
        old: &mut &'a [u8],
        new: &mut &'a [u8],
        levels: usize,
    ) -> Option<()> {
        let starts = (*old, *new);
        match (item::take(old).filter(|_| levels <= MAX_LEVELS)?, item::take(new)?) {
            (Item::List(count), Item::List(others)) if count == others => {
                let in_order = (0..count as usize).try_for_each(|index| {
                    self.follow(self.enter(format, Segment::Element(index)), old, new, levels + 1)
                });
                in_order.or_else(|| {
                    (*old, *new) = starts;
                    self.follow_set(format, old, new, levels)
                })
            }
            (Item::Map(count), Item::Map(mut others)) => {
                let mut passed = HashMap::new();
                for _ in 0..count {
                    let (name, format) = self.field(format, skip(old)?);
                    if let Some(mut value) = passed.remove(&name) {
                        self.bytes_left = self.bytes_left.checked_sub(<[u8]>::len(value))?;
                        self.follow(format, old, &mut value, levels + 1)?;
                        continue;
                    }
                    loop {
                        others = others.checked_sub(1)?;
                        match Key::of(skip(new)?) {
                            key if key == name => break,
                            key => passed.insert(key, skip(new)?),
                        };
                    }
                    self.follow(format, old, new, levels + 1)?;
                }
                (0..2 * u64::from(others)).try_for_each(|_| skip(new).map(drop))
            }
            (Item::List(_) | Item::Map(_), _) => None,
            (item, _) => {
                (*old, *new) = starts;
                (skip(old)? == skip(new)? || matches!(item, Item::Nil)).then_some(())
            }
        }
    }

    /// The same for a set, which may be in another order. Only fields whose names are new to it are overlooked.
    fn follow_set(
        &mut self,
        format: &'a Format,
        old: &mut &'a [u8],
        new: &mut &'a [u8],
        levels: usize,
    ) -> Option<()> {
        (self.bytes_left > 0 && matches!(self.shape.unwrap(format), Format::Set(_)))
            .then_some(())?;
        let (mut old, mut new) = (skip(old)?, skip(new)?);
        self.bytes_left = self.bytes_left.saturating_sub(old.len() + new.len());
        let mut names = HashSet::new();
        let mut note = |name| {
            names.insert(name);
            true
        };
        let before = self.digest(format, &mut old, &mut note, levels)?;
        let after = self.digest(format, &mut new, &mut |name| names.contains(name), levels)?;
        (before == after).then_some(())
    }

    /// Takes a part off, and hashes it in any order, with only the names that count.
    fn digest(
        &self,
        format: &'a Format,
        rest: &mut &'a [u8],
        counts: &mut dyn FnMut(&'a str) -> bool,
        levels: usize,
    ) -> Option<u64> {
        let (whole, mut sum) = (*rest, 0_u64);
        match item::take(rest).filter(|_| levels <= MAX_LEVELS)? {
            Item::List(count) => {
                for index in 0..count as usize {
                    let format = self.enter(format, Segment::Element(index));
                    sum = sum.wrapping_add(self.digest(format, rest, counts, levels + 1)?);
                }
                Some(hash(("list", sum)))
            }
            Item::Map(count) => {
                for _ in 0..count {
                    let (key, format) = self.field(format, skip(rest)?);
                    if matches!(key, Key::Name(name) if !counts(name)) {
                        skip(rest)?;
                    } else {
                        let value = self.digest(format, rest, counts, levels + 1)?;
                        sum = sum.wrapping_add(hash((key, value)));
                    }
                }
                Some(hash(("map", sum)))
            }
            _ => Some(hash(&whole[..whole.len() - rest.len()])),
        }
    }

    /// What the type calls the entry with this key, and the format of its value.
    fn field(&self, around: &'a Format, key: &'a [u8]) -> (Key<'a>, &'a Format) {
        match (Key::of(key), self.shape.unwrap(around)) {
            (key @ Key::Name(name), Format::Struct(fields)) => {
                let field = fields.iter().find(|it| it.is_read_from(name));
                field.map_or((key, &Format::Opaque), |it| (Key::Name(&it.name), &it.format))
            }
            (key @ Key::Name(name), _) => (key, self.enter(around, Segment::Name(name))),
            (key, _) => (key, self.enter(around, Segment::Value)),
        }
    }

    fn enter(&self, around: &'a Format, segment: Segment) -> &'a Format {
        self.shape.enter(around, segment).unwrap_or(&Format::Opaque)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key<'a> {
    Name(&'a str),
    Other(&'a [u8]),
}

impl<'a> Key<'a> {
    fn of(bytes: &'a [u8]) -> Self {
        match item::take(&mut { bytes }) {
            Some(Item::Text(text)) => str::from_utf8(text).map_or(Self::Other(bytes), Self::Name),
            _ => Self::Other(bytes),
        }
    }
}

/// Takes a whole part off.
fn skip<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (whole, mut items) = (*rest, 1_u64);
    while items > 0 {
        items += match item::take(rest)? {
            Item::List(count) => u64::from(count),
            Item::Map(count) => 2 * u64::from(count),
            _ => 0,
        };
        items -= 1;
    }
    Some(&whole[..whole.len() - rest.len()])
}
