//! A turn's work is counted in clones, comparisons and the bytes of its patch. None grows with the collection.

use std::cell::Cell;

use decant_data::shape::{Builder, Format};
use decant_data::{Blob, Data, List, Map, Set, Shared, patch};
use serde::{Deserialize, Serialize};

const ROWS: u32 = 300_000;

thread_local! {
    static TOUCHES: Cell<usize> = const { Cell::new(0) };
}

/// Counts how often it is cloned or compared.
#[derive(Serialize, Deserialize)]
struct Row(u32);

impl Clone for Row {
    fn clone(&self) -> Self {
        TOUCHES.set(TOUCHES.get() + 1);
        Self(self.0)
    }
}

impl Data for Row {
    fn format(shape: &mut Builder) -> Format {
        shape.of::<u32>()
    }

    fn same(&self, other: &Self) -> bool {
        TOUCHES.set(TOUCHES.get() + 1);
        self.0 == other.0
    }
}

#[test]
fn rows_that_change_alike_name_their_fields_once() {
    #[decant_data::data]
    #[derive(Default)]
    struct Unit {
        position: [f32; 2],
        health: u8,
        stance: Stance,
        name: String,
    }
    #[decant_data::data]
    #[derive(Default)]
    enum Stance {
        #[default]
        Idle,
        Up,
    }
    let old = Map::from_iter((0..120_u8).map(|key| (key, Unit::default())));
    let (mut live, mut follower, mut bytes) = (old.clone(), old.clone(), Vec::new());
    for (key, unit) in &mut live {
        match key % 3 {
            0 => unit.position[1] = f32::from(*key) + 0.5,
            1 => unit.health = *key,
            _ => (unit.health, unit.stance) = (*key, Stance::Up),
        }
    }
    // Each row has a key, a tag and its values.
    patch::diff(&mut bytes, &live, &old, 40 * (7 + 3 + 6) + 80).unwrap();
    patch::apply(&mut follower, &bytes).unwrap();
    assert!(follower.same(&live));
}

/// Plays turns that each change a row or two near the number that they are given.
#[track_caller]
fn assert_cheap<T: Data>(mut live: T, turns: u32, turn: impl Fn(&mut T, u32)) {
    let (mut shadow, mut follower) = (live.clone(), live.clone());
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..turns {
        let mut bytes = Vec::new();
        TOUCHES.set(0);
        turn(&mut live, random.u32(..ROWS / 2));
        patch::diff(&mut bytes, &live, &shadow, 64).unwrap();
        shadow.follow(&live);
        patch::apply(&mut follower, &bytes).unwrap();
        assert!(TOUCHES.get() < 1000, "{} rows were touched", TOUCHES.get());
    }
    assert!(follower.same(&live));
}

#[test]
fn a_turn_on_a_map_costs_what_it_changes() {
    let map = || Map::from_iter((0..ROWS).map(|it| (it * 2, Row(it))));
    assert_cheap(map(), 2000, |map, at| map.entry(at).or_insert(Row(0)).0 += 1);
    assert_cheap(map(), 2000, |map, at| _ = (map.remove(&at), map.pop_first()));
    assert_cheap(map(), 2000, |map, at| {
        map.range_mut(at..).take(2).for_each(|(_, row)| row.0 = at)
    });
    assert_cheap(map(), 5, |map, at| map.retain(|_, row| row.0 != at));
    assert_cheap(map(), 5, |map, at| {
        _ = map.update_where(|_, row| row.0 == at, |_, row| row.0 = 0)
    });
}

#[test]
fn a_turn_on_a_list_costs_what_it_changes() {
    let list = || List::from_iter((0..ROWS).map(Row));
    assert_cheap(list(), 2000, |list, at| list.insert(at as usize, Row(0)));
    assert_cheap(list(), 2000, |list, at| list.swap(at as usize, 200_000));
    assert_cheap(list(), 2000, |list, at| {
        list.pop_front();
        list.push_back(Row(at));
    });
    assert_cheap(list(), 5, |list, at| list.retain(|row| row.0 != at));
}

#[test]
fn a_turn_on_a_set_or_a_blob_logs_what_it_changes() {
    assert_cheap(Set::from_iter(0..ROWS), 2000, |set, at| {
        _ = (set.remove(&at), set.insert(ROWS + at))
    });
    assert_cheap(Set::from_iter(0..ROWS), 1, |set, _| set.clear());
    assert_cheap(Blob::from(vec![0; 1 << 20]), 2000, |blob, at| {
        blob.write(at as usize, &at.to_le_bytes());
        blob.extend_from_slice(&at.to_le_bytes());
    });
}

#[test]
fn a_sorted_map_follows_a_change_of_its_keys_in_one_pass() {
    /// Counts how often it is cloned or ordered.
    #[derive(Clone, Serialize, Deserialize)]
    struct Id(Row);
    impl Ord for Id {
        fn cmp(&self, other: &Self) -> std::cmp::Ordering {
            self.0.clone().0.cmp(&other.0.0)
        }
    }
    impl PartialOrd for Id {
        fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
            Some(self.cmp(other))
        }
    }
    impl PartialEq for Id {
        fn eq(&self, other: &Self) -> bool {
            self.0.0 == other.0.0
        }
    }
    impl Eq for Id {}
    impl Data for Id {
        fn format(shape: &mut Builder) -> Format {
            shape.of::<u32>()
        }

        fn same(&self, other: &Self) -> bool {
            self == other
        }
    }
    impl decant_data::Key for Id {}

    let map = |keys: [u32; 2]| {
        std::collections::BTreeMap::from_iter((10..10_000).chain(keys).map(|it| (Id(Row(it)), it)))
    };
    let (mut shadow, live) = (map([1, 20_000]), map([2, 30_000]));
    TOUCHES.set(0);
    shadow.follow(&live);
    assert!(TOUCHES.get() < 11_000, "{} keys were touched", TOUCHES.get());
    assert!(shadow.same(&live));
}

#[test]
fn the_neighbours_of_a_changed_row_cost_nothing_if_they_are_shared() {
    let part =
        || (Shared::new(Vec::from_iter((0..2000).map(Row))), List::from_iter((0..2000).map(Row)));
    let map = Map::from_iter((0..50_u32).map(|it| (it, part())));
    assert_cheap(map, 200, |map, at| map.get_mut(&(at % 50)).unwrap().1.push(Row(at)));
}

#[test]
fn rows_with_more_scalars_than_a_form_holds_are_told_apart() {
    #[decant_data::data]
    #[derive(Default)]
    struct Board {
        cells: [[u8; 10]; 10],
    }
    let old = List::from_iter((0..100).map(|_| Board::default()));
    let (mut live, mut follower, mut bytes) = (old.clone(), old.clone(), Vec::new());
    live.iter_mut().enumerate().for_each(|(at, it)| it.cells[at / 10][at % 10] = 1);
    patch::diff(&mut bytes, &live, &old, usize::MAX).unwrap();
    patch::apply(&mut follower, &bytes).unwrap();
    assert!(follower.same(&live));
}

#[test]
fn a_state_that_is_frozen_after_each_turn_is_not_cloned_for_the_next() {
    let mut state =
        decant_data::Shadowed::new(Vec::from_iter((0..1000).map(|it| (it, "name".to_owned()))));
    let mut frozen = state.freeze();
    let mut play = |turns: usize| {
        for turn in 0..turns {
            state.live[turn].0 += 1;
            state.keep(usize::MAX).unwrap();
            if turn % 10 == 9 {
                state.commit();
            }
            drop(std::mem::replace(&mut frozen, state.freeze()));
        }
    };
    play(20);
    assert_eq!(allocation_counter::measure(|| play(100)).count_total, 0);
}
