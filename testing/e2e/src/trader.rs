//! Actors that pass coins around. A letter that is lost or runs twice changes how many there are.

use std::{collections::BTreeMap, time::Duration};

use decant::{Actor, Client, Context, Failure, Handle, Inbox, SessionId, data, message};

#[data]
#[derive(Default)]
pub struct Trader {
    books: Books,
    /// How many payments it has sent to each trader, and the number of the last one from each.
    sent_to: BTreeMap<u32, u64>,
    last_from: BTreeMap<u32, u64>,
}

#[data]
#[derive(Debug, Default, PartialEq, Eq)]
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
#[data]
pub struct Mint(pub i64);
message!(Mint, "mint" => ());

/// Has a trader pay the first of these, which pays the next, and so on.
#[data]
pub struct Trade(pub Vec<u32>);
message!(Trade, "trade" => ());

#[data]
struct Pay {
    from: u32,
    number: u64,
    coins: i64,
    then: Vec<u32>,
}
message!(Pay, "pay");

/// Has a trader ring once after so many milliseconds.
#[data]
pub struct RingIn(pub u64);
message!(RingIn, "ring-in" => ());

#[data]
struct Ring;
message!(Ring, "ring");

#[data]
pub struct Show;
message!(Show, "show" => Books);

impl Actor for Trader {
    const KIND: &str = "trader";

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

impl Trader {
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
        cx.tell(&Self::at(to), payment);
    }
}

impl Handle<Mint> for Trader {
    fn handle(&mut self, Mint(coins): Mint, _: &mut Context<Self>) {
        self.books.coins += coins;
    }
}

impl Handle<Trade> for Trader {
    fn handle(&mut self, Trade(route): Trade, cx: &mut Context<Self>) {
        self.pay(route, cx);
    }
}

impl Handle<Pay> for Trader {
    fn handle(&mut self, Pay { from, number, coins, then }: Pay, cx: &mut Context<Self>) {
        let last = self.last_from.insert(from, number).unwrap_or(0);
        self.books.out_of_turn += u64::from(number != last + 1);
        self.books.coins += coins;
        self.books.received += 1;
        self.pay(then, cx);
    }
}

impl Handle<RingIn> for Trader {
    fn handle(&mut self, RingIn(ms): RingIn, cx: &mut Context<Self>) {
        cx.after(Duration::from_millis(ms), Ring);
    }
}

impl Handle<Ring> for Trader {
    fn handle(&mut self, _: Ring, _: &mut Context<Self>) {
        self.books.rings += 1;
    }
}

impl Handle<Show> for Trader {
    fn handle(&mut self, _: Show, cx: &mut Context<Self>) -> Books {
        Books { generation: cx.generation(), ..self.books.clone() }
    }
}
