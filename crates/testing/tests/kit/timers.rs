//! Timers that are due at the same time fire in the order in which they were set.

use std::time::Duration;

use decant::{Actor, Context, Game, Handle, Inbox, data, message};
use decant_testing::World;

const DELAY: Duration = Duration::from_millis(500);

#[data]
#[derive(Default)]
struct Stage {
    shown: Vec<u32>,
}

#[data]
struct Say(Vec<u32>);
message!(Say, "say");

#[data]
struct Show(u32);
message!(Show, "show");

impl Actor for Stage {
    const KIND: &str = "stage";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Say>().internal::<Show>();
    }
}

impl Handle<Say> for Stage {
    fn handle(&mut self, Say(lines): Say, cx: &mut Context<Self>) {
        for line in lines {
            cx.after(DELAY, Show(line));
        }
    }
}

impl Handle<Show> for Stage {
    fn handle(&mut self, Show(line): Show, _: &mut Context<Self>) {
        self.shown.push(line);
    }
}

#[test]
fn lines_that_are_each_delayed_by_a_timer_keep_their_order() {
    let (mut world, stage) = (World::new(Game::new(1).actor::<Stage>()), Stage::at(1));
    let ann = world.join(&stage, "ann").unwrap();
    world.ask(&ann, Say(Vec::from_iter(0..10))).unwrap();
    (10..20).for_each(|line| world.ask(&ann, Say(vec![line])).unwrap());
    world.advance(DELAY);
    assert_eq!(world.state(&stage).unwrap().shown, Vec::from_iter(0..20));
}
