//! A front's tunnel on any machine, and its public address on a forwarder.
//!
//! This is the mechanism. When to do what is decided in `decant_core`. The kernel carries all of the
//! clients' packets, so they flow even while this process is stopped.

mod icmp;
mod ruleset;
mod upkeep;

use std::{
    io::{self, ErrorKind, Read},
    net::SocketAddrV4,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    sync::{
        Arc, Mutex, PoisonError,
        mpsc::{self, RecvTimeoutError},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use decant_core::api::{
    door::{DoorId, Ownership},
    front::{FrontAction, FrontEvent, Layout, Steering},
};

use self::upkeep::Upkeep;
use crate::{
    Announcing, DoorConfig, FrontConfig,
    doors::{Announcer, REPAIR_EVERY, cannot, probe, spawn},
    kernel::tap,
};

type Report = Arc<dyn Fn(FrontEvent) + Send + Sync>;

/// Carries out [`FrontAction`]s on threads of its own. Dropping it waits for those that change
/// something, and leaves the kernel as it then is.
pub struct Front {
    config: FrontConfig,
    report: Report,
    steerings: mpsc::Sender<Steering>,
    errands: mpsc::Sender<FrontAction>,
    announcer: Announcer,
    /// For the thread that passes ICMP on.
    seed: Arc<Mutex<Option<u32>>>,
    /// These come after the senders, so that the threads have been told to end when they are joined.
    _threads: [Joined; 2],
    _lock: UnixDatagram,
}

struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        let _ = self.0.take().map(JoinHandle::join);
    }
}

fn device_name(layout: &Layout) -> String {
    format!("decant{}", layout.tunnel_port)
}

impl Front {
    /// Makes the tunnel, through which nothing passes until the first `Steer`. `report` must not block.
    pub fn start(
        config: FrontConfig,
        report: impl Fn(FrontEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        // Such a name belongs to one network namespace, as the rules do.
        let lock = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name("decant-front")?);
        let lock = lock.map_err(cannot("be this machine's only node or forwarder"))?;
        let (report, seed): (Report, _) = (Arc::new(report), Arc::default());
        let announcer = match &config.outside {
            None => Announcer::Tunnel,
            Some(outside) => {
                icmp::start(&outside.interface, config.layout, Arc::downgrade(&seed))
                    .map_err(cannot("read packets from front.interface"))?;
                Announcer::start(outside).map_err(cannot("answer ARP"))?
            }
        };
        let mut upkeep = Upkeep::new(config.clone());
        upkeep.repair(&Steering::default())?;

        let ((steerings, to_apply), (errands, to_run)) = (mpsc::channel(), mpsc::channel());
        let reports = report.clone();
        let steering = spawn("decant-tunnel", move || steer(upkeep, &to_apply, &reports))?;
        let (reports, by, settings) = (report.clone(), announcer.clone(), config.clone());
        let announcing = spawn("decant-front", move || {
            to_run.iter().filter_map(|it| run_errand(&settings, &by, &it)).for_each(&*reports)
        })?;
        let _threads = [steering, announcing].map(|thread| Joined(Some(thread)));
        Ok(Self { config, report, steerings, errands, announcer, seed, _threads, _lock: lock })
    }

    /// How a node holds the doors behind this front.
    pub fn doors(&self) -> DoorConfig {
        DoorConfig { interface: device_name(&self.config.layout), announcing: Announcing::Tunnel }
    }

    /// Never blocks.
    pub fn act(&self, action: FrontAction) {
        let address = *self.config.layout.address.ip();
        match (action, &self.announcer) {
            (FrontAction::Steer(steering), _) => {
                *self.seed.lock().unwrap_or_else(PoisonError::into_inner) = steering.seed;
                self.steerings.send(*steering).expect("the thread lives as long as the front");
            }
            (FrontAction::AnswerArp(span), Announcer::Arp(arp)) => {
                arp.hold(address, Instant::now() + span)
            }
            (FrontAction::AnswerArp(_), _) => {}
            (FrontAction::Withdraw(_), Announcer::Arp(arp)) => arp.release(address),
            (FrontAction::Probe(ownership), _) => self.connect(ownership.door.0, move |result| {
                FrontEvent::Probed(ownership, result.map_err(|why| why.to_string()))
            }),
            // While the address moves, the other forwarder gets a copy of the answer, and resets the connection.
            (FrontAction::Knock(at), _) => self.connect(at, move |result| {
                let was_answered = matches!(
                    result.map_err(|why| why.kind()),
                    Ok(()) | Err(ErrorKind::ConnectionReset | ErrorKind::ConnectionRefused)
                );
                FrontEvent::Knocked { at, was_answered }
            }),
            // A node's event loop has no capabilities, and nor would a thread that it starts.
            (action, _) => {
                self.errands.send(action).expect("the thread lives as long as the front")
            }
        }
    }

    fn connect(
        &self,
        to: SocketAddrV4,
        event: impl Fn(io::Result<()>) -> FrontEvent + Copy + Send + 'static,
    ) {
        let report = self.report.clone();
        if let Err(error) = spawn("decant-probe", move || report(event(probe(to)))) {
            (self.report)(event(Err(error)));
        }
    }
}

/// Applies the newest steering, and repairs it at intervals. One that fails is tried again then.
fn steer(mut upkeep: Upkeep, steerings: &mpsc::Receiver<Steering>, report: &Report) {
    let (mut steering, mut is_reported) = (Steering::default(), true);
    let mut repair_at = Instant::now() + REPAIR_EVERY;
    loop {
        let was_missing =
            match steerings.recv_timeout(repair_at.saturating_duration_since(Instant::now())) {
                Ok(next) => {
                    (steering, is_reported) = (steerings.try_iter().last().unwrap_or(next), false);
                    upkeep.apply(&steering).map(|()| false)
                }
                Err(RecvTimeoutError::Timeout) => {
                    repair_at = Instant::now() + REPAIR_EVERY;
                    upkeep.repair(&steering)
                }
                Err(RecvTimeoutError::Disconnected) => return,
            };
        if was_missing.is_ok() && !std::mem::replace(&mut is_reported, true) {
            report(FrontEvent::Steered(steering.clone().into()));
        }
        if !matches!(was_missing, Ok(false)) {
            report(FrontEvent::Repaired(was_missing.map(drop).map_err(|why| why.to_string())));
        }
    }
}

/// Does what takes long with the public address.
fn run_errand(
    config: &FrontConfig,
    announcer: &Announcer,
    action: &FrontAction,
) -> Option<FrontEvent> {
    let door = DoorId(config.layout.address);
    let address = *door.0.ip();
    let (generation, result) = match (action, announcer) {
        (&FrontAction::Announce(generation), Announcer::Arp(arp)) => {
            let told = arp.refresh_filter().and_then(|()| arp.announce(address));
            (generation, told.and_then(|()| arp.confirm(address)))
        }
        (&FrontAction::Announce(generation), Announcer::Hook(hook)) => {
            (generation, hook.run("announce", Ownership { door, generation }))
        }
        (&FrontAction::Withdraw(generation), Announcer::Hook(hook)) => {
            if let Err(error) = hook.run("withdraw", Ownership { door, generation }) {
                tracing::warn!("{error}");
            }
            return None;
        }
        (&FrontAction::Listen(span), _) => {
            let was_quiet = is_quiet(config, span)
                .inspect_err(|why| tracing::warn!("can't listen for the front's packets: {why}"));
            return Some(FrontEvent::Listened { was_quiet: was_quiet.ok() });
        }
        _ => unreachable!("this machine has no errand such as {action:?}"),
    };
    Some(FrontEvent::Announced(generation, result.map_err(|why| why.to_string())))
}

/// Whether no TCP packet comes for the public address within `span`.
fn is_quiet(config: &FrontConfig, span: Duration) -> io::Result<bool> {
    let outside = config.outside.as_ref().expect("only a machine that steers listens");
    let mut socket =
        tap::listen_for(&outside.interface, *config.layout.address.ip(), libc::IPPROTO_TCP)?;
    socket.set_read_timeout(Some(span))?;
    match socket.read(&mut [0]) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(true),
        other => other.map(|_| false),
    }
}
