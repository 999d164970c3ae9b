//! Nothing that a game does with its dice changes what the runtime does.

use std::{collections::BTreeSet, time::Duration};

use decant::{Actor, Context, EffectId, Game, Handle, Inbox, Job, data, message};
use decant_testing::World;

#[data]
#[derive(Default)]
struct Daily {
    rings: u32,
    effects: Vec<EffectId>,
}

#[data]
struct Deal;
message!(Deal, "deal");

#[data]
struct Ring;
message!(Ring, "ring");

#[data]
struct Call;
message!(Call, "call" => Ring);

impl Actor for Daily {
    const KIND: &str = "daily";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Deal>().internal::<Ring>();
    }
}

impl Handle<Deal> for Daily {
    fn handle(&mut self, _: Deal, cx: &mut Context<Self>) {
        for _ in 0..2 {
            cx.random().seed(20_270_105);
            cx.after(Duration::from_secs(1), Ring);
            self.effects.push(cx.effect(Call));
        }
    }
}

impl Handle<Ring> for Daily {
    fn handle(&mut self, _: Ring, _: &mut Context<Self>) {
        self.rings += 1;
    }
}

#[test]
fn no_timer_or_effect_replaces_another_because_a_game_seeds_its_dice() {
    let game = Game::new(1).actor::<Daily>().effect(|_: Call, _: Job| async { Ring });
    let (mut world, daily) = (World::new(game), Daily::at(1));
    let ann = world.join(&daily, "ann").unwrap();
    (0..3).for_each(|_| world.ask(&ann, Deal).unwrap());
    world.run_effects();
    world.advance(Duration::from_secs(2));

    let Daily { rings, effects } = world.state(&daily).unwrap();
    assert_eq!((rings, BTreeSet::from_iter(effects).len()), (12, 6));
}
