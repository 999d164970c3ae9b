//! A trade between two players, which happens wholly or not at all.
//!
//! No turn spans two actors. So each side's goods go to a third actor, and one turn of that actor decides.

use std::time::Duration;

use decant::{
    Actor, Address, Context, Failure, Handle, HandleUndelivered, Inbox, Ref, data, message,
};

use crate::player::{Items, Player};

const PATIENCE: Duration = Duration::from_secs(30);

#[data]
#[derive(Default)]
pub struct Trade {
    first: Option<Hold>,
}

/// From a client to its own player. Both sides send one, with the same `trade` and mirrored terms.
#[data]
pub struct Offer {
    pub trade: Ref<Trade>,
    pub with: Ref<Player>,
    pub give: Items,
    pub want: Items,
}
message!(Offer, "offer" => Result<(), String>);

/// An offer with its goods, which have left their player.
#[data]
pub(crate) struct Hold {
    from: Ref<Player>,
    offer: Offer,
}
message!(Hold, "hold");

/// Each accepted offer gets one of these, with the other side's goods or its own.
#[data]
pub struct Settled {
    pub items: Items,
    pub is_refund: bool,
}
message!(Settled, "settled");

#[data]
struct Expire {}
message!(Expire, "expire");

impl Handle<Offer> for Player {
    fn handle(&mut self, offer: Offer, cx: &mut Context<Self>) -> Result<(), String> {
        let mut left = self.items.clone();
        for (sort, count) in &offer.give {
            let has = left.get_mut(sort).filter(|has| **has >= *count).ok_or("you lack that")?;
            *has -= count;
        }
        self.items = left;
        cx.tell(&offer.trade.clone(), Hold { from: Self::at(cx.key()), offer });
        Ok(())
    }
}

impl Handle<Settled> for Player {
    fn handle(&mut self, settled: Settled, cx: &mut Context<Self>) {
        cx.broadcast(&settled);
        self.gain(settled.items);
    }
}

impl HandleUndelivered<Hold> for Player {
    fn on_undelivered(&mut self, hold: Hold, _: &Address, _: &Failure, cx: &mut Context<Self>) {
        self.handle(Settled { items: hold.offer.give, is_refund: true }, cx);
    }
}

impl Actor for Trade {
    const KIND: &str = "trade";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Hold>().internal::<Expire>();
    }
}

impl Hold {
    fn mirrors(&self, other: &Self) -> bool {
        self.offer.with == other.from && self.offer.want == other.offer.give
    }

    fn refund(self, cx: &mut Context<Trade>) {
        cx.tell(&self.from, Settled { items: self.offer.give, is_refund: true });
    }
}

impl Handle<Hold> for Trade {
    fn handle(&mut self, hold: Hold, cx: &mut Context<Self>) {
        match &self.first {
            None => {
                cx.after(PATIENCE, Expire {});
                self.first = Some(hold);
            }
            Some(first) if first.mirrors(&hold) && hold.mirrors(first) => {
                for Hold { from, offer } in [first, &hold] {
                    cx.tell(from, Settled { items: offer.want.clone(), is_refund: false });
                }
                cx.end();
            }
            Some(_) => hold.refund(cx),
        }
    }
}

impl Handle<Expire> for Trade {
    fn handle(&mut self, _: Expire, cx: &mut Context<Self>) {
        self.first.take().into_iter().for_each(|it| it.refund(cx));
        cx.end();
    }
}
