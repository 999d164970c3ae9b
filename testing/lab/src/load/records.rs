//! What the clients of a run saw.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    check::{Break, Findings, Owners, Plays, Rewind},
    clock::Time,
    game::{Key, Summary},
};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Records {
    pub(crate) findings: Findings,
    pub(crate) owners: Owners,
    pub(crate) plays: Vec<Plays>,
    pub(crate) summaries: Vec<(Key, Summary)>,
    pub(crate) breaks: Vec<Break>,
    pub(crate) rewinds: Vec<Rewind>,
    pub(crate) careers: Vec<Career>,
    /// Of timed clients, after the warm-up.
    pub(crate) delays: Vec<Delay>,
    /// How late each message was sent, in microseconds, after the warm-up.
    pub(crate) lags_us: Vec<u32>,
    /// How long each login took that was due after the warm-up, in microseconds.
    pub(crate) logins_us: Vec<u32>,
    /// The same for returning clients, until their players answered, and when each was due.
    pub(crate) wakes_us: Vec<(Time, u32)>,
    pub(crate) answers: Answers,
    /// Those for which the client's connection and all actors on the way were on one node.
    pub(crate) local_answers: Answers,
    pub(crate) streams: Streams,
}

/// How many first answers came in each millisecond.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Answers(Vec<(Time, u32)>);

impl Answers {
    pub(crate) fn count(&mut self, arrival: Time) {
        let millisecond = Time(arrival.0 - arrival.0 % 1000);
        match self.0.last_mut() {
            Some((last, count)) if *last == millisecond => *count += 1,
            _ => self.0.push((millisecond, 1)),
        }
    }

    /// The rate between two times. An overloaded cluster gives many answers after its run's end.
    pub(crate) fn per_second(&self, from: Time, until: Time) -> f64 {
        let within = self.0.iter().filter(|(at, _)| (from..until).contains(at));
        let answers: f64 = within.map(|(_, count)| f64::from(*count)).sum();
        answers / until.since(from).as_secs_f64().max(1e-3)
    }
}

/// What happened to connections.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Streams {
    pub(crate) moved: u64,
    pub(crate) resumes: u64,
    pub(crate) handovers: u64,
    /// Connections that clients began to open after the warm-up.
    pub(crate) dials: u64,
    /// Dials that reached no door, or were turned away.
    pub(crate) failed_dials: u64,
}

/// One client's time in the game.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Career {
    pub(crate) client: Key,
    /// Its own player actor.
    pub(crate) player: Key,
    /// The actor in whose group that is.
    pub(crate) beside: Option<Key>,
    pub(crate) probe: bool,
    pub(crate) via_player: bool,
    pub(crate) ties: Vec<Tie>,
}

impl Career {
    /// That of its own player actor.
    pub(crate) fn address(&self) -> decant::Address {
        self.beside.map_or_else(|| self.player.address(), |it| self.player.address_beside(it))
    }
}

/// Something that a client depended on for a while.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Tie {
    pub(crate) to: Support,
    /// Where it was at first. For a stream, each node is a tie of its own.
    pub(crate) node: u32,
    pub(crate) from: Time,
    pub(crate) until: Time,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Support {
    Stream,
    Player,
    Joined(Key),
}

/// From when a message was due to be sent until its answer or its broadcast arrived.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Delay {
    pub(crate) due: Time,
    pub(crate) micros: u32,
    /// The receiver's place in [`Records::careers`].
    pub(crate) career: u32,
    pub(crate) is_broadcast: bool,
}

impl Delay {
    pub(crate) fn arrival(&self) -> Time {
        Time(self.due.0 + u64::from(self.micros))
    }
}

pub(crate) fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}

impl Records {
    pub(crate) fn merge(&mut self, other: Self) {
        let first = self.careers.len() as u32;
        self.delays.extend(other.delays.iter().map(|d| Delay { career: first + d.career, ..*d }));
        self.careers.extend(other.careers);
        self.findings.merge(other.findings);
        self.owners.merge(other.owners);
        self.plays.extend(other.plays);
        self.summaries.extend(other.summaries);
        self.breaks.extend(other.breaks);
        self.rewinds.extend(other.rewinds);
        self.lags_us.extend(other.lags_us);
        self.logins_us.extend(other.logins_us);
        self.wakes_us.extend(other.wakes_us);
        self.answers.0.extend(other.answers.0);
        self.local_answers.0.extend(other.local_answers.0);
        self.streams.moved += other.streams.moved;
        self.streams.resumes += other.streams.resumes;
        self.streams.handovers += other.streams.handovers;
        self.streams.dials += other.streams.dials;
        self.streams.failed_dials += other.streams.failed_dials;
    }
}

#[test]
fn answers_that_come_after_the_measured_time_add_nothing_to_its_rate() {
    let mut answers = Answers::default();
    for micros in [900_000, 1_000_100, 1_000_200, 2_500_000, 3_000_000, 9_000_000] {
        answers.count(Time(micros));
    }
    assert_eq!(answers.per_second(Time(1_000_000), Time(3_000_000)), 1.5);
}
