//! `decant-lab`: runs workloads. The same binary is also the nodes and the generators of a run.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::{Args, Parser};
use decant_harness::cluster::{self, DirectoryKind, NetworkKind, Plan, StoreKind};
use decant_lab::{
    distributed::{self, Layout, OutsideFault, Part, Setup},
    figures,
    floor::{self, Comparison},
    push,
    report::{Report, WindowReport},
    run::{self, Options},
    soak,
    workload::Workload,
};
use serde::Serialize;

/// Runs real Decant clusters on this machine or across many, loads them, breaks them and checks them.
///
/// Exits with 0 if the run passed, 1 if it failed, and 2 if it couldn't be carried out.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a workload file.
    Run {
        /// See workloads/README.md.
        file: PathBuf,
        #[command(flatten)]
        control: Control,
        #[command(flatten)]
        common: Common,
        #[command(flatten)]
        local: Local,
    },
    /// Plays one part of a run across machines. Start every part with the same files and flags.
    Part {
        /// director, or a numbered part such as store1, etcd1, n1 or load1.
        part: Part,
        /// The workload.
        file: PathBuf,
        /// Says which part has which address. See testing/lab/README.md.
        #[arg(long, value_name = "MACHINES.toml")]
        machines: PathBuf,
        /// When the warm-up starts at the earliest, in seconds since 1970.
        #[arg(long, value_name = "TIME")]
        start_at: u64,
        /// Where this part writes its record. The director gathers all records in its own.
        #[arg(long, value_name = "FOLDER")]
        records: PathBuf,
        #[command(flatten)]
        control: Control,
        #[command(flatten)]
        common: Common,
    },
    /// Makes the keys for a run across machines, in the folder that the machines' file names.
    Credentials {
        /// The machines' file.
        machines: PathBuf,
    },
    /// Checks the records of a run across machines again, and makes its report.
    Merge {
        /// The folder with the records of all parts.
        records: PathBuf,
        /// A fault that the lab didn't inflict, with its times in seconds since 1970. It excuses
        /// that part's broken connections, and its missing record. A zone, such as z1, stands for all its parts.
        #[arg(long, value_name = "PART@FROM..UNTIL")]
        fault: Vec<OutsideFault>,
        #[command(flatten)]
        output: Output,
    },
    /// Times the barest servers that make each message durable and replicated, then the workload
    /// without its events, and compares.
    Floor {
        /// The workload whose nodes, streams and rates are used.
        file: PathBuf,
        /// How long the bare servers are timed.
        #[arg(long, default_value_t = 10)]
        seconds: u64,
        #[command(flatten)]
        common: Common,
        #[command(flatten)]
        local: Local,
    },
    /// Runs random faults and drains for a long time, and checks that memory and disk use level
    /// off.
    Soak {
        /// How long.
        #[arg(long, default_value_t = 60.0)]
        minutes: f64,
        /// Prints the workload that the seed gives, and runs nothing.
        #[arg(long)]
        print: bool,
        #[command(flatten)]
        common: Common,
        #[command(flatten)]
        local: Local,
    },
    /// Loads a cluster that runs elsewhere, checks every answer, and prints the result as JSON.
    Push(push::Options),
    /// Runs the timed workloads, or writes their results into the page of benchmarks.
    Figures(figures::Options),
}

#[derive(Args)]
struct Output {
    /// Writes the report there, and as a page beside it, with .html for its extension.
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
}

#[derive(Args)]
struct Control {
    /// Runs the control: nothing happens, but the same windows and players are timed.
    #[arg(long)]
    no_events: bool,
    /// Has the control take its windows from this report. Otherwise its drains take no time.
    #[arg(long, value_name = "REPORT.json", requires = "no_events")]
    windows_of: Option<PathBuf>,
}

#[derive(Args)]
struct Common {
    #[command(flatten)]
    output: Output,
    /// Replaces the workload's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Keeps the logs of the nodes and the directory in this folder.
    #[arg(long, value_name = "FOLDER")]
    logs: Option<PathBuf>,
    /// Adds a key to every node's configuration, such as protocol.lease_ms=900.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Changes a key of the workload, such as cluster.nodes=3 or events.0.share=0.2.
    #[arg(long, value_name = "KEY=VALUE")]
    change: Vec<String>,
    /// Adds an event to the workload, such as 'at_s=20,do="kill"'.
    #[arg(long, value_name = "KEYS")]
    event: Vec<String>,
    /// The silence after which a client that waits for nothing pings. By default the library's,
    /// but at least 30 s beyond 100,000 streams on one machine.
    #[arg(long, value_name = "MS")]
    idle_ping_ms: Option<u64>,
}

/// What only a run on one machine can choose.
#[derive(Args)]
struct Local {
    /// Gives each node's event loop, its other threads and each generator a core, as far as they
    /// go.
    #[arg(long)]
    pin: bool,
    /// Gives the object store and etcd cores of their own, so that no node's thread waits behind them.
    #[arg(long, conflicts_with = "pin")]
    apart: bool,
    /// What joins the nodes, if not what the workload says, or else best.
    #[arg(long, value_enum)]
    network: Option<NetworkKind>,
    /// The cores that each process gets in the first squeeze, the second and so on, in place of its
    /// share.
    #[arg(long, value_name = "CORES", value_delimiter = ',')]
    quota: Vec<f64>,
    /// Starts the nodes as this `decant-lab` of the release before. An `upgrade` replaces it by this one.
    #[arg(long, value_name = "PROGRAM")]
    previous: Option<PathBuf>,
    /// Which directory they use.
    #[arg(long, value_enum, default_value = "etcd")]
    directory: DirectoryKind,
    /// Which object store they use.
    #[arg(long, value_enum, default_value = "s3")]
    snapshots: StoreKind,
}

fn main() -> ExitCode {
    if let Some(code) = decant_lab::play_part(decant::Game::new) {
        return code;
    }
    match carry_out(Command::parse()) {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether the run passed.
fn carry_out(command: Command) -> Result<bool> {
    match command {
        Command::Run { file, control, common, local } => {
            let options = control.apply(local.apply(common.options()?))?;
            common.output.publish(&run::run(common.load(&file)?, &options)?, &title(&file))
        }
        Command::Part { part, file, machines, start_at, records, control, common } => {
            let options = control.apply(common.options()?)?;
            let setup =
                Setup::new(common.load(&file)?, Layout::load(&machines)?, start_at, options)?;
            let report = setup.play(part, &records)?;
            report.map_or(Ok(true), |report| common.output.publish(&report, &title(&file)))
        }
        Command::Credentials { machines } => {
            println!(
                "Copy {} to every machine.",
                Layout::load(&machines)?.write_credentials()?.display()
            );
            Ok(true)
        }
        Command::Merge { records, fault, output } => {
            output.publish(&distributed::merge(&records, &fault)?, &title(&records))
        }
        Command::Floor { file, seconds, common, local } => {
            compare(&file, Duration::from_secs(seconds), &common, &local)
        }
        Command::Soak { minutes, print, common, local } => soak(minutes, print, &common, &local),
        Command::Figures(options) => figures::carry_out(&options),
        Command::Push(options) => {
            let outcome = push::run(&options)?;
            println!("{}", serde_json::to_string_pretty(&outcome)?);
            Ok(outcome.errors == 0)
        }
    }
}

fn soak(minutes: f64, print: bool, common: &Common, local: &Local) -> Result<bool> {
    let text = soak::workload(common.seed.unwrap_or(1), minutes * 60.0);
    if print {
        println!("{text}");
        return Ok(true);
    }
    common
        .output
        .publish(&soak::run(Workload::parse(&text)?, local.apply(common.options()?))?, "soak")
}

fn read_windows(report: &Path) -> Result<Vec<WindowReport>> {
    let mut report: serde_json::Value = serde_json::from_slice(&fs::read(report)?)?;
    let windows = report.pointer_mut("/drains/windows").context("it has no drains.windows")?;
    Ok(serde_json::from_value(windows.take())?)
}

fn title(file: &Path) -> String {
    file.file_name().unwrap_or_default().to_string_lossy().into()
}

fn compare(file: &Path, span: Duration, common: &Common, local: &Local) -> Result<bool> {
    let options = Options { is_control: true, ..local.apply(common.options()?) };
    let floor = floor::measure(common.load(file)?, &options.plan, span)?;
    let comparison = Comparison { floor, run: run::run(common.load(file)?, &options)? };
    println!("{comparison}");
    common.output.write(&comparison, &comparison.run, &title(file))?;
    Ok(comparison.run.passed)
}

impl Common {
    fn load(&self, file: &Path) -> Result<Workload> {
        let workload = Workload::load(file)?.changed(&self.change, &self.event)?;
        let seed = self.seed.unwrap_or(workload.seed);
        Ok(workload.with_seed(seed))
    }

    fn options(&self) -> Result<Options> {
        let keep_logs = self.logs.clone();
        let mut plan = Plan { keep_logs, directory_syncs: true, ..Plan::of_this_program() };
        self.set.iter().try_for_each(|setting| cluster::set(&mut plan.settings, setting))?;
        Ok(Options {
            idle_ping: self.idle_ping_ms.map(Duration::from_millis),
            ..Options::new(plan)
        })
    }
}

impl Local {
    fn apply(&self, options: Options) -> Options {
        let &Self { pin, apart, network, ref quota, ref previous, directory, snapshots: store } =
            self;
        let plan = Plan { pin, apart, directory, store, ..options.plan };
        let plan = Plan { network: network.unwrap_or(plan.network), ..plan };
        Options { plan, network, quotas: quota.clone(), previous: previous.clone(), ..options }
    }
}

impl Control {
    fn apply(&self, mut options: Options) -> Result<Options> {
        options.is_control = self.no_events;
        if let Some(path) = &self.windows_of {
            options.windows = read_windows(path).with_context(|| {
                format!("reading {}; --windows-of takes what `run --report` wrote", path.display())
            })?;
        }
        Ok(options)
    }
}

impl Output {
    fn publish(&self, report: &Report, title: &str) -> Result<bool> {
        println!("{report}");
        self.write(report, report, title)?;
        Ok(report.passed)
    }

    /// Does what `--report` asks for.
    fn write(&self, json: &impl Serialize, page: &Report, title: &str) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let write = || {
            fs::create_dir_all(path.parent().unwrap_or(path))?;
            fs::write(path, serde_json::to_vec_pretty(json)?)?;
            // A report that goes to a device or a pipe has no "beside".
            let has_room =
                path.is_file() && !path.is_symlink() && path.extension() != Some("html".as_ref());
            if has_room { fs::write(path.with_extension("html"), page.html(title)) } else { Ok(()) }
        };
        write().with_context(|| format!("writing {}", path.display()))
    }
}
