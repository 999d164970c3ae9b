//! One state in three releases, which differ only in their collections.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::mem;

use bytes::Bytes;
use decant_data::{Blob, List, Map, Opaque, Set, Shared, data};
use fastrand::Rng;

use crate::play::Play;

#[data(key)]
enum Place {
    Nowhere,
    Cell(u32, i64),
    Named { name: String, floor: Option<Option<u8>> },
}

impl Play for Place {
    fn draw(random: &mut Rng, size: usize) -> Self {
        match random.u8(..8) {
            0 => Self::Nowhere,
            1 => Self::Named { name: Play::draw(random, size), floor: Play::draw(random, size) },
            _ => Self::Cell(Play::draw(random, size), Play::draw(random, size)),
        }
    }
}

/// Swaps two values, or moves or clones one over the other.
fn exchange<T: Clone + Default>(one: &mut T, other: &mut T, random: &mut Rng) {
    match random.u8(..5) {
        0 => *one = mem::take(other),
        1 | 2 => one.clone_from(other),
        _ => mem::swap(one, other),
    }
}

/// A struct that is played by playing one of its fields, or by exchanging a pair of them.
macro_rules! played {
    ($name:ident { $($(#[$option:meta])* $field:ident: $type:ty,)* } $(exchanging $one:ident $other:ident)*) => {
        #[data]
        pub(crate) struct $name { $($(#[$option])* $field: $type,)* }

        impl Play for $name {
            fn draw(random: &mut Rng, size: usize) -> Self {
                Self { $($field: Play::draw(random, size),)* }
            }

            fn play(&mut self, random: &mut Rng, size: usize) {
                $(if random.u8(..40) == 0 {
                    exchange(&mut self.$one, &mut self.$other, random);
                })*
                let fields: &[fn(&mut Self, &mut Rng, usize)] = &[$(|it, random, size| it.$field.play(random, size),)*];
                random.choice(fields).unwrap()(self, random, size);
            }
        }
    };
}

macro_rules! release {
    ($module:ident: $map:ident, $set:ident, $list:ident, $bytes:ident, $pointer:ident) => {
        pub(crate) mod $module {
            use super::*;

            played!(World {
                scores: $map<u32, f64>,
                old_scores: $map<u32, f64>,
                visited: $set<Place>,
                marked: $set<Place>,
                queue: $list<(u8, String)>,
                done: $list<(u8, String)>,
                terrain: $bytes,
                fog: $bytes,
                heroes: $pointer<$map<Place, Hero>>,
                champion: Option<$pointer<Hero>>,
                rival: Option<$pointer<Hero>>,
                units: $map<u32, Unit>,
                squad: $list<Unit>,
                maybe: Option<Option<Option<()>>>,
                maybe_many: Option<Option<$list<Option<u8>>>>,
                settings: Option<Opaque<serde_json::Value>>,
                #[data(added)]
                chests: $map<u32, Item>,
            } exchanging scores old_scores exchanging visited marked exchanging queue done
              exchanging terrain fog exchanging champion rival);

            played!(Hero {
                speed: f32,
                left: Item,
                right: Item,
                wish: Option<Wish>,
                #[data(added)]
                skills: $set<u32>,
                #[data(added = 5)]
                luck: i64,
            } exchanging left right);

            // Rows that mostly change in their scalars, and so share forms.
            played!(Unit {
                route: (Point, (Point, Point)),
                goal: Option<Option<Point>>,
                ends: (Point, Point),
                #[data(added = 5)]
                luck: i64,
                wish: Wish,
            });

            played!(Point {
                x: f32,
                #[data(added)]
                label: String,
            });

            #[data]
            struct Wish(Option<$map<u8, u128>>);

            impl Play for Wish {
                fn draw(random: &mut Rng, _: usize) -> Self {
                    Self(Play::draw(random, 2))
                }

                fn play(&mut self, random: &mut Rng, _: usize) {
                    self.0.play(random, 2);
                }
            }

            #[data]
            #[derive(Default)]
            enum Item {
                #[default]
                Nothing,
                Gold(Option<Option<u128>>),
                Scroll(String, f64),
                Bag {
                    items: $list<Item>,
                    #[data(added)]
                    label: String,
                },
            }

            impl Play for Item {
                fn draw(random: &mut Rng, size: usize) -> Self {
                    match random.u8(..4) {
                        0 => Self::Nothing,
                        1 => Self::Gold(Play::draw(random, size)),
                        2 => Self::Scroll(Play::draw(random, size), Play::draw(random, size)),
                        _ => Self::Bag { items: Play::draw(random, size), label: Play::draw(random, size) },
                    }
                }

                fn play(&mut self, random: &mut Rng, size: usize) {
                    match (&mut *self, random.u8(..5)) {
                        (Self::Gold(amount), 1..) => amount.play(random, size),
                        (Self::Scroll(text, _) | Self::Bag { label: text, .. }, 1) => text.play(random, size),
                        (Self::Scroll(_, power), 2..) => power.play(random, size),
                        (Self::Bag { items, .. }, 2..) => items.play(random, size),
                        _ => *self = Self::draw(random, size),
                    }
                }
            }
        }
    };
}

release!(shared: Map, Set, List, Blob, Shared);
release!(sorted: BTreeMap, BTreeSet, Vec, Bytes, Box);
release!(hashed: HashMap, HashSet, VecDeque, Bytes, Box);
