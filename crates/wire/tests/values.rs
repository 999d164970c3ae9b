//! What is kept comes back equal, and what wouldn't is refused. Values of many types are drawn, and
//! each is put into every sort of place that serde has.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Debug;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use decant_wire::typed::{self, Checker, MAX_LEVELS};
use decant_wire::{Address, MAX_DEPTH};
use fastrand::Rng;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use uuid::Uuid;

const SEEDS: u64 = 300;
const RAW_VALUE: &str = "$serde_json::private::RawValue";

trait Drawn: Debug + PartialEq + Serialize + DeserializeOwned {
    fn draw(rng: &mut Rng) -> Self;
}

macro_rules! drawn {
    ($($type:ty $([$($parameter:tt)*])? => |$rng:pat_param| $value:expr;)*) => {$(
        impl$(<$($parameter)*>)? Drawn for $type {
            fn draw($rng: &mut Rng) -> Self {
                $value
            }
        }
    )*};
}

fn any<T: Drawn>(rng: &mut Rng) -> T {
    T::draw(rng)
}

/// Mostly few, and now and then too many for a head of one byte.
fn some<T, C: FromIterator<T>>(rng: &mut Rng, mut one: impl FnMut(&mut Rng) -> T) -> C {
    let count = if rng.u8(..20) == 0 { 17 } else { rng.usize(..3) };
    (0..count).map(|_| one(rng)).collect()
}

fn json(rng: &mut Rng, levels: u8) -> Value {
    match rng.u8(..if levels == 0 { 6 } else { 8 }) {
        0 => Value::Null,
        1 => rng.bool().into(),
        2 => any::<u64>(rng).into(),
        3 => any::<i64>(rng).into(),
        4 => any::<f64>(rng).into(),
        5 => any::<String>(rng).into(),
        6 => Value::Array(some(rng, |rng| json(rng, levels - 1))),
        _ => Value::Object(some(rng, |rng| (any(rng), json(rng, levels - 1)))),
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Unit;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Newtype<T>(T);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Fields<T> {
    one: T,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    two: Option<u8>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Plain<T> {
    Unit,
    Newtype(T),
    Tuple(u8, T),
    Fields { one: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Unit,
    Newtype(Fields<T>),
    Fields { one: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", content = "content")]
enum Adjacent<T> {
    Unit,
    Newtype(T),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged<T> {
    Left { left: Newtype<Vec<T>> },
    Right { right: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Flat<T> {
    own: u8,
    #[serde(flatten)]
    rest: Fields<T>,
}

drawn! {
    () => |_| ();
    Unit => |_| Unit;
    bool => |rng| rng.bool();
    u8 => |rng| rng.u8(..);
    u64 => |rng| rng.u64(..) >> rng.u8(..64);
    i64 => |rng| rng.i64(..) >> rng.u8(..64);
    u128 => |rng| rng.u128(..) >> rng.u8(..128);
    i128 => |rng| rng.i128(..) >> rng.u8(..128);
    f32 => |rng| rng.f32() * any::<i64>(rng) as f32;
    f64 => |rng| rng.f64() * any::<i64>(rng) as f64;
    char => |rng| rng.char(..);
    String => |rng| some(rng, any::<char>);
    Bytes => |rng| some(rng, any::<u8>);
    Duration => |rng| Duration::from_nanos(any(rng));
    IpAddr => |rng| match rng.bool() {
        true => IpAddr::from(rng.u32(..).to_le_bytes()),
        false => Ipv6Addr::from(any::<u128>(rng)).into(),
    };
    SocketAddr => |rng| SocketAddr::new(any(rng), rng.u16(..));
    Uuid => |rng| Uuid::from_u128(any(rng));
    Address => |rng| format!("room/{}", rng.u32(..)).parse().unwrap();
    Value => |rng| json(rng, 3);
    HashSet<Uuid> => |rng| some(rng, any::<Uuid>);
    Option<T> [T: Drawn] => |rng| (rng.u8(..3) > 0).then(|| any(rng));
    Result<T, ()> [T: Drawn] => |rng| any::<Option<T>>(rng).ok_or(());
    Vec<T> [T: Drawn] => |rng| some(rng, any::<T>);
    (T, u8) [T: Drawn] => |rng| (any(rng), any(rng));
    HashMap<IpAddr, T> [T: Drawn] => |rng| some(rng, |rng| (any(rng), any(rng)));
    BTreeMap<(u64, u8), T> [T: Drawn] => |rng| some(rng, |rng| (any(rng), any(rng)));
    Newtype<T> [T: Drawn] => |rng| Newtype(any(rng));
    Fields<T> [T: Drawn] => |rng| Fields { one: any(rng), two: any(rng) };
    Flat<T> [T: Drawn] => |rng| Flat { own: any(rng), rest: any(rng) };
    Plain<T> [T: Drawn] => |rng| match rng.u8(..4) {
        0 => Plain::Unit,
        1 => Plain::Newtype(any(rng)),
        2 => Plain::Tuple(any(rng), any(rng)),
        _ => Plain::Fields { one: any(rng) },
    };
    Tagged<T> [T: Drawn] => |rng| match rng.u8(..3) {
        0 => Tagged::Unit,
        1 => Tagged::Newtype(any(rng)),
        _ => Tagged::Fields { one: any(rng) },
    };
    Adjacent<T> [T: Drawn] => |rng| any::<Option<T>>(rng).map_or(Adjacent::Unit, Adjacent::Newtype);
    Untagged<T> [T: Drawn] => |rng| match rng.bool() {
        true => Untagged::Left { left: any(rng) },
        false => Untagged::Right { right: any(rng) },
    };
}

/// Returns why the value is refused, if it is. It must be refused exactly if it wouldn't come back.
fn refusal<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: &T) -> Option<String> {
    let (mut kept, mut written) = (Vec::new(), Vec::new());
    let refusal = typed::keep(&mut kept, value, usize::MAX).err().map(|why| why.to_string());
    let again = typed::write(&mut written, value).and_then(|()| typed::read::<T>(&written));
    assert_eq!(refusal.is_none(), again.as_ref() == Ok(value), "{value:?}: {again:?}, {refusal:?}");
    assert_eq!(kept, written);
    refusal
}

fn refusals<T: Drawn>() -> Vec<String> {
    (0..SEEDS).filter_map(|seed| refusal(&any::<T>(&mut Rng::with_seed(seed)))).collect()
}

fn comes_back<T: Drawn>() {
    assert_eq!(refusals::<T>().first(), None, "{}", std::any::type_name::<T>());
}

fn comes_back_from_any_place<T: Drawn>() {
    comes_back::<Plain<Option<Option<Newtype<T>>>>>();
    comes_back::<Tagged<Option<T>>>();
    comes_back::<Untagged<T>>();
    comes_back::<Flat<Adjacent<T>>>();
}

/// Any of these types, so that each place is compiled once for all of them.
macro_rules! leaves {
    ($name:ident: $($variant:ident($type:ty)),*) => {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        enum $name { $($variant($type)),* }

        impl Drawn for $name {
            fn draw(rng: &mut Rng) -> Self {
                let all: &[fn(&mut Rng) -> Self] = &[$(|rng| Self::$variant(any(rng))),*];
                rng.choice(all).unwrap()(rng)
            }
        }
    };
}

leaves!(Scalar: A(()), B(u8), C(bool), D(u64), E(i64), F(f32), G(f64), H(char), I(String), J(Bytes));
leaves!(Foreign: A(IpAddr), B(SocketAddr), C(Uuid), D(Duration), E(Address), F(Option<Value>));
leaves!(Collection:
    A(Vec<Option<()>>), B(HashSet<Uuid>), C(HashMap<IpAddr, Foreign>), D(Result<(Scalar, u8), ()>),
    E(BTreeMap<(u64, u8), Option<Option<u8>>>), F(Plain<Scalar>), G(Tagged<Foreign>)
);

#[test]
fn plain_values_come_back_from_any_place() {
    comes_back_from_any_place::<Scalar>();
    comes_back_from_any_place::<Option<()>>();
    comes_back::<Plain<Option<u128>>>();
    comes_back::<Vec<i128>>();
    comes_back::<Tagged<Option<Unit>>>();
}

#[test]
fn other_crates_types_come_back_from_any_place() {
    comes_back_from_any_place::<Foreign>();
    comes_back_from_any_place::<Value>();
}

#[test]
fn collections_come_back_from_any_place() {
    comes_back_from_any_place::<Collection>();
}

#[test]
fn exactly_those_values_are_refused_that_would_not_come_back() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Ambiguous {
        Small(u8),
        Large(u64),
        Address(IpAddr),
        Text(String),
        Named(Newtype<String>),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Lopsided {
        #[serde(skip_serializing_if = "Vec::is_empty")]
        items: Vec<u8>,
        #[serde(skip_deserializing)]
        flag: bool,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Open {
        own: u8,
        #[serde(flatten)]
        rest: BTreeMap<String, Value>,
    }

    drawn! {
        Ambiguous => |rng| match rng.u8(..4) {
            0 => Ambiguous::Small(any(rng)),
            1 => Ambiguous::Large(any(rng)),
            2 => Ambiguous::Address(any(rng)),
            _ if rng.bool() => Ambiguous::Text(any(rng)),
            _ => Ambiguous::Named(any(rng)),
        };
        Lopsided => |rng| Lopsided { items: any(rng), flag: any(rng) };
        Open => |rng| {
            let key = |rng: &mut Rng| rng.choice(["own", "other", RAW_VALUE]).unwrap().to_string();
            let value = |rng: &mut Rng| Value::from_iter([(key(rng), 1)]);
            Open { own: 1, rest: some(rng, |rng| (key(rng), value(rng))) }
        };
    }

    let all = [
        refusals::<Vec<Ambiguous>>(),
        refusals::<HashMap<IpAddr, Lopsided>>(),
        refusals::<Open>(),
        refusals::<Tagged<u128>>(),
        refusals::<Untagged<Unit>>(),
    ];
    for refusals in all {
        assert!((1..SEEDS as usize).contains(&refusals.len()), "{refusals:?}");
    }
}

/// Each pair tells serde exactly the same.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged)]
enum Lot {
    Offered { price: u64 },
    Sold { price: u64 },
    Seller(String),
    Buyer(String),
}

#[test]
fn an_untagged_variant_that_looks_like_an_earlier_one_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Auction {
        lot: Lot,
        before: Option<Lot>,
    }
    let (offered, seller) = (Lot::Offered { price: 5 }, Lot::Seller("ann".into()));
    for lot in [offered.clone(), Lot::Sold { price: 5 }, seller.clone(), Lot::Buyer("bob".into())] {
        let it = || lot.clone();
        let refusals = [
            refusal(&lot),
            refusal(&Auction { lot: it(), before: None }),
            refusal(&Auction { lot: offered.clone(), before: Some(it()) }),
            refusal(&Some(vec![seller.clone(), it()])),
            refusal(&(1, [it()])),
            refusal(&HashMap::from([(1, it()), (2, seller.clone()), (3, offered.clone())])),
            refusal(&BTreeMap::from([(it(), 1)])),
            refusal(&Ok::<_, ()>(it())),
            refusal(&Newtype(it())),
            refusal(&Some(Box::new(Newtype(Newtype(it()))))),
        ];
        let comes_back = lot == offered || lot == seller;
        assert!(refusals.iter().all(|it| it.is_none() == comes_back), "{lot:?}: {refusals:?}");
    }
    static BORROWED: Lot = Lot::Offered { price: 5 };
    assert_eq!(refusal(&vec![std::borrow::Cow::Borrowed(&BORROWED)]), None);
}

#[test]
fn a_newtype_comes_back_though_its_field_has_skip() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Cache(#[serde(skip)] Vec<u8>);
    let value = (Cache(vec![1]), 2, Cache(vec![3]));
    assert_eq!(refusal(&value), None);
    assert!(Checker::default().check(&value, usize::MAX).is_ok());
}

/// Such an enum is how a small vector says where its elements are.
#[test]
fn an_enum_whose_variants_mean_the_same_is_not_refused_for_its_untagged_neighbour() {
    #[derive(Debug, Clone, Serialize, Deserialize)]
    #[serde(from = "u8", into = "u8")]
    enum Small {
        Inline(u8),
        Spilled(Box<u8>),
    }
    impl From<u8> for Small {
        fn from(number: u8) -> Self {
            Self::Inline(number)
        }
    }
    impl From<Small> for u8 {
        fn from(small: Small) -> Self {
            match small {
                Small::Inline(number) => number,
                Small::Spilled(number) => *number,
            }
        }
    }
    let value = (Some(Lot::Seller("ann".into())), Small::Spilled(Box::new(5)));
    assert_eq!(typed::keep(&mut Vec::new(), &value, usize::MAX), Ok(()));
}

/// Serde shows the enum's type to neither a reader nor, as a sized one, a writer.
#[test]
#[should_panic(expected = "Some(Sold { price: 5 }): Ok(Some(Offered { price: 5 })), None")]
fn known_issue_a_wrapped_untagged_variant_that_looks_like_an_earlier_one_comes_back_as_that() {
    refusal(&Some(Lot::Sold { price: 5 }));
}

#[test]
#[should_panic(expected = "Hidden(Names([])): Ok(Hidden(Numbers([]))), None")]
fn known_issue_so_does_an_empty_list_of_another_type_in_a_transparent_wrapper() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum List {
        Numbers(Vec<u8>),
        Names(Vec<String>),
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Hidden(List);
    refusal(&Hidden(List::Names(Vec::new())));
}

#[test]
fn an_untagged_variant_that_would_come_back_as_a_string_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Who {
        Name(String),
        Host(IpAddr),
        Account(Uuid),
        Actor(Address),
    }
    assert_eq!(refusal(&Who::Name("10.0.0.1".into())), None);
    assert!(refusal(&Who::Host([10, 0, 0, 1].into())).is_some());
    assert!(refusal(&Who::Account(Uuid::max())).is_some());
    assert!(refusal(&Who::Actor("room/1".parse().unwrap())).is_some());
}

#[test]
fn a_hashed_collection_that_is_written_as_text_or_bytes_comes_back() {
    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    #[serde(into = "(String, Bytes)", from = "(String, Bytes)")]
    struct Sets(HashSet<char>, HashSet<u8>);

    impl From<Sets> for (String, Bytes) {
        fn from(Sets(letters, numbers): Sets) -> Self {
            (String::from_iter(letters), Bytes::from_iter(numbers))
        }
    }

    impl From<(String, Bytes)> for Sets {
        fn from((letters, numbers): (String, Bytes)) -> Self {
            Self(letters.chars().filter(|it| *it != '!').collect(), HashSet::from_iter(numbers))
        }
    }

    assert_eq!(refusal(&Sets(('a'..='z').collect(), (0..99).collect())), None);
    assert!(refusal(&Sets(('!'..='z').collect(), (0..99).collect())).is_some());
}

#[test]
fn a_chain_of_large_links_is_refused_before_it_overflows_the_stack() {
    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Board {
        cells: [[u64; 32]; 32],
        before: Option<Box<Board>>,
    }
    let test = || {
        let link = |rest, _| Some(Box::new(Board { before: rest, ..Board::default() }));
        let keep = |links| typed::keep(&mut Vec::new(), &(0..links).fold(None, link), usize::MAX);
        assert_eq!(keep(20), Ok(()));
        assert!(keep(2000).unwrap_err().to_string().contains("bytes of stack"));
    };
    std::thread::Builder::new().stack_size(typed::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

/// Serde reads such a chain from a buffer of its own, where the reader can't measure the stack.
fn assert_a_tagged_chain_fits<C, S>(links: usize)
where
    C: Default + Serialize + DeserializeOwned,
    S: Default + Serialize + DeserializeOwned,
{
    thread_local!(static DEEPEST: Cell<usize> = const { Cell::new(usize::MAX) });

    fn note_depth() {
        let local = 0_u8;
        DEEPEST.set(DEEPEST.get().min(std::ptr::from_ref(std::hint::black_box(&local)).addr()));
    }

    #[derive(Default, Serialize, Deserialize)]
    struct Board<C, S> {
        cells: C,
        before: Option<Box<Board<C, S>>>,
        #[serde(skip)]
        _skipped: S,
        #[serde(skip, default = "note_depth")]
        _depth: (),
    }

    let measure = move || {
        note_depth();
        let base = DEEPEST.get();
        let link = |rest, _| Some(Box::new(Board::<C, S> { before: rest, ..Board::default() }));
        let chain = Tagged::Fields { one: (0..links).fold(None, link) };
        _ = typed::keep(&mut Vec::new(), &chain, usize::MAX);
        base - DEEPEST.get()
    };
    let bytes = std::thread::Builder::new().stack_size(1 << 30).spawn(measure).unwrap().join();
    let bytes = bytes.unwrap();
    assert!(bytes < typed::STACK_BYTES, "a node's stack would overflow: it took {bytes} bytes");
}

#[test]
fn a_chain_of_large_links_in_a_tagged_enum_takes_no_more_stack_than_a_node_has() {
    for links in [100, 250, 265, 500, 2000] {
        assert_a_tagged_chain_fits::<[[u64; 32]; 32], ()>(links);
    }
}

/// The writer sees only the fields that are written: no skipped ones, and no other variant's.
#[test]
#[should_panic(expected = "a node's stack would overflow")]
fn known_issue_a_tagged_chain_whose_links_are_large_only_in_memory_fits_a_nodes_stack() {
    assert_a_tagged_chain_fits::<(), [[u64; 32]; 32]>(2000);
}

#[test]
fn a_value_may_nest_as_deeply_as_it_can_be_read() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Chain {
        End,
        Link(Box<Chain>),
    }
    let chain = |links| (0..links).fold(Chain::End, |rest, _| Chain::Link(rest.into()));
    assert_eq!(refusal(&chain(MAX_LEVELS)), None);
    assert!(refusal(&chain(MAX_LEVELS + 1)).unwrap().contains("levels deep"));
    let bytes = [b"\x81\xa4Link".repeat(1_000_000), b"\xa3End".into()].concat();
    assert!(typed::read::<Chain>(&bytes).is_err());
}

#[test]
fn no_body_makes_a_type_that_is_only_wrapped_in_itself_overflow_the_stack() {
    #[derive(Debug, Deserialize)]
    struct Count(#[expect(dead_code)] Option<Box<Count>>);
    assert!(typed::decode_from_client::<Count>(&[1]).is_err());
}

#[test]
fn whatever_body_a_client_may_send_can_be_kept_and_passed_on() {
    let deepest = (0..MAX_DEPTH).fold(Value::Null, |inner, _| Value::Array(vec![inner]));
    let drawn = (0..SEEDS).map(|seed| any::<Value>(&mut Rng::with_seed(seed)));
    for value in drawn.chain([deepest]) {
        let mut body = rmp_serde::to_vec(&value).unwrap();
        assert_eq!(typed::encode(&value).unwrap(), body);
        assert_eq!(typed::decode_from_client(&body), Ok(value));
        for seed in 0..20 {
            if let Ok(value) = typed::decode_from_client::<Value>(&body) {
                assert_eq!(refusal(&Tagged::Fields { one: Some(value) }), None);
            }
            if let Ok(value) = typed::decode_from_client::<rmpv::Value>(&body) {
                assert!(typed::keep(&mut Vec::new(), &value, usize::MAX).is_ok(), "{body:x?}");
            }
            let rng = &mut Rng::with_seed(seed + body.len() as u64);
            let place = rng.usize(..body.len());
            body[place] = rng.u8(..);
        }
    }
    let second = [&b"\x82\xa1a\x01\xbe"[..], RAW_VALUE.as_bytes(), b"\x02"].concat();
    assert!(typed::decode::<Value>(&second).is_ok_and(|value| refusal(&value).is_some()));
    assert!(typed::decode_from_client::<Value>(&second).is_err());
}

#[test]
fn clients_get_plain_message_pack() {
    let value = (None::<u8>, Some(1), IpAddr::from([10, 0, 0, 1]));
    assert_eq!(typed::encode(&value).unwrap(), b"\x93\xc0\x01\xa810.0.0.1"[..]);
}

#[test]
fn a_nil_inside_some_travels_to_and_from_a_client() {
    let value = (Some(()), Some(None::<u8>), Some(Value::Null), None::<()>);
    let body = typed::encode(&value).unwrap();
    assert_eq!(typed::decode_from_client(&body).as_ref(), Ok(&value));
    assert_eq!(typed::decode_exactly(&body), Ok(value));
    assert_eq!(typed::encode(&Some(())).unwrap(), b"\xd4\x7f\x01"[..]);
}

#[test]
fn an_operator_is_shown_a_map_with_any_key() {
    let state = typed::encode(&BTreeMap::from([(RAW_VALUE, 1)])).unwrap();
    let shown = decant_wire::json::from_message_pack(&state).to_string();
    assert!(serde_json::from_str::<Value>(&shown).is_ok_and(|it| it.is_object()), "{shown}");
}

/// Changes one element of a large list at a time, and demands that a checker refuses what `keep` does.
fn refusals_of_a_checker<T: Drawn>() -> usize {
    let (rng, mut checker) = (&mut Rng::with_seed(0), Checker::default());
    let is_kept = |it: &T| refusal(it).is_none();
    let mut all = Vec::from_iter((0..4000).map(|_| any::<T>(rng)).filter(is_kept));
    let is_refused = |_: &u64| {
        let (place, element) = (rng.usize(..all.len()), any::<T>(rng));
        let is_kept = is_kept(&element);
        let before = std::mem::replace(&mut all[place], element);
        let checked = checker.check(&all, usize::MAX);
        assert_eq!(checked.is_ok(), is_kept, "{:?}: {checked:?}", all[place]);
        match checked {
            Ok(summary) => {
                let mut bytes = Vec::new();
                typed::write(&mut bytes, &all).unwrap();
                assert!((bytes.len()..bytes.len() + 5).contains(&summary.bytes));
                let copy: Vec<T> = typed::read(&bytes).unwrap();
                assert_eq!(digest(&copy), summary.digest);
            }
            Err(_) => all[place] = before,
        }
        !is_kept
    };
    (0..40).filter(is_refused).count()
}

fn digest<T: Serialize>(value: &T) -> typed::Digest {
    typed::digest(value).unwrap()
}

#[test]
fn a_checker_refuses_one_bad_element_among_thousands() {
    assert_eq!(refusals_of_a_checker::<Collection>(), 0);
    assert!(refusals_of_a_checker::<Tagged<u128>>() > 0);
    assert!(refusals_of_a_checker::<Plain<Untagged<Unit>>>() > 0);
}

#[test]
fn a_checker_reads_an_element_again_whose_order_has_changed() {
    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "Vec<u32>")]
    struct Sorted(Vec<u32>);
    impl TryFrom<Vec<u32>> for Sorted {
        type Error = &'static str;
        fn try_from(all: Vec<u32>) -> Result<Self, Self::Error> {
            if all.is_sorted() { Ok(Self(all)) } else { Err("it isn't sorted") }
        }
    }
    let mut all = Vec::from_iter((0..5000).map(|it| Sorted(vec![it, it + 1])));
    let mut checker = Checker::default();
    checker.check(&all, usize::MAX).unwrap();
    all[2500].0.reverse();
    assert!(checker.check(&all, usize::MAX).is_err());
}

#[test]
fn a_checker_refuses_two_keys_that_are_written_alike() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Seat {
        #[serde(skip)]
        chair: u8,
        table: u32,
    }
    fn add_a_chair<T: FromIterator<E> + Serialize + DeserializeOwned, E>(entry: fn(Seat) -> E) {
        let mut checker = Checker::default();
        let seats = || (0..5000).map(|table| Seat { chair: 0, table });
        checker.check(&T::from_iter(seats().map(entry)), usize::MAX).unwrap();
        for table in 2500..2510 {
            let more = seats().chain([Seat { chair: 1, table }]);
            assert!(checker.check(&T::from_iter(more.map(entry)), usize::MAX).is_err());
        }
    }
    add_a_chair::<std::collections::BTreeSet<_>, _>(|it| it);
    add_a_chair::<BTreeMap<_, _>, _>(|it| (it, 1));
    add_a_chair::<BTreeMap<_, _>, _>(|it| (it, "x".repeat(5000)));
}

#[test]
fn a_checker_notices_a_variant_that_has_become_its_look_alike() {
    let (mut lots, mut checker) = (vec![Lot::Offered { price: 5 }; 5000], Checker::default());
    checker.check(&lots, usize::MAX).unwrap();
    lots[2500] = Lot::Sold { price: 5 };
    assert!(checker.check(&lots, usize::MAX).is_err());
}

#[test]
fn a_checker_notices_a_look_alike_wherever_and_whenever_its_enum_first_occurs() {
    #[derive(Serialize, Deserialize)]
    struct Market {
        best: Lot,
        stalls: BTreeMap<u32, Vec<Lot>>,
    }
    let (offered, sold) = (Lot::Offered { price: 5 }, Lot::Sold { price: 5 });
    let mut stalls = BTreeMap::from_iter((0..5000).map(|it| (it, Vec::new())));
    let mut checker = Checker::default();
    checker.check(&stalls, usize::MAX).unwrap();
    for (lot, is_sound) in [(&sold, false), (&offered, true), (&sold, false), (&offered, true)] {
        stalls.insert(2500, vec![lot.clone()]);
        assert_eq!(checker.check(&stalls, usize::MAX).is_ok(), is_sound);
    }

    let (mut market, mut checker) = (Market { best: offered.clone(), stalls }, Checker::default());
    checker.check(&market, usize::MAX).unwrap();
    market.best = sold.clone();
    assert!(checker.check(&market, usize::MAX).is_err());

    let mut checker = Checker::default();
    checker.check(&offered, usize::MAX).unwrap();
    assert!(checker.check(&sold, usize::MAX).is_err());
}

#[test]
fn a_checker_reads_elements_again_that_have_become_another_type() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(into = "u32", try_from = "u32")]
    struct Seat(u32);
    impl From<Seat> for u32 {
        fn from(seat: Seat) -> Self {
            seat.0
        }
    }
    impl TryFrom<u32> for Seat {
        type Error = &'static str;
        fn try_from(number: u32) -> Result<Self, Self::Error> {
            if number == 12_500 { Err("that seat is gone") } else { Ok(Self(number)) }
        }
    }
    #[derive(Serialize, Deserialize)]
    enum Phase<A, B> {
        Asked(A),
        Given(B),
    }
    fn change<A: Serialize + DeserializeOwned, B: Serialize + DeserializeOwned>(from: A, to: B) {
        let mut checker = Checker::default();
        checker.check(&Phase::<A, B>::Asked(from), usize::MAX).unwrap();
        assert!(checker.check(&Phase::<A, B>::Given(to), usize::MAX).is_err());
    }
    let (all, seats) = (|| 0..25_000, || (0..25_000).map(Seat));
    change(Vec::<u32>::from_iter(all()), Vec::from_iter(seats()));
    change(BTreeMap::from_iter(all().zip(all())), BTreeMap::from_iter(all().zip(seats())));
}

thread_local!(static READS: Cell<usize> = const { Cell::new(0) });

#[derive(Serialize, Deserialize)]
#[serde(from = "u64")]
struct Counted(u64);

impl From<u64> for Counted {
    fn from(number: u64) -> Self {
        READS.set(READS.get() + 1);
        Self(number)
    }
}

#[test]
fn a_checker_reads_back_little_of_a_state_that_has_untagged_enums() {
    let lot = Lot::Offered { price: 5 };
    let all = Vec::from_iter((0..50_000).map(|it| (Counted(it << 32), lot.clone())));
    let (mut state, mut checker) = ((lot, all), Checker::default());
    checker.check(&state, usize::MAX).unwrap();
    READS.take();
    state.1[25_000].0 = Counted(1);
    let summary = checker.check(&state, usize::MAX).unwrap();
    assert!(READS.get() < 5000, "{}", READS.get());
    assert_eq!(summary.digest, decant_wire::typed::digest(&state).unwrap());
}

#[test]
fn a_checker_reads_back_little_more_than_what_has_changed() {
    #[derive(Serialize, Deserialize)]
    enum Board {
        Open { list: Option<Box<Newtype<Vec<Counted>>>>, map: HashMap<u64, Counted> },
    }
    let all = || (0..50_000).map(|it| (it, Counted(it << 32)));
    let list = Some(Box::new(Newtype(all().map(|(_, it)| it).collect())));
    let (mut board, mut checker) = (Board::Open { list, map: all().collect() }, Checker::default());
    checker.check(&board, usize::MAX).unwrap();
    assert_eq!(READS.take(), 100_000);
    let Board::Open { list, map } = &mut board;
    list.as_mut().unwrap().0.insert(25_000, Counted(1));
    map.insert(7, Counted(1));
    checker.check(&board, usize::MAX).unwrap();
    assert!(READS.get() < 5000, "{}", READS.get());
}

#[test]
fn a_checker_refuses_a_collection_that_its_type_refuses_only_as_a_whole() {
    type Members = BTreeMap<String, u8>;
    fn limited(members: Members) -> Result<Members, &'static str> {
        if members.len() > 5000 { Err("it is too long") } else { Ok(members) }
    }
    fn read_limited<'de, D: Deserializer<'de>>(from: D) -> Result<Members, D::Error> {
        limited(Members::deserialize(from)?).map_err(de::Error::custom)
    }

    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "Members")]
    struct Converted(Members);
    impl TryFrom<Members> for Converted {
        type Error = &'static str;
        fn try_from(members: Members) -> Result<Self, Self::Error> {
            limited(members).map(Self)
        }
    }

    #[derive(Serialize, Deserialize)]
    struct With(#[serde(deserialize_with = "read_limited")] Members);

    #[derive(Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten, deserialize_with = "read_limited")]
        members: Members,
    }

    #[derive(Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Remote {
        members: Members,
    }
    impl Serialize for Remote {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            Self::serialize(self, to)
        }
    }
    impl<'de> Deserialize<'de> for Remote {
        fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            let members = limited(Self::deserialize(from)?.members).map_err(de::Error::custom)?;
            Ok(Self { members })
        }
    }

    fn grow<T: Serialize + DeserializeOwned>(wrap: fn(Members) -> T) {
        let mut checker = Checker::default();
        let is_kept = [10, 4999, 5000, 5001].map(|count| {
            let members = (0..count).map(|it| (format!("{it:05}"), 1)).collect();
            checker.check(&wrap(members), usize::MAX).is_ok()
        });
        assert_eq!(is_kept, [true, true, true, false], "{}", std::any::type_name::<T>());
    }
    grow(Converted);
    grow(|it| (1, Some(Box::new(Converted(it)))));
    grow(|it| Newtype(Converted(it)));
    grow(|one| Tagged::Fields { one: Converted(one) });
    grow(With);
    grow(|members| Flattened { members });
    grow(|members| Remote { members });
}

#[test]
fn a_checker_refuses_no_type_that_needs_all_of_its_elements() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(from = "Vec<u32>")]
    struct Grid(Vec<u32>);
    impl From<Vec<u32>> for Grid {
        fn from(cells: Vec<u32>) -> Self {
            Self(cells[..10_000].into())
        }
    }
    let (grid, mut checker) = (Grid((0..10_000).collect()), Checker::default());
    for _ in 0..3 {
        assert_eq!(checker.check(&grid, usize::MAX).map(|it| it.digest), Ok(digest(&grid)));
    }
}

#[test]
fn a_digest_has_the_order_of_all_collections_but_the_hashed_ones() {
    assert_ne!(digest(&vec![1, 2]), digest(&vec![2, 1]));
    assert_eq!(
        digest(&vec![vec![1, 2], vec![3]]).contents,
        digest(&vec![vec![3], vec![2, 1]]).contents
    );
    assert_ne!(digest(&vec![vec![1, 2]]), digest(&vec![vec![2, 1]]));
    assert_ne!(digest(&(vec![1], vec![2])), digest(&(vec![2], vec![1])));
    let sets = || HashMap::<u8, HashSet<u8>>::from_iter((0..99).map(|it| (it, (0..it).collect())));
    assert_eq!(digest(&sets()), digest(&sets()));
}
