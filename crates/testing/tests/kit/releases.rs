//! No release drops or changes, unasked, what another build has acknowledged.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use decant::{Actor, Context, Create, Data, Game, Handle, HasView, Inbox, Saved, data, message};
use decant_testing::{Session, World};

const HOUR: Duration = Duration::from_secs(3600);

/// The gifts that a build reads.
const PLAIN: u8 = 0;
const RICH: u8 = 1;
const RETIRED: u8 = 2;

#[data]
#[derive(Default)]
struct Hero<const GIFT: u8> {
    gold: u32,
    gems: u32,
}

#[data]
struct Promise;
message!(Promise, "promise");

#[data]
struct Plain {
    gold: u32,
}
message!(Plain, "gift");

#[data]
struct Rich {
    gold: u32,
    #[data(added)]
    gems: u32,
}
message!(Rich, "gift");

#[data(retired = "gems")]
struct Gemless {
    gold: u32,
}
message!(Gemless, "gift");

impl<const GIFT: u8> Handle<Gemless> for Hero<GIFT> {
    fn handle(&mut self, gift: Gemless, _: &mut Context<Self>) {
        self.gold += gift.gold;
    }
}

impl<const GIFT: u8> Actor for Hero<GIFT> {
    const KIND: &str = "hero";

    fn register(inbox: &mut Inbox<Self>) {
        match GIFT {
            PLAIN => inbox.internal::<Plain>(),
            RICH => inbox.internal::<Rich>(),
            _ => inbox.internal::<Gemless>(),
        }
        .public::<Promise>();
    }
}

impl<const GIFT: u8> Handle<Promise> for Hero<GIFT> {
    fn handle(&mut self, _: Promise, cx: &mut Context<Self>) {
        cx.after(HOUR, Rich { gold: 1, gems: 2 });
    }
}

impl<const GIFT: u8> Handle<Plain> for Hero<GIFT> {
    fn handle(&mut self, gift: Plain, _: &mut Context<Self>) {
        self.gold += gift.gold;
    }
}

impl<const GIFT: u8> Handle<Rich> for Hero<GIFT> {
    fn handle(&mut self, gift: Rich, _: &mut Context<Self>) {
        (self.gold, self.gems) = (self.gold + gift.gold, self.gems + gift.gems);
    }
}

/// Version 2 sets a timer with gems, which comes due under `next`.
fn due_under(next: Game) -> World {
    let mut world = World::new(Game::new(1).actor::<Hero<PLAIN>>());
    world.move_to(Game::new(2).actor::<Hero<RICH>>()).unwrap();
    world.allow_warnings();
    world.ask_as_actor(&Hero::<RICH>::at(1), Promise).unwrap();
    world.move_to(next).unwrap();
    world.advance(HOUR);
    world
}

fn wealth(world: &World) -> (u32, u32) {
    world.state(&Hero::<RICH>::at(1)).map(|it| (it.gold, it.gems)).unwrap()
}

#[test]
fn a_timer_waits_for_a_build_that_has_its_fields() {
    let mut world = due_under(Game::new(1).actor::<Hero<PLAIN>>());
    assert_eq!((wealth(&world), world.parked(&Hero::<RICH>::at(1)).len()), ((0, 0), 1));
    world.move_to(Game::new(4).actor::<Hero<RICH>>()).unwrap();
    assert_eq!(wealth(&world), (1, 2));
}

#[test]
fn a_timer_runs_without_a_field_that_is_retired() {
    let world = due_under(Game::new(3).actor::<Hero<RETIRED>>());
    assert_eq!(wealth(&world), (1, 0));
}

#[data]
#[derive(Default)]
struct Score<const WORTH: u32>(u32);

impl<const WORTH: u32> Actor for Score<WORTH> {
    const KIND: &str = "score";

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
fn a_changed_handler_changes_no_past_turn_though_the_version_was_not_raised() {
    let mut world = World::new(Game::new(1).actor::<Score<1>>());
    let ann = world.join(&Score::<1>::at(1), "ann").unwrap();
    (0..5).for_each(|_| world.ask(&ann, Promise).unwrap());
    world.move_to(Game::new(1).actor::<Score<2>>()).unwrap();
    assert_eq!(world.state(&Score::<2>::at(1)).unwrap().0, 5);
}

/// It stands for a setting in a node's environment, which is no part of its build. Each test has its own.
static BONUS: [AtomicU32; 4] = [const { AtomicU32::new(1) }; 4];

#[data]
#[derive(Default)]
struct Flagged<const TEST: usize>(u32, String);

/// Gives the state this many bytes besides its score.
#[data]
struct Pad(usize);
message!(Pad, "pad");

impl<const TEST: usize> Actor for Flagged<TEST> {
    const KIND: &str = "flagged";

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
    assert_eq!(score, 1, "an acknowledged score has changed");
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
    change_a_setting::<2>(70_000, |world, game| world.move_to(game).unwrap());
}

#[test]
fn a_handler_that_reads_a_setting_keeps_the_past_of_a_large_state_through_a_crash() {
    change_a_setting::<3>(70_000, |world, _| world.crash());
}

/// Another number each time, as a clock or a new id would be.
fn ticket() -> u32 {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

/// A pass draws a ticket when it is migrated.
#[data]
#[derive(Default)]
struct Pass<const VERSION: u32, const REAL_TIME: bool>(u32);

#[data]
struct Enter(bool);
message!(Enter, "enter");

impl<const VERSION: u32, const REAL_TIME: bool> Actor for Pass<VERSION, REAL_TIME> {
    const KIND: &str = "pass";
    const VERSION: u32 = VERSION;
    const REAL_TIME: bool = REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Enter>().view();
    }

    fn migrate(_: Saved) -> Result<Self, String> {
        Ok(Self(ticket()))
    }
}

impl<const V: u32, const R: bool> Handle<Enter> for Pass<V, R> {
    fn handle(&mut self, Enter(is_well): Enter, _: &mut Context<Self>) {
        assert!(is_well, "as ordered");
    }
}

impl<const V: u32, const R: bool> HasView for Pass<V, R> {
    type Group = ();
    type View = u32;

    fn group(&self, _: decant::SessionId, _: &decant::Client) {}

    fn view(&self, (): &()) -> u32 {
        self.0
    }
}

fn show_a_pass<const REAL_TIME: bool>() {
    let mut world = World::new(Game::new(1).actor::<Pass<1, REAL_TIME>>());
    let ann = world.join(&Pass::<1, REAL_TIME>::at(1), "ann").unwrap();
    world.view(&ann).unwrap();
    let [first, second] = [(); 2].map(|()| {
        world.move_to(Game::new(2).actor::<Pass<2, REAL_TIME>>()).unwrap();
        world.advance(Duration::from_secs(2));
        world.view(&ann).unwrap()
    });
    assert_eq!(first, second);
}

#[test]
fn a_state_that_a_view_has_shown_is_never_migrated_anew() {
    show_a_pass::<true>();
    show_a_pass::<false>();
}

/// Demands that the ticket which an acknowledged turn has seen outlasts a panic, a move and a crash.
fn number_a_pass<const REAL_TIME: bool>() {
    let mut world = World::new(Game::new(1).actor::<Pass<1, REAL_TIME>>());
    world.allow_warnings();
    world.ask_as_actor(&Pass::<1, REAL_TIME>::at(1), Enter(true)).unwrap();
    let game = Game::new(2).actor::<Pass<2, REAL_TIME>>();
    world.move_to(game.clone()).unwrap();
    let pass = Pass::<2, REAL_TIME>::at(1);
    let ticket = |world: &World| world.state(&pass).unwrap().0;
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
fn a_state_that_a_turn_has_seen_is_never_migrated_anew() {
    number_a_pass::<true>();
    number_a_pass::<false>();
}

#[data]
#[derive(Default)]
struct Potions<C, const VERSION: u32>(C);

impl<C: Data + Default + Extend<u8>, const VERSION: u32> Actor for Potions<C, VERSION> {
    const KIND: &str = "potions";
    const VERSION: u32 = VERSION;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Promise>();
    }
}

impl<C: Data + Default + Extend<u8>, const VERSION: u32> Handle<Promise> for Potions<C, VERSION> {
    fn handle(&mut self, _: Promise, _: &mut Context<Self>) {
        self.0.extend([7, 7]);
    }
}

#[test]
fn a_list_is_not_merged_into_a_set_under_any_version() {
    let mut world = World::new(Game::new(1).actor::<Potions<Vec<u8>, 1>>());
    world.ask_as_actor(&Potions::<Vec<u8>, 1>::at(1), Promise).unwrap();
    for (game, words) in [
        (Game::new(2).actor::<Potions<BTreeSet<u8>, 1>>(), "would refuse this build"),
        (Game::new(2).actor::<Potions<BTreeSet<u8>, 2>>(), "would become one"),
    ] {
        let why = world.move_to(game).expect_err("a potion is gone");
        assert!(why.contains(words), "{why}");
    }
}

/// Only the second release can found one.
#[data]
#[derive(Default)]
struct Club<const CAN_BE_FOUNDED: bool>;

impl<const CAN_BE_FOUNDED: bool> Actor for Club<CAN_BE_FOUNDED> {
    const KIND: &str = "club";
    const CREATE: Create = Create::OnlyBy(if CAN_BE_FOUNDED { &["promise"] } else { &["enter"] });

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Enter>();
        if CAN_BE_FOUNDED {
            inbox.internal::<Promise>();
        }
    }
}

impl<const C: bool> Handle<Enter> for Club<C> {
    fn handle(&mut self, _: Enter, cx: &mut Context<Self>) {
        cx.tell(&Self::at("new"), Promise);
    }
}

impl<const C: bool> Handle<Promise> for Club<C> {
    fn handle(&mut self, _: Promise, _: &mut Context<Self>) {}
}

#[test]
fn a_new_letter_that_creates_its_receiver_waits_for_its_release() {
    let mut world = World::new(Game::new(1).actor::<Club<false>>());
    world.allow_warnings();
    world.ask_as_actor(&Club::<false>::at("old"), Enter(true)).unwrap();
    world.move_to(Game::new(2).actor::<Club<true>>()).unwrap();
    assert!(world.state(&Club::<true>::at("new")).is_some());
}

/// Both releases know the letter, and only in the second does it found a branch. The first branch writes to ever new ones.
#[data]
#[derive(Default)]
struct Branch<const IS_NEW: bool> {
    told_by_the_old: u32,
}

impl<const IS_NEW: bool> Actor for Branch<IS_NEW> {
    const KIND: &str = "branch";
    const CREATE: Create = Create::OnlyBy(if IS_NEW { &["enter", "promise"] } else { &["enter"] });

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Enter>().internal::<Promise>();
    }
}

impl<const IS_NEW: bool> Handle<Enter> for Branch<IS_NEW> {
    fn handle(&mut self, again: Enter, cx: &mut Context<Self>) {
        if !IS_NEW {
            self.told_by_the_old += 1;
            cx.tell(&Self::at(self.told_by_the_old), Promise);
            cx.after(std::time::Duration::from_millis(1), again);
        }
    }
}

impl<const IS_NEW: bool> Handle<Promise> for Branch<IS_NEW> {
    fn handle(&mut self, _: Promise, _: &mut Context<Self>) {}
}

#[test]
fn so_does_an_old_letter_once_a_node_of_that_release_is_up() {
    let mut world = World::new(Game::new(1).actor::<Branch<false>>());
    world.allow_warnings();
    world.ask_as_actor(&Branch::<false>::at(0), Enter(true)).unwrap();
    world.move_to(Game::new(2).actor::<Branch<true>>()).unwrap();
    let told = world.state(&Branch::<true>::at(0)).unwrap().told_by_the_old;
    let founded = (1..=told).filter(|it| world.state(&Branch::<true>::at(it)).is_some()).count();
    assert!(founded > 50, "{founded} of {told} were founded");
}
