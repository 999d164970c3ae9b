//! What the lab's clients, its backend and its actors say to each other.

use bytes::Bytes;
use decant::{data, message};

use super::{Collections, Key, Shape, Traits};
use crate::clock::Time;

/// Who ran a turn, and where.
#[data]
#[derive(Debug, Copy, PartialEq, Eq)]
pub(crate) struct Stamp {
    /// From the actor's state, not from its address.
    pub(crate) actor: Key,
    /// The number in the node's name.
    pub(crate) node: u32,
    pub(crate) generation: u64,
    /// Counts the actor's turns.
    pub(crate) turn: u64,
}

/// A piece of an actor's state. The last piece brings it to life.
#[data]
#[derive(Debug)]
pub(crate) struct Seed {
    pub(crate) shape: Shape,
    pub(crate) collections: Collections,
    pub(crate) bytes: Bytes,
    pub(crate) traits: Option<Traits>,
}
message!(Seed, "seed" => Stamp);

/// Wakes a player that was away, and asks it who and where it is.
#[data]
#[derive(Debug)]
pub(crate) struct Ping;
message!(Ping, "ping" => Stamp);

/// A client becomes a member of the actor that it has joined.
#[data]
#[derive(Debug)]
pub(crate) struct Enter {
    pub(crate) client: Key,
}
message!(Enter, "enter" => Count);

/// It stops being one.
#[data]
#[derive(Debug)]
pub(crate) struct Goodbye {
    pub(crate) client: Key,
}
message!(Goodbye, "goodbye" => Count);

/// What an actor has done so far.
#[data]
#[derive(Debug, Copy)]
pub(crate) struct Count {
    /// How many of this client's plays it has run.
    pub(crate) runs: u64,
    pub(crate) broadcasts: u64,
    pub(crate) stamp: Stamp,
}

/// The workload's message.
#[data]
#[derive(Debug)]
pub(crate) struct Play {
    pub(crate) from: Key,
    /// From 1, for each client and actor.
    pub(crate) number: u64,
    pub(crate) payload: Bytes,
    /// Set if it is to be broadcast.
    #[data(added)]
    pub(crate) shout: Option<Due>,
}
message!(Play, "play" => Played);

/// When a broadcast was due to be sent, unless its sender stalls or drops on purpose.
#[data]
#[derive(Debug, Copy)]
pub(crate) struct Due {
    pub(crate) at: Option<Time>,
}

/// A play on its way from a client to its own player.
#[data]
#[derive(Debug)]
pub(crate) struct Relay {
    pub(crate) to: Key,
    pub(crate) play: Play,
}
message!(Relay, "relay");

/// The same from there to the joined actor, which pushes its answer to the client.
#[data]
#[derive(Debug)]
pub(crate) struct Relayed {
    pub(crate) via: Stamp,
    pub(crate) play: Play,
}
message!(Relayed, "relayed");

/// The answer to a play.
#[data]
#[derive(Debug, Copy)]
pub(crate) struct Played {
    pub(crate) to: Key,
    pub(crate) number: u64,
    /// How many of the client's plays have run. It differs from `number` after any slip.
    pub(crate) runs: u64,
    pub(crate) stamp: Stamp,
    #[data(added)]
    pub(crate) via: Option<Stamp>,
}
message!(Played, "played");

/// A broadcast, of a play or of a timer's firing.
#[data]
#[derive(Debug)]
pub(crate) struct Shout {
    /// From 1, for each actor.
    pub(crate) number: u64,
    pub(crate) due: Option<Time>,
    /// Whether a firing made it, so that `due` is by the wall clock of the actor's node.
    #[data(added)]
    pub(crate) by_timer: bool,
    pub(crate) payload: Bytes,
    pub(crate) checksum: u32,
    pub(crate) stamp: Stamp,
}
message!(Shout, "shout");

/// Starts the repeating timer, after a wait that keeps actors from firing in step.
#[data]
#[derive(Debug)]
pub(crate) struct Wind;
message!(Wind, "wind");

#[data]
#[derive(Debug)]
pub(crate) struct Tick;
message!(Tick, "tick");

/// What a firing sends to another actor.
#[data]
#[derive(Debug)]
pub(crate) struct Report {
    pub(crate) from: Key,
    pub(crate) to: Key,
    pub(crate) number: u64,
}
message!(Report, "report");

/// Follows the last report. Its answer shows that all of them have arrived.
#[data]
#[derive(Debug)]
pub(crate) struct LastReport {
    pub(crate) from: Key,
}
message!(LastReport, "last_report");

/// Names the actor to report to. Answers whether all reports to earlier ones have arrived.
#[data]
#[derive(Debug)]
pub(crate) struct ReportTo(pub(crate) Key);
message!(ReportTo, "report_to" => bool);

/// Stops the timer, but not while a firing is overdue, unless `now`. Answers whether it is stopped
/// and all reports have arrived.
#[data]
#[derive(Debug)]
pub(crate) struct Stop {
    pub(crate) now: bool,
}
message!(Stop, "stop" => bool);

/// Asks for a summary, and may end the actor.
#[data]
#[derive(Debug)]
pub(crate) struct Inspect {
    pub(crate) end: bool,
}
message!(Inspect, "inspect" => Summary);

#[data]
#[derive(Debug)]
pub(crate) struct Summary {
    pub(crate) stamp: Stamp,
    pub(crate) digest: u64,
    pub(crate) firings: Firings,
    pub(crate) reports_sent: Vec<(Key, u64)>,
    pub(crate) reports: Reports,
    /// Where it has run, oldest first, if it is a real-time actor.
    pub(crate) homes: Vec<Home>,
}

/// An actor's time on one node at one generation, from its first turn to the last that was kept.
#[data]
#[derive(Debug, Copy)]
pub(crate) struct Home {
    pub(crate) node: u32,
    pub(crate) generation: u64,
    pub(crate) from: Time,
    pub(crate) until: Time,
}

#[data]
#[derive(Debug, Copy, Default)]
pub(crate) struct Firings {
    pub(crate) count: u64,
    /// How many were due when the timer was stopped.
    pub(crate) due: u64,
    /// How many came before their time.
    pub(crate) early: u64,
}

/// The reports that an actor got.
#[data]
#[derive(Debug, Copy, Default, PartialEq, Eq)]
pub(crate) struct Reports {
    pub(crate) count: u64,
    pub(crate) out_of_turn: u64,
    pub(crate) misrouted: u64,
}
