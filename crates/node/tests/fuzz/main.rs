//! Mutates what real nodes say to each other, and feeds it to them.
//!
//! A peer has a certificate and is trusted to tell the truth, so a cluster that was lied to owes no
//! right answers. But no bytes may make a node panic, loop for ever or allocate without bound.
//!
//! `DECANT_FUZZ_SEEDS=0..5000` picks the seeds.

mod counters;
mod world;

use std::{env, panic};

use decant_core::{driver::PeerMessage, ids::Range};
use fastrand::Rng;
use world::World;

const MUTANTS_OF_A_RARE_MESSAGE: usize = 50;

/// These once overflowed the count of offered actors.
const REGRESSIONS: [u64; 2] = [206, 246];

fn seeds() -> Vec<u64> {
    let Ok(text) = env::var("DECANT_FUZZ_SEEDS") else {
        return (0..100).chain(REGRESSIONS).collect();
    };
    let (first, end) = text.split_once("..").expect("FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).collect()
}

/// Most mutations keep the message decodable, so that they reach the protocol.
fn mutate(random: &mut Rng, bytes: &mut Vec<u8>, earlier: &[u8]) {
    const LARGEST_VARINT: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    let at = random.usize(..bytes.len());
    match random.u8(..9) {
        0 => bytes[at] ^= 1 << random.u8(..8),
        1 => bytes[at] = random.u8(..),
        2 => bytes[at] = bytes[at].wrapping_add(1),
        3 => bytes[at] = bytes[at].wrapping_sub(1),
        4 => bytes[at..].iter_mut().take(random.usize(1..=16)).for_each(|byte| *byte = 0),
        5 => bytes[at..].iter_mut().take(16).for_each(|byte| *byte = 0xff),
        6 => drop(bytes.splice(at..=at, LARGEST_VARINT)),
        7 => drop(bytes.splice(at.., earlier.iter().skip(at).copied())),
        _ => earlier.clone_into(bytes),
    }
}

#[derive(Default)]
struct Totals {
    mutated: u64,
    decoded: u64,
}

fn run(seed: u64, totals: &mut Totals) {
    let mut random = Rng::with_seed(seed);
    // The lies begin at some point of the story, so that its late parts are reached in good order.
    let honest_until = random.u64(..world::STORY_MS);
    let one_in = [2, 10, 100][random.usize(..3)];
    let (mut earlier, mut seen, mut seen_of_kind) = (vec![0], 0, [0; 256]);
    World::new(seed).tell_story(|now_ms, message| {
        let honest = postcard::to_stdvec(message).unwrap();
        let kind = usize::from(honest[0]);
        (seen, seen_of_kind[kind]) = (seen + 1, seen_of_kind[kind] + 1);
        // Moves and recoveries take few messages, and have most of the code.
        let rare = seen_of_kind[kind] * 20 < seen;
        let mut mutants = Vec::new();
        if now_ms >= honest_until && random.u32(..one_in) == 0 {
            for _ in 0..if rare { MUTANTS_OF_A_RARE_MESSAGE } else { 1 } {
                let mut bytes = honest.clone();
                mutate(&mut random, &mut bytes, &earlier);
                totals.mutated += 1;
                mutants.extend(postcard::from_bytes::<PeerMessage>(&bytes));
            }
        } else if random.u8(..50) == 0 {
            earlier = honest;
        }
        totals.decoded += mutants.len() as u64;
        mutants
    });
}

#[test]
fn the_story_has_traffic_moves_and_a_recovery() {
    let mut world = World::new(0);
    world.tell_story(|_, _| Vec::new());
    assert!(world.answers > 500 && world.moves > 0, "{} {}", world.answers, world.moves);
    assert!(world.last_answer_ms > world::STORY_MS - 500, "the cluster didn't survive the kill");
}

#[test]
fn a_range_that_ends_before_it_begins_is_not_decoded() {
    let backwards = Range { first: Range::ALL.last, last: Range::ALL.first };
    assert!(postcard::from_bytes::<Range>(&postcard::to_stdvec(&backwards).unwrap()).is_err());
}

#[test]
fn no_message_of_a_peer_brings_a_node_down() {
    let mut totals = Totals::default();
    let failed: Vec<_> = seeds()
        .into_iter()
        .filter(|&seed| {
            panic::catch_unwind(panic::AssertUnwindSafe(|| run(seed, &mut totals))).is_err()
        })
        .collect();
    println!("{} peer messages mutated, of which {} decoded", totals.mutated, totals.decoded);
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(totals.decoded * 4 > totals.mutated, "too few mutants reach the protocol");
}
