//! Lots at an auction, in releases that change their state or their timer, carefully or not.

use std::marker::PhantomData;
use std::time::Duration;

use decant::{Actor, Context, Data, Game, Handle, Inbox, Message, Opaque, data, message};
use decant_harness::ledger::Ledger;

/// The release of this name.
pub fn game(name: &str) -> Option<Game> {
    Some(match name {
        "lots-1" => release::<Gold, Close, 1>(1),
        "lots-2-gems" => release::<Gems, Close, 2>(2),
        "lots-2-gems-unversioned" => release::<NeededGems, Close, 1>(2),
        "lots-2-pearls" => release::<Pearls, Close, 2>(2),
        "lots-2-reason" => release::<Gold, CloseWithReason, 1>(2),
        "lots-2-optional-reason" => release::<Gold, CloseWithOptionalReason, 1>(2),
        "lots-3" => release::<Gold, Close, 1>(3),
        "lots-1-opaque" => release::<Opaque<Gold>, Close, 1>(1),
        "lots-2-opaque" => release::<Opaque<Gems>, Close, 1>(2),
        _ => return None,
    })
}

fn release<P: Purse, C: Closing, const VERSION: u32>(version: u32) -> Game {
    let game = Game::new(version).actor::<Ledger>();
    game.actor::<Lot<P, C, VERSION>>()
}

/// What a lot has been bid.
pub trait Purse: Data + Default {
    /// Adds to the gold, and to the gems if it has a place for them. Returns both.
    fn add(&mut self, amount: u64) -> (u64, Option<u64>);
}

#[data]
#[derive(Default)]
pub struct Gold {
    gold: u64,
}

impl Purse for Gold {
    fn add(&mut self, amount: u64) -> (u64, Option<u64>) {
        self.gold += amount;
        (self.gold, None)
    }
}

#[data]
#[derive(Default)]
struct Gems {
    gold: u64,
    #[data(added)]
    gems: u64,
}

impl Purse for Gems {
    fn add(&mut self, amount: u64) -> (u64, Option<u64>) {
        (self.gold, self.gems) = (self.gold + amount, self.gems + amount);
        (self.gold, Some(self.gems))
    }
}

#[data]
#[derive(Default)]
struct NeededGems {
    gold: u64,
    gems: u64,
}

impl Purse for NeededGems {
    fn add(&mut self, amount: u64) -> (u64, Option<u64>) {
        (self.gold, self.gems) = (self.gold + amount, self.gems + amount);
        (self.gold, Some(self.gems))
    }
}

#[data]
#[derive(Default)]
struct Pearls {
    gold: u64,
    #[data(added)]
    pearls: Option<u64>,
}

impl Purse for Pearls {
    fn add(&mut self, amount: u64) -> (u64, Option<u64>) {
        self.gold += amount;
        (self.gold, None)
    }
}

impl<P: Purse> Purse for Opaque<P> {
    fn add(&mut self, amount: u64) -> (u64, Option<u64>) {
        self.update(|purse| purse.add(amount))
    }
}

/// The message of the timer that closes a lot.
pub trait Closing: Message<Reply = ()> + Default + Send {}

impl<C: Message<Reply = ()> + Default + Send> Closing for C {}

#[data]
#[derive(Default)]
pub struct Close {}
message!(Close, "close");

#[data]
#[derive(Default)]
struct CloseWithReason {
    reason: String,
}
message!(CloseWithReason, "close");

#[data]
struct CloseWithOptionalReason {
    #[data(added)]
    reason: String,
}
message!(CloseWithOptionalReason, "close");

impl Default for CloseWithOptionalReason {
    fn default() -> Self {
        Self { reason: "sold".into() }
    }
}

/// Is answered with the gold and the gems so far.
#[data]
pub struct Bid(pub u64);
message!(Bid, "bid" => (u64, Option<u64>));

#[data]
pub struct CloseIn(pub Duration);
message!(CloseIn, "close_in");

#[data]
pub struct IsClosed;
message!(IsClosed, "is_closed" => bool);

#[data]
#[derive(Default)]
pub struct Lot<P = Gold, C = Close, const VERSION: u32 = 1> {
    purse: P,
    is_closed: bool,
    timer: PhantomData<C>,
}

impl<P: Purse, C: Closing, const V: u32> Actor for Lot<P, C, V> {
    const KIND: &str = "lot";
    const VERSION: u32 = V;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Bid>().public::<CloseIn>().public::<IsClosed>().internal::<Timer<C>>();
    }
}

/// Keeps the handler for any closing apart from the others.
#[data]
#[derive(Default)]
struct Timer<C>(C);

impl<C: Closing> Message for Timer<C> {
    const NAME: &'static str = C::NAME;
    type Reply = ();
}

impl<P: Purse, C: Closing, const V: u32> Handle<Bid> for Lot<P, C, V> {
    fn handle(&mut self, Bid(amount): Bid, _: &mut Context<Self>) -> (u64, Option<u64>) {
        self.purse.add(amount)
    }
}

impl<P: Purse, C: Closing, const V: u32> Handle<CloseIn> for Lot<P, C, V> {
    fn handle(&mut self, CloseIn(delay): CloseIn, cx: &mut Context<Self>) {
        cx.after(delay, Timer::<C>::default());
    }
}

impl<P: Purse, C: Closing, const V: u32> Handle<Timer<C>> for Lot<P, C, V> {
    fn handle(&mut self, _: Timer<C>, _: &mut Context<Self>) {
        self.is_closed = true;
    }
}

impl<P: Purse, C: Closing, const V: u32> Handle<IsClosed> for Lot<P, C, V> {
    fn handle(&mut self, _: IsClosed, _: &mut Context<Self>) -> bool {
        self.is_closed
    }
}
