//! A list that is written but not read must not come back in its default's order, and no other list is refused for its order.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasherDefault, DefaultHasher};

use decant_wire::typed::{self, Checker};
use fastrand::Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Its default is in order.
#[derive(Clone, Serialize, Deserialize)]
struct Deck<const CARDS: u8>(Vec<(u8, u8)>);

impl<const CARDS: u8> Default for Deck<CARDS> {
    fn default() -> Self {
        Self((0..CARDS).map(|it| (it % 4, it / 4)).collect())
    }
}

/// The order of its default is by chance.
#[derive(Clone, Serialize)]
struct Seats<const CARDS: u8>(Vec<(u8, u8)>);

impl<const CARDS: u8> Default for Seats<CARDS> {
    fn default() -> Self {
        Self(HashSet::<_>::from_iter(others(Deck::<CARDS>::default().0)).into_iter().collect())
    }
}

fn others(cards: Vec<(u8, u8)>) -> Vec<(u8, u8)> {
    cards.into_iter().map(|(suit, rank)| (suit + 100, rank)).collect()
}

/// It is read, and always comes back in the same order, which is not the one that it was written in.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "HashSet<(u8, u8), BuildHasherDefault<DefaultHasher>>")]
struct Players(Vec<(u8, u8)>);

impl<S> From<HashSet<(u8, u8), S>> for Players {
    fn from(all: HashSet<(u8, u8), S>) -> Self {
        Self(all.into_iter().collect())
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Table<const CARDS: u8> {
    players: Players,
    #[serde(skip_deserializing)]
    unread: (Seats<CARDS>, Deck<CARDS>),
    hashed: HashSet<(u8, u8)>,
    pile: Deck<CARDS>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Only { table: T },
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged<T> {
    Table(T),
    Other(serde_json::Value),
}

#[derive(Serialize, Deserialize)]
struct Flat<T> {
    id: u8,
    #[serde(flatten)]
    rest: T,
}

fn is_refused<T: Serialize + DeserializeOwned>(value: T) -> bool {
    let kept = typed::keep(&mut Vec::new(), &value, usize::MAX);
    assert_eq!(Checker::default().check(&value, usize::MAX).map(drop), kept);
    kept.inspect_err(|why| assert!(why.to_string().contains("another order"), "{why}")).is_err()
}

fn in_any_place<const CARDS: u8>(rng: &mut Rng) {
    let mut shuffled = || {
        let mut all = Deck::<CARDS>::default().0;
        rng.shuffle(&mut all);
        all
    };
    let (players, hashed) = (Players(others(shuffled())), shuffled().into_iter().collect());
    let unread = (Seats::<CARDS>(others(shuffled())), Deck::default());
    let sound = Table { players, unread, hashed, pile: Deck(shuffled()) };
    let mut other = sound.clone();
    other.unread.1.0 = shuffled();
    for table in [sound.clone(), other] {
        let it = || table.clone();
        let refusals = [
            is_refused(it()),
            is_refused(Some(Box::new(it()))),
            is_refused(vec![sound.clone(), it(), sound.clone()]),
            is_refused(HashMap::from([("a".to_owned(), sound.clone()), ("b".into(), it())])),
            is_refused(Tagged::Only { table: it() }),
            is_refused(Untagged::Table(it())),
            is_refused(Flat { id: 1, rest: it() }),
            is_refused(Flat { id: 1, rest: BTreeMap::from([("a".to_owned(), it())]) }),
        ];
        let is_lost = table.unread.1.0 != Deck::<CARDS>::default().0;
        assert_eq!(refusals, [is_lost; 8], "{:?}", table.unread.1.0);
    }
}

#[test]
fn a_value_is_refused_exactly_if_an_unread_list_would_lose_its_order() {
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        in_any_place::<2>(rng);
        in_any_place::<3>(rng);
        in_any_place::<52>(rng);
    }
}

#[test]
fn an_unread_text_may_not_be_an_anagram_of_its_default() {
    fn word() -> String {
        "listen".into()
    }
    #[derive(Serialize, Deserialize)]
    struct Riddle {
        #[serde(skip_deserializing, default = "word")]
        word: String,
    }
    assert!(!is_refused(Riddle { word: word() }));
    assert!(is_refused(Riddle { word: "silent".into() }));
}

#[test]
fn a_checker_notices_one_shuffled_list_among_thousands_that_it_has_seen() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Room {
        id: u32,
        #[serde(skip_deserializing)]
        deck: Deck<8>,
    }
    let mut rooms = Vec::from_iter((0..5000).map(|id| Room { id, ..Room::default() }));
    let mut checker = Checker::default();
    assert!(checker.check(&rooms, usize::MAX).is_ok());
    rooms[4000].deck.0.swap(0, 5);
    assert!(checker.check(&rooms, usize::MAX).is_err());
}

/// All orders are first compared as one sum, which spares most values the rest.
#[test]
#[should_panic(expected = "each comes back in the other's order")]
fn known_issue_two_unread_lists_may_not_have_each_others_default_order() {
    fn up() -> Vec<u8> {
        vec![1, 2, 3]
    }
    fn down() -> Vec<u8> {
        vec![3, 2, 1]
    }
    #[derive(Serialize, Deserialize)]
    struct Piles {
        #[serde(skip_deserializing, default = "up")]
        left: Vec<u8>,
        #[serde(skip_deserializing, default = "down")]
        right: Vec<u8>,
    }
    let kept = typed::keep(&mut Vec::new(), &Piles { left: down(), right: up() }, usize::MAX);
    assert!(kept.is_err(), "each comes back in the other's order");
}

#[test]
fn an_unread_list_is_not_blamed_for_a_namesake_whose_order_is_by_chance() {
    #[derive(Default, Serialize, Deserialize)]
    struct Rules {
        #[serde(skip_deserializing)]
        teams: Deck<2>,
    }
    #[derive(Serialize, Deserialize)]
    #[serde(from = "HashSet<(u8, u8)>")]
    struct Teams(Vec<(u8, u8)>);
    impl From<HashSet<(u8, u8)>> for Teams {
        fn from(all: HashSet<(u8, u8)>) -> Self {
            Self(all.into_iter().collect())
        }
    }
    #[derive(Serialize, Deserialize)]
    struct Match {
        rules: Rules,
        teams: Teams,
    }
    for _ in 0..50 {
        assert!(!is_refused(Match { rules: Rules::default(), teams: Teams(vec![(1, 0), (0, 0)]) }));
    }
}
