//! Random turns on a state that has every sort of data. `TURN_SEEDS=5000..9000` tries other seeds.

mod damage;
mod play;
mod views;
mod worlds;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use decant_data::{Data, Frozen, Shadowed, codec, fold};
use fastrand::Rng;

use crate::play::Play;
use crate::worlds::{hashed, shared, sorted};

const TURNS: usize = 150;

fn seeds(count: u64) -> Range<u64> {
    let Ok(text) = std::env::var("TURN_SEEDS") else { return 0..count };
    let (from, to) = text.split_once("..").expect("TURN_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

fn saved(value: &impl Data) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::save(&mut bytes, value, usize::MAX).unwrap();
    bytes
}

fn written<T: Data>(frozen: &Frozen<T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    frozen.write_whole(&mut bytes).unwrap();
    bytes
}

/// A world's bytes with its maps and sets in order. Comparing those doesn't rely on `Data::same`, which is under test.
fn canonical(bytes: &[u8]) -> Vec<u8> {
    saved(&codec::load::<sorted::World>(bytes).unwrap())
}

/// Plays turns on a `Live`, while a `Target` follows its patches.
fn all_agree<Live: Play, Target: Data>() {
    for seed in seeds(40) {
        // From values that often repeat, to trees of three levels.
        let (random, size) = (&mut Rng::with_seed(seed), [2, 5, 40, 40, 700][seed as usize % 5]);
        let mut state = Shadowed::new(Live::draw(random, size));
        let (mut frozen, mut snapshot, mut patches) = (None, saved(&state.live), Vec::new());
        let mut target = Shadowed::<Target>::load(&snapshot).unwrap();
        let (mut good, mut logged) = (canonical(&snapshot), canonical(&snapshot));
        let is_real_time = seed % 3 == 2;

        for turn in 0..TURNS {
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                for _ in 0..[0, 1, 1, 2, 5, 20][random.usize(..6)] {
                    state.live.play(random, size);
                    if random.u8(..40) == 0 {
                        resume_unwind(Box::new("the turn panics"));
                    }
                }
            }));
            if outcome.is_err() {
                state.undo();
            } else if is_real_time && random.u8(..4) > 0 {
                good = canonical(&saved(&state.live));
                state.keep(usize::MAX).unwrap();
            } else {
                good = canonical(&saved(&state.live));
                let mut bytes = Vec::new();
                state.write_patch(&mut bytes, usize::MAX).unwrap();
                assert_eq!(bytes.is_empty(), good == logged, "seed {seed}, turn {turn}");
                state.commit();
                logged.clone_from(&good);
                target.apply([&*bytes]).unwrap();
                patches.push(bytes);
            }

            let folded = fold(&snapshot, patches.iter().map(Vec::as_slice)).unwrap();
            let views = [
                ("live", &saved(&state.live), &good),
                ("last good", &written(&state.freeze()), &good),
                ("target's", &saved(&target.live), &logged),
                ("folded", &folded, &logged),
            ];
            for (name, bytes, expected) in views {
                assert!(
                    canonical(bytes) == *expected,
                    "seed {seed}, turn {turn}: the {name} state differs"
                );
            }
            if random.u8(..20) == 0 {
                snapshot = random.choice([folded, written(&target.freeze())]).unwrap();
                patches.clear();
                let is_same = codec::load::<Live>(&snapshot).unwrap().same(&state.live);
                assert_eq!(is_same, good == logged, "seed {seed}, turn {turn}");
                if let Some((clone, then)) = frozen.replace((state.freeze(), good.clone())) {
                    assert!(
                        canonical(&written(&clone)) == then,
                        "seed {seed}: a frozen clone has changed"
                    );
                }
            }
        }
    }
}

macro_rules! pairs {
    ($($name:ident: $live:ident, $target:ident;)*) => {
        mod the_live_state_its_undo_a_target_and_the_log_agree {
            use super::*;

            $(#[test]
            fn $name() {
                all_agree::<$live::World, $target::World>();
            })*
        }
    };
}

pairs! {
    with_shared_collections: shared, shared;
    from_shared_to_sorted_collections: shared, sorted;
    from_sorted_to_hashed_collections: sorted, hashed;
    from_hashed_to_shared_collections: hashed, shared;
}
