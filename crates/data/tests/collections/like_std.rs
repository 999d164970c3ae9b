//! Random calls on a collection and on its kin in the standard library, with the same results. Older clones never change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;
use std::ops::{Bound, Range};

use bytes::Bytes;
use decant_data::codec::{self, read};
use decant_data::{Blob, List, Map, Set, Shared};
use fastrand::Rng;

const SEEDS: u64 = 24;
const CALLS: usize = 1500;

/// Evaluates the expression with `it` as each of the two collections, and compares the results.
macro_rules! on_both {
    ($ours:ident, $std:ident, |$it:ident| $call:expr) => {{
        let ours = {
            let $it = &mut $ours;
            $call
        };
        let $it = &mut $std;
        assert_eq!(ours, $call, "{}", stringify!($call));
    }};
}

fn encode(value: &impl serde::Serialize) -> decant_data::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    codec::write(&mut bytes, value).map(|()| bytes)
}

/// From one leaf to four levels.
fn size_for(seed: u64) -> usize {
    println!("seed {seed}");
    [8, 60, 700, 9000][seed as usize % 4]
}

fn positions(random: &mut Rng, len: usize) -> Range<usize> {
    let start = random.usize(..=len);
    let most = if random.u8(..30) == 0 { len } else { 40 };
    start..random.usize(start..=len.min(start + most))
}

fn bounds(random: &mut Rng, keys: usize) -> (Bound<usize>, Bound<usize>) {
    let Range { start, end } = positions(random, keys);
    let mut bound =
        |key| [Bound::Included(key), Bound::Excluded(key), Bound::Unbounded][random.usize(..5) / 2];
    (bound(start), bound(end + 1))
}

/// Takes and skips items at both ends, and goes on past the last.
fn walk<T: PartialEq + Debug>(
    random: &mut Rng,
    mut ours: impl DoubleEndedIterator<Item = T> + ExactSizeIterator,
    std: impl Iterator<Item = T>,
) {
    let mut std = Vec::from_iter(std).into_iter();
    let mut misses = 0;
    while misses < 3 {
        assert_eq!(ours.len(), std.len());
        misses += usize::from(std.len() == 0);
        let most = [3, 20, std.len() / 4][random.usize(..3)];
        let skipped = random.usize(..=most);
        match random.u8(..6) {
            0 => assert_eq!(ours.nth(skipped), std.nth(skipped)),
            1 => assert_eq!(ours.nth_back(skipped), std.nth_back(skipped)),
            2 | 3 => assert_eq!(ours.next(), std.next()),
            _ => assert_eq!(ours.next_back(), std.next_back()),
        }
    }
}

#[test]
fn a_map_does_what_a_btree_map_does() {
    for seed in 0..SEEDS {
        let (random, keys) = (&mut Rng::with_seed(seed), size_for(seed));
        let entries = Vec::from_iter((0..keys).map(|it| (random.usize(..keys), it.to_string())));
        let (mut ours, mut std) = (Map::from_iter(entries.clone()), BTreeMap::from_iter(entries));
        let mut clones = Vec::new();
        for call in 0..CALLS {
            let (key, value, range) =
                (random.usize(..keys), || call.to_string(), bounds(random, keys));
            match random.u8(..30) {
                0..=7 => on_both!(ours, std, |it| it.insert(key, value())),
                8..=11 => on_both!(ours, std, |it| it.remove_entry(&key)),
                12 => on_both!(ours, std, |it| it.get_mut(&key).map(String::pop)),
                13 => on_both!(ours, std, |it| it
                    .entry(key)
                    .and_modify(|it| it.push('m'))
                    .or_insert_with(value)),
                14 => on_both!(ours, std, |it| (
                    it.pop_first(),
                    it.last_entry().map(|mut it| it.insert(value()))
                )),
                15 => on_both!(ours, std, |it| (
                    it.pop_last(),
                    it.first_entry().map(|it| it.remove())
                )),
                16 => on_both!(ours, std, |it| (
                    it.get_key_value(&key),
                    it.first_key_value(),
                    it.last_key_value()
                )),
                17 => walk(random, ours.range(range), std.range(range)),
                18 => walk(random, ours.range_mut(range), std.range_mut(range)),
                19 => walk(random, ours.clone().into_iter(), std.clone().into_iter()),
                20 => on_both!(ours, std, |it| Vec::from_iter(
                    it.range_mut(range).map(|(_, it)| it.pop())
                )),
                21 => {
                    ours.retain(|it, _| it % 50 != key % 50);
                    std.retain(|it, _| it % 50 != key % 50);
                }
                22 => {
                    ours.retain_mut(|it, value| value.pop().is_some() || *it != key);
                    std.retain(|it, value| value.pop().is_some() || *it != key);
                }
                23 => {
                    let picked =
                        Vec::from_iter(std.iter_mut().filter(|(it, _)| *it % 9 == key % 9));
                    assert_eq!(
                        ours.update_where(|it, _| it % 9 == key % 9, |_, it| it.push('u')),
                        picked.len()
                    );
                    picked.into_iter().for_each(|(_, it)| it.push('u'));
                }
                24 => on_both!(ours, std, |it| {
                    let mut rest = it.split_off(&key);
                    let lengths = (it.len(), rest.len());
                    it.append(&mut rest);
                    (lengths, rest.len())
                }),
                25 => assert_eq!(ours.rank(&key), std.keys().position(|it| *it == key)),
                26 => assert_eq!(ours.nth(key), std.iter().nth(key)),
                _ => on_both!(ours, std, |it| {
                    it.extend((key..keys).take(20).map(|key| (key, value())));
                    it.len()
                }),
            }
            if call % 100 == 99 {
                clones.push((ours.clone(), std.clone()));
            }
        }
        for (mut ours, mut std) in clones {
            on_both!(ours, std, |it| (
                encode(it),
                format!("{it:?}"),
                Vec::from_iter(it.keys().zip(it.values()))
            ));
            assert_eq!(read(&encode(&std).unwrap()), Ok(ours));
        }
    }
}

#[test]
fn a_set_does_what_a_btree_set_does() {
    for seed in 0..SEEDS {
        let (random, keys) = (&mut Rng::with_seed(seed), size_for(seed));
        let elements = Vec::from_iter((0..keys).map(|_| random.usize(..keys)));
        let (mut ours, mut std) = (Set::from_iter(elements.clone()), BTreeSet::from_iter(elements));
        let (our_first, std_first) = (ours.clone(), std.clone());
        for _ in 0..CALLS {
            let (key, range) = (random.usize(..keys), bounds(random, keys));
            match random.u8(..12) {
                0..=4 => on_both!(ours, std, |it| it.insert(key)),
                5..=7 => on_both!(ours, std, |it| it.remove(&key)),
                8 => on_both!(ours, std, |it| (it.pop_first(), it.pop_last())),
                9 => on_both!(ours, std, |it| (
                    it.get(&key),
                    it.contains(&key),
                    it.first(),
                    it.last()
                )),
                10 => walk(random, ours.range(range), std.range(range)),
                _ => assert_eq!(ours.rank(&key).and_then(|rank| ours.nth(rank)), std.get(&key)),
            }
        }
        assert_eq!(read(&encode(&std).unwrap()).as_ref(), Ok(&ours));
        let (mut ours, mut std) = ((ours, our_first), (std, std_first));
        on_both!(ours, std, |it| (encode(it), format!("{it:?}")));
        on_both!(ours, std, |it| Vec::from_iter(it.0.union(&it.1).chain(it.0.intersection(&it.1))));
        on_both!(ours, std, |it| Vec::from_iter(
            it.0.difference(&it.1).chain(it.0.symmetric_difference(&it.1))
        ));
        on_both!(ours, std, |it| {
            it.0.retain(|element| it.1.contains(element) == (seed % 8 < 4));
            (it.0.is_subset(&it.1), it.0.is_superset(&it.1), it.0.is_disjoint(&it.1))
        });
    }
}

#[test]
fn a_list_does_what_a_deque_does() {
    for seed in 0..SEEDS {
        let random = &mut Rng::with_seed(seed);
        let mut std = VecDeque::from_iter((0..size_for(seed)).map(|it| it.to_string()));
        let mut ours = List::from_iter(std.clone());
        let mut clones = Vec::new();
        for call in 0..CALLS {
            let (range, value) = (positions(random, std.len()), || call.to_string());
            let (at, end) = (range.start, range.end);
            match random.u8(..20) {
                0..=4 => on_both!(ours, std, |it| {
                    (0..call % 9).for_each(|_| it.insert(at, value()));
                    it.push_front(value());
                    it.push_back(value());
                    it.len()
                }),
                5..=7 => on_both!(ours, std, |it| it.remove(at)),
                8 => on_both!(ours, std, |it| (it.pop_front(), it.pop_back())),
                9 => on_both!(ours, std, |it| (
                    it.get(at),
                    it.front(),
                    it.back(),
                    it.contains(&value())
                )),
                10 => on_both!(ours, std, |it| (
                    it.get_mut(at).map(String::pop),
                    it.back_mut().map(String::pop)
                )),
                11 => walk(random, ours.range(range.clone()), std.range(range)),
                12 => walk(random, ours.range_mut(range.clone()), std.range_mut(range)),
                13 => walk(random, ours.drain(range.clone()), std.drain(range)),
                14 => {
                    let (mut all, new) = (Vec::from(std), (0..call % 50).map(|it| it.to_string()));
                    walk(random, ours.splice(range.clone(), new.clone()), all.splice(range, new));
                    std = all.into();
                }
                15 if end < std.len() => {
                    ours.swap(end, at);
                    std.swap(end, at);
                }
                16 => on_both!(ours, std, |it| {
                    it.retain(|it| !it.ends_with(&value()));
                    it.resize((it.len() + call % 20).saturating_sub(10), value());
                    it.len()
                }),
                17 => on_both!(ours, std, |it| {
                    let mut rest = it.split_off(at);
                    rest.append(it);
                    *it = rest;
                    it.len()
                }),
                18 if call % 10 == 0 => {
                    ours.sort();
                    std.make_contiguous().sort();
                    on_both!(ours, std, |it| (
                        it.partition_point(|it| *it < value()),
                        it.binary_search(&value()).err()
                    ));
                    ours.reverse();
                    std.make_contiguous().reverse();
                }
                _ => on_both!(ours, std, |it| it.iter_mut().nth_back(at).map(String::pop)),
            }
            if call % 100 == 99 {
                clones.push((ours.clone(), std.clone()));
            }
        }
        for (mut ours, mut std) in clones {
            on_both!(ours, std, |it| (encode(it), format!("{it:?}")));
            assert_eq!(read(&encode(&std).unwrap()), Ok(ours));
        }
    }
}

#[test]
fn a_blob_does_what_a_vector_of_bytes_does() {
    for seed in 0..SEEDS {
        let (random, size) = (&mut Rng::with_seed(seed), size_for(seed) * 20);
        let (mut ours, mut std) = (Blob::new(), Vec::new());
        let mut clones = Vec::new();
        for call in 0..CALLS {
            let (range, byte) = (positions(random, std.len()), random.u8(..));
            let bytes = Vec::from_iter(range.clone().map(|_| random.u8(..)));
            // Half of these are at the edge of a page.
            let len = random.usize(..size).next_multiple_of([1, 2048][call % 2]);
            match random.u8(..8) {
                0 => {
                    ours.resize(len, byte);
                    std.resize(len, byte);
                }
                1 | 2 => {
                    ours.extend_from_slice(&bytes);
                    std.extend_from_slice(&bytes);
                }
                3 | 4 => {
                    ours.write(range.start, &bytes);
                    std[range].copy_from_slice(&bytes);
                }
                5 => {
                    on_both!(ours, std, |it| it.get_mut(len).map(|it| std::mem::replace(it, byte)))
                }
                6 => on_both!(ours, std, |it| (it.get(len), it.len())),
                _ => assert_eq!(ours.read(range.clone()), std[range]),
            }
            if call % 100 == 99 {
                clones.push((ours.clone(), std.clone()));
            }
        }
        for (ours, std) in clones {
            assert_eq!(read(&encode(&std).unwrap()).as_ref(), Ok(&ours));
            assert_eq!(encode(&ours), encode(&Bytes::from(std)));
            assert_eq!(read(&encode(&ours).unwrap()), Ok(ours));
        }
    }
}

#[test]
fn a_shared_value_is_stored_as_the_value_is() {
    for value in [None, Some(None), Some(Some(1_u8))] {
        let shared = value.map(Shared::new);
        assert_eq!(encode(&shared), encode(&value));
        assert_eq!(read(&encode(&value).unwrap()), Ok(shared));
    }
}

#[test]
fn a_range_that_starts_after_its_end_is_empty() {
    let (map, from, to) = (Map::from_iter((0..100).zip(0..)), 60, 40);
    assert_eq!(map.range(from..to).next(), None);
}
