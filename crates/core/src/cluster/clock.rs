//! The cluster's clock, which turns and timers go by.
//!
//! Each pong carries its sender's own wall clock and its reading of the cluster's clock. From those a
//! node derives two times:
//!
//! - The *wall time* is the median of its own clock and its neighbours'. Tokens and bans expire by it,
//!   since they come from outside, so it goes back when the machines' clocks do.
//! - The *cluster's time* is the wall time, unless some node or actor has seen a later one. It then runs
//!   on from that, a little slowly, until the wall time has caught up. So it never goes back.
//!
//! A step ahead thus reaches every node for good, and fires timers early. So once most clocks have agreed with the
//! time, or all have been heard, it is *settled*: it takes a large step only at an operator's word, and goes on by the monotonic clocks
//! until then. One clock alone settles nothing.
//!
//! The first time, as after a stop of all nodes, goes by most clocks of a *panel*, which is the whole cluster unless
//! that is large. A member of the panel whose neighbours call for a step asks the other members. Any other node asks
//! one of them, and goes on from that one's time. All nodes use one panel, since among a thousand samples of their
//! own one would be wrong. The clocks must also be most of the [`Electorate`], which has the machines that are down too.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::electorate::Electorate;
use super::view::View;
use crate::api::operator::Standing;
use crate::api::tuning::fleet::CLOCK_PANEL;
use crate::api::tuning::liveness::{
    ABSENT_CLOCKS_COUNT_FOR, CLOCK_TOLERANCE, CLOCKS_COMPARED, LARGE_STEP, PING_INTERVAL,
    READING_COUNTS_FOR, SLEW, TICK, WAIT_AFTER_A_JUMP,
};
use crate::ids::NodeId;
use crate::time::{Instant, Now, WallTime};

/// What a pong says of the time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Times {
    /// The machine's wall clock.
    pub(crate) wall: WallTime,
    /// The cluster's time, if the node knows it.
    pub(crate) cluster: Option<WallTime>,
    /// The same [without its steps](Clock::steady_time).
    pub(crate) steady: Option<WallTime>,
    pub(crate) is_settled: bool,
    /// How many machines have a say in a large step.
    pub(crate) electorate: usize,
}

/// How many microseconds a peer's wall clock is ahead of this node's monotonic one.
#[derive(Debug, Clone, Copy)]
struct Reading {
    least: i128,
    most: i128,
    heard: Instant,
}

#[derive(Debug)]
pub(crate) struct Clock {
    /// This machine's clocks as they were last read, right or wrong.
    own: Now,
    /// When those last jumped against each other, or the node started. No reading is older.
    jumped_at: Instant,
    needs_pongs: bool,
    readings: BTreeMap<NodeId, Reading>,
    /// How many other members live. That is unknown until it has read the directory.
    others: Option<usize>,
    pub(crate) electorate: Electorate,
    /// Bounds on the median of its own clock and the readings, if those are of most neighbours.
    median: Option<Median>,
    /// The same of the panel's clocks, if it is on the panel and has read most of them.
    median_of_panel: Option<Median>,
    /// The other members of a large cluster's panel, if this node was on it at its last poll.
    panel: Vec<NodeId>,
    large_step: Option<CalledFor>,
    /// The most that the cluster's time is ahead of the monotonic clock, if it had settled before this node knew it.
    most_lead_of_time: Option<i128>,
    /// How many microseconds the monotonic clock has gained on the wall time, which the cluster's has yet to leave out.
    gain: u64,
    /// When it may next ask the panel.
    next_poll: Instant,
    /// How many microseconds the wall time is ahead of the monotonic clock.
    wall_lead: i128,
    /// The cluster's time, once it is known.
    time: Option<WallTime>,
    is_settled: bool,
    /// The latest time that a peer or an actor has shown in this pass.
    witnessed: Option<WallTime>,
    /// The [steady time](Self::steady_time), and the latest that a peer has shown in this pass.
    steady: Option<WallTime>,
    witnessed_steady: Option<WallTime>,
}

/// Whose clocks are far ahead of the cluster's time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum CalledFor {
    ByNeighbours,
    ByThePanel,
}

/// The leads between which this node's own clock agrees with most others.
#[derive(Debug, Clone, Copy)]
struct Median {
    /// Most clocks are ahead of one that is below this.
    least: i128,
    /// Half of the clocks, and most of them, are behind one that is above these.
    half: Option<Reading>,
    most: Option<Reading>,
}

impl Clock {
    pub(crate) fn new(now: Now) -> Self {
        Self {
            own: now,
            jumped_at: now.instant,
            needs_pongs: false,
            readings: BTreeMap::new(),
            others: None,
            electorate: Electorate::default(),
            median: None,
            median_of_panel: None,
            panel: Vec::new(),
            large_step: None,
            most_lead_of_time: None,
            gain: 0,
            next_poll: now.instant,
            wall_lead: lead(now.wall, now.instant),
            time: None,
            is_settled: false,
            witnessed: None,
            steady: None,
            witnessed_steady: None,
        }
    }

    /// The cluster's time. It is 1970 until it is known, so no timer is due.
    pub(crate) fn time(&self) -> WallTime {
        self.time.unwrap_or_default()
    }

    /// What the cluster's time would be without its steps. Sessions age by this, and so do joins.
    pub(crate) fn steady_time(&self) -> WallTime {
        self.known_steady_time().unwrap_or(self.time())
    }

    fn known_steady_time(&self) -> Option<WallTime> {
        self.steady.max(self.witnessed_steady)
    }

    /// For a clock that only repeats another.
    pub(crate) fn set(&mut self, time: WallTime) {
        self.time = Some(time);
    }

    /// When the cluster's time will be `time`, if it keeps the pace of the monotonic clock.
    pub(crate) fn when(&self, time: WallTime) -> Instant {
        self.own.instant + time.since(self.time())
    }

    pub(crate) fn is_known(&self) -> bool {
        self.time.is_some()
    }

    /// Whether turns may start. A jump may be a pause of the machine, which the time still lacks.
    pub(crate) fn is_set(&self) -> bool {
        self.is_known() && !self.awaits_pongs()
    }

    /// Whether most of its neighbours have told the time since its start or its last jump.
    pub(crate) fn has_majority(&self) -> bool {
        self.median.is_some()
    }

    fn awaits_pongs(&self) -> bool {
        (!self.has_majority() || self.large_step.is_some())
            && self.own.instant < self.jumped_at + WAIT_AFTER_A_JUMP
    }

    /// Whether its neighbours must be pinged at once.
    pub(crate) fn take_need_for_pongs(&mut self) -> bool {
        std::mem::take(&mut self.needs_pongs)
    }

    /// The nodes that must be pinged at once, since it doubts a step.
    pub(crate) fn poll(&mut self, view: &View, me: NodeId) -> Vec<NodeId> {
        if self.large_step.is_none() || self.own.instant < self.next_poll {
            return Vec::new();
        }
        self.next_poll = self.own.instant + PING_INTERVAL;
        let mut panel = panel(view);
        let is_on_it = panel.extract_if(.., |it| *it == me).count() > 0;
        self.panel = if is_on_it { panel.clone() } else { Vec::new() };
        self.find_median();
        match is_on_it || self.is_small() {
            true => panel,
            false => vec![panel[me.0 as usize % panel.len()]],
        }
    }

    fn is_small(&self) -> bool {
        self.others.is_none_or(|others| others < CLOCK_PANEL)
    }

    pub(crate) fn knows_members(&self) -> bool {
        self.others.is_some()
    }

    fn living(&self) -> usize {
        self.others.unwrap_or(0) + 1
    }

    fn voters(&self) -> usize {
        self.electorate.voters(self.living(), self.own.instant)
    }

    pub(crate) fn for_a_peer(&self) -> Times {
        let Self { time: cluster, is_settled, .. } = *self;
        let steady = self.known_steady_time();
        // The living may include two runs of one machine, and a peer would wait for both for ever.
        let electorate = self.electorate.size(0, self.own.instant);
        Times { wall: self.own.wall, cluster, steady, is_settled, electorate }
    }

    /// How many microseconds this machine's clock is ahead of the wall time.
    fn own_error(&self) -> i128 {
        lead(self.own.wall, self.own.instant) - self.wall_lead
    }

    /// Whether the wall time is far from this machine's clock, or half of the clocks are far behind it.
    pub(crate) fn is_overruled(&self) -> bool {
        let half = self.median.and_then(|it| it.half);
        self.own_error().unsigned_abs() > LARGE_STEP.as_micros()
            || half.is_some_and(|it| self.own.wall > at(self.own.instant, it.most) + LARGE_STEP)
    }

    /// What an operator should know of the clocks.
    pub(crate) fn warnings(&self) -> impl Iterator<Item = String> {
        let seconds = |lead: i128| {
            (lead > LARGE_STEP.as_micros() as i128).then(|| (lead as f64 / 1e6).round())
        };
        let own = self.own_error();
        let way = if own > 0 { "ahead of" } else { "behind" };
        let overruled = seconds(own.abs()).map(|by| {
            format!("its machine's clock is {by} s {way} its neighbours', and is overruled; look at NTP there")
        });
        let ahead = seconds(lead(self.time(), self.own.instant) - self.wall_lead).map(|by| {
            format!("the cluster's clock is {by} s ahead of the machines', so timers run slow until those catch up")
        });
        let behind = seconds(self.wall_lead - lead(self.time(), self.own.instant));
        let behind = behind.filter(|_| self.large_step == Some(CalledFor::ByThePanel)).map(|by| {
            format!("most machines' clocks have jumped, and the cluster's is {by} s behind them; if theirs are right, run `decant set-clock` for this node")
        });
        let is_short = self.time.is_none() && self.living() <= self.voters() / 2;
        let unknown = is_short
            .then(|| "it runs no turn yet, since too few nodes are up to tell the time".to_owned());
        [overruled, ahead, behind, unknown].into_iter().flatten()
    }

    /// Takes in this machine's clocks, and returns them with the wall time corrected.
    pub(crate) fn read(&mut self, now: Now) -> Now {
        let (own, before, voters) = (lead(now.wall, now.instant), self.own, self.voters());
        let tolerance = CLOCK_TOLERANCE.as_micros() as i128;
        let mut passed = now.instant.since(before.instant);
        // An event can be older than the last pass.
        let instant = now.instant.max(before.instant);
        self.own = Now { instant, wall: at(instant, own) };
        if (own - lead(before.wall, before.instant)).abs() > tolerance {
            // Either clock may be the one that has jumped, so what was measured by them is void.
            (self.jumped_at, self.needs_pongs, passed) = (instant, true, passed.min(TICK));
            self.readings.clear();
            self.find_median();
        }
        let heard = self.readings.len() + 1;
        self.electorate.note_living((self.living(), heard), self.time.is_some(), instant);
        if self.voters() != voters {
            self.find_median();
        }
        let expected = self.time.map(|time| time + passed).max(self.witnessed);
        self.run_on(passed);
        self.large_step = None;
        if let Some(median) = self.median {
            let overruled_by = |least: i128, upper: Option<Reading>| match upper {
                Some(upper) if own > upper.most + tolerance => upper.least,
                _ if own + tolerance < least => least,
                _ => own,
            };
            self.correct_wall_time(overruled_by(median.least, median.most));
            // A step ahead can't be taken back, so a tie goes to the earlier clocks.
            let time_by = |it: Median| at(instant, overruled_by(it.least, it.half));
            self.follow(expected, time_by(median), self.median_of_panel.map(time_by));
        } else if !self.awaits_pongs() {
            self.wall_lead = own;
        }
        Now { wall: at(now.instant, self.wall_lead), ..now }
    }

    /// Lets time pass by the monotonic clock: slowly, so that the wall time can catch up, unless that is far ahead.
    fn run_on(&mut self, passed: Duration) {
        let left_out = Duration::from_micros(self.gain).min(passed / 2);
        self.gain -= left_out.as_micros() as u64;
        let slew = match self.large_step {
            Some(CalledFor::ByThePanel) => Duration::ZERO,
            _ => passed / SLEW,
        };
        self.time = self.time.map(|time| time + (passed - left_out - slew));
        self.steady = self.steady.map(|time| time + passed);
    }

    /// NTP speeds up the monotonic clock of a machine that it corrects, which must not drive the cluster's on.
    fn correct_wall_time(&mut self, wall_lead: i128) {
        let gained = self.wall_lead - wall_lead;
        if gained.unsigned_abs() < CLOCK_TOLERANCE.as_micros() {
            self.gain = self.gain.saturating_add_signed(gained as i64);
        }
        self.wall_lead = wall_lead;
    }

    /// Goes on to the time of its neighbours' clocks, or else the panel's, unless that is a large step.
    fn follow(
        &mut self,
        mut expected: Option<WallTime>,
        of_neighbours: WallTime,
        of_panel: Option<WallTime>,
    ) {
        // The earliest clock of a bare majority may be the only wrong one.
        let is_early = self.time.is_none() && self.electorate.may_yet_change(self.own.instant);
        let most = self.voters().min(CLOCK_PANEL) / 2 + 1;
        let of_panel =
            of_panel.filter(|it| !is_early || self.clocks_upto(*it, |it| it.least) >= most);
        let latest = self.most_lead_of_time.map(|lead| at(self.own.instant, lead));
        let is_passed = |it| of_panel.unwrap_or(of_neighbours) > it + LARGE_STEP;
        let may_step = match self.time {
            None => expected.is_none() || !self.awaits_a_member(),
            Some(_) => !self.is_settled,
        };
        if self.time.is_none() && latest.is_some_and(is_passed) {
            self.time = expected;
        } else if may_step {
            (self.time, expected) = (self.time.max(of_panel), expected.max(of_panel));
        }
        // What was only stored says nothing of how long all nodes were down, so it vouches for no clock.
        let expected = expected.filter(|_| self.time.or(self.known_steady_time()).is_some());
        let is_near = |time: &WallTime| expected.is_some_and(|it| *time <= it + LARGE_STEP);
        self.large_step = match of_panel {
            _ if is_near(&of_neighbours) => None,
            Some(of_panel) if !is_near(&of_panel) => Some(CalledFor::ByThePanel),
            _ => Some(CalledFor::ByNeighbours),
        };
        self.time = self.time.max([of_neighbours].into_iter().chain(of_panel).find(is_near));
        // Most clocks never agree with the time of a tie, but turns run by it all the same.
        let has_heard_all = self.time.is_some() && self.readings.len() >= self.asked().max(1);
        self.is_settled |= of_panel.is_some() && (has_heard_all || self.has_reached_most_clocks());
    }

    /// One that is silent, and not yet declared dead, may be the last that has the settled time.
    fn awaits_a_member(&self) -> bool {
        !self.is_settled
            && self.readings.len() < self.asked()
            && self.own.instant < self.jumped_at + ABSENT_CLOCKS_COUNT_FOR
    }

    /// How many others it asks for the time.
    fn asked(&self) -> usize {
        if self.is_small() { self.living() - 1 } else { self.panel.len() }
    }

    fn has_reached_most_clocks(&self) -> bool {
        self.clocks_upto(self.time(), |it| it.most) > self.voters().clamp(2, CLOCK_PANEL) / 2
    }

    /// How many of the panel's clocks are no large step ahead of `time`, by this `bound` of their readings.
    fn clocks_upto(&self, time: WallTime, bound: fn(&Reading) -> i128) -> usize {
        let reached = lead(time + LARGE_STEP, self.own.instant);
        let on_panel =
            self.readings.iter().filter(|it| self.is_small() || self.panel.contains(it.0));
        let leads =
            on_panel.map(|(_, it)| bound(it)).chain([lead(self.own.wall, self.own.instant)]);
        leads.filter(|it| *it <= reached).count()
    }

    /// Notes that the cluster's time has reached `time`. That counts from the next pass.
    pub(crate) fn witness(&mut self, time: WallTime) {
        self.witnessed = self.witnessed.max(Some(time));
    }

    /// The same as [`read`](Self::read), and goes on from the latest time that was witnessed. An event may
    /// be dated from before its pong was sent, so doing that at once would let nodes drive each other on.
    pub(crate) fn begin_pass(&mut self, now: Now) -> Now {
        let now = self.read(now);
        if self.time.is_some() {
            self.time = self.time.max(self.witnessed.take());
        }
        self.steady = self.steady.max(self.witnessed_steady.take()).or(self.time);
        now
    }

    /// Takes in what a peer said at some moment since it was `asked`.
    pub(crate) fn hear(
        &mut self,
        peer: NodeId,
        Times { wall, cluster, steady, is_settled, electorate }: Times,
        asked: Instant,
    ) {
        self.witnessed_steady = self.witnessed_steady.max(steady);
        cluster.into_iter().for_each(|time| self.witness(time));
        if self.time.is_none() {
            self.electorate.hear(electorate);
        }
        if asked < self.jumped_at {
            return;
        }
        self.is_settled |= is_settled && cluster.is_some();
        if let (None, Some(time), true) = (self.time, cluster, is_settled) {
            let most = lead(time, asked);
            self.most_lead_of_time = Some(self.most_lead_of_time.map_or(most, |it| it.min(most)));
        }
        let heard = self.own.instant;
        let new = Reading { least: lead(wall, heard), most: lead(wall, asked), heard };
        // A slow pong says little, so an earlier one counts too, unless they contradict each other.
        let both = self.readings.get(&peer).map(|old| Reading {
            least: old.least.max(new.least),
            most: old.most.min(new.most),
            heard,
        });
        self.readings.insert(peer, both.filter(|it| it.least <= it.most).unwrap_or(new));
        if self.readings.len() > CLOCKS_COMPARED {
            let is_old = |_: &_, it: &mut Reading| heard.since(it.heard) > READING_COUNTS_FOR;
            let surplus = self.readings.len() - CLOCKS_COMPARED;
            self.readings.extract_if(.., is_old).take(surplus).for_each(drop);
        }
        self.find_median();
    }

    /// Notes how many other members live, and which nodes have `died`.
    pub(crate) fn follow_members(&mut self, others: usize, died: &[NodeId]) {
        self.others = Some(others);
        self.readings.retain(|peer, _| !died.contains(peer));
        self.find_median();
        self.needs_pongs |= !self.has_majority();
    }

    fn find_median(&mut self) {
        let Some(others) = self.others else { return };
        self.median = self.median_among(others.min(CLOCKS_COMPARED), |_| true);
        self.median_of_panel = match self.panel.len() {
            _ if self.is_small() => self.median_among(self.voters() - 1, |_| true),
            _ if self.living() <= self.voters() / 2 => None,
            0 => None,
            others => self.median_among(others, |peer| self.panel.contains(peer)),
        };
    }

    /// The median of the readings that count, if those are of most of so many peers.
    fn median_among(&self, peers: usize, counts: impl Fn(&NodeId) -> bool) -> Option<Median> {
        let sorted = |bound: fn(&Reading) -> i128| {
            let readings = self.readings.iter().filter(|(peer, _)| counts(peer));
            let mut all = Vec::from_iter(readings.map(|(_, reading)| bound(reading)));
            all.sort_unstable();
            all
        };
        let (least, most) = (sorted(|it| it.least), sorted(|it| it.most));
        let count = least.len();

        let majority = peers.max(count).div_ceil(2) + 1;
        // So many clocks, this node's among them, may be behind a time that the majority has reached.
        let spare = (count + 1).checked_sub(majority)?;
        let heard = self.own.instant;
        let nth = |n: usize| Some(Reading { least: *least.get(n)?, most: most[n], heard });
        let least = spare.checked_sub(1).map_or(i128::MIN, |n| least[n]);
        Some(Median { least, half: nth(spare), most: nth(count.div_ceil(2)) })
    }
}

/// The living members, or so many of them that each zone has its share.
fn panel(view: &View) -> Vec<NodeId> {
    let mut living = Vec::from_iter(view.members().filter(|it| it.standing != Standing::Dead));
    living.sort_by_key(|it| &it.identity().zone);
    let seats = living.len().min(CLOCK_PANEL);
    (0..seats).map(|seat| living[seat * living.len() / seats].id()).collect()
}

fn lead(wall: WallTime, instant: Instant) -> i128 {
    i128::from(wall.0) - i128::from(instant.0)
}

fn at(instant: Instant, lead: i128) -> WallTime {
    WallTime((i128::from(instant.0) + lead).clamp(0, u64::MAX.into()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const NOON: u64 = 1_800_000_000 * SECOND;
    const AHEAD: u64 = NOON + 3600 * SECOND;
    const BEHIND: u64 = NOON - 3600 * SECOND;

    fn now(instant: u64, wall: u64) -> Now {
        Now { instant: Instant(instant), wall: WallTime(wall) }
    }

    fn of_a_new_node(wall: u64) -> Times {
        Times {
            wall: WallTime(wall),
            cluster: None,
            steady: None,
            is_settled: false,
            electorate: 0,
        }
    }

    /// The clock of a node whose own said `own` as it pinged its neighbours. Their pongs `took` so long.
    fn after_pongs(own: u64, neighbours: usize, pongs: &[u64], took: u64) -> Clock {
        let mut clock = Clock::new(now(0, own));
        clock.follow_members(neighbours, &[]);
        clock.read(now(took, own + took));
        for (peer, wall) in (0..).zip(pongs) {
            clock.hear(NodeId(peer), of_a_new_node(*wall), Instant(0));
            clock.begin_pass(clock.own);
        }
        clock
    }

    /// The wall time and the cluster's time.
    fn times(own: u64, pongs: &[u64]) -> (u64, u64) {
        let mut clock = after_pongs(own, pongs.len(), pongs, 0);
        (clock.read(clock.own).wall.0, clock.time().0)
    }

    #[test]
    fn any_two_wrong_clocks_of_five_are_overruled_in_whatever_order_they_are_heard() {
        for (first, second) in (0..5).flat_map(|first| (0..5).map(move |second| (first, second))) {
            for wrong in [[AHEAD, AHEAD], [AHEAD, BEHIND], [BEHIND, BEHIND]] {
                let mut all = [NOON; 5];
                [all[first], all[second]] = wrong;
                assert_eq!(times(all[0], &all[1..]), (NOON, NOON), "{all:?}");
            }
        }
    }

    #[test]
    fn in_a_tie_tokens_go_by_the_nodes_own_clock_and_timers_by_the_earlier() {
        assert_eq!(times(NOON, &[]), (NOON, NOON));
        assert_eq!(times(NOON, &[AHEAD]), (NOON, NOON));
        assert_eq!(times(AHEAD, &[NOON]), (AHEAD, NOON));
        assert_eq!(times(NOON, &[BEHIND, NOON, BEHIND]), (NOON, BEHIND));
    }

    #[test]
    fn a_new_node_has_no_time_until_a_majority_has_told_it() {
        assert!(!after_pongs(AHEAD, 4, &[AHEAD], 5 * SECOND).is_set());
        assert!(after_pongs(AHEAD, 4, &[AHEAD, NOON], 0).is_set());
    }

    /// Its first pong makes a tie, which goes to the earlier clock.
    #[test]
    fn a_stored_time_does_not_let_one_clock_that_is_behind_set_the_first_time() {
        let mut clock = Clock::new(now(0, NOON));
        clock.witness(WallTime(NOON - 60 * SECOND));
        clock.follow_members(2, &[]);
        for (peer, wall, time) in [(0, BEHIND, 0), (1, NOON, NOON)] {
            clock.hear(NodeId(peer), of_a_new_node(wall), Instant(0));
            assert_eq!((clock.begin_pass(clock.own).wall.0, clock.time().0), (NOON, time));
        }
    }

    #[test]
    fn a_clock_that_is_ahead_in_a_tie_may_not_set_the_clusters() {
        let is_overruled =
            |own, pongs: &[u64]| after_pongs(own, pongs.len(), pongs, 0).is_overruled();
        assert!(is_overruled(AHEAD, &[NOON]) && is_overruled(AHEAD, &[NOON, AHEAD, NOON]));
        assert!(!is_overruled(AHEAD, &[AHEAD, NOON]) && !is_overruled(AHEAD, &[]));
    }

    #[test]
    fn slow_pongs_do_not_set_a_right_clock_back() {
        assert_eq!(after_pongs(NOON, 2, &[NOON, NOON], 5 * SECOND).time().0, NOON + 5 * SECOND);
    }

    #[test]
    fn a_node_that_hears_nobody_follows_no_jump_of_either_of_its_clocks() {
        for (instant, wall) in [(0, AHEAD), (0, BEHIND), (AHEAD - NOON, NOON)] {
            let mut clock = after_pongs(NOON, 2, &[NOON, NOON], 0);
            clock.read(now(instant, wall));
            assert!(!clock.is_set() && clock.take_need_for_pongs());
            clock.read(now(instant + 16 * SECOND, wall + 16 * SECOND));
            assert!(clock.is_set());
            assert_eq!((clock.time().0 - NOON) / SECOND, 15);
        }
    }

    /// Linux speeds a clock up by a tenth at most.
    #[test]
    fn the_time_does_not_gain_with_a_machine_whose_clocks_are_sped_up() {
        let behind = NOON - 10 * SECOND;
        let mut clock = after_pongs(behind, 4, &[NOON; 4], 0);
        for tick in 1..1000 {
            let (passed, counted) = (tick * SECOND / 10, tick * SECOND * 11 / 100);
            clock.begin_pass(now(counted, behind + counted));
            for peer in (0..4).filter(|_| tick % 3 == 0) {
                clock.hear(NodeId(peer), of_a_new_node(NOON + passed), Instant(counted));
            }
            assert!(clock.time().0.abs_diff(NOON + passed) < SECOND / 10, "at tick {tick}");
        }
    }

    #[test]
    fn a_cluster_of_one_node_follows_its_clock_out_of_a_sleep() {
        let mut clock = after_pongs(NOON, 0, &[], 0);
        clock.begin_pass(now(0, AHEAD));
        assert_eq!((clock.is_set(), clock.time().0), (true, AHEAD));
    }

    #[test]
    fn the_time_runs_on_from_a_later_one_until_the_wall_time_has_caught_up() {
        let mut clock = after_pongs(NOON, 2, &[NOON, NOON], 0);
        clock.witness(WallTime(NOON + 2 * SECOND));
        for (second, time) in [(0, 2), (16, 17), (32, 32), (48, 48)] {
            let now = now(second * SECOND, NOON + second * SECOND);
            assert_eq!(clock.begin_pass(now).wall, now.wall);
            assert_eq!(clock.time().0, NOON + time * SECOND);
        }
    }
}
