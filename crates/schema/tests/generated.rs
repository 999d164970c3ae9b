//! Generated values through releases whose true effect is known. No loss may pass, and nothing else be refused.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet};
use std::fmt::Debug;
use std::hash::Hash;

use decant_schema::Reader;
use decant_wire::typed;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

macro_rules! types {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $item
    )*};
}

/// Each release reads an `Old`.
macro_rules! releases {
    ($module:ident $(#[$tagging:meta])?) => { mod $module { use super::*;
        types! {
            $(#[$tagging])? pub(super) enum Old {
                Sword { level: u8 }, Shield { armor: u8 }, Potion {}, Bow { level: u8, arrows: Vec<u8> },
            }
            $(#[$tagging])? enum Gains {
                Sword { level: u8, #[serde(default)] wear: u8 },
                Shield { armor: u8, #[serde(default)] level: u8 },
                Potion { #[serde(default)] level: u8 },
                Bow { level: u8, arrows: Vec<u8> },
            }
            $(#[$tagging])? pub(super) enum Renames {
                #[serde(alias = "Potion")] Drink { #[serde(default)] level: u8 },
                #[serde(alias = "Shield")] Guard { #[serde(default)] wear: u8, #[serde(alias = "armor")] armour: u8 },
                #[serde(alias = "Sword")] Blade { #[serde(alias = "level")] rank: u8 },
                Bow { #[serde(alias = "arrows")] quiver: Vec<u8>, #[serde(alias = "level")] pull: u8 },
            }
            $(#[$tagging])? pub(super) enum Moves {
                Shield { armor: u8, #[serde(default)] level: u8 },
                Sword {},
                Potion {},
                Bow { level: u8, arrows: Vec<u8> },
            }
            $(#[$tagging])? enum MovesAndRenames {
                #[serde(alias = "Potion")] Drink { #[serde(default)] level: u8 },
                #[serde(alias = "Sword")] Blade { #[serde(default)] rank: u8 },
                Shield { armor: u8 },
                Bow { #[serde(alias = "level")] rank: u8, arrows: Vec<u8> },
            }
            $(#[$tagging])? enum Merges {
                Sword { level: u8 },
                Shield { armor: u8, #[serde(default = "starters")] quiver: Vec<u8> },
                Potion { #[serde(default = "starters")] arrows: Vec<u8> },
                #[serde(alias = "Bow")] Longbow { level: u8, #[serde(alias = "arrows")] quiver: BTreeSet<u8> },
            }
        }

        fn item(dice: &mut Dice) -> Old {
            match dice.below(4) {
                0 => Old::Sword { level: dice.below(3) },
                1 => Old::Shield { armor: dice.below(3) },
                2 => Old::Potion {},
                // Two bows are never read as one, since the arrows are in order.
                _ => Old::Bow { level: dice.below(3), arrows: vec![dice.below(3), 2 + dice.below(2)] },
            }
        }

        #[test]
        fn a_sound_release_is_never_refused() {
            in_all_collections::<_, Old>(item, |_| false);
            in_all_collections::<_, Gains>(item, |_| false);
            in_all_collections::<_, Renames>(item, |_| false);
        }

        #[test]
        fn a_release_is_refused_exactly_where_it_loses_something() {
            let is_sword = |it: &Old| matches!(it, Old::Sword { .. });
            in_all_collections::<_, Moves>(item, is_sword);
            in_all_collections::<_, MovesAndRenames>(item, is_sword);
            let has_twins = |it: &Old| matches!(it, Old::Bow { arrows, .. } if arrows[0] == arrows[1]);
            in_all_collections::<_, Merges>(item, has_twins);
        }
    }};
}

releases!(plain);
releases!(tagged #[serde(tag = "type")]);
releases!(adjacent #[serde(tag = "type", content = "content")]);

fn starters() -> Vec<u8> {
    vec![1, 2]
}

#[derive(Debug, Serialize, Deserialize)]
struct State<T> {
    name: String,
    items: T,
    others: Vec<u16>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Hidden<T> {
    Only { place: [u8; 2], items: T },
}

#[derive(Debug, Serialize, Deserialize)]
struct Flat<T> {
    id: u8,
    #[serde(flatten)]
    rest: T,
}

/// Whatever a trial leaves out, one of its variants reads the rest.
#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
enum Open<T> {
    Known(T),
    Unknown(serde_json::Value),
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u8) -> u8 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.0 >> 33) % u64::from(limit)) as u8
    }
}

trait Item: Debug + Clone + Ord + Hash + Serialize + DeserializeOwned {}
impl<T: Debug + Clone + Ord + Hash + Serialize + DeserializeOwned> Item for T {}

/// `loses` says whether an `O` loses something if it is read as an `N`.
fn in_all_collections<O: Item, N: Item>(item: fn(&mut Dice) -> O, loses: fn(&O) -> bool) {
    let mut dice = Dice(1);
    let mut draw = || {
        let most = if dice.below(20) == 0 { 200 } else { 5 };
        let all = Vec::from_iter((0..=dice.below(most)).map(|_| item(&mut dice)));
        let is_lossy = all.iter().any(loses);
        (all, is_lossy)
    };
    let set = |all: &[O]| HashSet::<O>::from_iter(all.to_vec());
    let slots = |all: &[O]| HashMap::<u8, O>::from_iter((0..).zip(all.to_vec()));
    let bags = |all: &[O]| HashMap::<u8, _>::from_iter((0..).zip(all.chunks(2).map(<[O]>::to_vec)));
    let sets = |all: &[O]| Vec::from_iter(all.chunks(3).map(set));
    let keys =
        |all: &[O]| HashMap::<O, O>::from_iter(all.iter().map(|it| (it.clone(), it.clone())));
    fn hidden<T>(items: T) -> Hidden<T> {
        Hidden::Only { place: [1, 2], items }
    }
    macro_rules! tried {
        ($($new:ty = $make:expr;)*) => {$({
            let reader = Reader::of::<State<$new>>();
            for _ in 0..200 {
                let (all, is_lossy) = draw();
                let make: &dyn Fn(&[O]) -> _ = &$make;
                let old = State { name: "Ann".into(), items: make(&all), others: vec![7; 40] };
                let bytes = typed::encode(&old).unwrap();
                let new: State<$new> = typed::read(&bytes).unwrap();
                let verdict = reader.require_whole(&bytes, &new);
                assert_eq!(verdict.is_err(), is_lossy, "{verdict:?}\n{old:?}\n{new:?}");
            }
        })*};
    }
    tried! {
        Vec<N> = <[O]>::to_vec;
        HashSet<N> = set;
        BinaryHeap<N> = <[O]>::to_vec;
        HashMap<u8, N> = slots;
        HashMap<u8, Vec<N>> = bags;
        HashMap<N, N> = keys;
        Hidden<Vec<HashSet<N>>> = |all| hidden(sets(all));
        Hidden<HashMap<N, N>> = |all| hidden(keys(all));
        Hidden<(u8, BTreeSet<N>)> = |all| hidden((1, set(all)));
        Vec<Open<N>> = <[O]>::to_vec;
        Open<Hidden<Vec<N>>> = |all| hidden(all.to_vec());
        Open<Hidden<Vec<HashSet<N>>>> = |all| hidden(sets(all));
        Open<Hidden<Vec<Open<[N; 2]>>>> = |all| {
            hidden(Vec::from_iter(all.chunks(2).map(|it| [it[0].clone(), it[it.len() - 1].clone()])))
        };
        Flat<HashMap<String, N>> = |all| {
            let named = slots(all).into_iter().map(|(slot, it)| (slot.to_string(), it));
            Flat { id: 1, rest: BTreeMap::from_iter(named) }
        };
    }
}

#[test]
fn a_large_state_is_checked_to_its_last_element() {
    types! {
        #[serde(tag = "type")] enum Old { Sword { id: u32, level: u8 }, Ring { id: u32, gem: u8 } }
        #[serde(tag = "type")]
        enum New {
            #[serde(alias = "Sword")] Blade { id: u32, #[serde(alias = "level")] rank: u8 },
            Ring { id: u32 },
        }
    }
    let ending_in = |last: Option<Old>| {
        let swords = (0..50_000).map(|id| Old::Sword { id, level: 1 });
        let items = Hidden::Only { place: [1, 2], items: Vec::from_iter(swords.chain(last)) };
        let old = State { name: "Ann".repeat(10_000), items, others: vec![7; 100_000] };
        verdict::<State<Hidden<HashSet<New>>>>(old)
    };
    assert_eq!(ending_in(None), Ok(()));
    assert!(ending_in(Some(Old::Ring { id: 0, gem: 0 })).unwrap_err().contains("gem`"));
}

fn verdict<N: Serialize + DeserializeOwned>(old: impl Serialize) -> Result<(), String> {
    let bytes = typed::encode(&old).unwrap();
    Reader::of::<N>().require_whole(&bytes, &typed::read::<N>(&bytes).unwrap())
}

#[test]
fn a_type_that_refuses_a_trial_or_panics_in_it_is_still_checked() {
    types! {
        #[serde(try_from = "Vec<T>")] struct Party<T>(Vec<T>);
        #[serde(try_from = "BTreeSet<T>")] struct Guild<T: Ord>(BTreeSet<T>);
    }
    impl<T> TryFrom<Vec<T>> for Party<T> {
        type Error = String;

        fn try_from(all: Vec<T>) -> Result<Self, String> {
            assert!(all.len() > 1);
            Ok(Self(all))
        }
    }
    impl<T: Ord> TryFrom<BTreeSet<T>> for Guild<T> {
        type Error = &'static str;

        fn try_from(all: BTreeSet<T>) -> Result<Self, Self::Error> {
            if all.len() > 1 { Ok(Self(all)) } else { Err("too few") }
        }
    }
    use tagged::{Moves, Old, Renames};
    let items = vec![Old::Sword { level: 0 }, Old::Shield { armor: 0 }];
    let old = Hidden::Only { place: [1, 2], items };
    assert_eq!(verdict::<Hidden<Party<Renames>>>(&old), Ok(()));
    assert!(verdict::<Hidden<Party<Moves>>>(&old).unwrap_err().contains("level`"));
    assert!(verdict::<Hidden<Guild<Moves>>>(&old).unwrap_err().contains("level`"));
}

#[test]
fn a_struct_that_writes_nothing_by_default_may_drop_only_what_is_none() {
    types! {
        struct Old { rune: Option<u8>, gem: Option<u8> }
        struct New { #[serde(skip_serializing_if = "Option::is_none")] rune: Option<u8> }
    }
    let old = |gem| Hidden::Only { place: [1, 2], items: Old { rune: None, gem } };
    assert_eq!(verdict::<Hidden<New>>(old(None)), Ok(()));
    assert!(verdict::<Hidden<New>>(old(Some(1))).unwrap_err().contains("gem`"));
}

#[test]
fn a_large_set_may_gain_fields_and_have_a_variant_renamed_beside_a_large_array() {
    types! {
        #[serde(tag = "type")] enum Old { Sword { id: u32 } }
        #[serde(tag = "type")] enum Gains { Sword { id: u32, #[serde(default)] wear: u8 } }
        #[serde(tag = "type")] enum Renames { #[serde(alias = "Sword")] Blade { id: u32 } }
    }
    type Wide<T> = (Box<[[[u8; 32]; 32]; 32]>, HashSet<T>);
    let old: Wide<_> = (Box::default(), (0..2000).map(|id| Old::Sword { id }).collect());
    assert_eq!(verdict::<Wide<Gains>>(&old), Ok(()));
    assert_eq!(verdict::<Wide<Renames>>(&old), Ok(()));
}

#[test]
fn a_value_that_would_take_too_many_trials_is_refused() {
    types! { enum New { #[serde(other)] Unknown } }
    // Each name needs trials of its own, and each trial reads them all.
    let names = |count| Vec::from_iter((0..count).map(|it: u32| format!("{it:01000}")));
    assert_eq!(verdict::<Vec<New>>(names(10)), Ok(()));
    assert!(verdict::<Vec<New>>(names(1000)).unwrap_err().contains("too much"));
}
