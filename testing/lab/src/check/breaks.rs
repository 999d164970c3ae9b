//! Which broken connections a fault or a hold point excuses. All others are reconnects.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Check, Findings};
use crate::{clock::Time, cluster::Cut, game::Key};

/// A node that wakes or is healed may serve a socket this much longer before it learns its fate.
pub(super) const AFTERMATH: Duration = Duration::from_secs(3);

/// Why a connection broke whose client's ping went unanswered.
pub(crate) const FELL_SILENT: &str = "it fell silent";

/// A connection broke, or fell silent until its client gave it up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Break {
    pub(crate) client: Key,
    /// The URL that it was opened to.
    pub(crate) door: String,
    /// Each node that held the socket, and from when. Empty if it was never welcomed.
    pub(crate) holders: Vec<(Time, u32)>,
    /// The last sign of life, or else when it was dialled.
    pub(crate) last_heard: Time,
    pub(crate) at: Time,
    /// How late the client may have read what it heard, because it stalls on purpose.
    pub(crate) stall: Duration,
    pub(crate) why: String,
}

/// A kill, a pause or a cut.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Excuse {
    pub(crate) from: Time,
    pub(crate) until: Time,
    /// The nodes that it hit.
    pub(crate) nodes: Vec<u32>,
    /// The doors that were moving to or from them.
    pub(crate) doors: Vec<MovingDoor>,
    /// If it was a cut, from whom.
    pub(crate) cut: Option<Cut>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct MovingDoor {
    pub(crate) url: String,
    pub(crate) source_was_killed: bool,
}

impl Excuse {
    /// When the fault was over for a door whose source it killed. While the directory is out, nobody
    /// can take an address from a dead node, so sockets that had just left it hear but aren't heard.
    fn end_without_source(&self, outages: &[(Time, Time)]) -> Time {
        let met = outages.iter().filter(|(from, _)| *from <= self.until + AFTERMATH);
        met.map(|(_, until)| *until).fold(self.until, Time::max)
    }

    /// Such a node still reaches its clients and its peers, so it must keep every connection and turn.
    pub(super) fn is_harmless(&self) -> bool {
        self.cut == Some(Cut::Directory)
    }

    fn covers(&self, broken: &Break, outages: &[(Time, Time)]) -> bool {
        if self.is_harmless() {
            return false;
        }
        let mut moves = self.doors.iter().filter(|door| door.url == broken.door).peekable();
        let is_moving = moves.peek().is_some();
        let has_no_source = moves.any(|door| door.source_was_killed);
        let end = if has_no_source { self.end_without_source(outages) } else { self.until };
        let over = end + AFTERMATH + broken.stall;
        if broken.at < self.from || broken.last_heard > over {
            return false;
        }
        let held_until = broken.holders.iter().skip(1).map(|(from, _)| *from).chain([broken.at]);
        let mut spells = broken.holders.iter().zip(held_until);
        broken.holders.is_empty()
            || is_moving
            || spells.any(|((from, node), until)| {
                self.nodes.contains(node) && *from <= over && self.from <= until
            })
    }
}

/// The lab itself kept a batch of a door's sockets frozen, at a hold point.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Hold {
    pub(crate) from: Time,
    pub(crate) until: Time,
    /// The door's URL.
    pub(crate) door: String,
}

impl Hold {
    fn covers(&self, broken: &Break) -> bool {
        broken.why == FELL_SILENT
            && broken.door == self.door
            && (self.from..=self.until).contains(&broken.at)
    }
}

/// `outages` are those of the directory, and `zero` is the time that the examples count from.
pub(crate) fn judge_breaks(
    breaks: &[Break],
    excuses: &[Excuse],
    holds: &[Hold],
    outages: &[(Time, Time)],
    zero: Time,
    findings: &mut Findings,
) {
    let is_excused = |broken| {
        excuses.iter().any(|excuse| excuse.covers(broken, outages))
            || holds.iter().any(|hold| hold.covers(broken))
    };
    for broken in breaks.iter().filter(|broken| !is_excused(broken)) {
        findings.count(Check::Reconnects, 1, || {
            let Break { client, door, why, .. } = broken;
            let seconds = |time: Time| (time.0 as f64 - zero.0 as f64) / 1e6;
            let holder =
                |(from, node): &(Time, u32)| format!("n{node} from {:.3} s", seconds(*from));
            let (at, heard) = (seconds(broken.at), seconds(broken.last_heard));
            let holders = broken.holders.iter().map(holder).collect::<Vec<_>>().join(", ");
            let past = format!("{door} last heard at {heard:.3} s; held by [{holders}]");
            format!("{client:?} at {at:.3} s: {why}; {past}")
        });
    }
}
