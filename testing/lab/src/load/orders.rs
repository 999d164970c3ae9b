//! What the lab and its generators tell each other, over each generator's standard input and
//! output. The floor's callers are started and spoken to in the same way.

use std::{
    io::{BufReader, Read, Write},
    process::{ChildStdin, ChildStdout, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Records;
use crate::{
    clock::Time,
    cluster::{Cluster, Process, tethered},
    game::Key,
};

/// The first thing that a generator reads.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Brief {
    pub(super) workload: String,
    pub(super) seed: u64,
    /// It runs every `generators`th client, from this one.
    pub(super) index: usize,
    pub(super) generators: usize,
    /// In the control, nobody surges or drops.
    pub(super) with_events: bool,
    pub(super) doors: Vec<String>,
    /// The address to connect from, if it matters.
    pub(super) source: Option<std::net::Ipv4Addr>,
    /// The authority of the doors' certificate, if they use TLS.
    pub(super) ca: Option<String>,
    pub(super) token_key: String,
    /// The silence after which a client that waits for nothing pings.
    pub(super) idle_ping: Duration,
}

impl Brief {
    /// Whether this generator runs the clients in a slot.
    pub(super) fn runs(&self, slot: u32) -> bool {
        slot as usize % self.generators == self.index
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Order {
    /// The warm-up starts at this time.
    Go(Time),
    /// Clients that log in from now on use these.
    Doors(Vec<String>),
    /// The members of this actor go over to the next life in its slot. Answered with `Vacated`.
    Retire(Key),
    /// Send no more. Answered with `Quiet`.
    Stop,
    /// Log everyone out. Answered with `Records`.
    Finish,
    /// The run is cut short. Answered with `Records` at once, in which all that is open is an error.
    Abandon,
}

#[derive(Serialize, Deserialize)]
pub(super) enum News {
    /// All who start before the warm-up have logged in.
    Ready,
    Vacated(Key),
    /// Every answer is in, or they have stopped coming.
    Quiet,
    /// Logins have stopped succeeding.
    Stuck(String),
    Records(Box<Records>),
    Failed(String),
}

/// Starts the cluster's program in the clients' network, to play the part that `flag` names.
pub(crate) fn start(
    cluster: &Cluster,
    flag: &str,
    brief: &impl Serialize,
) -> Result<(Process, ChildStdin, BufReader<ChildStdout>)> {
    let mut command = tethered(&cluster.plan().program);
    command.arg(flag).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut process = cluster.spawn(command)?;
    let (mut input, output) =
        process.0.stdin.take().zip(process.0.stdout.take()).context("no pipes")?;
    write(&mut input, brief)?;
    Ok((process, input, BufReader::new(output)))
}

pub(crate) fn write(to: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(value)?;
    to.write_all(&bytes.len().to_le_bytes())?;
    to.write_all(&bytes)?;
    Ok(to.flush()?)
}

pub(crate) fn read<T: DeserializeOwned>(from: &mut impl Read) -> Result<T> {
    let mut length = [0; size_of::<usize>()];
    from.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_le_bytes(length)];
    from.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
