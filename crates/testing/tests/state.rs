//! States across versions, and the mistakes that the test kit must catch.

use std::collections::{HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

use decant::{Actor, Context, Game, Handle, Inbox, Saved, message};
use decant_testing::World;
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
fn the_kit_catches_a_field_of_a_replayed_kind_that_is_not_saved() {
    thing!(
        Forgetful {
            #[serde(skip)]
            count: u64
        },
        |this| bump(&mut this.count),
        {
            const REPLAY: bool = true;
        }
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

fn since_1970() -> std::time::Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

#[test]
#[should_panic(expected = "thing/1")]
fn the_kit_catches_a_replayed_handler_that_reads_milliseconds() {
    thing!(Hasty {}, |_this| since_1970().as_millis() as u64, {
        const REPLAY: bool = true;
    });
    poked::<Hasty>(1);
}

#[test]
#[cfg(all(target_os = "linux", feature = "linux"))]
#[should_panic(expected = "thing/1 read the system's clock in \"poke\"")]
fn the_kit_catches_a_replayed_handler_that_reads_only_the_day() {
    thing!(Daily {}, |_this| since_1970().as_secs() / 86_400, {
        const REPLAY: bool = true;
    });
    poked::<Daily>(1);
}

#[test]
#[cfg(all(target_os = "linux", feature = "linux"))]
#[should_panic(expected = "thing/1 read the system's clock in \"poke\"")]
fn the_kit_catches_a_replayed_handler_that_times_itself() {
    thing!(Timed {}, |_this| Instant::now().elapsed().as_secs(), {
        const REPLAY: bool = true;
    });
    poked::<Timed>(1);
}

#[test]
fn the_kit_does_not_blame_a_replayed_handler_for_the_clock_of_the_allocator() {
    thing!(
        Hungry {},
        |_this| {
            let lists: Vec<Vec<u8>> = (0..3000).map(|size| vec![1; size * 10]).collect();
            std::hint::black_box(lists).len() as u64
        },
        {
            const REPLAY: bool = true;
        }
    );
    poked::<Hungry>(20);
}

#[test]
fn a_saved_kind_may_use_any_rust_and_runs_each_turn_once() {
    static TURNS: AtomicU64 = AtomicU64::new(0);
    thing!(Free { times: HashMap<u64, u64>, turns: HashSet<u64> }, |this| {
        let turn = TURNS.fetch_add(1, Ordering::Relaxed);
        this.times.insert(turn, (since_1970() + Instant::now().elapsed()).as_nanos() as u64);
        this.turns.insert(turn);
        *this.times.values().next().unwrap()
    });
    let world = poked::<Free>(50);
    assert_eq!(world.state(&Free::at(1)).unwrap().turns, (0..50).collect());
}

#[test]
fn a_saved_kind_loses_a_field_that_is_not_saved_at_once() {
    thing!(
        Forgetful {
            #[serde(skip)]
            count: u64
        },
        |this| bump(&mut this.count)
    );
    assert_eq!(poked::<Forgetful>(2).ask_as_actor(&Forgetful::at(1), Poke), Ok(1));
}

#[test]
#[should_panic(expected = "a thing can't be saved: it would be read again as another value")]
fn the_kit_catches_a_state_that_loads_as_another() {
    thing!(
        Leaky {
            #[serde(skip_deserializing)]
            count: u64
        },
        |this| bump(&mut this.count)
    );
    poked::<Leaky>(1);
}

#[test]
#[should_panic(expected = "a thing can't be saved: it couldn't be read again: missing field")]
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

#[test]
fn a_letter_with_a_field_of_a_newer_build_does_not_run_but_a_clients_message_does() {
    #[derive(Serialize, Deserialize)]
    struct Tip {}
    message!(Tip, "tip");

    #[derive(Serialize, Deserialize)]
    struct NewerTip {
        gems: u64,
    }
    message!(NewerTip, "tip");

    #[derive(Default, Serialize, Deserialize)]
    struct Jar(u64);

    impl Actor for Jar {
        const KIND: &str = "jar";

        fn register(inbox: &mut Inbox<Self>) {
            inbox.public::<Tip>();
        }
    }

    impl Handle<Tip> for Jar {
        fn handle(&mut self, _: Tip, _: &mut Context<Self>) {
            self.0 += 1;
        }
    }

    impl Handle<NewerTip> for Jar {
        fn handle(&mut self, _: NewerTip, _: &mut Context<Self>) {}
    }

    let mut world = World::new(Game::new(1).actor::<Jar>());
    let session = world.join(&Jar::at(1), "ann").unwrap();
    world.ask(&session, NewerTip { gems: 5 }).unwrap();
    world.allow_warnings();
    let letter = || world.ask_as_actor(&Jar::at(1), NewerTip { gems: 5 });
    assert!(catch_unwind(AssertUnwindSafe(letter)).is_err(), "it gets no answer");
    let why = &world.parked(&Jar::at(1))[0].why;
    assert!(why.contains("`gems`"), "{why}");
    assert_eq!(world.state(&Jar::at(1)).unwrap().0, 1);
}

#[test]
fn a_higher_version_alone_drops_no_field_of_a_state() {
    thing!(
        Renamed {
            #[serde(default)]
            bucks: u64
        },
        |this| this.bucks,
        {
            const VERSION: u32 = 2;
        }
    );
    let mut world = poked::<Dollars>(3);
    let refusal = world.move_to(Game::new(2).actor::<Renamed>()).unwrap_err();
    assert!(refusal.contains("`dollars`") && refusal.contains("`Actor::migrate`"), "{refusal}");

    thing!(
        Aliased {
            #[serde(alias = "dollars")]
            bucks: u64,
            #[serde(default)]
            gems: u64
        },
        |this| this.bucks,
        {
            const VERSION: u32 = 2;
        }
    );
    world.move_to(Game::new(2).actor::<Aliased>()).unwrap();
    assert_eq!(world.ask_as_actor(&Aliased::at(1), Poke), Ok(3));

    thing!(Gemless { bucks: u64 }, |this| this.bucks, {
        const VERSION: u32 = 3;

        fn migrate(saved: Saved) -> Result<Self, String> {
            saved.decode()
        }
    });
    world.move_to(Game::new(3).actor::<Gemless>()).unwrap();
    assert_eq!(world.ask_as_actor(&Gemless::at(1), Poke), Ok(3));
}
