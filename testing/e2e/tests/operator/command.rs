//! Runs the `decant` binary.

use std::{
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use decant_harness::cluster::{Cluster, tethered};
use serde_json::Value;

pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

/// A command line, cut at its spaces, with the way to the cluster's first node in its environment.
pub(crate) fn decant(cluster: &Cluster, line: &str) -> Command {
    decant_of(env!("CARGO_BIN_EXE_decant-under-test").as_ref(), cluster, line)
}

/// The same with the command of another build.
pub(crate) fn decant_of(program: &Path, cluster: &Cluster, line: &str) -> Command {
    let mut command = tethered(program);
    command.args(line.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.env("DECANT_ADMIN", cluster.admin_address("n1").to_string());
    command.env("DECANT_CREDENTIALS", cluster.credentials_dir());
    command.env("DECANT_NO_TLS", (!cluster.plan().tls).to_string());
    command
}

pub(crate) trait Exits {
    /// Fails unless it exits with `code`. Returns its standard output, and then its standard error.
    fn exits_with(self, code: i32) -> Result<String>;

    /// The same for a command with `--json`, whose standard output must be one value.
    fn json(self, code: i32) -> Result<Value>
    where
        Self: Sized,
    {
        let text = self.exits_with(code)?;
        serde_json::from_str(text.split_once('\0').unwrap_or_default().0).context(text)
    }
}

impl Exits for Child {
    fn exits_with(self, code: i32) -> Result<String> {
        let output = self.wait_with_output()?;
        let text = String::from_utf8([output.stdout, output.stderr].join(&0))?;
        ensure!(output.status.code() == Some(code), "{}, not {code}: {text}", output.status);
        Ok(text)
    }
}

impl Exits for &mut Command {
    fn exits_with(self, code: i32) -> Result<String> {
        self.spawn()?.exits_with(code).with_context(|| format!("{:?}", self.get_args()))
    }
}

pub(crate) fn has(text: &str, words: &str) -> Result<()> {
    ensure!(text.contains(words), "{words:?} is not in: {text}");
    Ok(())
}
