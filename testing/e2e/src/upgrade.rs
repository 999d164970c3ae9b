//! The example game's player as a next release might have it: its state has another shape.

use arcade::player::{GetProfile, Matched, Play, Profile};
use arcade::{At, Room, lobby::Enqueue};
use decant::{Actor, Context, Handle, Inbox, Ref, Saved, data};
use serde::Deserialize;

/// Version 2 greets each player with these coins, so its answers differ from those of version 1.
pub const GIFT: u64 = 100;

/// The reason that a botched release gives for every old state.
pub const BOTCHED: &str = "this release forgot its migration";

#[data]
pub struct Player<const MIGRATES: bool> {
    purse: u64,
    seat: Option<Ref<Room>>,
}

impl<const MIGRATES: bool> Default for Player<MIGRATES> {
    fn default() -> Self {
        Self { purse: GIFT, seat: None }
    }
}

#[derive(Deserialize)]
struct PlayerV1 {
    coins: u64,
    room: Option<Ref<Room>>,
}

impl<const MIGRATES: bool> Actor for Player<MIGRATES> {
    const KIND: &str = "player";
    const VERSION: u32 = 2;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<GetProfile>().public::<Play>().internal::<Matched>();
    }

    fn migrate(saved: Saved) -> Result<Self, String> {
        let old: PlayerV1 = if MIGRATES { saved.decode()? } else { return Err(BOTCHED.into()) };
        Ok(Self { purse: old.coins + GIFT, seat: old.room })
    }
}

impl<const MIGRATES: bool> Handle<GetProfile> for Player<MIGRATES> {
    fn handle(&mut self, _: GetProfile, cx: &mut Context<Self>) -> Profile {
        let (name, room, at) = (cx.key().into(), self.seat.clone(), At::turn(cx));
        Profile { name, coins: self.purse, matches: 0, wins: 0, room, at }
    }
}

impl<const MIGRATES: bool> Handle<Play> for Player<MIGRATES> {
    fn handle(&mut self, play: Play, cx: &mut Context<Self>) {
        cx.tell(&play.lobby, Enqueue { player: arcade::Player::at(cx.key()) });
    }
}

impl<const MIGRATES: bool> Handle<Matched> for Player<MIGRATES> {
    fn handle(&mut self, matched: Matched, _: &mut Context<Self>) {
        self.seat = Some(matched.room);
    }
}
