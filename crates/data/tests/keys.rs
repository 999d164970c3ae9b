//! A fold finds a key by its bytes, so each change to a key that a cluster admits must keep those.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU8;

use decant_data::{Key, codec, fold, patch};

/// An old build saves the key, and a new one replaces its row.
fn is_found<Old: Key, New: Key + From<Old> + Debug>(key: Old) {
    let (mut snapshot, mut change) = (Vec::new(), Vec::new());
    let [before, after] = [1_u8, 2].map(|row| BTreeMap::from([(New::from(key.clone()), row)]));
    codec::save(&mut snapshot, &BTreeMap::from([(key, 1_u8)]), usize::MAX).unwrap();
    patch::diff(&mut change, &after, &before, usize::MAX).unwrap();
    let mut whole = Vec::new();
    codec::save(&mut whole, &after, usize::MAX).unwrap();
    assert_eq!(fold(&snapshot, [&change[..]]), Ok(whole), "{after:?}");
}

#[test]
fn a_widened_key_is_found_in_an_older_snapshot() {
    for number in (0..32).flat_map(|bits| [1_u32 << bits, u32::MAX >> bits]) {
        is_found::<u32, u64>(number);
        is_found::<u32, i64>(number);
        is_found::<u8, i16>(number as u8);
        is_found::<i8, i64>(number as i8);
        is_found::<i32, i64>(!number as i32);
        is_found::<u32, Option<u32>>(number);
    }
    is_found::<char, String>('é');
    is_found::<NonZeroU8, u8>(NonZeroU8::MAX);
    is_found::<Ipv4Addr, IpAddr>(Ipv4Addr::LOCALHOST);
}

#[test]
fn texts_differ_in_any_one_byte_at_any_length() {
    use decant_data::Data;
    for length in 0..40 {
        let text = "a".repeat(length);
        assert!(text.same(&text.clone()) && !text.same(&"a".repeat(length + 1)));
        for at in 0..length {
            assert!(!text.same(&format!("{}b{}", &text[..at], &text[at + 1..])));
        }
    }
}
