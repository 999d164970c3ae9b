//! A party. Its key is its leader's name, and its members are those who have a session with it.

use std::collections::BTreeSet;

use decant::{
    Actor, Address, Client, Context, Failure, Gathering, Handle, HandleAnswer, Inbox, Ref,
    SessionId, Slot, data, message,
};

use crate::player::{FIRST_RATING, Player, Rating};
use crate::queue::{Queue, Ticket, Withdraw};

const MOST_GUESTS: usize = 4;

#[data]
#[derive(Default)]
pub struct Party {
    invited: BTreeSet<Ref<Player>>,
    ratings: Gathering<u32>,
    /// Where it has last handed in a ticket.
    queue: Option<Ref<Queue>>,
}

#[data]
pub struct Invite {
    pub player: Ref<Player>,
}
message!(Invite, "invite" => Result<(), String>);

/// Any member can put the party into the queue, or take it out.
#[data]
pub struct Play {}
message!(Play, "play");

#[data]
pub struct Cancel {}
message!(Cancel, "cancel");

impl Actor for Party {
    const KIND: &str = "party";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Invite>().public::<Play>().public::<Cancel>().answer::<Rating>();
    }

    fn admit(&self, address: &Address, client: &Client) -> Result<(), String> {
        let is_invited = self.invited.iter().any(|it| it.key() == client.subject);
        let is_welcome = is_invited || address.key() == client.subject;
        is_welcome.then_some(()).ok_or_else(|| "you aren't invited".into())
    }

    fn on_join(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        self.handle(Cancel {}, cx);
    }

    fn on_leave(&mut self, _: SessionId, _: &Client, _: &Failure, cx: &mut Context<Self>) {
        self.handle(Cancel {}, cx);
        if cx.sessions().is_empty() {
            cx.end();
        }
    }
}

/// A player with two devices counts once.
fn members(cx: &Context<Party>) -> BTreeSet<Ref<Player>> {
    cx.sessions().iter().map(|it| Player::at(&it.client.subject)).collect()
}

impl Handle<Invite> for Party {
    fn handle(&mut self, Invite { player }: Invite, cx: &mut Context<Self>) -> Result<(), String> {
        if cx.client().is_none_or(|it| it.subject != cx.key()) {
            return Err("only the leader invites".into());
        } else if self.invited.len() == MOST_GUESTS {
            return Err("the party is full".into());
        }
        self.invited.insert(player);
        Ok(())
    }
}

impl Handle<Play> for Party {
    fn handle(&mut self, _: Play, cx: &mut Context<Self>) {
        self.handle(Cancel {}, cx);
        self.ratings = cx.ask_all(members(cx), Rating {});
    }
}

impl HandleAnswer<Rating> for Party {
    type Then = Slot;

    fn handle_answer(&mut self, rating: Result<u32, Failure>, slot: Slot, cx: &mut Context<Self>) {
        let Some(ratings) = self.ratings.add(slot, rating.unwrap_or(FIRST_RATING)) else { return };
        let rating = ratings.iter().sum::<u32>() / ratings.len() as u32;
        let queue = self.queue.insert(Queue::at(ratings.len()));
        cx.tell(queue, Ticket { party: Self::at(cx.key()), players: members(cx), rating });
    }
}

impl Handle<Cancel> for Party {
    fn handle(&mut self, _: Cancel, cx: &mut Context<Self>) {
        self.ratings = Gathering::default();
        if let Some(queue) = self.queue.take() {
            cx.tell(&queue, Withdraw { party: Self::at(cx.key()) });
        }
    }
}
