//! What a test sees because it runs on a real node: parking, limits, sleep, drains and its clock.

use std::time::{Duration, SystemTime};

use decant::{
    Actor, Client, Code, Context, Failure, Game, Handle, Inbox, Ref, SessionId, data, message,
};
use decant_testing::{ParkedSort, Session, World};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const START_OF_2030: Duration = Duration::from_secs(1_893_456_000);

/// Until it is `MENDED`, it can't take a [`Gift`], and its timers fail at 13.
#[data]
#[derive(Default)]
struct Farm<const MENDED: bool = true> {
    news: Vec<String>,
    /// When each timer fired.
    harvests: Vec<Duration>,
    missed: u64,
}

#[data]
enum Do {
    After(Duration, u8),
    Every(Duration),
    Tick(Duration, u8),
    Treat(Duration),
    Give(String),
    Shout(usize),
    Where,
}
message!(Do, "do" => String);

#[data]
struct Harvest(u8);
message!(Harvest, "harvest");

#[data]
struct Gift;
message!(Gift, "gift");

#[data]
struct Shout(String);
message!(Shout, "shout");

impl<const MENDED: bool> Actor for Farm<MENDED> {
    const KIND: &str = "farm";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Do>().internal::<Harvest>().undelivered::<Gift>();
        if MENDED {
            inbox.internal::<Gift>();
        }
    }

    fn on_away(&mut self, _: SessionId, _: &Client, _: &mut Context<Self>) {
        self.news.push("away".into());
    }

    fn on_leave(&mut self, _: SessionId, _: &Client, why: &Failure, _: &mut Context<Self>) {
        self.news.push(format!("{:?}", why.code));
    }
}

impl<const MENDED: bool> Handle<Do> for Farm<MENDED> {
    fn handle(&mut self, order: Do, cx: &mut Context<Self>) -> String {
        match order {
            Do::After(time, crop) => _ = cx.after(time, Harvest(crop)),
            Do::Every(time) => _ = cx.every(time, Harvest(0)),
            Do::Tick(time, crop) => _ = cx.tick(time, decant::Missed::Skip, Harvest(crop)),
            Do::Treat(time) => _ = cx.tick(time, decant::Missed::Skip, Gift),
            Do::Give(to) => return format!("{:?}", cx.try_tell(&Self::at(to), Gift).is_ok()),
            Do::Shout(bytes) => cx.broadcast(&Shout("a".repeat(bytes))),
            Do::Where => {}
        }
        cx.node().into()
    }
}

impl<const MENDED: bool> Handle<Harvest> for Farm<MENDED> {
    fn handle(&mut self, Harvest(crop): Harvest, cx: &mut Context<Self>) {
        assert!(MENDED || crop != 13, "unlucky");
        self.missed += cx.missed();
        self.harvests
            .push(cx.now().duration_since(SystemTime::UNIX_EPOCH + START_OF_2030).unwrap());
    }
}

impl<const MENDED: bool> Handle<Gift> for Farm<MENDED> {
    fn handle(&mut self, _: Gift, cx: &mut Context<Self>) {
        self.missed += cx.missed();
        self.news.push("gift".into());
    }
}

impl<const MENDED: bool> decant::HandleUndelivered<Gift> for Farm<MENDED> {
    fn on_undelivered(
        &mut self,
        _: Gift,
        _: &decant::Address,
        why: &Failure,
        _: &mut Context<Self>,
    ) {
        self.news.push(format!("returned {:?}", why.code));
    }
}

fn start<const MENDED: bool>() -> (World, Session<Farm<MENDED>>) {
    let mut world = World::new(Game::new(1).actor::<Farm<MENDED>>());
    let ann = world.join(&Farm::at("a"), "ann").unwrap();
    (world, ann)
}

fn farm(key: &str) -> Ref<Farm> {
    Farm::at(key)
}

#[test]
fn the_clock_moves_only_when_it_is_turned_and_timers_fire_on_the_dot() {
    let (mut world, ann) = start::<true>();
    for _ in 0..2000 {
        world.ask(&ann, Do::Shout(10_000)).unwrap();
    }
    assert_eq!(world.received::<Shout>(&ann).len(), 2000);
    let [early, late] = [Duration::from_micros(1500), 10 * SECOND];
    world.ask(&ann, Do::After(late, 0)).unwrap();
    world.ask(&ann, Do::After(early, 0)).unwrap();
    world.advance(late - Duration::from_micros(1));
    assert_eq!(world.state(&farm("a")).unwrap().harvests, [early]);
    world.advance(Duration::from_micros(1));
    assert_eq!(world.state(&farm("a")).unwrap().harvests, [early, late]);
}

#[test]
fn a_year_passes_for_an_actor_with_a_client_and_for_one_with_none() {
    let (mut world, ann) = start::<true>();
    world.ask(&ann, Do::Every(DAY)).unwrap();
    world.ask_as_actor(&farm("b"), Do::Every(DAY)).unwrap();
    world.advance(365 * DAY);
    for key in ["a", "b"] {
        let Farm { news, harvests, .. } = world.state(&farm(key)).unwrap();
        assert!(news.is_empty(), "{news:?}");
        assert_eq!(harvests, Vec::from_iter((1..=365).map(|day| day * DAY)));
    }
    world.ask(&ann, Do::Where).unwrap();
}

#[test]
#[should_panic(expected = "unlucky")]
fn a_timer_that_fails_fails_the_test() {
    let (mut world, ann) = start::<false>();
    world.ask(&ann, Do::After(SECOND, 13)).unwrap();
    world.advance(SECOND);
}

#[test]
fn what_is_parked_runs_under_the_next_release() {
    let (mut world, ann) = start::<false>();
    world.allow_warnings();
    world.ask(&ann, Do::After(SECOND, 13)).unwrap();
    world.ask(&ann, Do::Give("b".into())).unwrap();
    world.advance(SECOND);
    let parked = ["a", "b"].map(|key| world.parked(&farm(key))[0].sort);
    assert_eq!(parked, [ParkedSort::Timer, ParkedSort::Tell]);

    world.move_to(Game::new(2).actor::<Farm>()).unwrap();
    assert_eq!(world.state(&farm("a")).unwrap().harvests.len(), 1);
    assert_eq!(world.state(&farm("b")).unwrap().news, ["gift"]);
    assert!(world.parked(&farm("a")).is_empty() && world.parked(&farm("b")).is_empty());
}

#[test]
fn a_tick_that_skips_runs_once_for_all_that_failed_and_keeps_its_beat() {
    let ((mut world, ann), period) = (start::<false>(), 100 * SECOND);
    world.allow_warnings();
    world.ask(&ann, Do::Tick(period, 13)).unwrap();
    world.advance(50 * period);
    assert!(world.parked(&farm("a")).is_empty());
    world.crash();
    world.move_to(Game::new(2).actor::<Farm>()).unwrap();
    world.advance(2 * period);
    let Farm { harvests, missed, .. } = world.state(&farm("a")).unwrap();
    assert_eq!((harvests, missed), (vec![51 * period, 52 * period], 50));
}

#[test]
fn a_tick_that_skips_is_parked_once_if_a_build_cannot_read_it_and_each_period_counts_once() {
    let ((mut world, ann), period) = (start::<true>(), 100 * SECOND);
    world.allow_warnings();
    world.ask(&ann, Do::Treat(period)).unwrap();
    world.move_to(Game::new(2).actor::<Farm<false>>()).unwrap();
    world.advance(10 * period);
    assert_eq!(world.parked(&farm("a")).len(), 1);
    world.crash();
    world.move_to(Game::new(3).actor::<Farm>()).unwrap();
    world.advance(period);
    let Farm { news, missed, .. } = world.state(&farm("a")).unwrap();
    assert_eq!((news.iter().filter(|it| *it == "gift").count(), missed), (2, 9));
}

#[test]
fn a_parked_letter_goes_back_after_an_hour() {
    let (mut world, ann) = start::<false>();
    world.allow_warnings();
    world.ask(&ann, Do::Give("b".into())).unwrap();
    world.advance(3599 * SECOND);
    assert!(world.state(&farm("a")).unwrap().news.is_empty());
    world.advance(SECOND);
    assert_eq!(world.state(&farm("a")).unwrap().news, ["returned Expired"]);
}

#[test]
fn a_client_that_stays_away_from_too_much_is_closed() {
    let (mut world, ann) = start::<true>();
    let bob = world.join(&farm("a"), "bob").unwrap();
    world.drop_out(&bob);
    for _ in 0..65 {
        world.ask(&ann, Do::Shout(1 << 20)).unwrap();
    }
    world.come_back(&bob);
    assert_eq!(world.closed(&bob).unwrap().code, Code::TooSlow);
    assert_eq!(world.received::<Shout>(&ann).len(), 65);
}

#[test]
fn drains_take_clients_and_timers_along_and_are_no_drop() {
    let (mut world, ann) = start::<true>();
    let bob = world.join(&farm("a"), "bob").unwrap();
    world.ask(&ann, Do::After(100 * DAY, 0)).unwrap();
    for node in 2..=6 {
        world.drop_out(&bob);
        world.ask(&ann, Do::Shout(1)).unwrap();
        world.move_to(Game::new(1).actor::<Farm>()).unwrap();
        assert_eq!(world.ask(&ann, Do::Where).unwrap(), format!("node-{node}"));
        world.come_back(&bob);
        world.advance(20 * DAY);
    }
    assert_eq!([&ann, &bob].map(|it| world.received::<Shout>(it).len()), [5, 5]);
    let Farm { news, harvests, .. } = world.state(&farm("a")).unwrap();
    assert_eq!((news, harvests), (vec!["away".into(); 5], vec![100 * DAY]));
}

#[test]
fn a_move_sends_no_letter_that_a_backlog_had_held_back() {
    let (mut world, ann) = start::<true>();
    for is_backlogged in [false, true, false] {
        world.set_backlogged(&farm("b"), is_backlogged);
        assert_eq!(world.ask(&ann, Do::Give("b".into())).unwrap(), (!is_backlogged).to_string());
    }
    world.move_to(Game::new(1).actor::<Farm>()).unwrap();
    assert_eq!(world.state(&farm("b")).unwrap().news, ["gift", "gift"]);
}
