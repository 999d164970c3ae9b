//! Real-time kinds on the test kit: what a crash takes back, and what nothing else does.

use std::time::{Duration, SystemTime};

use decant::{
    Actor, Client, Code, Context, Failure, Game, Handle, Inbox, SessionId, data, message,
};
use decant_testing::{Session, World};

const SAVE: Duration = Duration::from_millis(250);

#[data]
#[derive(Default)]
struct Duel<const REAL_TIME: bool = true> {
    hits: u32,
    leavers: u32,
}

#[data]
enum Do {
    Hit,
    HitSoon,
    Loot,
    Panic,
    ReadClock,
}
message!(Do, "do" => u64);

#[data]
#[derive(Debug, PartialEq)]
struct Hits(u32);
message!(Hits, "hits");

impl<const REAL_TIME: bool> Actor for Duel<REAL_TIME> {
    const KIND: &str = "duel";
    const REAL_TIME: bool = REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Do>();
    }

    fn on_leave(&mut self, _: SessionId, _: &Client, _: &Failure, _: &mut Context<Self>) {
        self.leavers += 1;
    }
}

impl<const REAL_TIME: bool> Handle<Do> for Duel<REAL_TIME> {
    /// Answers with the generation, which a crash changes.
    fn handle(&mut self, what: Do, cx: &mut Context<Self>) -> u64 {
        match what {
            Do::Hit => {
                self.hits += 1;
                cx.broadcast(&Hits(self.hits));
            }
            Do::HitSoon => _ = cx.after(SAVE + SAVE / 5, Do::Hit),
            Do::Loot => cx.tell(&Wallet::at("ann"), Hits(self.hits)),
            Do::Panic => {
                self.hits = 1000;
                panic!("as asked");
            }
            Do::ReadClock => self.hits = SystemTime::UNIX_EPOCH.elapsed().unwrap().subsec_nanos(),
        }
        cx.generation()
    }
}

#[data]
#[derive(Default)]
struct Wallet {
    coins: u32,
}

impl Actor for Wallet {
    const KIND: &str = "wallet";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Hits>();
    }
}

impl Handle<Hits> for Wallet {
    fn handle(&mut self, Hits(coins): Hits, _: &mut Context<Self>) {
        self.coins += coins;
    }
}

fn game<const REAL_TIME: bool>(version: u32) -> Game {
    Game::new(version).actor::<Duel<REAL_TIME>>().actor::<Wallet>()
}

/// A duel with one hit that is saved, and one that isn't.
fn duel() -> (World, Session<Duel>) {
    let mut world = World::new(game::<true>(1));
    let ann = world.join(&Duel::at(1), "ann").unwrap();
    world.ask(&ann, Do::Hit).unwrap();
    world.advance(SAVE);
    world.ask(&ann, Do::Hit).unwrap();
    assert_eq!(world.received::<Hits>(&ann), [Hits(1), Hits(2)]);
    (world, ann)
}

fn state(world: &World) -> Duel {
    world.state(&Duel::at(1)).unwrap()
}

#[test]
fn a_crash_runs_the_unsaved_messages_again_and_an_ask_keeps_its_first_answer() {
    let (mut world, ann) = duel();
    let third = world.begin(&ann, Do::Hit);
    let first_answer = world.answer(&third).unwrap().unwrap();
    assert_eq!((state(&world).hits, world.received(&ann)), (3, vec![Hits(3)]));

    world.crash();
    assert_eq!((world.rewinds(&ann), world.received(&ann)), (1, vec![Hits(2), Hits(3)]));
    assert_eq!(state(&world).hits, 3);
    assert_eq!(world.answer(&third), Some(Ok(first_answer)));
    assert!(world.ask(&ann, Do::Hit).unwrap() > first_answer);
}

#[test]
fn each_crash_is_told_of_and_a_client_that_is_away_learns_of_them_when_it_is_back() {
    let (mut world, ann) = duel();
    let bob = world.join(&Duel::<true>::at(1), "bob").unwrap();
    world.drop_out(&bob);
    for crashes in 1..=3 {
        world.ask(&ann, Do::Hit).unwrap();
        world.crash();
        assert_eq!((world.rewinds(&ann), world.rewinds(&bob)), (crashes, 0));
        // For a while after a rewind it is saved after each turn.
        world.advance(Duration::from_secs(3));
    }
    world.come_back(&bob);
    assert_eq!(world.rewinds(&bob), 3);
    assert_eq!(world.received::<Hits>(&bob), [Hits(3), Hits(4), Hits(5)]);
}

#[test]
fn loot_is_given_once_and_the_turns_before_it_are_not_taken_back() {
    let (mut world, ann) = duel();
    world.ask(&ann, Do::Loot).unwrap();
    world.crash();
    assert_eq!((world.rewinds(&ann), world.received::<Hits>(&ann)), (1, vec![]));
    assert_eq!(world.state(&Wallet::at("ann")).unwrap().coins, 2);
}

#[test]
fn a_timer_whose_turn_is_taken_back_fires_again_and_counts_once() {
    let (mut world, ann) = duel();
    world.ask(&ann, Do::HitSoon).unwrap();
    world.advance(SAVE + SAVE / 5);
    assert_eq!(world.received::<Hits>(&ann), [Hits(3)]);
    world.crash();
    assert_eq!((state(&world).hits, world.received(&ann)), (3, vec![Hits(3)]));
}

#[test]
fn a_panic_is_undone_with_no_rewind() {
    let (mut world, ann) = duel();
    assert_eq!(world.ask(&ann, Do::Panic).unwrap_err().code, Code::Panicked);
    assert_eq!((state(&world).hits, world.rewinds(&ann)), (2, 0));
}

#[test]
fn a_release_takes_nothing_back_and_may_change_whether_a_kind_is_real_time() {
    let (mut world, ann) = duel();
    for (hits, next) in (3..).zip([game::<true>(2), game::<false>(3), game::<true>(4)]) {
        world.move_to(next).unwrap();
        world.ask(&ann, Do::Hit).unwrap();
        assert_eq!((world.rewinds(&ann), world.received(&ann)), (0, vec![Hits(hits)]));
    }
}

#[test]
fn a_client_that_leaves_at_once_is_seen_to_leave_and_its_messages_count() {
    let (mut world, ann) = duel();
    world.leave(ann);
    world.crash();
    let Duel { hits, leavers } = state(&world);
    assert_eq!(hits, 2);
    assert_eq!(leavers, 1);
}

#[test]
fn an_actor_that_has_been_idle_is_not_rewound() {
    let (mut world, ann) = duel();
    for _ in 0..60 {
        world.advance(Duration::from_secs(1));
    }
    world.crash();
    assert_eq!((state(&world).hits, world.rewinds(&ann)), (2, 0));
}

#[test]
fn a_crash_takes_nothing_back_from_a_saved_kind() {
    let mut world = World::new(game::<false>(1));
    let ann = world.join(&Duel::<false>::at(1), "ann").unwrap();
    for hits in 1..=3 {
        world.ask(&ann, Do::Hit).unwrap();
        world.crash();
        assert_eq!((world.rewinds(&ann), world.received(&ann)), (0, vec![Hits(hits)]));
    }
    world.move_to(game::<false>(2)).unwrap();
    assert_eq!(state(&world).hits, 3);
}

#[test]
fn a_panic_takes_back_no_turn_that_has_read_the_clock() {
    let (mut world, ann) = duel();
    world.ask(&ann, Do::ReadClock).unwrap();
    let hits = state(&world).hits;
    world.ask(&ann, Do::Panic).unwrap_err();
    assert_eq!((state(&world).hits, world.rewinds(&ann)), (hits, 0));
}
