//! Which door to try next, and when.
//!
//! A door that doesn't answer may be dead or only far away. So a dial isn't cut short: another is
//! started beside it, and the first to open wins. Only that one says hello, because a node that
//! hears two of one session closes the older connection, which may be the one in use by then.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use super::{Cause, Link};

const MAX_DIALS: usize = 3;
/// The head start of each dial while a lost connection holds up the game, and otherwise.
const URGENT_STAGGER: Duration = Duration::from_millis(400);
const STAGGER: Duration = Duration::from_secs(1);
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// How many of the configured doors one round tries.
const CONFIGURED_PER_ROUND: usize = 4;

struct Dial {
    link: Link,
    url: Arc<str>,
    give_up_at: Instant,
}

pub(super) struct Dialer {
    configured: Arc<[Arc<str>]>,
    /// What the cluster named last.
    offered: Vec<Arc<str>>,
    /// The door of the last connection. It is tried last, since it has just failed.
    previous: Option<Arc<str>>,
    /// The rest of this round, backwards.
    round: Vec<Arc<str>>,
    dials: Vec<Dial>,
    /// Set while a connection is wanted.
    next_at: Option<Instant>,
    last_link: u32,
    tries: u32,
    random: fastrand::Rng,
}

impl Dialer {
    pub(super) fn new(configured: Arc<[Arc<str>]>, seed: u64) -> Self {
        Self {
            round: vec![configured.first().expect("a session needs at least one door").clone()],
            configured,
            offered: Vec::new(),
            previous: None,
            dials: Vec::new(),
            next_at: None,
            last_link: 0,
            tries: 0,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    pub(super) fn offer(&mut self, doors: Vec<String>) {
        if !doors.is_empty() {
            self.offered = doors.into_iter().map(Arc::from).collect();
            self.round = Vec::new();
        }
    }

    /// Schedules the next dial for now.
    pub(super) fn start(&mut self, now: Instant) {
        self.tries = 0;
        self.next_at = Some(now);
    }

    /// Schedules the next dial after a pause that grows with each try.
    pub(super) fn retry(&mut self, now: Instant) {
        let at = now + self.backoff();
        self.next_at = Some(self.next_at.map_or(at, |planned| planned.min(at)));
    }

    /// Stops dialling, and returns the dials that were under way.
    pub(super) fn stop(&mut self) -> impl Iterator<Item = Link> + use<> {
        self.next_at = None;
        self.round = Vec::new();
        std::mem::take(&mut self.dials).into_iter().map(|dial| dial.link)
    }

    /// Gives a dial that has opened until `give_up_at` to be welcomed, and returns the other dials.
    pub(super) fn choose(&mut self, link: Link, give_up_at: Instant) -> Vec<Link> {
        let rivals =
            self.dials.extract_if(.., |dial| dial.link != link).map(|dial| dial.link).collect();
        self.dials.iter_mut().for_each(|dial| dial.give_up_at = dial.give_up_at.max(give_up_at));
        self.next_at = None;
        rivals
    }

    pub(super) fn is_dialling(&self, link: Link) -> bool {
        self.dials.iter().any(|dial| dial.link == link)
    }

    pub(super) fn fail(&mut self, now: Instant, link: Link) {
        self.dials.retain(|dial| dial.link != link);
        self.retry(now);
    }

    pub(super) fn succeed(&mut self, link: Link) {
        let winner = self.dials.extract_if(.., |dial| dial.link == link).next();
        self.previous = winner.map(|dial| dial.url);
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        let next = self.next_at.filter(|_| self.dials.len() < MAX_DIALS);
        self.dials.iter().map(|dial| dial.give_up_at).chain(next).min()
    }

    pub(super) fn overdue(&self, now: Instant) -> Option<Link> {
        self.dials.iter().find(|dial| dial.give_up_at <= now).map(|dial| dial.link)
    }

    /// Starts a dial if one is due.
    pub(super) fn dial(
        &mut self,
        now: Instant,
        timeout: Duration,
        cause: Cause,
    ) -> Option<(Link, Arc<str>)> {
        if self.next_at? > now || self.dials.len() >= MAX_DIALS {
            return None;
        }
        if self.round.is_empty() {
            self.plan_round(cause);
        }
        let url = self.round.pop()?;
        self.last_link += 1;
        self.tries += 1;
        let link = Link(self.last_link);
        // Each full set of failed dials earns the next more time, for the sake of slow networks.
        let timeout = timeout * (1 + (self.tries - 1) / MAX_DIALS as u32).min(5);
        self.dials.push(Dial { link, url: url.clone(), give_up_at: now + timeout });
        let stagger = if cause == Cause::Resume { URGENT_STAGGER } else { STAGGER };
        self.next_at = Some(now + stagger.max(self.backoff()));
        Some((link, url))
    }

    /// Offered and configured doors take turns, since either list may be out of date as a whole.
    /// A handover takes only offered ones: another might lead to the node that it is leaving.
    fn plan_round(&mut self, cause: Cause) {
        self.random.shuffle(&mut self.offered);
        if cause == Cause::Handover {
            self.round = self.offered.clone();
            return;
        }
        let mut configured = self.random.choose_multiple(&*self.configured, CONFIGURED_PER_ROUND);
        self.random.shuffle(&mut configured);
        let turns = 0..self.offered.len().max(configured.len());
        let doors = turns.flat_map(|at| [self.offered.get(at), configured.get(at).copied()]);
        self.round = self.previous.iter().cloned().collect();
        let last = self.round.len();
        for url in doors.flatten() {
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
