//! The matchmaking queue for parties of one size, which is its key.

use std::collections::BTreeSet;
use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, Map, Ref, Set, TimerId, data, message};

use crate::party::Party;
use crate::player::Player;
use crate::tug::{Match, Start};

/// For each such time that a party has waited, it accepts a gap in rating that is this much wider.
const WIDEN_EVERY: Duration = Duration::from_secs(2);
const GAP: u32 = 50;

#[data]
#[derive(Default)]
pub struct Queue {
    waiting: Map<Ref<Party>, (Ticket, TimerId)>,
    by_rating: Set<(u32, Ref<Party>)>,
}

#[data]
pub(crate) struct Ticket {
    pub(crate) party: Ref<Party>,
    pub(crate) players: BTreeSet<Ref<Player>>,
    pub(crate) rating: u32,
}
message!(Ticket, "ticket");

/// It does nothing if the party has just been matched.
#[data]
pub(crate) struct Withdraw {
    pub(crate) party: Ref<Party>,
}
message!(Withdraw, "withdraw");

#[data]
struct Widen {
    party: Ref<Party>,
    gap: u32,
}
message!(Widen, "widen");

impl Actor for Queue {
    const KIND: &str = "queue";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Ticket>().internal::<Withdraw>().internal::<Widen>();
    }
}

impl Queue {
    fn take(&mut self, party: &Ref<Party>, cx: &mut Context<Self>) -> Option<Ticket> {
        let (ticket, timer) = self.waiting.remove(party)?;
        self.by_rating.remove(&(ticket.rating, party.clone()));
        cx.cancel(timer);
        Some(ticket)
    }

    /// Starts a match against the nearest rival within `gap`, or else has the ticket wait.
    fn seek(&mut self, ticket: Ticket, gap: u32, cx: &mut Context<Self>) {
        let place = (ticket.rating, ticket.party.clone());
        let is_rival = |it: &&(u32, Ref<Party>)| {
            self.waiting
                .get(&it.1)
                .is_some_and(|other| other.0.players.is_disjoint(&ticket.players))
        };
        let below = self.by_rating.range(..place.clone()).rev().find(is_rival);
        let above = self.by_rating.range(place.clone()..).find(is_rival);
        let near = below.into_iter().chain(above).map(|it| (it.0.abs_diff(place.0), it.1.clone()));
        if let Some((_, rival)) = near.min().filter(|it| it.0 <= gap)
            && let Some(rival) = self.take(&rival, cx)
        {
            let game = Match::at(format!("{:016x}", cx.random().u64(..)));
            return cx.tell(&game, Start { teams: [rival.players, ticket.players] });
        }
        let timer = cx.after(WIDEN_EVERY, Widen { party: place.1.clone(), gap: gap + GAP });
        self.waiting.insert(place.1.clone(), (ticket, timer));
        self.by_rating.insert(place);
    }
}

impl Handle<Ticket> for Queue {
    fn handle(&mut self, ticket: Ticket, cx: &mut Context<Self>) {
        self.take(&ticket.party, cx);
        self.seek(ticket, GAP, cx);
    }
}

impl Handle<Widen> for Queue {
    fn handle(&mut self, Widen { party, gap }: Widen, cx: &mut Context<Self>) {
        if let Some(ticket) = self.take(&party, cx) {
            self.seek(ticket, gap, cx);
        }
    }
}

impl Handle<Withdraw> for Queue {
    fn handle(&mut self, Withdraw { party }: Withdraw, cx: &mut Context<Self>) {
        self.take(&party, cx);
    }
}
