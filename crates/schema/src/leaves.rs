//! Takes the members of a collection apart, to find those that are alike without comparing each with each.

use std::collections::{BTreeSet, HashMap};

use decant_wire::item::Item;
use decant_wire::typed::hash_in_any_order;

use crate::piece::{Piece, hash};
use crate::reader::Retired;
use crate::shape::Segment;
use crate::{Format, Reader};

/// A scalar that isn't nil, or the head of a list or a map.
#[derive(Clone, Copy)]
pub(crate) struct Leaf {
    /// The fields on the way to it. All elements of a list have one place.
    place: u64,
    pub(crate) value: u64,
    pub(crate) is_scalar: bool,
    /// Whether it is a scalar that any default may be.
    is_zero: bool,
    /// Whether it is in a retired element within the member.
    may_go: bool,
}

impl Leaf {
    /// The same for two leaves if one may have become the other. A zero is taken for a default, unless it was one.
    pub(crate) fn trace(self) -> u64 {
        if self.is_zero { self.hash() } else { self.place }
    }

    pub(crate) fn hash(self) -> u64 {
        mix(self.place, self.value)
    }
}

/// Gathers the leaves of a part, without those that are retired.
pub(crate) struct Leaves<'a, 'b> {
    pub(crate) reader: &'a Reader,
    /// It leads to the collection, and does so again afterwards.
    pub(crate) path: &'b mut Vec<Segment<'a>>,
    /// The length of the path to the member itself.
    pub(crate) member_level: usize,
    /// No leaves are taken from a path that is longer.
    pub(crate) most_levels: usize,
    pub(crate) all: Vec<Leaf>,
}

impl<'a> Leaves<'a, '_> {
    /// Adds those of the part that `segment` leads to.
    pub(crate) fn add(
        &mut self,
        around: &'a Format,
        segment: Segment<'a>,
        piece: Piece<'a>,
        place: u64,
    ) {
        self.path.push(segment);
        let (retired, first) = (self.reader.retired_at(self.path), self.all.len());
        if self.path.len() <= self.most_levels && retired != Retired::Field {
            let shape = self.reader.shape();
            let format =
                shape.enter(around, segment).map_or(&Format::Opaque, |it| shape.unwrap(it));
            self.add_contents(format, piece, place);
        }
        if retired == Retired::Element && self.path.len() > self.member_level {
            self.all[first..].iter_mut().for_each(|it| it.may_go = true);
        }
        self.path.pop();
    }

    fn add_contents(&mut self, format: &'a Format, piece: Piece<'a>, place: u64) {
        let value = match piece.item() {
            Item::Nil => return,
            Item::List(count) => {
                for (index, part) in piece.parts().enumerate() {
                    self.add(format, Segment::Element(index), part, mix(place, 0));
                }
                mix(mix(0, 0), count.into())
            }
            Item::Map(count) if matches!(format, Format::Map(..)) => {
                piece.entries().for_each(|it| self.add_entry(format, it, place));
                mix(mix(0, 1), count.into())
            }
            Item::Map(_) => {
                for entry @ [key, value] in piece.entries() {
                    match key.text() {
                        Some(name) => {
                            let place = mix(place, hash(name));
                            self.add(format, Segment::Name(name), value, place)
                        }
                        None => self.add_entry(format, entry, place),
                    }
                }
                mix(0, 2)
            }
            _ => hash_of_scalar(piece),
        };
        let is_scalar = !matches!(piece.item(), Item::List(_) | Item::Map(_));
        let is_zero = matches!(
            piece.item(),
            Item::Bool(false)
                | Item::Unsigned(0)
                | Item::F32(0.0)
                | Item::F64(0.0)
                | Item::Text([])
                | Item::Bytes([])
        );
        self.all.push(Leaf { place, value, is_scalar, is_zero, may_go: false });
    }

    /// Adds those of an entry whose key is no field.
    pub(crate) fn add_entry(&mut self, map: &'a Format, [key, value]: [Piece<'a>; 2], place: u64) {
        self.add(map, Segment::Key, key, mix(place, 1));
        self.add(map, key.text().map_or(Segment::Value, Segment::Name), value, mix(place, 2));
    }
}

/// Members by their leaves, to find those that another has all of, and more.
pub(crate) struct Outlines {
    /// Their numbers, by the places that they have, and then by the sum of their leaves.
    all: HashMap<BTreeSet<u64>, HashMap<u64, Vec<usize>>>,
}

impl Outlines {
    pub(crate) fn of(members: impl Iterator<Item = Vec<Leaf>>) -> Self {
        let mut all = HashMap::<_, HashMap<_, Vec<_>>>::new();
        for (at, leaves) in members.enumerate() {
            let alike = all.entry(places(&leaves)).or_default();
            alike.entry(sum(leaves.iter())).or_default().push(at);
        }
        Self { all }
    }

    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    /// Whether one of them has exactly these leaves.
    pub(crate) fn has(&self, leaves: &[Leaf]) -> bool {
        self.all.get(&places(leaves)).is_some_and(|it| it.contains_key(&sum(leaves.iter())))
    }

    /// Those that have these leaves, apart from those at the places which they lack.
    pub(crate) fn within(&self, leaves: &[Leaf]) -> impl Iterator<Item = usize> {
        let alike = self.all.iter().filter_map(|(places, by_sum)| {
            by_sum.get(&sum(leaves.iter().filter(|it| places.contains(&it.place))))
        });
        alike.flatten().copied()
    }
}

/// The new scalars at those places which an old member lacks: those that are gained, and those that have only moved there by an alias.
pub(crate) fn gained(old: &[Leaf], new: Vec<Leaf>) -> [Vec<Leaf>; 2] {
    let (had, has) = (places(old), places(&new));
    let mut moved = HashMap::<u64, usize>::new();
    old.iter()
        .filter(|it| !it.may_go && !has.contains(&it.place))
        .for_each(|it| *moved.entry(it.value).or_default() += 1);
    let mut has_moved = |it: &Leaf| {
        moved.get_mut(&it.value).filter(|left| **left > 0).map(|left| *left -= 1).is_some()
    };
    let elsewhere = new.into_iter().filter(|it| it.is_scalar && !had.contains(&it.place));
    let (gained, moved) = elsewhere.partition(|it| !has_moved(it));
    [gained, moved]
}

fn places(leaves: &[Leaf]) -> BTreeSet<u64> {
    leaves.iter().map(|it| it.place).collect()
}

fn sum<'a>(leaves: impl Iterator<Item = &'a Leaf>) -> u64 {
    leaves.map(|it| it.hash()).fold(0, u64::wrapping_add)
}

fn mix(a: u64, b: u64) -> u64 {
    let mixed = (a.rotate_left(23) ^ b).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
}

/// It stays the same if a number is widened, or a text is in another order.
pub(crate) fn hash_of_scalar(piece: Piece) -> u64 {
    match piece.item() {
        Item::Text(bytes) | Item::Bytes(bytes) => mix(3, hash_in_any_order(bytes)),
        Item::Unsigned(number) => mix(4, (number as f64).to_bits()),
        Item::Signed(number) => mix(4, (number as f64).to_bits()),
        Item::F32(number) => mix(4, f64::from(number).to_bits()),
        Item::F64(number) => mix(4, number.to_bits()),
        _ => hash(piece.0),
    }
}
