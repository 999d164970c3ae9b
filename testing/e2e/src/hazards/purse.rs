//! A purse whose handler charges another price in the next version. Its state keeps its shape.

use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, data, message};

pub const OLD_PRICE: u64 = 10;
pub const NEW_PRICE: u64 = 30;
/// That of the release in which purses prefer a pool.
pub const POOLED_PRICE: u64 = 1000;

#[data]
#[derive(Default)]
pub struct Purse<const PRICE: u64 = OLD_PRICE> {
    spent: u64,
}

#[data]
pub enum Use {
    Buy,
    /// Starts a fast timer, so that there are always turns since the last snapshot.
    KeepBusy,
    Tick,
}
message!(Use, "use");

#[data]
pub struct Spent;
message!(Spent, "spent" => u64);

impl<const PRICE: u64> Actor for Purse<PRICE> {
    const KIND: &str = "purse";
    const POOL: Option<&str> = if PRICE == POOLED_PRICE { Some("big") } else { None };

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Use>().public::<Spent>();
    }
}

impl<const PRICE: u64> Handle<Use> for Purse<PRICE> {
    fn handle(&mut self, message: Use, cx: &mut Context<Self>) {
        match message {
            Use::Buy => self.spent += PRICE,
            Use::KeepBusy => _ = cx.every(Duration::from_millis(2), Use::Tick),
            Use::Tick => {}
        }
    }
}

impl<const PRICE: u64> Handle<Spent> for Purse<PRICE> {
    fn handle(&mut self, _: Spent, _: &mut Context<Self>) -> u64 {
        self.spent
    }
}
