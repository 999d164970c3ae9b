//! Players whose TLS and WebSocket are other people's code.
//!
//! Each program takes a URL, the authority's certificate, a version of TLS, a token and a name. In
//! every round it sends 20 kB and asks for 20 kB, and fails unless both are counted once and in
//! order. It can't reconnect. It prints `ready` after its first round. When its input ends it plays
//! one more, and prints how often its connection has moved.

use std::{
    io::{BufRead, BufReader, Lines},
    process::{ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use decant_harness::cluster::{Cluster, Process, tethered};

use crate::link::Link;

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/networks/players");

struct Player {
    name: String,
    process: Process,
    output: Lines<BufReader<ChildStdout>>,
}

impl Player {
    fn next_line(&mut self) -> Result<String> {
        Ok(self.output.next().with_context(|| format!("{} has failed", self.name))??)
    }
}

pub(crate) struct Players(Vec<Player>);

impl Players {
    /// Connects two of each program with each version of TLS, over the link.
    pub(crate) fn connect(cluster: &Cluster, link: &Link, url: &str) -> Result<Self> {
        let go = cluster.credentials_dir().with_file_name("go-player").display().to_string();
        build_go_player(&go)?;
        // Debian's own Python is the one that has Debian's packages.
        let openssl = ["/usr/bin/python3".into(), format!("{SOURCES}/player.py")];
        let mut players = Vec::new();
        for (library, program) in [("go", &[go][..]), ("openssl", &openssl)] {
            for (number, version) in ["1.2", "1.2", "1.3", "1.3"].into_iter().enumerate() {
                let name = format!("{library}-{number}");
                let token = cluster.token(&name, &["counter/*", "puppet/*"], false);
                let mut command = tethered("nsenter");
                command.arg(format!("--net={}", link.player.path())).args(program).arg(url);
                command
                    .arg(cluster.credentials_dir().join("ca.pem"))
                    .args([version, &token, &name]);
                command.env("no_proxy", "*").stdin(Stdio::piped()).stdout(Stdio::piped());
                let mut process = cluster.spawn(command)?;
                let output = BufReader::new(process.0.stdout.take().context("no pipe")?).lines();
                players.push(Player { name, process, output });
            }
        }
        players.iter_mut().try_for_each(|player| player.next_line().map(drop))?;
        Ok(Self(players))
    }

    /// Forgets the players with these names.
    pub(crate) fn dismiss(&mut self, names: &[String]) {
        self.0.retain(|player| !names.contains(&player.name));
    }

    /// Checks that every player is unharmed, and has moved this often or more.
    pub(crate) fn finish(mut self, least_moves: usize) -> Result<()> {
        self.0.iter_mut().for_each(|player| player.process.0.stdin = None);
        for mut player in self.0 {
            let moves: usize = player.next_line()?.parse()?;
            ensure!(moves >= least_moves, "{} has moved only {moves} times", player.name);
        }
        Ok(())
    }
}

/// Builds it with Debian's copy of its one library, so that nothing is downloaded.
fn build_go_player(output: &str) -> Result<()> {
    let status = Command::new("go")
        .args(["build", "-o", output, &format!("{SOURCES}/player.go")])
        .envs([("GO111MODULE", "off"), ("GOPATH", "/usr/share/gocode"), ("CGO_ENABLED", "0")])
        .status()
        .context("running go; `make test` installs it")?;
    ensure!(status.success(), "go build: {status}");
    Ok(())
}
