//! The thread that does for doors what is too slow for the event loop.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::{Ipv4Addr, SocketAddrV4, TcpStream, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use decant_core::api::door::{DoorId, Ownership};
use mio::{Interest, Registry, Token, unix::pipe};
use socket2::SockRef;

use super::Announcer;
use crate::Hook;
use crate::kernel::{
    self,
    arp::Arp,
    netlink::{self, Route},
    sockets,
    tap::Tap,
};

/// An announcement can be lost, or be overtaken by the last answer of the old owner.
const REPEATS_AFTER: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(950)];
/// A probe that is lost is repeated by the protocol, so it need not wait for TCP to repeat it.
const PROBE_TIMEOUT: Duration = Duration::from_millis(900);
/// How often the rules and routes are checked, since other programs may delete them.
pub(crate) const REPAIR_EVERY: Duration = Duration::from_secs(1);

pub(super) enum Job {
    Deliver,
    Divert,
    /// The door has these clients. Those on this machine are to stop sending to its last owner.
    TurnOwnClients(Vec<SocketAddrV4>),
    FindHalfOpen,
    Announce,
    Probe,
    Knock,
    /// The door is closed. It is withdrawn if it was announced.
    Close,
    CloseTap(Tap),
}

pub(super) enum Report {
    Delivering,
    /// The first half of `Divert`. For a moment the kernel too gets each packet, which TCP
    /// forgives.
    Tapped(Tap),
    Diverted,
    /// Whether some client may still be in its TCP handshake with this host.
    HalfOpen(bool),
    Announced,
    Probed(io::Result<()>),
    /// Its route or a rule was missing. It is back, or else why not.
    Repaired(Result<(), String>),
    Failed(io::Error),
}

#[derive(Clone)]
struct Reporter {
    reports: mpsc::Sender<(Ownership, Report)>,
    bell: Arc<pipe::Sender>,
}

impl Reporter {
    fn report(&self, ownership: Ownership, report: io::Result<Report>) {
        // Either fails only if the edge is gone, or if the bell is ringing already.
        let _ = self.reports.send((ownership, report.unwrap_or_else(Report::Failed)));
        let _ = (&*self.bell).write(&[0]);
    }
}

pub(super) struct Worker {
    jobs: Option<mpsc::Sender<(Ownership, Job)>>,
    reports: mpsc::Receiver<(Ownership, Report)>,
    bell: pipe::Receiver,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub(super) fn start(
        interface: String,
        announcer: Announcer,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let (ring, mut bell) = pipe::new()?;
        registry.register(&mut bell, token, Interest::READABLE)?;
        let ((jobs, inbox), (outbox, reports)) = (mpsc::channel(), mpsc::channel());
        let reporter = Reporter { reports: outbox, bell: Arc::new(ring) };
        let (hooks, routes, own_clients) = Default::default();
        let state = State { interface, announcer, reporter, hooks, routes, own_clients };
        let thread = spawn("decant-doors", move || state.work(&inbox))?;
        Ok(Self { jobs: Some(jobs), reports, bell, thread: Some(thread) })
    }

    pub(super) fn submit(&self, ownership: Ownership, job: Job) {
        let jobs = self.jobs.as_ref().expect("taken only on drop");
        jobs.send((ownership, job)).expect("the doors' thread lives as long as the edge");
    }

    pub(super) fn reports(&mut self) -> Vec<(Ownership, Report)> {
        while self.bell.read(&mut [0; 64]).is_ok_and(|length| length == 64) {}
        self.reports.try_iter().collect()
    }
}

impl Drop for Worker {
    /// Waits, so that no route changes behind the back of the next edge.
    fn drop(&mut self) {
        self.jobs = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// The kernel's error alone would not tell an operator which step of a door's move failed.
pub(crate) fn cannot(what: &'static str) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::other(format!("can't {what}: {error}"))
}

pub(crate) fn spawn(
    name: &str,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).spawn(work)
}

/// Connects to the door through the network, as a client does, and hangs up.
pub(crate) fn probe(door: SocketAddrV4) -> io::Result<()> {
    let socket = TcpStream::connect_timeout(&door.into(), PROBE_TIMEOUT)?;
    // A reset leaves nothing behind on either host.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))
}

/// A machine sends to its own addresses from the same address.
fn is_on_this_machine(client: &SocketAddrV4) -> bool {
    let source = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))
        .and_then(|socket| socket.connect(client).and_then(|()| socket.local_addr()));
    source.is_ok_and(|it| it.ip() == *client.ip())
}

/// A door's calls of the hook.
struct Calls {
    /// The last one, which waits for those before it.
    thread: JoinHandle<()>,
    is_announcement: bool,
    /// Ends the announcements among them.
    are_called_off: Arc<AtomicBool>,
}

struct State {
    interface: String,
    announcer: Announcer,
    reporter: Reporter,
    hooks: BTreeMap<DoorId, Calls>,
    /// The route that each open door must have.
    routes: BTreeMap<DoorId, (Ownership, Route)>,
    /// Each door's clients on this very machine, which have [shortcuts](netlink::set_shortcut).
    own_clients: BTreeMap<DoorId, Vec<SocketAddrV4>>,
}

impl State {
    fn work(mut self, inbox: &mpsc::Receiver<(Ownership, Job)>) {
        let mut repair_at = Instant::now() + REPAIR_EVERY;
        loop {
            match inbox.recv_timeout(repair_at.saturating_duration_since(Instant::now())) {
                Ok((ownership, job)) => {
                    if let Err(error) = self.run(ownership, job) {
                        self.reporter.report(ownership, Err(error));
                    }
                }
                Err(RecvTimeoutError::Timeout) => {
                    self.repair();
                    repair_at = Instant::now() + REPAIR_EVERY;
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn repair(&self) {
        if self.routes.is_empty() {
            return;
        }
        let rules = netlink::add_rules(&self.interface);
        for &(ownership, route) in self.routes.values() {
            let result = match (&rules, &netlink::restore_route(*ownership.door.0.ip(), route)) {
                (Ok(false), Ok(false)) => continue,
                (Ok(_), Ok(_)) => Ok(()),
                (Err(error), _) | (_, Err(error)) => Err(error.to_string()),
            };
            self.reporter.report(ownership, Ok(Report::Repaired(result)));
        }
    }

    /// A failure harms only that client, and so stops no move.
    fn set_shortcuts(door: DoorId, clients: &[SocketAddrV4], are_wanted: bool) {
        for client in clients {
            if let Err(error) = netlink::set_shortcut(*client, *door.0.ip(), are_wanted)
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(%door, "can't route the packets of {client}, on this machine: {error}");
            }
        }
    }

    fn route(&mut self, ownership: Ownership, route: Route) -> io::Result<()> {
        netlink::set_route(*ownership.door.0.ip(), route).map_err(cannot("set its route"))?;
        self.routes.insert(ownership.door, (ownership, route));
        Ok(())
    }

    fn run(&mut self, ownership: Ownership, job: Job) -> io::Result<()> {
        let address = *ownership.door.0.ip();
        match job {
            Job::Deliver => {
                self.route(ownership, Route::Deliver)?;
                self.reporter.report(ownership, Ok(Report::Delivering));
            }
            Job::Divert => {
                if let Some(calls) = self.hooks.get_mut(&ownership.door) {
                    std::mem::take(&mut calls.are_called_off).store(true, Ordering::Relaxed);
                }
                let tap =
                    Tap::open(&self.interface, address).map_err(cannot("read its packets"))?;
                self.reporter.report(ownership, Ok(Report::Tapped(tap)));
                self.route(ownership, Route::Discard)?;
                kernel::wait_for_packets_in_flight();
                self.reporter.report(ownership, Ok(Report::Diverted));
            }
            Job::TurnOwnClients(mut clients) => {
                let known = self.own_clients.entry(ownership.door).or_default();
                clients.retain(|it| !known.contains(it) && is_on_this_machine(it));
                Self::set_shortcuts(ownership.door, &clients, true);
                known.extend(clients);
                // New connections would go on reaching the last owner. Mostly there is nothing to forget.
                let _ = netlink::forget_neighbour(&self.interface, address);
            }
            Job::FindHalfOpen => {
                // If the kernel won't say, the door waits as if there were some.
                let found_some = sockets::has_half_open(ownership.door.0).unwrap_or(true);
                self.reporter.report(ownership, Ok(Report::HalfOpen(found_some)));
            }
            Job::Probe => {
                let reporter = self.reporter.clone();
                let report = move |result| reporter.report(ownership, Ok(Report::Probed(result)));
                let report_later = report.clone();
                if let Err(error) =
                    spawn("decant-probe", move || report_later(probe(ownership.door.0)))
                {
                    report(Err(error));
                }
            }
            // The door's owner sees whether it comes.
            Job::Knock => _ = spawn("decant-probe", move || _ = probe(ownership.door.0)),
            Job::Announce => match self.announcer.clone() {
                Announcer::Arp(arp) => {
                    self.announce_by_arp(arp, ownership).map_err(cannot("announce it by ARP"))?
                }
                Announcer::Hook(hook) => self.run_hook(hook, ownership, true)?,
                Announcer::Tunnel => self.reporter.report(ownership, Ok(Report::Announced)),
            },
            Job::Close => {
                let discarded = self.route(ownership, Route::Discard);
                self.routes.remove(&ownership.door);
                let clients = self.own_clients.remove(&ownership.door).unwrap_or_default();
                Self::set_shortcuts(ownership.door, &clients, false);
                discarded?;
                let announced =
                    self.hooks.get(&ownership.door).is_some_and(|it| it.is_announcement);
                if let (Announcer::Hook(hook), true) = (self.announcer.clone(), announced) {
                    self.run_hook(hook, ownership, false)?;
                }
            }
            Job::CloseTap(tap) => drop(tap),
        }
        Ok(())
    }

    fn announce_by_arp(&self, arp: Arc<Arp>, ownership: Ownership) -> io::Result<()> {
        let address = *ownership.door.0.ip();
        arp.refresh_filter()?;
        arp.announce(address)?;
        let reporter = self.reporter.clone();
        let confirm_and_repeat = move || {
            reporter.report(ownership, arp.confirm(address).map(|()| Report::Announced));
            for pause in REPEATS_AFTER {
                thread::sleep(pause);
                let _ = arp.announce(address);
            }
        };
        spawn("decant-arp", confirm_and_repeat).map(drop)
    }

    /// Hooks of different doors run side by side, and those of one door in order.
    fn run_hook(&mut self, hook: Hook, ownership: Ownership, announce: bool) -> io::Result<()> {
        let (previous, reporter) = (self.hooks.remove(&ownership.door), self.reporter.clone());
        let are_called_off =
            previous.as_ref().map_or_else(Arc::default, |it| it.are_called_off.clone());
        let flag = are_called_off.clone();
        let thread = spawn("decant-hook", move || {
            let _ = previous.map(|it| it.thread.join());
            if announce {
                let result = hook.run_unless("announce", ownership, &flag);
                reporter.report(ownership, result.map(|()| Report::Announced));
            } else if let Err(error) = hook.run("withdraw", ownership) {
                tracing::warn!(door = %ownership.door, "{error}");
            }
        })?;
        self.hooks
            .insert(ownership.door, Calls { thread, is_announcement: announce, are_called_off });
        Ok(())
    }
}
