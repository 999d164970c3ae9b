//! A thread that serves partitions: those that it attends, and any that it is called to.

use std::{
    io, mem,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use decant_core::{Node, api::beat::Beat};
use mio::{Events, Poll, Registry, Token};
use parking_lot::{FairMutex, FairMutexGuard};
use smallvec::SmallVec;

use super::{
    Clients, Commands, Translator,
    mailboxes::{Call, Mailboxes},
    partition::{Harvest, Partition, Shared},
    pulse::Pulse,
    reading::Reading,
    spread::partitions_for,
};
use crate::tuning::clients::{BUSY_NICENESS, LONGEST_SLEEP, MOST_PARTITIONS, UNTAKEN_WAIT};
use crate::tuning::{clients::BROADCAST_TIME, event_loop::EVENTS_PER_LOOK};
use crate::{
    clock::Clock,
    config::Config,
    inbox::{Inbox, Input},
    sleeper::Sleeper,
    stalls::Stopwatch,
};

/// The tokens after these stand for the partitions that a thread attends.
pub(crate) const SOCKET_TOKENS: Range<usize> = 0..1 << 32;

/// The threads, before they start.
pub(crate) struct ClientThreads {
    sleepers: Vec<Sleeper<Call>>,
    commands: Commands,
}

impl ClientThreads {
    pub(crate) fn new(config: &Config) -> io::Result<Self> {
        let settings = config.settings();
        let partitions = if cfg!(linux) { partitions_for(settings.workers) } else { 1 };
        let sleepers: Vec<_> =
            (0..partitions).map(|_| Sleeper::new()).collect::<io::Result<_>>()?;
        let queues = sleepers.iter().map(|it| it.queue.clone()).collect();
        let (least, beat) =
            (config.protocol.least_socket_threads.unwrap_or(1), reading(config).beat);
        Ok(Self { sleepers, commands: Arc::new(Mailboxes::new(queues, least, beat)) })
    }

    /// Where the first partition registers its sockets, with [`SOCKET_TOKENS`].
    pub(crate) fn registry(&self) -> &Registry {
        self.sleepers[0].registry()
    }

    /// How other threads reach these.
    pub(crate) fn commands(&self) -> Commands {
        self.commands.clone()
    }

    pub(crate) fn spawn(
        self,
        config: &Config,
        (first, node): (Translator, &mut Node),
        clock: Clock,
        inbox: Inbox,
    ) -> io::Result<Clients> {
        let Self { sleepers, commands } = self;
        let mut partitions =
            vec![Partition::new(0, (first, node.add_partition()), None, clock.read())];
        for number in 1..sleepers.len() {
            let poll = Poll::new()?;
            let translator = partitions[0].translator.add_partition(poll.registry())?;
            let parts = (translator, node.add_partition());
            partitions.push(Partition::new(number, parts, Some(poll), clock.read()));
        }
        let pulse = Pulse::new(config.settings().failure_timeout);
        let shared = Arc::new(Shared {
            partitions: partitions.into_iter().map(FairMutex::new).collect(),
            commands: commands.clone(),
            inbox: inbox.clone(),
            untaken: Arc::default(),
            pulse: pulse.clone(),
            ack_delay: config.protocol.ack_delay(),
            clock,
        });
        let uncalled = vec![None; sleepers.len()];
        let beat: Beat = *commands.beat.lock();
        let mut clients = Clients { commands, uncalled, pulse, beat, threads: Vec::new() };
        for (number, sleeper) in sleepers.into_iter().enumerate() {
            let mut thread = Thread {
                number,
                has_to_yield: config.settings().tuning.hosts.count > 1,
                sleeper,
                reading: reading(config),
                duties: vec![Duty::default(); shared.partitions.len()],
                harvest: Harvest::default(),
                ready: Events::with_capacity(EVENTS_PER_LOOK),
            };
            let name = if number == 0 { "clients".into() } else { format!("sockets-{number}") };
            let shared = shared.clone();
            clients.threads.push(spawn(name, inbox.clone(), move || thread.run(&shared))?);
        }
        Ok(clients)
    }
}

/// The node ends if the thread fails.
fn spawn(
    name: String,
    inbox: Inbox,
    run: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<thread::JoinHandle<()>> {
    thread::Builder::new().name(name).spawn(move || {
        let panicked = |_| Err(io::Error::other("a thread of the clients panicked"));
        if let Err(why) = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(panicked) {
            inbox.post(Input::Failed(why));
        }
    })
}

/// Only the thread with the doors needs them.
fn drop_capabilities() -> io::Result<()> {
    #[cfg(linux)]
    crate::process::drop_capabilities()?;
    Ok(())
}

fn reading(config: &Config) -> Reading {
    Reading::new(config.settings().commit_interval, config.protocol.read_lead())
}

struct Thread {
    number: usize,
    /// Whether it has yet to get behind the loop, as it must once the node is busy and lends its hosts.
    has_to_yield: bool,
    sleeper: Sleeper<Call>,
    reading: Reading,
    /// One for each partition.
    duties: Vec<Duty>,
    harvest: Harvest,
    ready: Events,
}

/// What a thread owes one partition.
#[derive(Clone, Default)]
struct Duty {
    attends: bool,
    /// Whether some of its sockets are ready, and it has yet to learn which.
    needs_a_look: bool,
    serve_at: Option<Instant>,
}

impl Thread {
    fn run(&mut self, shared: &Shared) -> io::Result<()> {
        #[cfg(linux)]
        crate::slices::shorten();
        if self.number > 0 {
            drop_capabilities()?;
        }
        let (mut calls, mut deadline) = (Vec::new(), Instant::now());
        let (mut stopwatch, mut stops) = (Stopwatch::new("the clients' thread"), false);
        self.follow_spread(shared, deadline)?;
        loop {
            let now = stopwatch.wake(deadline);
            self.sleeper.queue.collect(&mut calls);
            for call in calls.drain(..) {
                match call {
                    Call::Serve(partition) => self.duties[partition].serve_at = Some(now),
                    Call::Respread => self.follow_spread(shared, now)?,
                    Call::Stop => stops = true,
                }
            }
            // Clients get no sign of life while the loop is stuck. So they ask the cluster, and leave if it has given the node up.
            let may_read = shared.has_room() && !shared.pulse.has_stopped(now);
            let end = self.serve(shared, may_read, now, &mut stopwatch);
            let cpu = stopwatch.take_cpu_time().unwrap_or_default();
            if stops {
                return Ok(());
            } else if shared.commands.spread.note_pass(end - now, cpu, end) {
                shared.commands.call_all(Call::Respread);
            } else if !may_read {
                thread::sleep(UNTAKEN_WAIT);
            }
            deadline = self.wait(shared)?;
        }
    }

    /// Begins or ceases to attend partitions.
    fn follow_spread(&mut self, shared: &Shared, now: Instant) -> io::Result<()> {
        if shared.commands.spread.is_busy() && mem::take(&mut self.has_to_yield) {
            crate::workers::lower_priority(BUSY_NICENESS);
        }
        for (number, duty) in self.duties.iter_mut().enumerate() {
            let attends = shared.commands.spread.attendant(number) == self.number;
            if mem::replace(&mut duty.attends, attends) != attends
                && let Some(poll) = &shared.partitions[number].lock().poll
            {
                let token = attends.then_some(Token(SOCKET_TOKENS.end + number));
                watch(self.sleeper.registry(), poll, token)?;
            }
            // Another thread may have attended it since this one last looked.
            if attends {
                (duty.needs_a_look, duty.serve_at) = (true, Some(now));
            }
        }
        Ok(())
    }

    /// Makes one pass over the partitions that are due, and returns when it ended.
    fn serve(
        &mut self,
        shared: &Shared,
        may_read: bool,
        began: Instant,
        stopwatch: &mut Stopwatch,
    ) -> Instant {
        let mut partitions = SmallVec::<[_; MOST_PARTITIONS]>::new();
        // The first is done with the others before any of those is locked here.
        for (duty, partition) in self.duties.iter_mut().zip(&shared.partitions) {
            if duty.serve_at.take_if(|at| *at <= began).is_some() {
                let mut partition = partition.lock();
                partition.catch_up(shared, &mut self.harvest);
                partitions.push(partition);
            }
        }
        let now = stopwatch.lap("took commands in");
        if mem::take(&mut self.harvest.steers_packets) {
            self.reading.suspend(now);
        }
        if may_read {
            // The first partitions may use up the room, so any may be first.
            fastrand::shuffle(&mut partitions);
            for partition in partitions.iter_mut().take_while(|_| shared.has_room()) {
                partition.read(shared, &mut self.harvest);
            }
        }
        partitions.iter_mut().for_each(|partition| partition.report(&mut self.harvest));
        self.harvest.post(shared);
        let (now, mut has_audience) = (stopwatch.lap("read"), false);
        for mut partition in partitions {
            partition.translator.flush(now);
            let (number, timeout) = (partition.number, partition.timeout(now));
            let is_broadcasting = partition.translator.edge.has_audience();
            drop(partition);
            if self.duties[number].attends {
                self.duties[number].serve_at = Some(now + timeout);
            } else {
                shared.commands.call(number, 0);
            }
            if is_broadcasting && number == self.number {
                has_audience = true;
            } else if is_broadcasting {
                shared.commands.call_own_thread(number);
            }
        }
        let now = stopwatch.lap("wrote");
        if !has_audience {
            return now;
        }
        self.write_broadcasts(shared, now + BROADCAST_TIME.max(now - began));
        stopwatch.lap("wrote a broadcast")
    }

    /// Writes the large broadcasts of its own partition for a while. Another thread that needs the partition waits
    /// for one write only.
    fn write_broadcasts(&mut self, shared: &Shared, until: Instant) {
        let mut partition = shared.partitions[self.number].lock();
        while partition.translator.edge.write_to_next_listener() && Instant::now() < until {
            FairMutexGuard::bump(&mut partition);
        }
        // The writes may have caused events, even if none is left.
        self.duties[self.number].serve_at = Some(Instant::now());
    }

    /// Returns the deadline that the wait had.
    fn wait(&mut self, shared: &Shared) -> io::Result<Instant> {
        let now = Instant::now();
        let has_more = self.sleeper.has_more() || self.duties.iter().any(|it| it.needs_a_look);
        let latest = now + if has_more { Duration::ZERO } else { LONGEST_SLEEP };
        let due = self.duties.iter().filter_map(|it| it.serve_at);
        let mut deadline = due.fold(latest, Instant::min).max(now);
        if let Some(read) = self.reading.next().filter(|_| !has_more) {
            self.sleeper.queue.rest(deadline.min(read));
            if Instant::now() < read {
                return Ok(read);
            }
            deadline = read;
        }
        let sockets = self.look(shared, deadline)?;
        self.reading.beat = *shared.commands.beat.lock();
        // The node is as busy as all of its threads together.
        self.reading.note(
            sockets * shared.commands.spread.threads(),
            Instant::now(),
            Clock::wall(),
        );
        Ok(deadline)
    }

    /// Sleeps until `deadline` at most, and tells the partitions which of their sockets are ready. Returns how many are.
    fn look(&mut self, shared: &Shared, deadline: Instant) -> io::Result<usize> {
        let (mut sockets, mut first, began) = (0, None, Instant::now());
        for event in self.sleeper.wait(deadline)? {
            let number = event.token().0.saturating_sub(SOCKET_TOKENS.end);
            if number == 0 {
                first
                    .get_or_insert_with(|| shared.partitions[0].lock())
                    .translator
                    .edge
                    .note(event);
                sockets += 1;
            }
            self.duties[number].needs_a_look = true;
        }
        drop(first);
        for (duty, partition) in self.duties.iter_mut().zip(&shared.partitions) {
            if duty.needs_a_look {
                let count = partition.lock().look(&mut self.ready)?;
                (duty.needs_a_look, duty.serve_at) = (count == EVENTS_PER_LOOK, Some(began));
                sockets += count;
            }
        }
        Ok(sockets)
    }
}

/// Has a thread's `registry` report by this token when a partition's sockets are ready, or no longer.
#[cfg(linux)]
fn watch(registry: &Registry, partition: &Poll, token: Option<Token>) -> io::Result<()> {
    let source = &mut mio::unix::SourceFd(&std::os::fd::AsRawFd::as_raw_fd(partition));
    match token {
        Some(token) => registry.register(source, token, mio::Interest::READABLE),
        None => registry.deregister(source),
    }
}

#[cfg(not(linux))]
fn watch(_: &Registry, _: &Poll, _: Option<Token>) -> io::Result<()> {
    unreachable!("there is only the first partition here")
}
