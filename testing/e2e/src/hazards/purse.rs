//! A purse whose handler charges another price in the next version. Its state keeps its shape.

use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, message};
use serde::{Deserialize, Serialize};

pub const OLD_PRICE: u64 = 10;
pub const NEW_PRICE: u64 = 30;

#[derive(Default, Serialize, Deserialize)]
pub struct Purse<const R: bool, const PRICE: u64 = OLD_PRICE> {
    spent: u64,
}

/// Its answer is the same in every version, so comparing outputs can't tell them apart.
#[derive(Serialize, Deserialize)]
pub enum Use {
    Buy,
    /// Starts a fast timer, so that there are always turns since the last snapshot.
    KeepBusy,
    Tick,
    /// The same two, with a timer on which the next version panics.
    KeepRattling,
    Rattle,
}
message!(Use, "use");

/// Costs the old price, and the next version takes it from no player.
#[derive(Serialize, Deserialize)]
pub struct Tip;
message!(Tip, "tip");

#[derive(Serialize, Deserialize)]
pub struct Spent;
message!(Spent, "spent" => u64);

impl<const R: bool, const PRICE: u64> Actor for Purse<R, PRICE> {
    const KIND: &str = if R { "replayed-purse" } else { "saved-purse" };
    const REPLAY: bool = R;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Use>().public::<Spent>();
        if PRICE == OLD_PRICE {
            inbox.public::<Tip>();
        } else {
            inbox.internal::<Tip>();
        }
    }
}

impl<const R: bool, const PRICE: u64> Handle<Use> for Purse<R, PRICE> {
    fn handle(&mut self, message: Use, cx: &mut Context<Self>) {
        match message {
            Use::Buy => self.spent += PRICE,
            Use::KeepBusy => _ = cx.every(Duration::from_millis(2), Use::Tick),
            Use::Tick => {}
            Use::KeepRattling => _ = cx.every(Duration::from_millis(2), Use::Rattle),
            Use::Rattle => assert_eq!(PRICE, OLD_PRICE, "the purse bursts"),
        }
    }
}

impl<const R: bool, const PRICE: u64> Handle<Spent> for Purse<R, PRICE> {
    fn handle(&mut self, _: Spent, _: &mut Context<Self>) -> u64 {
        self.spent
    }
}

impl<const R: bool, const PRICE: u64> Handle<Tip> for Purse<R, PRICE> {
    fn handle(&mut self, _: Tip, _: &mut Context<Self>) {
        self.spent += OLD_PRICE;
    }
}
