//! A player's record, which outlives matches and connections.
//!
//! It needs no code for that. Half a minute after its last client and its last message it sleeps in
//! the object store, where it costs no memory, and the next message wakes it.

use std::collections::BTreeSet;

use decant::{
    Actor, Address, Client, Context, Failure, Handle, Inbox, Message, Ref, Sender, SessionId, data,
    message,
};

use crate::lobby::Enqueue;
use crate::{At, Lobby, Room};

/// The actor `player/NAME`.
#[data]
#[derive(Default)]
pub struct Player {
    coins: u64,
    matches: u64,
    wins: u64,
    room: Option<Ref<Room>>,
    /// One for each device that the player has open.
    sessions: BTreeSet<SessionId>,
}

/// Asks for the player's [`Profile`].
#[data]
#[derive(Debug)]
pub struct GetProfile {}
message!(GetProfile, "profile" => Profile);

/// A player's totals, and its latest room until that sends an [`Award`]. Pushed after each award.
#[data]
#[derive(Debug)]
pub struct Profile {
    pub name: String,
    pub coins: u64,
    pub matches: u64,
    pub wins: u64,
    pub room: Option<Ref<Room>>,
    pub at: At,
}
message!(Profile, "profile");

/// Waits for a match in a lobby.
#[data]
#[derive(Debug)]
pub struct Play {
    pub lobby: Ref<Lobby>,
}
message!(Play, "play");

/// From a lobby, and pushed on to the client: join this room.
#[data]
#[derive(Debug)]
pub struct Matched {
    pub room: Ref<Room>,
    /// Where a client without a library should connect for this match.
    #[data(added)]
    pub url: Option<String>,
}
message!(Matched, "matched");

/// From a room: how the match went.
#[data]
#[derive(Debug)]
pub struct Award {
    pub coins: u64,
    pub won: bool,
}
message!(Award, "award");

impl Actor for Player {
    const KIND: &str = "player";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<GetProfile>().public::<Play>().internal::<Matched>().internal::<Award>();
        inbox.pushes::<Matched>().pushes::<Profile>();
    }

    fn admit(&self, address: &Address, client: &Client) -> Result<(), String> {
        if client.backend || client.subject == address.key() {
            Ok(())
        } else {
            Err(format!("you are {}, not {}", client.subject, address.key()))
        }
    }

    fn on_join(&mut self, session: SessionId, _: &Client, _: &mut Context<Self>) {
        self.sessions.insert(session);
    }

    fn on_leave(&mut self, session: SessionId, _: &Client, _: &Failure, _: &mut Context<Self>) {
        self.sessions.remove(&session);
    }
}

impl Handle<GetProfile> for Player {
    fn handle(&mut self, _: GetProfile, cx: &mut Context<Self>) -> Profile {
        self.profile(cx)
    }
}

impl Handle<Play> for Player {
    fn handle(&mut self, play: Play, cx: &mut Context<Self>) {
        // A panic undoes the turn, and the client is told why.
        cx.tell(&play.lobby, Enqueue { player: Player::at(cx.key()) });
    }
}

impl Handle<Matched> for Player {
    fn handle(&mut self, matched: Matched, cx: &mut Context<Self>) {
        self.notify(&matched, cx);
        self.room = Some(matched.room);
    }
}

impl Handle<Award> for Player {
    fn handle(&mut self, award: Award, cx: &mut Context<Self>) {
        self.coins += award.coins;
        self.matches += 1;
        self.wins += u64::from(award.won);
        // The player may have been sent to another room meanwhile.
        self.room
            .take_if(|room| matches!(cx.sender(), Sender::Actor(from) if from == room.address()));
        self.notify(&self.profile(cx), cx);
    }
}

impl Player {
    fn profile(&self, cx: &Context<Self>) -> Profile {
        Profile {
            name: cx.key().into(),
            coins: self.coins,
            matches: self.matches,
            wins: self.wins,
            room: self.room.clone(),
            at: At::turn(cx),
        }
    }

    fn notify(&self, message: &impl Message, cx: &mut Context<Self>) {
        for &session in &self.sessions {
            cx.push(session, message);
        }
    }
}
