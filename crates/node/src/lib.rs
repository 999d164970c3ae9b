//! Decant's driver: it joins the protocol to sockets, a disk and the directory.
//!
//! | thread | what it runs |
//! | --- | --- |
//! | `loop` | The event loop: the protocol, the links to peers, and turns that are known to be cheap. |
//! | the caller's | Gives the loop a new thread if one of those turns is slow after all. |
//! | `quick`, `slow`, `bulk` | The workers: the game's turns, saves and loads. |
//! | `clients` | Clients' sockets, with their TLS, frames and tokens. |
//! | `services` | The directory, signals and the watchdog. |
//! | `admin` | The admin API. |
//! | the store's | Writes, syncs and reads of the log. |
//! | `objects` | Requests to the object store. |
//! | `effects` | The game's outside work, once it has any. |
//! | `logs` | Writes to standard error. |
//!
//! The others reach the loop through its inbox, and the loop never waits for them.

mod admission;
mod allocations;
#[cfg(all(feature = "jemalloc", target_os = "linux"))]
mod allocator;
#[cfg(not(all(feature = "jemalloc", target_os = "linux")))]
mod allocator {
    pub(crate) fn set_thread_cache(_: bool) {}
    pub(crate) fn cache_blocks_upto(_: usize) {}
    pub(crate) fn purge_in_the_background() {}
    pub(crate) fn purge_now() {}
}
mod backups;
mod checkup;
mod client_types;
mod clients;
mod clock;
mod config;
mod cordon;
mod credentials;
mod development;
mod effects;
mod error;
mod event_loop;
mod features;
mod files;
mod findings;
mod forwarder;
mod health;
mod host_threads;
mod http;
#[cfg(linux)]
mod huge_pages;
mod inbox;
mod listing;
mod logging;
mod observer;
mod peers;
mod process;
mod resident;
mod services;
mod shutdown;
mod sleeper;
#[cfg(linux)]
mod slices;
mod stalls;
mod start;
mod syncs;
mod takeover;
mod tuning;
mod workers;

use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};

use admission::schema;
#[doc(hidden)]
pub use allocations::Allocations;
use clap::{ArgGroup, Parser};
use config::Mode;
pub use config::{Config, ConfigError, ForwarderConfig};
use decant_schema::clients::Interface;
pub use development::is_development;
pub use effects::EffectRunner;
pub use error::Error;
pub use forwarder::forward;
pub use logging::{current_trace, unless_unread};
pub use start::App;
use start::{Started, in_process};

/// Runs one node of this game's cluster. SIGTERM drains it, and then ends it.
#[derive(Parser)]
#[command(group = ArgGroup::new("mode").required(true))]
struct Arguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE", group = "mode")]
    config: Option<PathBuf>,
    /// Keep an operator's drain through a restart, even if the file says `supervised = false`
    #[arg(long, conflicts_with = "dev")]
    supervised: bool,
    // It needs no etcd, store or keys, which is a gain that wasn't measured. It is off by default
    // because one lost disk loses all, and there is no TLS. Use it only while writing a game. See
    // `journal/laptops.md`.
    /// Run alone on this machine, with keys of its own and one replica of the log
    #[arg(long, group = "mode")]
    dev: bool,
    /// The port for clients in development mode; 0 picks a free one
    #[arg(long, default_value_t = 7443, conflicts_with = "config")]
    port: u16,
    /// Keep the keys and the actors of development mode in this folder, for the next run
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    data: Option<PathBuf>,
    /// Print the shapes of this build's states and messages, and exit
    #[arg(long, group = "mode")]
    shapes: bool,
    /// Say whether a cluster would admit this build, and exit. The file has what `decant shapes` printed, or
    /// the `--shapes` of the last release
    #[arg(long, value_name = "FILE", group = "mode")]
    check_shapes: Option<PathBuf>,
    /// Write the types for this game's clients into these files, which end in .ts, .cs or .hpp, and exit
    #[arg(long, value_name = "FILE", num_args = 1.., group = "mode")]
    write_types: Vec<PathBuf>,
    /// Also write the messages that only backends may send
    #[arg(long, conflicts_with_all = ["config", "dev", "shapes", "check_shapes"])]
    for_backend: bool,
}

/// Runs a node as the command line says. The exit code is 2 if the configuration is at fault.
///
/// `interface` gives what the game's clients see of it, or with `true` what its backends see.
pub fn main(app: App, interface: impl FnOnce(bool) -> Interface) -> ExitCode {
    let arguments = Arguments::parse();
    let result = match (arguments.config, arguments.check_shapes) {
        _ if !arguments.write_types.is_empty() => {
            let interface = interface(arguments.for_backend);
            let write = |file: &PathBuf| client_types::write(file, &interface);
            arguments.write_types.iter().try_for_each(write).map_err(Error::from)
        }
        _ if arguments.shapes => {
            writeln!(io::stdout(), "{}", schema::print(&app.schema, app.version))
                .map_err(Error::from)
        }
        (_, Some(file)) => schema::check(&file, &app.schema, app.version)
            .map(|()| println!("A cluster with these shapes would admit this build."))
            .map_err(Error::from),
        (Some(path), _) => Config::load(&path).map_err(Error::from).and_then(|mut config| {
            config.supervised |= arguments.supervised;
            run(config, app)
        }),
        _ => development::run(arguments.port, arguments.data, app),
    };
    let Err(error) = result else { return ExitCode::SUCCESS };
    logging::say_last(format!("error: {error}"));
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
