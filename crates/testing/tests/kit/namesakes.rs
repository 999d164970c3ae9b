//! Two types of message may share a name, and neither runs the other's handler.

use std::time::Duration;

use decant::{
    Actor, Address, Code, Context, Failure, Game, Handle, HandleAnswer, HandleUndelivered, Inbox,
    data, message,
};
use decant_testing::World;

#[data]
struct AddCoins;
message!(AddCoins, "add" => Added);

#[data]
struct AddFame;
message!(AddFame, "add" => Added);

#[data]
struct Added;
message!(Added, "added");

#[data]
enum Do {
    PayIn,
    Boast,
    AskGuild,
    TellHero,
    SetTimer,
    StartEffect,
}
message!(Do, "do");

/// Each `add` fails here, and so goes back.
#[data]
#[derive(Default)]
struct House<const IS_BANK: bool>;
type Bank = House<true>;
type Guild = House<false>;

impl<const IS_BANK: bool> Actor for House<IS_BANK> {
    const KIND: &str = if IS_BANK { "bank" } else { "guild" };

    fn register(inbox: &mut Inbox<Self>) {
        _ = if IS_BANK { inbox.internal::<AddCoins>() } else { inbox.internal::<AddFame>() };
    }
}

impl<const IS_BANK: bool, M: decant::Message> Handle<M> for House<IS_BANK> {
    fn handle(&mut self, _: M, _: &mut Context<Self>) -> M::Reply {
        panic!("closed today")
    }
}

/// It has handlers for both types, and lists those for coins.
#[data]
#[derive(Default)]
struct Hero {
    coins: u64,
}

impl Actor for Hero {
    const KIND: &str = "hero";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Do>().internal::<AddCoins>().internal::<Added>();
        inbox.answer::<AddCoins>().undelivered::<AddCoins>();
    }
}

impl Handle<Do> for Hero {
    fn handle(&mut self, order: Do, cx: &mut Context<Self>) {
        match order {
            Do::PayIn => cx.tell(&Bank::at(1), AddCoins),
            Do::Boast => cx.tell(&Guild::at(1), AddFame),
            Do::AskGuild => cx.ask(&Guild::at(1), AddFame, ()),
            Do::TellHero => cx.tell(&Hero::at("bob"), AddFame),
            Do::SetTimer => _ = cx.after(Duration::ZERO, AddFame),
            Do::StartEffect => _ = cx.effect(AddFame),
        }
    }
}

macro_rules! handlers_for {
    ($($message:ty),*) => {$(
        impl Handle<$message> for Hero {
            fn handle(&mut self, _: $message, _: &mut Context<Self>) -> Added {
                Added
            }
        }

        impl HandleAnswer<$message> for Hero {
            type Then = ();

            fn handle_answer(&mut self, _: Result<Added, Failure>, (): (), _: &mut Context<Self>) {}
        }
    )*};
}
handlers_for!(AddCoins, AddFame);

impl Handle<Added> for Hero {
    fn handle(&mut self, _: Added, _: &mut Context<Self>) {}
}

impl HandleUndelivered<AddCoins> for Hero {
    fn on_undelivered(&mut self, _: AddCoins, _: &Address, _: &Failure, _: &mut Context<Self>) {
        self.coins += 1;
    }
}

fn start() -> World {
    let game = Game::new(1).actor::<Hero>().actor::<Bank>().actor::<Guild>();
    let mut world = World::new(game.effect(|_: AddCoins, _| async { Added }));
    world.allow_warnings();
    world
}

#[test]
fn a_letter_comes_back_only_to_the_handler_of_its_own_type() {
    let (mut world, hero) = (start(), &Hero::at("ann"));
    let ann = world.join(hero, "ann").unwrap();
    for (order, coins) in [(Do::Boast, 0), (Do::PayIn, 1)] {
        world.ask(&ann, order).unwrap();
        assert_eq!((world.state(hero).unwrap().coins, world.parked(hero).len()), (coins, 1));
    }
}

#[test]
fn a_turn_fails_if_what_it_starts_would_reach_a_namesakes_handler() {
    let mut world = start();
    let ann = world.join(&Hero::at("ann"), "ann").unwrap();
    let orders = [Do::AskGuild, Do::TellHero, Do::SetTimer, Do::StartEffect];
    let results = orders.map(|order| world.ask(&ann, order).map_err(|why| why.code));
    assert_eq!(results, [Err(Code::Panicked); 4]);
}

#[test]
fn nor_does_it_reach_the_other_once_its_receiver_has_dropped_the_name() {
    let (mut world, hero) = (start(), &Hero::at("ann"));
    world.ask_as_actor(hero, Do::Boast).unwrap();
    world.move_to(Game::new(2).actor::<Hero>().actor::<Bank>()).unwrap();
    assert_eq!((world.state(hero).unwrap().coins, world.parked(hero).len()), (0, 1));
}

#[test]
fn nor_if_it_comes_back_only_after_that_release() {
    let (mut world, hero) = (start(), &Hero::at("ann"));
    world.move_to(Game::new(2).actor::<Hero>().actor::<Bank>()).unwrap();
    world.ask_as_actor(hero, Do::Boast).unwrap();
    world.crash();
    world.advance(Duration::from_secs(3700));
    assert_eq!((world.state(hero).unwrap().coins, world.parked(hero).len()), (0, 1));
}
