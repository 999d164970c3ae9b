//! What a turn was acknowledged with comes back equal, from a state, a letter, a timer, an answer and
//! an effect. A value that wouldn't fails its turn.

use std::net::IpAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use decant::{
    Actor, Asker, Code, Context, EffectId, Failure, Game, Handle, HandleAnswer, HandleLater, Inbox,
    Job, Opaque, SessionId, TimerId, data, message,
};
use decant_testing::World;
use serde_json::{Value, json};

#[data]
#[derive(Debug)]
enum Thing {
    Ids { session: Option<SessionId>, timer: TimerId, effect: EffectId, ip: IpAddr },
    Nils { asker: Option<Asker<Make>>, best: Option<Option<u8>>, value: Option<Opaque<Value>> },
    Json { value: Opaque<Value> },
    Chain { first: Link },
    Wide { number: u128 },
}

#[data]
#[derive(Debug)]
struct Link {
    next: Option<Box<Link>>,
}

#[data]
enum Sort {
    Ids,
    Nils,
    Json(Opaque<Value>),
    /// A `Value` with this key, backwards.
    Keyed(String),
    Chain(usize),
    Wide,
}

#[data]
#[derive(Debug, Copy)]
enum Way {
    State,
    Letter,
    Timer,
    /// As the letter of an ask, its answer, and its `Then`.
    Ask,
    Effect,
}
const WAYS: [Way; 5] = [Way::State, Way::Letter, Way::Timer, Way::Ask, Way::Effect];

/// It is answered with what was made, in words.
#[data]
struct Make(Sort, Way);
message!(Make, "make" => String);

#[data]
struct Relay(Make);
message!(Relay, "relay");

#[data]
struct Store(Thing);
message!(Store, "store");

#[data]
struct Echo(Thing);
message!(Echo, "echo" => Store);

#[data]
#[derive(Default)]
struct Chest {
    made: Vec<String>,
    things: Vec<Thing>,
}

impl Actor for Chest {
    const KIND: &str = "chest";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Make>().public::<Relay>();
        inbox.internal::<Store>().internal::<Echo>().answer::<Echo>();
    }
}

impl HandleLater<Make> for Chest {
    fn handle_later(&mut self, Make(sort, way): Make, asker: Asker<Make>, cx: &mut Context<Self>) {
        let thing = match sort {
            Sort::Ids => {
                let (timer, effect) = (TimerId(7), EffectId(u128::MAX));
                Thing::Ids { session: cx.session(), timer, effect, ip: [10, 0, 0, 1].into() }
            }
            Sort::Nils => Thing::Nils {
                asker: Some(asker),
                best: Some(None),
                value: Some(Value::Null.into()),
            },
            Sort::Json(value) => Thing::Json { value: json!({ "said": [*value] }).into() },
            Sort::Keyed(key) => Thing::Json {
                value: Value::from_iter([(String::from_iter(key.chars().rev()), 1)]).into(),
            },
            Sort::Chain(links) => {
                let link = |next, _| Link { next: Some(Box::new(next)) };
                Thing::Chain { first: (1..links).fold(Link { next: None }, link) }
            }
            Sort::Wide => Thing::Wide { number: u128::MAX },
        };
        self.made.push(format!("{thing:?}"));
        cx.answer(asker, format!("{thing:?}"));
        let me = &Self::at(cx.key());
        match way {
            Way::State => self.things.push(thing),
            Way::Letter => cx.tell(me, Store(thing)),
            Way::Timer => _ = cx.after(Duration::from_secs(1), Store(thing)),
            Way::Ask => cx.ask(me, Echo(thing.clone()), thing),
            Way::Effect => _ = cx.effect(Echo(thing)),
        }
    }
}

impl Handle<Relay> for Chest {
    fn handle(&mut self, Relay(make): Relay, cx: &mut Context<Self>) {
        cx.tell(&Self::at(cx.key()), make);
    }
}

impl Handle<Store> for Chest {
    fn handle(&mut self, Store(thing): Store, _: &mut Context<Self>) {
        self.things.push(thing);
    }
}

impl Handle<Echo> for Chest {
    fn handle(&mut self, Echo(thing): Echo, _: &mut Context<Self>) -> Store {
        Store(thing)
    }
}

impl HandleAnswer<Echo> for Chest {
    type Then = Thing;

    fn handle_answer(&mut self, it: Result<Store, Failure>, then: Thing, _: &mut Context<Self>) {
        assert_eq!(format!("{:?}", it.unwrap().0), format!("{then:?}"));
        self.things.push(then);
    }
}

/// Asks for a thing, and checks that the actor ends up with just that, or else with nothing.
fn make(sort: Sort, way: Way) -> Result<(), Failure> {
    let echo = |Echo(thing), _: Job| async { Store(thing) };
    let mut world = World::new(Game::new(1).actor::<Chest>().effect(echo));
    let chest = Chest::at(1);
    let ann = world.join(&chest, "ann").unwrap();
    let made = world.ask(&ann, Make(sort, way));
    world.run_effects();
    world.advance(Duration::from_secs(2));
    let state = world.state(&chest).unwrap();
    assert_eq!(state.made, Vec::from_iter(made.clone()), "{way:?}");
    assert_eq!(Vec::from_iter(state.things.iter().map(|it| format!("{it:?}"))), state.made);
    made.map(drop)
}

fn comes_back(sort: impl Fn() -> Sort) {
    for way in WAYS {
        assert_eq!(make(sort(), way), Ok(()));
    }
}

fn fails_its_turn(sort: impl Fn() -> Sort, words: &str) {
    // A node fails the turn of any state that can't be saved, and the kit fails the test.
    let why = catch_unwind(AssertUnwindSafe(|| make(sort(), Way::State))).unwrap_err();
    let why = why.downcast::<String>().unwrap();
    assert!(why.contains("can't be saved") && why.contains(words), "{why}");
    for &way in &WAYS[1..] {
        let why = make(sort(), way).unwrap_err();
        assert!(why.code == Code::Panicked && why.reason.contains(words), "{way:?}: {why}");
    }
}

/// Runs a test with as much stack as a node gives its turns.
fn on_a_deep_stack(test: impl FnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new().stack_size(decant_wire::typed::STACK_BYTES);
    thread.spawn(test).unwrap().join().unwrap();
}

#[test]
fn ids_addresses_and_wide_numbers_come_back() {
    comes_back(|| Sort::Ids);
    comes_back(|| Sort::Wide);
}

#[test]
fn some_of_nothing_comes_back_as_some() {
    comes_back(|| Sort::Nils);
}

#[test]
fn the_asker_of_a_message_that_was_only_told_comes_back_from_an_option() {
    let (mut world, chest) = (World::new(Game::new(1).actor::<Chest>()), Chest::at(1));
    let ann = world.join::<Chest>(&chest, "ann").unwrap();
    world.ask(&ann, Relay(Make(Sort::Nils, Way::State))).unwrap();
    assert!(matches!(
        world.state(&chest).unwrap().things[..],
        [Thing::Nils { asker: Some(_), .. }]
    ));
}

#[test]
fn the_deepest_body_of_a_client_can_be_passed_on() {
    comes_back(|| Sort::Json((0..61).fold(json!(1), |inner, _| json!([inner])).into()));
}

#[test]
fn a_long_chain_comes_back_and_one_that_is_too_long_fails_its_turn() {
    on_a_deep_stack(|| {
        comes_back(|| Sort::Chain(1100));
        fails_its_turn(|| Sort::Chain(2100), "levels deep");
    });
}

#[test]
fn an_opaque_value_that_serde_cannot_read_again_fails_its_turn() {
    for way in WAYS {
        let key = String::from_iter("$serde_json::private::RawValue".chars().rev());
        let why = make(Sort::Keyed(key), way).unwrap_err();
        assert!(why.code == Code::Panicked && why.reason.contains("can't be saved"), "{why}");
    }
}

#[test]
fn no_key_in_a_players_body_makes_a_state_unloadable() {
    // The key that sorts first is the one that counts, in a body as in a state.
    #[data]
    enum Unsorted {
        Json {
            a: u8,
            #[data(name = "$serde_json::private::RawValue")]
            b: u8,
        },
    }

    #[data]
    struct Forged(Unsorted, Way);
    message!(Forged, "make" => String);

    impl Handle<Forged> for Chest {
        fn handle(&mut self, _: Forged, _: &mut Context<Self>) -> String {
            unreachable!("it isn't registered")
        }
    }

    let (mut world, chest) = (World::new(Game::new(1).actor::<Chest>()), Chest::at(1));
    let ann = world.join::<Chest>(&chest, "ann").unwrap();
    let answer = world.ask(&ann, Forged(Unsorted::Json { a: 1, b: 2 }, Way::State));
    assert_eq!(answer.map_err(|why| why.code), Err(Code::Malformed));
    assert!(world.state(&chest).unwrap().things.is_empty());
}
