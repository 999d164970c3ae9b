//! What the check for losses may cost in a sound release.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use decant_schema::Reader;
use decant_wire::typed;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

macro_rules! types {
    ($($item:item)*) => {$(
        #[derive(Serialize, Deserialize, PartialEq, Eq, Hash)]
        $item
    )*};
}

types! {
    struct OldUnit { hp: u32, bag: Vec<u8> }
    struct Unit { #[serde(alias = "hp")] health: u32, bag: Vec<u8> }
    #[serde(tag = "type")] enum OldItem { Sword { hp: u32 } }
    #[serde(tag = "type")] enum Item { Sword { #[serde(alias = "hp")] health: u32 } }
    struct Beside<T, U> { units: T, terrain: U }
}

fn check<T: Serialize + DeserializeOwned>(value: impl Serialize) -> Result<(), String> {
    let (reader, bytes) = (Reader::of::<T>(), rmp_serde::to_vec_named(&value).unwrap());
    DEFAULTS.set(0);
    reader.require_whole(&bytes, &rmp_serde::from_slice::<T>(&bytes).unwrap())
}

fn units(count: u32) -> Vec<OldUnit> {
    (0..count).map(|hp| OldUnit { hp, bag: vec![1] }).collect()
}

fn items(count: u32) -> Vec<OldItem> {
    (0..count).map(|hp| OldItem::Sword { hp }).collect()
}

thread_local!(static DEFAULTS: Cell<usize> = const { Cell::new(0) });

fn terrain() -> Vec<u8> {
    DEFAULTS.set(DEFAULTS.get() + 1);
    vec![0; 4096]
}

types! { struct World<T> { units: Vec<T>, #[serde(default = "terrain")] terrain: Vec<u8> } }

#[test]
fn a_large_default_is_not_built_for_each_renamed_element() {
    check::<World<Unit>>(Beside { units: units(200), terrain: terrain() }).unwrap();
    assert_eq!(DEFAULTS.get(), 0);
    check::<World<Item>>(Beside { units: items(200), terrain: terrain() }).unwrap();
    assert!(DEFAULTS.get() < 5, "it was built {} times", DEFAULTS.get());
}

#[test]
fn a_large_set_may_have_a_field_renamed_beside_an_array_but_not_dropped() {
    types! { struct Bare { #[serde(alias = "hp")] health: u32 } }
    let board = |count| Beside { units: units(count), terrain: [[0_u8; 32]; 32] };
    check::<Beside<HashSet<Unit>, [[u8; 32]; 32]>>(board(60_000)).unwrap();
    let said = check::<Beside<HashSet<Bare>, [[u8; 32]; 32]>>(board(100)).unwrap_err();
    assert!(said.contains("`units[].bag`"), "{said}");
}

/// Runs the calling test in a process of its own, since the peak is that of a whole process.
fn assert_takes_little_memory(test: impl FnOnce()) {
    let name = thread::current().name().unwrap().to_owned();
    if env::var_os(&name).is_none() {
        let mut alone = Command::new(env::current_exe().unwrap());
        let done = alone.args(["--exact", "--nocapture", &name]).env(&name, "").output().unwrap();
        let said = String::from_utf8_lossy(&done.stderr);
        return assert!(done.status.success() && said.is_empty(), "{said}");
    }
    test();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.split_whitespace().skip_while(|it| *it != "VmHWM:").nth(1).unwrap();
    assert!(peak.parse::<u32>().unwrap() < 50_000, "it took too much memory: {peak} kB");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_field_is_added_beside_a_large_grid_in_little_memory() {
    types! {
        struct Tile { height: u8 }
        struct Old { grid: Vec<Option<Tile>> }
        struct New { #[serde(default)] season: u8, grid: Vec<Option<Tile>> }
    }
    let tile = |at| (at % 1000 == 0).then_some(Tile { height: 1 });
    assert_takes_little_memory(|| {
        check::<New>(Old { grid: (0..1_000_000).map(tile).collect() }).unwrap();
    });
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_large_hashed_set_comes_back_in_little_memory() {
    assert_takes_little_memory(|| check::<HashSet<u32>>(Vec::from_iter(0..800_000)).unwrap());
}

types! { struct OldTree { r#type: String, kids: Vec<OldTree>, hp: u8 } }

fn deep_tree() -> OldTree {
    let fork = |kids| OldTree { r#type: "Fork".into(), kids, hp: 1 };
    let leaves = fork((0..5000).map(|_| fork(Vec::new())).collect());
    (0..25).fold(leaves, |kid, _| fork(vec![kid]))
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_field_is_renamed_in_a_deep_tree_in_little_memory() {
    types! { struct Tree { r#type: String, kids: Vec<Tree>, #[serde(alias = "hp")] health: u8 } }
    assert_takes_little_memory(|| check::<Tree>(deep_tree()).unwrap());
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_field_is_renamed_in_a_deep_tagged_tree_in_little_memory() {
    types! {
        #[serde(tag = "type")] enum Tree { Fork { kids: Vec<Tree>, #[serde(alias = "hp")] health: u8 } }
    }
    assert_takes_little_memory(|| check::<Tree>(deep_tree()).unwrap());
}

#[test]
fn many_tagged_items_may_have_a_field_renamed_beside_an_array() {
    let board = Beside { units: items(12_000), terrain: [[u32::MAX; 32]; 32] };
    check::<Beside<Vec<Item>, [[u32; 32]; 32]>>(board).unwrap();
}

#[test]
fn a_variant_that_is_the_key_of_a_flattened_map_may_be_renamed() {
    types! {
        #[derive(PartialOrd, Ord)] enum Metal { #[serde(alias = "Copper")] Bronze }
        struct Purse<T: Ord> { id: u8, #[serde(flatten)] coins: BTreeMap<T, u8> }
    }
    check::<Purse<Metal>>(Purse { id: 1, coins: [("Copper", 5)].into() }).unwrap();
}

#[test]
fn a_flattened_map_of_many_tagged_items_may_have_a_field_renamed() {
    types! { struct Shelf<T> { id: u8, #[serde(flatten)] slots: BTreeMap<String, T> } }
    let slots = (0..).map(|at| format!("{at:0200}")).zip(items(400)).collect();
    check::<Shelf<Item>>(Shelf { id: 1, slots }).unwrap();
}

#[test]
fn the_default_of_a_skipped_field_is_not_built_for_each_tagged_item() {
    types! { struct Cached { units: Vec<Item>, #[serde(skip, default = "terrain")] paths: Vec<u8> } }
    check::<Cached>(BTreeMap::from([("units", items(200))])).unwrap();
    assert!(DEFAULTS.get() < 5, "it was built {} times", DEFAULTS.get());
}

/// If each link read all those after it, this would take minutes.
#[test]
fn a_long_chain_of_large_links_may_gain_a_field_at_little_cost() {
    types! {
        struct Old { next: Option<Box<Old>>, path: Vec<u8> }
        struct New { next: Option<Box<New>>, path: Vec<u8>, #[serde(default)] wear: u8 }
    }
    let test = || {
        let chain =
            (0..2000).fold(None, |next, _| Some(Box::new(Old { next, path: vec![1; 20_000] })));
        let (bytes, began) = (typed::encode(&chain).unwrap(), Instant::now());
        Reader::of::<New>().require_whole(&bytes, &typed::read::<New>(&bytes).unwrap()).unwrap();
        assert!(began.elapsed() < Duration::from_secs(60), "such a load would be quarantined");
    };
    thread::Builder::new().stack_size(typed::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn elements_of_hashed_sets_that_are_no_pair_cause_no_trials() {
    types! {
        enum Perk { A, B, C, D, E, F, G, H, I, J, K, L, M, N, O, P }
        struct OldBuff { perk: char }
        struct Buff { perk: Perk, #[serde(default)] stacks: u8 }
        struct Cached<T> { units: T, #[serde(skip, default = "terrain")] paths: Vec<u8> }
    }
    fn reads<T: Serialize + DeserializeOwned>(units: impl Serialize) -> usize {
        check::<Cached<T>>(BTreeMap::from([("units", units)])).unwrap();
        DEFAULTS.get()
    }
    let perks = |at: u32| {
        [0, 1 + at % 7, 8 + at % 8].map(|it| (b'A' + ((at / 56 + it) % 16) as u8) as char)
    };
    let sets = Vec::from_iter((0..5000).map(perks));
    assert_eq!(reads::<Vec<HashSet<Perk>>>(&sets), 1);
    let buffs = Vec::from_iter(sets.iter().map(|it| it.map(|perk| OldBuff { perk })));
    assert_eq!(reads::<Vec<HashSet<Buff>>>(&buffs), 1);
    assert_eq!(reads::<(Vec<HashSet<Buff>>, Vec<Item>)>((&buffs, items(1))), 1);
}

macro_rules! options {
    ($($name:ident)*) => {
        types! { struct Options { $(#[serde(skip_serializing_if = "Option::is_none")] $name: Option<u32>),* } }
    };
}

options!(a b c d e f g h i j k l m n);

types! { struct Flat { #[serde(alias = "hp")] health: u32, #[serde(flatten)] rest: Options } }

/// Units whose first few options are set in every combination. Those that are `None` aren't written.
fn with_options(how_many: usize) -> Vec<BTreeMap<String, u32>> {
    let unit = |at: u32| {
        let some = (0..how_many).zip('a'..).filter(|(bit, _)| at >> bit & 1 == 1);
        some.map(|it| it.1.to_string()).chain(["hp".into()]).map(|it| (it, at)).collect()
    };
    (0..20_000).map(unit).collect()
}

#[test]
fn a_flattened_type_with_many_optional_fields_may_have_another_renamed() {
    check::<Vec<Flat>>(with_options(9)).unwrap();
}

#[test]
fn a_flattened_type_may_stop_writing_many_fields_that_are_none() {
    types! { struct New { #[serde(default)] wear: u8, #[serde(flatten)] rest: Options } }
    let unit = |at: u32| {
        BTreeMap::from_iter(
            (0..9).zip('a'..).map(|(bit, name)| (name, (at >> bit & 1 == 1).then_some(at))),
        )
    };
    check::<Vec<New>>(Vec::from_iter((0..2000).map(unit))).unwrap();
}

/// Each combination may be another untagged variant, and so has a trial of its own.
#[test]
#[should_panic(expected = "changes too much to be checked")]
fn known_issue_a_flattened_type_with_thousands_of_combinations_may_have_a_field_renamed() {
    check::<Vec<Flat>>(with_options(14)).unwrap();
}

/// No name or value is then as frequent as it was.
#[test]
fn a_large_set_may_have_its_id_renamed_and_gain_one_with_the_same_numbers() {
    fn next() -> u32 {
        DEFAULTS.replace(DEFAULTS.get() + 1) as u32
    }
    types! {
        struct Old { id: u32 }
        struct New { #[serde(alias = "id")] key: u32, #[serde(default = "next")] serial: u32 }
    }
    check::<HashSet<New>>(Vec::from_iter((0..10_000).rev().map(|id| Old { id }))).unwrap();
}

/// A shape doesn't say whose alias a variant's name is, so each has trials on the whole value.
#[test]
#[should_panic(expected = "changes too much to be checked")]
fn known_issue_a_large_state_may_have_sixty_variants_renamed() {
    macro_rules! kinds {
        ($($old:literal $new:ident)*) => {
            types! { enum Kind { $(#[serde(alias = $old)] $new),* } }
            const OLD: &[&str] = &[$($old),*];
        };
    }
    kinds! {
        "a0" A0 "a1" A1 "a2" A2 "a3" A3 "a4" A4 "a5" A5 "a6" A6 "a7" A7 "a8" A8 "a9" A9
        "b0" B0 "b1" B1 "b2" B2 "b3" B3 "b4" B4 "b5" B5 "b6" B6 "b7" B7 "b8" B8 "b9" B9
        "c0" C0 "c1" C1 "c2" C2 "c3" C3 "c4" C4 "c5" C5 "c6" C6 "c7" C7 "c8" C8 "c9" C9
        "d0" D0 "d1" D1 "d2" D2 "d3" D3 "d4" D4 "d5" D5 "d6" D6 "d7" D7 "d8" D8 "d9" D9
        "e0" E0 "e1" E1 "e2" E2 "e3" E3 "e4" E4 "e5" E5 "e6" E6 "e7" E7 "e8" E8 "e9" E9
        "f0" F0 "f1" F1 "f2" F2 "f3" F3 "f4" F4 "f5" F5 "f6" F6 "f7" F7 "f8" F8 "f9" F9
    }
    check::<(String, Vec<Kind>)>(("x".repeat(4 << 20), OLD)).unwrap();
}

/// Each level compares a few elements each with each, which is no search.
#[test]
fn small_sets_that_are_written_as_lists_may_be_nested_in_a_letter_and_beside_a_new_field() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    #[serde(from = "Vec<T>")]
    struct Turned<T>(Vec<T>);
    impl<T> From<Vec<T>> for Turned<T> {
        fn from(all: Vec<T>) -> Self {
            Self(all.into_iter().rev().collect())
        }
    }
    types! { struct Gains<T> { units: T, #[serde(default)] season: u8 } }
    type Rounds = Gains<Vec<Turned<Turned<Turned<u8>>>>>;
    let round = [0_u8, 16, 32, 48].map(|a| [0, 4, 8, 12].map(|b| [0, 1, 2, 3].map(|c| a + b + c)));
    let bytes = typed::encode(&BTreeMap::from([("units", vec![round; 5000])])).unwrap();
    let (reader, rounds) = (Reader::of::<Rounds>(), typed::read::<Rounds>(&bytes).unwrap());
    assert_eq!(reader.require_whole(&bytes, &rounds), Ok(()));
    assert_eq!(reader.require_whole_in_a_turn(&bytes, &rounds), Ok(()));
}
