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
//! A step ahead reaches every node for good, and fires timers early. So the time is chosen once, before the first
//! turn, and then takes a large step only by an operator's order. Both are a write of the directory's [`ClockRecord`].
//!
//! A node copies the time from the first pong that has it. It may choose only if no living member has the time,
//! as after a stop of all nodes. It then goes by most clocks of a *panel*, which is the whole cluster unless that is
//! large. All nodes use one panel, since among a thousand samples of their own one would be wrong. The clocks must
//! also be most of the [`Electorate`], which has the machines that are down too.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::electorate::Electorate;
use super::records::ClockRecord;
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
    /// The cluster's time, if the node knows it, and the same [without its steps](Clock::steady_time).
    pub(crate) cluster: Option<(WallTime, WallTime)>,
    /// The serial of the last [`ClockRecord`] that it has taken in.
    pub(crate) serial: u64,
    /// How many machines have a say in the choice of the time.
    pub(crate) electorate: usize,
}

/// How many microseconds a peer's wall clock is ahead of this node's monotonic one.
#[derive(Debug, Clone, Copy)]
struct Reading {
    least: i128,
    most: i128,
    heard: Instant,
    /// When it was asked, if it had no time. That counts only if it had this node's record, or it may just be choosing.
    asked: Option<Instant>,
}

#[derive(Debug, Clone)]
pub(crate) struct Clock {
    /// This machine's clocks as they were last read, right or wrong.
    own: Now,
    /// See [`Config::follows_clock_jumps`](crate::api::config::Config::follows_clock_jumps).
    follows_jumps: bool,
    /// When those clocks last jumped against each other, the node started, or another chose the time. No reading is older.
    jumped_at: Instant,
    needs_pongs: bool,
    readings: BTreeMap<NodeId, Reading>,
    /// How many other members live. That is unknown until it has read the directory.
    others: Option<usize>,
    /// When it last saw a member die, which may have told another the time just before.
    last_death: Instant,
    record: ClockRecord,
    pub(crate) electorate: Electorate,
    /// Bounds on the median of its own clock and the readings, if those are of most neighbours.
    median: Option<Median>,
    /// The same of the panel's clocks, if it is on the panel and has read most of them.
    median_of_panel: Option<Median>,
    /// The other members of a large cluster's panel, if this node was on it at its last poll.
    panel: Vec<NodeId>,
    large_step: Option<CalledFor>,
    /// How many microseconds the monotonic clock has gained on the wall time, which the cluster's has yet to leave out.
    gain: u64,
    /// When it may next ask the panel.
    next_poll: Instant,
    /// How many microseconds the wall time is ahead of the monotonic clock.
    wall_lead: i128,
    /// The cluster's time, once it is known.
    time: Option<WallTime>,
    /// The sum of its large steps.
    steps: Duration,
    /// The time that this node would choose now, if it may.
    proposal: Option<WallTime>,
    /// The times in a pong that came while this node had none, and when that pong was asked for.
    offer: Option<((WallTime, WallTime), Instant)>,
    /// The latest time that a peer or an actor has shown in this pass, and the latest steady time of a peer.
    witnessed: Option<WallTime>,
    witnessed_steady: WallTime,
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
    pub(crate) fn new(now: Now, follows_jumps: bool) -> Self {
        Self {
            own: now,
            follows_jumps,
            jumped_at: now.instant,
            needs_pongs: false,
            readings: BTreeMap::new(),
            others: None,
            last_death: now.instant,
            record: ClockRecord::default(),
            electorate: Electorate::default(),
            median: None,
            median_of_panel: None,
            panel: Vec::new(),
            large_step: None,
            gain: 0,
            next_poll: now.instant,
            wall_lead: lead(now.wall, now.instant),
            time: None,
            steps: Duration::ZERO,
            proposal: None,
            offer: None,
            witnessed: None,
            witnessed_steady: WallTime::default(),
        }
    }

    /// The cluster's time. It is 1970 until it is known, so no timer is due.
    pub(crate) fn time(&self) -> WallTime {
        self.time.unwrap_or_default()
    }

    /// The latest time that it has reached or witnessed.
    pub(crate) fn latest(&self) -> Option<WallTime> {
        self.time.max(self.witnessed)
    }

    /// This machine's clocks, as they were last read.
    pub(crate) fn own(&self) -> Now {
        self.own
    }

    /// What the cluster's time would be without its large steps. Joins and the receipts of calls age by this.
    pub(crate) fn steady_time(&self) -> WallTime {
        WallTime(self.time().0.saturating_sub(self.steps.as_micros() as u64))
    }

    #[cfg(test)]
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
        let cluster = self.time.map(|time| (time, self.steady_time()));
        // The living may include two runs of one machine, and a peer would wait for both for ever.
        let electorate = self.electorate.size(0, self.own.instant);
        Times { wall: self.own.wall, cluster, serial: self.record.serial, electorate }
    }

    /// The time that it would choose now. There is none if a member may have the time.
    pub(crate) fn proposal(&self) -> Option<WallTime> {
        self.proposal.filter(|_| self.time.is_none())
    }

    /// Begins at the time that it has chosen, with the `steps` that the directory has.
    pub(crate) fn start(&mut self, time: WallTime, steps: Duration) {
        if self.time.is_none() {
            (self.time, self.steps) = (self.witnessed.take().max(Some(time)), steps);
        }
    }

    /// The sum of steps that would take the time to `wall`, unless it follows that by itself.
    pub(crate) fn steps_to(&self, wall: WallTime) -> Option<Duration> {
        (wall > self.time() + LARGE_STEP).then(|| wall.since(self.steady_time()))
    }

    /// Takes in the directory's record. If that has changed, another node has the time.
    pub(crate) fn note_record(&mut self, record: ClockRecord) {
        if std::mem::replace(&mut self.record, record) != record && self.time.is_none() {
            (self.next_poll, self.proposal) = (self.own.instant, None);
            self.forget_readings();
        }
    }

    /// Goes on to a later time. A leap may be a step that it has yet to hear of, so the steady time waits for a pong.
    fn advance_to(&mut self, later: Option<WallTime>) {
        let Some((time, later)) = self.time.zip(later) else { return };
        if later > time + LARGE_STEP {
            self.steps += later.since(time);
        }
        self.time = Some(time.max(later));
    }

    fn forget_readings(&mut self) {
        (self.jumped_at, self.needs_pongs, self.offer) = (self.own.instant, true, None);
        self.readings.clear();
        self.find_median();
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
            passed = passed.min(TICK);
            self.forget_readings();
        }
        let heard = self.readings.len() + 1;
        self.electorate.note_living((self.living(), heard), self.time.is_some(), instant);
        if self.voters() != voters {
            self.find_median();
        }
        let expected = self.time.map(|time| (time + passed).max(self.witnessed.unwrap_or(time)));
        self.run_on(passed);
        (self.large_step, self.proposal) = (None, None);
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
        expected: Option<WallTime>,
        of_neighbours: WallTime,
        of_panel: Option<WallTime>,
    ) {
        let Some(expected) = expected else {
            self.large_step = Some(CalledFor::ByNeighbours);
            self.proposal = of_panel.filter(|it| self.may_choose(*it));
            return;
        };
        let is_near = |time: &WallTime| self.follows_jumps || *time <= expected + LARGE_STEP;
        self.large_step = match of_panel {
            _ if is_near(&of_neighbours) => None,
            Some(of_panel) if !is_near(&of_panel) => Some(CalledFor::ByThePanel),
            _ => Some(CalledFor::ByNeighbours),
        };
        self.advance_to([of_neighbours].into_iter().chain(of_panel).find(is_near));
    }

    /// Whether it has waited enough to choose this time, which most clocks have reached.
    fn may_choose(&self, time: WallTime) -> bool {
        // A member that is silent, and not yet declared dead, may be the last that has the time.
        let answers = self.of_panel().filter(|it| it.asked >= Some(self.last_death));
        let has_heard_all = answers.count() >= self.asked()
            || self.own.instant >= self.jumped_at + ABSENT_CLOCKS_COUNT_FOR;
        // The earliest clock of a bare majority may be the only wrong one.
        let reached = lead(time + LARGE_STEP, self.own.instant);
        let leads =
            self.of_panel().map(|it| it.least).chain([lead(self.own.wall, self.own.instant)]);
        let most_agree =
            leads.filter(|it| *it <= reached).count() > self.voters().min(CLOCK_PANEL) / 2;
        has_heard_all && (most_agree || !self.electorate.may_yet_change(self.own.instant))
    }

    /// How many others it asks for the time.
    fn asked(&self) -> usize {
        if self.is_small() { self.living() - 1 } else { self.panel.len() }
    }

    fn of_panel(&self) -> impl Iterator<Item = &Reading> {
        let readings = self.readings.iter();
        readings.filter(|it| self.is_small() || self.panel.contains(it.0)).map(|it| it.1)
    }

    /// Notes that the cluster's time has reached `time`. That counts from the next pass.
    pub(crate) fn witness(&mut self, time: WallTime) {
        self.witnessed = self.witnessed.max(Some(time));
    }

    /// The same as [`read`](Self::read), and goes on from the latest time that was witnessed. An event may
    /// be dated from before its pong was sent, so doing that at once would let nodes drive each other on.
    pub(crate) fn begin_pass(&mut self, now: Now) -> Now {
        let now = self.read(now);
        if let Some(((time, steady), asked)) = self.offer.take().filter(|_| self.time.is_none()) {
            // A slow pong is behind by up to its round trip. The wall time says by how much, if it fits.
            let (latest, wall) = (time + self.own.instant.since(asked), now.wall);
            let copy = if wall <= latest + LARGE_STEP { wall.clamp(time, latest) } else { time };
            (self.time, self.steps) = (Some(copy), time.since(steady));
        }
        if self.time.is_some() {
            let witnessed = self.witnessed.take();
            self.advance_to(witnessed);
            self.steps =
                self.steps.min(self.time().since(std::mem::take(&mut self.witnessed_steady)));
        }
        now
    }

    /// Takes in what a peer said at some moment since it was `asked`.
    pub(crate) fn hear(
        &mut self,
        peer: NodeId,
        Times { wall, cluster, serial, electorate }: Times,
        asked: Instant,
    ) {
        if let Some((time, steady)) = cluster {
            self.witness(time);
            self.witnessed_steady = self.witnessed_steady.max(steady);
        }
        if self.time.is_none() {
            self.electorate.hear(electorate);
        }
        if asked < self.jumped_at {
            return;
        }
        if self.time.is_none() {
            self.offer = cluster.map(|it| (it, asked)).or(self.offer);
        }
        let heard = self.own.instant;
        let new = Reading {
            least: lead(wall, heard),
            most: lead(wall, asked),
            heard,
            asked: (serial == self.record.serial && cluster.is_none()).then_some(asked),
        };
        // A slow pong says little, so an earlier one counts too, unless they contradict each other.
        let both = self.readings.get(&peer).map(|old| Reading {
            least: old.least.max(new.least),
            most: old.most.min(new.most),
            ..new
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
        if !died.is_empty() {
            self.last_death = self.own.instant;
        }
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
        let nth =
            |n: usize| Some(Reading { least: *least.get(n)?, most: most[n], heard, asked: None });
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
        Times { wall: WallTime(wall), cluster: None, serial: 0, electorate: 0 }
    }

    /// A pass in which its write to the directory wins at once.
    fn choose(clock: &mut Clock) -> Now {
        let now = clock.begin_pass(clock.own);
        clock.proposal().into_iter().for_each(|time| clock.start(time, Duration::ZERO));
        clock.begin_pass(clock.own);
        now
    }

    /// The clock of a node whose own said `own` as it pinged its neighbours. Their pongs `took` so long.
    fn after_pongs(own: u64, neighbours: usize, pongs: &[u64], took: u64) -> Clock {
        let mut clock = Clock::new(now(0, own), false);
        clock.follow_members(neighbours, &[]);
        clock.read(now(took, own + took));
        for (peer, wall) in (0..).zip(pongs) {
            clock.hear(NodeId(peer), of_a_new_node(*wall), Instant(0));
            choose(&mut clock);
        }
        choose(&mut clock);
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
    fn a_new_node_has_no_time_until_all_have_told_it_or_a_majority_has_for_ten_seconds() {
        assert!(!after_pongs(AHEAD, 4, &[AHEAD], 15 * SECOND).is_set());
        assert!(!after_pongs(AHEAD, 4, &[AHEAD, NOON], 9 * SECOND).is_set());
        assert!(after_pongs(AHEAD, 4, &[AHEAD, NOON], 10 * SECOND).is_set());
        assert!(after_pongs(AHEAD, 4, &[AHEAD, NOON, NOON, NOON], 0).is_set());
    }

    #[test]
    fn a_node_whose_rival_has_won_the_choice_copies_its_time_and_chooses_no_other() {
        let mut clock = Clock::new(now(0, AHEAD), false);
        clock.follow_members(1, &[]);
        let rival = of_a_new_node(AHEAD);
        clock.hear(NodeId(1), rival, Instant(0));
        clock.begin_pass(now(20 * SECOND, AHEAD + 20 * SECOND));
        assert!(clock.proposal().is_some());
        clock.note_record(ClockRecord { serial: 1, ..ClockRecord::default() });
        let cluster = Some((WallTime(NOON), WallTime(BEHIND)));
        for (pong, time) in [(rival, 0), (Times { cluster, serial: 1, ..rival }, NOON)] {
            clock.hear(NodeId(1), pong, clock.own.instant);
            choose(&mut clock);
            assert_eq!(clock.time().0, time);
        }
        assert_eq!(clock.steady_time().0, BEHIND);
    }

    /// It may come with a letter or a pong, in either order.
    #[test]
    fn a_step_is_taken_once_and_is_never_part_of_the_steady_time() {
        let news: [fn(&mut Clock); 2] = [
            |clock| clock.witness(WallTime(AHEAD)),
            |clock| {
                let cluster = Some((WallTime(AHEAD), WallTime(NOON)));
                clock.hear(NodeId(0), Times { cluster, ..of_a_new_node(AHEAD) }, Instant(0));
            },
        ];
        for order in [[0, 1], [1, 0]] {
            let mut clock = after_pongs(NOON, 2, &[NOON, NOON], 0);
            for next in order {
                news[next](&mut clock);
                clock.begin_pass(clock.own);
                assert_eq!((clock.time().0, clock.steady_time().0), (AHEAD, NOON), "{order:?}");
            }
        }
    }

    /// Its first pong makes a tie, which goes to the earlier clock.
    #[test]
    fn a_stored_time_does_not_let_one_clock_that_is_behind_set_the_first_time() {
        let mut clock = Clock::new(now(0, NOON), false);
        clock.witness(WallTime(NOON - 60 * SECOND));
        clock.follow_members(2, &[]);
        for (peer, wall, time) in [(0, BEHIND, 0), (1, NOON, NOON)] {
            clock.hear(NodeId(peer), of_a_new_node(wall), Instant(0));
            assert_eq!((choose(&mut clock).wall.0, clock.time().0), (NOON, time));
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
    fn only_a_developers_node_follows_its_clock_out_of_a_sleep() {
        for (follows_jumps, time) in [(true, AHEAD), (false, NOON)] {
            let mut clock = Clock { follows_jumps, ..after_pongs(NOON, 0, &[], 0) };
            clock.begin_pass(now(0, AHEAD));
            assert_eq!((clock.is_set(), clock.time().0), (follows_jumps, time));
        }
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
