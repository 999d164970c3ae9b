//! A player in Chromium, on a plain WebSocket.
//!
//! Its page adds to a counter again and again, and can't reconnect. After each right answer it logs
//! the time, and how often its connection has moved. Whatever else it logs is a failure.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
    sync::mpsc,
    thread,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use decant_harness::{
    PATIENCE,
    cluster::{Cluster, Process, tethered},
};

use crate::link::Link;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/networks/players/player.html");

pub(crate) struct Browser {
    lines: mpsc::Receiver<String>,
    _process: Process,
}

impl Browser {
    pub(crate) fn connect(cluster: &Cluster, link: &Link, url: &str) -> Result<Self> {
        let profile = cluster.credentials_dir().with_file_name("chromium");
        let mut command = tethered("nsenter");
        command
            .arg(format!("--net={}", link.player.path()))
            .args(["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server"])
            .args(["--disable-background-networking", "--ignore-certificate-errors"])
            .args(["--enable-logging=stderr", "--remote-debugging-port=0"])
            .arg(format!("--user-data-dir={}", profile.display()))
            .arg(format!("file://{PAGE}#{url},{}", cluster.token("browser", &["counter/*"], false)))
            .env("TMPDIR", profile.with_file_name(""))
            .stderr(Stdio::piped());
        let mut process = cluster.spawn(command)?;
        let (log, (sender, lines)) = (process.0.stderr.take().context("no pipe")?, mpsc::channel());
        thread::spawn(move || {
            let all = BufReader::new(log).lines().map_while(Result::ok);
            all.filter_map(|line| Some(line.split_once("\"PLAYER ")?.1.to_owned()))
                .try_for_each(|it| sender.send(it))
        });
        let browser = Self { lines, _process: process };
        browser.moves().map(|_| browser)
    }

    /// Waits for another right answer, and returns how often the connection has moved.
    pub(crate) fn moves(&self) -> Result<usize> {
        let since = UNIX_EPOCH.elapsed()?.as_millis();
        loop {
            let line = self.lines.recv_timeout(PATIENCE).context("the browser gets no answer")?;
            let numbers = Vec::from_iter(line.split(' ').map_while(|it| it.parse::<u128>().ok()));
            match numbers[..] {
                [at, moves] if at > since => return Ok(moves as usize),
                [_, _] => {}
                _ => anyhow::bail!("the browser has failed: {line}"),
            }
        }
    }
}
