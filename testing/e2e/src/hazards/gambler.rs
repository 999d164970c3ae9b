//! A player written in ordinary Rust: the system's clock, its randomness and a `HashMap`.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    path::PathBuf,
    time::{Duration, SystemTime},
};

use decant::{Actor, Context, Handle, Inbox, data, message};

#[data]
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Gambler {
    pub coins: u64,
    pub items: HashMap<u64, u64>,
    /// The system's time of the last [`Act::Visit`], since 1970.
    pub last_visit: Duration,
}

/// Is answered with nothing, so no output shows what it did.
#[data]
pub enum Act {
    Visit,
    /// Reads the clock only to the day, as a daily reward does.
    ClaimDailyReward,
    /// Appends this number to the file, as a line.
    Note(PathBuf, u64),
    /// Spoils the state, and panics.
    Panic,
}
message!(Act, "act");

/// Wins random coins and items, and sells the item that the map lists first. Is answered with the
/// state after that.
#[data]
pub struct Gamble;
message!(Gamble, "gamble" => Gambler);

#[data]
pub struct Show;
message!(Show, "show" => Gambler);

pub fn system_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970")
}

impl Actor for Gambler {
    const KIND: &str = "gambler";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Act>().public::<Gamble>().public::<Show>();
    }
}

impl Handle<Act> for Gambler {
    fn handle(&mut self, act: Act, _: &mut Context<Self>) {
        match act {
            Act::Visit => self.last_visit = system_time(),
            Act::ClaimDailyReward => self.coins = system_time().as_secs() / 86_400,
            Act::Note(path, number) => super::append(&path, &format!("{number}\n")),
            Act::Panic => {
                self.coins += 1_000_000;
                panic!("as ordered");
            }
        }
    }
}

impl Handle<Gamble> for Gambler {
    fn handle(&mut self, _: Gamble, cx: &mut Context<Self>) -> Gambler {
        let dice = RandomState::new();
        self.items.extend((0..4).map(|item| (dice.hash_one(item), dice.hash_one(item) % 100)));
        let first = *self.items.keys().next().expect("it has just won some");
        self.coins += self.items.remove(&first).unwrap_or_default();
        self.handle(Show, cx)
    }
}

impl Handle<Show> for Gambler {
    fn handle(&mut self, _: Show, _: &mut Context<Self>) -> Gambler {
        Gambler { coins: self.coins, items: self.items.clone(), last_visit: self.last_visit }
    }
}
