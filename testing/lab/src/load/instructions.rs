//! What the lab and its generators tell each other, over each generator's standard input and
//! output. The floor's callers are started and spoken to in the same way.

use std::{
    io::{BufReader, Read, Write},
    path::Path,
    process::{ChildStdin, ChildStdout, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use decant_credentials::Credentials;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Records;
use crate::{
    clock::Time,
    cluster::{Process, tethered},
    game::Key,
    run::Options,
    workload::{Population, Share},
};

/// The first thing that a generator reads.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Brief {
    pub(crate) workload: String,
    pub(crate) seed: u64,
    /// The clients that it runs.
    pub(crate) share: Share,
    /// How many generators its machine runs.
    pub(crate) generators: usize,
    /// In the control, nobody surges or drops.
    pub(crate) with_events: bool,
    pub(crate) doors: Vec<String>,
    /// The address to connect from, if it matters.
    pub(crate) source: Option<std::net::Ipv4Addr>,
    /// The authority of the doors' certificate, if they use TLS.
    pub(crate) ca: Option<String>,
    pub(crate) token_key: String,
    /// The silence after which a client that waits for nothing pings.
    pub(crate) idle_ping: Duration,
    /// How far each node's wall clock is behind the lab's clock, if the nodes run on other machines.
    pub(crate) clock_lags_us: Vec<i64>,
}

impl Brief {
    /// For all clients, on the machine of the nodes.
    pub(crate) fn new(
        population: &Population,
        options: &Options,
        credentials: &Credentials,
        doors: Vec<String>,
    ) -> Self {
        Self {
            workload: population.workload.text.clone(),
            seed: population.workload.seed,
            share: Share::ALL,
            generators: 1,
            with_events: !options.is_control,
            doors,
            source: None,
            ca: population.workload.cluster.tls.then(|| credentials.ca.clone()),
            token_key: credentials.token_key.clone(),
            idle_ping: options.idle_ping(),
            clock_lags_us: Vec::new(),
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Instruction {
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

/// Has `spawn` start the lab's program, to play the part that `flag` names.
pub(crate) fn start(
    program: &Path,
    flag: &str,
    brief: &impl Serialize,
    spawn: impl FnOnce(Command) -> Result<Process>,
) -> Result<(Process, ChildStdin, BufReader<ChildStdout>)> {
    let mut command = tethered(program);
    command.arg(flag).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut process = spawn(command)?;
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
