//! The Node programs in `clients/typescript/test/cluster`.

use std::{
    io::{self, BufRead, BufReader, Write},
    process::{Child, ChildStdout, Command, Stdio},
    thread,
};

use anyhow::{Context, Result};
use decant_credentials::Claims;
use decant_harness::cluster::Cluster;
use serde_json::json;

use crate::talk::{Order, Report, Talker};

const PACKAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/typescript");
const BRIEFLY: std::time::Duration = std::time::Duration::from_secs(10);

/// A command that runs one of them, as the subject `name`, in the calling thread's network.
pub(crate) fn command(cluster: &Cluster, doors: &[String], name: &str) -> Command {
    crate::build_clients();
    let settings = json!({
        "name": name,
        "doors": doors,
        "token": cluster.token(name, &["lobby/*", "room/*", "shop/*"], false),
        "briefToken": cluster.credentials().mint(&Claims::new(name, ["lobby/*"], BRIEFLY)),
        "ca": cluster.credentials().ca,
        "certificate": cluster.credentials().door_certificate,
    });
    let mut command = Command::new("node");
    command.arg(format!("dist/test/cluster/{name}.js")).current_dir(PACKAGE);
    command.env("DECANT_TEST_SETTINGS", settings.to_string());
    command
}

/// A talker that takes an order a line, and answers each with a report. It ends with its input.
pub(crate) struct Program {
    child: Child,
    reports: BufReader<ChildStdout>,
    must_end_well: bool,
}

impl Program {
    pub(crate) fn start(cluster: &Cluster, doors: &[String], name: &str) -> Result<Self> {
        Self::spawn(command(cluster, doors, name))
    }

    /// For a program under a sanitizer, which reports leaks as it ends.
    pub(crate) fn spawn_checked(command: Command) -> Result<Self> {
        let mut program = Self::spawn(command)?;
        program.must_end_well = true;
        Ok(program)
    }

    pub(crate) fn spawn(mut command: Command) -> Result<Self> {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        // Node makes a pipe that it inherits non-blocking, which would fail later tests' output.
        let mut errors = child.stderr.take().context("no error output")?;
        thread::spawn(move || io::copy(&mut errors, &mut io::stderr()));
        let reports = BufReader::new(child.stdout.take().context("no output")?);
        let mut program = Self { child, reports, must_end_well: false };
        // It answers only once it has subscribed.
        program.order(Order::Report)?;
        Ok(program)
    }
}

impl Talker for Program {
    fn order(&mut self, order: Order) -> Result<Report> {
        writeln!(self.child.stdin.as_mut().context("no input")?, "{order:?}")?;
        let mut line = String::new();
        self.reports.read_line(&mut line)?;
        // A panic, since waiting longer won't bring the program back.
        assert!(!line.is_empty(), "the program failed; its error is above");
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        drop(self.child.stdin.take());
        let has_ended_well = self.child.wait().is_ok_and(|status| status.success());
        assert!(has_ended_well || !self.must_end_well || thread::panicking(), "its error is above");
    }
}
