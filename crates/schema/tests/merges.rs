//! Generated collections whose elements are retired, through releases whose effect on each element is known.
//!
//! The oracle reads each element alone. A release must pass if none loses anything. It must be refused if an element
//! comes out that no whole one has become.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt::Debug;
use std::hash::Hash;

use decant_schema::Reader;
use decant_wire::typed;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const DRAWS: usize = 300;

macro_rules! types {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $item
    )*};
}

trait Item: Debug + Clone + Ord + Hash + Serialize + DeserializeOwned {
    fn id(&self) -> u8 {
        let text = format!("{self:?}");
        text.bytes().find(u8::is_ascii_digit).unwrap_or(0)
    }
}

impl<T: Debug + Clone + Ord + Hash + Serialize + DeserializeOwned> Item for T {}

types! {
    #[serde(from = "String")] struct Lower(String);
    struct Bag<T> { items: T }
    #[serde(tag = "type")] enum Hidden<T> { Only { items: T } }
    struct Slot { at: u8, page: u8 }
    struct Place { at: u8 }
    #[serde(from = "Vec<T>", bound(deserialize = "T: Item"))] struct Filtered<T>(Vec<T>);
}

impl From<String> for Lower {
    fn from(text: String) -> Self {
        Self(text.to_lowercase())
    }
}

impl<T: Item> From<Vec<T>> for Filtered<T> {
    fn from(all: Vec<T>) -> Self {
        Self(all.into_iter().filter(|it| it.id() != b'1').take(5).collect())
    }
}

/// It is equal to any other with its id.
#[derive(Debug, Serialize, Deserialize)]
struct ById<T>(T);

impl<T: Item> Ord for ById<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.id().cmp(&other.0.id())
    }
}

impl<T: Item> PartialOrd for ById<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T: Item> PartialEq for ById<T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T: Item> Eq for ById<T> {}

macro_rules! releases {
    ($module:ident $sword:literal $(#[$tagging:meta])?) => { mod $module { use super::*;
        types! {
            $(#[$tagging])? enum Old {
                Potion,
                Sword {
                    id: u8,
                    #[serde(default, skip_serializing_if = "Option::is_none")] gems: Option<u8>,
                    #[serde(default, skip_serializing_if = "Vec::is_empty")] runes: Vec<u8>,
                    #[serde(default, skip_serializing_if = "String::is_empty")] name: String,
                },
                Shield { id: u8, gems: Option<u8> },
            }
            $(#[$tagging])? enum Gains {
                Sword { id: u8, gems: Option<u8>, #[serde(default)] runes: Vec<u8>, #[serde(default)] name: String },
                Shield { id: u8, gems: Option<u8>, #[serde(default)] wear: u8 },
                Potion,
            }
            $(#[$tagging])? enum Renames {
                #[serde(alias = "Shield")] Guard { #[serde(alias = "id")] key: u8, gems: Option<u8> },
                #[serde(alias = "Potion")] Drink,
                Sword {
                    id: u8,
                    #[serde(alias = "gems")] jewels: Option<u8>,
                    #[serde(default)] runes: Vec<u8>,
                    #[serde(default)] name: String,
                },
            }
            $(#[$tagging])? enum Loses {
                Shield { id: u8, gems: Option<u8> },
                Sword { id: u8, #[serde(default)] runes: Vec<u8>, #[serde(default)] name: String },
                Potion,
            }
            $(#[$tagging])? enum Changes {
                Potion,
                Sword { id: u8, gems: Option<u8>, #[serde(default)] runes: BTreeSet<u8>, name: Option<Lower> },
                Shield { id: u8, gems: Option<u8> },
            }
        }

        fn item(dice: &mut Dice) -> Old {
            let (id, gems) = (dice.below(3), (dice.below(4) == 0).then(|| dice.below(3)));
            let count = if dice.below(3) == 0 { 1 + dice.below(2) } else { 0 };
            let runes = (0..count).map(|_| dice.below(2)).collect();
            let name = ["Ann", "ann"].get(usize::from(dice.below(8))).unwrap_or(&"").to_string();
            match dice.below(5) {
                0 => Old::Potion,
                1 => Old::Shield { id, gems },
                _ => Old::Sword { id, gems, runes, name },
            }
        }

        #[test]
        fn sound_releases() {
            in_all_collections::<_, Old>(item, &[], |_| false);
            in_all_collections::<_, Gains>(item, &[], |_| false);
            in_all_collections::<_, Renames>(item, &[], |_| false);
            in_all_collections::<_, Loses>(item, &[concat!($sword, ".gems")], |_| false);
            let changed = [concat!($sword, ".runes[]"), concat!($sword, ".name")];
            in_all_collections::<_, Changes>(item, &changed, |_| false);
        }

        #[test]
        fn lossy_releases() {
            in_all_collections::<_, Loses>(item, &[], |it| matches!(it, Old::Sword { gems: Some(_), .. }));
            in_all_collections::<_, Changes>(item, &[], |it| {
                matches!(it, Old::Sword { runes, name, .. } if name == "Ann" || matches!(runes[..], [a, b] if a == b))
            });
        }
    }};
}

releases!(plain ".Sword");
releases!(tagged "" #[serde(tag = "type")]);
releases!(adjacent ".content" #[serde(tag = "type", content = "content")]);

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u8) -> u8 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.0 >> 33) % u64::from(limit)) as u8
    }
}

/// `loses` says whether an `O` loses something if it is read as an `N`, for which these parts are `retired`.
fn in_all_collections<O: Item, N: Item>(
    item: fn(&mut Dice) -> O,
    retired: &[&str],
    loses: fn(&O) -> bool,
) {
    let mut dice = Dice(1);
    let list = |all: &[O]| Bag { items: all.to_vec() };
    let hidden = |all: &[O]| Hidden::Only { items: all.to_vec() };
    let slots = |all: &[O]| {
        let slots = (0..).map(|it| Slot { at: it / 3, page: it % 3 });
        Bag { items: BTreeMap::from_iter(slots.zip(all.to_vec())) }
    };
    macro_rules! tried {
        ($($new:ty = $make:expr, |$it:pat_param| $elements:expr;)*) => {$({
            let mut reader = Reader::of::<$new>();
            ["items[]", "items[key].page"].iter().for_each(|it| reader.retire(it));
            retired.iter().for_each(|it| reader.retire(&format!("items[]{it}")));
            for _ in 0..DRAWS {
                let most = [60, 12, 12, 4, 4][usize::from(dice.below(5))];
                let all = Vec::from_iter((0..=dice.below(most)).map(|_| item(&mut dice)));
                let bytes = typed::encode(&$make(&all)).unwrap();
                let new: $new = typed::read(&bytes).unwrap();
                let verdict = reader.require_whole_in_a_turn(&bytes, &new);
                let $it = new;
                let said = format!("{}: {verdict:?}\n{all:?}", stringify!($new));
                judge(&all, Vec::from_iter($elements), loses, verdict.is_ok(), &said);
            }
        })*};
    }
    tried! {
        Bag<BTreeSet<N>> = list, |it| it.items;
        Bag<HashSet<N>> = list, |it| it.items;
        Bag<Vec<N>> = list, |it| it.items;
        Hidden<BTreeSet<N>> = hidden, |Hidden::Only { items }| items;
        Bag<BTreeSet<ById<N>>> = list, |it| it.items.into_iter().map(|it| it.0);
        Bag<Filtered<N>> = list, |it| it.items.0;
        Bag<BTreeMap<Place, N>> = slots, |it| it.items.into_values();
    }
}

fn judge<O: Item, N: Item>(
    old: &[O],
    new: Vec<N>,
    loses: fn(&O) -> bool,
    passed: bool,
    said: &str,
) {
    let alone = |it: &O| typed::read::<N>(&typed::encode(it).unwrap()).unwrap();
    let whole = HashSet::<N>::from_iter(old.iter().filter(|it| !loses(it)).map(alone));
    if !old.iter().any(loses) {
        assert!(passed, "nothing is lost in {said}\n{new:?}");
    } else if new.iter().any(|it| !whole.contains(it)) {
        assert!(!passed, "something is lost in {said}\n{new:?}");
    }
}
