//! States across versions.

use std::collections::{HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

use decant::{Actor, Context, Game, Handle, Inbox, Local, Saved, data, message};
use decant_testing::World;

#[data]
struct Poke;
message!(Poke, "poke" => u64);

/// An actor of the kind `thing` with one handler.
macro_rules! thing {
    ($(#[$option:meta])? $name:ident { $($fields:tt)* }, |$this:ident| $handler:expr $(, { $($more:tt)* })?) => {
        #[data]
        $(#[$option])?
        #[derive(Default)]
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

fn since_1970() -> std::time::Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

#[test]
fn a_kind_may_use_any_rust_and_runs_each_turn_once() {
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
fn a_field_that_is_not_saved_is_lost_at_once() {
    thing!(Forgetful { count: Local<u64> }, |this| bump(&mut this.count));
    assert_eq!(poked::<Forgetful>(2).ask_as_actor(&Forgetful::at(1), Poke), Ok(1));
}

#[test]
fn a_field_that_a_release_has_added_outlasts_its_rollback() {
    thing!(
        Richer {
            dollars: u64,
            #[data(added)]
            gems: u64
        },
        |this| 100 * this.dollars + bump(&mut this.gems)
    );
    let mut world = poked::<Dollars>(1);
    for dollars in 1..3 {
        world.move_to(Game::new(2).actor::<Richer>()).unwrap();
        assert_eq!(world.ask_as_actor(&Richer::at(1), Poke), Ok(101 * dollars));
        world.move_to(Game::new(1).actor::<Dollars>()).unwrap();
        assert_eq!(world.ask_as_actor(&Dollars::at(1), Poke), Ok(dollars + 1));
        world.crash();
    }
}

#[test]
fn a_letter_with_a_field_of_a_newer_build_does_not_run_but_a_clients_message_does() {
    #[data]
    struct Tip {}
    message!(Tip, "tip");

    #[data]
    struct NewerTip {
        gems: u64,
    }
    message!(NewerTip, "tip");

    #[data]
    #[derive(Default)]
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
            #[data(added)]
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
            #[data(name = "dollars")]
            bucks: u64,
            #[data(added)]
            gems: u64
        },
        |this| this.bucks,
        {
            const VERSION: u32 = 2;
        }
    );
    world.move_to(Game::new(2).actor::<Aliased>()).unwrap();
    assert_eq!(world.ask_as_actor(&Aliased::at(1), Poke), Ok(3));

    thing!(
        #[data(retired = "gems")]
        Gemless { dollars: u64 },
        |this| this.dollars,
        {
            const VERSION: u32 = 3;

            fn migrate(saved: Saved) -> Result<Self, String> {
                saved.decode()
            }
        }
    );
    world.move_to(Game::new(3).actor::<Gemless>()).unwrap();
    assert_eq!(world.ask_as_actor(&Gemless::at(1), Poke), Ok(3));
}

/// No world admits this change any more, so this one has no world.
#[test]
fn a_default_migration_that_milder_rules_have_admitted_changes_no_sign() {
    use decant::internals::{App, data::codec, data::header::header};
    use decant_schema::{History, Record};

    thing!(Signed { gold: i128 }, |_this| 0);
    thing!(Unsigned { gold: u128 }, |_this| 0, {
        const VERSION: u32 = 2;
    });
    let (app, mut history) = (App::from(Game::new(2).actor::<Unsigned>()), History::default());
    for schema in [&Game::new(1).actor::<Signed>().schema(), &app.schema] {
        let parts = schema.parts().map(|(part, shape)| (part.clone(), shape.clone())).collect();
        history.push(Record { game_version: 1, exact: true, parts });
    }
    app.schema.risky_states.learn(&history, &app.schema);
    let loads = |gold| {
        let mut state = header(1, true).to_vec();
        codec::save(&mut state, &Signed { gold }, usize::MAX).unwrap();
        app.game.load(&"thing/1".parse().unwrap(), &state).is_ok()
    };
    assert_eq!([5, -5].map(loads), [true, false]);
}

#[test]
fn a_games_own_migration_may_round_a_float() {
    thing!(Fine { speed: f64 }, |this| {
        this.speed = 0.1;
        0
    });
    thing!(Coarse { speed: f32 }, |this| (this.speed == 0.1).into(), {
        const VERSION: u32 = 2;

        fn migrate(saved: Saved) -> Result<Self, String> {
            saved.decode()
        }
    });
    let mut world = poked::<Fine>(1);
    world.move_to(Game::new(2).actor::<Coarse>()).unwrap();
    assert_eq!(world.ask_as_actor(&Coarse::at(1), Poke), Ok(1));
}

#[test]
fn a_games_own_migration_may_drop_a_field_that_was_not_added() {
    thing!(Penniless {}, |_this| 7, {
        const VERSION: u32 = 2;

        fn migrate(saved: Saved) -> Result<Self, String> {
            saved.decode()
        }
    });
    let mut world = poked::<Dollars>(3);
    world.move_to(Game::new(2).actor::<Penniless>()).unwrap();
    assert_eq!(world.ask_as_actor(&Penniless::at(1), Poke), Ok(7));
}
