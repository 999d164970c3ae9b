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
use crate::time::{Instant, Jump, Jumps, Now, WallTime};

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
    /// Those that an arriving actor may have missed.
    pub(crate) jumps: Jumps,
    /// How far the clocks have lately gone back beyond those, and when. An actor's time didn't follow, so
    /// a rise by as much is no jump for it.
    fall: (Duration, Instant),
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
        if let Some(agreed) = self.agreed.filter(|_| rise.abs() > large) {
            self.note_step(rise, followed - agreed, Now { wall, ..now });
        }
        if !self.jumps.is_empty() {
            self.jumps.retain(|it| it.by > LARGE_JUMP && wall.since(it.to) < JUMP_COUNTS_FOR);
        }
        if self.furthest.zip(self.lowest).is_some_and(|(high, low)| high.least - low < large) {
            self.agreed = Some(followed);
            self.first_agreed.get_or_insert(wall);
        }
        Now { wall, ..now }
    }

    /// The time to go by has risen or fallen, and is now `ahead` of the last that all agreed on.
    fn note_step(&mut self, rise: i128, ahead: i128, now: Now) {
        let span = |micros: i128| Duration::from_micros(micros.max(0) as u64);
        let (fall, fell_at) = self.fall;
        let fall = if now.instant.since(fell_at) < JUMP_COUNTS_FOR { fall } else { Duration::ZERO };
        if rise < 0 {
            self.fall = (fall + self.jumps.undo(span(-rise)), now.instant);
            return;
        }
        self.fall = (fall.saturating_sub(span(rise)), fell_at);
        let by = span(rise).saturating_sub(fall).min(span(ahead));
        if by > LARGE_JUMP {
            self.jumps.push(Jump { to: now.wall, by });
        }
    }

    /// A node that has started since a jump takes the word of a peer whose clock reads as its own does.
    pub(crate) fn inherit(&mut self, mut jumps: Jumps, wall: WallTime) {
        let is_alike = wall.since(self.own).max(self.own.since(wall)) < LARGE_JUMP;
        let began = self.first_agreed.unwrap_or(self.own);
        if is_alike && self.jumps.is_empty() {
            jumps.retain(|jump| jump.to <= self.own && !jump.came_after(began));
            self.jumps = jumps;
        }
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
        Some(clocks.jumps.missed_since(WallTime(0)).as_micros() as u64).filter(|it| *it > 0)
    }

    #[test]
    fn only_a_jump_from_a_time_that_all_agreed_on_is_remembered() {
        let (late, early) = (NOON + HOUR, NOON - HOUR);
        assert_eq!(jump_after(&[[NOON; 3], [late; 3]]), Some(HOUR));
        assert_eq!(jump_after(&[[NOON; 3], [NOON, late, late], [late; 3]]), Some(HOUR));
        assert_eq!(jump_after(&[[NOON; 3], [late; 3], [NOON; 3]]), None);
        assert_eq!(jump_after(&[[early, NOON, NOON], [NOON; 3]]), None);
        assert_eq!(jump_after(&[[NOON; 3], [early, early, NOON], [NOON; 3]]), None);
        assert_eq!(jump_after(&[[NOON; 3], [early; 3], [NOON; 3]]), None);
        assert_eq!(jump_after(&[[NOON; 3], [early; 3], [late; 3]]), Some(HOUR));
        let stairs = Vec::from_iter((0..10).map(|step| [NOON + step * 10 * SECOND; 3]));
        assert_eq!(jump_after(&stairs), Some(90 * SECOND));
    }

    #[test]
    fn slow_pongs_do_not_set_a_right_clock_back() {
        assert_eq!(time(NOON, &[NOON, NOON], 5 * SECOND), NOON);
    }
}
