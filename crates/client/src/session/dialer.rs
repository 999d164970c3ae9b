//! Which door to try next, and when.
//!
//! There is one dial at a time. A door that doesn't answer may be dead or only slow, and more dials
//! would make it slower. So each dial that runs out of time earns the next one more, unless its door had
//! all the usual time to open and the round has others.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use super::{Cause, Link};

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A dial's time limit doubles, until it has reached this.
const LONGEST_LIMIT: Duration = Duration::from_secs(30);
/// The longest that a refused dial can add to the pause before the next.
const LONGEST_REST: Duration = Duration::from_secs(10);
/// How many of the configured doors one round tries.
const CONFIGURED_PER_ROUND: usize = 4;

struct Dial {
    link: Link,
    url: Arc<str>,
    began: Instant,
    /// How long the door has for each answer, once it has shown that it is there.
    patience: Duration,
    /// Set while the door owes an answer.
    give_up_at: Option<Instant>,
    has_opened: bool,
}

pub(super) struct Dialer {
    configured: Arc<[Arc<str>]>,
    /// What the last welcome named.
    offered: Vec<Arc<str>>,
    /// What a handover has named since.
    targets: Vec<Arc<str>>,
    /// The door of the last connection. It is tried last, since it has just failed.
    previous: Option<Arc<str>>,
    /// The rest of this round, backwards.
    round: Vec<Arc<str>>,
    /// The doors that have refused a login, each with its time to retry.
    busy: Vec<(Arc<str>, Instant)>,
    dial: Option<Dial>,
    /// Set between two dials.
    next_at: Option<Instant>,
    last_link: u32,
    tries: u32,
    timeouts: u32,
    /// How long the last dial that was welcomed took.
    took: Duration,
    random: fastrand::Rng,
}

impl Dialer {
    pub(super) fn new(configured: Arc<[Arc<str>]>, seed: u64) -> Self {
        Self {
            round: vec![configured.first().expect("a session needs at least one door").clone()],
            configured,
            offered: Vec::new(),
            targets: Vec::new(),
            previous: None,
            busy: Vec::new(),
            dial: None,
            next_at: None,
            last_link: 0,
            tries: 0,
            timeouts: 0,
            took: Duration::ZERO,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    pub(super) fn offer(&mut self, doors: Vec<String>) {
        if !doors.is_empty() {
            self.offered = doors.into_iter().map(Arc::from).collect();
            self.round = Vec::new();
        }
    }

    pub(super) fn hand_over_to(&mut self, doors: Vec<String>) {
        self.targets = doors.into_iter().map(Arc::from).collect();
        self.round = Vec::new();
    }

    fn is_active(&self) -> bool {
        self.dial.is_some() || self.next_at.is_some()
    }

    /// Schedules a dial for now, unless it is dialling already.
    pub(super) fn start(&mut self, now: Instant) {
        if !self.is_active() {
            (self.tries, self.timeouts, self.next_at) = (0, 0, Some(now));
        }
    }

    /// The same, after a pause that grows with each try.
    pub(super) fn retry(&mut self, now: Instant) {
        if !self.is_active() {
            self.next_at = Some(now + self.backoff());
        }
    }

    /// Stops dialling, and returns the dial that was under way.
    pub(super) fn stop(&mut self) -> Option<Link> {
        self.next_at = None;
        self.round = Vec::new();
        self.dial.take().map(|dial| dial.link)
    }

    /// Whether no door has opened, though a dial has run out of time or has taken this long.
    pub(super) fn is_stuck(&self, now: Instant, longest: Duration) -> bool {
        match &self.dial {
            Some(dial) if dial.has_opened => false,
            Some(dial) if now >= dial.began + longest => true,
            _ => self.timeouts > 0,
        }
    }

    pub(super) fn is_dialling(&self, link: Link) -> bool {
        self.dial.as_ref().is_some_and(|dial| dial.link == link)
    }

    /// Gives the door time to answer what is sent to it at `from`.
    pub(super) fn expect_answer(&mut self, from: Instant) {
        if let Some(dial) = &mut self.dial {
            dial.give_up_at = dial.give_up_at.max(Some(from + dial.patience));
            dial.has_opened = true;
        }
    }

    pub(super) fn note_answer(&mut self) {
        self.dial.iter_mut().for_each(|dial| dial.give_up_at = None);
    }

    /// Returns how long the dial took.
    pub(super) fn note_welcome(&mut self, now: Instant) -> Duration {
        self.note_answer();
        self.took = self.dial.as_ref().map_or(self.took, |dial| now - dial.began);
        self.took
    }

    pub(super) fn fail(&mut self, now: Instant) {
        let timed_out = self.overdue(now).is_some();
        let Some(Dial { url, began, patience, has_opened, .. }) = self.dial.take() else { return };
        // A door that is gone says nothing of the next, so a round of such doors counts as one try.
        let is_gone = !has_opened && (!timed_out || now >= began + patience);
        if is_gone && !self.round.is_empty() {
            self.tries -= 1;
        } else if timed_out {
            self.timeouts += 1;
        }
        // A door that is slow to refuse is short of time, and each dial takes more of that.
        let rest = if timed_out || self.has_other_door(&url) {
            Duration::ZERO
        } else {
            (now - began) * self.tries
        };
        self.next_at =
            Some(now + self.backoff() + rest.min(LONGEST_REST).mul_f64(self.random.f64()));
    }

    /// Leaves the door of this dial alone for that time and up to half as much again, so that those whom it has
    /// refused don't return together.
    pub(super) fn avoid_door(&mut self, now: Instant, time: Duration) {
        let until = now + time.mul_f64(1.0 + self.random.f64() / 2.0);
        self.busy.retain(|(_, until)| *until > now);
        self.busy.extend(self.dial.as_ref().map(|dial| (dial.url.clone(), until)));
    }

    pub(super) fn busy_until(&self) -> Option<Instant> {
        self.busy.last().map(|(_, until)| *until)
    }

    pub(super) fn succeed(&mut self) {
        (self.busy, self.targets) = (Vec::new(), Vec::new());
        self.previous = self.dial.take().map(|dial| dial.url);
        self.round = Vec::new();
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.dial.as_ref().map_or(self.next_at, |dial| dial.give_up_at)
    }

    pub(super) fn overdue(&self, now: Instant) -> Option<Link> {
        let dial = self.dial.as_ref()?;
        (dial.give_up_at? <= now).then_some(dial.link)
    }

    /// Starts a dial if one is due. It gets at least the `usual` time, unless it is urgent, and at
    /// least twice the `slowness` of the last connection.
    pub(super) fn dial(
        &mut self,
        now: Instant,
        cause: Cause,
        (usual, slowness): (Duration, Duration),
    ) -> Option<(Link, Arc<str>)> {
        self.next_at.take_if(|at| *at <= now)?;
        if self.round.is_empty() {
            self.plan_round(cause);
        }
        let busy = || self.busy.iter().filter(|(_, until)| *until > now);
        self.round.retain(|url| busy().all(|(door, _)| door != url));
        let Some(url) = self.round.pop() else {
            self.next_at = busy().map(|(_, until)| *until).min();
            return None;
        };
        let has_other_door = self.has_other_door(&url);
        let first_limit = match cause {
            // The game waits, and this door may have died together with the last.
            Cause::Resume if has_other_door => (self.took * 2).clamp(usual / 3, usual),
            Cause::Resume | Cause::First => usual,
            // The old connection works meanwhile.
            Cause::Handover => usual * 2,
        };
        let limit = first_limit.max(slowness * 2) * (1 << self.timeouts.min(16));
        let limit = limit.min(LONGEST_LIMIT.max(first_limit));
        (self.last_link, self.tries) = (self.last_link + 1, self.tries + 1);
        let (link, give_up_at) = (Link(self.last_link), Some(now + limit));
        self.dial = Some(Dial {
            link,
            url: url.clone(),
            began: now,
            patience: limit.max(usual),
            give_up_at,
            has_opened: false,
        });
        Some((link, url))
    }

    fn has_other_door(&self, url: &str) -> bool {
        self.offered.iter().chain(&self.targets).chain(&*self.configured).any(|it| **it != *url)
    }

    /// Offered and configured doors take turns, since either list may be out of date as a whole.
    /// A handover takes only its targets: another door might lead to the node that it is leaving. A resume
    /// takes those late, since it follows a handover only if that has failed.
    fn plan_round(&mut self, cause: Cause) {
        if cause == Cause::Handover {
            self.random.shuffle(&mut self.targets);
            self.round = self.targets.clone();
            return;
        }
        self.random.shuffle(&mut self.offered);
        let mut configured = self.random.choose_multiple(&*self.configured, CONFIGURED_PER_ROUND);
        self.random.shuffle(&mut configured);
        let turns = 0..self.offered.len().max(configured.len());
        let doors = turns.flat_map(|at| [self.offered.get(at), configured.get(at).copied()]);
        self.round = self.previous.iter().cloned().collect();
        let last = self.round.len();
        for url in doors.flatten().chain(&self.targets) {
            if !self.round.contains(url) {
                self.round.insert(last, url.clone());
            }
        }
    }

    fn backoff(&mut self) -> Duration {
        let longest = (FIRST_BACKOFF * (1 << self.tries.min(10))).min(MAX_BACKOFF);
        longest.mul_f64(0.5 + self.random.f64() / 2.0)
    }
}
