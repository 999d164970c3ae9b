//! What passes the read-back of a save is acknowledged, so the build that wrote it must load it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{Hash, Hasher};

use decant_schema::Reader;
use decant_wire::typed;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// It makes the shape of a state partly opaque. It comes last, since it hides the rest of its tuple too.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Phase {
    Open,
}

/// Loads it as a state and as a letter, a few times, since each load has another order.
fn loads<T: Serialize + DeserializeOwned>(value: T) {
    let (value, mut bytes) = ((value, Phase::Open), Vec::new());
    typed::keep(&mut bytes, &value, usize::MAX).unwrap();
    let reader = Reader::of::<(T, Phase)>();
    for _ in 0..3 {
        let copy = typed::read::<(T, Phase)>(&bytes).unwrap();
        assert_eq!(reader.require_whole_of_own_shape(&bytes, &copy), Ok(false));
        assert_eq!(reader.require_whole(&bytes, &copy), Ok(()));
    }
}

fn prices() -> HashMap<String, HashSet<(u8, u8)>> {
    (0..20).map(|it| (format!("item {it}"), (0..9).map(|size| (size, it)).collect())).collect()
}

#[derive(Serialize, Deserialize)]
struct Shop {
    gold: u32,
    #[serde(skip_deserializing, default = "prices")]
    prices: HashMap<String, HashSet<(u8, u8)>>,
}

#[test]
fn a_hashed_field_that_is_written_and_not_read_comes_back() {
    loads(Shop { gold: 7, prices: prices() });
}

#[test]
fn an_index_that_is_rebuilt_as_a_list_or_a_text_comes_back() {
    #[derive(Deserialize)]
    struct Raw {
        letters: Vec<char>,
    }
    #[derive(Serialize, Deserialize)]
    #[serde(from = "Raw")]
    struct Word {
        letters: Vec<char>,
        distinct: Vec<char>,
        by_text: BTreeMap<String, u8>,
    }
    impl From<Raw> for Word {
        fn from(Raw { letters }: Raw) -> Self {
            let distinct = Vec::from_iter(HashSet::<char>::from_iter(letters.clone()));
            Self { letters, by_text: [(distinct.iter().collect(), 1)].into(), distinct }
        }
    }
    loads(Word::from(Raw { letters: ('a'..='z').collect() }));
    loads(Vec::from_iter((0..50).map(|_| Word::from(Raw { letters: vec!['a', 'b'] }))));
}

/// All have the same numbers, so nothing proposes which became which.
#[test]
fn a_large_set_whose_elements_differ_only_in_their_grouping_comes_back() {
    #[derive(PartialEq, Eq, Serialize, Deserialize)]
    struct Draw([HashSet<u8>; 2]);
    impl Hash for Draw {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            self.0[0].iter().map(|it| 1 << it).sum::<u32>().hash(hasher);
        }
    }
    let team = |bits: u16| (0..16).filter(|it| bits >> it & 1 == 1).collect();
    let even = (0..=u16::MAX).filter(|it| it.count_ones() == 8).take(4000);
    loads(HashSet::<Draw>::from_iter(even.map(|it| Draw([team(it), team(!it)]))));
}

#[test]
fn a_release_may_add_a_field_beside_a_hashed_one_that_is_not_read() {
    #[derive(Serialize, Deserialize)]
    struct Later {
        gold: u32,
        gems: Option<u32>,
        #[serde(skip_deserializing, default = "prices")]
        prices: HashMap<String, HashSet<(u8, u8)>>,
    }
    let verdict = |prices| {
        let bytes = typed::encode(&Shop { gold: 7, prices }).unwrap();
        let later: Later = typed::read(&bytes).unwrap();
        Reader::of::<Later>().require_whole(&bytes, &later)
    };
    assert_eq!(verdict(prices()), Ok(()));
    let turn = |sizes: HashSet<(u8, u8)>| sizes.into_iter().map(|(a, b)| (b, a)).collect();
    let turned = prices().into_iter().map(|(name, sizes)| (name, turn(sizes)));
    assert!(verdict(turned.collect()).unwrap_err().ends_with("`prices`"));
}

#[test]
fn a_build_that_does_not_read_a_shuffled_list_refuses_another_builds() {
    fn deck() -> Vec<u8> {
        vec![1, 2, 3]
    }
    #[derive(Serialize, Deserialize)]
    struct Table {
        #[serde(skip_deserializing, default = "deck")]
        deck: Vec<u8>,
    }
    let bytes = typed::encode(&Table { deck: vec![3, 1, 2] }).unwrap();
    let table: Table = typed::read(&bytes).unwrap();
    assert!(Reader::of::<Table>().require_whole(&bytes, &table).is_err());
}

/// Its default has the cards in order, and it isn't read.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = ""))]
struct Unread<T: Default> {
    #[serde(skip_deserializing)]
    table: (Cards, T),
}

#[derive(Serialize)]
struct Cards(Vec<u8>);

impl Default for Cards {
    fn default() -> Self {
        Self(vec![1, 2, 3])
    }
}

#[derive(Serialize)]
struct Seats<T>(T);

impl<T: FromIterator<u8>> Default for Seats<T> {
    fn default() -> Self {
        Self(HashSet::<u8>::from_iter(0..20).into_iter().collect())
    }
}

fn unread<T: Default>(cards: [u8; 3]) -> Unread<T> {
    Unread { table: (Cards(cards.into()), T::default()) }
}

fn as_a_letter<T: Serialize + DeserializeOwned>(value: T) -> Result<(), String> {
    let bytes = typed::encode(&value).unwrap();
    Reader::of::<T>().require_whole(&bytes, &typed::read::<T>(&bytes).unwrap())
}

#[test]
fn a_hashed_set_does_not_excuse_a_shuffled_list_in_the_same_unread_field() {
    assert_eq!(as_a_letter(unread::<Seats<HashSet<u8>>>([1, 2, 3])), Ok(()));
    assert_eq!(as_a_letter(unread::<Seats<Vec<u8>>>([1, 2, 3])), Ok(()));
    let verdict = as_a_letter(unread::<Seats<HashSet<u8>>>([3, 1, 2]));
    assert!(verdict.unwrap_err().ends_with("`table`"));
}

#[test]
fn a_list_made_of_a_set_does_not_excuse_a_shuffled_one_in_the_same_unread_field() {
    let verdict = as_a_letter(unread::<Seats<Vec<u8>>>([3, 1, 2]));
    assert!(verdict.is_err(), "it runs with the cards in another order");
}

#[test]
fn a_state_whose_shuffled_list_is_not_read_is_refused() {
    let mut bytes = Vec::new();
    let Ok(_) = typed::keep(&mut bytes, &(unread::<()>([3, 1, 2]), Phase::Open), usize::MAX) else {
        return;
    };
    let copy: (Unread<()>, Phase) = typed::read(&bytes).unwrap();
    let verdict = Reader::of::<(Unread<()>, Phase)>().require_whole_of_own_shape(&bytes, &copy);
    let is_kept = copy.0.table.0.0 == [3, 1, 2];
    assert!(is_kept || verdict.is_err(), "the cards come back in another order");
}

/// The turn that sends it should fail, since no node of its build will run it.
#[test]
fn a_letter_whose_shuffled_list_is_not_read_is_refused_before_it_is_parked() {
    let letter = unread::<()>([3, 1, 2]);
    if typed::keep(&mut Vec::new(), &letter, usize::MAX).is_ok() {
        as_a_letter(letter).unwrap();
    }
}

/// Nothing says that these lists are sets, so a letter's elements are paired, and they all have the same numbers.
#[test]
#[should_panic(expected = "changes too much to be checked")]
fn known_issue_a_letter_may_have_thousands_of_lists_that_are_made_of_sets() {
    #[derive(PartialEq, Eq, Serialize, Deserialize)]
    #[serde(from = "HashSet<u8>")]
    struct Team(Vec<u8>);
    impl From<HashSet<u8>> for Team {
        fn from(players: HashSet<u8>) -> Self {
            Self(players.into_iter().collect())
        }
    }
    #[derive(PartialEq, Eq, Serialize, Deserialize)]
    struct Draw([Team; 2]);
    impl Hash for Draw {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            self.0[0].0.iter().map(|it| 1 << it).sum::<u32>().hash(hasher);
        }
    }
    let team = |bits: u16| Team((0..16).filter(|it| bits >> it & 1 == 1).collect());
    let even = (0..=u16::MAX).filter(|it| it.count_ones() == 8).take(4000);
    as_a_letter(HashSet::<Draw>::from_iter(even.map(|it| Draw([team(it), team(!it)])))).unwrap();
}
