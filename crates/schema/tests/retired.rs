//! Retiring the elements of a collection lets some of them go, and nothing else.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{self, AtomicU32};

use decant_schema::Reader;
use decant_wire::typed;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::json;

#[derive(Serialize, Deserialize)]
struct Bag<T> {
    items: T,
}

#[derive(Clone, Copy, Serialize)]
struct Gems {
    id: u8,
    gems: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Plain {
    id: u8,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Gained {
    id: u8,
    wear: Option<u8>,
}

fn loss_as<T: Serialize + DeserializeOwned>(items: impl Serialize, retired: &[&str]) -> String {
    let (mut reader, bytes) = (Reader::of::<Bag<T>>(), typed::encode(&Bag { items }).unwrap());
    retired.iter().for_each(|it| reader.retire(it));
    let bag: Bag<T> = typed::read(&bytes).unwrap();
    reader.require_whole_in_a_turn(&bytes, &bag).err().unwrap_or_default()
}

const IDS: [&[u8]; 4] = [&[1], &[2, 1], &[1, 1], &[7, 6, 6, 5, 4, 3, 2, 1, 1]];

#[test]
fn retired_elements_may_merge() {
    for ids in IDS {
        let items = Vec::from_iter(ids.iter().map(|&id| Plain { id }));
        assert_eq!(loss_as::<BTreeSet<Plain>>(&items, &["items[]"]), "");
        assert_eq!(loss_as::<BTreeSet<Gained>>(&items, &["items[]"]), "");
    }
}

#[test]
fn those_that_stay_may_lose_only_the_fields_that_are_retired_too() {
    let unknown = "this build doesn't know its field `items[].gems`";
    for ids in IDS {
        let items = Vec::from_iter(ids.iter().map(|&id| Gems { id, gems: 9 }));
        let by_id = BTreeMap::from_iter(items.iter().map(|it| (it.id, *it)));
        for (retired, loss) in
            [(&["items[]"][..], unknown), (&["items[]", "items[].gems"], ""), (&["items"], "")]
        {
            assert_eq!(loss_as::<BTreeSet<Plain>>(&items, retired), loss, "{ids:?}");
            assert_eq!(loss_as::<Vec<Plain>>(&items, retired), loss, "{ids:?}");
            assert_eq!(loss_as::<BTreeMap<u8, Plain>>(&by_id, retired), loss, "{ids:?}");
        }
    }
}

#[test]
fn a_key_that_stays_may_have_the_value_of_one_that_merged_with_it() {
    #[derive(Serialize, Deserialize)]
    struct Nick(String);
    impl Ord for Nick {
        fn cmp(&self, other: &Self) -> Ordering {
            self.0.to_lowercase().cmp(&other.0.to_lowercase())
        }
    }
    impl PartialOrd for Nick {
        fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
            Some(self.cmp(other))
        }
    }
    impl PartialEq for Nick {
        fn eq(&self, other: &Self) -> bool {
            self.cmp(other).is_eq()
        }
    }
    impl Eq for Nick {}

    // It inserts, and so keeps the first key with the last value.
    type Scores<T> = BTreeMap<Nick, T>;
    let ids = [("Ann", 1), ("ann", 2), ("bob", 3)];
    let plain = BTreeMap::from(ids.map(|(name, id)| (name, Plain { id })));
    assert_eq!(loss_as::<Scores<Plain>>(&plain, &["items[]"]), "");
    assert_eq!(loss_as::<Scores<Gained>>(&plain, &["items[]"]), "");
    assert_ne!(loss_as::<Scores<Plain>>(&plain, &[]), "");
    let gems = BTreeMap::from(ids.map(|(name, id)| (name, Gems { id, gems: 9 })));
    assert!(loss_as::<Scores<Plain>>(&gems, &["items[]"]).ends_with("`items[].gems`"));
}

/// Comparing each with each would spend the budget, which counts bytes and not time.
#[test]
fn thousands_of_twins_may_merge_as_they_gain_a_field_but_not_as_they_lose_one() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Stack {
        id: u32,
    }
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Worn {
        id: u32,
        #[serde(default)]
        wear: u8,
    }
    let ids = |count| (0..count).chain(0..count);
    let stacks = Vec::from_iter(ids(10_000).map(|id| Stack { id }));
    assert_eq!(loss_as::<BTreeSet<Worn>>(&stacks, &["items[]"]), "");
    let worn = Vec::from_iter(ids(100).map(|id| Worn { id, wear: 9 }));
    assert!(loss_as::<BTreeSet<Stack>>(&worn, &["items[]"]).ends_with("`items[].wear`"));
    assert!(loss_as::<BTreeSet<Worn>>(&worn, &[]).contains("drop or merge"));
}

#[test]
fn twins_may_both_stay_and_come_to_differ_while_another_element_goes() {
    fn next() -> u32 {
        static NEXT: AtomicU32 = AtomicU32::new(0);
        NEXT.fetch_add(1, atomic::Ordering::Relaxed)
    }
    #[derive(Serialize, Deserialize)]
    struct Numbered {
        id: u8,
        #[serde(default = "next")]
        serial: u32,
    }
    #[derive(Serialize, Deserialize)]
    #[serde(from = "Vec<Numbered>")]
    struct FirstTwo(Vec<Numbered>);
    impl From<Vec<Numbered>> for FirstTwo {
        fn from(all: Vec<Numbered>) -> Self {
            Self(all.into_iter().take(2).collect())
        }
    }
    assert_eq!(loss_as::<FirstTwo>([1, 1, 2].map(|id| Plain { id }), &["items[]"]), "");
}

#[test]
fn thousands_of_elements_may_merge_as_they_lose_a_retired_field() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Flat {
        x: u32,
        y: u32,
    }
    let points =
        Vec::from_iter((0..20_000).map(|n| Point { x: n / 200, y: n / 2 % 100, z: n % 2 }));
    assert_eq!(loss_as::<BTreeSet<Flat>>(&points, &["items[]", "items[].z"]), "");
    assert_ne!(loss_as::<BTreeSet<Flat>>(&points[..200], &["items[]"]), "");
}

#[test]
fn an_element_that_has_merged_hides_no_loss_in_another_variant() {
    #[derive(Serialize, Deserialize)]
    enum Rich {
        Potion,
        Sword { id: u32, gems: u32 },
    }
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Poor {
        Potion,
        Sword { id: u32 },
    }
    let gear = vec![Rich::Potion, Rich::Potion, Rich::Sword { id: 1, gems: 9 }];
    assert!(loss_as::<BTreeSet<Poor>>(&gear[1..], &["items[]"]).contains("gems"));
    let loss = loss_as::<BTreeSet<Poor>>(&gear, &["items[]"]);
    assert!(loss.contains("gems"), "the gems are gone without a word");
}

#[test]
fn an_element_or_a_value_that_stays_may_not_be_rounded() {
    let (exact, inexact) = (16_777_216_f64, 16_777_217_f64);
    let slots = |number| BTreeMap::from([(1, 0.5), (2, number)]);
    assert_eq!(loss_as::<BTreeMap<u8, f32>>(slots(exact), &["items[]"]), "");
    assert!(loss_as::<BTreeMap<u8, f32>>(slots(inexact), &["items[]"]).contains("round"));
    assert!(loss_as::<Vec<f32>>([0.5, inexact], &["items[]"]).contains("round"));
    assert_eq!(loss_as::<Vec<f32>>([0.5, inexact], &["items"]), "");
}

#[test]
fn a_spare_element_with_fewer_fields_hides_no_loss_in_one_with_more() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Tagged {
        id: u8,
        #[serde(default)]
        tags: BTreeSet<u8>,
    }
    let loss = |last| {
        let items = json!([{ "id": 1 }, { "id": 1 }, last]);
        loss_as::<BTreeSet<Tagged>>(items, &["items[]"])
    };
    assert_eq!(loss(json!({ "id": 1, "tags": [2, 3] })), "");
    assert!(loss(json!({ "id": 1, "tags": [2, 2] })).contains("merge some of `items[].tags[]`"));
    assert!(loss(json!({ "id": 1, "tags": [2], "gems": 9 })).ends_with("`items[].gems`"));
    assert!(loss(json!({ "id": 1, "gems": 9 })).ends_with("`items[].gems`"));
}

#[derive(Serialize)]
struct Point {
    x: u32,
    y: u32,
    z: u32,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Column {
    #[serde(alias = "x")]
    column: u32,
    y: u32,
}

#[test]
fn thousands_of_elements_may_merge_as_a_field_is_renamed() {
    let line = Vec::from_iter((0..20_000).map(|z| Point { x: z % 10_000, y: z % 10_000 % 3, z }));
    let grid = Vec::from_iter((0..20_000).map(|z| Point { x: z / 200, y: z / 2 % 100, z }));
    for points in [line, grid] {
        assert_eq!(loss_as::<BTreeSet<Column>>(&points, &["items[]", "items[].z"]), "");
        assert!(loss_as::<BTreeSet<Column>>(&points, &["items[]"]).ends_with("`items[].z`"));
        let keys = Vec::from_iter(points.iter().map(|it| (it, it.z % 5)));
        let retired = ["items[]", "items[key].z"];
        assert_eq!(loss_as::<BTreeMap<Column, u8>>(Entries(keys), &retired), "");
    }
}

struct Entries<K, V>(Vec<(K, V)>);

impl<K: Serialize, V: Serialize> Serialize for Entries<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.0.iter().map(|(key, value)| (key, value)))
    }
}

#[test]
fn thousands_of_elements_may_merge_as_they_lose_a_namesake_of_a_field_that_stays() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Id {
        id: u32,
    }
    let items = (0..20_000).map(|n| json!({ "id": n % 10_000, "owner": { "id": n % 7 } }));
    assert_eq!(loss_as::<BTreeSet<Id>>(Vec::from_iter(items), &["items[]", "items[].owner"]), "");
}

/// All have the same scalars, under a name that has changed.
fn loss_of_flags(count: u32) -> String {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Flags {
        #[serde(alias = "bits")]
        flags: Vec<bool>,
    }
    let bits = |n: u32| Vec::from_iter((0..17).map(|bit| (n / 2) >> bit & 1 == 1));
    let items = Vec::from_iter((0..count).map(|n| json!({ "bits": bits(n), "z": n })));
    loss_as::<BTreeSet<Flags>>(items, &["items[]", "items[].z"])
}

#[test]
fn elements_that_nothing_tells_apart_are_refused_after_a_bounded_search() {
    assert_eq!(loss_of_flags(100), "");
    assert!(loss_of_flags(40_000).contains("too much to be checked"));
}

#[test]
#[should_panic(expected = "too much to be checked")]
fn known_issue_thousands_of_elements_that_nothing_tells_apart_may_merge_under_a_rename() {
    assert_eq!(loss_of_flags(8000), "");
}

#[test]
fn a_value_that_goes_with_its_key_is_not_taken_for_one_that_stays() {
    #[derive(Serialize, Deserialize)]
    enum Gear {
        #[serde(alias = "Blade")]
        Sword { id: u8 },
    }
    #[derive(Serialize, Deserialize)]
    struct Member {
        #[serde(flatten)]
        rest: Guild,
    }
    #[derive(Serialize, Deserialize)]
    struct Guild {
        level: u8,
        #[serde(skip_serializing_if = "Option::is_none")]
        guild: Option<u8>,
    }
    let under_one_key = |values: [serde_json::Value; 2]| Entries(values.map(|it| (1, it)).into());
    let gear = under_one_key([json!({ "Sword": { "id": 7 } }), json!({ "Blade": { "id": 1 } })]);
    assert_eq!(loss_as::<BTreeMap<u8, Gear>>(gear, &["items[]"]), "");
    let gear = under_one_key([
        json!({ "Sword": { "id": 1, "gems": 9 } }),
        json!({ "Blade": { "id": 1 } }),
    ]);
    assert!(loss_as::<BTreeMap<u8, Gear>>(gear, &["items[]"]).contains("gems"));
    let members =
        |name: &str| under_one_key([json!({ "level": 1, name: 5 }), json!({ "level": 1 })]);
    assert_eq!(loss_as::<BTreeMap<u8, Member>>(members("guild"), &["items[]"]), "");
    assert!(loss_as::<BTreeMap<u8, Member>>(members("gems"), &["items[]"]).contains("gems"));
}

fn beside_merged_keys<T>(spare: T, last: T, other: T) -> Entries<u16, T> {
    Entries(vec![(1, spare), (1, last), (300, other)])
}

#[test]
fn the_spare_value_of_a_merged_key_hides_no_merge_and_no_rounding_under_another() {
    let bags = |other| beside_merged_keys(vec![7], vec![1], other);
    assert_eq!(loss_as::<BTreeMap<u16, BTreeSet<u8>>>(bags(vec![8, 7]), &["items[]"]), "");
    assert!(
        loss_as::<BTreeMap<u16, BTreeSet<u8>>>(bags(vec![7, 7]), &["items[]"]).contains("merge")
    );
    let numbers = beside_merged_keys(16_777_216_f64, 5.0, 16_777_217.0);
    assert!(loss_as::<BTreeMap<u16, f32>>(numbers, &["items[]"]).contains("round"));
}

/// Nothing says which keys have merged, so the last one may as well have taken the first one's value.
#[test]
#[should_panic(expected = "a key that merges with none has another text")]
fn known_issue_the_spare_value_of_a_merged_key_hides_no_change_under_another() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "String")]
    struct Lower(String);
    impl From<String> for Lower {
        fn from(text: String) -> Self {
            Self(text.to_lowercase())
        }
    }
    let loss =
        |spare| loss_as::<BTreeMap<u16, Lower>>(beside_merged_keys(spare, "y", "X"), &["items[]"]);
    assert_ne!(loss("w"), "");
    assert_ne!(loss("x"), "", "a key that merges with none has another text");
}

#[test]
#[should_panic(expected = "two whole values are taken for a loss")]
fn known_issue_keys_may_merge_though_the_last_value_looks_like_the_remains_of_the_first() {
    let loss = |first: f64| {
        let times = Entries(vec![(1, first), (1, 1_800_000_128.0)]);
        loss_as::<BTreeMap<u16, f64>>(times, &["items[]"])
    };
    assert_eq!(loss(5.0), "");
    assert_eq!(loss(1_800_000_178.0), "", "two whole values are taken for a loss");
}
