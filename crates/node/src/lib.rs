//! Decant's driver: it joins the protocol to sockets, a disk and the directory.
//!
//! | thread | what it runs |
//! | --- | --- |
//! | `loop` | The event loop: the protocol, the links to peers, and turns that are known to be cheap. |
//! | the caller's | Gives the loop a new thread if one of those turns is slow after all. |
//! | `quick`, `slow`, `bulk` | The workers: the game's turns, saves and loads. |
//! | `clients` | Clients' sockets, with their TLS, frames and tokens. |
//! | `services` | The directory, the admin API, signals and the watchdog. |
//! | the store's | Writes, syncs and reads of the log. |
//! | `objects` | Requests to the object store. |
//! | `effects` | The game's outside work, once it has any. |
//! | `logs` | Writes to standard error. |
//!
//! The others reach the loop through its inbox, and the loop never waits for them.

mod admission;
#[cfg(all(feature = "jemalloc", target_os = "linux"))]
mod allocator;
#[cfg(not(all(feature = "jemalloc", target_os = "linux")))]
mod allocator {
    pub(crate) fn set_thread_cache(_: bool) {}
}
mod backups;
mod checkup;
mod clients;
mod clock;
mod config;
mod credentials;
mod development;
mod effects;
mod event_loop;
mod files;
mod health;
mod inbox;
mod logging;
mod peers;
mod process;
mod relay;
mod services;
mod shutdown;
mod sleeper;
mod stalls;
mod start;
mod tuning;
mod workers;

use std::{panic, path::PathBuf, process::ExitCode, sync::Arc, thread};

use clap::{ArgGroup, Parser};
pub use config::{Config, ConfigError};
use decant_core::api::game::Game;
pub use effects::EffectRunner;
use start::Started;

use crate::tuning::workers::STACK_BYTES;

/// What a node runs.
pub struct App {
    /// The actors.
    pub game: Arc<dyn Game + Send + Sync>,
    /// Only the same version replays a turn.
    pub version: u32,
    /// The shapes of its states and messages.
    pub schema: decant_schema::Schema,
    /// The outside work.
    pub effects: Arc<dyn EffectRunner>,
}

/// Why a node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A key is wrong, or what it names can't be used.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The directory's settings or files can't be used. One that is merely down is waited for.
    #[error("directory: {0}")]
    Directory(#[from] decant_directory::Error),
    /// The object store doesn't answer, and this node has never read the cluster's marker there.
    #[error("can't use the object store {0}; check [snapshots], and that the store is up")]
    Snapshots(String),
    /// Development mode can't make its keys.
    #[error(transparent)]
    Credentials(#[from] decant_credentials::CredentialsError),
    /// A cluster's node needs code that this build doesn't have.
    #[error(
        "this program runs only with --dev; for a cluster, build it for Linux with the feature \
         `linux` of decant, which is on by default"
    )]
    DevelopmentOnly,
    /// The system refused a thread, a file or a timer.
    #[error(transparent)]
    System(#[from] std::io::Error),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mode {
    Cluster,
    Development,
}

/// Runs one node of this game's cluster. SIGTERM drains it, and then ends it.
#[derive(Parser)]
#[command(group = ArgGroup::new("mode").required(true))]
struct Arguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE", group = "mode")]
    config: Option<PathBuf>,
    /// Run alone on this machine, with keys of its own and one replica of the log
    #[arg(long, group = "mode")]
    dev: bool,
    /// The port for clients in development mode; 0 picks a free one
    #[arg(long, default_value_t = 7443, conflicts_with = "config")]
    port: u16,
    /// Keep the keys and the actors of development mode in this folder, for the next run
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    data: Option<PathBuf>,
}

/// Runs a node as the command line says. The exit code is 2 if the configuration is at fault.
pub fn main(app: App) -> ExitCode {
    let arguments = Arguments::parse();
    let result = match arguments.config {
        Some(path) => Config::load(&path).map_err(Error::from).and_then(|config| run(config, app)),
        None => development::run(arguments.port, arguments.data, app),
    };
    let Err(error) = result else { return ExitCode::SUCCESS };
    eprintln!("error: {error}");
    ExitCode::from(if matches!(error, Error::Config(_)) { 2 } else { 1 })
}

/// Runs a node, until SIGTERM has come and the node has drained.
///
/// The node takes the process over: it handles signals, makes new files private to their user, and
/// if the cluster gives it up it executes the program anew, with the same arguments.
pub fn run(config: Config, app: App) -> Result<(), Error> {
    if !cfg!(linux) {
        return Err(Error::DevelopmentOnly);
    }
    process::keep_files_private();
    in_process(&config, || Started::new(&config, Mode::Cluster, app)?.run())
}

/// Sets up what the whole process shares.
fn in_process(
    config: &Config,
    run: impl FnOnce() -> Result<(), Error> + Send,
) -> Result<(), Error> {
    let _logs = logging::start(&config.log);
    workers::quieten_panics_in_turns();
    outside_tokio(run)
}

/// A thread that is inside a Tokio runtime, as under `#[tokio::main]`, may not wait for the node's
/// own runtimes. The node then gets a new thread, and this one waits for that.
fn outside_tokio(run: impl FnOnce() -> Result<(), Error> + Send) -> Result<(), Error> {
    if tokio::runtime::Handle::try_current().is_err() {
        return run();
    }
    thread::scope(|scope| {
        let node = thread::Builder::new().name("node".into()).stack_size(STACK_BYTES);
        node.spawn_scoped(scope, run)?.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
    })
}
