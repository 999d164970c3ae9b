//! A thread for each of a busy node's hosts.
//!
//! A light node drives its hosts on the event loop, since waking a thread costs more than a few turns do. While its
//! sockets are busy it lends them out. Each then runs its quick turns beside its actors, in one core's cache, and the
//! loop only passes mail and chunks on. Every message passes that loop five times, so it goes before all other threads
//! then. `journal/partitioned-hosts.md` has the figures.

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

use crate::tuning::event_loop::{LONGEST_SLEEP, OWN_JOBS_TIME};
use crate::tuning::hosts::{LENT_AFTER, RECALLED_AFTER, STUCK_AFTER};
use crate::{
    clock::{Clock, bulk_budget},
    inbox::{Inbox, Input},
    stalls::Stopwatch,
    takeover::{self, Loop},
    workers::{self, OwnJobs},
};

/// The event loop's handle on the threads.
pub(crate) struct HostThreads {
    /// One for each host, while that is lent.
    lent: Vec<Option<Lent>>,
    /// Whether the node is busy, and since when that is as it is.
    busy: (bool, Instant),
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
    pub(crate) fn new(node: &Node, clock: Clock, inbox: Inbox) -> Self {
        let lent = (0..node.host_count()).map(|_| None).collect();
        Self { lent, busy: (false, Instant::now()), clock, inbox }
    }

    /// Lends or recalls the hosts, once the node has been busy or calm for a while.
    pub(crate) fn follow_load(
        &mut self,
        node: &mut Node,
        own: &OwnJobs,
        (is_busy, now): (bool, Instant),
    ) -> io::Result<()> {
        if is_busy != self.busy.0 {
            self.busy = (is_busy, now);
        }
        let span = if is_busy { LENT_AFTER } else { RECALLED_AFTER };
        if now < self.busy.1 + span || self.lent.len() == 1 {
            return Ok(());
        }
        for number in 0..self.lent.len() {
            if !is_busy {
                node.recall_host(number);
            } else if let Some(host) = node.lend_host(number) {
                self.lent[number] = Some(self.spawn(number, host, own.another())?);
                #[cfg(linux)]
                crate::slices::shorten();
            }
        }
        Ok(())
    }

    fn spawn(&self, number: usize, host: Box<HostPartition>, own: OwnJobs) -> io::Result<Lent> {
        let ((sender, orders), obeyed) = (mpsc::channel(), Arc::<AtomicU64>::default());
        let lent = Lent { orders: sender, sent: 0, obeyed: obeyed.clone(), owes: (0, self.busy.1) };
        let (clock, inbox, (first, taken, cpu)) =
            (self.clock, self.inbox.clone(), Default::default());
        let thread =
            HostThread { number, host, orders, first, taken, obeyed, own, cpu, clock, inbox };
        let watch = move || {
            // The host's threads inherit both.
            workers::lower_priority(workers::niceness(Lane::Quick));
            #[cfg(linux)]
            crate::slices::restore();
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
        #[cfg(linux)]
        crate::slices::restore();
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
    /// Lets the host work, and gives the loop what that has made. A host that is behind keeps its quick jobs: the
    /// workers would only take the cores of other hosts. Its actors that stay behind go to the slow lane.
    fn work(&mut self, now: Instant, reading: Duration, is_last: bool) {
        self.host.advance(self.clock.read(), &mut bulk_budget(now, reading));
        let mut jobs = Vec::new();
        while let Some(job) = self.host.poll_job() {
            match job.lane {
                Lane::Quick => self.own.jobs.push_back(job),
                Lane::Slow | Lane::Bulk => jobs.push(job),
            }
        }
        is_last.then(|| jobs.extend(self.own.jobs.drain(..)));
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
        self.work(now, now - woke, false);
        self.own.until = Some(stopwatch.lap("did its own work") + OWN_JOBS_TIME);
        Ok(())
    }

    fn end_pass(&mut self, stopwatch: &mut Stopwatch) -> io::Result<Option<()>> {
        let is_recalled = self.host.is_recalled();
        if is_recalled || !self.own.results.is_empty() {
            let now = stopwatch.lap("ran turns");
            self.host.take_results(self.clock.read(), self.own.results.drain(..));
            self.work(now, Duration::ZERO, is_recalled);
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
