//! Which orders for a job are the same, and what a cancel counts.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use decant::{Actor, Address, Client, Context, Game, Handle, Inbox, Jobs, data, message};
use decant_core::api::jobs::{CancelJob, ListJobs, OrderJob, PART, Progress};
use decant_core::api::tuning::calls::JOB_PARTS;
use decant_testing::World;
use serde_json::{Value, json};

#[data]
#[derive(Default)]
struct Player {
    queues: u64,
}

#[data]
struct Gift {
    items: HashMap<String, u32>,
    days: HashSet<u32>,
}
message!(Gift, "gift");

#[data]
struct Queue(Vec<u32>);
message!(Queue, "queue");

impl Actor for Player {
    const KIND: &str = "player";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.backend::<Gift>().backend::<Queue>();
    }
}

impl Handle<Gift> for Player {
    fn handle(&mut self, _: Gift, _: &mut Context<Self>) {}
}

impl Handle<Queue> for Player {
    fn handle(&mut self, Queue(items): Queue, _: &mut Context<Self>) {
        self.queues += u64::from(!items.is_empty());
    }
}

#[data]
#[derive(Default)]
struct Guild {}

impl Actor for Guild {
    const KIND: &str = "guild";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.backend::<Gift>();
    }
}

impl Handle<Gift> for Guild {
    fn handle(&mut self, _: Gift, _: &mut Context<Self>) {}
}

struct Operator(World);

impl Operator {
    fn new() -> Self {
        Self(World::new(Game::new(1).actor::<Player>()))
    }

    /// Returns what the ids of its runs follow from.
    fn order(&mut self, name: &str, [gems, coins]: [u32; 2]) -> Result<Value, String> {
        let items = json!({ "gems": gems, "coins": coins, "keys": 3, "maps": 4, "hats": 5 });
        let json = json!({ "items": items, "days": [1, 2, 3, 4, 5, 6] }).to_string();
        let (kind, message, from) = ("player".into(), "gift".into(), Some(1 << 33));
        let order = OrderJob { name: name.into(), kind, message, json, every_s: None, from };
        self.0.ask_as_actor(&Jobs::all(), order).unwrap()?;
        let jobs = serde_json::to_value(self.0.state(&Jobs::all())).unwrap();
        Ok(jobs["jobs"][name]["run"].as_u64().unwrap().into())
    }

    fn cancel(&mut self, name: &str) {
        self.0.ask_as_actor(&Jobs::all(), CancelJob { name: name.into() }).unwrap().unwrap();
    }
}

#[test]
fn an_order_with_hashed_collections_may_be_repeated() {
    let mut operator = Operator::new();
    let first = operator.order("gift", [1, 2]).unwrap();
    assert_eq!(operator.order("gift", [1, 2]), Ok(first));
    assert!(operator.order("gift", [2, 1]).is_err_and(|why| why.contains("another job")));
}

/// The second world is the first after a salvage that has lost all its orders.
#[test]
fn only_a_cancel_of_its_own_name_gives_an_order_other_runs() {
    let mut operator = Operator::new();
    operator.order("old", [1, 2]).unwrap();
    operator.cancel("old");
    let first = operator.order("gift", [1, 2]).unwrap();
    assert_eq!(Operator::new().order("gift", [1, 2]).unwrap(), first);
    operator.cancel("gift");
    assert_ne!(operator.order("gift", [1, 2]).unwrap(), first);
}

/// Else the actors that have had the one would be left out of the other, after a reset.
#[test]
fn an_order_with_the_same_bytes_in_other_places_has_other_runs() {
    assert_ne!(Operator::new().order("gift", [1, 2]), Operator::new().order("gift", [2, 1]));
}

#[test]
fn so_has_one_for_another_kind_and_a_schedule_that_is_ordered_again_in_a_later_period() {
    let run = |kind: &str, hours: u64| {
        let mut world = World::new(Game::new(1).actor::<Player>().actor::<Guild>());
        world.advance(Duration::from_secs(hours * 3600));
        let (name, message) = ("gift".into(), "gift".into());
        let json = json!({ "items": {}, "days": [] }).to_string();
        let order =
            OrderJob { name, kind: kind.into(), message, json, every_s: Some(3600), from: None };
        world.ask_as_actor(&Jobs::all(), order).unwrap().unwrap();
        serde_json::to_value(world.state(&Jobs::all())).unwrap()["jobs"]["gift"]["run"].as_u64()
    };
    assert_eq!(run("player", 0), run("player", 0));
    assert_ne!(run("player", 0), run("guild", 0));
    assert_ne!(run("player", 0), run("player", 1));
}

fn order_queue(world: &mut World, json: &str) {
    let [name, kind, message, json] = ["gift", "player", "queue", json].map(String::from);
    let order = OrderJob { name, kind, message, json, every_s: None, from: None };
    world.ask_as_actor(&Jobs::all(), order).unwrap().unwrap();
}

#[test]
fn an_order_whose_list_has_another_order_has_other_runs() {
    let run = |json| {
        let Operator(mut world) = Operator::new();
        order_queue(&mut world, json);
        serde_json::to_value(world.state(&Jobs::all())).unwrap()["jobs"]["gift"]["run"].as_u64()
    };
    assert_eq!(run("[1, 2]"), run("[1, 2]"));
    assert_ne!(run("[1, 2]"), run("[2, 1]"));
}

/// The parts list their actors before they hear of the cancel, or after.
#[test]
fn a_cancel_counts_exactly_the_actors_that_have_the_message() {
    for (lists_after, reached) in [(0, 100), (2, 0)] {
        let Operator(mut world) = Operator::new();
        (0..100).for_each(|it| world.ask_as_actor(&Player::at(it), Queue(Vec::new())).unwrap());
        order_queue(&mut world, "[1]");
        let backend = Client { subject: "decant".into(), backend: true, ..Client::default() };
        let operator = world.join_as(&Jobs::all(), backend).unwrap();
        let cancel = world.begin(&operator, CancelJob { name: "gift".into() });
        let listed = world.ask(&operator, ListJobs {}).unwrap();
        world.advance(Duration::from_secs(lists_after));
        world.run_effects();
        world.advance(Duration::from_secs(2));

        let progress = world.answer(&cancel).unwrap().unwrap().unwrap().progress;
        let had: u64 = (0..100).map(|it| world.state(&Player::at(it)).unwrap().queues).sum();
        assert_eq!((progress.done, had, progress.is_sending()), (reached, reached, false));
        assert_eq!((listed.len(), world.ask(&operator, ListJobs {}).unwrap().len()), (1, 0));
    }
}

/// More than fit the windows of a job's parts.
const PLAYERS: u64 = 1500;

/// A world whose job is half done. The answers to its parts wait, and go on once time passes.
fn with_job_under_way() -> World {
    let Operator(mut world) = Operator::new();
    (0..PLAYERS).for_each(|it| world.ask_as_actor(&Player::at(it), Queue(Vec::new())).unwrap());
    order_queue(&mut world, "[1]");
    world.allow_warnings();
    world.set_backlogged(&Jobs::all(), true);
    world.run_effects();
    world.set_backlogged(&Jobs::all(), false);
    world
}

fn progress(world: &mut World) -> Progress {
    world.ask_as_actor(&Jobs::all(), ListJobs {}).unwrap().remove(0).progress
}

/// A part reports only what is new, so the jobs' actor can't tell that it has counted an actor before.
#[test]
#[should_panic(expected = "more actors than there are")]
fn known_issue_a_job_that_is_ordered_again_after_a_reset_counts_each_actor_once() {
    let mut world = with_job_under_way();
    world.reset(&Jobs::all());
    order_queue(&mut world, "[1]");
    world.run_effects();
    world.advance(Duration::from_secs(60));
    let Progress { done, had_it, .. } = progress(&mut world);
    assert!(done + had_it <= PLAYERS, "{done} and {had_it} are more actors than there are");
}

/// A part answers the roll, so it counts as sound however long it waits.
#[test]
#[should_panic(expected = "it still waits, after lost answers")]
fn known_issue_a_job_ends_though_answers_to_its_parts_are_lost() {
    for loses in [false, true] {
        let mut world = with_job_under_way();
        let run = &serde_json::to_value(world.state(&Jobs::all())).unwrap()["jobs"]["gift"]["run"];
        for number in (0..JOB_PARTS).filter(|_| loses) {
            world.lose_answers(&Address::new(PART, &format!("{run}-{number}")).unwrap());
        }
        world.advance(Duration::from_secs(300));
        let cause = if loses { "lost answers" } else { "no fault" };
        assert!(progress(&mut world).is_over(), "it still waits, after {cause}");
    }
}
