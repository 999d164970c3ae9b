//! States and patches go back and forth between two releases, and lose nothing.

use std::collections::{BTreeMap, BTreeSet};

use decant_data::{Data, List, Local, Map, Shadowed, codec, data, fold};
use fastrand::Rng;

#[data]
#[derive(Debug, Default, PartialEq)]
struct Old {
    coins: u32,
    items: BTreeMap<u8, OldItem>,
    cache: Local<u8>,
}

#[data]
#[derive(Debug, Default, PartialEq)]
struct OldItem {
    count: u8,
}

#[data]
#[derive(Debug, Default, PartialEq)]
struct New {
    #[data(added)]
    pets: Map<u8, List<u8>>,
    items: Map<u8, NewItem>,
    coins: u64,
    #[data(added = 2)]
    rank: u8,
}

#[data]
#[derive(Debug, Default, PartialEq)]
struct NewItem {
    count: u8,
    #[data(added)]
    charm: u8,
}

fn whole<T: Data>(state: &Shadowed<T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    state.freeze().write_whole(&mut bytes).unwrap();
    bytes
}

fn turn<T: Data>(state: &mut Shadowed<T>, change: impl FnOnce(&mut T)) -> Vec<u8> {
    let mut patch = Vec::new();
    change(&mut state.live);
    state.write_patch(&mut patch, usize::MAX).unwrap();
    state.commit();
    patch
}

fn recover<T: Data>(snapshot: &[u8], patches: &[Vec<u8>]) -> decant_data::Result<Shadowed<T>> {
    let mut state = Shadowed::load(snapshot)?;
    state.apply(patches.iter().map(Vec::as_slice)).map(|()| state)
}

#[test]
fn two_releases_take_turns_at_one_state_and_either_writes_its_snapshots() {
    for seed in 0..200 {
        let (rng, mut expected) = (&mut Rng::with_seed(seed), New::default());
        let mut new = Shadowed::new(New::default());
        let (mut snapshot, mut patches) = (whole(&new), Vec::new());
        let mut old = recover::<Old>(&snapshot, &[]).unwrap();
        for _ in 0..100 {
            let (step, key, count) = (rng.u8(..10), rng.u8(..3), rng.u8(..3));
            let change = |it: &mut New| match step {
                0 | 1 => it.coins += 1,
                2 | 3 => it.items.entry(key).or_default().count = count,
                4 | 5 => it.pets.entry(key).or_default().push_back(count),
                6 | 7 => _ = it.pets.remove(&key),
                _ => it.rank = count,
            };
            change(&mut expected);
            let patch = match step {
                0 => turn(&mut old, |it| it.coins += 1),
                2 => turn(&mut old, |it| it.items.entry(key).or_default().count = count),
                _ => turn(&mut new, change),
            };
            match step {
                0 | 2 => new.apply([&patch[..]]).unwrap(),
                _ => old.apply([&patch[..]]).unwrap(),
            }
            patches.push(patch);
            match rng.u8(..12) {
                0 => (snapshot, patches) = (whole(&old), Vec::new()),
                1 => (snapshot, patches) = (whole(&new), Vec::new()),
                2 => old = recover(&snapshot, &patches).unwrap(),
                3 => old.undo(),
                _ => {}
            }
            let folded = fold(&snapshot, patches.iter().map(Vec::as_slice)).unwrap();
            assert_eq!(new.live, expected, "seed {seed}");
            assert_eq!(recover::<New>(&snapshot, &patches).unwrap().live, expected, "seed {seed}");
            for bytes in [folded, whole(&old)] {
                assert_eq!(codec::load::<New>(&bytes).unwrap(), expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn an_old_release_refuses_a_state_only_while_that_uses_a_deeper_field_or_a_wider_number() {
    let mut new = Shadowed::new(New::default());
    let snapshot = whole(&new);
    let mut patches = vec![turn(&mut new, |it| it.items.entry(1).or_default().count = 1)];
    assert_eq!(recover::<Old>(&snapshot, &patches).unwrap().live.items[&1].count, 1);

    patches.push(turn(&mut new, |it| it.items.entry(1).or_default().charm = 1));
    for refused in [recover::<Old>(&snapshot, &patches), recover(&whole(&new), &[])] {
        assert_eq!(
            refused.err().unwrap().to_string(),
            "this build's `OldItem` has no field `charm`"
        );
    }
    turn(&mut new, |it| it.items.entry(1).or_default().charm = 0);
    assert!(recover::<Old>(&whole(&new), &[]).is_ok());
    turn(&mut new, |it| it.coins = 1 << 32);
    assert!(recover::<Old>(&whole(&new), &[]).is_err());
}

#[test]
fn a_state_without_fields_carries_those_that_it_will_gain() {
    #[data]
    struct Bare;
    #[data]
    struct Grown {
        #[data(added)]
        visits: u8,
    }
    let snapshot = whole(&Shadowed::new(Bare));
    let patch = turn(&mut recover::<Grown>(&snapshot, &[]).unwrap(), |it| it.visits = 4);
    let snapshot = whole(&recover::<Bare>(&snapshot, &[patch]).unwrap());
    let snapshot = whole(&recover::<Bare>(&snapshot, &[]).unwrap());
    assert_eq!(codec::load::<Grown>(&snapshot).unwrap().visits, 4);
}

#[test]
fn a_kept_state_is_undone_to_and_is_logged_by_the_next_patch() {
    let mut state = Shadowed::new(Old::default());
    let (frozen, snapshot) = (state.freeze(), whole(&state));
    (state.live.coins, *state.live.cache) = (1, 7);
    state.keep(usize::MAX).unwrap();
    assert_eq!(*state.live.cache, 7);
    state.live.coins = 2;
    state.undo();
    assert_eq!((state.live.coins, *state.live.cache), (1, 0));

    let patch = turn(&mut state, |it| *it.cache = 7);
    assert_eq!(recover::<Old>(&snapshot, &[patch]).unwrap().live.coins, 1);
    assert_eq!((turn(&mut state, |it| *it.cache += 1), *state.live.cache), (vec![], 8));
    let mut later = Vec::new();
    frozen.write_whole(&mut later).unwrap();
    assert_eq!(later, snapshot);
}

#[test]
fn a_state_that_is_kept_and_logged_by_turns_loses_nothing_and_changes_no_snapshot() {
    let mut state = Shadowed::new(BTreeSet::<u32>::new());
    let (mut log, mut snapshots) = (Shadowed::new(BTreeSet::<u32>::new()), Vec::new());
    for step in 0..60 {
        state.live.insert(step);
        state.live.remove(&(step / 2));
        if step % 4 < 3 {
            state.keep(usize::MAX).unwrap();
        } else {
            let mut patch = Vec::new();
            state.write_patch(&mut patch, usize::MAX).unwrap();
            state.commit();
            log.apply([&patch[..]]).unwrap();
            assert_eq!(log.live, state.live);
        }
        let good = std::mem::take(&mut state.live);
        state.undo();
        assert_eq!(state.live, good);
        snapshots.extend((step % 7 == 0).then(|| (state.freeze(), whole(&state))));
    }
    for (frozen, then) in snapshots {
        let mut now = Vec::new();
        frozen.write_whole(&mut now).unwrap();
        assert_eq!(now, then);
    }
}

#[test]
fn a_conversion_never_merges_elements() {
    let convert = |list: [u8; 2]| codec::convert::<BTreeSet<u8>>(&whole(&Shadowed::new(list)));
    assert_eq!(convert([2, 1]), Ok([1, 2].into()));
    assert!(convert([1, 1]).is_err());
}

fn saved<T: Data>(value: T) -> Vec<u8> {
    whole(&Shadowed::new(value))
}

#[test]
fn a_conversion_finds_no_variant_or_field_by_its_place() {
    #[data]
    enum Rank {
        Pawn,
        Piece { file: u8 },
    }
    #[data]
    enum OldRank {
        Piece(Vec<u8>),
    }
    assert!(codec::convert::<Rank>(&saved(0_u8)).is_err());
    assert!(codec::convert::<Rank>(&saved(OldRank::Piece(vec![1]))).is_err());
    assert!(codec::convert::<OldItem>(&saved(vec![7_u8])).is_err());
    assert!(codec::convert::<OldItem>(&saved(BTreeMap::from([(0_u8, 7_u8)]))).is_err());
    assert!(codec::convert::<Rank>(&saved(Rank::Piece { file: 1 })).is_ok());
    assert_eq!(codec::read_leniently(&saved(vec![7_u8])), Ok(OldItem { count: 7 }), "a client may");
}

#[test]
fn a_text_that_has_become_an_address_is_loaded_only_if_it_keeps_its_spelling() {
    type Seen = std::collections::HashMap<std::net::IpAddr, u8>;
    let seen =
        |keys: &[&str]| saved(BTreeMap::from_iter(keys.iter().map(|it| (it.to_string(), 1))));
    let two = seen(&["::1", "0::1"]);
    for why in [
        Shadowed::<Seen>::load(&two).err(),
        Shadowed::<Seen>::load(&seen(&["0::1"])).err(),
        codec::load::<Seen>(&two).err(),
        codec::convert::<Seen>(&two).err(),
    ] {
        assert!(why.unwrap().to_string().contains("spelled another way"));
    }
    let kept = seen(&["::1", "::2", "::3", "::4", "10.0.0.1"]);
    assert_eq!(Shadowed::<Seen>::load(&kept).unwrap().live.len(), 5);
}

#[test]
fn nor_is_a_text_respelled_that_a_later_release_has_logged_in_a_patch() {
    let follows = |address: &str| {
        let (old, mut logged) = (vec!["::1".to_owned()], Vec::new());
        let new = vec!["::1".to_owned(), address.to_owned()];
        decant_data::patch::diff(&mut logged, &new, &old, usize::MAX).unwrap();
        let mut state = Shadowed::new(vec![std::net::IpAddr::from(std::net::Ipv6Addr::LOCALHOST)]);
        state.apply([&logged[..]]).is_ok()
    };
    assert_eq!(["::a", "0::A"].map(follows), [true, false]);
}
