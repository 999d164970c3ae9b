//! The kit refuses what a node does.

use std::collections::BTreeMap;

use decant::{Actor, Code, Context, Game, Handle, Inbox, data, message};
use decant_testing::World;

#[data]
#[derive(Default)]
struct Slot;

#[data]
enum Put {
    Text(String),
    Nested(Box<Put>),
    Rows(Vec<BTreeMap<String, String>>),
    Spawn,
}
message!(Put, "put");

impl Actor for Slot {
    const KIND: &str = "slot";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Put>();
    }
}

impl Handle<Put> for Slot {
    fn handle(&mut self, put: Put, _: &mut Context<Self>) {
        if let Put::Spawn = put {
            tokio::spawn(async {});
        }
    }
}

fn put(message: Put) -> Result<(), Code> {
    let mut world = World::new(Game::new(1).actor::<Slot>());
    world.allow_warnings();
    let ann = world.join(&Slot::at(1), "ann").unwrap();
    world.ask(&ann, message).map_err(|why| why.code)
}

#[test]
fn a_message_may_be_only_as_large_and_as_deep_as_at_a_door() {
    let text = |bytes| Put::Text("x".repeat(bytes));
    assert_eq!(put(text(1_000_000)), Ok(()));
    assert_eq!(put(text(2_000_000)), Err(Code::TooLarge));
    assert_eq!(put((0..64).fold(text(0), |it, _| Put::Nested(it.into()))), Err(Code::TooLarge));
}

#[test]
fn a_message_that_would_swell_in_memory_is_too_large() {
    let rows = |count| Put::Rows(vec![[Default::default()].into(); count]);
    assert_eq!(put(rows(1000)), Ok(()));
    assert_eq!(put(rows(50_000)), Err(Code::TooLarge));
}

#[tokio::test]
async fn a_handler_has_no_runtime_though_its_test_has_one() {
    assert_eq!(put(Put::Spawn), Err(Code::Panicked));
}
