//! Which orders for a job are the same.

use std::collections::{HashMap, HashSet};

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
