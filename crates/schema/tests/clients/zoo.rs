//! Every sort of shape, and names that would be trouble in TypeScript or C#.

use std::collections::{BTreeMap, BTreeSet};
use std::{marker::PhantomData, net::IpAddr, num::NonZero, ops::Range, time::Duration};

use bytes::Bytes;
use decant_data::{Opaque, data};
use fastrand::Rng;

use crate::play::Play;

pub(crate) const CODE: &str = "\"; throw 1; /* \\ \n\u{2028} ${x} </script> é😀";

#[data(key)]
struct Pair<T>(T, T);

#[data(key)]
struct Id(u64);

#[data(key)]
enum Map {
    #[data(name = "class")]
    Keyword,
    Class,
    Map,
    #[data(name = "")]
    Nameless,
}

#[data]
enum System {
    System,
    #[data(name = "__proto__")]
    Proto(Option<u8>),
    Value(Box<System>),
    Equals {
        equals: u8,
        value: (),
        to_string: String,
    },
    Empty {},
    Blank(Blank),
}

#[data]
struct Blank;

#[data]
struct Tree(Vec<Tree>);

#[data]
struct Chain(Option<Box<Chain>>);

#[data]
struct Codecs {
    #[data(name = "__proto__")]
    proto: Pair<u8>,
    #[data(name = "\"; throw 1; /* \\ \n\u{2028} ${x} </script> é😀")]
    code: u8,
    #[data(name = "aB")]
    camel: u8,
    a_b: u8,
    codecs: u8,
    constructor: u8,
    #[data(name = "1")]
    digit: u8,
}

#[data]
pub(crate) struct Zoo {
    small: (u8, u16, u32, i8, i16, i32, bool, char),
    large: (u64, i64, u128, i128, Option<Id>, NonZero<u16>),
    foreign: (Duration, IpAddr, Range<u8>, Range<i64>, PhantomData<u8>, (u8,)),
    arrays: ([[u8; 2]; 3], [u8; 0]),
    results: (Result<u8, String>, Result<(), Pair<String>>),
    names: (Codecs, Vec<System>),
    recursive: (Tree, Chain),
    by_option: BTreeMap<Option<Option<String>>, u8>,
    by_list: BTreeMap<Vec<(u8, String)>, Option<()>>,
    by_bytes: BTreeMap<Bytes, BTreeMap<(), u8>>,
    by_large: BTreeMap<u128, BTreeSet<Option<i64>>>,
    by_enum: BTreeMap<Map, Option<Map>>,
    by_name: BTreeMap<String, BTreeMap<String, (u8, u8)>>,
    by_nobody: BTreeMap<Option<Option<String>>, u8>,
    opaque: Option<Option<Opaque<serde_json::Value>>>,
}

fn any<T: Play>(random: &mut Rng) -> T {
    T::draw(random, 4)
}

/// Players choose names that JSON might take for something else.
fn named<T>(r: &mut Rng, row: fn(&mut Rng) -> T) -> BTreeMap<String, T> {
    let names = match r.u8(..4) {
        0 => ["$none", "$none1", "$$some", "__proto__"],
        _ => ["$some", "$float", "null", r#"{"$some":null}"#],
    };
    (0..r.u8(..5)).map(|_| (r.choice(names).unwrap().into(), row(r))).collect()
}

fn system(r: &mut Rng) -> System {
    match r.u8(..6) {
        0 => System::System,
        1 => System::Proto(any(r)),
        2 => System::Value(system(r).into()),
        3 => System::Equals { equals: any(r), value: (), to_string: any(r) },
        4 => System::Empty {},
        _ => System::Blank(Blank),
    }
}

fn tree(r: &mut Rng, depth: u8) -> Tree {
    Tree((0..r.u8(..=depth)).map(|_| tree(r, depth - 1)).collect())
}

impl Play for Zoo {
    fn draw(r: &mut Rng, _: usize) -> Self {
        let n = (r.i128(..) >> r.u8(..128)) << (r.u8(..2) * r.u8(..128));
        let map =
            |r: &mut Rng| r.choice([Map::Keyword, Map::Class, Map::Map, Map::Nameless]).unwrap();
        let [code, camel, a_b, codecs, constructor, digit] = [(); 6].map(|()| r.u8(..));
        let proto = Pair(any(r), any(r));
        Self {
            small: (n as _, n as _, n as _, n as _, n as _, n as _, r.bool(), r.char(..)),
            large: (
                n as _,
                n as _,
                n as _,
                n,
                r.bool().then_some(Id(!n as _)),
                NonZero::<u16>::MAX,
            ),
            foreign: (
                Duration::new(n as _, 7),
                [code; 4].into(),
                1..code,
                -1..n as _,
                PhantomData,
                (digit,),
            ),
            arrays: ([[any(r), any(r)]; 3], []),
            results: (
                any::<Option<_>>(r).ok_or(any(r)),
                any::<Option<_>>(r).ok_or(Pair(any(r), CODE.into())),
            ),
            names: (
                Codecs { proto, code, camel, a_b, codecs, constructor, digit },
                vec![system(r), system(r)],
            ),
            recursive: (
                tree(r, 3),
                (0..r.u8(..4)).fold(Chain(None), |it, _| Chain(Some(it.into()))),
            ),
            by_option: any(r),
            by_list: any(r),
            by_bytes: any(r),
            by_large: any(r),
            by_enum: [(map(r), None), (map(r), Some(map(r)))].into(),
            by_name: named(r, |r| named(r, any)),
            by_nobody: named(r, any)
                .into_iter()
                .map(|(name, it)| (any::<Option<Option<()>>>(r).map(|it| it.and(Some(name))), it))
                .collect(),
            opaque: any(r),
        }
    }
}
