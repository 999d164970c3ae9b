//! The patches that clients get for their views.

use std::collections::BTreeMap;

use decant_data::{Data, codec, data, patch::view};
use fastrand::Rng;

use crate::damage::damaged;
use crate::play::Play;
use crate::worlds::{hashed, shared, sorted};
use crate::{canonical, saved, seeds};

fn whole(value: &impl Data) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::write(&mut bytes, value).unwrap();
    bytes
}

fn patch<T: Data>(new: &T, old: &T) -> Vec<u8> {
    view::diff(new, old, usize::MAX).unwrap().unwrap_or_else(|| view::UNCHANGED.into())
}

fn is_mirrored<View: Play, Mirror: Data>() {
    for seed in seeds(20) {
        let (random, size) = (&mut Rng::with_seed(seed), [2, 5, 5, 40][seed as usize % 4]);
        let mut shown = View::draw(random, size);
        let mut mirror: Mirror = codec::load(&whole(&shown)).unwrap();
        for turn in 0..60 {
            let old = shown.clone();
            (0..[0, 1, 5, 200][random.usize(..4)]).for_each(|_| shown.play(random, size));
            mirror = view::load(&whole(&mirror), &[&patch(&shown, &old)]).unwrap();
            let is_right = canonical(&saved(&mirror)) == canonical(&saved(&shown));
            assert!(is_right, "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn a_mirror_follows_every_sort_of_change_in_every_sort_of_collection() {
    is_mirrored::<shared::World, sorted::World>();
    is_mirrored::<sorted::World, hashed::World>();
    is_mirrored::<hashed::World, shared::World>();
}

#[data]
#[derive(Debug, PartialEq)]
struct Unit<T> {
    x: T,
    y: T,
    health: u8,
}

fn bytes_for_a_move<T: Data + PartialEq + From<i16>>(ids: std::ops::Range<u32>) -> f64 {
    let unit = |at: i16| Unit { x: T::from(at), y: T::from(-at), health: 100 };
    let old = BTreeMap::from_iter(ids.map(|id| (id, unit(1000))));
    let (mut new, mut mirror) = (old.clone(), old.clone());
    new.values_mut().step_by(3).for_each(|it| *it = unit(1001));
    let patch = patch(&new, &old);
    view::apply(&mut mirror, &patch).unwrap();
    assert!(mirror == new);
    patch.len() as f64 / 100.0
}

#[test]
fn a_moved_unit_takes_at_most_twelve_bytes() {
    assert!(bytes_for_a_move::<i16>(0..300) < 8.0);
    assert!(bytes_for_a_move::<f32>(0..300) < 10.0);
    assert!(bytes_for_a_move::<f32>(60_000..60_300) < 11.5);
}

#[test]
fn a_mirror_skips_the_fields_that_it_lacks_and_always_gets_an_added_one() {
    #[data]
    struct Newer {
        x: u8,
        y: u8,
        #[data(added)]
        health: u8,
        mana: (u8, u8),
    }
    let units = |at, count| vec![Newer { x: at, y: 0, health: at, mana: (at, 0) }; count];
    let mut mirror: Vec<Unit<u8>> = codec::read(&whole(&units(1, 2))).unwrap();
    view::apply(&mut mirror, &patch(&units(0, 3), &units(1, 2))).unwrap();
    assert_eq!(mirror, vec![Unit { x: 0, y: 0, health: 0 }; 3]);
}

#[test]
fn a_damaged_patch_of_a_view_never_panics() {
    let mut refused = 0;
    for seed in seeds(300) {
        let random = &mut Rng::with_seed(seed);
        let old = shared::World::draw(random, 4);
        let mut new = old.clone();
        (0..random.usize(1..60)).for_each(|_| new.play(random, 4));
        let sound = patch(&new, &old);
        let tries = (0..30).map(|_| view::apply(&mut old.clone(), &damaged(&sound, random)));
        refused += tries.filter(Result::is_err).count();
    }
    assert!(refused > 1000, "only {refused} were refused");
}

/// Few kinds of change to many rows give forms and tables, also across splices and under keys that no table takes.
#[test]
fn rows_that_change_alike_are_mirrored() {
    type Row = Unit<(f32, Option<u8>)>;
    type Field = (BTreeMap<u64, Row>, std::collections::VecDeque<Row>, decant_data::List<Row>);
    let stir = |row: &mut Row, random: &mut Rng| match random.u8(..6) {
        0 => row.x.0 = random.f32(),
        1 => (row.x.0, row.y.0) = (random.f32(), random.f32()),
        2 => (row.y.1, row.health) = (random.bool().then(|| random.u8(..)), random.u8(..)),
        _ => {}
    };
    for seed in seeds(30) {
        let random = &mut Rng::with_seed(seed);
        let (mut shown, mut mirror) = (Field::default(), Field::default());
        for _ in 0..60 {
            let (old, row) = (shown.clone(), Unit { x: (0.0, None), y: (0.0, None), health: 0 });
            shown.0.insert(random.u64(..) >> random.u8(..64), row.clone());
            shown.1.push_back(row.clone());
            shown.2.insert(random.usize(..=shown.2.len()), row);
            shown.0.values_mut().chain(&mut shown.1).for_each(|row| stir(row, random));
            for _ in 0..8 {
                let at = random.usize(..shown.2.len());
                stir(shown.2.get_mut(at).unwrap(), random);
            }
            view::apply(&mut mirror, &patch(&shown, &old)).unwrap();
            assert!(mirror == shown, "seed {seed}");
        }
    }
}
