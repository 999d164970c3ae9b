//! Kinds that prefer a pool.

use decant::{Actor, Context, Game, Handle, Inbox, data, message};
use decant_testing::World;

#[data]
#[derive(Default)]
struct Match<const RELEASE: usize> {
    goals: u32,
}

#[data]
struct Score;
message!(Score, "score" => u32);

impl<const RELEASE: usize> Actor for Match<RELEASE> {
    const KIND: &str = "match";
    const POOL: Option<&str> = [None, Some("big"), Some("big machines")][RELEASE];

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Score>();
    }
}

impl<const RELEASE: usize> Handle<Score> for Match<RELEASE> {
    fn handle(&mut self, _: Score, _: &mut Context<Self>) -> u32 {
        self.goals += 1;
        self.goals
    }
}

#[test]
fn a_release_gives_a_kind_a_pool_and_its_rollback_takes_it_away() {
    let (old, new) = (Game::new(1).actor::<Match<0>>(), Game::new(2).actor::<Match<1>>());
    let (mut world, game) = (World::new(old.clone()), Match::<0>::at("final"));
    let ann = world.join(&game, "ann").unwrap();
    assert_eq!((world.ask(&ann, Score), world.pool(&game)), (Ok(1), None));
    world.move_to(new).unwrap();
    assert_eq!((world.ask(&ann, Score), world.pool(&game)), (Ok(2), Some("big".into())));
    world.move_to(old).unwrap();
    assert_eq!((world.ask(&ann, Score), world.pool(&game)), (Ok(3), None));
}

#[test]
#[should_panic(expected = "the pool of a match must be named with")]
fn a_pool_that_no_node_could_name_is_refused() {
    let _ = Game::new(1).actor::<Match<2>>();
}
