//! What a forwarder shows before a living one may leave the address to it.
//!
//! Before it tells the network, each node that the source reaches must have answered through its tunnel. Afterwards a packet
//! for the address must come to it. Silence at the source proves nothing, since no client may be sending.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use crate::api::front::Steering;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Check {
    #[default]
    Due,
    UnderWay,
    Passed,
}

impl Check {
    /// Whether to begin it now. If so, [`end`](Self::end) must follow.
    pub(super) fn begin(&mut self) -> bool {
        let is_due = *self == Self::Due;
        if is_due {
            *self = Self::UnderWay;
        }
        is_due
    }

    pub(super) fn end(&mut self, has_passed: bool) {
        if *self == Self::UnderWay {
            *self = if has_passed { Self::Passed } else { Self::Due };
        }
    }
}

/// The checks of one generation.
#[derive(Debug, Default)]
pub(super) struct Trial {
    knocks: BTreeMap<SocketAddrV4, Check>,
    /// Where its own last knocks went unanswered, and where the source's did.
    pub(super) unanswered: BTreeSet<SocketAddrV4>,
    pub(super) excused: Vec<SocketAddrV4>,
    pub(super) arrival: Check,
}

impl Trial {
    /// Whether to knock there now. If so, [`knocked`](Self::knocked) must follow.
    pub(super) fn knock(&mut self, at: SocketAddrV4) -> bool {
        self.knocks.entry(at).or_default().begin()
    }

    pub(super) fn knocked(&mut self, at: SocketAddrV4, has_passed: bool) {
        self.knocks.entry(at).or_default().end(has_passed);
        _ = if has_passed { self.unanswered.remove(&at) } else { self.unanswered.insert(at) };
    }

    /// One door of each node that has yet to answer.
    pub(super) fn untried(&self, steering: &Steering) -> Vec<SocketAddrV4> {
        let doors = BTreeMap::from_iter(steering.owners.iter().map(|(door, host)| (host, door.0)));
        doors
            .into_values()
            .filter(|it| self.knocks.get(it) != Some(&Check::Passed) && !self.excused.contains(it))
            .collect()
    }

    pub(super) fn problem(&self, steering: &Steering) -> Option<String> {
        let (_, host) = steering.owners.iter().find(|(door, _)| {
            self.unanswered.contains(&door.0) && !self.excused.contains(&door.0)
        })?;
        Some(format!(
            "{host} doesn't answer through its tunnel, so it doesn't take the address; look at the firewalls, or stop it"
        ))
    }
}
