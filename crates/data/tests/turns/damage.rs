//! Damaged patches and snapshots give a value or an error. They never panic, overflow the stack or take much memory.

use std::thread;

use decant_data::codec::{self, MAX_LEVELS, STACK_BYTES};
use decant_data::{List, data, fold, patch};
use fastrand::Rng;

use crate::play::Play;
use crate::worlds::{shared, sorted};
use crate::{canonical, saved, seeds};

/// Heads that promise four billion elements or bytes, and the largest number.
const HUGE: [&[u8]; 5] = [
    b"\xdd\xff\xff\xff\xff",
    b"\xdf\xff\xff\xff\xff",
    b"\xc6\xff\xff\xff\xff",
    b"\xce\xff\xff\xff\xff",
    b"\xcf\xff\xff\xff\xff\xff\xff\xff\xff",
];

pub(crate) fn damaged(bytes: &[u8], random: &mut Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.usize(1..3) {
        let [at, from] = [(); 2].map(|()| random.usize(..=bytes.len()));
        let new = match random.u8(..7) {
            0 => Vec::new(),
            1 => vec![random.u8(..)],
            // The tags of patches, and small numbers.
            2 | 3 => vec![random.u8(..10)],
            4 => vec![0xc1],
            5 => random.choice(HUGE).unwrap().to_vec(),
            _ => bytes[from..].iter().copied().take(random.usize(..30)).collect(),
        };
        let removed = [0, 1, 1, 1, 1, new.len(), random.usize(..30), usize::MAX][random.usize(..8)];
        bytes.splice(at..bytes.len().min(at.saturating_add(removed)), new);
    }
    bytes
}

#[test]
fn a_damaged_patch_or_snapshot_is_refused_or_means_the_same_to_every_reader() {
    let (mut tried, mut accepted) = (0, 0);
    for seed in seeds(1500) {
        let (random, size) = (&mut Rng::with_seed(seed), [2, 6, 40][seed as usize % 3]);
        let old = shared::World::draw(random, size);
        let (mut new, snapshot, mut sound) = (old.clone(), saved(&old), Vec::new());
        let old_sorted: sorted::World = codec::load(&snapshot).unwrap();
        (0..4).for_each(|_| new.play(random, size));
        patch::diff(&mut sound, &new, &old, usize::MAX).unwrap();

        for _ in 0..40 {
            let (bytes, bad_snapshot) = (damaged(&sound, random), damaged(&snapshot, random));
            let memory = allocation_counter::measure(|| {
                _ = (fold(&bad_snapshot, [&*sound]), codec::load::<shared::World>(&bad_snapshot));
                let folded = fold(&snapshot, [&*bytes]);
                let (mut one, mut other) = (old.clone(), old_sorted.clone());
                let is_accepted = patch::apply(&mut one, &bytes).is_ok();
                assert_eq!(is_accepted, patch::apply(&mut other, &bytes).is_ok(), "seed {seed}");
                if is_accepted {
                    assert!(saved(&one) == saved(&other), "seed {seed}");
                    // The fold may refuse more, since it knows a key only by its bytes.
                    assert!(
                        folded.ok().is_none_or(|it| canonical(&it) == saved(&one)),
                        "seed {seed}: {bytes:x?}"
                    );
                }
                (tried, accepted) = (tried + 1, accepted + u64::from(is_accepted));
            });
            assert!(memory.bytes_max < 4 << 20, "seed {seed} took {} bytes", memory.bytes_max);
        }
    }
    assert!((tried / 50..tried / 2).contains(&accepted), "{accepted} of {tried} were accepted");
}

#[test]
fn a_removal_is_no_form() {
    let map = std::collections::BTreeMap::from([(7_u8, 0_u8)]);
    assert!(patch::apply(&mut map.clone(), b"\x01\x07\x05\xc1").is_ok());
    assert!(patch::apply(&mut map.clone(), b"\x01\x07\x09\x05\xc1").is_err());
}

#[test]
fn a_patch_that_nests_too_deeply_is_refused_within_the_stack() {
    #[data]
    struct Nest(List<Nest>);

    let check = || {
        for (levels, fits) in [(MAX_LEVELS - 1, true), (MAX_LEVELS + 1, false), (1_000_000, false)]
        {
            let nest = |levels| [vec![0x91; levels], vec![0x90]].concat();
            // It edits the first element on each level, and sets the innermost to an empty list.
            let bytes = [[2, 7, 0].repeat(levels), vec![0, 0x90], vec![0xc1; levels]].concat();
            assert_eq!(fold(&nest(levels), [&*bytes]).is_ok(), fits);
            let mut value: Nest = codec::load(&nest(MAX_LEVELS - 1)).unwrap();
            assert_eq!(patch::apply(&mut value, &bytes).is_ok(), fits);
            // A copy shares no node, so its diff goes all the way down.
            let copy: Nest = codec::load(&nest(MAX_LEVELS - 2)).unwrap();
            patch::diff(&mut Vec::new(), &copy, &value, usize::MAX).unwrap();
        }
    };
    thread::Builder::new().stack_size(STACK_BYTES).spawn(check).unwrap().join().unwrap();
}

#[test]
fn a_fold_refuses_a_patch_that_was_made_for_another_value() {
    use decant_data::{Blob, Data, Map, Set};

    fn refuses<T: Data>(old: T, new: T, other: T) {
        let mut bytes = Vec::new();
        patch::diff(&mut bytes, &new, &old, usize::MAX).unwrap();
        assert_eq!(fold(&saved(&old), [&*bytes]), Ok(saved(&new)));
        assert_eq!(fold(&saved(&other), [&*bytes]), Err(decant_data::Error::wrong_base()));
    }
    refuses(Map::from([(1, 2)]), Map::new(), Map::from([(3_u8, 2_u8)]));
    refuses(Map::from([(1, (2,))]), Map::from([(1_u8, (3_u8,))]), Map::new());
    refuses(Set::from([1_u8]), Set::new(), Set::new());
    refuses(Set::new(), Set::from([1_u8]), Set::from([1]));
    refuses(List::from([1_u8, 2]), List::from([1, 3]), List::from([1]));
    refuses(List::from([1_u8, 2]), List::from([1]), List::from([1]));
    refuses(Blob::from(vec![1, 2]), Blob::from(vec![1, 3]), Blob::from(vec![1]));
}
