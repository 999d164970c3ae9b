//! A call with a key has one outcome, whichever of its subject's tokens have `backend`.

use decant::{
    Actor, Asker, Client, Code, Context, Game, Handle, HandleLater, Inbox, Ref, data, message,
};
use decant_core::api::calls::{Call, DEDUPLICATOR, IdempotencyKey, Outcome, deduplicator_of};
use decant_testing::World;
use decant_wire::typed;

#[data]
#[derive(Default)]
struct Shop {
    is_open: bool,
    sold: u32,
}

#[data]
struct Buy;
message!(Buy, "buy" => u32);

#[data]
struct Open;
message!(Open, "open");

impl Actor for Shop {
    const KIND: &str = "shop";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Buy>().backend::<Open>();
    }
}

impl Handle<Buy> for Shop {
    fn handle(&mut self, _: Buy, _: &mut Context<Self>) -> u32 {
        assert!(self.is_open, "a secret");
        self.sold += 1;
        self.sold
    }
}

impl Handle<Open> for Shop {
    fn handle(&mut self, _: Open, _: &mut Context<Self>) {
        self.is_open = true;
    }
}

/// An earlier release of the shop, in which `open` is public, but nobody is admitted.
#[data]
#[derive(Default)]
struct ShutShop {
    is_open: bool,
    sold: u32,
}

impl Actor for ShutShop {
    const KIND: &str = Shop::KIND;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Open>();
    }

    fn admit(&self, _: &decant::Address, _: &Client) -> Result<(), String> {
        Err("it is shut".into())
    }
}

impl Handle<Open> for ShutShop {
    fn handle(&mut self, _: Open, _: &mut Context<Self>) {}
}

/// It only lends its type to the addresses of Decant's own deduplicators.
#[data]
#[derive(Default)]
struct Desk {}

impl Actor for Desk {
    const KIND: &str = DEDUPLICATOR;

    fn register(_: &mut Inbox<Self>) {}
}

impl HandleLater<Call> for Desk {
    fn handle_later(&mut self, _: Call, _: Asker<Call>, _: &mut Context<Self>) {}
}

fn desk(backend: bool, key: &str) -> Ref<Desk> {
    Desk::at(deduplicator_of("ann", backend, key.as_bytes()).key())
}

struct Caller(World);

impl Caller {
    fn new() -> Self {
        Self(World::new(Game::new(1).actor::<Shop>()))
    }

    /// Does what a door does. The fingerprint stands for the message.
    fn call(&mut self, backend: bool, key: &str, name: &str) -> Outcome {
        let client = Client { subject: "ann".into(), backend, ..Client::default() };
        let session = self.0.join_as(&desk(backend, key), client).unwrap();
        let key = Some(IdempotencyKey { text: key.into(), fingerprint: name.len() as u128 });
        let (to, body) = (Shop::at(1).address().clone(), typed::encode(&Buy).unwrap());
        self.0.ask(&session, Call { to, name: name.into(), body, key }).unwrap()
    }

    fn open(&mut self) {
        self.0.ask_as_actor(&Shop::at(1), Open).unwrap();
    }

    fn sold(&self) -> u32 {
        self.0.state(&Shop::at(1)).map_or(0, |it| it.sold)
    }
}

fn code(outcome: &Outcome) -> Option<Code> {
    if let Outcome::Failed(why) = outcome { Some(why.code) } else { None }
}

#[test]
fn no_try_runs_after_a_final_failure_and_a_player_reads_no_backends_panic() {
    for first in [true, false] {
        let mut caller = Caller::new();
        assert_eq!(code(&caller.call(first, "1", "buy")), Some(Code::Panicked));
        caller.open();
        let Outcome::Failed(why) = caller.call(!first, "1", "buy") else { panic!("it has run") };
        assert_eq!((why.code, caller.sold()), (Code::Panicked, 0));
        assert_eq!(why.reason.contains("a secret"), !first);
    }
}

#[test]
fn nor_after_it_was_told_that_its_key_is_taken() {
    for first in [true, false] {
        let mut caller = Caller::new();
        caller.open();
        assert_eq!(code(&caller.call(first, "1", "sell-all")), Some(Code::Unknown));
        for backend in [first, !first] {
            assert!(matches!(caller.call(backend, "1", "buy"), Outcome::KeyIsTaken));
        }
        assert_eq!(caller.sold(), 0);
    }
}

#[test]
fn a_call_that_has_run_is_never_told_that_it_has_not() {
    let mut caller = Caller::new();
    caller.open();
    assert_eq!(code(&caller.call(false, "1", "sell-all")), Some(Code::Unknown));
    assert!(matches!(caller.call(true, "1", "buy"), Outcome::Answer(_)));
    assert_eq!(code(&caller.call(false, "1", "buy")), Some(Code::Ended));
}

#[test]
fn a_backend_gets_the_answer_to_a_call_that_was_first_made_without_backend() {
    let mut caller = Caller::new();
    caller.open();
    for backend in [false, true, false, true] {
        let Outcome::Answer(body) = caller.call(backend, "1", "buy") else { panic!("no answer") };
        assert_eq!(typed::decode::<u32>(&body).unwrap(), 1);
    }
}

#[test]
fn a_token_that_may_not_send_a_message_leaves_its_key_to_one_that_may() {
    let mut caller = Caller::new();
    assert_eq!(code(&caller.call(false, "1", "open")), Some(Code::Denied));
    assert!(matches!(caller.call(true, "1", "open"), Outcome::Answer(_)));
}

#[test]
fn so_it_does_if_it_is_told_that_the_key_is_taken() {
    let mut caller = Caller::new();
    assert_eq!(code(&caller.call(false, "1", "sell-all")), Some(Code::Unknown));
    assert!(matches!(caller.call(false, "1", "open"), Outcome::KeyIsTaken));
    assert!(matches!(caller.call(true, "1", "open"), Outcome::Answer(_)));
}

/// Such a 403 is stored just as the last release has stored each one for the lack of `backend`.
#[test]
fn so_it_does_if_its_refusal_is_stored_without_that_cause() {
    let mut caller = Caller(World::new(Game::new(1).actor::<ShutShop>()));
    assert_eq!(code(&caller.call(false, "1", "open")), Some(Code::Denied));
    caller.0.move_to(Game::new(2).actor::<Shop>()).unwrap();
    assert!(matches!(caller.call(true, "1", "open"), Outcome::Answer(_)));
}

#[test]
fn a_call_runs_once_though_its_deduplicator_is_lost_and_its_repeat_has_another_token() {
    for (first, second) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut caller = Caller::new();
        caller.open();
        assert!(matches!(caller.call(first, "1", "buy"), Outcome::Answer(_)));
        caller.0.reset(&desk(first, "1"));
        let repeat = caller.call(second, "1", "buy");
        assert_eq!((code(&repeat), caller.sold()), (Some(Code::Ended), 1), "{first}, {second}");
        assert!(matches!(caller.call(second, "2", "buy"), Outcome::Answer(_)));
    }
}
