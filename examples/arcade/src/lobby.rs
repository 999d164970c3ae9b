//! Gathers waiting players into matches.

use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, Ref, TimerId, data, message};

use crate::chat::{self, Say};
use crate::player::Matched;
use crate::{At, Player, Room};

/// A match starts as soon as this many players wait.
pub const FULL_MATCH: usize = 4;

/// Or when the first of them has waited this long.
pub const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// The actor `lobby/NAME`.
#[data]
#[derive(Default)]
pub struct Lobby {
    waiting: Vec<Ref<Player>>,
    countdown: Option<TimerId>,
}

/// From a player who wants a match.
#[data]
#[derive(Debug)]
pub struct Enqueue {
    pub player: Ref<Player>,
}
message!(Enqueue, "enqueue");

/// Broadcast when the queue changes.
#[data]
#[derive(Debug)]
pub struct Waiting {
    pub players: Vec<Ref<Player>>,
}
message!(Waiting, "waiting");

#[data]
struct WaitedEnough;
message!(WaitedEnough, "waited_enough");

impl Actor for Lobby {
    const KIND: &str = "lobby";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Say>().internal::<Enqueue>().internal::<WaitedEnough>();
        inbox.pushes::<Waiting>().pushes::<chat::Said>();
    }
}

impl Handle<Say> for Lobby {
    fn handle(&mut self, say: Say, cx: &mut Context<Self>) -> At {
        chat::relay(say, cx)
    }
}

impl Handle<Enqueue> for Lobby {
    fn handle(&mut self, Enqueue { player }: Enqueue, cx: &mut Context<Self>) {
        if self.waiting.contains(&player) {
            return;
        }
        self.waiting.push(player);
        cx.broadcast(&Waiting { players: self.waiting.clone() });
        match self.waiting.len() {
            1 => self.countdown = Some(cx.after(LONGEST_WAIT, WaitedEnough)),
            FULL_MATCH => self.start_match(cx),
            _ => {}
        }
    }
}

impl Handle<WaitedEnough> for Lobby {
    fn handle(&mut self, _: WaitedEnough, cx: &mut Context<Self>) {
        self.start_match(cx);
    }
}

impl Lobby {
    fn start_match(&mut self, cx: &mut Context<Self>) {
        if let Some(countdown) = self.countdown.take() {
            cx.cancel(countdown);
        }
        // Naming the room is enough: it starts when the first player joins it.
        let room = Room::at(format!("{:012x}", cx.random().u64(..1 << 48)));
        for player in self.waiting.drain(..) {
            // A player whose actor is halted misses the match, which goes on without it.
            cx.tell(&player, Matched { room: room.clone(), url: cx.url_of(&room) });
        }
        cx.broadcast(&Waiting { players: Vec::new() });
    }
}
