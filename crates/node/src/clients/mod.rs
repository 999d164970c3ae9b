//! The thread that serves clients' sockets.
//!
//! System calls and TLS for clients are over half of a node's work. Apart from the event loop, they
//! neither wait for a turn nor delay a commit, and a ping is answered however busy the actors are.
//! The two threads trade batches through two queues, each of which keeps its order.

mod calls;
mod held;
mod logins;
mod meters;
mod pulse;
mod reading;
mod translator;

use std::{
    io,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use decant_core::{
    api::{
        beat::Beat,
        client::ClientAction,
        door::{DoorAction, Ownership},
        trust::Trust,
    },
    ids::ConnectionId,
};
use decant_credentials::Keys;
use decant_edge::Certificate;
use mio::Registry;

pub(crate) use self::{
    logins::{Fetched, Logins},
    meters::Meters,
    translator::Translator,
};
use self::{pulse::Pulse, reading::Reading};
use crate::tuning::clients::{BATCH_BYTES, COMMANDS_PER_BUNDLE, UNTAKEN_BYTES, UNTAKEN_WAIT};
use crate::{
    clock::Clock,
    config::Config,
    inbox::{Gathered, Inbox, Input, Queue},
    sleeper::Sleeper,
    stalls::Stopwatch,
};

pub(crate) const SOCKET_TOKENS: Range<usize> = 0..1 << 32;

pub(crate) enum EdgeCommand {
    Client(ConnectionId, ClientAction),
    Door(Ownership, DoorAction),
    RefuseClients,
    CloseEntrance,
    OpenEntrance,
    HoldLargeMessages(bool),
    Beat(Beat),
    /// The door's certificate was replaced.
    Certificate(Certificate),
    /// The cluster's own keys for tokens were read again, with the rest of its credentials.
    TokenKeys(Option<Keys>, Trust),
    ProviderKeys(Fetched),
    Stop,
}

/// Commands travel in small lists, each of which is freed once it is carried out. One list for all would
/// keep the room of its longest burst, on each side of the queue.
pub(crate) type Commands = Queue<Vec<EdgeCommand>>;

/// The event loop's handle on the thread. Dropping it closes every connection.
pub(crate) struct Clients {
    /// The lists of this pass that are full, and the last one.
    bundles: Vec<Vec<EdgeCommand>>,
    pending: Vec<EdgeCommand>,
    commands: Commands,
    pulse: Pulse,
    /// What the thread was last told.
    beat: Beat,
    thread: Option<JoinHandle<()>>,
}

impl Clients {
    pub(crate) fn command(&mut self, command: EdgeCommand) {
        self.pending.push(command);
        if self.pending.len() == COMMANDS_PER_BUNDLE {
            self.bundle();
        }
    }

    #[allow(
        clippy::drain_collect,
        reason = "the copy has no spare room, and the list keeps its own"
    )]
    fn bundle(&mut self) {
        if !self.pending.is_empty() {
            self.bundles.push(self.pending.drain(..).collect());
        }
    }

    pub(crate) fn follow(&mut self, beat: Beat) {
        if std::mem::replace(&mut self.beat, beat) != beat {
            self.command(EdgeCommand::Beat(beat));
        }
    }

    /// Ends a pass of the event loop.
    pub(crate) fn flush(&mut self, now: Instant) {
        self.pulse.beat(now);
        self.bundle();
        self.commands.post_all(self.bundles.drain(..));
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.command(EdgeCommand::Stop);
        self.flush(Instant::now());
        self.thread.take().map(JoinHandle::join);
    }
}

/// The thread's own loop.
pub(crate) struct ClientLoop {
    sleeper: Sleeper<Vec<EdgeCommand>>,
    reading: Reading,
    ack_delay: Duration,
    untaken: Arc<AtomicUsize>,
    pulse: Pulse,
}

impl ClientLoop {
    pub(crate) fn new(config: &Config) -> io::Result<Self> {
        Ok(Self {
            sleeper: Sleeper::new()?,
            reading: Reading::new(config.settings().commit_interval, config.protocol.read_lead()),
            ack_delay: config.protocol.ack_delay(),
            untaken: Arc::default(),
            pulse: Pulse::new(config.settings().failure_timeout),
        })
    }

    /// Where the edge registers its sockets, with [`SOCKET_TOKENS`].
    pub(crate) fn registry(&self) -> &Registry {
        self.sleeper.registry()
    }

    /// How other threads reach this one.
    pub(crate) fn commands(&self) -> Commands {
        self.sleeper.queue.clone()
    }

    pub(crate) fn spawn(mut self, translator: Translator, inbox: Inbox) -> io::Result<Clients> {
        let (commands, pulse, beat) = (self.commands(), self.pulse.clone(), self.reading.beat);
        let thread = thread::Builder::new().name("clients".into()).spawn(move || {
            let run = AssertUnwindSafe(|| self.run(translator, &inbox));
            let panicked = |_| Err(io::Error::other("the thread of the clients panicked"));
            if let Err(why) = catch_unwind(run).unwrap_or_else(panicked) {
                inbox.post(Input::Failed(why));
            }
        })?;
        Ok(Clients {
            bundles: Vec::new(),
            pending: Vec::new(),
            commands,
            pulse,
            beat,
            thread: Some(thread),
        })
    }

    fn run(&mut self, mut translator: Translator, inbox: &Inbox) -> io::Result<()> {
        let (mut commands, mut deadline) = (Vec::new(), Instant::now());
        let mut stopwatch = Stopwatch::new("the clients' thread");
        loop {
            let now = stopwatch.wake(deadline);
            translator.acks_by = now + self.ack_delay;
            translator.is_loop_stuck = self.pulse.has_stopped(now);
            self.sleeper.queue.collect(&mut commands);
            for command in commands.drain(..).flatten() {
                match command {
                    EdgeCommand::Client(connection, action) => translator.act(connection, action),
                    EdgeCommand::Door(ownership, action) => {
                        if steers_packets(&action) {
                            self.reading.suspend(Instant::now());
                        }
                        translator.act_on_door(ownership, action);
                    }
                    EdgeCommand::Beat(beat) => self.reading.beat = beat,
                    EdgeCommand::CloseEntrance => translator.close_entrance(),
                    EdgeCommand::OpenEntrance => translator.open_entrance()?,
                    EdgeCommand::RefuseClients => translator.refuse_clients(),
                    EdgeCommand::HoldLargeMessages(holds) => {
                        translator.edge.hold_large_messages(holds)
                    }
                    EdgeCommand::Certificate(certificate) => {
                        translator.edge.set_certificate(certificate)
                    }
                    EdgeCommand::TokenKeys(own, trust) => translator.logins.set_trust(own, trust),
                    EdgeCommand::ProviderKeys(fetched) => translator.logins.take_keys(fetched),
                    EdgeCommand::Stop => {
                        translator.flush(Instant::now());
                        return Ok(());
                    }
                }
            }
            stopwatch.lap("took commands in");
            if self.untaken.load(Relaxed) < UNTAKEN_BYTES {
                self.read(&mut translator, inbox);
            } else {
                thread::sleep(UNTAKEN_WAIT);
            }
            translator.flush(stopwatch.lap("read"));
            stopwatch.lap("wrote");
            deadline = self.wait(&mut translator)?;
        }
    }

    fn read(&mut self, translator: &mut Translator, inbox: &Inbox) {
        let (mut events, mut bytes) = (Vec::new(), 0);
        while let Some(size) = translator.poll(|event| events.push(event)) {
            bytes += size;
            if bytes + size_of_val(&events[..]) > BATCH_BYTES {
                translator.edge.read_no_more();
            }
        }
        let commit_at = self.reading.take_cut();
        if !events.is_empty() {
            let gathered = Gathered::new(events, commit_at, bytes, self.untaken.clone());
            inbox.post(Input::Clients(gathered));
        }
    }

    /// Returns the deadline that the wait had.
    fn wait(&mut self, translator: &mut Translator) -> io::Result<Instant> {
        let now = Instant::now();
        let mut deadline =
            if self.sleeper.has_more() { now } else { now + translator.timeout(now) };
        if let Some(read) = self.reading.next().filter(|_| !self.sleeper.has_more()) {
            self.sleeper.queue.rest(deadline.min(read));
            if Instant::now() < read {
                return Ok(read);
            }
            deadline = read;
        }
        let sockets = self.sleeper.wait(deadline)?.map(|event| translator.edge.note(event)).count();
        let now = Instant::now();
        self.reading.note(sockets, now, Clock::wall());
        Ok(deadline)
    }
}

/// Whether the action belongs to a door that is leaving, whose packets all pass through this
/// thread.
fn steers_packets(action: &DoorAction) -> bool {
    use DoorAction::{Divert, Pick, Release, Thaw, Yield};
    matches!(action, Divert | Pick(_) | Thaw | Release | Yield)
}
