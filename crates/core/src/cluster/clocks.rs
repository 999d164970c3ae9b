//! Keeps a node whose wall clock is wrong from firing timers early.
//!
//! Each pong says what its sender's wall clock reads. That is noted against this node's monotonic
//! clock, so a jump of its own wall clock shows at once. A clock that is behind is overruled
//! too, or the timers that were set by it would fire early on another node.
//!
//! A jump of all clocks is remembered for a while, for the actors of a node that died before it saw that.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::tuning::liveness::{
    CLOCK_TOLERANCE, CLOCKS_TO_OVERRULE, JUMP_COUNTS_FOR, LARGE_JUMP, READING_COUNTS_FOR,
};
use crate::ids::NodeId;
use crate::time::{Instant, Jump, Now, WallTime};

/// How many microseconds a wall clock is ahead of this node's monotonic one.
#[derive(Debug, Clone, Copy)]
struct Lead {
    least: i128,
    most: i128,
}

#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// This node's wall clock as it was last read, right or wrong.
    pub(crate) own: WallTime,
    peers: BTreeMap<NodeId, (Lead, Instant)>,
    /// That of the peer whose clock is furthest ahead, if enough peers are known.
    furthest: Option<Lead>,
    /// The least that any peer's can be, if enough peers are known.
    lowest: Option<i128>,
    /// That of the time which the node last went by.
    followed: Option<i128>,
    /// The same, when all peers last agreed. A rise back to that only mends a clock that was behind.
    agreed: Option<i128>,
    /// The time at which they first did.
    first_agreed: Option<WallTime>,
    has_jumped: bool,
    last_jump: Option<Jump>,
}

impl Clocks {
    /// The time to go by: this node's own, unless that is ahead of every peer's, or behind them all.
    pub(crate) fn correct(&mut self, now: Now) -> Now {
        self.own = now.wall;
        let (own, tolerance) = (lead(now.wall, now.instant), CLOCK_TOLERANCE.as_micros() as i128);
        let followed = match (self.furthest, self.lowest) {
            (Some(furthest), _) if own > furthest.most + tolerance => furthest.least,
            (_, Some(lowest)) if own < lowest - tolerance => lowest,
            _ => own,
        };
        let rise = followed - self.followed.replace(followed).unwrap_or(followed);
        let wall = WallTime((i128::from(now.instant.0) + followed).max(0) as u64);
        let large = LARGE_JUMP.as_micros() as i128;
        self.has_jumped |= rise > large;
        if rise.abs() > large {
            let by = self.agreed.map(|agreed| rise.min(followed - agreed)).filter(|by| *by > large);
            self.last_jump = by.map(|by| Jump { to: wall, by: Duration::from_micros(by as u64) });
        }
        if self.furthest.zip(self.lowest).is_some_and(|(high, low)| high.least - low < large) {
            self.agreed = Some(followed);
            self.first_agreed.get_or_insert(wall);
        }
        Now { wall, ..now }
    }

    /// A node that has started since a jump takes the word of a peer whose clock reads as its own does.
    pub(crate) fn inherit(&mut self, jump: Option<Jump>, wall: WallTime) {
        let is_alike = wall.since(self.own).max(self.own.since(wall)) < LARGE_JUMP;
        let began = self.first_agreed.unwrap_or(self.own);
        let came_before = |jump: &Jump| jump.to <= self.own && jump.missed_since(began).is_zero();
        self.last_jump = self.last_jump.or(jump.filter(came_before).filter(|_| is_alike));
    }

    /// The jump that an arriving actor may have missed.
    pub(crate) fn recent_jump(&self, now: Now) -> Option<Jump> {
        self.last_jump.filter(|jump| now.wall.since(jump.to) < JUMP_COUNTS_FOR)
    }

    /// Whether the time to go by has jumped far ahead since this was last asked.
    pub(crate) fn take_jump(&mut self) -> bool {
        std::mem::take(&mut self.has_jumped)
    }

    /// Notes that the peer's clock read `wall` at some moment between `asked` and `now`.
    pub(crate) fn note(&mut self, peer: NodeId, wall: WallTime, asked: Instant, now: Instant) {
        let new = Lead { least: lead(wall, now), most: lead(wall, asked) };
        // A slow pong says little, so an earlier one counts too, unless they contradict each other.
        let both = self
            .peers
            .get(&peer)
            .map(|(old, _)| Lead { least: old.least.max(new.least), most: old.most.min(new.most) });
        self.peers.insert(peer, (both.filter(|it| it.least <= it.most).unwrap_or(new), now));
        self.peers.retain(|_, (_, heard)| now.since(*heard) < READING_COUNTS_FOR);
        let leads = self.peers.values().map(|(lead, _)| *lead);
        let are_enough = self.peers.len() >= CLOCKS_TO_OVERRULE;
        self.lowest = leads.clone().map(|it| it.least).min().filter(|_| are_enough);
        let furthest =
            leads.reduce(|a, b| Lead { least: a.least.max(b.least), most: a.most.max(b.most) });
        // After a freeze all readings are old, and the first new one must do for a moment.
        if are_enough || self.furthest.is_some() {
            self.furthest = furthest;
        }
    }

    /// Whether enough peers have told the time.
    pub(crate) fn are_known(&self) -> bool {
        self.furthest.is_some()
    }
}

fn lead(wall: WallTime, instant: Instant) -> i128 {
    i128::from(wall.0) - i128::from(instant.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const NOON: u64 = 1_800_000_000 * SECOND;
    const HOUR: u64 = 3600 * SECOND;

    /// What a node whose clock says `own` goes by, after pongs that took `took` to come.
    fn time(own: u64, peers: &[u64], took: u64) -> u64 {
        let mut clocks = Clocks::default();
        for (peer, wall) in (0..).zip(peers) {
            clocks.note(NodeId(peer), WallTime(*wall), Instant(0), Instant(took));
        }
        clocks.correct(Now { instant: Instant(took), wall: WallTime(own + took) }).wall.0 - took
    }

    #[test]
    fn only_a_clock_that_is_ahead_of_all_others_or_behind_them_all_is_overruled() {
        assert_eq!(time(NOON + HOUR, &[NOON, NOON], 0), NOON);
        assert_eq!(time(NOON - HOUR, &[NOON, NOON], 0), NOON);
        assert_eq!(time(NOON, &[NOON + HOUR, NOON + HOUR, NOON], 0), NOON);
        assert_eq!(time(NOON, &[NOON + HOUR], 0), NOON);
        assert_eq!(time(NOON, &[NOON - HOUR, NOON - HOUR, NOON], 0), NOON);
        assert_eq!(time(NOON, &[NOON - HOUR], 0), NOON);
    }

    /// The jump that is remembered after these readings of its own clock and of two peers'.
    fn jump_after(readings: &[[u64; 3]]) -> Option<u64> {
        let (mut clocks, instant) = (Clocks::default(), Instant(0));
        for &[own, first, second] in readings {
            let now = Now { instant, wall: WallTime(own) };
            for (peer, wall) in [(1, first), (2, second)] {
                clocks.correct(now);
                clocks.note(NodeId(peer), WallTime(wall), instant, instant);
            }
            clocks.correct(now);
        }
        clocks.last_jump.map(|jump| jump.by.as_micros() as u64)
    }

    #[test]
    fn only_a_jump_from_a_time_that_all_agreed_on_is_remembered() {
        let (late, early) = (NOON + HOUR, NOON - HOUR);
        assert_eq!(jump_after(&[[NOON; 3], [late; 3]]), Some(HOUR));
        assert_eq!(jump_after(&[[NOON; 3], [NOON, late, late], [late; 3]]), Some(HOUR));
        assert_eq!(jump_after(&[[NOON; 3], [late; 3], [NOON; 3]]), None);
        assert_eq!(jump_after(&[[early, NOON, NOON], [NOON; 3]]), None);
        assert_eq!(jump_after(&[[NOON; 3], [early, early, NOON], [NOON; 3]]), None);
    }

    #[test]
    fn slow_pongs_do_not_set_a_right_clock_back() {
        assert_eq!(time(NOON, &[NOON, NOON], 5 * SECOND), NOON);
    }
}
