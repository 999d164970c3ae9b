//! The actor: its state, and what it does for clients.

use std::{collections::BTreeMap, time::Duration};

use decant::{Actor, Context, Handle, Inbox, Message, SessionId};
use decant_harness::clock::burn;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{
    Key, Kind, Mark, Payload, Traits, checksum,
    messages::*,
    timer::{Reporters, Timer},
};
use crate::clock::Time;

/// A client's own actor, or one of a block of players.
pub(crate) type Player = TestActor<false>;
/// A room or a lobby.
pub(crate) type Room = TestActor<true>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TestActor<const IS_ROOM: bool> {
    pub(super) traits: Traits,
    payload: Payload,
    turns: u64,
    broadcasts: u64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    members: BTreeMap<Key, Member>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) timer: Option<Box<Timer>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) reporters: Option<Box<Reporters>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Member {
    session: Option<SessionId>,
    runs: u64,
}

impl<const IS_ROOM: bool> Actor for TestActor<IS_ROOM> {
    const KIND: &str = if IS_ROOM { "test-room" } else { "test-player" };
    const REPLAY: bool = IS_ROOM;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Seed>().public::<Inspect>().public::<Enter>().public::<Goodbye>();
        inbox.public::<Ping>().public::<Play>().public::<Relay>().internal::<Relayed>();
        inbox.internal::<Wind>().internal::<Tick>().backend::<Stop>().backend::<ReportTo>();
        inbox.internal::<Report>().internal::<LastReport>().answer::<LastReport>();
    }
}

impl<const IS_ROOM: bool> TestActor<IS_ROOM> {
    fn stamp(&mut self, cx: &Context<Self>) -> Stamp {
        self.turns += 1;
        let node = cx.node().trim_start_matches('n').parse().unwrap_or(0);
        Stamp { actor: self.traits.key, node, generation: cx.generation(), turn: self.turns }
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
        payload: ByteBuf,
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

impl<const IS_ROOM: bool> Handle<Seed> for TestActor<IS_ROOM> {
    fn handle(&mut self, seed: Seed, cx: &mut Context<Self>) -> Stamp {
        self.payload.append(seed.shape, &seed.bytes);
        if let Some(traits) = seed.traits {
            self.timer = traits.timer.map(|timer| Box::new(Timer::set(timer, cx)));
            self.traits = traits;
        }
        self.stamp(cx)
    }
}

impl<const IS_ROOM: bool> Handle<Ping> for TestActor<IS_ROOM> {
    fn handle(&mut self, _: Ping, cx: &mut Context<Self>) -> Stamp {
        self.stamp(cx)
    }
}

impl<const IS_ROOM: bool> Handle<Enter> for TestActor<IS_ROOM> {
    fn handle(&mut self, Enter { client }: Enter, cx: &mut Context<Self>) -> Count {
        self.members.insert(client, Member { session: cx.session(), runs: 0 });
        self.count(0, cx)
    }
}

impl<const IS_ROOM: bool> Handle<Goodbye> for TestActor<IS_ROOM> {
    fn handle(&mut self, Goodbye { client }: Goodbye, cx: &mut Context<Self>) -> Count {
        let runs = self.members.remove(&client).unwrap_or_default().runs;
        self.count(runs, cx)
    }
}

impl<const IS_ROOM: bool> Handle<Play> for TestActor<IS_ROOM> {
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

impl<const IS_ROOM: bool> Handle<Relay> for TestActor<IS_ROOM> {
    fn handle(&mut self, Relay { to, play }: Relay, cx: &mut Context<Self>) {
        let via = self.work(Mark::of_play(play.from, play.number, &play.payload), cx);
        tell(to, Relayed { via, play }, cx);
    }
}

impl<const IS_ROOM: bool> Handle<Relayed> for TestActor<IS_ROOM> {
    fn handle(&mut self, Relayed { via, play }: Relayed, cx: &mut Context<Self>) {
        let played = Played { via: Some(via), ..self.handle(play, cx) };
        if let Some(session) = self.members[&played.to].session {
            cx.push(session, &played);
        }
    }
}

impl<const IS_ROOM: bool> Handle<Inspect> for TestActor<IS_ROOM> {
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
        }
    }
}

/// Tells a test actor of either kind.
pub(super) fn tell<M: Message>(to: Key, message: M, cx: &mut Context<impl Actor>)
where
    Player: Handle<M>,
    Room: Handle<M>,
{
    match to.kind() {
        Kind::Player => cx.tell(&to.actor::<Player>(), message).expect("the receiver keeps up"),
        Kind::Room => cx.tell(&to.actor::<Room>(), message).expect("the receiver keeps up"),
    }
}
