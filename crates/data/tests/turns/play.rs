//! Random values, and random changes to them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::mem;

use bytes::Bytes;
use decant_data::{Blob, Data, Key, List, Map, Opaque, Set, Shared};
use fastrand::Rng;
use serde_json::{Value, json};

pub(crate) trait Play: Data {
    /// A value whose outermost collections have up to `size` elements.
    fn draw(random: &mut Rng, size: usize) -> Self;

    fn play(&mut self, random: &mut Rng, size: usize) {
        *self = Self::draw(random, size);
    }
}

/// The size for the elements of a collection of this size. It ends at 0, so recursive types end too.
pub(crate) fn within(size: usize) -> usize {
    size.saturating_sub(1).min(2)
}

macro_rules! one_of {
    ($($type:ty: $values:expr;)*) => {$(
        impl Play for $type {
            fn draw(random: &mut Rng, _: usize) -> Self {
                random.choice($values).unwrap().into()
            }
        }
    )*};
}

one_of! {
    (): [()];
    u8: [0_u8, 1, 127, 128, 0xc1, 255];
    i64: [i64::MIN, -33, -1, 0, 5, i64::MAX];
    u128: [0, 1 << 64, u128::MAX];
    f32: [0.0, -0.0, 0.1, f32::NAN, f32::NEG_INFINITY];
    f64: [0.0, -0.0, 1.5, f64::NAN, -f64::NAN, f64::from_bits(0x7ff8_0000_0000_0123), f64::INFINITY];
    String: ["", "a", "Gold", "ünï\0code", "a text that is too long for the shortest head"];
    Opaque<Value>: [json!(null), json!([]), json!({}), json!({ "a": [1, null, 2.5] })];
}

impl Play for u32 {
    fn draw(random: &mut Rng, size: usize) -> Self {
        random.u32(..=3 * size as u32)
    }
}

impl<T: Play> Play for Option<T> {
    fn draw(random: &mut Rng, size: usize) -> Self {
        (size > 0 && random.u8(..4) > 0).then(|| T::draw(random, size))
    }

    fn play(&mut self, random: &mut Rng, size: usize) {
        match self {
            Some(value) if random.u8(..5) > 0 => value.play(random, size),
            _ => *self = Self::draw(random, size),
        }
    }
}

impl<A: Play, B: Play> Play for (A, B) {
    fn draw(random: &mut Rng, size: usize) -> Self {
        (A::draw(random, size), B::draw(random, size))
    }

    fn play(&mut self, random: &mut Rng, size: usize) {
        if random.bool() { self.0.play(random, size) } else { self.1.play(random, size) }
    }
}

macro_rules! pointers {
    ($($type:ident),*) => {$(
        impl<T: Play> Play for $type<T> {
            fn draw(random: &mut Rng, size: usize) -> Self {
                Self::new(T::draw(random, within(size)))
            }

            fn play(&mut self, random: &mut Rng, size: usize) {
                T::play(self, random, within(size));
            }
        }
    )*};
}
pointers!(Box, Shared);

/// Mostly one, and now and then enough to split or merge many nodes.
fn repeats(random: &mut Rng, size: usize) -> usize {
    if random.u8(..8) == 0 { random.usize(..=size / 3 + 1) } else { 1 }
}

macro_rules! maps {
    ($($type:ident),*) => {$(
        impl<K: Play + Key + Hash, V: Play> Play for $type<K, V> {
            fn draw(random: &mut Rng, size: usize) -> Self {
                (0..random.usize(..=size)).map(|_| (K::draw(random, size), V::draw(random, within(size)))).collect()
            }

            fn play(&mut self, random: &mut Rng, size: usize) {
                // Sorted, so that a seed does the same to a hashed map in each run.
                let keys = Vec::from_iter(BTreeSet::from_iter(self.keys().cloned()));
                let count = repeats(random, size);
                let some = keys.iter().skip(random.usize(..=keys.len())).step_by(random.usize(1..4)).take(count);
                match random.u8(..40) {
                    0 => *self = Self::draw(random, size),
                    // This copies each leaf, and changes nothing.
                    1 => self.values_mut().for_each(|_| {}),
                    2..=4 => some.zip(keys.iter().rev()).for_each(|(from, to)| _ = self.insert(to.clone(), self[from].clone())),
                    5..=13 => some.for_each(|key| _ = self.remove(key)),
                    14..=25 => self.extend((0..count).map(|_| (K::draw(random, size), V::draw(random, within(size))))),
                    _ => some.for_each(|key| self.get_mut(key).unwrap().play(random, within(size))),
                }
            }
        }
    )*};
}
maps!(Map, BTreeMap, HashMap);

macro_rules! sets {
    ($($type:ident),*) => {$(
        impl<K: Play + Key + Hash> Play for $type<K> {
            fn draw(random: &mut Rng, size: usize) -> Self {
                (0..random.usize(..=size)).map(|_| K::draw(random, size)).collect()
            }

            fn play(&mut self, random: &mut Rng, size: usize) {
                if random.u8(..40) == 0 {
                    let least = K::draw(random, size);
                    self.retain(|key| *key >= least);
                }
                for _ in 0..repeats(random, size) {
                    let key = K::draw(random, size);
                    _ = self.remove(&key) || self.insert(key);
                }
            }
        }
    )*};
}
sets!(Set, BTreeSet, HashSet);

macro_rules! lists {
    ($($type:ident),*) => {$(
        impl<T: Play> Play for $type<T> {
            fn draw(random: &mut Rng, size: usize) -> Self {
                (0..random.usize(..=size)).map(|_| T::draw(random, within(size))).collect()
            }

            fn play(&mut self, random: &mut Rng, size: usize) {
                let deed = random.u8(..40);
                for _ in 0..if deed < 4 { 1 } else { repeats(random, size) } {
                    let len = self.len();
                    let at = [0, len, len.saturating_sub(1), random.usize(..=len)][random.usize(..6).min(3)];
                    match deed {
                        0 => *self = Self::draw(random, size),
                        1 => self.iter_mut().for_each(|_| {}),
                        2 => _ = self.drain(at..random.usize(at..=len)),
                        3 => {
                            let rest = self.split_off(at);
                            let front = mem::replace(self, rest);
                            self.extend(front);
                        }
                        4..=6 if at < len => self.swap(at, random.usize(..len)),
                        7..=9 if at < len => self.insert(at, self[at].clone()),
                        10..=17 if at < len => _ = self.remove(at),
                        18..=21 if len > 0 => {
                            self.remove(0);
                            self.extend([T::draw(random, within(size))]);
                        }
                        22..=33 if at < len => self[at].play(random, within(size)),
                        _ => self.insert(at, T::draw(random, within(size))),
                    }
                }
            }
        }
    )*};
}
lists!(List, Vec, VecDeque);

impl Play for Blob {
    fn draw(random: &mut Rng, size: usize) -> Self {
        (0..random.usize(..=size * 60)).map(|_| random.u8(..2)).collect()
    }

    fn play(&mut self, random: &mut Rng, size: usize) {
        let at = random.usize(..=self.len());
        match random.u8(..8) {
            0 => self.resize(random.usize(..=size * 60), random.u8(..2)),
            1 => self.truncate(at.next_multiple_of(2048)),
            2 => self.push(random.u8(..)),
            _ => {
                let end = self.len().min(at + 20 * repeats(random, size));
                self.update(at..end, |bytes| {
                    bytes.iter_mut().for_each(|it| *it ^= u8::from(random.u8(..12) == 0))
                });
            }
        }
    }
}

impl Play for Bytes {
    fn draw(random: &mut Rng, size: usize) -> Self {
        Blob::draw(random, size).to_vec().into()
    }

    fn play(&mut self, random: &mut Rng, size: usize) {
        let mut blob = Blob::from(&**self);
        blob.play(random, size);
        *self = blob.to_vec().into();
    }
}
