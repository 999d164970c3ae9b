//! A part's connection to the director's [board](super::board).

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::{
    Part, Setup,
    board::{Gossip, Post, Request, Step},
    layout::DIRECTOR_PORT,
};
use crate::{
    clock::{self, Time},
    cluster::retry,
    load::instructions,
};

const POST_EVERY: Duration = Duration::from_millis(200);
/// How often a waiting thread looks at the last gossip.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(5);
/// The quickest of this many exchanges sets the clock.
const CLOCK_SAMPLES: usize = 30;

pub(super) struct Link {
    pub(super) part: Part,
    /// A director that is silent for this long is gone, and the part ends.
    patience: Duration,
    /// Held through each exchange, so that posts arrive in the order in which they were made.
    wire: Mutex<Wire>,
    post: Mutex<Post>,
    /// The last one, and when it came.
    gossip: Mutex<(Gossip, Instant)>,
    /// How this machine's monotonic clock stood to the director's clock at first.
    reckoning: Reckoning,
}

struct Wire {
    address: SocketAddr,
    fingerprint: u64,
    stream: Option<TcpStream>,
}

#[derive(Clone, Copy)]
struct Reckoning {
    /// The director's time when this machine's monotonic clock began.
    boot: Time,
    error: Duration,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the director was started with another workload, machines' file, seed, start time, credentials or flags"
)]
struct OtherRun;

impl Link {
    /// Waits for the director, and sets this process's clock by it. So it must come before any other
    /// use of the clock.
    pub(super) fn open(setup: &Setup, part: Part) -> Result<Arc<Self>> {
        let address = SocketAddr::new(setup.layout.director, DIRECTOR_PORT);
        let mut wire = Wire { address, fingerprint: setup.fingerprint, stream: None };
        let patience = setup.options.patience;
        let until_start = setup.earliest_start.since(clock::of_wall(SystemTime::now()));
        let reckoning = retry(until_start + patience, || match wire.reckon() {
            Err(error) if !error.is::<OtherRun>() => Err(error),
            outcome => Ok(outcome),
        });
        let reckoning =
            reckoning.with_context(|| format!("no director answers at {address}"))??;
        clock::set_boot(reckoning.boot)?;
        let link = Arc::new(Self {
            part,
            patience,
            wire: Mutex::new(wire),
            post: Mutex::default(),
            gossip: Mutex::new((Gossip::default(), Instant::now())),
            reckoning,
        });
        link.post(|_| {});
        let posting = Arc::downgrade(&link);
        thread::spawn(move || {
            while let Some(link) = posting.upgrade() {
                link.post(|_| {});
                thread::sleep(POST_EVERY);
            }
        });
        Ok(link)
    }

    /// Changes what this part says of itself, and tries to tell the director at once. If that fails,
    /// it is told with a later post.
    pub(super) fn post(&self, change: impl FnOnce(&mut Post)) {
        change(&mut self.post.lock());
        let mut wire = self.wire.lock();
        let clock_lag_us = clock::now().0 as i64 - clock::of_wall(SystemTime::now()).0 as i64;
        let post = Post { clock_lag_us, ..self.post.lock().clone() };
        if let Ok(gossip) = wire.ask(&Request::Post(self.part, post)) {
            *self.gossip.lock() = (gossip, Instant::now());
        }
    }

    /// Says that the run has failed here, unless something else went wrong first.
    pub(super) fn fail(&self, error: &anyhow::Error) {
        if self.failure().is_none() {
            self.post(|post| post.failure = Some(format!("{}: {error:#}", self.part)));
        }
    }

    pub(super) fn failure(&self) -> Option<String> {
        self.post.lock().failure.clone()
    }

    pub(super) fn gossip(&self) -> Gossip {
        self.gossip.lock().0.clone()
    }

    /// The step that the run is at. Without a director it has ended.
    pub(super) fn step(&self) -> Step {
        let (gossip, heard) = &*self.gossip.lock();
        if heard.elapsed() < self.patience { gossip.step } else { Step::Ended }
    }

    /// Waits until the run has come to this step, and fails if it ends first.
    pub(super) fn wait_for(&self, step: Step) -> Result<Gossip> {
        while self.step() < step {
            thread::sleep(LOOK_EVERY);
        }
        ensure!(self.step() != Step::Ended, "the run ended early");
        Ok(self.gossip())
    }

    /// Sleeps until then, or until the run ends. Returns whether it still goes on.
    pub(super) fn sleep_until(&self, time: Time) -> bool {
        while self.step() != Step::Ended && clock::now() < time {
            clock::sleep_until(time.min(clock::now() + POST_EVERY));
        }
        self.step() != Step::Ended
    }

    /// How far this part's clock may have been from the director's, with its drift until now.
    pub(super) fn clock_error(&self) -> Duration {
        let first = self.reckoning;
        let last = self.wire.lock().reckon().unwrap_or(first);
        first.error.max(last.error + Duration::from_micros(first.boot.0.abs_diff(last.boot.0)))
    }

    pub(super) fn hand_in(&self, record: Vec<u8>) -> Result<()> {
        let request = Request::HandIn(self.part, record.into());
        // On a connection of its own, or the posts would stop, and the director would stop waiting.
        let mut wire = Wire { stream: None, ..*self.wire.lock() };
        retry(3 * TIMEOUT, || wire.ask(&request)).context(
            "the director didn't take the record; copy it there, and run `decant-lab merge`",
        )
    }
}

impl Wire {
    fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T> {
        let mut stream = self.stream.take().map_or_else(|| self.connect(), Ok)?;
        // Storing a large record takes the director a while.
        let is_large = matches!(request, Request::HandIn(..));
        stream.set_read_timeout(Some(if is_large { 12 * TIMEOUT } else { TIMEOUT }))?;
        instructions::write(&mut stream, request)?;
        let answer = instructions::read(&mut stream)?;
        self.stream = Some(stream);
        Ok(answer)
    }

    fn connect(&self) -> Result<TcpStream> {
        let mut stream = TcpStream::connect_timeout(&self.address, TIMEOUT)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.set_write_timeout(Some(12 * TIMEOUT))?;
        stream.write_all(&self.fingerprint.to_le_bytes())?;
        if !instructions::read::<bool>(&mut stream)? {
            bail!(OtherRun);
        }
        Ok(stream)
    }

    /// The director read its clock between the question and the answer, so taking the middle is wrong
    /// by half the round trip at most.
    fn reckon(&mut self) -> Result<Reckoning> {
        let mut samples = Vec::new();
        for _ in 0..CLOCK_SAMPLES {
            let asked = clock::monotonic();
            let time: Time = self.ask(&Request::Time)?;
            let error = (clock::monotonic() - asked) / 2;
            samples
                .push(Reckoning { boot: Time(time.0 - (asked + error).as_micros() as u64), error });
        }
        samples.into_iter().min_by_key(|sample| sample.error).context("there are samples")
    }
}
