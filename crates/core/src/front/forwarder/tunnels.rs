//! Which nodes answer the holder through the tunnel. A firewall may block that and nothing else.
//!
//! In each round the holder knocks at one door of each node. A door may be silent for other reasons, as in a move, and
//! a node may have none. So a node is judged by its *echo*: an address at which its kernel answers. All nodes have the
//! same, and the holder routes it to one of them at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};

use crate::api::front::Steering;
use crate::api::tuning::doors::{DEAF_AFTER_ROUNDS, LOST_ECHOES, TUNNEL_ROUND};
use crate::time::Instant;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Tunnel {
    Open,
    /// Its last knock went unanswered, and so many echoes since, while other nodes did answer.
    Silent {
        lost_echoes: u32,
    },
}

#[derive(Debug, Default)]
pub(super) struct Tunnels {
    by_host: BTreeMap<Ipv4Addr, Tunnel>,
    /// The knocks that are under way, each with the machine that it went to.
    knocks: BTreeMap<SocketAddrV4, Ipv4Addr>,
    /// Where the echo is to be routed, and whether a knock there is due.
    echo: Option<(Ipv4Addr, bool)>,
    next_round: Instant,
    rounds_without_answer: u32,
}

impl Tunnels {
    /// Returns where to knock now. Only the machines that are `steered` to this holder can answer. The
    /// `unreached` among them are tried though they have no door.
    pub(super) fn tick(
        &mut self,
        now: Instant,
        (steering, echo): (&Steering, SocketAddrV4),
        steered: &BTreeSet<Ipv4Addr>,
        unreached: &BTreeSet<Ipv4Addr>,
    ) -> Vec<SocketAddrV4> {
        let mut due = Vec::new();
        if now >= self.next_round {
            self.next_round = now + TUNNEL_ROUND;
            self.by_host.retain(|host, _| steered.contains(host));
            let doors = steering.owners.iter().map(|(door, host)| (*host, door.0));
            due.extend(BTreeMap::from_iter(doors.filter(|it| steered.contains(&it.0))));
            self.rounds_without_answer =
                if due.is_empty() { 0 } else { self.rounds_without_answer + 1 };
            if !self.knocks.contains_key(&echo) {
                self.turn_echo(&(unreached & steered));
            }
        }
        if let Some((host, is_due)) = &mut self.echo
            && steering.echo == Some(*host)
            && std::mem::take(is_due)
        {
            due.push((*host, echo));
        }
        due.retain(|(_, at)| !self.knocks.contains_key(at));
        self.knocks.extend(due.iter().map(|(host, at)| (*at, *host)));
        due.into_iter().map(|(_, at)| at).collect()
    }

    /// Those that have yet to be judged come first, since their players wait.
    fn turn_echo(&mut self, unreached: &BTreeSet<Ipv4Addr>) {
        let silent = self.by_host.iter().filter(|it| *it.1 != Tunnel::Open).map(|it| it.0);
        let last = self.echo();
        let next = silent.chain(unreached).copied();
        let next = next.min_by_key(|it| (unreached.contains(it), Some(*it) <= last, *it));
        self.echo = next.map(|host| (host, true));
    }

    pub(super) fn echo(&self) -> Option<Ipv4Addr> {
        self.echo.map(|(host, _)| host)
    }

    pub(super) fn knocked(&mut self, at: SocketAddrV4, is_echo: bool, was_answered: bool) {
        let Some(host) = self.knocks.remove(&at) else { return };
        let lost_echoes = match self.by_host.get(&host) {
            Some(Tunnel::Silent { lost_echoes }) => *lost_echoes,
            Some(Tunnel::Open) | None => 0,
        };
        let counts = is_echo && self.rounds_without_answer <= 1;
        let silent = Tunnel::Silent { lost_echoes: lost_echoes + u32::from(counts) };
        self.by_host.insert(host, if was_answered { Tunnel::Open } else { silent });
        if was_answered {
            self.rounds_without_answer = 0;
        }
    }

    pub(super) fn is_open(&self, host: Ipv4Addr) -> bool {
        self.by_host.get(&host) == Some(&Tunnel::Open)
    }

    pub(super) fn is_blocked(&self, host: Ipv4Addr) -> bool {
        matches!(self.by_host.get(&host), Some(Tunnel::Silent { lost_echoes }) if *lost_echoes >= LOST_ECHOES)
    }

    /// Whether no node answers.
    pub(super) fn are_silent(&self) -> bool {
        self.rounds_without_answer > DEAF_AFTER_ROUNDS.0
    }

    /// Whether that has lasted, and is likely the holder's own fault.
    pub(super) fn is_deaf(&self) -> bool {
        self.rounds_without_answer > DEAF_AFTER_ROUNDS.1 && self.by_host.len() > 1
    }
}
