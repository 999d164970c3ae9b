//! Generated values through releases that change only serde's attributes. Old and new types have the same
//! fields in Rust, so those say what was lost, without a look at the bytes or at the check.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Debug;
use std::hash::{BuildHasher, Hash, RandomState};

use decant_schema::Reader;
use decant_wire::typed;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};

macro_rules! types {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $item
    )*};
}

/// An item's level, rune, gems and metal.
type Facts = (u8, Option<u8>, Vec<u8>, u8);

/// Those of an item that is still one, and the form that it is in.
type Kept = Option<(u8, Facts)>;

trait Item: Debug + Clone + Ord + Hash + Serialize + DeserializeOwned {
    fn facts(&self) -> Facts;
}

macro_rules! items {
    ($($name:ident { $(#[$a:meta])? level, $(#[$b:meta])? rune, $(#[$c:meta])? gems: $gems:ty, $(#[$d:meta])? metal: $metal:ty, $($gained:tt)* })*) => {$(
        types! {
            struct $name { $(#[$a])? level: u8, $(#[$b])? rune: Option<u8>, $(#[$c])? gems: $gems, $(#[$d])? metal: $metal, $($gained)* }
        }

        impl Item for $name {
            fn facts(&self) -> Facts {
                let mut gems = Vec::from_iter(self.gems.iter().copied());
                gems.sort();
                (self.level, self.rune, gems, self.metal.clone() as u8)
            }
        }
    )*};
}

types! {
    #[derive(Default)] enum Metal { #[default] Iron, Copper, Gold }
    enum Alloy { Iron, #[serde(rename = "Bronze", alias = "Copper")] Copper, Gold, Steel }
}

items! {
    Old { level, rune, gems: Vec<u8>, metal: Metal, }
    Gains { level, rune, gems: Vec<u8>, metal: Metal, #[serde(default)] wear: u8, #[serde(default = "fresh")] id: u64, }
    Renames {
        #[serde(rename = "rank", alias = "level")] level, #[serde(rename = "sign", alias = "rune")] rune,
        #[serde(rename = "stones", alias = "gems")] gems: Vec<u8>, metal: Alloy,
        #[serde(default)] wear: u8, #[serde(default = "fresh")] id: u64,
    }
    Omits {
        #[serde(default, skip_serializing_if = "is_zero")] level, #[serde(skip_serializing_if = "Option::is_none")] rune,
        #[serde(default, skip_serializing_if = "Vec::is_empty")] gems: Vec<u8>, metal: Metal,
    }
    Forgets { #[serde(rename = "rank", default = "one")] level, rune, gems: Vec<u8>, metal: Alloy, #[serde(default)] wear: u8, }
    Anagram { level, #[serde(rename = "nure")] rune, gems: Vec<u8>, metal: Metal, #[serde(default = "fresh")] id: u64, }
    Unread { #[serde(skip_deserializing)] level, rune, gems: Vec<u8>, #[serde(skip_deserializing)] metal: Metal, }
    Unwritten { level, #[serde(skip_serializing)] rune, #[serde(default, skip_serializing)] gems: Vec<u8>, metal: Metal, }
    Shrinks { #[serde(deserialize_with = "at_most_one")] level, rune, gems: BTreeSet<u8>, metal: Metal, }
}

fn fresh() -> u64 {
    RandomState::new().hash_one(0)
}

fn one() -> u8 {
    1
}

fn is_zero(number: &u8) -> bool {
    *number == 0
}

fn at_most_one<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
    u8::deserialize(from).map(|it| it.min(1))
}

types! {
    #[serde(tag = "type")] enum Tagged<T> { Sword(T), Shield(T) }
    #[serde(tag = "type", content = "content")] enum Adjacent<T> { Sword(T), Shield(T) }
    /// Its later variants read whatever the first one refuses.
    #[serde(untagged)] enum Untagged<T> { Known(T), Bare { level: u8 }, Unknown {} }
    struct Flat<T> { slot: u8, #[serde(flatten)] item: T }
    enum Form<T> { Plain(T), Tagged(Tagged<T>), Adjacent(Adjacent<T>), Untagged(Untagged<T>), Flat(Flat<T>) }
}

impl<T: Item> Form<T> {
    fn facts(&self) -> Kept {
        match self {
            Self::Plain(it) => Some((0, it.facts())),
            Self::Tagged(Tagged::Sword(it)) => Some((1, it.facts())),
            Self::Tagged(Tagged::Shield(it)) => Some((2, it.facts())),
            Self::Adjacent(Adjacent::Sword(it)) => Some((3, it.facts())),
            Self::Adjacent(Adjacent::Shield(it)) => Some((4, it.facts())),
            Self::Untagged(Untagged::Known(it)) => Some((5, it.facts())),
            Self::Untagged(_) => None,
            Self::Flat(it) => Some((6 + it.slot, it.item.facts())),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "")]
struct State<T: Item> {
    list: Vec<Form<T>>,
    set: HashSet<Form<T>>,
    keyed: HashMap<Form<T>, u8>,
}

impl<T: Item> State<T> {
    fn facts(&self) -> (Vec<Kept>, BTreeSet<Kept>, BTreeMap<Kept, u8>) {
        let list = Vec::from_iter(self.list.iter().map(Form::facts));
        let set = BTreeSet::from_iter(self.set.iter().map(Form::facts));
        (list, set, BTreeMap::from_iter(self.keyed.iter().map(|(it, count)| (it.facts(), *count))))
    }
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u8) -> u8 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.0 >> 33) % u64::from(limit)) as u8
    }

    /// The values are few, so that they often equal each other and the defaults.
    fn form(&mut self) -> Form<Old> {
        let item = Old {
            level: self.below(3),
            rune: self.below(3).checked_sub(1),
            gems: [&[][..], &[0], &[1], &[1, 0], &[1, 1]][usize::from(self.below(5))].into(),
            metal: [Metal::Iron, Metal::Copper, Metal::Gold][usize::from(self.below(3))].clone(),
        };
        match self.below(7) {
            0 => Form::Plain(item),
            1 => Form::Tagged(Tagged::Sword(item)),
            2 => Form::Tagged(Tagged::Shield(item)),
            3 => Form::Adjacent(Adjacent::Sword(item)),
            4 => Form::Adjacent(Adjacent::Shield(item)),
            5 => Form::Untagged(Untagged::Known(item)),
            _ => Form::Flat(Flat { slot: self.below(2), item }),
        }
    }

    fn state(&mut self) -> State<Old> {
        let mut state = State { list: Vec::new(), set: HashSet::new(), keyed: HashMap::new() };
        let most = if self.below(10) == 0 { 200 } else { 3 };
        for _ in 0..=self.below(most) {
            match self.below(3) {
                0 => state.list.push(self.form()),
                1 => _ = state.set.insert(self.form()),
                _ => _ = state.keyed.insert(self.form(), self.below(2)),
            }
        }
        state
    }
}

/// Fails if a loss passes, and returns how many values lost something, and those that didn't and were refused.
fn release<N: Item>() -> (usize, Vec<String>) {
    let (reader, mut dice) = (Reader::of::<State<N>>(), Dice(1));
    let (mut losses, mut needless) = (0, Vec::new());
    for _ in 0..1000 {
        let old = dice.state();
        let bytes = typed::encode(&old).unwrap();
        let new: State<N> = typed::read(&bytes).unwrap();
        let saved: State<N> = typed::read(&typed::encode(&new).unwrap()).unwrap();
        let is_lossy = old.facts() != new.facts() || old.facts() != saved.facts();
        match reader.require_whole(&bytes, &new) {
            Ok(()) => assert!(!is_lossy, "a loss has passed:\n{old:?}\n{new:?}"),
            Err(_) if is_lossy => losses += 1,
            Err(why) => needless.push(format!("{why}\n{old:?}\n{new:?}")),
        }
    }
    (losses, needless)
}

#[test]
fn an_everyday_release_always_passes() {
    for release in [release::<Old>, release::<Gains>, release::<Renames>] {
        assert_eq!(release(), (0, vec![]));
    }
}

/// A flattened type doesn't say which fields it leaves out, so there only `None` may be.
#[test]
fn a_release_may_leave_out_what_is_empty_unless_that_is_flattened() {
    let (losses, needless) = release::<Omits>();
    assert_eq!(losses, 0);
    assert!(needless.iter().all(|it| it.contains("Flat(")), "{needless:#?}");
}

/// Each bag is a part of many others, and none of those is its partner.
#[test]
fn bags_that_contain_each_other_may_have_their_keys_renamed() {
    type Bags<T> = HashSet<(BTreeMap<T, ()>, Vec<T>)>;
    let (reader, mut dice) = (Reader::of::<Bags<Alloy>>(), Dice(1));
    let some = |dice: &mut Dice| {
        Vec::from_iter(
            [Metal::Iron, Metal::Copper, Metal::Gold].into_iter().filter(|_| dice.below(2) == 0),
        )
    };
    for _ in 0..2000 {
        let bag = |_| (some(&mut dice).into_iter().map(|it| (it, ())).collect(), some(&mut dice));
        let old: Bags<Metal> = (0..12).map(bag).collect();
        let bytes = typed::encode(&old).unwrap();
        let new: Bags<Alloy> = typed::read(&bytes).unwrap();
        assert_eq!(reader.require_whole(&bytes, &new), Ok(()), "{old:?}");
    }
}

#[test]
fn no_loss_passes() {
    let releases = [
        release::<Forgets>,
        release::<Anagram>,
        release::<Unread>,
        release::<Unwritten>,
        release::<Shrinks>,
    ];
    for (losses, _) in releases.map(|it| it()) {
        assert!((100..1000).contains(&losses), "{losses} values lose something");
    }
}
