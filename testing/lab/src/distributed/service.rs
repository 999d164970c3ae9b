//! The parts that run a server: a node, a member of etcd, or the object store.
//!
//! Each inflicts its own faults on its server, and a node's part switches it off once it is drained.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU32, Ordering::SeqCst},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use toml::toml;

use super::{
    Part, Setup,
    board::Step,
    faults::{Blow, Fault},
    garage::{self, Member},
    layout::{ADMIN_PORT, CLIENT_PORT, PEER_PORT},
    link::{LOOK_EVERY, Link},
    record::{self, Record, Sample},
    remote,
};
use crate::{
    clock::{self, Time, seconds},
    cluster::{self, Daemon, Host, Store, tethered},
    run::watch::LIST_OBJECTS_EVERY,
    workload::{Action, Then},
};

/// How often a node that isn't draining is asked whether it is.
const ASK_EVERY: Duration = Duration::from_millis(200);

struct Service<'a> {
    setup: &'a Setup,
    link: &'a Link,
    server: Server,
    /// Its name is the same for a part that is started again, as after a loss of power.
    folder: &'a Path,
    game_version: AtomicU32,
    record: Mutex<&'a mut Record>,
}

enum Server {
    Node(usize, Daemon),
    Etcd(usize, Daemon),
    Garage(usize, Daemon),
    Store(Store),
}

pub(super) fn play(setup: &Setup, link: &Link, record: &mut Record) -> Result<()> {
    let folder =
        cluster::data_root()?.join(format!("decant-lab-{:016x}-{}", setup.fingerprint, link.part));
    fs::create_dir_all(&folder)
        .with_context(|| format!("making {}; set DECANT_LAB_DIR", folder.display()))?;
    let outcome = Service::new(setup, link, &folder, record).and_then(|service| service.serve());
    outcome.and(Ok(fs::remove_dir_all(&folder)?))
}

impl<'a> Service<'a> {
    fn new(
        setup: &'a Setup,
        link: &'a Link,
        folder: &'a Path,
        record: &'a mut Record,
    ) -> Result<Self> {
        let (host, name) =
            (Host::new(setup.options.plan.keep_logs.clone())?, link.part.to_string());
        let block = &setup.population.workload.cluster;
        let server = match link.part {
            Part::Node(number) => Server::Node(number, host.daemon(&name)),
            Part::Directory(number) => Server::Etcd(number, host.daemon(&name)),
            Part::Store(number) if setup.layout.store.len() > 1 => {
                Server::Garage(number, host.daemon(&name))
            }
            _ => {
                let (secret, delay) = (
                    &setup.credentials.admin_token,
                    Duration::from_millis(block.snapshot_delay_ms),
                );
                Server::Store(host.s3_server(folder, setup.layout.store[0], secret, delay)?)
            }
        };
        (record.cores, record.stores_in_memory) = (block.cores(1), cluster::is_memory(folder));
        let game_version = AtomicU32::new(crate::FIRST_VERSION);
        Ok(Self { setup, link, server, folder, game_version, record: Mutex::new(record) })
    }

    /// Returns when the run has ended.
    fn serve(&self) -> Result<()> {
        let workload = &self.setup.population.workload;
        let fail_on = |outcome: Result<()>| outcome.unwrap_or_else(|error| self.link.fail(&error));
        thread::scope(|scope| {
            scope.spawn(|| fail_on(self.start_in_turn().and_then(|()| self.watch())));
            let Ok(gossip) = self.link.wait_for(Step::Playing) else { return };
            let Some(start) = gossip.start else { return };
            let zero = start + seconds(workload.warmup_s);
            let is_due = |fault: &&Fault| {
                fault.victim == self.link.part && zero + seconds(fault.at_s) > clock::now()
            };
            for fault in
                self.setup.faults.iter().filter(is_due).filter(|_| !self.setup.options.is_control)
            {
                scope.spawn(move || fail_on(self.suffer(fault, zero)));
            }
            let samples = self.sample(zero);
            self.record.lock().samples = samples;
            self.link.sleep_until(clock::NEVER);
        });
        Ok(())
    }

    /// A node waits for the store and the directory, or for the event that adds it.
    fn start_in_turn(&self) -> Result<()> {
        let Server::Node(number, _) = self.server else { return self.start() };
        let workload = &self.setup.population.workload;
        let Some(at_s) = workload.added_at_s(number) else {
            return self.link.wait_for(Step::Joining).map_or(Ok(()), |_| self.start());
        };
        let start = self.link.wait_for(Step::Playing).ok().and_then(|gossip| gossip.start);
        let is_due = start
            .is_some_and(|start| self.link.sleep_until(start + seconds(workload.warmup_s + at_s)));
        if is_due && !self.setup.options.is_control { self.start() } else { Ok(()) }
    }

    fn start(&self) -> Result<()> {
        match &self.server {
            Server::Node(number, daemon) => {
                let mut command = tethered(&self.setup.options.plan.program);
                command.envs(crate::game::environment(&self.setup.population.workload));
                command.args(crate::version_arguments(self.game_version.load(SeqCst)));
                command.arg("--config").arg(self.configure(*number)?);
                daemon.start(command)
            }
            Server::Etcd(number, daemon) => daemon.start(cluster::etcd_command(
                number - 1,
                &self.setup.layout.directory,
                &self.data(),
            )),
            Server::Garage(number, daemon) => {
                let member = Member { setup: self.setup, number: *number, folder: self.folder };
                member.start(daemon, self.link.step() == Step::Starting)
            }
            Server::Store(store) => store.restart(),
        }?;
        self.link.post(|post| (post.is_running, post.is_paused) = (true, false));
        Ok(())
    }

    fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    /// Writes a node's configuration. All that it leaves out has its default.
    fn configure(&self, number: usize) -> Result<PathBuf> {
        let Setup { layout, options, population, .. } = self.setup;
        let listen = |port| layout.node_address(number, port).to_string();
        let mut settings = toml! {
            name = (cluster::name(number))
            data_dir = (self.data().display().to_string())
            cores = (population.workload.cluster.cores(1) as i64)
            tls = (options.plan.tls)
            credentials.dir = (layout.credentials.display().to_string())
            zone = (format!("z{}", number % layout.zones.max(1)))
            // The lab starts a drained node only to have it back.
            supervised = false
            peers.listen = (listen(PEER_PORT))
            clients.listen = (listen(CLIENT_PORT))
            admin.listen = (listen(ADMIN_PORT))
            directory.etcd = (cluster::etcd_endpoints(&layout.directory))
        };
        cluster::merge(
            &mut settings,
            cluster::s3_settings(layout.store_of(number), &layout.credentials),
        );
        cluster::merge(&mut settings, options.plan.settings.clone());
        let path = self.folder.join("node.toml");
        fs::write(&path, settings.to_string())?;
        Ok(path)
    }

    /// Fails if the server exits by itself, and switches a node off as soon as it says that it is safe.
    fn watch(&self) -> Result<()> {
        let (Server::Node(_, daemon) | Server::Etcd(_, daemon) | Server::Garage(_, daemon)) =
            &self.server
        else {
            return Ok(());
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let admin = remote::admin_client(self.setup)?;
        while self.link.step() != Step::Ended {
            daemon.check()?;
            if matches!(self.server, Server::Garage(..)) && self.setup.layout.zones > 0 {
                garage::time_out_dead_links(daemon)
                    .context("setting a timeout on Garage's links")?;
            }
            let mut pause = ASK_EVERY;
            if let Server::Node(number, _) = self.server {
                let admin =
                    admin.at(&self.setup.layout.node_address(number, ADMIN_PORT).to_string());
                match runtime.block_on(admin.status()).ok().and_then(|status| status.drain) {
                    Some(drain) if drain.safe => self.switch_off(number, daemon)?,
                    Some(_) => pause = LOOK_EVERY,
                    None => {}
                }
            }
            thread::sleep(pause);
        }
        Ok(())
    }

    fn switch_off(&self, number: usize, node: &Daemon) -> Result<()> {
        self.record.lock().switch_offs.push(clock::now());
        node.kill();
        self.link.post(|post| (post.is_running, post.switch_offs) = (false, post.switch_offs + 1));
        let event = self.link.gossip().drained_for.get(&number).copied();
        match event.map(|event| &self.setup.population.workload.events[event].action) {
            Some(Action::Drain { then: Then::Restart, .. }) => self.start(),
            Some(Action::Drain { then: Then::Upgrade, .. }) => {
                self.game_version.fetch_add(1, SeqCst);
                self.start()
            }
            _ => Ok(fs::remove_dir_all(self.data())?),
        }
    }

    fn suffer(&self, fault: &Fault, zero: Time) -> Result<()> {
        if !self.link.sleep_until(zero + seconds(fault.at_s)) {
            return Ok(());
        }
        let from = clock::now();
        self.strike(fault.blow).with_context(|| format!("the fault at {} s missed", fault.at_s))?;
        let struck = clock::now();
        let ends = fault.for_s.is_some_and(|for_s| self.link.sleep_until(from + seconds(for_s)));
        let outcome = if ends { self.relent(fault.blow) } else { Ok(()) };
        // A killed node's connections break at once. Those of its next run have no excuse.
        let is_instant = matches!(self.server, Server::Node(..)) && fault.blow != Blow::Pause;
        self.record.lock().faults.push((from, if is_instant { struck } else { clock::now() }));
        outcome
    }

    fn strike(&self, blow: Blow) -> Result<()> {
        match (&self.server, blow) {
            (Server::Store(store), Blow::Pause) => store.pause()?,
            (Server::Store(store), _) => store.kill()?,
            (
                Server::Node(_, daemon) | Server::Etcd(_, daemon) | Server::Garage(_, daemon),
                Blow::Pause,
            ) => daemon.pause()?,
            (Server::Node(_, daemon) | Server::Etcd(_, daemon) | Server::Garage(_, daemon), _) => {
                ensure!(daemon.is_running(), "it is not running");
                daemon.kill();
            }
        }
        self.link.post(|post| match blow {
            Blow::Pause => post.is_paused = true,
            _ => (post.is_running, post.kills) = (false, post.kills + 1),
        });
        Ok(())
    }

    fn relent(&self, blow: Blow) -> Result<()> {
        match (&self.server, blow) {
            (Server::Store(store), Blow::Pause) => store.resume()?,
            (
                Server::Node(_, daemon) | Server::Etcd(_, daemon) | Server::Garage(_, daemon),
                Blow::Pause,
            ) => daemon.resume()?,
            (_, Blow::KillAndEmptyDisk) => {
                return fs::remove_dir_all(self.data())
                    .map_err(Into::into)
                    .and_then(|()| self.start());
            }
            (_, Blow::Kill) => return self.start(),
        }
        self.link.post(|post| post.is_paused = false);
        Ok(())
    }

    fn sample(&self, zero: Time) -> Vec<Sample> {
        let (mut taken, mut object_bytes) = (0_usize, 0);
        record::sample(self.link, &self.setup.population.workload, zero, |is_last| {
            let mut now_and_then = |measure: &dyn Fn() -> Option<u64>| {
                if is_last || taken.is_multiple_of(LIST_OBJECTS_EVERY) {
                    object_bytes = measure().unwrap_or(object_bytes);
                }
                taken += 1;
                object_bytes
            };
            match &self.server {
                Server::Node(_, daemon) if daemon.is_running() => {
                    (vec![daemon.usage()], cluster::used_bytes(&self.data()))
                }
                Server::Node(_, daemon) | Server::Etcd(_, daemon) => (vec![daemon.usage()], 0),
                Server::Garage(_, daemon) => {
                    (vec![daemon.usage()], now_and_then(&|| Some(cluster::used_bytes(self.folder))))
                }
                Server::Store(store) => {
                    (vec![store.usage()], now_and_then(&|| store.stored_bytes().ok()))
                }
            }
        })
    }
}
