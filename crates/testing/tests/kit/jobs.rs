//! Which orders for a job are the same.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use decant::{Actor, Context, Game, Handle, Inbox, Jobs, data, message};
use decant_core::api::jobs::{CancelJob, OrderJob};
use decant_testing::World;
use serde_json::{Value, json};

#[data]
#[derive(Default)]
struct Player {}

#[data]
struct Gift {
    items: HashMap<String, u32>,
    days: HashSet<u32>,
}
message!(Gift, "gift");

impl Actor for Player {
    const KIND: &str = "player";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.backend::<Gift>();
    }
}

impl Handle<Gift> for Player {
    fn handle(&mut self, _: Gift, _: &mut Context<Self>) {}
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
