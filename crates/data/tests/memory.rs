//! What a client's body may take in memory once it is read.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use decant_data::{Blob, List, Map, Opaque, Set, codec, data};
use serde::de::DeserializeOwned;
use serde_json::Value;

const BODY_BYTES: usize = 256 << 10;

#[data]
struct Board {
    #[data(added)]
    cells: [[u64; 32]; 8],
}

#[data]
#[expect(clippy::large_enum_variant, reason = "its small variant must be dear")]
enum Move {
    A,
    B(Board),
}

/// Reads a list of this element, and returns whether that was allowed.
#[track_caller]
fn is_read<T: DeserializeOwned>(element: &[u8]) -> bool {
    let count = BODY_BYTES / element.len();
    let body = [&[0xdd], &(count as u32).to_be_bytes()[..], &element.repeat(count)].concat();
    let mut fault = None;
    let most =
        allocation_counter::measure(|| fault = codec::read_untrusted::<T>(&body).err()).bytes_max;
    // A growing `Vec` has its old block and one of twice that size.
    assert!(most as usize <= 3 * ((4 << 20) + 64 * BODY_BYTES) / 2, "it took {most} bytes");
    fault.inspect(|why| assert!(why.is_too_large(), "{why}")).is_none()
}

#[test]
fn a_body_that_would_swell_is_refused_before_it_has() {
    assert!(!is_read::<Opaque<Value>>(&[b"\x81\xa0".repeat(60), vec![0]].concat()));
    assert!(!is_read::<Vec<BTreeMap<String, String>>>(b"\x81\xa0\xa0"));
    assert!(!is_read::<Vec<BTreeSet<String>>>(b"\x91\xa0"));
    assert!(!is_read::<Vec<HashMap<u8, Board>>>(b"\x81\x00\x80"));
    assert!(!is_read::<Opaque<Value>>(&[b"\x91".repeat(60), vec![0]].concat()));
    assert!(!is_read::<Vec<List<Board>>>(b"\x91\x80"));
    assert!(!is_read::<List<Board>>(b"\x80"));
    assert!(!is_read::<Vec<Box<Board>>>(b"\x80"));
    assert!(!is_read::<Vec<Box<Option<Board>>>>(b"\xc0"));
    assert!(!is_read::<Vec<(Box<Move>,)>>(b"\x91\xa1A"));
    assert!(!is_read::<Vec<Opaque<Board>>>(b"\x80"));
}

#[test]
fn the_smallest_values_of_the_other_types_stay_near_the_limit() {
    is_read::<Vec<Opaque<Value>>>(b"\x00");
    is_read::<Vec<Blob>>(b"\xa1a");
    is_read::<Vec<List<u8>>>(b"\x91\x00");
    is_read::<Vec<Set<u8>>>(b"\x91\x00");
    is_read::<Vec<Map<u8, u8>>>(b"\x81\x00\x00");
    is_read::<Vec<BTreeSet<u128>>>(b"\xc4\x01\x00");
}

#[test]
fn an_ordinary_body_of_any_size_is_read() {
    assert!(is_read::<Vec<u128>>(b"\x01"));
    assert!(is_read::<Vec<Option<String>>>(b"\xc0"));
    assert!(is_read::<Vec<Vec<String>>>(b"\x91\xa0"));
    assert!(is_read::<Opaque<Value>>(b"\x01"));
    assert!(is_read::<Opaque<Value>>(b"\x92\x01\x02"));
    assert!(is_read::<Opaque<Value>>(b"\x82\xa2id\x01\xa4name\xa3ann"));
}
