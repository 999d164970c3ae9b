//! A leaderboard. Its collections are Decant's, so a turn costs what it changes and not what they hold.

use decant::{Actor, Context, Handle, Inbox, Map, Set, data, message};

use crate::Player;

#[data]
#[derive(Default)]
pub struct Board {
    best: Map<String, u32>,
    in_order: Set<Entry>,
}

#[data(key)]
#[derive(Debug)]
pub struct Entry {
    pub points: u32,
    pub player: String,
}

#[data]
pub struct Score {
    pub player: String,
    pub points: u32,
}
message!(Score, "score");

/// Asks for the ten best.
#[data]
pub struct Top {}
message!(Top, "top" => Vec<Entry>);

/// Asks for a player's place, counted from 1.
#[data]
pub struct Rank {
    pub player: String,
}
message!(Rank, "rank" => Option<usize>);

impl Actor for Board {
    const KIND: &str = "board";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.backend::<Score>().public::<Top>().public::<Rank>();
    }

    fn on_start(&mut self, cx: &mut Context<Self>) {
        Player::schedule_resets(cx);
    }
}

impl Handle<Score> for Board {
    fn handle(&mut self, Score { player, points }: Score, _: &mut Context<Self>) {
        if self.best.get(&player).is_some_and(|best| *best >= points) {
            return;
        }
        if let Some(old) = self.best.insert(player.clone(), points) {
            self.in_order.remove(&Entry { points: old, player: player.clone() });
        }
        self.in_order.insert(Entry { points, player });
    }
}

impl Handle<Top> for Board {
    fn handle(&mut self, _: Top, _: &mut Context<Self>) -> Vec<Entry> {
        self.in_order.iter().rev().take(10).cloned().collect()
    }
}

impl Handle<Rank> for Board {
    fn handle(&mut self, Rank { player }: Rank, _: &mut Context<Self>) -> Option<usize> {
        let points = *self.best.get(&player)?;
        Some(self.in_order.len() - self.in_order.rank(&Entry { points, player })?)
    }
}
