//! Whether this node is sick: alive, but far slower than its peers, or without the object store
//! that they have.
//!
//! Each node judges only itself, once a round, by its own [`Vitals`] and those that come with its
//! neighbours' pongs. What is slow for all of them stands out for none. The verdict goes into the
//! node's standing in the directory, where the [placer](crate::placer) of every node reads it.
//!
//! A node empties itself only if its actors would be better off elsewhere. So distance, and slowness that
//! has come with its own work, empty none.

use std::time::Duration;

use crate::api::operator::{Health, Standing};
use crate::api::tuning::health::{
    BUSY_BYTES, BUSY_LATENESS, BUSY_LINK_BYTES, BUSY_SYNC, EMPTIES_AT, MOST_DOUBLINGS,
    NARROW_LINK_BYTES, NODES_PER_EMPTYING, PROBATION, QUICK_ROUNDS, REST, SICK_AT, STANDS_OUT,
};
use crate::api::tuning::objects::STORE_AWAY_AFTER;
use crate::api::warning::Warning;
use crate::cluster::view::{Member, View};
use crate::load::Vitals;

#[derive(Debug, Default)]
pub(crate) struct Checkup {
    score: u32,
    is_sick: bool,
    /// The score that its self-emptying began with, while that lasts.
    probation: Option<u32>,
    /// How often it has come back from that as well.
    emptyings: u32,
    /// The rounds for which it doesn't begin again, after it has come back sick.
    rest: u32,
    /// Whether an operator has cancelled its self-emptying since it was last well.
    is_kept: bool,
    /// What last stood out.
    symptom: String,
    is_busy: bool,
    lacks_the_store: bool,
    /// What it has sent its peers in an average round without a symptom.
    quickly_sent_bytes: u64,
}

impl Checkup {
    /// Judges a round. `has_hot_actors` says whether its actors' turns take enough CPU time to hold
    /// it up.
    pub(crate) fn judge(&mut self, mine: &Vitals, peers: &[Vitals], has_hot_actors: bool) {
        self.rest = self.rest.saturating_sub(1);
        let found = usual(peers).and_then(|usual| Some((symptom(mine, &usual)?, usual)));
        let Some((symptom, usual)) = found else {
            self.quickly_sent_bytes =
                (self.quickly_sent_bytes * (QUICK_ROUNDS - 1) + mine.sent_bytes) / QUICK_ROUNDS;
            self.score = self.score.saturating_sub(1);
            (self.is_sick, self.is_kept) =
                if self.score == 0 { (false, false) } else { (self.is_sick, self.is_kept) };
            return;
        };
        let is_hot = has_hot_actors && mine.turn_cpu > usual.turn_cpu;
        // A loop that is late for its mail uses more CPU time than others, and not far less.
        let is_starved = mine.loop_cpu < usual.loop_cpu / 2;
        let has_more_work = is_hot || (!is_starved && mine.mail > usual.mail + usual.mail / 4);
        self.is_busy = (has_more_work && mine.lateness > BUSY_LATENESS)
            || mine.bytes > BUSY_BYTES.max(2 * usual.bytes);
        // Among disks at their limit, one log more makes a long queue, and none could take that log.
        self.is_busy |= usual.sync > BUSY_SYNC && mine.sync > usual.sync * STANDS_OUT.0;
        self.is_busy |= fills_its_link(mine, &usual, self.quickly_sent_bytes);
        self.lacks_the_store = lacks_the_store(mine, &usual);
        self.is_busy &= !self.lacks_the_store;
        self.symptom = symptom;
        self.score = match self.probation {
            Some(probation) => probation.min(self.score + SICK_AT),
            // Its actors would take that slowness along, and the next node would empty itself too.
            None if self.is_busy && self.score >= SICK_AT => SICK_AT.max(self.score - 1),
            None => EMPTIES_AT.min(self.score + 1),
        };
        self.is_sick |= self.score >= SICK_AT;
    }

    /// What the node should tell the others.
    pub(crate) fn health(&self, may_empty: bool) -> Health {
        let may_begin = self.score >= EMPTIES_AT && !self.is_kept && self.rest == 0;
        let is_due = self.is_emptying() || may_begin;
        match self.is_sick {
            true if may_empty && is_due => Health::Emptying,
            true => Health::Sick,
            false => Health::Well,
        }
    }

    pub(crate) fn is_sick(&self) -> bool {
        self.is_sick
    }

    /// Whether it did when it last had a symptom.
    pub(crate) fn lacks_the_store(&self) -> bool {
        self.lacks_the_store
    }

    /// Whether the node drains only because it is sick.
    pub(crate) fn is_emptying(&self) -> bool {
        self.probation.is_some()
    }

    pub(crate) fn begin_emptying(&mut self) {
        self.score = PROBATION << self.emptyings.min(MOST_DOUBLINGS);
        self.probation = Some(self.score);
    }

    /// The drain was cancelled, or has got another reason.
    pub(crate) fn end_emptying(&mut self) {
        // A node that returns only because it is needed has not fooled anybody.
        self.emptyings += u32::from(self.is_emptying() && !self.is_sick);
        // What made it needed may change from tick to tick, and each change is a write to the directory.
        self.rest = if self.is_emptying() && self.is_sick { REST } else { self.rest };
        (self.probation, self.score) = (None, self.score.min(EMPTIES_AT));
    }

    /// An operator wants the node in use, sick as it is.
    pub(crate) fn keep(&mut self) {
        self.end_emptying();
        self.is_kept = self.is_sick;
    }

    /// What an operator should know, if the node is sick.
    pub(crate) fn warning(&self) -> Option<Warning> {
        let outlook = match self.probation {
            Some(_) => "it empties itself until it has been well for a while; look at its machine",
            None if self.is_busy => "it has more work than they have, and is given nothing new",
            None => "it is given nothing new; look at its machine",
        };
        self.is_sick.then(|| Warning::Sick { symptom: self.symptom.clone(), outlook })
    }
}

/// The medians of the peers' vitals. One peer is no measure.
fn usual(peers: &[Vitals]) -> Option<Vitals> {
    fn median<T: Ord + Copy>(peers: &[Vitals], figure: fn(&Vitals) -> T) -> T {
        let mut all: Vec<_> = peers.iter().map(figure).collect();
        all.sort_unstable();
        all[all.len() / 2]
    }
    (peers.len() > 1).then(|| Vitals {
        round_trip: median(peers, |it| it.round_trip),
        lag: median(peers, |it| it.lag),
        distance: None,
        sync: median(peers, |it| it.sync),
        commit: median(peers, |it| it.commit),
        lateness: median(peers, |it| it.lateness),
        mail: median(peers, |it| it.mail),
        bytes: median(peers, |it| it.bytes),
        sent_bytes: median(peers, |it| it.sent_bytes),
        turn_cpu: median(peers, |it| it.turn_cpu),
        loop_cpu: median(peers, |it| it.loop_cpu),
        store_refuses_for: median(peers, |it| it.store_refuses_for),
        since_served: median(peers, |it| it.since_served),
        refused_bytes: None,
    })
}

/// A slow commit is none, since it may be a replica's fault. A late loop makes all times long, so
/// it is named as their cause. If all loops are late, it may lengthen a time at only one node.
fn symptom(mine: &Vitals, usual: &Vitals) -> Option<String> {
    let compare = |what: &str, time: fn(&Vitals) -> Duration, excused: Duration| {
        let (mine, usual) = (time(mine), time(usual));
        let most = usual.saturating_mul(STANDS_OUT.0).saturating_add(STANDS_OUT.1);
        (mine.saturating_sub(excused) > most)
            .then(|| format!("{what} {} ms, against {} ms", mine.as_millis(), usual.as_millis()))
    };
    let distance = mine.distance.map_or(Duration::ZERO, |it| it + usual.lag);
    compare("it is short of CPU time: its work waits", |it| it.lateness, Duration::ZERO)
        .or_else(|| compare("its round trips take", |it| it.round_trip, usual.lateness + distance))
        .or_else(|| compare("its disk's syncs take", |it| it.sync, usual.lateness))
        .or_else(|| {
            let bytes = mine.refused_bytes?;
            Some(format!("the object store fails its uploads of {bytes} bytes, and takes theirs"))
        })
        .or_else(|| {
            let seconds = mine.store_refuses_for.as_secs();
            lacks_the_store(mine, usual).then(|| {
                format!(
                    "the object store has failed its uploads or reads for {seconds} s, and serves theirs"
                )
            })
        })
}

/// Whether it sends far more than its peers do, and only its round trips stand out.
fn fills_its_link(mine: &Vitals, usual: &Vitals, quickly_sent_bytes: u64) -> bool {
    let much = (2 * quickly_sent_bytes).clamp(NARROW_LINK_BYTES, BUSY_LINK_BYTES);
    mine.sent_bytes > much.max(2 * usual.sent_bytes)
        && symptom(&Vitals { round_trip: Duration::ZERO, ..*mine }, usual).is_none()
}

/// Whether the store has served the peers since its trouble began. Their figures are a little old.
fn lacks_the_store(mine: &Vitals, usual: &Vitals) -> bool {
    let away = mine.store_refuses_for;
    (away > STORE_AWAY_AFTER && usual.since_served < away / 2) || mine.refused_bytes.is_some()
}

/// Whether one more node may empty itself. Slow nodes can keep their places for ever, so there are as
/// many again for those that lack the store, whose actors don't run at all.
pub(crate) fn is_under_the_cap(view: &View, lacks_the_store: bool) -> bool {
    let living = || view.members().filter(|it| it.standing != Standing::Dead);
    let is_emptying = |it: &&Member| it.health == Health::Emptying;
    let cap = (living().count() / NODES_PER_EMPTYING).max(1);
    living().filter(is_emptying).count() < if lacks_the_store { 2 * cap } else { cap }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: Duration = Duration::from_millis(200);

    fn after_long(mine: Vitals, peers: Vitals, has_hot_actors: bool) -> Health {
        let mut checkup = Checkup::default();
        (0..3 * EMPTIES_AT).for_each(|_| checkup.judge(&mine, &[peers; 3], has_hot_actors));
        checkup.health(true)
    }

    #[test]
    fn hot_actors_excuse_a_late_loop_but_not_a_slow_network() {
        let usual = Vitals::default();
        let hot = Vitals { turn_cpu: SLOW, ..usual };
        let (late, distant) =
            (Vitals { lateness: SLOW, ..hot }, Vitals { round_trip: SLOW, ..hot });
        assert_eq!(after_long(late, usual, true), Health::Sick);
        assert_eq!(after_long(late, usual, false), Health::Emptying);
        assert_eq!(after_long(distant, usual, true), Health::Emptying);
    }

    #[test]
    fn actors_that_only_look_hot_on_a_starved_node_excuse_nothing() {
        let usual = Vitals { turn_cpu: SLOW, ..Vitals::default() };
        let starved = Vitals { lateness: SLOW, turn_cpu: SLOW / 8, ..usual };
        assert_eq!(after_long(starved, usual, true), Health::Emptying);
    }

    #[test]
    fn a_time_that_is_no_longer_than_all_loops_are_late_is_no_symptom() {
        let starved = Vitals { lateness: SLOW, ..Vitals::default() };
        let slow = |by| [Vitals { sync: by, ..starved }, Vitals { round_trip: by, ..starved }];
        assert_eq!(slow(SLOW).map(|it| after_long(it, starved, false)), [Health::Well; 2]);
        assert_eq!(slow(2 * SLOW).map(|it| after_long(it, starved, false)), [Health::Emptying; 2]);
    }

    #[test]
    fn more_mail_excuses_a_late_loop_only_if_that_gets_cpu_time() {
        let usual = Vitals { mail: 1000, loop_cpu: SLOW, ..Vitals::default() };
        let late = |loop_cpu| Vitals { lateness: SLOW, mail: 2000, loop_cpu, ..usual };
        assert_eq!(after_long(late(2 * SLOW), usual, false), Health::Sick);
        assert_eq!(after_long(late(SLOW / 4), usual, false), Health::Emptying);
    }

    #[test]
    fn a_return_for_being_needed_makes_no_probation_longer() {
        let mut checkup = Checkup { is_sick: true, ..Checkup::default() };
        checkup.begin_emptying();
        checkup.end_emptying();
        checkup.begin_emptying();
        assert_eq!(checkup.probation, Some(PROBATION));
    }

    #[test]
    fn a_node_that_was_needed_rests_before_it_empties_itself_again() {
        let (usual, mut checkup) = (Vitals::default(), Checkup::default());
        let rounds_until_emptying = |checkup: &mut Checkup| {
            (0..).find(|_| {
                let is_due = checkup.health(true) == Health::Emptying;
                checkup.judge(&Vitals { sync: SLOW, ..usual }, &[usual; 3], false);
                is_due
            })
        };
        assert_eq!(rounds_until_emptying(&mut checkup), Some(EMPTIES_AT));
        checkup.begin_emptying();
        checkup.end_emptying();
        assert_eq!(rounds_until_emptying(&mut checkup), Some(REST));
    }

    #[test]
    fn the_slowest_of_many_slow_disks_empties_no_node() {
        let [slow, slowest] = [SLOW, 10 * SLOW].map(|sync| Vitals { sync, ..Vitals::default() });
        assert_eq!(after_long(slowest, slow, false), Health::Sick);
    }

    #[test]
    fn heavy_sending_excuses_only_slow_round_trips_and_only_if_the_peers_send_less() {
        let idle = Vitals::default();
        let heavy = Vitals { sent_bytes: 2 * BUSY_LINK_BYTES, ..idle };
        let distant = Vitals { round_trip: SLOW, ..heavy };
        assert_eq!(after_long(distant, idle, false), Health::Sick);
        assert_eq!(after_long(distant, heavy, false), Health::Emptying);
        assert_eq!(after_long(Vitals { sync: SLOW, ..distant }, idle, false), Health::Emptying);
    }

    #[test]
    fn slow_round_trips_that_come_with_a_rooms_traffic_empty_no_node_however_narrow_its_link() {
        let idle = Vitals::default();
        let room = Vitals { sent_bytes: 600_000, ..idle };
        let health_after = |quick: Vitals| {
            let mut checkup = Checkup::default();
            (0..100).for_each(|_| checkup.judge(&quick, &[idle; 3], false));
            let slow = Vitals { round_trip: SLOW, ..room };
            (0..100).for_each(|_| checkup.judge(&slow, &[idle; 3], false));
            checkup.health(true)
        };
        assert_eq!(health_after(idle), Health::Sick);
        // Its link has carried that room well, so something else has changed.
        assert_eq!(health_after(room), Health::Emptying);
    }

    #[test]
    fn heavy_writes_excuse_a_slow_disk_unless_the_peers_write_as_much() {
        let (idle, heavy) =
            (Vitals::default(), Vitals { bytes: 2 * BUSY_BYTES, ..Vitals::default() });
        let slow = |vitals| Vitals { sync: SLOW, ..vitals };
        assert_eq!(after_long(slow(heavy), idle, false), Health::Sick);
        assert_eq!(after_long(slow(heavy), heavy, false), Health::Emptying);
        assert_eq!(after_long(slow(Vitals { bytes: 1000, ..idle }), idle, false), Health::Emptying);
    }
}
