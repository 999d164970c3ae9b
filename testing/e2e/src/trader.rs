//! Actors that pass coins around. A letter that is lost or runs twice changes how many there are.

use std::{collections::BTreeMap, time::Duration};

use decant::{Actor, Client, Context, Failure, Handle, Inbox, SessionId, message};
use serde::{Deserialize, Serialize};

/// Those with even numbers are saved after each turn, and those with odd ones are replayed.
#[derive(Default, Serialize, Deserialize)]
pub struct Trader<const REPLAY: bool> {
    books: Books,
    /// How many payments it has sent to each trader, and the number of the last one from each.
    sent_to: BTreeMap<u32, u64>,
    last_from: BTreeMap<u32, u64>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books {
    pub coins: i64,
    pub sent: u64,
    pub received: u64,
    /// Payments that had another number than was due.
    pub out_of_turn: u64,
    /// The subjects of its sessions.
    pub present: Vec<String>,
    pub rings: u64,
    /// That of the turn which answered.
    pub generation: u64,
}

/// Gives a trader new coins.
#[derive(Serialize, Deserialize)]
pub struct Mint(pub i64);
message!(Mint, "mint" => ());

/// Has a trader pay the first of these, which pays the next, and so on.
#[derive(Serialize, Deserialize)]
pub struct Trade(pub Vec<u32>);
message!(Trade, "trade" => ());

#[derive(Serialize, Deserialize)]
struct Pay {
    from: u32,
    number: u64,
    coins: i64,
    then: Vec<u32>,
}
message!(Pay, "pay");

/// Has a trader ring once after so many milliseconds.
#[derive(Serialize, Deserialize)]
pub struct RingIn(pub u64);
message!(RingIn, "ring-in" => ());

#[derive(Serialize, Deserialize)]
struct Ring;
message!(Ring, "ring");

#[derive(Serialize, Deserialize)]
pub struct Show;
message!(Show, "show" => Books);

impl<const REPLAY: bool> Actor for Trader<REPLAY> {
    const KIND: &str = if REPLAY { "replayed-trader" } else { "trader" };
    const REPLAY: bool = REPLAY;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Mint>().public::<Trade>().public::<RingIn>().public::<Show>();
        inbox.internal::<Pay>().internal::<Ring>();
    }

    fn on_join(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.books.present.push(client.subject.clone());
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, _: &Failure, _: &mut Context<Self>) {
        let position = self.books.present.iter().position(|it| *it == client.subject);
        self.books.present.remove(position.expect("it has joined"));
    }
}

impl<const REPLAY: bool> Trader<REPLAY> {
    fn pay(&mut self, mut route: Vec<u32>, cx: &mut Context<Self>) {
        if route.is_empty() {
            return;
        }
        let (to, coins) = (route.remove(0), cx.random().i64(1..1000));
        let number = self.sent_to.entry(to).or_default();
        *number += 1;
        (self.books.coins, self.books.sent) = (self.books.coins - coins, self.books.sent + 1);
        let from = cx.key().parse().expect("a trader has a number");
        let payment = Pay { from, number: *number, coins, then: route };
        let told = match to % 2 {
            0 => cx.tell(&Trader::<false>::at(to), payment),
            _ => cx.tell(&Trader::<true>::at(to), payment),
        };
        told.expect("the receiver keeps up");
    }
}

impl<const REPLAY: bool> Handle<Mint> for Trader<REPLAY> {
    fn handle(&mut self, Mint(coins): Mint, _: &mut Context<Self>) {
        self.books.coins += coins;
    }
}

impl<const REPLAY: bool> Handle<Trade> for Trader<REPLAY> {
    fn handle(&mut self, Trade(route): Trade, cx: &mut Context<Self>) {
        self.pay(route, cx);
    }
}

impl<const REPLAY: bool> Handle<Pay> for Trader<REPLAY> {
    fn handle(&mut self, Pay { from, number, coins, then }: Pay, cx: &mut Context<Self>) {
        let last = self.last_from.insert(from, number).unwrap_or(0);
        self.books.out_of_turn += u64::from(number != last + 1);
        self.books.coins += coins;
        self.books.received += 1;
        self.pay(then, cx);
    }
}

impl<const REPLAY: bool> Handle<RingIn> for Trader<REPLAY> {
    fn handle(&mut self, RingIn(ms): RingIn, cx: &mut Context<Self>) {
        cx.after(Duration::from_millis(ms), Ring);
    }
}

impl<const REPLAY: bool> Handle<Ring> for Trader<REPLAY> {
    fn handle(&mut self, _: Ring, _: &mut Context<Self>) {
        self.books.rings += 1;
    }
}

impl<const REPLAY: bool> Handle<Show> for Trader<REPLAY> {
    fn handle(&mut self, _: Show, cx: &mut Context<Self>) -> Books {
        Books { generation: cx.generation(), ..self.books.clone() }
    }
}
