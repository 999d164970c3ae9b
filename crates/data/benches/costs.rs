//! What a turn costs, with its patch, for states of several sizes. Run it with `cargo bench -p decant-data`.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use decant_data::{Blob, Data, List, Map, Set, codec, data, fold, patch};
use fastrand::Rng;

const SIZES: [(&str, u32); 5] = [
    ("1 KB", 1000),
    ("64 KB", 64_000),
    ("4 MB", 4_000_000),
    ("48 MB", 48_000_000),
    ("256 MB", 256_000_000),
];

/// About what a record takes when it is saved with its key.
const RECORD_BYTES: u32 = 50;

#[data]
struct Record {
    score: u64,
    level: u32,
    name: String,
}

fn record(random: &mut Rng) -> Record {
    Record {
        score: random.u64(..),
        level: random.u32(..),
        name: (0..14).map(|_| random.alphanumeric()).collect(),
    }
}

/// The microseconds of one call: the median of three rounds.
fn time<T>(mut job: impl FnMut(&mut Rng) -> T) -> f64 {
    let random = &mut Rng::new();
    let mut rounds = [(); 3].map(|()| {
        let (start, mut calls) = (Instant::now(), 0);
        while start.elapsed() < Duration::from_millis(100) {
            (0..=calls).for_each(|_| drop(black_box(job(random))));
            calls = 2 * calls + 1;
        }
        start.elapsed().as_secs_f64() * 1e6 / f64::from(calls)
    });
    rounds.sort_by(f64::total_cmp);
    rounds[1]
}

/// Runs a turn as a node does, and returns its patch.
fn turn<T: Data>(live: &mut T, good: &mut T, change: impl FnOnce(&mut T)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    change(live);
    patch::diff(&mut bytes, live, good, usize::MAX).expect("it has no limit");
    good.follow(live);
    bytes
}

fn time_turns<T: Data>(mut live: T, change: impl Fn(&mut T, &mut Rng)) -> f64 {
    let mut good = live.clone();
    time(|random| turn(&mut live, &mut good, |live| change(live, random)))
}

fn measure(bytes: u32) -> Vec<(&'static str, f64)> {
    let (random, count) = (&mut Rng::new(), bytes / RECORD_BYTES);
    let map: Map<u32, Record> = (0..count).map(|key| (key, record(random))).collect();
    let std: BTreeMap<u32, Record> = map.clone().into_iter().collect();
    let change = |map: &mut Map<u32, Record>, random: &mut Rng| {
        (0..5)
            .for_each(|_| map.get_mut(&random.u32(..count)).expect("it has every key").score ^= 1);
    };
    let save = || {
        let mut snapshot = Vec::new();
        codec::save(&mut snapshot, &map, usize::MAX).map(|()| snapshot).expect("it has no limit")
    };
    let (snapshot, mut live, mut good) = (save(), map.clone(), map.clone());
    let patches: Vec<_> =
        (0..10_000).map(|_| turn(&mut live, &mut good, |live| change(live, random))).collect();
    let mut next_patches = patches.iter().cycle();
    let ranks: Set<(u64, u32)> = map.iter().map(|(key, record)| (record.score, *key)).collect();
    vec![
        (
            "change 5 records, `BTreeMap`",
            time_turns(std.clone(), |map, random| {
                (0..5).for_each(|_| {
                    map.get_mut(&random.u32(..count)).expect("it has every key").score ^= 1
                });
            }),
        ),
        ("change 5 records, `Map`", time_turns(map.clone(), change)),
        (
            "a target follows that",
            time(|_| {
                patch::apply(&mut live, next_patches.next().expect("they never end"))
                    .expect("it fits");
                good.follow(&live);
            }),
        ),
        (
            "top ten and one rank, `Set`",
            time_turns(ranks, |ranks, random| {
                black_box((
                    Vec::from_iter(ranks.iter().rev().take(10)),
                    ranks.range((random.u64(..), 0)..).len(),
                ));
            }),
        ),
        (
            "push and pop, `List`",
            time_turns(List::from_iter(map.values().cloned()), |list, random| {
                list.push_back(record(random));
                list.pop_front();
            }),
        ),
        (
            "move one element anywhere, `List`",
            time_turns(List::from_iter(map.values().cloned()), |list, random| {
                let moved = list.remove(random.usize(..list.len())).expect("it is within the list");
                list.insert(random.usize(..=list.len()), moved);
            }),
        ),
        (
            "write 256 bytes, `Blob`",
            time_turns(Blob::from(vec![0; bytes as usize]), |blob, random| {
                blob.write(random.usize(..blob.len() - 256), &[random.u8(..); 256]);
            }),
        ),
        ("look up a key, `BTreeMap`", time(|random| std[&random.u32(..count)].score)),
        ("look up a key, `Map`", time(|random| map[&random.u32(..count)].score)),
        ("read all, `BTreeMap`", time(|_| black_box(&std).values().map(|it| it.score).max())),
        ("read all, `Map`", time(|_| black_box(&map).values().map(|it| it.score).max())),
        (
            "change all, `Map`",
            time_turns(map.clone(), |map, _| map.values_mut().for_each(|it| it.score ^= 1)),
        ),
        ("write a snapshot", time(|_| save())),
        (
            "load and drop",
            time(|_| codec::load::<Map<u32, Record>>(&snapshot).expect("it was saved")),
        ),
        ("fold no patch", time(|_| fold(&snapshot, []).expect("it was saved"))),
        (
            "fold 10,000 patches",
            time(|_| fold(&snapshot, patches.iter().map(Vec::as_slice)).expect("they fit")),
        ),
    ]
}

fn main() {
    let columns = SIZES.map(|(_, bytes)| measure(bytes));
    println!("| µs | {} |", SIZES.map(|(name, _)| name).join(" | "));
    println!("| --- |{}", " ---: |".repeat(SIZES.len()));
    for (row, (job, _)) in columns[0].iter().enumerate() {
        let cells = columns.each_ref().map(|column| match column[row].1 {
            micros @ ..10.0 => format!("{micros:.2}"),
            micros => format!("{micros:.0}"),
        });
        println!("| {job} | {} |", cells.join(" | "));
    }
}
