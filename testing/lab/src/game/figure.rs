//! The actor: its state, and what it does for clients.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use decant::{Actor, Context, Handle, Inbox, SessionId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{
    Key, Mark, Matter, Traits, checksum,
    messages::*,
    timer::{Reporters, Timer},
};
use crate::clock::Time;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Figure {
    pub(super) traits: Traits,
    matter: Matter,
    turns: u64,
    broadcasts: u64,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    members: BTreeMap<Key, Member>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) timer: Option<Box<Timer>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) reporters: Option<Box<Reporters>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Member {
    session: Option<SessionId>,
    runs: u64,
}

impl Actor for Figure {
    const KIND: &str = "figure";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Seed>().public::<Inspect>().public::<Enter>().public::<Goodbye>();
        inbox.public::<Play>().public::<Relay>().internal::<Relayed>();
        inbox.internal::<Wind>().internal::<Tick>().backend::<Stop>().backend::<ReportTo>();
        inbox.internal::<Report>().internal::<LastReport>().answer::<LastReport>();
    }
}

impl Figure {
    fn stamp(&mut self, cx: &Context<Self>) -> Stamp {
        self.turns += 1;
        let node = cx.node().trim_start_matches('n').parse().unwrap_or(0);
        Stamp { actor: self.traits.key, node, generation: cx.generation(), turn: self.turns }
    }

    /// What every turn of the workload does.
    pub(super) fn work(&mut self, mark: Mark, cx: &Context<Self>) -> Stamp {
        self.matter.rewrite(self.traits.dirty, mark);
        if self.traits.turn_us > 0 {
            // The real clock only decides how long this takes, so the turn stays deterministic.
            let until = Instant::now() + Duration::from_micros(self.traits.turn_us);
            while Instant::now() < until {
                std::hint::spin_loop();
            }
        }
        self.stamp(cx)
    }

    pub(super) fn shout(
        &mut self,
        payload: ByteBuf,
        due: Option<Time>,
        stamp: Stamp,
        cx: &mut Context<Self>,
    ) {
        self.broadcasts += 1;
        let checksum = checksum(&payload);
        cx.broadcast(&Shout { number: self.broadcasts, due, payload, checksum, stamp });
    }

    fn count(&mut self, runs: u64, cx: &Context<Self>) -> Count {
        Count { runs, broadcasts: self.broadcasts, stamp: self.stamp(cx) }
    }
}

impl Handle<Seed> for Figure {
    fn handle(&mut self, seed: Seed, cx: &mut Context<Self>) -> Stamp {
        self.matter.append(&seed.bytes);
        if let Some(traits) = seed.traits {
            self.timer = traits.timer.map(|timer| Box::new(Timer::set(timer, cx)));
            self.traits = traits;
        }
        self.stamp(cx)
    }
}

impl Handle<Enter> for Figure {
    fn handle(&mut self, Enter { client }: Enter, cx: &mut Context<Self>) -> Count {
        self.members.insert(client, Member { session: cx.session(), runs: 0 });
        self.count(0, cx)
    }
}

impl Handle<Goodbye> for Figure {
    fn handle(&mut self, Goodbye { client }: Goodbye, cx: &mut Context<Self>) -> Count {
        let runs = self.members.remove(&client).unwrap_or_default().runs;
        self.count(runs, cx)
    }
}

impl Handle<Play> for Figure {
    fn handle(&mut self, play: Play, cx: &mut Context<Self>) -> Played {
        let stamp = self.work(Mark::of_play(play.from, play.number, &play.payload), cx);
        if let Some(due) = play.shout {
            self.shout(play.payload, due.at, stamp, cx);
        }
        let member = self.members.entry(play.from).or_default();
        member.runs += 1;
        Played { to: play.from, number: play.number, runs: member.runs, stamp, via: None }
    }
}

impl Handle<Relay> for Figure {
    fn handle(&mut self, Relay { to, play }: Relay, cx: &mut Context<Self>) {
        let via = self.work(Mark::of_play(play.from, play.number, &play.payload), cx);
        cx.tell(&to.figure(), Relayed { via, play });
    }
}

impl Handle<Relayed> for Figure {
    fn handle(&mut self, Relayed { via, play }: Relayed, cx: &mut Context<Self>) {
        let played = Played { via: Some(via), ..self.handle(play, cx) };
        if let Some(session) = self.members[&played.to].session {
            cx.push(session, &played);
        }
    }
}

impl Handle<Inspect> for Figure {
    fn handle(&mut self, Inspect { end }: Inspect, cx: &mut Context<Self>) -> Summary {
        if end {
            cx.end();
        }
        Summary {
            stamp: self.stamp(cx),
            digest: self.matter.digest(),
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
