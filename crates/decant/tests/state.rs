//! States across versions, and the mistakes that the test kit must catch.

use std::sync::atomic::{AtomicU64, Ordering};

use decant::testing::World;
use decant::{Actor, Context, Game, Handle, Inbox, Saved, message};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Poke;
message!(Poke, "poke" => u64);

/// An actor of the kind `thing` with one handler.
macro_rules! thing {
    ($name:ident { $($fields:tt)* }, |$this:ident| $handler:expr $(, { $($more:tt)* })?) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $name { $($fields)* }

        impl Actor for $name {
            const KIND: &str = "thing";

            fn register(inbox: &mut Inbox<Self>) {
                inbox.public::<Poke>();
            }

            $($($more)*)?
        }

        impl Handle<Poke> for $name {
            fn handle(&mut self, _: Poke, _: &mut Context<Self>) -> u64 {
                let $this = self;
                $handler
            }
        }
    };
}

fn poked<A: Handle<Poke>>(times: usize) -> World {
    let mut world = World::new(Game::new(A::VERSION).actor::<A>());
    for _ in 0..times {
        world.ask_as_actor(&A::at(1), Poke).unwrap();
    }
    world
}

fn bump(count: &mut u64) -> u64 {
    *count += 1;
    *count
}

thing!(Dollars { dollars: u64 }, |this| bump(&mut this.dollars));

thing!(Cents { cents: u64 }, |this| this.cents, {
    const VERSION: u32 = 2;

    fn migrate(saved: Saved) -> Result<Self, String> {
        let old: Dollars = saved.decode()?;
        assert!(old.dollars < 5, "too rich");
        Ok(Self { cents: old.dollars * 100 })
    }
});

#[test]
fn an_old_state_is_migrated_once_and_a_newer_one_is_refused() {
    let mut world = poked::<Dollars>(3);
    for _ in 0..2 {
        world.move_to(Game::new(2).actor::<Cents>()).unwrap();
        assert_eq!(world.ask_as_actor(&Cents::at(1), Poke), Ok(300));
    }
    let refusal = world.move_to(Game::new(1).actor::<Dollars>()).unwrap_err();
    assert!(refusal.contains("at version 2") && refusal.contains("upgrade"), "{refusal}");
}

#[test]
fn a_migration_that_panics_stops_the_move_and_says_why() {
    let mut world = poked::<Dollars>(5);
    assert!(world.move_to(Game::new(2).actor::<Cents>()).unwrap_err().contains("too rich"));
    assert_eq!(world.ask_as_actor(&Dollars::at(1), Poke), Ok(6));
}

#[test]
#[should_panic(expected = "raise the version in `Game::new`")]
fn a_state_cannot_be_newer_than_its_game() {
    let _ = Game::new(1).actor::<Cents>();
}

#[test]
#[should_panic(expected = "two kinds of actor are named \"thing\"")]
fn a_kind_cannot_be_added_twice() {
    let _ = Game::new(2).actor::<Dollars>().actor::<Cents>();
}

#[test]
#[should_panic(expected = "thing/1 did something else when \"poke\" was replayed")]
fn the_kit_catches_a_field_that_is_not_saved() {
    thing!(
        Forgetful {
            #[serde(skip)]
            count: u64
        },
        |this| bump(&mut this.count)
    );
    poked::<Forgetful>(2);
}

#[test]
#[should_panic(expected = "thing/1 reached another state when \"poke\" was replayed")]
fn the_kit_catches_a_handler_that_looks_outside_even_if_it_sends_nothing_of_it() {
    static OUTSIDE: AtomicU64 = AtomicU64::new(0);
    thing!(
        Nosy { seen: u64 },
        |this| {
            this.seen = OUTSIDE.fetch_add(1, Ordering::Relaxed);
            0
        },
        {
            const REPLAY: bool = true;
        }
    );
    poked::<Nosy>(1);
}

#[test]
fn the_kit_lets_a_saved_kind_look_outside() {
    static OUTSIDE: AtomicU64 = AtomicU64::new(0);
    thing!(Nosy { seen: u64 }, |this| {
        this.seen = OUTSIDE.fetch_add(1, Ordering::Relaxed);
        this.seen
    });
    poked::<Nosy>(3);
}

#[test]
#[should_panic(expected = "thing/1 couldn't move")]
fn the_kit_catches_a_state_that_saves_but_does_not_load() {
    thing!(
        Lopsided {
            #[serde(skip_serializing_if = "is_one")]
            count: u64
        },
        |this| bump(&mut this.count)
    );
    fn is_one(count: &u64) -> bool {
        *count == 1
    }
    poked::<Lopsided>(1);
}
