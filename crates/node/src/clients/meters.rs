//! What each subject sends, and how often it has a token checked.
//!
//! Both are counted here, on the clients' threads, because that is where they cost time. A subject
//! that sends too fast loses nothing: its connections are not read until it has paid off its debt. One
//! that names a session may run up more debt first, since the gateway slows it by granting no more.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use decant_core::{
    api::{
        access::{AccessLimits, Buckets, Rate, Refused},
        client::Payer,
    },
    ids::ConnectionId,
    time,
};
use decant_wire::{Code, Failure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::logins::Refusal;
use crate::clock::Clock;
use crate::tuning::clients::{LOGIN_PERIOD, LOGINS_PER_CONNECTION, MOST_PARTITIONS};

/// The node's connections are counted by the clones of one of these.
#[derive(Clone, Default)]
pub(super) struct Place(Arc<()>);

/// What all partitions share.
#[derive(Default)]
struct Subjects {
    logins: Mutex<Buckets>,
    /// They are divided as the partitions divide the subjects, so a thread rarely meets another here.
    bytes: [Apart; MOST_PARTITIONS],
}

/// It has its lines of the cache to itself.
#[derive(Default)]
#[repr(align(128))]
struct Apart(Mutex<Buckets>);

struct Meter {
    _place: Place,
    payer: Payer,
    /// A connection is left unread while the gateway's window is full, or while its subject is over
    /// its rate.
    held_by_gateway: bool,
    slowed_until: Option<Instant>,
    /// When the subject's debt is paid, as of this connection's last message, and how much of it is allowed.
    paid_at: Instant,
    allowed_debt: Duration,
}

pub(crate) struct Meters {
    limits: AccessLimits,
    most_connections: usize,
    /// One for each connection that is logged in.
    meters: FxHashMap<ConnectionId, Meter>,
    places: Arc<Place>,
    subjects: Arc<Subjects>,
    slowed: BTreeSet<(Instant, ConnectionId)>,
    /// The buckets count time from here.
    start: Instant,
}

impl Meters {
    pub(crate) fn new(limits: AccessLimits, most_connections: usize) -> Self {
        let (meters, places, subjects, slowed) = Default::default();
        Self { limits, most_connections, meters, places, subjects, slowed, start: Instant::now() }
    }

    pub(super) fn add_partition(&self) -> Self {
        let (places, subjects) = (self.places.clone(), self.subjects.clone());
        Self { places, subjects, meters: FxHashMap::default(), slowed: BTreeSet::new(), ..*self }
    }

    /// One for a connection that is taken whatever the limit says.
    pub(super) fn place(&self) -> Place {
        Place::clone(&self.places)
    }

    /// Decides on a hello with a genuine token.
    pub(super) fn admit(&mut self, payer: Payer) -> Result<Place, Refusal> {
        if Arc::strong_count(&self.places.0) > self.most_connections {
            let reason = "this node has all the connections that it can hold; try another door";
            return Err((Refused::NodeFull, Failure::new(Code::Unavailable, reason)));
        }
        self.count_login(payer).map(|()| self.place())
    }

    /// Decides whether the token of a `Renew` is checked at all.
    pub(super) fn admit_renewal(&mut self, id: ConnectionId) -> Result<(), Refusal> {
        self.meters.get(&id).map(|it| it.payer).map_or(Ok(()), |payer| self.count_login(payer))
    }

    fn count_login(&mut self, payer: Payer) -> Result<(), Refusal> {
        let (subject, backend) = (payer.at(Clock::corrected_wall()), payer.backend);
        let amount =
            LOGINS_PER_CONNECTION.saturating_mul(self.limits.of(backend).connections as u64);
        let (rate, now) = (Rate { amount, per: LOGIN_PERIOD }, self.since_start(Instant::now()));
        if self.subjects.logins.lock().try_take(subject, 1, rate, now) {
            return Ok(());
        }
        let reason = format!("a subject may log in or renew {amount} times in {LOGIN_PERIOD:?}");
        Err((Refused::Logins, Failure::new(Code::Limited, reason)))
    }

    pub(super) fn add(&mut self, id: ConnectionId, payer: Payer, _place: Place) {
        self.remove(id);
        let (paid_at, allowed_debt) = (self.start, Duration::ZERO);
        let meter = Meter {
            _place,
            payer,
            held_by_gateway: false,
            slowed_until: None,
            paid_at,
            allowed_debt,
        };
        self.meters.insert(id, meter);
    }

    pub(super) fn change_payer(&mut self, id: ConnectionId, payer: Payer) {
        self.meters.entry(id).and_modify(|meter| meter.payer = payer);
    }

    pub(super) fn remove(&mut self, id: ConnectionId) {
        if let Some(until) = self.meters.remove(&id).and_then(|meter| meter.slowed_until) {
            self.slowed.remove(&(until, id));
        }
    }

    /// Such look-ups in a row overlap their misses of the cache.
    pub(super) fn prefetch(&self, id: ConnectionId) {
        std::hint::black_box(self.meters.get(&id).map(|it| (it.payer, it.paid_at)));
    }

    /// Counts what a connection sent. If its subject is in debt now, returns for how long.
    pub(super) fn charge(
        &mut self,
        id: ConnectionId,
        bytes: usize,
        now: Instant,
    ) -> Option<Duration> {
        let time = self.since_start(now);
        let meter = self.meters.get_mut(&id)?;
        let (subject, backend) = (meter.payer.at(Clock::corrected_wall()), meter.payer.backend);
        let rate = Rate::per_second(self.limits.of(backend).bytes_per_second);
        let Apart(buckets) =
            &self.subjects.bytes[(usize::from(subject.lot()) * MOST_PARTITIONS) >> u8::BITS];
        let debt = buckets.lock().take(subject, bytes as u64, rate, time);
        meter.paid_at = now + debt;
        (!debt.is_zero()).then_some(debt)
    }

    /// Lets a connection overdraw by so many bytes.
    pub(super) fn allow(&mut self, id: ConnectionId, bytes: usize) {
        let Some(meter) = self.meters.get_mut(&id) else { return };
        let rate = self.limits.of(meter.payer.backend).bytes_per_second;
        meter.allowed_debt = Duration::from_secs_f64(bytes as f64 / rate as f64);
    }

    /// Says whether the connection may be read, after a change of its debt or of what is allowed.
    pub(super) fn review(&mut self, id: ConnectionId, now: Instant) -> Option<bool> {
        let meter = self.meters.get_mut(&id)?;
        let too_much = meter.paid_at.saturating_duration_since(now + meter.allowed_debt);
        let until = (!too_much.is_zero()).then(|| now + too_much);
        if let Some(earlier) = std::mem::replace(&mut meter.slowed_until, until) {
            self.slowed.remove(&(earlier, id));
        }
        self.slowed.extend(until.map(|until| (until, id)));
        Some(until.is_none() && !meter.held_by_gateway)
    }

    /// Notes whether the gateway wants more input, and says whether the connection may be read.
    pub(super) fn hold(&mut self, id: ConnectionId, held: bool) -> bool {
        let Some(meter) = self.meters.get_mut(&id) else { return !held };
        meter.held_by_gateway = held;
        !held && meter.slowed_until.is_none()
    }

    /// The next connection that may be read again.
    pub(super) fn next_released(&mut self, now: Instant) -> Option<ConnectionId> {
        while self.deadline()? <= now {
            let (_, id) = self.slowed.pop_first()?;
            let meter = self.meters.get_mut(&id)?;
            meter.slowed_until = None;
            if !meter.held_by_gateway {
                return Some(id);
            }
        }
        None
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.slowed.first().map(|(until, _)| *until)
    }

    fn since_start(&self, now: Instant) -> time::Instant {
        time::Instant::default() + now.saturating_duration_since(self.start)
    }
}

#[cfg(test)]
mod tests {
    use decant_core::api::{access::SubjectId, config::Config};

    use super::*;

    fn payer(expires: time::WallTime) -> Payer {
        Payer { subject: SubjectId::of("ann"), backend: false, expires }
    }

    /// What the connections send in turn at one instant, until each is in debt. A bucket holds two seconds.
    fn burst(meters: &mut Meters, connections: u64) -> u64 {
        let now = Instant::now();
        let mut kilobytes =
            |id| (0..).take_while(|_| meters.charge(ConnectionId(id), 1024, now).is_none()).count();
        (0..connections).map(|id| kilobytes(id) as u64 * 1024).sum()
    }

    fn two_connections(first: Payer) -> (Meters, Payer) {
        let mut meters = Meters::new(Config::default().access, 2);
        let good = payer(Clock::wall() + Duration::from_secs(3600));
        meters.add(ConnectionId(0), first, Place::default());
        meters.add(ConnectionId(1), good, Place::default());
        (meters, good)
    }

    #[test]
    fn a_connection_that_renews_an_expired_token_shares_its_subjects_rate() {
        let (mut meters, good) = two_connections(payer(time::WallTime(0)));
        meters.change_payer(ConnectionId(0), good);
        assert!(burst(&mut meters, 2) <= 2 * meters.limits.player.bytes_per_second);
    }

    /// It may be a thief's, which must not use up the owner's rate.
    #[test]
    #[should_panic(expected = "it has sent twice its rate")]
    fn known_issue_a_connection_that_has_outlived_its_token_shares_its_subjects_rate() {
        let (mut meters, _) = two_connections(payer(time::WallTime(0)));
        let bytes = burst(&mut meters, 2);
        assert!(bytes <= 2 * meters.limits.player.bytes_per_second, "it has sent twice its rate");
    }

    /// The owner's is the later one.
    #[test]
    #[should_panic(expected = "the owner was refused for the thief's logins")]
    fn known_issue_a_thiefs_expired_token_keeps_no_owner_out_who_has_only_an_expired_one() {
        let mut meters = Meters::new(Config::default().access, 2);
        // The buckets' time stands still before this.
        meters.start = Instant::now() + Duration::from_secs(3600);
        (0..1000).for_each(|_| _ = meters.admit(payer(time::WallTime(0))));
        if let Err((what, why)) = meters.admit(payer(time::WallTime(1))) {
            assert!(matches!(what, Refused::Logins), "{why:?}");
            panic!("the owner was refused for the thief's logins");
        }
    }
}
