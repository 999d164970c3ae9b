//! Types that are put together while the test runs.
//!
//! A type is a chain of sorts, such as a `Vec` of an `Option` of a `u8`. A [`Link`] stands for the sort at its place in the chain that
//! is [chosen](choose), and hands all its work to that sort's real type.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::{cmp::Ordering, num::NonZeroU8, ops::Range, time::Duration};

use bytes::Bytes;
use decant_data::patch::{Edit, Writer};
use decant_data::shape::{Builder, Format};
use decant_data::{Data, Key, Opaque, data};
use decant_wire::typed::decode_message;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Value, json};

use crate::meaning::{self, Meaning, members, option, word};

pub(crate) type Chain = [Sort; 4];
pub(crate) type Chosen = Link<Link<Link<Link<End>>>>;

thread_local!(static CHAIN: Cell<Chain> = const { Cell::new([Sort::Nil; 4]) });

/// Makes [`Chosen`] this type.
pub(crate) fn choose(chain: Chain) {
    CHAIN.set(chain);
}

/// Gives a number below the one that it gets.
pub(crate) type Dice<'a> = &'a mut dyn FnMut(usize) -> usize;

pub(crate) trait Sample: Key + From<&'static str> {
    /// How many links it has.
    const LINKS: usize;
    fn draw(dice: Dice) -> Self;
    fn meaning(&self) -> Meaning;
}

#[data(key)]
pub(crate) struct End;

impl From<&str> for End {
    fn from(_: &str) -> Self {
        Self
    }
}

impl Sample for End {
    const LINKS: usize = 0;
    fn draw(_: Dice) -> Self {
        Self
    }
    fn meaning(&self) -> Meaning {
        members([])
    }
}

fn pick<T, const N: usize>(dice: Dice, values: [T; N]) -> T {
    values.into_iter().nth(dice(N)).unwrap()
}

fn several<T, C: FromIterator<T>>(dice: Dice, one: fn(Dice) -> T) -> C {
    (0..dice(3)).map(|_| one(dice)).collect()
}

/// The value for which every choice is this one. Types that are alike often have the same.
fn constant<T: Sample>(choice: usize) -> T {
    T::draw(&mut |count| choice % count)
}

/// Often the value with which an added field is unused.
fn field<T: Sample>(dice: Dice) -> T {
    match dice(4) {
        choice @ ..2 => constant(choice),
        _ => T::draw(dice),
    }
}

fn text(dice: Dice) -> String {
    pick(dice, ["", "1", "a", "b", "A", "::1", "0::1", "10.0.0.1", "sixteen letters."]).into()
}

fn all<'a, T: Sample>(elements: impl IntoIterator<Item = &'a T>) -> Vec<Meaning> {
    elements.into_iter().map(T::meaning).collect()
}

macro_rules! types {
    ($($item:item)*) => {$(
        #[data]
        $item
    )*};
}

types! {
    pub(crate) struct Unit;
    pub(crate) struct Bare {}
    pub(crate) struct Newtype<T>(T);
    pub(crate) struct One<T> { a: T }
    pub(crate) struct Two<T> { a: T, b: u8 }
    pub(crate) struct Grown<T> { a: T, #[data(added = 1)] b: u8 }
    #[data(retired = "b")] pub(crate) struct Shrunk<T> { a: T }
    pub(crate) struct Zeroed<T: Sample> { #[data(added = "0")] a: T }
    pub(crate) struct Added<T: Sample> { #[data(added = "1")] a: T }
    pub(crate) struct Renamed<T: Sample> { #[data(added = "0")] b: T }
    pub(crate) enum Plain { A, B }
    pub(crate) enum Hollow { A, B() }
    pub(crate) enum Holding<T> { A, B(T) }
    pub(crate) enum More<T> { A, B(T), #[data(name = "a")] C(T) }
    pub(crate) enum Fields<T: Sample> { A, B { #[data(added = "1")] a: T } }
    #[data(retired = "a")] pub(crate) enum Emptied { A, B {} }
}

fn in_b(contents: Meaning) -> Meaning {
    members([("B", contents)])
}

/// Each line has a sort, its type, whether that may be a key, how it is drawn, and what it means.
macro_rules! sorts {
    (|$dice:ident, $it:ident| $($sort:ident($type:ty), $is_key:literal: $draw:expr => $meaning:expr;)*) => {
        #[derive(Debug, Clone, Copy, PartialEq)]
        pub(crate) enum Sort { $($sort),* }

        impl Sort {
            pub(crate) const ALL: &[Self] = &[$(Self::$sort),*];

            pub(crate) fn is_key(self) -> bool {
                match self { $(Self::$sort => $is_key),* }
            }
        }

        #[derive(Clone)]
        pub(crate) enum Link<T: Sample> { $($sort($type)),* }

        impl<T: Sample> Link<T> {
            pub(crate) fn decode_message(body: &[u8]) -> decant_data::Result<Self> {
                match Self::sort() { $(Sort::$sort => decode_message(body).map(Self::$sort)),* }
            }
        }

        impl<T: Sample> Sample for Link<T> {
            const LINKS: usize = T::LINKS + 1;

            fn draw($dice: Dice) -> Self {
                match Self::sort() { $(Sort::$sort => Self::$sort($draw)),* }
            }

            #[allow(unused_variables, reason = "some types have only one value")]
            fn meaning(&self) -> Meaning {
                match self { $(Self::$sort($it) => $meaning),* }
            }
        }

        impl<T: Sample> Data for Link<T> {
            fn format(shape: &mut Builder) -> Format {
                match Self::sort() { $(Sort::$sort => shape.of::<$type>()),* }
            }

            fn same(&self, other: &Self) -> bool {
                match (self, other) {
                    $((Self::$sort(one), Self::$sort(other)) => one.same(other),)*
                    _ => unreachable!("both are of the chosen type"),
                }
            }

            fn diff(&self, old: &Self, to: &mut Writer) -> decant_data::Result {
                match (self, old) {
                    $((Self::$sort(new), Self::$sort(old)) => new.diff(old, to),)*
                    _ => unreachable!("both are of the chosen type"),
                }
            }

            fn edit(&mut self, edit: Edit) -> decant_data::Result {
                match self { $(Self::$sort(it) => it.edit(edit)),* }
            }
        }

        impl<T: Sample> Serialize for Link<T> {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                match self { $(Self::$sort(it) => it.serialize(to)),* }
            }
        }

        impl<'de, T: Sample> Deserialize<'de> for Link<T> {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                match Self::sort() { $(Sort::$sort => <$type>::deserialize(from).map(Self::$sort)),* }
            }
        }
    };
}

sorts! { |d, it|
    Nil(()), true: () => Meaning::Unit(0);
    Bool(bool), true: d(2) == 1 => word(it);
    U8(u8), true: pick(d, [0, 1, u8::MAX]) => word(it);
    U64(u64), true: pick(d, [0, 1, (1 << 24) + 1, u64::MAX]) => word(it);
    U128(u128), true: pick(d, [0, 1, u128::MAX]) => word(it);
    I16(i16), true: pick(d, [0, 1, -5, i16::MAX]) => word(it);
    I128(i128), true: pick(d, [0, 1, -5, i128::MAX]) => word(it);
    NonZero(NonZeroU8), true: pick(d, [NonZeroU8::MAX, NonZeroU8::MIN]) => word(it);
    F32(f32), false: pick(d, [0.0, 1.0, -0.0, 0.1]) => word(&f64::from(*it));
    F64(f64), false: pick(d, [0.0, 1.0, -0.0, 0.1]) => word(it);
    Char(char), true: pick(d, ['A', '1']) => word(it);
    Text(String), true: text(d) => word(it);
    Bytes(Bytes), true: text(d).into() => meaning::bytes(it);
    Ip(IpAddr), true: pick(d, [Ipv6Addr::LOCALHOST.into(), Ipv4Addr::LOCALHOST.into()]) => word(it);
    Ipv4(Ipv4Addr), true: Ipv4Addr::LOCALHOST => word(it);
    Time(Duration), true: Duration::from_secs(d(2) as u64)
        => members([("secs", word(&it.as_secs())), ("nanos", word(&it.subsec_nanos()))]);
    Json(Opaque<Value>), false: pick(d, [json!(null), json!(1), json!([]), json!({ "a": 0.1 })]).into()
        => meaning::json(it);
    Unit(Unit), true: Unit => members([]);
    Bare(Bare), true: Bare {} => members([]);
    NoElements([u8; 0]), true: [] => members([]);
    Plain(Plain), true: pick(d, [Plain::A, Plain::B]) => word(&if let Plain::A = it { "A" } else { "B" });
    Hollow(Hollow), true: pick(d, [Hollow::A, Hollow::B()])
        => if let Hollow::A = it { word(&"A") } else { in_b(members([])) };
    Emptied(Emptied), true: pick(d, [Emptied::A, Emptied::B {}])
        => if let Emptied::A = it { word(&"A") } else { in_b(members([("a", Meaning::Retired)])) };

    Maybe(Option<T>), true: (d(3) > 0).then(|| T::draw(d)) => option(it.as_ref().map(T::meaning));
    Newtype(Newtype<T>), true: Newtype(T::draw(d)) => it.0.meaning();
    List(Vec<T>), true: several(d, T::draw) => Meaning::List(all(it));
    Set(BTreeSet<T>), false: several(d, T::draw) => Meaning::Set(all(it));
    Pair((T, u8)), true: (T::draw(d), d(2) as u8) => Meaning::List(vec![it.0.meaning(), word(&it.1)]);
    Array([T; 2]), true: [T::draw(d), T::draw(d)] => Meaning::List(all(it));
    Range(Range<T>), false: T::draw(d)..T::draw(d)
        => members([("start", it.start.meaning()), ("end", it.end.meaning())]);
    ByName(BTreeMap<String, T>), false: several(d, |d| (text(d), T::draw(d)))
        => Meaning::Members(it.iter().map(|it| (word(it.0), it.1.meaning())).collect());
    ByKey(BTreeMap<T, u8>), false: several(d, |d| (T::draw(d), d(2) as u8))
        => Meaning::Members(it.iter().map(|it| (it.0.meaning(), word(it.1))).collect());
    One(One<T>), true: One { a: field(d) } => members([("a", it.a.meaning())]);
    Two(Two<T>), true: Two { a: field(d), b: d(2) as u8 } => members([("a", it.a.meaning()), ("b", word(&it.b))]);
    Grown(Grown<T>), false: Grown { a: field(d), b: d(2) as u8 } => members([("a", it.a.meaning()), ("b", word(&it.b))]);
    Shrunk(Shrunk<T>), true: Shrunk { a: field(d) } => members([("a", it.a.meaning()), ("b", Meaning::Retired)]);
    Zeroed(Zeroed<T>), false: Zeroed { a: field(d) } => members([("a", it.a.meaning())]);
    Added(Added<T>), false: Added { a: field(d) } => members([("a", it.a.meaning())]);
    Renamed(Renamed<T>), false: Renamed { b: field(d) } => members([("b", it.b.meaning())]);
    Holding(Holding<T>), true: if d(3) == 0 { Holding::A } else { Holding::B(T::draw(d)) }
        => if let Holding::B(it) = it { in_b(it.meaning()) } else { word(&"A") };
    More(More<T>), true: pick(d, [|_| More::A, More::B, More::C])(T::draw(d)) => match it {
        More::A => word(&"A"),
        More::B(it) => in_b(it.meaning()),
        More::C(it) => members([("a", it.meaning())]),
    };
    Fields(Fields<T>), false: if d(3) == 0 { Fields::A } else { Fields::B { a: field(d) } }
        => if let Fields::B { a } = it { in_b(members([("a", a.meaning())])) } else { word(&"A") };
}

impl Sort {
    /// Whether the next link of its chain is a part of it.
    pub(crate) fn has_contents(self) -> bool {
        self as u8 >= Self::Maybe as u8
    }
}

impl<T: Sample> Link<T> {
    fn sort() -> Sort {
        CHAIN.get().into_iter().rev().nth(T::LINKS).unwrap()
    }
}

/// This is how an added field gets its value, which must be a literal.
impl<T: Sample> From<&str> for Link<T> {
    fn from(choice: &str) -> Self {
        constant(choice.parse().unwrap())
    }
}

impl<T: Sample> Key for Link<T> {}

impl<T: Sample> Ord for Link<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.meaning().cmp(&other.meaning())
    }
}

impl<T: Sample> PartialOrd for Link<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T: Sample> PartialEq for Link<T> {
    fn eq(&self, other: &Self) -> bool {
        self.same(other)
    }
}

impl<T: Sample> Eq for Link<T> {}
