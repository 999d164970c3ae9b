//! Random turns on a state that has every sort of data. `TURN_SEEDS=5000..9000` tries other seeds.

mod damage;
mod play;
mod worlds;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use decant_data::{Data, codec, fold, patch};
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

/// A world's bytes with its maps and sets in order. Comparing those doesn't rely on `Data::same`, which is under test.
fn canonical(bytes: &[u8]) -> Vec<u8> {
    saved(&codec::load::<sorted::World>(bytes).unwrap())
}

/// Plays turns on a `Live`, while a `Target` follows its patches.
fn all_agree<Live: Play, Target: Data>() {
    for seed in seeds(40) {
        // From values that often repeat, to trees of three levels.
        let (random, size) = (&mut Rng::with_seed(seed), [2, 5, 40, 40, 700][seed as usize % 5]);
        let mut live = Live::draw(random, size);
        let (mut good, mut snapshot, mut patches) = (live.clone(), saved(&live), Vec::new());
        let mut target: Target = codec::load(&snapshot).unwrap();
        let (mut frozen, mut expected) = (live.clone(), canonical(&snapshot));

        for turn in 0..TURNS {
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                for _ in 0..[0, 1, 1, 2, 5, 20][random.usize(..6)] {
                    live.play(random, size);
                    if random.u8(..40) == 0 {
                        resume_unwind(Box::new("the turn panics"));
                    }
                }
            }));
            if outcome.is_err() {
                live.follow(&good);
            } else {
                let mut bytes = Vec::new();
                patch::diff(&mut bytes, &live, &good, usize::MAX).unwrap();
                let before = std::mem::replace(&mut expected, canonical(&saved(&live)));
                let is_unchanged = expected == before;
                assert_eq!(
                    [bytes.is_empty(), live.same(&good)],
                    [is_unchanged; 2],
                    "seed {seed}, turn {turn}"
                );
                good.follow(&live);
                patch::apply(&mut target, &bytes).unwrap();
                patches.push(bytes);
            }

            let folded = fold(&snapshot, patches.iter().map(Vec::as_slice)).unwrap();
            let views = [
                ("live", &saved(&live)),
                ("last good", &saved(&good)),
                ("target's", &saved(&target)),
                ("folded", &folded),
            ];
            for (name, bytes) in views {
                assert!(
                    canonical(bytes) == expected,
                    "seed {seed}, turn {turn}: the {name} state differs"
                );
            }
            if random.u8(..20) == 0 {
                assert!(
                    canonical(&saved(&frozen)) == canonical(&snapshot),
                    "seed {seed}: a frozen clone has changed"
                );
                frozen = good.clone();
                snapshot = random.choice([folded, saved(&frozen), saved(&target)]).unwrap();
                patches.clear();
                assert!(
                    codec::load::<Live>(&snapshot).unwrap().same(&live),
                    "seed {seed}, turn {turn}"
                );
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
