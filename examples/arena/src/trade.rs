//! A trade between two players, which happens wholly or not at all.
//!
//! No turn spans two actors. So each side's goods go to a third actor, and one turn of that actor decides.
//! It ends only once each side has confirmed what it was paid.

use std::time::Duration;

use decant::{
    Actor, Address, Context, Failure, Handle, HandleAnswer, HandleUndelivered, Inbox, Ref, data,
    message,
};

use crate::player::{Items, Player, next_pause};

const PATIENCE: Duration = Duration::from_secs(30);

#[data]
#[derive(Default)]
pub struct Trade {
    first: Option<Hold>,
    /// How many payouts are on their way, or wait for their next try.
    #[data(added)]
    unpaid: u32,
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

/// Goods that a trade owes. They come back with the answer to each try, and a timer holds them between two.
#[data]
pub struct Payout {
    to: Ref<Player>,
    settled: Settled,
    pause: Duration,
}
message!(Payout, "payout");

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
        inbox.internal::<Hold>().internal::<Expire>().internal::<Payout>().answer::<Settled>();
    }
}

impl Hold {
    fn mirrors(&self, other: &Self) -> bool {
        self.offer.with == other.from && self.offer.want == other.offer.give
    }
}

impl Trade {
    fn pay(&mut self, to: Ref<Player>, items: Items, is_refund: bool, cx: &mut Context<Self>) {
        self.unpaid += 1;
        let settled = Settled { items, is_refund };
        self.handle(Payout { to, settled, pause: Duration::ZERO }, cx);
    }

    fn refund(&mut self, hold: Hold, cx: &mut Context<Self>) {
        self.pay(hold.from, hold.offer.give, true, cx);
    }
}

impl Handle<Hold> for Trade {
    fn handle(&mut self, hold: Hold, cx: &mut Context<Self>) {
        if let Some(first) = self.first.take_if(|first| first.mirrors(&hold) && hold.mirrors(first))
        {
            [first, hold].into_iter().for_each(|it| self.pay(it.from, it.offer.want, false, cx));
        } else if self.first.is_none() && self.unpaid == 0 {
            cx.after(PATIENCE, Expire {});
            self.first = Some(hold);
        } else {
            self.refund(hold, cx);
        }
    }
}

impl Handle<Expire> for Trade {
    fn handle(&mut self, _: Expire, cx: &mut Context<Self>) {
        self.first.take().into_iter().for_each(|hold| self.refund(hold, cx));
    }
}

impl Handle<Payout> for Trade {
    fn handle(&mut self, payout: Payout, cx: &mut Context<Self>) {
        cx.ask(&payout.to.clone(), payout.settled.clone(), payout);
    }
}

impl HandleAnswer<Settled> for Trade {
    type Then = Payout;

    fn handle_answer(&mut self, paid: Result<(), Failure>, payout: Payout, cx: &mut Context<Self>) {
        if paid.is_err() {
            let pause = next_pause(payout.pause);
            cx.after(pause, Payout { pause, ..payout });
            return;
        }
        self.unpaid -= 1;
        if self.unpaid == 0 && self.first.is_none() {
            cx.end();
        }
    }
}
