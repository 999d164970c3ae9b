//! Types that contain each other, which C++ must declare in the right order, and names that are its keywords or macros.

use std::collections::{BTreeMap, BTreeSet};

use decant_data::data;
use decant_schema::clients::{Interface, Kind};

#[data]
enum Json {
    List(Vec<Json>),
    Object(BTreeMap<String, Json>),
    Pair(Box<(Json, u8)>, [Option<Box<Literal>>; 2]),
    Null,
}

#[data]
struct Literal {
    parent: Option<Box<View>>,
    json: Json,
    keys: BTreeSet<Key>,
}

#[data]
struct View {
    children: Vec<(u8, Literal)>,
    by_key: BTreeMap<Key, Option<View>>,
    class: Vec<bool>,
    errno: [bool; 2],
    std: Option<Vec<u8>>,
    last: (Token, EINVAL),
}

#[data]
enum Token {
    Word,
    #[data(name = "EOF")]
    End,
}

#[data]
#[allow(clippy::upper_case_acronyms, reason = "it is a macro of C")]
enum EINVAL {
    NULL(u8),
}

#[data(key)]
enum Key {
    Nested(Vec<Key>),
    Leaf,
}

pub(crate) fn interface() -> Interface {
    Interface::new(|it| {
        vec![Kind {
            name: "knot",
            messages: vec![("tie", it.of::<Json>(), it.of::<Result<(), Literal>>())],
            pushes: vec![("closed", it.of::<Literal>())],
            view: Some(it.of::<View>()),
        }]
    })
}
