//! Programs that mirror a skirmish with generated types, in TypeScript, C# and C++.
//!
//! Each fails at a wrong checksum, which it works out from the reported changes. It answers each line of its
//! input with its mirror, as MessagePack in hex.

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use decant_e2e::skirmish::{self, Sight};
use decant_harness::cluster::Cluster;
use tempfile::TempDir;

use crate::{ROOT, cpp::Project, views::Watcher};

/// A folder with the first two programs, and the project of the third.
pub(crate) struct Watchers(TempDir, Project);

impl Watchers {
    pub(crate) fn build() -> Result<Self> {
        crate::build_clients();
        let folder = tempfile::tempdir()?;
        let interface = skirmish::game("skirmish-1").context("no such game")?.interface(false);
        fs::write(folder.path().join("game.mts"), interface.typescript())?;
        fs::write(folder.path().join("Game.cs"), interface.csharp("Game"))?;
        let build = format!("{ROOT}/testing/e2e/tests/clients/watchers/build");
        let built = Command::new(build).arg(ROOT).current_dir(&folder).output()?;
        ensure!(built.status.success(), "{built:?}");
        Ok(Self(folder, Project::build(&["watcher"])?))
    }

    /// The player's name begins with `ts`, `cs` or `cpp`.
    pub(crate) fn start(&self, cluster: &Cluster, name: &str, kind: &str) -> Result<Program> {
        let (runtime, file) =
            if name.starts_with("ts") { ("node", "watcher.mjs") } else { ("mono", "Watcher.exe") };
        let (token, keys) =
            (cluster.token(name, &[&format!("{kind}/*")], false), cluster.credentials());
        let mut command = Command::new(runtime);
        command.args([
            file,
            kind,
            &cluster.doors().join(" "),
            &token,
            &keys.ca,
            &keys.door_certificate,
        ]);
        if name.starts_with("cpp") {
            command = self.1.command("watcher", cluster, &token);
            command.arg(kind);
        }
        command.current_dir(&self.0).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.stderr(Stdio::piped()).spawn()?;
        // Node makes a pipe that it inherits non-blocking, which would fail later tests' output.
        let mut errors = child.stderr.take().context("no error output")?;
        std::thread::spawn(move || io::copy(&mut errors, &mut io::stderr()));
        let mirrors = BufReader::new(child.stdout.take().context("no output")?);
        Ok(Program { child, mirrors })
    }
}

pub(crate) struct Program {
    child: Child,
    mirrors: BufReader<ChildStdout>,
}

impl Watcher for Program {
    fn mirror(&mut self) -> Result<Sight> {
        let mut hex = String::new();
        let asked = writeln!(self.child.stdin.as_mut().context("no input")?);
        // A panic, since waiting longer won't bring the program back.
        assert!(
            asked.is_ok() && self.mirrors.read_line(&mut hex)? > 0,
            "the program failed; its error is above"
        );
        let bytes =
            (0..hex.trim().len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16));
        Ok(decant_wire::typed::decode_from_client(&bytes.collect::<Result<Vec<_>, _>>()?).unwrap())
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        drop(self.child.kill());
        drop(self.child.wait());
    }
}
