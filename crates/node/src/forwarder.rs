//! The process of a forwarder: it joins that part of the protocol to the links, the directory and the kernel.

use std::{
    io,
    net::SocketAddrV4,
    thread,
    time::{Duration, Instant},
};

use decant_core::{
    Forwarder, ForwarderEnding,
    api::{
        config::Config,
        front::{ForwarderStatus, FrontAction},
    },
    driver::{Action, Event, PeerMessage},
    ids::NodeId,
};
use decant_directory::{Backend, Directory, Options};
use decant_edge::Front;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    clock::Clock,
    config::{ConfigError, ForwarderConfig, versions},
    error::Error,
    files::FileBudget,
    inbox::{Inbox, Input},
    logging,
    peers::{Greeter, Lane, Patience, PeerEvent, PeerTls, Peers},
    process::random,
    services::spawn_runtime,
    shutdown::Signals,
    sleeper::Sleeper,
    tuning::{credentials::INTERVAL, stopping::PAUSE_AFTER_A_CRASH},
};

/// How far the process has been told to stop.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stop {
    No,
    WhenRelieved,
    /// The time is up, or a second signal has come. It still tries to tell the directory.
    Unrelieved,
    AtOnce,
}

/// Runs a forwarder, until SIGTERM has come and no client's packets need this machine.
pub fn forward(config: &ForwarderConfig) -> Result<(), Error> {
    let _logs = logging::start(&config.log);
    let (runtime, _stop) = spawn_runtime("services")?;
    let _context = runtime.enter();
    crate::shutdown::outlast_hangups()?;
    let (signals, (orders, stop)) = (Signals::new()?, watch::channel(Stop::No));
    runtime.spawn(obey(signals, Duration::from_millis(config.stop_within_ms.get()), orders));
    let (status, statuses) = watch::channel(ForwarderStatus::default());
    if let Some(health) = &config.health {
        let most = FileBudget::claim().admin_connections;
        let server = decant_admin::serve_forwarder(health.listen, most, statuses);
        runtime.spawn(server.map_err(|why| ConfigError::key("health.listen", why))?);
    }
    loop {
        match Run::start(config)?.until_its_end(&stop, &status)? {
            ForwarderEnding::Left => {
                tracing::info!("the forwarder has left: safe to switch off");
                return Ok(());
            }
            ForwarderEnding::Refused(why) => return Err(ConfigError::key("front", why).into()),
            ForwarderEnding::OtherVersion(why) => return Err(ConfigError::Release(why).into()),
            ForwarderEnding::Removed => {
                tracing::warn!("it was removed, since it didn't reach the nodes, and joins again");
                thread::sleep(PAUSE_AFTER_A_CRASH);
            }
        }
    }
}

async fn obey(mut signals: Signals, within: Duration, orders: watch::Sender<Stop>) {
    signals.next().await;
    tracing::info!("told to stop");
    orders.send_replace(Stop::WhenRelieved);
    let _ = timeout(within, signals.next()).await;
    orders.send_replace(Stop::Unrelieved);
    sleep(PAUSE_AFTER_A_CRASH).await;
    orders.send_replace(Stop::AtOnce);
}

/// A forwarder under one id.
struct Run {
    forwarder: Forwarder,
    clock: Clock,
    sleeper: Sleeper<Input>,
    peers: Peers<PeerMessage>,
    directory: Directory,
    front: Front,
    _reload: tokio::task::JoinSet<()>,
}

impl Run {
    fn start(config: &ForwarderConfig) -> Result<Self, Error> {
        let (id, sleeper) = (NodeId(random()?), Sleeper::new()?);
        let settings = config.front.for_forwarder(&config.peers)?;
        let tls = config.certificates()?.as_ref().map(PeerTls::new).transpose()?;
        let (listen, greeter) = (config.peers.listen, Greeter::new(config.cluster.clone(), id));
        let (patience, files) =
            (Patience::within(Config::default().session_timeout), FileBudget::claim());
        let peers =
            Peers::bind(listen, greeter, tls, patience, files.peer_handshakes, sleeper.registry())
                .map_err(|why| {
                    ConfigError::key("peers.listen", format!("can't listen on {listen}: {why}"))
                })?;
        let port = config.peers.advertise.unwrap_or(peers.local_address()?).port();
        let address = SocketAddrV4::new(settings.host, port);
        let forwarder = Forwarder::new(
            id,
            config.name.clone(),
            address,
            settings.layout,
            versions(config.hold_version),
            random()? as u32,
        );

        let inbox = sleeper.queue.clone();
        let front =
            Front::start(settings, move |event| inbox.post(Input::Event(Event::Front(event))));
        let front = front.map_err(ConfigError::front_unavailable)?;
        let etcd = || {
            Backend::Etcd(config.directory.etcd(&config.cluster).expect("it names one directory"))
        };
        let backend = config.directory.embedded.map_or_else(etcd, Backend::Embedded);
        let inbox = sleeper.queue.clone();
        let report = move |event| inbox.post(Input::Event(Event::Directory(event)));
        let directory =
            Directory::start(Options { backend, data_folder: None, may_found: false }, report)?;
        let mut _reload = tokio::task::JoinSet::new();
        _reload.spawn(reload_certificates(config.clone(), sleeper.queue.clone()));
        tracing::info!(name = config.name, %id, %address, "started as a forwarder");
        Ok(Self { forwarder, clock: Clock::new(), sleeper, peers, directory, front, _reload })
    }

    fn until_its_end(
        mut self,
        stop: &watch::Receiver<Stop>,
        status: &watch::Sender<ForwarderStatus>,
    ) -> Result<ForwarderEnding, Error> {
        let mut obstacle = None;
        loop {
            let stop = *stop.borrow();
            match stop {
                Stop::No => {}
                Stop::WhenRelieved => self.forwarder.leave(),
                Stop::Unrelieved | Stop::AtOnce => self.forwarder.abandon(),
            }
            self.pass()?;
            status.send_replace(self.forwarder.status(self.clock.instant(Instant::now())));
            if let Some(why) =
                self.forwarder.obstacle().filter(|why| obstacle.as_ref() != Some(why))
            {
                tracing::info!("it can't stop yet: {why}");
                obstacle = Some(why);
            }
            let ending = self.forwarder.ending().cloned();
            if ending.is_some() {
                // Nobody keeps its routes current any more.
                self.front.act(FrontAction::Steer(Box::default()));
            }
            match (ending, stop) {
                (Some(ending), Stop::No | Stop::WhenRelieved) => return Ok(ending),
                (Some(_), _) | (None, Stop::AtOnce) => {
                    return Err(Error::StoppedEarly(
                        obstacle.unwrap_or("a second signal came".into()),
                    ));
                }
                (None, _) => {}
            }
        }
    }

    fn pass(&mut self) -> io::Result<()> {
        let now = Instant::now();
        let deadlines =
            [self.clock.instant_of(self.forwarder.deadline()), self.peers.deadline(now)];
        let deadline = deadlines.into_iter().flatten().min().unwrap_or(now);
        self.sleeper.wait(deadline)?.for_each(|event| self.peers.note(event));

        let (now, mut inputs) = (Instant::now(), Vec::new());
        let time = self.clock.instant(now);
        self.sleeper.queue.collect(&mut inputs);
        for input in inputs {
            match input {
                Input::Event(event) => self.forwarder.handle(time, event),
                Input::PeerTls(tls) => self.peers.tls = Some(tls),
                _ => unreachable!("only a node's threads post other inputs"),
            }
        }
        self.peers.read(now);
        while let Some(event) = self.peers.poll_event(true, PeerMessage::is_mail) {
            if let PeerEvent::Message(from, message) = event {
                self.forwarder.handle(time, Event::Peer { from, message });
            }
        }
        self.forwarder.advance(self.clock.instant(Instant::now()));
        while let Some(action) = self.forwarder.poll_action() {
            self.act(action, now);
        }
        self.peers.flush(now);
        Ok(())
    }

    fn act(&mut self, action: Action, now: Instant) {
        match action {
            Action::Send { to, message } => self.peers.send(to, Lane::Fast, &message, now),
            Action::Link { node, address } => match address.parse() {
                Ok(address) => self.peers.link(node, address, now),
                Err(_) => tracing::warn!(%node, address, "a peer's address is not IP:PORT"),
            },
            Action::Unlink(node) => self.peers.unlink(node),
            Action::Directory(id, txn) => self.directory.submit(id, txn),
            Action::Front(action) => self.front.act(action),
            Action::Notice(notice) => logging::log(&notice),
            other => unreachable!("a forwarder never asks for {other:?}"),
        }
    }
}

/// Files that don't fit together may be half replaced, so those are left for a later look.
async fn reload_certificates(config: ForwarderConfig, inbox: Inbox) {
    let mut last = None;
    loop {
        sleep(INTERVAL).await;
        let Ok(Some(found)) = config.certificates() else { continue };
        if last.replace(found.clone()).as_ref() != Some(&found) {
            match PeerTls::new(&found) {
                Ok(tls) => inbox.post(Input::PeerTls(tls)),
                Err(why) => tracing::warn!("it keeps its old certificates: {why}"),
            }
        }
    }
}
