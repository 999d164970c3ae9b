//! The actor of `docs/tutorial.md`, which quotes this file.

use std::time::Duration;

use decant::{Actor, Client, Context, Handle, HasView, Inbox, SessionId, TimerId, data, message};

#[data]
#[derive(Default)]
pub struct Auction {
    price: u64,
    leader: String,
    hammer: Option<TimerId>,
}

#[data]
pub struct Bid {
    pub price: u64,
}
message!(Bid, "bid" => Verdict);

#[data]
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Leading { node: String },
    TooLow { price: u64 },
}

#[data]
#[derive(Debug, PartialEq)]
pub struct Sold {
    pub to: String,
    pub price: u64,
}
message!(Sold, "sold");

#[data]
struct Hammer;
message!(Hammer, "hammer");

impl Actor for Auction {
    const KIND: &str = "auction";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Bid>().internal::<Hammer>().view();
    }
}

impl Handle<Bid> for Auction {
    fn handle(&mut self, bid: Bid, cx: &mut Context<Self>) -> Verdict {
        if bid.price <= self.price {
            return Verdict::TooLow { price: self.price };
        }
        self.price = bid.price;
        self.leader = cx.client().map_or("the house", |client| &client.subject).into();
        if let Some(earlier) = self.hammer {
            cx.cancel(earlier);
        }
        self.hammer = Some(cx.after(Duration::from_secs(30), Hammer));
        Verdict::Leading { node: cx.node().into() }
    }
}

impl Handle<Hammer> for Auction {
    fn handle(&mut self, _: Hammer, cx: &mut Context<Self>) {
        cx.broadcast(&Sold { to: self.leader.clone(), price: self.price });
        cx.end();
    }
}

#[data]
#[derive(Debug, PartialEq)]
pub struct Board {
    pub price: u64,
    pub is_mine: bool,
}

impl HasView for Auction {
    type Group = bool;
    type View = Board;

    fn group(&self, _: SessionId, client: &Client) -> bool {
        client.subject == self.leader
    }

    fn view(&self, &is_mine: &bool) -> Board {
        Board { price: self.price, is_mine }
    }
}
