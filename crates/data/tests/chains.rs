//! Whatever chain can be saved can be loaded, wherever its links have their bulk.

use std::{collections::BTreeMap, thread};

use decant_data::{Data, Shadowed, codec, data};

type Board = [[(u64, u64); 32]; 32];

fn the_longest_comes_back<T: Data + Default>(lengthen: fn(T) -> T) {
    let test = move || {
        let (mut chain, mut longest) = (T::default(), Vec::new());
        loop {
            let mut bytes = Vec::new();
            chain = (0..20).fold(chain, |it, _| lengthen(it));
            match codec::save(&mut bytes, &chain, usize::MAX) {
                Ok(()) => longest = bytes,
                Err(why) => break assert!(why.to_string().contains("too much stack"), "{why}"),
            }
        }
        Shadowed::<T>::load(&longest).unwrap();
    };
    thread::Builder::new().stack_size(codec::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn a_link_may_be_a_tuple() {
    #[data]
    #[derive(Default)]
    struct History {
        earlier: Option<Box<(Board, History)>>,
    }
    the_longest_comes_back(|it| History { earlier: Some(Box::new((Board::default(), it))) });
}

#[test]
fn a_chain_that_was_stored_too_long_for_the_stack_fails_to_load() {
    #[data]
    #[derive(Default)]
    struct History(Option<Box<(Option<[Board; 2]>, History)>>);
    let test = || {
        let load = |links| {
            let bytes = [[0x92, 0xc0].repeat(links), vec![0xc0]].concat();
            Shadowed::<History>::load(&bytes).err()
        };
        let why = (0..2000).step_by(5).find_map(load).expect("no stack holds so many");
        assert!(why.to_string().contains("too much stack"), "{why}");
    };
    thread::Builder::new().stack_size(codec::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
#[should_panic(expected = "too much stack")]
fn known_issue_a_chain_that_an_earlier_version_has_stored_loads_however_long_it_is() {
    #[data]
    #[derive(Default)]
    struct History(Option<Box<(Option<[Board; 2]>, History)>>);
    let bytes = [[0x92, 0xc0].repeat(2000), vec![0xc0]].concat();
    let load = move || Shadowed::<History>::load(&bytes).map(drop);
    let loader = thread::Builder::new().stack_size(codec::STACK_BYTES).spawn(load).unwrap();
    loader.join().unwrap().unwrap();
}

#[test]
fn a_link_may_have_a_large_key() {
    #[data]
    #[derive(Default)]
    struct Openings(BTreeMap<Board, Openings>);
    the_longest_comes_back(|it| Openings([(Board::default(), it)].into()));
}

#[test]
fn a_link_may_have_a_large_box() {
    #[data]
    #[derive(Default)]
    struct History {
        board: Box<Board>,
        earlier: Option<Box<History>>,
    }
    the_longest_comes_back(|it| History { board: Box::default(), earlier: Some(Box::new(it)) });
}
