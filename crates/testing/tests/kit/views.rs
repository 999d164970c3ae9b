//! What clients are shown of their actors.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use decant::{
    Actor, Blob, Client, Code, Context, Game, Handle, HasView, Inbox, SessionId, data, message,
};
use decant_testing::{Session, World};

const PERIOD: Duration = Duration::from_millis(100);
/// A view that has failed is tried again after this time.
const RETRY: Duration = Duration::from_secs(1);

thread_local!(static VIEWS_MADE: Cell<u32> = const { Cell::new(0) });

/// Each team sees its own units. The team with the number 13 can't be shown while it has any.
#[data]
#[derive(Default)]
struct Field<const REAL_TIME: bool> {
    teams: BTreeMap<String, u8>,
    units: BTreeMap<u32, (u8, i32)>,
    terrain: Blob,
}

#[data]
#[derive(Debug, PartialEq)]
struct Sight {
    units: BTreeMap<u32, i32>,
    terrain: Blob,
}

#[data]
enum Order {
    Enlist(u8),
    Place { unit: u32, team: u8, at: i32 },
    Terrain(usize),
    StartTicking,
    Tick,
    SpoilAndPanic,
}
message!(Order, "order");

impl<const REAL_TIME: bool> Actor for Field<REAL_TIME> {
    const KIND: &str = "field";
    const REAL_TIME: bool = REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Order>().view();
    }
}

impl<const REAL_TIME: bool> Handle<Order> for Field<REAL_TIME> {
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) {
        match order {
            Order::Enlist(team) => {
                _ = self.teams.insert(cx.client().unwrap().subject.clone(), team)
            }
            Order::Place { unit, team, at } => _ = self.units.insert(unit, (team, at)),
            Order::Terrain(bytes) => self.terrain = vec![7; bytes].into(),
            Order::StartTicking => _ = cx.every(PERIOD, Order::Tick),
            Order::Tick => self.units.values_mut().for_each(|unit| unit.1 += 1),
            Order::SpoilAndPanic => {
                self.units.clear();
                panic!("as asked");
            }
        }
    }
}

impl<const REAL_TIME: bool> HasView for Field<REAL_TIME> {
    type Group = u8;
    type View = Sight;
    const PERIOD: Duration = PERIOD;

    fn group(&self, _: SessionId, client: &Client) -> u8 {
        self.teams.get(&client.subject).copied().unwrap_or(0)
    }

    fn view(&self, team: &u8) -> Sight {
        VIEWS_MADE.set(VIEWS_MADE.get() + 1);
        let own = self.units.iter().filter(|(_, unit)| unit.0 == *team);
        let units = BTreeMap::from_iter(own.map(|(id, unit)| (*id, unit.1)));
        assert!(*team != 13 || units.is_empty(), "a secret reason");
        Sight { units, terrain: self.terrain.clone() }
    }
}

fn game<const REAL_TIME: bool>() -> Game {
    Game::new(1).actor::<Field<REAL_TIME>>()
}

fn watch<const R: bool>(world: &mut World, name: &str, team: u8) -> Session<Field<R>> {
    let session = world.join(&Field::at("f"), name).unwrap();
    world.ask(&session, Order::Enlist(team)).unwrap();
    world.view(&session).unwrap();
    session
}

/// A field on which each of the teams 0 and 1 has 50 units that move, and a client of the first.
fn battle<const R: bool>() -> (World, Session<Field<R>>) {
    let mut world = World::new(game::<R>());
    let ann = watch(&mut world, "ann", 0);
    for unit in 0..100 {
        world.ask(&ann, Order::Place { unit, team: unit as u8 % 2, at: 0 }).unwrap();
    }
    world.ask(&ann, Order::StartTicking).unwrap();
    world.advance(3 * PERIOD + PERIOD / 2);
    (world, ann)
}

#[track_caller]
fn assert_mirrors<const R: bool>(world: &mut World, session: &Session<Field<R>>, team: u8) {
    let field = world.state(&Field::<R>::at("f")).unwrap();
    assert_eq!(world.view(session), Ok(field.view(&team)));
}

#[test]
fn each_client_gets_its_own_groups_view_whole_once_and_then_patches_in_step_with_the_ticks() {
    let (world, ann) = &mut battle::<false>();
    let (bob, before) = (watch::<false>(world, "bob", 1), world.view_traffic(ann).patches);
    for _ in 0..10 {
        world.ask(ann, Order::Enlist(0)).unwrap();
        world.advance(PERIOD);
        assert_mirrors(world, ann, 0);
        assert_mirrors(world, &bob, 1);
    }
    assert_eq!(world.view_traffic(ann).patches - before, 10);
    assert_eq!([ann, &bob].map(|it| world.view_traffic(it).wholes), [1, 1]);
}

#[test]
fn a_client_that_changes_its_group_is_patched_to_the_other_view() {
    let (world, ann) = &mut battle::<false>();
    world.ask(ann, Order::Enlist(1)).unwrap();
    world.advance(PERIOD);
    assert_mirrors(world, ann, 1);
    assert_eq!(world.view_traffic(ann).wholes, 1);
}

#[test]
fn many_turns_make_one_patch_in_each_period_and_an_unchanged_view_makes_none() {
    let world = &mut World::new(game::<false>());
    let (ann, bob) = (watch::<false>(world, "ann", 0), watch::<false>(world, "bob", 1));
    for at in 0..100 {
        world.ask(&ann, Order::Place { unit: 1, team: 0, at }).unwrap();
        world.advance(PERIOD / 10);
    }
    world.ask(&ann, Order::SpoilAndPanic).unwrap_err();
    world.advance(10 * PERIOD);
    assert_eq!(world.view(&ann).unwrap().units[&1], 99);
    let patches = [ann, bob].map(|it| world.view_traffic(&it).patches);
    assert!(matches!(patches, [10 | 11, 0]), "{patches:?}");
}

#[test]
fn a_client_that_was_away_through_a_drain_gets_one_patch() {
    let (world, ann) = &mut battle::<false>();
    watch::<false>(world, "bob", 0);
    let before = world.view_traffic(ann);
    world.drop_out(ann);
    world.advance(Duration::from_secs(30));
    world.move_to(game::<false>()).unwrap();
    world.advance(Duration::from_secs(30));
    world.come_back(ann);
    assert_mirrors(world, ann, 0);
    let after = world.view_traffic(ann);
    assert_eq!((after.wholes, after.patches), (1, before.patches + 1));
}

#[test]
fn a_drain_costs_no_whole_view_and_a_crash_one() {
    fn check<const R: bool>() {
        let (world, ann) = &mut battle::<R>();
        world.move_to(game::<R>()).unwrap();
        world.advance(PERIOD);
        assert_eq!(world.view_traffic(ann).wholes, 1);
        assert_mirrors(world, ann, 0);
        world.advance(2 * PERIOD);
        world.crash();
        // The actor first waits for a history that its last owner might have sent.
        world.advance(PERIOD + Duration::from_millis(250));
        assert_eq!((world.view_traffic(ann).wholes, world.rewinds(ann)), (2, R.into()));
        assert_mirrors(world, ann, 0);
    }
    check::<false>();
    check::<true>();
}

#[test]
fn a_view_that_panics_is_stale_only_for_its_group_and_only_while_it_does() {
    let (world, ann) = &mut battle::<false>();
    let eve = watch::<false>(world, "eve", 13);
    world.ask(&eve, Order::Place { unit: 500, team: 13, at: 0 }).unwrap();
    world.advance(PERIOD);
    let why = world.view(&eve).unwrap_err();
    assert_eq!(why.code, Code::Panicked);
    assert_mirrors(world, ann, 0);

    world.ask(&eve, Order::Place { unit: 500, team: 0, at: 0 }).unwrap();
    world.advance(RETRY);
    assert_mirrors(world, &eve, 13);
    assert_eq!(world.view_traffic(&eve).wholes, 1);
}

#[test]
fn a_view_over_the_limit_is_stale_and_closes_nobody() {
    let world = &mut World::new(game::<false>());
    let ann = watch::<false>(world, "ann", 0);
    for (bytes, code) in [(5 << 20, Some(Code::TooLarge)), (1 << 20, None)] {
        world.ask(&ann, Order::Terrain(bytes)).unwrap();
        world.advance(RETRY);
        assert_eq!(world.view(&ann).err().map(|why| why.code), code);
    }
    assert_mirrors(world, &ann, 0);
}

#[test]
fn a_large_change_to_many_groups_views_is_written_a_part_at_a_time() {
    let world = &mut World::new(game::<false>());
    let all = Vec::from_iter((20..80).map(|it| watch::<false>(world, &format!("p{it}"), it)));
    let served =
        |world: &World| all.iter().filter(|it| world.view_traffic(it).bytes > 1 << 20).count();
    world.advance(PERIOD);
    VIEWS_MADE.set(0);
    world.ask(&all[0], Order::Terrain(1 << 20)).unwrap();
    world.advance(PERIOD);
    assert!((16..30).contains(&VIEWS_MADE.get()), "{}", VIEWS_MADE.get());
    world.advance(Duration::from_secs(6));
    assert_eq!(served(world), all.len());
    assert_mirrors(world, &all[59], 79);
}

#[test]
fn a_view_that_is_too_large_to_take_along_comes_whole_after_a_drain() {
    let world = &mut World::new(game::<false>());
    let all = [20, 21].map(|it| watch::<false>(world, &format!("p{it}"), it));
    world.ask(&all[0], Order::Terrain(3 << 20)).unwrap();
    world.advance(10 * PERIOD);
    world.move_to(game::<false>()).unwrap();
    world.advance(10 * PERIOD);
    assert_eq!(all.iter().map(|it| world.view_traffic(it).wholes).sum::<u64>(), 3);
    assert_mirrors(world, &all[0], 20);
    assert_mirrors(world, &all[1], 21);
}
