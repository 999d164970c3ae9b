//! Which broken connections a fault excuses. All others are reconnects.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Check, Findings};
use crate::{clock::Time, game::Key};

/// A node that wakes or is healed may serve a socket this much longer before it learns its fate.
const AFTERMATH: Duration = Duration::from_secs(3);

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
#[derive(Debug, Clone)]
pub(crate) struct Excuse {
    pub(crate) from: Time,
    pub(crate) until: Time,
    /// The nodes that it hit.
    pub(crate) nodes: Vec<u32>,
    /// The doors that were moving to or from them.
    pub(crate) doors: Vec<String>,
}

impl Excuse {
    fn covers(&self, broken: &Break) -> bool {
        let over = self.until + AFTERMATH + broken.stall;
        if broken.at < self.from || broken.last_heard > over {
            return false;
        }
        let held_until = broken.holders.iter().skip(1).map(|(from, _)| *from).chain([broken.at]);
        let mut spells = broken.holders.iter().zip(held_until);
        broken.holders.is_empty()
            || self.doors.contains(&broken.door)
            || spells.any(|((from, node), until)| {
                self.nodes.contains(node) && *from <= over && self.from <= until
            })
    }
}

/// `zero` is the time that the examples count from.
pub(crate) fn judge_breaks(
    breaks: &[Break],
    excuses: &[Excuse],
    zero: Time,
    findings: &mut Findings,
) {
    for broken in breaks.iter().filter(|b| !excuses.iter().any(|excuse| excuse.covers(b))) {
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
