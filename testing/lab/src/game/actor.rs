//! The actor: its state, and what it does for clients.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use decant::{Actor, Context, Handle, Inbox, Message, SessionId, data};
use decant_harness::clock::burn;

use super::{
    Key, Kind, Mark, Payload, Traits, checksum,
    messages::*,
    timer::{Reporters, Timer},
};
use crate::clock::{self, Time};

/// A client's own actor, or one of a block of players.
pub(crate) type Player = TestActor<{ Kind::Player as u8 }>;
/// A room or a lobby.
pub(crate) type Room = TestActor<{ Kind::Room as u8 }>;
/// One of a block whose mode is real-time.
pub(crate) type Match = TestActor<{ Kind::Match as u8 }>;
pub(crate) type SeatedRoom = TestActor<{ Kind::SeatedRoom as u8 }>;
pub(crate) type SeatedMatch = TestActor<{ Kind::SeatedMatch as u8 }>;
pub(crate) type Companion = TestActor<{ Kind::Companion as u8 }>;

#[data]
#[derive(Default)]
pub(crate) struct TestActor<const KIND: u8> {
    pub(super) traits: Traits,
    payload: Payload,
    turns: u64,
    broadcasts: u64,
    #[data(added)]
    members: BTreeMap<Key, Member>,
    #[data(added)]
    pub(super) timer: Option<Box<Timer>>,
    #[data(added)]
    pub(super) reporters: Option<Box<Reporters>>,
    #[data(added)]
    homes: Vec<Home>,
}

#[data]
#[derive(Default)]
struct Member {
    session: Option<SessionId>,
    runs: u64,
}

impl<const KIND: u8> Actor for TestActor<KIND> {
    const KIND: &str = [
        "test-player",
        "test-room",
        "test-match",
        "test-seated-room",
        "test-seated-match",
        "/test-player",
    ][KIND as usize];
    const REAL_TIME: bool = KIND == Kind::Match as u8 || KIND == Kind::SeatedMatch as u8;
    const SEATS: bool = KIND == Kind::SeatedRoom as u8 || KIND == Kind::SeatedMatch as u8;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Seed>().public::<Inspect>().public::<Enter>().public::<Goodbye>();
        inbox.public::<Ping>().public::<Play>().public::<Relay>().internal::<Relayed>();
        inbox.internal::<Wind>().internal::<Tick>().backend::<Stop>().backend::<ReportTo>();
        inbox.internal::<Report>().internal::<LastReport>().answer::<LastReport>();
    }
}

impl<const KIND: u8> TestActor<KIND> {
    fn stamp(&mut self, cx: &Context<Self>) -> Stamp {
        self.turns += 1;
        let node = cx.node().trim_start_matches('n').parse().unwrap_or(0);
        if Self::REAL_TIME {
            self.note_home(node, cx.generation());
        }
        Stamp { actor: self.traits.key, node, generation: cx.generation(), turn: self.turns }
    }

    /// It reads the lab's clock and not the turn's, since the lab's faults are timed by that.
    fn note_home(&mut self, node: u32, generation: u64) {
        let now = clock::now();
        match self.homes.last_mut() {
            Some(home) if home.generation == generation => home.until = now,
            _ => self.homes.push(Home { node, generation, from: now, until: now }),
        }
    }

    /// What every turn of the workload does.
    pub(super) fn work(&mut self, mark: Mark, cx: &Context<Self>) -> Stamp {
        self.payload.rewrite(self.traits.dirty, mark);
        if self.traits.turn_us > 0 {
            burn(Duration::from_micros(self.traits.turn_us));
        }
        self.stamp(cx)
    }

    pub(super) fn shout(
        &mut self,
        payload: Bytes,
        due: Option<Time>,
        by_timer: bool,
        stamp: Stamp,
        cx: &mut Context<Self>,
    ) {
        self.broadcasts += 1;
        let checksum = checksum(&payload);
        cx.broadcast(&Shout { number: self.broadcasts, due, by_timer, payload, checksum, stamp });
    }

    fn count(&mut self, runs: u64, cx: &Context<Self>) -> Count {
        Count { runs, broadcasts: self.broadcasts, stamp: self.stamp(cx) }
    }
}

impl<const KIND: u8> Handle<Seed> for TestActor<KIND> {
    fn handle(&mut self, seed: Seed, cx: &mut Context<Self>) -> Stamp {
        self.payload.append(seed.shape, seed.collections, &seed.bytes);
        if let Some(traits) = seed.traits {
            self.timer = traits.timer.clone().map(|timer| Box::new(Timer::set(timer, cx)));
            self.traits = traits;
        }
        self.stamp(cx)
    }
}

impl<const KIND: u8> Handle<Ping> for TestActor<KIND> {
    fn handle(&mut self, _: Ping, cx: &mut Context<Self>) -> Stamp {
        self.stamp(cx)
    }
}

impl<const KIND: u8> Handle<Enter> for TestActor<KIND> {
    fn handle(&mut self, Enter { client }: Enter, cx: &mut Context<Self>) -> Count {
        self.members.insert(client, Member { session: cx.session(), runs: 0 });
        self.count(0, cx)
    }
}

impl<const KIND: u8> Handle<Goodbye> for TestActor<KIND> {
    fn handle(&mut self, Goodbye { client }: Goodbye, cx: &mut Context<Self>) -> Count {
        let runs = self.members.remove(&client).unwrap_or_default().runs;
        self.count(runs, cx)
    }
}

impl<const KIND: u8> Handle<Play> for TestActor<KIND> {
    fn handle(&mut self, play: Play, cx: &mut Context<Self>) -> Played {
        let stamp = self.work(Mark::of_play(play.from, play.number, &play.payload), cx);
        if let Some(due) = play.shout {
            self.shout(play.payload, due.at, false, stamp, cx);
        }
        let member = self.members.entry(play.from).or_default();
        member.runs += 1;
        Played { to: play.from, number: play.number, runs: member.runs, stamp, via: None }
    }
}

impl<const KIND: u8> Handle<Relay> for TestActor<KIND> {
    fn handle(&mut self, Relay { to, play }: Relay, cx: &mut Context<Self>) {
        let via = self.work(Mark::of_play(play.from, play.number, &play.payload), cx);
        tell(to, Relayed { via, play }, cx);
    }
}

impl<const KIND: u8> Handle<Relayed> for TestActor<KIND> {
    fn handle(&mut self, Relayed { via, play }: Relayed, cx: &mut Context<Self>) {
        let played = Played { via: Some(via), ..self.handle(play, cx) };
        if let Some(session) = self.members[&played.to].session {
            cx.push(session, &played);
        }
    }
}

impl<const KIND: u8> Handle<Inspect> for TestActor<KIND> {
    fn handle(&mut self, Inspect { end }: Inspect, cx: &mut Context<Self>) -> Summary {
        if end {
            cx.end();
        }
        Summary {
            stamp: self.stamp(cx),
            digest: self.payload.digest(),
            firings: self.timer.as_ref().map(|timer| timer.firings).unwrap_or_default(),
            reports_sent: self
                .timer
                .as_ref()
                .map(|timer| timer.reports.clone())
                .unwrap_or_default(),
            reports: self.reporters.as_ref().map(|reporters| reporters.all).unwrap_or_default(),
            homes: self.homes.clone(),
        }
    }
}

/// Tells a test actor of any kind.
pub(super) fn tell<M: Message>(to: Key, message: M, cx: &mut Context<impl Actor>)
where
    Player: Handle<M>,
    Room: Handle<M>,
    Match: Handle<M>,
    SeatedRoom: Handle<M>,
    SeatedMatch: Handle<M>,
{
    super::with_actor!(to, |actor| cx.try_tell(&actor, message)).expect("the receiver keeps up")
}
