//! Tags, and the queries that find actors by them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use decant::*;
use decant_testing::World;

/// `RULES` stands for a release: 2 has tags in capitals, 3 the same without saying so, and 4 too many.
#[data]
#[derive(Default)]
struct Match<const RULES: u32 = 1, const FAST: bool = false> {
    map: String,
    players: Vec<String>,
}

#[data]
enum Order {
    Play(String, Vec<String>),
    End,
}
message!(Order, "order");

impl<const RULES: u32, const FAST: bool> Actor for Match<RULES, FAST> {
    const KIND: &str = "match";
    const REAL_TIME: bool = FAST;
    const TAGS: &[&str] = &["map", "player"];
    const TAGS_VERSION: u32 = if RULES == 3 { 1 } else { RULES };

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Order>();
    }

    fn tags(&self, tags: &mut Tags) {
        assert_ne!(self.map, "cursed");
        let map = if matches!(RULES, 2 | 3) { self.map.to_uppercase() } else { self.map.clone() };
        tags.add(if map == "typo" { "mpa" } else { "map" }, map).add_all("player", &self.players);
        if RULES == 4 && self.map == "dust" {
            tags.add_all("player", 0..);
        }
    }
}

impl<const RULES: u32, const FAST: bool> Handle<Order> for Match<RULES, FAST> {
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) {
        match order {
            Order::Play(map, players) => *self = Self { map, players },
            Order::End => cx.end(),
        }
    }
}

#[data]
#[derive(Default)]
struct Lobby {}

#[data]
struct Browse(Query);
message!(Browse, "browse" => Result<Found, Failure>);

impl Actor for Lobby {
    const KIND: &str = "lobby";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Browse>().answer::<Query>();
    }
}

impl HandleLater<Browse> for Lobby {
    fn handle_later(
        &mut self,
        Browse(query): Browse,
        asker: Asker<Browse>,
        cx: &mut Context<Self>,
    ) {
        cx.find(query, asker);
    }
}

impl HandleAnswer<Query> for Lobby {
    type Then = Asker<Browse>;

    fn handle_answer(
        &mut self,
        found: Result<Found, Failure>,
        asker: Self::Then,
        cx: &mut Context<Self>,
    ) {
        cx.answer(asker, found);
    }
}

fn game<const RULES: u32>() -> Game {
    Game::new(1).actor::<Match<RULES>>().actor::<Lobby>()
}

fn all() -> Query {
    <Match>::query()
}

fn play(world: &mut World, key: impl ToString, map: &str, players: &[&str]) -> Result<(), Failure> {
    let players = players.iter().map(|it| it.to_string()).collect();
    world.ask_as_actor(&<Match>::at(key.to_string()), Order::Play(map.into(), players))
}

#[track_caller]
fn keys(world: &World, query: Query) -> Vec<String> {
    let found = world.find(query);
    assert!(found.complete);
    let mut keys = Vec::from_iter(found.actors.into_iter().map(|it| it.key));
    keys.sort();
    keys
}

/// Lets the node tick, which it doesn't while its clock leaps.
fn pass(world: &mut World, seconds: u32) {
    (0..seconds * 10).for_each(|_| world.advance(Duration::from_millis(100)));
}

#[test]
fn the_index_follows_turns_ends_sleep_a_crash_and_a_move() -> Result<(), Failure> {
    let world = &mut World::new(game::<1>());
    play(world, 1, "dust", &["ann", "bob"])?;
    play(world, 2, "dust", &["eve"])?;
    play(world, 3, "mill", &["ann"])?;
    assert_eq!(keys(world, all().with("player", "ann")), ["1", "3"]);
    assert_eq!(keys(world, all().with("player", "ann").with("map", "dust")), ["1"]);
    assert_eq!(keys(world, all().with("player", "ann").with("player", "eve")), [""; 0]);
    assert_eq!(world.find(all().with("player", "bob")).actors[0].tags["player"], ["ann", "bob"]);

    play(world, 2, "mill", &["ann"])?;
    world.ask_as_actor(&<Match>::at(3), Order::End)?;
    let faults: [fn(&mut World); 5] = [
        |_| {},
        World::crash,
        |world| pass(world, 200),
        World::crash,
        |world| world.move_to(game::<1>()).unwrap(),
    ];
    for fault in faults {
        fault(world);
        assert_eq!(keys(world, all()), ["1", "2"]);
        assert_eq!(keys(world, all().with("map", "mill").with("player", "ann")), ["2"]);
        assert_eq!(keys(world, all().with("player", "eve")), [""; 0]);
    }
    Ok(())
}

#[test]
fn pages_have_each_actor_once_though_two_common_tags_rarely_meet() -> Result<(), Failure> {
    let world = &mut World::new(game::<1>());
    for key in 0..6000 {
        let is_odd = key % 2 == 1;
        let player = if is_odd || key % 500 == 0 { "ann" } else { "bob" };
        play(world, key, if is_odd { "mill" } else { "dust" }, &[player])?;
    }
    for (query, count) in
        [(all().limit(500), 6000), (all().with("map", "dust").with("player", "ann").limit(5), 12)]
    {
        let (mut keys, mut page) = (Vec::new(), world.find(query.clone()));
        while let Some(next) = page.next {
            assert_eq!(page.actors.len(), query.limit as usize);
            keys.extend(page.actors.into_iter().map(|it| it.key));
            page = world.find(query.clone().from(Some(next)));
        }
        keys.extend(page.actors.into_iter().map(|it| it.key));
        assert_eq!([keys.len(), std::collections::BTreeSet::from_iter(&keys).len()], [count; 2]);
    }
    Ok(())
}

#[test]
fn a_handler_gets_its_answer_or_the_reason_why_its_query_is_bad() -> Result<(), Failure> {
    let world = &mut World::new(game::<1>());
    play(world, 1, "dust", &[])?;
    let ann = world.join(&Lobby::at("eu"), "ann")?;
    assert_eq!(world.ask(&ann, Browse(all().with("map", "dust")))??.actors[0].key, "1");
    for (query, words) in [
        (all().with("mpa", "dust"), "has no tag \"mpa\", but only map, player"),
        (all().with("map", "x".repeat(256)), "255 bytes"),
        (all().limit(0), "from 1 to 500"),
        (all().limit(501), "from 1 to 500"),
        (all().from(Some("here".into())), "an earlier page"),
        (all().from(Some("100".into())), "an earlier page"),
        (Query::of("lobby"), "no kind with tags"),
    ] {
        let why = world.ask(&ann, Browse(query))?.unwrap_err();
        assert!(why.code == Code::Malformed && why.reason.contains(words), "{why:?}");
    }
    Ok(())
}

#[test]
fn a_turn_that_spoils_the_tags_fails_and_changes_nothing() -> Result<(), Failure> {
    let (world, long) = (&mut World::new(game::<1>()), "x".repeat(256));
    play(world, 1, &long[1..], &["a"; 127])?;
    for (map, players, words) in [
        (&*long, &[][..], "its tag \"map\" has over 255 bytes"),
        ("dust", &["a"; 128], "over 128 tags"),
        ("dust", &[&long[1..]; 17], "4096 bytes"),
        ("typo", &[], "\"mpa\" is not among its `TAGS`"),
        ("cursed", &[], "cursed"),
    ] {
        for key in [1, 2] {
            let why = play(world, key, map, players).unwrap_err();
            assert!(why.reason.contains(words), "{why:?}");
        }
        assert_eq!(world.state(&<Match>::at(1)).unwrap().map, long[1..]);
        assert_eq!(keys(world, all()), ["1"]);
    }
    Ok(())
}

#[test]
fn a_release_tags_the_sleepers_anew_and_so_does_its_rollback() -> Result<(), Failure> {
    let world = &mut World::new(game::<1>());
    play(world, "asleep", "dust", &[])?;
    pass(world, 200);
    play(world, "awake", "dust", &[])?;
    let refusal = world.move_to(game::<3>()).unwrap_err();
    assert!(refusal.contains("raise its `TAGS_VERSION`"), "{refusal}");
    for (game, new, old) in [(game::<2>(), "DUST", "dust"), (game::<1>(), "dust", "DUST")] {
        world.move_to(game).unwrap();
        pass(world, 2);
        assert_eq!(keys(world, all().with("map", new)), ["asleep", "awake"]);
        assert_eq!(keys(world, all().with("map", old)), [""; 0]);
    }
    Ok(())
}

#[test]
fn an_actor_whose_tags_a_release_has_spoiled_goes_on_and_queries_say_that_they_lack_it()
-> Result<(), Failure> {
    let world = &mut World::new(game::<1>());
    world.allow_warnings();
    play(world, 1, "dust", &[])?;
    play(world, 2, "mill", &[])?;
    world.move_to(game::<4>()).unwrap();
    for seconds in [0, 200] {
        play(world, 1, "dust", &[&seconds.to_string()])?;
        pass(world, seconds);
        let found = world.find(all());
        assert!(!found.complete && found.actors.len() == 1, "{found:?}");
    }
    play(world, 1, "mill", &[])?;
    pass(world, 10);
    assert_eq!(keys(world, all()), ["1", "2"]);
    Ok(())
}

#[test]
fn a_real_time_actor_is_found_as_of_its_last_save() -> Result<(), Failure> {
    let world = &mut World::new(Game::new(1).actor::<Match<1, true>>());
    let ann = world.join(&Match::<1, true>::at(1), "ann")?;
    world.ask(&ann, Order::Play("dust".into(), Vec::new()))?;
    assert_eq!(keys(world, all().with("map", "dust")), [""; 0]);
    world.advance(Duration::from_millis(250));
    assert_eq!(keys(world, all().with("map", "dust")), ["1"]);

    world.ask(&ann, Order::Play("mill".into(), Vec::new()))?;
    world.drop_out(&ann);
    let saved = keys(world, all().with("map", "mill"));
    world.crash();
    assert_eq!(keys(world, all().with("map", "mill")), saved);
    let why = world.ask_as_actor(&Match::<1, true>::at(1), Order::Play("typo".into(), Vec::new()));
    assert_eq!(why.unwrap_err().code, Code::TooLarge);
    Ok(())
}

/// From `RELEASE` 2 on it has a cohort, which `migrate` draws. Release 3 mends what else that gives.
#[data]
#[derive(Default)]
struct Card<const RELEASE: u32> {
    cohort: u32,
    migrated_by: u32,
}

#[data]
struct Show;
message!(Show, "show" => (u32, u32));

impl<const RELEASE: u32> Actor for Card<RELEASE> {
    const KIND: &str = "card";
    const VERSION: u32 = if RELEASE == 1 { 1 } else { 2 };
    const TAGS: &[&str] = &["cohort"];

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Show>();
    }

    fn tags(&self, tags: &mut Tags) {
        tags.add("cohort", self.cohort);
    }

    fn migrate(saved: Saved) -> Result<Self, String> {
        static DRAWS: AtomicU32 = AtomicU32::new(10);
        let Self { cohort, .. } = saved.decode()?;
        let cohort = if cohort == 0 { DRAWS.fetch_add(1, Ordering::Relaxed) } else { cohort };
        Ok(Self { cohort, migrated_by: RELEASE })
    }
}

impl<const RELEASE: u32> Handle<Show> for Card<RELEASE> {
    fn handle(&mut self, _: Show, cx: &mut Context<Self>) -> (u32, u32) {
        if RELEASE == 1 && cx.address().key() == "fixed" {
            self.cohort = 1;
        }
        (self.cohort, self.migrated_by)
    }
}

fn cards<const RELEASE: u32>() -> Game {
    Game::new(RELEASE).actor::<Card<RELEASE>>()
}

fn cohorts(world: &World) -> BTreeMap<String, String> {
    let found = world.find(Query::of("card"));
    assert!(found.complete, "{found:?}");
    found.actors.into_iter().map(|it| (it.key, it.tags["cohort"][0].clone())).collect()
}

/// Two cards sleep and one is awake, and the second release has had the time to tag them.
fn migrated_cards() -> Result<World, Failure> {
    let mut world = World::new(cards::<1>());
    for (key, seconds) in [("fixed", 0), ("asleep", 200), ("awake", 0)] {
        world.ask_as_actor(&Card::<1>::at(key), Show)?;
        pass(&mut world, seconds);
    }
    world.move_to(cards::<2>()).unwrap();
    pass(&mut world, 2);
    Ok(world)
}

#[test]
fn an_actor_keeps_the_tags_that_a_query_has_shown_of_its_migrated_state() -> Result<(), Failure> {
    let faults: [fn(&mut World); 4] =
        [|_| {}, World::crash, |it| pass(it, 200), |it| it.move_to(cards::<3>()).unwrap()];
    for fault in faults {
        let world = &mut migrated_cards()?;
        let shown = cohorts(world);
        assert_eq!(shown.len(), 3);
        fault(world);
        assert_eq!(cohorts(world), shown);
        for (key, cohort) in &shown {
            assert_eq!(world.ask_as_actor(&Card::<2>::at(key), Show)?.0.to_string(), *cohort);
        }
    }
    Ok(())
}

#[test]
fn tags_of_a_migrated_state_keep_no_mended_migration_out() -> Result<(), Failure> {
    let world = &mut migrated_cards()?;
    world.move_to(cards::<3>()).unwrap();
    assert_eq!(world.ask_as_actor(&Card::<3>::at("fixed"), Show)?, (1, 3));
    Ok(())
}
