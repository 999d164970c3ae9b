//! A player's account. Its key is the subject of the player's token.

use std::collections::BTreeMap;
use std::time::Duration;

use decant::{Actor, Address, Client, Context, Handle, Inbox, Ref, data, message};

use crate::trade::{Hold, Offer, Settled};
use crate::tug::Match;

pub(crate) const FIRST_RATING: u32 = 1000;
const RATING_AT_STAKE: u32 = 20;

/// How many of each sort.
pub type Items = BTreeMap<String, u64>;

#[data]
#[derive(Debug, Default)]
pub struct Player {
    pub rating: u32,
    pub items: Items,
}

#[data]
pub struct Show {}
message!(Show, "show" => Player);

#[data]
pub(crate) struct Rating {}
message!(Rating, "rating" => u32);

/// The queue has found a match, which the player's client should now join.
#[data]
pub struct Found {
    pub game: Ref<Match>,
}
message!(Found, "found");

#[data]
pub struct Finished {
    pub(crate) has_won: bool,
}
message!(Finished, "finished");

/// How long to wait before a player is offered again what it has failed to take.
pub(crate) fn next_pause(last: Duration) -> Duration {
    (2 * last).clamp(Duration::from_secs(10), Duration::from_secs(3600))
}

impl Actor for Player {
    const KIND: &str = "player";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Show>().internal::<Rating>().internal::<Found>().internal::<Finished>();
        inbox.public::<Offer>().internal::<Settled>().undelivered::<Hold>();
        inbox.pushes::<Found>().pushes::<Settled>();
    }

    fn admit(&self, address: &Address, client: &Client) -> Result<(), String> {
        let is_owner = client.backend || client.subject == address.key();
        is_owner.then_some(()).ok_or_else(|| "this is another player".into())
    }

    fn on_start(&mut self, _: &mut Context<Self>) {
        self.rating = FIRST_RATING;
        self.gain([("gold".into(), 100)].into());
    }
}

impl Player {
    pub(crate) fn gain(&mut self, items: Items) {
        for (sort, count) in items {
            let has = self.items.entry(sort).or_default();
            *has = has.checked_add(count).expect("a player can't hold that many");
        }
    }
}

impl Handle<Show> for Player {
    fn handle(&mut self, _: Show, _: &mut Context<Self>) -> Self {
        self.clone()
    }
}

impl Handle<Rating> for Player {
    fn handle(&mut self, _: Rating, _: &mut Context<Self>) -> u32 {
        self.rating
    }
}

impl Handle<Found> for Player {
    fn handle(&mut self, found: Found, cx: &mut Context<Self>) {
        cx.broadcast(&found);
    }
}

impl Handle<Finished> for Player {
    fn handle(&mut self, Finished { has_won }: Finished, _: &mut Context<Self>) {
        if has_won {
            self.rating += RATING_AT_STAKE;
            self.gain([("medal".into(), 1)].into());
        } else {
            self.rating = self.rating.saturating_sub(RATING_AT_STAKE);
        }
    }
}
