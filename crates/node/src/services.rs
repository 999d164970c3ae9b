//! The second thread: the directory, signals and the watchdog. They all go on while the loop is busy
//! or stuck. So does the admin API, which has a thread of its own because strangers can reach it.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use decant_admin::{Checkup, Client, ClientError, Metrics, NodeHandle, Reloader};
use decant_core::api::backup::Manifest;
use decant_core::api::{
    directory::{DirectoryEvent, Outcome},
    operator::{Command, Refusal, Reply},
};
use decant_directory::{Backend, Directory, embedded};
use decant_object_store::Objects;
use tokio::{
    runtime::{Builder, Handle},
    sync::{mpsc, oneshot, watch},
};

use crate::{
    admission::{Admission, Gate, SnapshotStore},
    backups::Backups,
    checkup::Examiner,
    config::{Config, ConfigError, Mode, Secrets},
    cordon::KeptCordon,
    error::Error,
    files::FileBudget,
    findings::Findings,
    health::Health,
    inbox::{Inbox, Input},
    logging, process,
    shutdown::{self, Signals},
    workers::{
        self, Gluttons, Roster,
        watchdog::{self, Report, Watchdog},
    },
};

/// Dropping this ends the threads.
pub(crate) struct Services {
    pub(crate) directory: Directory,
    pub(crate) objects: Objects,
    pub(crate) backups: Backups,
    pub(crate) metrics: Metrics,
    pub(crate) admin_address: SocketAddr,
    pub(crate) admin: Reloader,
    pub(crate) findings: Findings,
    /// The credentials that are in use.
    pub(crate) secrets: watch::Sender<Secrets>,
    pub(crate) roster: Roster,
    pub(crate) leave: Leave,
    pub(crate) runtime: Handle,
    _stop: [oneshot::Sender<()>; 2],
}

/// Whether the process has been told to end.
#[derive(Clone, Default)]
pub(crate) struct Leave(Arc<AtomicBool>);

impl Leave {
    /// A node that was told to end doesn't come back.
    pub(crate) fn or_restart(&self, reason: &str) -> ! {
        if self.0.load(Ordering::Relaxed) {
            abandon(reason)
        }
        // The loop may learn that the node was given up while the watchdog still writes of an abort.
        workers::cancel_alarm();
        workers::claim_thread();
        process::restart(reason)
    }
}

fn abandon(reason: &str) -> ! {
    tracing::error!("exiting before the drain is done, because {reason}");
    logging::finish();
    workers::claim_thread();
    std::process::exit(1)
}

impl Services {
    pub(crate) fn start(
        config: &Config,
        mode: Mode,
        secrets: &Secrets,
        files: FileBudget,
        inbox: &Inbox,
        health: &Health,
        kept_cordon: Option<KeptCordon>,
    ) -> Result<(Self, Admission), Error> {
        workers::claim_thread();
        let (runtime, stop) = spawn_runtime("services")?;
        let (admin_runtime, stop_admin) = spawn_runtime("admin")?;
        runtime.block_on(async {
            let roster = Roster::default();
            let (metrics, report) = (Metrics::default(), Report::default());
            let store = SnapshotStore::open(config, inbox.clone(), metrics.clone()).await?;
            let (objects, gate) = (store.objects.clone(), Gate::closed(inbox.clone()));
            let (directory, outcomes) = start_directory(config, mode, gate.clone()).await?;
            let (findings, in_use) = (Findings::default(), watch::Sender::new(secrets.clone()));
            let backups = Backups::new(config, objects.clone(), inbox.clone());
            let handle = Admin {
                backups: backups.clone(),
                findings: findings.clone(),
                inbox: inbox.clone(),
                report: report.clone(),
                health: health.clone(),
                kept_cordon,
                examiner: Examiner::new(config, in_use.subscribe(), files, objects.clone()),
                directory: directory.clone(),
            };
            let (admin_address, admin) =
                start_admin(&admin_runtime, config, secrets, files, handle, metrics.clone())
                    .await?;
            let ca = secrets.admin_tls().map(|it| it.ca);
            let admins = Client::new("", secrets.admin_token()?, ca.as_deref())
                .map_err(|why| ConfigError::key("credentials.ca", why))?;
            let admission = Admission {
                gate,
                admins,
                directory: directory.clone(),
                store,
                backups: backups.clone(),
                health: health.clone(),
                data_dir: config.data_dir.clone(),
                mode,
                allows_rollback: config.allow_rollback,
            };

            let leave = Leave::default();
            let watchdog = Watchdog {
                roster: roster.clone(),
                inbox: inbox.clone(),
                limit: Duration::from_millis(config.limits.stuck_turn_ms),
                report,
                directory: directory.clone(),
                outcomes,
                gluttons: Gluttons::new(&config.data_dir),
            };
            let after_watchdog = leave.clone();
            tokio::spawn(async move { after_watchdog.or_restart(&watchdog.run().await) });
            // A node of `--dev` ends with its terminal.
            if mode == Mode::Cluster {
                crate::shutdown::outlast_hangups()?;
            }
            let (signals, health) = (Signals::new()?, health.clone());
            let stop_within = Duration::from_millis(config.stop_within_ms.get());
            tokio::spawn(obey_signals(
                signals,
                (mode, stop_within),
                inbox.clone(),
                health,
                leave.clone(),
            ));
            let runtime = Handle::current();
            let services = Self {
                directory,
                objects,
                backups,
                metrics,
                admin_address,
                admin,
                findings,
                secrets: in_use,
                roster,
                leave,
                runtime,
                _stop: [stop, stop_admin],
            };
            Ok((services, admission))
        })
    }
}

/// A runtime on a thread of its own, which ends when the sender is dropped.
pub(crate) fn spawn_runtime(name: &str) -> io::Result<(Handle, oneshot::Sender<()>)> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
    thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(stopped))?;
    Ok((handle, stop))
}

/// Also returns the outcomes of the watchdog's transactions, which can't go through the loop.
async fn start_directory(
    config: &Config,
    mode: Mode,
    gate: Gate,
) -> Result<(Directory, mpsc::UnboundedReceiver<Outcome>), Error> {
    let backend = match config.directory.embedded {
        Some(address) if mode == Mode::Development => {
            let folder = config.data_dir.with_file_name("directory");
            let server = embedded::Server::bind(address, &folder).await?;
            let address = server.address();
            tokio::spawn(server.run());
            Backend::Embedded(address)
        }
        Some(address) => Backend::Embedded(address),
        None => Backend::Etcd(config.etcd().expect("the configuration names one directory")),
    };
    let options = decant_directory::Options {
        backend,
        data_folder: Some(config.data_dir.clone()),
        may_found: true,
    };
    let (for_watchdog, outcomes) = mpsc::unbounded_channel();
    let directory = Directory::start(options, move |event| match event {
        DirectoryEvent::Outcome(watchdog::TXN, outcome) => drop(for_watchdog.send(outcome)),
        event => gate.pass(event),
    })?;
    Ok((directory, outcomes))
}

async fn start_admin(
    runtime: &Handle,
    config: &Config,
    secrets: &Secrets,
    files: FileBudget,
    handle: Admin,
    metrics: Metrics,
) -> Result<(SocketAddr, Reloader), ConfigError> {
    let options = decant_admin::Options {
        listen: config.admin.listen,
        token: secrets.admin_token()?,
        tls: secrets.admin_tls(),
        most_connections: files.admin_connections,
    };
    let server = runtime.spawn(decant_admin::Server::bind(options, handle, metrics)).await;
    let server = server.expect("binding doesn't panic");
    let server = server.map_err(|why| ConfigError::key("admin.listen", why))?;
    let running = (server.address(), server.reloader());
    runtime.spawn(server.run());
    Ok(running)
}

async fn obey_signals(
    mut signals: Signals,
    (mode, within): (Mode, Duration),
    inbox: Inbox,
    health: Health,
    leave: Leave,
) {
    signals.next().await;
    leave.0.store(true, Ordering::Relaxed);
    let in_good_order = async {
        // A development node has nobody to drain to.
        if mode == Mode::Cluster {
            tracing::info!("told to stop; draining first");
            shutdown::drain(&inbox, &health, within).await;
        } else if shutdown::save_all(&inbox, within).await.is_err() {
            abandon(shutdown::NOT_SAVED);
        }
        inbox.post(Input::Exit);
        std::future::pending().await
    };
    tokio::select! {
            () = in_good_order => {}
            () = signals.next() => {}
    }
    shutdown::save_all_and_linger(&inbox).await;
    abandon("a second signal came")
}

/// The node, as the admin API sees it.
struct Admin {
    backups: Backups,
    findings: Findings,
    inbox: Inbox,
    report: Report,
    health: Health,
    kept_cordon: Option<KeptCordon>,
    examiner: Examiner,
    directory: Directory,
}

impl NodeHandle for Admin {
    fn submit(&self, command: Command) -> oneshot::Receiver<Result<Reply, Refusal>> {
        match &self.kept_cordon {
            Some(kept) => kept.submit(&self.inbox, command),
            None => self.inbox.ask(command),
        }
    }

    fn stuck(&self) -> Option<String> {
        self.report.get()
    }

    fn problems(&self) -> Vec<String> {
        [self.health.problems(), self.findings.problems()].concat()
    }

    fn lacks_keys(&self) -> bool {
        self.findings.lacks_keys()
    }

    fn checkup(&self) -> Pin<Box<dyn Future<Output = Checkup> + Send>> {
        Box::pin(self.examiner.clone().run())
    }

    fn close_backup(
        &self,
        url: String,
        manifest: Option<Manifest>,
    ) -> Pin<Box<dyn Future<Output = Result<(), ClientError>> + Send>> {
        Box::pin(self.backups.clone().close(url, manifest, self.directory.clone()))
    }

    fn directory(&self) -> Option<Directory> {
        Some(self.directory.clone())
    }

    fn warnings(&self) -> Vec<String> {
        self.findings.warnings().into_iter().chain(self.examiner.store_warning()).collect()
    }
}
