//! No release drops or changes, unasked, what another build has acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use decant::{Actor, Code, Context, Game, Handle, Inbox, message};
use decant_testing::{Session, World};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Default, Serialize, Deserialize)]
struct Hero<const GEMS: bool> {
    gold: u32,
    gems: u32,
}

#[derive(Serialize, Deserialize)]
struct Promise;
message!(Promise, "promise");

#[derive(Serialize, Deserialize)]
struct Plain {
    gold: u32,
}
message!(Plain, "gift");

#[derive(Serialize, Deserialize)]
struct Rich {
    gold: u32,
    #[serde(default)]
    gems: u32,
}
message!(Rich, "gift");

impl<const GEMS: bool> Actor for Hero<GEMS> {
    const KIND: &str = "hero";

    fn register(inbox: &mut Inbox<Self>) {
        if GEMS { inbox.internal::<Rich>() } else { inbox.internal::<Plain>() }.public::<Promise>();
    }
}

impl<const GEMS: bool> Handle<Promise> for Hero<GEMS> {
    fn handle(&mut self, _: Promise, cx: &mut Context<Self>) {
        cx.after(HOUR, Rich { gold: 1, gems: 2 });
    }
}

impl<const GEMS: bool> Handle<Plain> for Hero<GEMS> {
    fn handle(&mut self, gift: Plain, _: &mut Context<Self>) {
        self.gold += gift.gold;
    }
}

impl<const GEMS: bool> Handle<Rich> for Hero<GEMS> {
    fn handle(&mut self, gift: Rich, _: &mut Context<Self>) {
        (self.gold, self.gems) = (self.gold + gift.gold, self.gems + gift.gems);
    }
}

/// Version 2 sets a timer with gems, which comes due under `next`.
fn due_under(next: Game) -> World {
    let mut world = World::new(Game::new(2).actor::<Hero<true>>());
    world.allow_warnings();
    world.ask_as_actor(&Hero::<true>::at(1), Promise).unwrap();
    world.move_to(next).unwrap();
    world.advance(HOUR);
    world
}

fn wealth(world: &World) -> (u32, u32) {
    world.state(&Hero::<true>::at(1)).map(|it| (it.gold, it.gems)).unwrap()
}

#[test]
fn a_timer_waits_for_a_build_that_has_its_fields() {
    let mut world = due_under(Game::new(3).actor::<Hero<false>>());
    assert_eq!((wealth(&world), world.parked(&Hero::<true>::at(1)).len()), ((0, 0), 1));
    world.move_to(Game::new(4).actor::<Hero<true>>()).unwrap();
    assert_eq!(wealth(&world), (1, 2));
}

#[test]
fn a_timer_runs_without_a_field_that_is_retired() {
    let world = due_under(Game::new(3).actor::<Hero<false>>().retired::<Plain>("gems"));
    assert_eq!(wealth(&world), (1, 0));
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Item {
    Sword { level: u8 },
    Shield { armor: u8 },
}

#[derive(Serialize, Deserialize)]
struct Loot<I>(Vec<I>);

impl<I: Serialize + DeserializeOwned + 'static> decant::Message for Loot<I> {
    const NAME: &str = "loot";
    type Reply = ();
}

/// How many items of a timer arrive at a build that reads them as this type.
macro_rules! items_that_arrive_as {
    ($new:ty) => {{
        #[derive(Default, Serialize, Deserialize)]
        struct Squire<const NEW: bool>(usize);

        impl<const NEW: bool> Actor for Squire<NEW> {
            const KIND: &str = "squire";

            fn register(inbox: &mut Inbox<Self>) {
                if NEW { inbox.internal::<Loot<$new>>() } else { inbox.internal::<Loot<Item>>() }
                    .public::<Promise>();
            }
        }

        impl<const NEW: bool> Handle<Promise> for Squire<NEW> {
            fn handle(&mut self, _: Promise, cx: &mut Context<Self>) {
                let shield = |armor| Item::Shield { armor };
                cx.after(HOUR, Loot(vec![shield(0), shield(1), Item::Sword { level: 0 }]));
            }
        }

        impl<const NEW: bool, I> Handle<Loot<I>> for Squire<NEW>
        where
            Loot<I>: decant::Message<Reply = ()>,
        {
            fn handle(&mut self, loot: Loot<I>, _: &mut Context<Self>) {
                self.0 += loot.0.len();
            }
        }

        let mut world = World::new(Game::new(2).actor::<Squire<false>>());
        world.allow_warnings();
        world.ask_as_actor(&Squire::<false>::at(1), Promise).unwrap();
        world.move_to(Game::new(3).actor::<Squire<true>>()).unwrap();
        world.advance(HOUR);
        world.state(&Squire::<true>::at(1)).unwrap().0
    }};
}

#[test]
fn a_timer_waits_if_a_field_has_changed_its_variant_and_runs_if_it_has_an_alias() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Moved {
        Sword {},
        Shield {
            armor: u8,
            #[serde(default)]
            level: u8,
        },
    }
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Renamed {
        Sword {
            #[serde(alias = "level")]
            rank: u8,
        },
        Shield {
            armor: u8,
        },
    }
    assert_eq!((items_that_arrive_as!(Moved), items_that_arrive_as!(Renamed)), (0, 3));
}

#[test]
#[should_panic(expected = "before retiring `gems`")]
fn a_field_cannot_be_retired_from_a_type_that_nobody_reads() {
    let _ = Game::new(3).retired::<Plain>("gems");
}

#[derive(Default, Serialize, Deserialize)]
struct Score<const WORTH: u32>(u32);

impl<const WORTH: u32> Actor for Score<WORTH> {
    const KIND: &str = "score";
    const REPLAY: bool = true;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Promise>();
    }
}

impl<const WORTH: u32> Handle<Promise> for Score<WORTH> {
    fn handle(&mut self, _: Promise, _: &mut Context<Self>) {
        self.0 += WORTH;
    }
}

#[test]
fn a_changed_handler_replays_no_turn_though_the_version_was_not_raised() {
    let mut world = World::new(Game::new(1).actor::<Score<1>>());
    let ann = world.join(&Score::<1>::at(1), "ann").unwrap();
    (0..5).for_each(|_| world.ask(&ann, Promise).unwrap());
    world.move_to(Game::new(1).actor::<Score<2>>()).unwrap();
    assert_eq!(world.state(&Score::<2>::at(1)).unwrap().0, 5);
}

/// It stands for a setting in a node's environment, which is no part of its build. Each test has its own.
static BONUS: [AtomicU32; 5] = [const { AtomicU32::new(1) }; 5];

#[derive(Default, Serialize, Deserialize)]
struct Flagged<const TEST: usize>(u32, String);

/// Gives the state this many bytes besides its score.
#[derive(Serialize, Deserialize)]
struct Pad(usize);
message!(Pad, "pad");

impl<const TEST: usize> Actor for Flagged<TEST> {
    const KIND: &str = "flagged";
    const REPLAY: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Promise>().public::<Pad>();
    }
}

impl<const TEST: usize> Handle<Promise> for Flagged<TEST> {
    fn handle(&mut self, _: Promise, _: &mut Context<Self>) {
        self.0 += BONUS[TEST].load(Ordering::Relaxed);
    }
}

impl<const TEST: usize> Handle<Pad> for Flagged<TEST> {
    fn handle(&mut self, Pad(bytes): Pad, _: &mut Context<Self>) {
        self.1 = "x".repeat(bytes);
    }
}

/// Scores a point, and then makes the next one worth two.
fn score_before_a_change<const TEST: usize>(padding: usize) -> (World, Session<Flagged<TEST>>) {
    let mut world = World::new(Game::new(1).actor::<Flagged<TEST>>());
    let ann = world.join(&Flagged::<TEST>::at(1), "ann").unwrap();
    world.ask(&ann, Pad(padding)).unwrap();
    world.ask(&ann, Promise).unwrap();
    BONUS[TEST].store(2, Ordering::Relaxed);
    (world, ann)
}

fn change_a_setting<const TEST: usize>(padding: usize, leave: fn(&mut World, Game)) {
    let (mut world, _) = score_before_a_change::<TEST>(padding);
    leave(&mut world, Game::new(1).actor::<Flagged<TEST>>());
    let score = world.state(&Flagged::<TEST>::at(1)).unwrap().0;
    assert_eq!(score, 1, "the replay changed an acknowledged score");
}

#[test]
fn a_handler_that_reads_a_setting_keeps_the_past_of_a_small_state_through_a_move() {
    change_a_setting::<0>(0, |world, game| world.move_to(game).unwrap());
}

#[test]
fn a_handler_that_reads_a_setting_keeps_the_past_of_a_small_state_through_a_crash() {
    change_a_setting::<1>(60_000, |world, _| world.crash());
}

#[test]
fn a_handler_that_reads_a_setting_keeps_the_past_of_a_large_state_through_a_move() {
    change_a_setting::<2>(70_000, |world, game| {
        // The first attempt is called off, and the second sends the state.
        world.allow_warnings();
        world.move_to(game).unwrap();
    });
}

#[test]
fn a_large_state_that_a_crash_has_replayed_under_another_setting_is_never_served() {
    let (mut world, ann) = score_before_a_change::<3>(70_000);
    world.allow_warnings();
    world.crash();
    let why = world.ask(&ann, Promise).unwrap_err();
    assert!(why.code == Code::Halted && why.reason.contains("another state"), "{why}");
}

#[test]
fn a_replay_that_changes_only_the_order_of_a_list_is_never_served() {
    static IS_REVERSED: AtomicBool = AtomicBool::new(false);

    #[derive(Default, Serialize, Deserialize)]
    struct Queue(Vec<u8>);

    impl Actor for Queue {
        const KIND: &str = "queue";
        const REPLAY: bool = true;
        const REPLAY_FROM_BYTES: usize = 0;

        fn register(inbox: &mut Inbox<Self>) {
            inbox.public::<Promise>();
        }
    }

    impl Handle<Promise> for Queue {
        fn handle(&mut self, _: Promise, _: &mut Context<Self>) {
            self.0.extend(if IS_REVERSED.load(Ordering::Relaxed) { [2, 1] } else { [1, 2] });
        }
    }

    let mut world = World::new(Game::new(1).actor::<Queue>());
    world.allow_warnings();
    let ann = world.join(&Queue::at(1), "ann").unwrap();
    world.ask(&ann, Promise).unwrap();
    IS_REVERSED.store(true, Ordering::Relaxed);
    world.crash();
    assert_eq!(world.ask(&ann, Promise).unwrap_err().code, Code::Halted);
}

#[test]
fn a_large_state_is_replayed_after_a_crash_if_the_setting_is_the_same() {
    change_a_setting::<4>(70_000, |world, _| {
        BONUS[4].store(1, Ordering::Relaxed);
        world.crash();
    });
}

/// Another number each time, as a clock or a new id would be.
fn ticket() -> u32 {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

/// A pass draws a ticket when a release reads it that has those. It is real-time if it isn't replayed.
#[derive(Default, Serialize, Deserialize)]
struct Pass<T, const VERSION: u32, const REPLAY: bool>(T);

/// No shape shows what it holds.
#[derive(Default, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Seat<T> {
    #[default]
    Free,
    Taken(T),
}

#[derive(Default, Serialize, Deserialize)]
struct Unnumbered {}

#[derive(Default, Serialize, Deserialize)]
struct Numbered {
    #[serde(default = "ticket")]
    ticket: u32,
}

trait Holder: Default + Serialize + DeserializeOwned + Send + 'static {}
impl Holder for Unnumbered {}
impl Holder for Numbered {}

#[derive(Serialize, Deserialize)]
struct Enter(bool);
message!(Enter, "enter");

impl<T: Holder, const VERSION: u32, const REPLAY: bool> Actor for Pass<Seat<T>, VERSION, REPLAY> {
    const KIND: &str = "pass";
    const VERSION: u32 = VERSION;
    const REPLAY: bool = REPLAY;
    const REPLAY_FROM_BYTES: usize = 0;
    const REAL_TIME: bool = !REPLAY;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Enter>();
    }
}

impl<T: Holder, const V: u32, const R: bool> Handle<Enter> for Pass<Seat<T>, V, R> {
    fn handle(&mut self, Enter(is_well): Enter, _: &mut Context<Self>) {
        assert!(is_well, "as ordered");
        if let Seat::Free = self.0 {
            self.0 = Seat::Taken(T::default());
        }
    }
}

/// Demands that the ticket which an acknowledged turn has seen outlasts a panic, a move and a crash.
fn number_a_pass<const VERSION: u32, const REPLAY: bool>() {
    let mut world = World::new(Game::new(1).actor::<Pass<Seat<Unnumbered>, 1, REPLAY>>());
    world.allow_warnings();
    world.ask_as_actor(&Pass::<Seat<Unnumbered>, 1, REPLAY>::at(1), Enter(true)).unwrap();
    let game = Game::new(2).actor::<Pass<Seat<Numbered>, VERSION, REPLAY>>();
    world.move_to(game.clone()).unwrap();
    let pass = Pass::<Seat<Numbered>, VERSION, REPLAY>::at(1);
    let ticket = |world: &World| match world.state(&pass).unwrap().0 {
        Seat::Taken(it) => it.ticket,
        Seat::Free => panic!("the seat is lost"),
    };
    world.ask_as_actor(&pass, Enter(false)).unwrap_err();
    let ann = world.join(&pass, "ann").unwrap();
    world.ask(&ann, Enter(true)).unwrap();
    let first = ticket(&world);
    world.ask(&ann, Enter(false)).unwrap_err();
    assert_eq!(ticket(&world), first);
    world.crash();
    assert_eq!(ticket(&world), first);
    world.move_to(game).unwrap();
    assert_eq!(ticket(&world), first);
}

#[test]
fn no_turn_is_replayed_on_a_state_that_is_migrated_anew() {
    number_a_pass::<2, true>();
    number_a_pass::<2, false>();
}

#[test]
fn no_turn_is_replayed_on_a_default_that_is_made_anew_under_one_version() {
    number_a_pass::<1, true>();
}

/// A name that is the same in capitals, if `FOLDS`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String")]
struct Name<const FOLDS: bool>(String);

impl<const FOLDS: bool> From<String> for Name<FOLDS> {
    fn from(name: String) -> Self {
        Self(if FOLDS { name.to_lowercase() } else { name })
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Guild<const FOLDS: bool, const VERSION: u32>(BTreeMap<Name<FOLDS>, u32>);

impl<const FOLDS: bool, const VERSION: u32> Actor for Guild<FOLDS, VERSION> {
    const KIND: &str = "guild";
    const VERSION: u32 = VERSION;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Promise>();
    }
}

impl<const FOLDS: bool, const VERSION: u32> Handle<Promise> for Guild<FOLDS, VERSION> {
    fn handle(&mut self, _: Promise, _: &mut Context<Self>) {
        self.0.extend(["Ann", "ann"].map(|name| (name.to_string().into(), 100)));
    }
}

/// Demands that a release which takes two names for one either keeps both members or is refused.
fn fold_the_names_of_a_guild<const VERSION: u32>() {
    let mut world = World::new(Game::new(1).actor::<Guild<false, 1>>());
    world.allow_warnings();
    world.ask_as_actor(&Guild::<false, 1>::at(1), Promise).unwrap();
    match world.move_to(Game::new(2).actor::<Guild<true, VERSION>>()) {
        Ok(()) => panic!("the release was let through, and has merged two members"),
        Err(why) => assert!(why.to_string().contains("drop or merge"), "{why}"),
    }
}

#[test]
fn a_higher_version_alone_merges_no_entries_of_a_state() {
    fold_the_names_of_a_guild::<2>();
}

#[test]
fn keys_that_have_become_equal_are_not_merged_under_one_version() {
    fold_the_names_of_a_guild::<1>();
}

/// To a shape it is a list, and it reads equal elements as one if `MERGES`.
#[derive(Default, Serialize, Deserialize)]
#[serde(from = "Vec<u8>")]
struct Potions<const MERGES: bool>(Vec<u8>);

impl<const MERGES: bool> From<Vec<u8>> for Potions<MERGES> {
    fn from(all: Vec<u8>) -> Self {
        Self(if MERGES { BTreeSet::from_iter(all).into_iter().collect() } else { all })
    }
}

impl<const MERGES: bool> Actor for Potions<MERGES> {
    const KIND: &str = "potions";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Promise>();
    }
}

impl<const MERGES: bool> Handle<Promise> for Potions<MERGES> {
    fn handle(&mut self, _: Promise, _: &mut Context<Self>) {
        self.0.extend([7, 7]);
    }
}

#[test]
fn a_list_is_not_merged_by_a_set_of_any_name() {
    let mut world = World::new(Game::new(1).actor::<Potions<false>>());
    world.allow_warnings();
    world.ask_as_actor(&Potions::<false>::at(1), Promise).unwrap();
    let why = world.move_to(Game::new(1).actor::<Potions<true>>()).expect_err("a potion is gone");
    assert!(why.contains("drop or merge"), "{why}");
}
