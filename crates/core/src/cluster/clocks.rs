//! Keeps a node whose wall clock is wrong from firing timers early.
//!
//! Each pong says what its sender's wall clock reads. That is noted against this node's monotonic
//! clock, so a jump of its own wall clock shows at once. A clock that is behind is overruled
//! too, or the timers that were set by it would fire early on another node.
//!
//! A jump that isn't overruled shows against the cluster's [uptime](crate::uptime), which is kept here too.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::tuning::actors::SLEW;
use crate::api::tuning::liveness::{
    CLOCK_TOLERANCE, CLOCKS_TO_OVERRULE, LARGE_JUMP, LONGEST_UPTIME, PING_COUNTS_FOR,
    READING_COUNTS_FOR, WAIT_AFTER_A_JUMP,
};
use crate::ids::NodeId;
use crate::time::{Instant, Now, WallTime};
use crate::uptime::Uptime;

/// How many microseconds a wall clock is ahead of this node's monotonic one.
#[derive(Debug, Clone, Copy)]
struct Lead {
    least: i128,
    most: i128,
}

/// What a peer's pongs have said.
#[derive(Debug, Clone, Copy)]
struct Peer {
    lead: Lead,
    /// See [`Uptime::latest`].
    latest: WallTime,
    /// When it was asked for the last one, and when that came.
    asked: Instant,
    heard: Instant,
}

#[derive(Debug)]
pub(crate) struct Clocks {
    /// This node's wall clock as it was last read, right or wrong.
    pub(crate) own: WallTime,
    own_lead: i128,
    /// When the uptime began by the time to go by, as that was last read.
    anchor: WallTime,
    /// What that was before a jump of its own clock, while a pong may yet show that this was a pause.
    anchor_before_jump: Option<WallTime>,
    /// Whether the time to go by is behind its own clock for that reason, and whether its neighbours are yet to be asked.
    pub(crate) is_held_back: bool,
    pub(crate) needs_pongs: bool,
    peers: BTreeMap<NodeId, Peer>,
    /// That of the peer whose clock is furthest ahead, if enough peers are known.
    furthest: Option<Lead>,
    /// The least that any peer's can be, if enough peers are known.
    lowest: Option<i128>,
    /// The least of the times which the node has gone by since their last large jump. Small ones add up.
    followed: Option<i128>,
    has_jumped: bool,
    /// As it was at `read_at`.
    uptime: Uptime,
    read_at: Instant,
    /// What peers have said of it in this pass, and when each was asked.
    told: Vec<(Uptime, Instant)>,
    /// Its start, or the last jump of its own wall clock, unless its peers have told the uptime since. Such a jump
    /// may be a pause that the monotonic clock has left out.
    in_doubt_since: Option<Instant>,
}

impl Clocks {
    pub(crate) fn new(me: NodeId, now: Now) -> Self {
        Self {
            own: now.wall,
            own_lead: lead(now.wall, now.instant),
            anchor: now.wall,
            anchor_before_jump: None,
            is_held_back: false,
            needs_pongs: false,
            peers: BTreeMap::new(),
            furthest: None,
            lowest: None,
            followed: None,
            has_jumped: false,
            uptime: Uptime::new(me),
            read_at: now.instant,
            told: Vec::new(),
            in_doubt_since: Some(now.instant),
        }
    }

    /// The time to go by: this node's own, unless that is ahead of every peer's, or behind them all.
    pub(crate) fn correct(&mut self, now: Now) -> Now {
        self.own = now.wall;
        let (own, tolerance) = (lead(now.wall, now.instant), CLOCK_TOLERANCE.as_micros() as i128);
        self.note_own(own, now.instant);
        let followed = match (self.furthest, self.lowest) {
            (Some(furthest), _) if own > furthest.most + tolerance => furthest.least,
            (_, Some(lowest)) if own < lowest - tolerance => lowest,
            _ => own,
        };
        self.count_until(now.instant);
        // After a pause the uptime goes ahead as well, once a peer that wasn't paused has told it.
        let anchor = self.anchor_before_jump.filter(|_| !self.peers.is_empty());
        let most = anchor.map(|it| lead(it + self.uptime.elapsed, now.instant));
        let followed = most.map_or(followed, |most| most.min(followed));
        self.is_held_back = anchor.is_some() && own > followed + tolerance;
        let least = self.followed.map_or(followed, |least| least.min(followed));
        let has_jumped = followed - least > LARGE_JUMP.as_micros() as i128;
        self.followed = Some(if has_jumped { followed } else { least });
        self.has_jumped |= has_jumped;
        let wall = WallTime((i128::from(now.instant.0) + followed).max(0) as u64);
        self.anchor = self.uptime.anchor(wall).began;
        if self.are_known() {
            self.date_the_uptime(wall);
        }
        Now { wall, ..now }
    }

    fn note_own(&mut self, lead: i128, now: Instant) {
        let is_awaited = self.in_doubt_since.is_some_and(|it| now.since(it) < WAIT_AFTER_A_JUMP);
        self.anchor_before_jump.take_if(|_| !is_awaited);
        let before = std::mem::replace(&mut self.own_lead, lead);
        if lead > before + CLOCK_TOLERANCE.as_micros() as i128 {
            (self.in_doubt_since, self.needs_pongs) = (Some(now), true);
            self.anchor_before_jump.get_or_insert(self.anchor);
        }
    }

    /// Notes when the uptime began, unless that is known, and the latest time in it. The time `wall` is as right as this node can have it.
    pub(crate) fn date_the_uptime(&mut self, wall: WallTime) {
        let began = self.uptime.anchor(wall).began;
        self.uptime.began.get_or_insert(began);
        self.uptime.latest = self.uptime.latest.max(wall);
    }

    fn count_until(&mut self, now: Instant) {
        let passed = now.since(self.read_at);
        self.uptime.elapsed += passed;
        self.uptime.latest = self.uptime.latest + (passed - passed / SLEW);
        self.read_at = self.read_at.max(now);
    }

    pub(crate) fn uptime(&self) -> Uptime {
        let doubt = self.in_doubt_since.map_or(Duration::ZERO, |_| LARGE_JUMP);
        // Its own monotonic clock may be the faulty one. What a peer has said is a little old.
        let vouched = self.peers.values().map(|it| it.latest + PING_COUNTS_FOR).max();
        let latest = vouched.map_or(self.uptime.latest, |it| it.min(self.uptime.latest));
        Uptime { error: self.uptime.error.max(doubt), latest, ..self.uptime }
    }

    /// A peer is told this node's own latest time, or each would wait for the others to vouch for it.
    pub(crate) fn for_a_peer(&self, uptime: Uptime) -> Uptime {
        Uptime { latest: self.uptime.latest, ..uptime }
    }

    pub(crate) fn hear_of(&mut self, uptime: Uptime, asked: Instant) {
        if uptime.elapsed <= LONGEST_UPTIME {
            self.told.push((uptime, asked));
        }
    }

    /// Goes on from the longest uptime that it has heard of. An event's time can be from before its pong
    /// was sent, and would add to the uptime of all nodes. So this must be given a later one.
    pub(crate) fn follow_peers(&mut self, now: Instant) {
        self.count_until(now);
        for (told, asked) in std::mem::take(&mut self.told) {
            if self.in_doubt_since.is_some_and(|it| it <= asked && !self.awaits_a_pong(it, now)) {
                self.in_doubt_since = None;
            }
            let own = self.uptime;
            let told = Uptime { error: told.error.saturating_add(now.since(asked)), ..told };
            if told.elapsed > own.elapsed + LARGE_JUMP && told.first_node != own.first_node {
                self.uptime = Uptime { latest: own.latest, ..told };
            } else if told.elapsed + LARGE_JUMP >= own.elapsed {
                // Nodes that start together can't tell which was the first.
                let first_node = own.first_node.min(told.first_node);
                // Clocks that were behind at their boot must put off no timer.
                let began = own.began.max(told.began);
                let elapsed = own.elapsed.max(told.elapsed);
                // The closer bound counts, unless the other reading shows that it is wrong.
                let bounds = [own.most(), told.most()].into_iter();
                let error =
                    bounds.filter_map(|it| it.checked_sub(elapsed)).min().unwrap_or_default();
                self.uptime = Uptime { first_node, elapsed, error, began, ..own };
            }
        }
    }

    /// Whether a peer has yet to answer since a `jump`. Those that have may have been paused too.
    fn awaits_a_pong(&self, jump: Instant, now: Instant) -> bool {
        let is_awaited = |it: &Peer| it.asked < jump && jump.since(it.heard) < PING_COUNTS_FOR;
        now.since(jump) < WAIT_AFTER_A_JUMP && self.peers.values().any(is_awaited)
    }

    /// Whether the time to go by has jumped far ahead since this was last asked.
    pub(crate) fn take_jump(&mut self) -> bool {
        std::mem::take(&mut self.has_jumped)
    }

    /// Notes that the peer's clock read `wall` at some moment between `asked` and `now`.
    pub(crate) fn note(
        &mut self,
        peer: NodeId,
        (wall, latest): (WallTime, WallTime),
        asked: Instant,
        now: Instant,
    ) {
        let new = Lead { least: lead(wall, now), most: lead(wall, asked) };
        // A slow pong says little, so an earlier one counts too, unless they contradict each other.
        let old = self.peers.get(&peer).map(|it| it.lead);
        let both =
            old.map(|old| Lead { least: old.least.max(new.least), most: old.most.min(new.most) });
        let lead = both.filter(|it| it.least <= it.most).unwrap_or(new);
        self.peers.insert(peer, Peer { lead, latest, asked, heard: now });
        self.peers.retain(|_, it| now.since(it.heard) < READING_COUNTS_FOR);
        // A node that has started since the clocks were set back hasn't seen that. One peer may be wrong.
        let agreed = self.peers.iter().filter(|(id, _)| **id != peer).map(|(_, it)| it.latest);
        self.uptime.latest = self.uptime.latest.max(latest.min(agreed.max().unwrap_or_default()));
        let leads = self.peers.values().map(|it| it.lead);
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
        let mut clocks = Clocks::new(NodeId(9), Now { instant: Instant(0), wall: WallTime(own) });
        for (peer, wall) in (0..).zip(peers) {
            clocks.note(NodeId(peer), (WallTime(*wall), WallTime(0)), Instant(0), Instant(took));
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

    /// Tokens expire by this time. To follow a majority would let clocks that are behind bring expired ones back.
    #[test]
    #[should_panic(expected = "good tokens have expired")]
    fn known_issue_a_clock_that_is_ahead_is_overruled_though_one_other_is_too() {
        let time = time(NOON + HOUR, &[NOON, NOON, NOON, NOON + HOUR], 0);
        assert!(time == NOON, "to this node good tokens have expired");
    }

    /// Nodes on a ring, each with its id and the millisecond of its start. Returns their uptimes after a minute.
    fn uptimes(starts: &[(u64, u64)]) -> Vec<(u64, u128)> {
        let at = |ms: u64| Now { instant: Instant(ms * 1000), wall: WallTime(NOON + ms * 1000) };
        let mut nodes = Vec::from_iter(starts.iter().map(|it| Clocks::new(NodeId(it.0), at(it.1))));
        for ms in (5000..=60_000).step_by(500) {
            nodes.iter_mut().for_each(|it| _ = it.correct(at(ms - 1)));
            let told = Vec::from_iter(nodes.iter().map(|it| it.uptime));
            for (node, told) in nodes.iter_mut().zip(told.iter().cycle().skip(1)) {
                node.hear_of(*told, at(ms - 1).instant);
                node.follow_peers(at(ms).instant);
            }
        }
        nodes.iter().map(|it| (it.uptime.first_node.0, it.uptime.elapsed.as_millis())).collect()
    }

    #[test]
    fn all_nodes_come_to_count_one_uptime_which_is_never_too_long() {
        assert_eq!(uptimes(&[(3, 0), (1, 0), (2, 0)]), [(1, 60_000); 3]);
        assert_eq!(uptimes(&[(3, 0), (1, 4000)]), [(3, 60_000), (3, 59_999)]);
        let staggered = uptimes(&[(1, 1600), (3, 0), (2, 800)]);
        let is_alike = |it: &(u64, u128)| it.0 == staggered[0].0 && it.1.abs_diff(59_999) <= 1;
        assert!(staggered.iter().all(is_alike), "{staggered:?}");
    }

    #[test]
    fn an_uptimes_error_is_its_quickest_round_trip_unless_it_may_lack_a_pause() {
        let at = |ms: u64| Now { instant: Instant(ms * 1000), wall: WallTime(NOON + ms * 1000) };
        // The cluster is a minute older than this node, and each pong is slow only on its way back.
        let pong = |clocks: &mut Clocks, asked: u64, took: u64| {
            let elapsed = Duration::from_millis(60_000 + asked);
            clocks.hear_of(Uptime { elapsed, ..Uptime::new(NodeId(1)) }, at(asked).instant);
            clocks.follow_peers(at(asked + took).instant);
            clocks.correct(at(asked + took));
            clocks.uptime().error.as_millis()
        };
        let clocks = &mut Clocks::new(NodeId(9), at(0));
        assert_eq!(clocks.uptime().error, LARGE_JUMP);
        assert_eq!(pong(clocks, 0, 600), 600);
        assert_eq!(pong(clocks, 1000, 2), 2);
        assert_eq!(pong(clocks, 2000, 600), 2);
        clocks.correct(Now { wall: at(3800).wall, ..at(3000) });
        assert_eq!(pong(clocks, 2999, 2), 1000);
        assert_eq!(pong(clocks, 4000, 2), 2);
    }

    #[test]
    fn a_later_time_than_its_own_is_believed_of_two_peers_and_not_of_one() {
        let latest = |told: [u64; 3]| {
            let now = Now { instant: Instant(0), wall: WallTime(NOON) };
            let mut clocks = Clocks::new(NodeId(9), now);
            for (peer, latest) in (0..3).cycle().zip(told.repeat(2)) {
                clocks.note(NodeId(peer), (now.wall, WallTime(latest)), now.instant, now.instant);
            }
            clocks.uptime().latest.0
        };
        assert_eq!(latest([NOON + HOUR, NOON, NOON]), NOON);
        assert_eq!(latest([NOON + HOUR, NOON, NOON + 2 * HOUR]), NOON + HOUR);
    }

    #[test]
    fn slow_pongs_do_not_set_a_right_clock_back() {
        assert_eq!(time(NOON, &[NOON, NOON], 5 * SECOND), NOON);
    }
}
