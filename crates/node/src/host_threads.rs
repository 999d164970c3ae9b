//! A thread for each of a busy node's hosts.
//!
//! A light node drives its hosts on the event loop, since waking a thread costs more than a few turns do. Once
//! that loop is busy it lends them out. Each then runs its quick turns beside its actors, in one core's cache, and
//! the loop only passes mail and chunks on. `journal/partitioned-hosts.md` has the figures.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use decant_core::{HostPartition, Node, Orders, api::work::Lane};

use crate::tuning::clients::SHORT_PASS;
use crate::tuning::event_loop::{LONGEST_SLEEP, OWN_JOBS_TIME};
use crate::tuning::hosts::{BUSY_LOOP, CALM_FOR, CALM_LOOP, COUNTED_FOR, OWN_BACKLOG, STUCK_AFTER};
use crate::{
    clock::{Clock, bulk_budget},
    inbox::{Inbox, Input},
    stalls::Stopwatch,
    takeover::{self, Loop},
    workers::OwnJobs,
};

/// The event loop's handle on the threads.
pub(crate) struct HostThreads {
    /// One for each host, while that is lent.
    lent: Vec<Option<Lent>>,
    /// Whether they stay lent however calm the node is.
    for_good: bool,
    /// What the loop and those threads have done since that moment.
    since: Instant,
    long_passes: Duration,
    cpu: Duration,
    calm_since: Option<Instant>,
    clock: Clock,
    inbox: Inbox,
}

struct Lent {
    orders: Sender<Orders>,
    sent: u64,
    /// How many of those it has carried out, and a count that it has had to reach since some moment.
    obeyed: Arc<AtomicU64>,
    owes: (u64, Instant),
}

impl HostThreads {
    pub(crate) fn new(node: &Node, for_good: bool, clock: Clock, inbox: Inbox) -> Self {
        let lent = (0..node.host_count()).map(|_| None).collect();
        let (since, (long_passes, cpu, calm_since)) = (Instant::now(), Default::default());
        Self { lent, for_good, since, long_passes, cpu, calm_since, clock, inbox }
    }

    pub(crate) fn are_lent(&self) -> bool {
        self.lent.iter().any(Option::is_some)
    }

    pub(crate) fn note_cpu(&mut self, used: Duration) {
        self.cpu += used;
    }

    /// Lends or recalls the hosts after a pass that `took` so long. Passes that are short, or only wait for a core,
    /// would gain nothing by more threads.
    pub(crate) fn note_pass(
        &mut self,
        node: &mut Node,
        own: &OwnJobs,
        (took, now): (Duration, Instant),
    ) -> io::Result<()> {
        self.long_passes += took.saturating_sub(SHORT_PASS);
        let span = now.saturating_duration_since(self.since);
        if span < COUNTED_FOR || self.lent.len() == 1 {
            return Ok(());
        }
        let is_busy = self.for_good || self.long_passes.min(self.cpu) > span.mul_f64(BUSY_LOOP);
        let is_calm = !is_busy && self.cpu < span.mul_f64(CALM_LOOP);
        self.calm_since = is_calm.then(|| self.calm_since.unwrap_or(self.since));
        (self.since, self.long_passes, self.cpu) = (now, Duration::ZERO, Duration::ZERO);
        for number in 0..self.lent.len() {
            if let Some(host) = is_busy.then(|| node.lend_host(number)).flatten() {
                self.lent[number] = Some(self.spawn(number, host, own.another())?);
            } else if self.calm_since.is_some_and(|since| now > since + CALM_FOR) {
                node.recall_host(number);
            }
        }
        Ok(())
    }

    fn spawn(&self, number: usize, host: Box<HostPartition>, own: OwnJobs) -> io::Result<Lent> {
        let ((sender, orders), obeyed) = (mpsc::channel(), Arc::<AtomicU64>::default());
        let lent = Lent { orders: sender, sent: 0, obeyed: obeyed.clone(), owes: (0, self.since) };
        let (clock, inbox, (first, taken, cpu)) =
            (self.clock, self.inbox.clone(), Default::default());
        let thread =
            HostThread { number, host, orders, first, taken, obeyed, own, cpu, clock, inbox };
        let watch = move || {
            let inbox = thread.inbox.clone();
            inbox.post(match takeover::run(thread, Duration::ZERO) {
                Ok(((), thread)) => Input::HostIsBack(number, thread.host),
                Err(why) => Input::Failed(why),
            })
        };
        thread::Builder::new().name("sentinel".into()).spawn(watch).map(|_| lent)
    }

    pub(crate) fn take_back(&mut self, node: &mut Node, number: usize, host: Box<HostPartition>) {
        self.lent[number] = None;
        node.take_back(host);
    }

    /// Gives the lent hosts their orders.
    pub(crate) fn flush(&mut self, node: &mut Node, now: Instant) {
        for (number, orders) in node.orders_for_hosts() {
            let lent = self.lent[number].as_mut().expect("only a lent host gets orders");
            // A thread that has failed has said so.
            lent.sent += u64::from(lent.orders.send(orders).is_ok());
        }
        self.lent.iter_mut().flatten().for_each(|lent| lent.wait_while_stuck(now));
    }
}

impl Lent {
    /// A stuck host stops the loop, as it would at home. So its mail doesn't pile up, and peers recover its actors.
    fn wait_while_stuck(&mut self, now: Instant) {
        let (count, since) = self.owes;
        let is_behind = || self.obeyed.load(Relaxed) < count && Arc::strong_count(&self.obeyed) > 1;
        while now > since + STUCK_AFTER && is_behind() {
            thread::sleep(OWN_JOBS_TIME);
        }
        if !is_behind() {
            self.owes = (self.sent, now);
        }
    }
}

struct HostThread {
    number: usize,
    host: Box<HostPartition>,
    orders: Receiver<Orders>,
    /// The orders that have ended its sleep.
    first: Option<Orders>,
    taken: u64,
    obeyed: Arc<AtomicU64>,
    own: OwnJobs,
    /// The CPU time that the loop has yet to hear of.
    cpu: Duration,
    clock: Clock,
    inbox: Inbox,
}

impl HostThread {
    /// Lets the host work, and gives the loop what that has made. The workers get the jobs that are slow, and
    /// those for which it would need longer than `backlog`, since the hosts' loads may be far from even.
    fn work(&mut self, now: Instant, reading: Duration, backlog: Duration) {
        self.host.advance(self.clock.read(), &mut bulk_budget(now, reading));
        let mut jobs = Vec::new();
        while let Some(job) = self.host.poll_job() {
            match job.lane {
                Lane::Quick => self.own.jobs.push_back(job),
                Lane::Slow | Lane::Bulk => jobs.push(job),
            }
        }
        jobs.extend(self.own.take_beyond(backlog));
        let batches = Vec::from_iter(std::iter::from_fn(|| self.host.poll_batch()));
        if !batches.is_empty() || !jobs.is_empty() {
            self.inbox.post(Input::Host { batches, jobs, cpu: std::mem::take(&mut self.cpu) });
        }
    }
}

impl Loop for HostThread {
    type Ending = ();
    const NAME: &str = "a host's thread";

    fn thread_name(&self) -> String {
        format!("host-{}", self.number)
    }

    fn own_jobs(&mut self) -> &mut OwnJobs {
        &mut self.own
    }

    fn begin_pass(&mut self, stopwatch: &mut Stopwatch, deadline: Instant) -> io::Result<()> {
        let woke = stopwatch.wake(deadline);
        self.cpu += stopwatch.take_cpu_time().unwrap_or_default();
        // Orders that come meanwhile wait, or a host that is behind would never get to its turns.
        for orders in Vec::from_iter(self.first.take().into_iter().chain(self.orders.try_iter())) {
            self.host.obey(self.clock.read(), orders);
            self.taken += 1;
        }
        let now = stopwatch.lap("took orders in");
        self.work(now, now - woke, OWN_BACKLOG);
        self.own.until = Some(stopwatch.lap("did its own work") + OWN_JOBS_TIME);
        Ok(())
    }

    fn end_pass(&mut self, stopwatch: &mut Stopwatch) -> io::Result<Option<()>> {
        let is_recalled = self.host.is_recalled();
        if is_recalled || !self.own.results.is_empty() {
            let now = stopwatch.lap("ran turns");
            self.host.take_results(self.clock.read(), self.own.results.drain(..));
            self.work(now, Duration::ZERO, if is_recalled { Duration::ZERO } else { OWN_BACKLOG });
            stopwatch.lap("did its own work");
        }
        self.obeyed.store(self.taken, Relaxed);
        Ok(is_recalled.then_some(()))
    }

    fn wait(&mut self) -> io::Result<Instant> {
        let now = Instant::now();
        let due = (!self.own.jobs.is_empty()).then_some(now);
        let due = due.or(self.clock.instant_of(self.host.deadline()));
        let deadline = due.unwrap_or(now + LONGEST_SLEEP).max(now);
        self.first = match self.orders.recv_timeout(deadline - now) {
            Err(RecvTimeoutError::Disconnected) => {
                return Err(io::Error::other("the loop has ended"));
            }
            received => received.ok(),
        };
        Ok(deadline)
    }
}

#[test]
fn the_loop_goes_on_beside_a_late_host_and_waits_for_a_stuck_one() {
    let (obeyed, began) = (Arc::<AtomicU64>::default(), Instant::now());
    let mut lent =
        Lent { orders: mpsc::channel().0, sent: 1, obeyed: obeyed.clone(), owes: (0, began) };
    lent.wait_while_stuck(began);
    lent.wait_while_stuck(began + STUCK_AFTER);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(50));
            obeyed.store(1, Relaxed);
        });
        lent.wait_while_stuck(began + STUCK_AFTER * 2);
        assert_eq!(obeyed.load(Relaxed), 1);
    });
}
