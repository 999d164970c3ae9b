//! Values of many types are drawn, and each is put into every sort of place that serde has. An `Opaque`
//! gives them back equal.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Debug;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use decant_data::Opaque;
use decant_wire::typed::{self, MAX_LEVELS};
use decant_wire::{Address, MAX_DEPTH};
use fastrand::Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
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

/// Returns why the value is refused, if it is. Otherwise it must come back.
fn refusal<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: &T) -> Option<String> {
    let again = Opaque::try_new(value).and_then(|it| typed::read::<T>(&typed::encode(&it)?));
    again.inspect(|again| assert_eq!(again, value)).err().map(|why| why.to_string())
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
fn a_value_may_nest_as_deeply_as_it_can_be_read() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Chain {
        End,
        Link(Box<Chain>),
    }
    let chain = |links| (0..links).fold(Chain::End, |rest, _| Chain::Link(rest.into()));
    assert_eq!(typed::read(&typed::encode(&chain(MAX_LEVELS)).unwrap()), Ok(chain(MAX_LEVELS)));
    assert!(typed::encode(&chain(MAX_LEVELS + 1)).unwrap_err().to_string().contains("levels deep"));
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
                assert!(Opaque::try_new(&value).is_ok(), "{body:x?}");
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
