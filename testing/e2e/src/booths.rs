//! A game with something of everything that a studio wants to see: slow turns, panics, log lines, and an
//! order that goes through a letter and an effect.

use std::{thread, time::Duration};

use decant::{Actor, Context, Game, Handle, Inbox, Job, data, message};

pub fn game() -> Game {
    Game::new(1).actor::<Booth>().effect(|Charge { text }, job: Job| async move {
        tokio::task::yield_now().await;
        tracing::info!(text, "charging");
        Charged { traceparent: job.traceparent }
    })
}

#[data]
#[derive(Default)]
pub struct Booth {
    count: u64,
    stock: String,
}

impl Actor for Booth {
    const KIND: &str = "booth";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Count>().public::<Dawdle>().public::<Trip>().public::<Stock>();
        inbox.public::<Order>().internal::<Deliver>().internal::<Charged>().internal::<Ring>();
    }
}

/// Is answered with how many have run. It carries a number, by which a tail tells them apart.
#[data]
pub struct Count(pub u64);
message!(Count, "count" => u64);

impl Handle<Count> for Booth {
    fn handle(&mut self, _: Count, _: &mut Context<Self>) -> u64 {
        self.count += 1;
        self.count
    }
}

/// Takes so many milliseconds, and sets a timer that is due at once.
#[data]
pub struct Dawdle(pub u64);
message!(Dawdle, "dawdle");

impl Handle<Dawdle> for Booth {
    fn handle(&mut self, Dawdle(ms): Dawdle, cx: &mut Context<Self>) {
        cx.after(Duration::ZERO, Ring {});
        thread::sleep(Duration::from_millis(ms));
    }
}

#[data]
pub struct Ring {}
message!(Ring, "ring");

impl Handle<Ring> for Booth {
    fn handle(&mut self, _: Ring, _: &mut Context<Self>) {}
}

#[data]
pub struct Trip {}
message!(Trip, "trip");

impl Handle<Trip> for Booth {
    fn handle(&mut self, _: Trip, _: &mut Context<Self>) {
        stumble();
    }
}

#[inline(never)]
fn stumble() {
    panic!("over a cable");
}

/// Makes the state this large.
#[data]
pub struct Stock(pub u32);
message!(Stock, "stock");

impl Handle<Stock> for Booth {
    fn handle(&mut self, Stock(bytes): Stock, _: &mut Context<Self>) {
        self.stock = "x".repeat(bytes as usize);
    }
}

/// Logs the text, and has the booth `from` deliver.
#[data]
pub struct Order {
    pub from: String,
    pub text: String,
}
message!(Order, "order");

impl Handle<Order> for Booth {
    fn handle(&mut self, Order { from, text }: Order, cx: &mut Context<Self>) {
        tracing::info!("ordered {text}");
        cx.tell(&Self::at(from), Deliver { text });
    }
}

#[data]
pub struct Deliver {
    text: String,
}
message!(Deliver, "deliver");

impl Handle<Deliver> for Booth {
    fn handle(&mut self, Deliver { text }: Deliver, cx: &mut Context<Self>) {
        cx.effect(Charge { text });
    }
}

#[data]
pub struct Charge {
    text: String,
}
message!(Charge, "charge" => Charged);

/// It is broadcast, with what the effect would have told an outside service.
#[data]
pub struct Charged {
    pub traceparent: Option<String>,
}
message!(Charged, "charged");

impl Handle<Charged> for Booth {
    fn handle(&mut self, charged: Charged, cx: &mut Context<Self>) {
        cx.broadcast(&charged);
    }
}
