//! Loads a cluster that runs elsewhere, at one rate after another, and checks every answer.
//!
//! Several of these can share a cluster. Each actor has a single sender, which therefore knows
//! every answer and the final state in advance.

mod sender;
mod totals;

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use decant_client::{Client, Config};
use decant_credentials::{Claims, Minter, file};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;

pub use self::totals::Outcome;
use self::{sender::Sender, totals::Totals};
use crate::{
    clock::{self, Time, seconds},
    game::{ALL_ACTORS, Key, Kind},
};

/// How many connections log in and seed their actors at a time.
const OPENING_AT_ONCE: usize = 16;

/// The load, and the cluster that gets it.
#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// The URLs of nodes that run `decant-lab --config FILE`. Connections spread evenly over them.
    #[arg(long, required = true, value_delimiter = ',', value_name = "URL,..")]
    pub doors: Vec<String>,
    /// The folder that `decant credentials` made.
    #[arg(long, value_name = "FOLDER")]
    pub credentials: PathBuf,
    /// Messages a second in all, for one step after another.
    #[arg(long, required = true, value_delimiter = ',', value_name = "RATE,..")]
    pub rates: Vec<f64>,
    /// The length of each step.
    #[arg(long, default_value_t = 10)]
    pub seconds: u32,
    /// How many connections to open.
    #[arg(long, default_value_t = 500)]
    pub connections: u32,
    /// How many actors each connection has.
    #[arg(long, default_value_t = 24)]
    pub actors: u32,
    /// When the first step starts, in seconds since 1970. By default, once all actors are seeded.
    #[arg(long, value_name = "TIME")]
    pub start_at: Option<u64>,
}

/// When each rate holds.
struct Schedule {
    start: Time,
    step: Duration,
    /// For one actor.
    rates: Vec<f64>,
}

impl Schedule {
    fn end(&self) -> Time {
        self.start + self.step * self.rates.len() as u32
    }

    /// The number of the step. After the last, it goes on counting.
    fn step_at(&self, time: Time) -> usize {
        time.since(self.start).div_duration_f64(self.step) as usize
    }

    /// The time at which this many further messages are expected, unless the load is over by then.
    fn after(&self, mut time: Time, mut messages: f64) -> Option<Time> {
        for (step, rate) in self.rates.iter().enumerate().skip(self.step_at(time)) {
            let end = self.start + self.step * (step as u32 + 1);
            let in_step = end.since(time).as_secs_f64() * rate;
            if messages < in_step {
                return Some(time + seconds(messages / rate));
            }
            (time, messages) = (end, messages - in_step);
        }
        None
    }
}

/// Seeds the actors, sends the load, and then checks each actor's state and ends it.
pub fn run(options: &Options) -> Result<Outcome> {
    ensure!(
        ![options.connections, options.actors, options.seconds].contains(&0),
        "--connections, --actors and --seconds must each be at least 1"
    );
    tokio::runtime::Runtime::new()?.block_on(async {
        let (clients, senders) = open(options).await?;
        let ready = clock::now();
        let start = options.start_at.map_or(ready, |time| Time(0) + Duration::from_secs(time));
        ensure!(
            ready <= start,
            "seeding ended {:.1?} after --start-at; name a later time",
            ready.since(start)
        );
        let schedule = Arc::new(Schedule {
            start,
            step: Duration::from_secs(options.seconds.into()),
            rates: options.rates.iter().map(|rate| rate / senders.len() as f64).collect(),
        });
        let totals = Arc::new(Mutex::new(Totals::new(schedule.clone())));
        let play = |sender: Sender| tokio::spawn(sender.run(schedule.clone(), totals.clone()));
        try_join_all(senders.into_iter().map(play)).await?;
        let statuses: Vec<_> = clients.iter().map(|it| it.status().borrow().clone()).collect();
        Ok(totals.lock().outcome(&options.rates, &statuses))
    })
}

async fn open(options: &Options) -> Result<(Vec<Client>, Vec<Sender>)> {
    let read = |name| {
        let path = options.credentials.join(name);
        fs::read_to_string(&path).with_context(|| path.display().to_string())
    };
    let (ca, minter) = (read(file::CA)?, Minter::new(read(file::TOKEN_KEY)?.trim())?);
    let token =
        minter.mint(&Claims::new("push", ALL_ACTORS, Duration::from_secs(24 * 3600)).backend());
    // Fresh names, so that several loads can share a cluster.
    let (life, first_door) = (fastrand::u32(..), fastrand::usize(..options.doors.len()));
    let open_one = async |connection: u32| {
        let doors = options.doors.iter().cycle().skip(first_door + connection as usize);
        let config = Config::new(doors.take(options.doors.len()), &token).trust(&ca)?;
        let client = Client::connect(config).await?;
        let slots = connection * options.actors..(connection + 1) * options.actors;
        let seed = |slot| Sender::seed(&client, Key::new(Kind::Room, slot, life));
        let senders = try_join_all(slots.map(seed)).await?;
        anyhow::Ok((client, senders))
    };
    let opening = stream::iter(0..options.connections).map(open_one);
    let (clients, senders): (Vec<_>, Vec<_>) =
        opening.buffer_unordered(OPENING_AT_ONCE).try_collect().await?;
    Ok((clients, senders.into_iter().flatten().collect()))
}
