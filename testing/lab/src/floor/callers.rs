//! Clients of the bare servers, which send open loop and check that each message comes back.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io::{stdin, stdout},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use mio::{Events, Poll, Token};
use serde::{Deserialize, Serialize};

use super::WARM_UP;
use crate::{
    clock::{self, Time, seconds},
    load::{Alarm, Arrival, Socket, instructions, micros, tls_config},
    workload::exponential,
};

const ALARM: Token = Token(usize::MAX);
const CONNECTING_AT_ONCE: usize = 64;
pub(super) const PATIENCE: Duration = Duration::from_secs(30);

/// The first thing that a process of callers reads. It answers once all are connected, is then told
/// when to start, and answers that with [`Timings`].
#[derive(Serialize, Deserialize)]
pub(super) struct Brief {
    pub(super) seed: u64,
    pub(super) servers: Vec<String>,
    pub(super) ca: Option<String>,
    /// The messages a second of each, and their size.
    pub(super) streams: Vec<(f64, usize)>,
    pub(super) span: Duration,
}

/// In microseconds.
pub(super) type Timings = Vec<u32>;

/// Streams to bare servers, and a wait for them that is finer than a millisecond.
struct Streams {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    sockets: Vec<Socket>,
    buffer: Vec<u8>,
}

impl Streams {
    /// Opens `count` streams, to the servers in turn. Each has had one echo.
    fn open(servers: &[String], ca: Option<&str>, count: usize) -> Result<Self> {
        let tls: Option<Arc<_>> = ca.map(tls_config).transpose()?;
        let poll = Poll::new()?;
        let alarm = Alarm::new(poll.registry(), ALARM)?;
        let (events, buffer) = (Events::with_capacity(256), vec![0; 64 << 10]);
        let mut this = Self { poll, events, alarm, sockets: Vec::new(), buffer };
        let (mut echoed, mut give_up) = (0, clock::now() + PATIENCE);
        while echoed < count {
            for stream in this.sockets.len()..count.min(echoed + CONNECTING_AT_ONCE) {
                let (url, token) = (&servers[stream % servers.len()], Token(stream));
                this.sockets.push(Socket::dial(
                    url,
                    None,
                    tls.as_ref(),
                    this.poll.registry(),
                    token,
                )?);
            }
            for (stream, arrival) in this.wait(give_up)? {
                match arrival {
                    Arrival::Upgraded => this.send(stream, &[0])?,
                    Arrival::Message(_) => {
                        (echoed, give_up) = (echoed + 1, clock::now() + PATIENCE)
                    }
                }
            }
            ensure!(clock::now() < give_up, "only {echoed} of {count} streams opened");
        }
        Ok(this)
    }

    fn send(&mut self, stream: usize, message: &[u8]) -> Result<()> {
        self.sockets[stream].send(message);
        Ok(self.sockets[stream].flush()?)
    }

    /// What has arrived on each stream. It may return early, with nothing.
    fn wait(&mut self, until: Time) -> Result<Vec<(usize, Arrival)>> {
        let wait = until.since(clock::now());
        if !wait.is_zero() {
            self.alarm.set(until)?;
        }
        self.poll
            .poll(&mut self.events, Some(if wait.is_zero() { wait } else { seconds(0.05) }))?;
        let (mut all, mut arrivals) = (Vec::new(), Vec::new());
        for event in self.events.iter().filter(|event| event.token() != ALARM) {
            let stream = event.token().0;
            if event.is_readable() {
                self.sockets[stream].receive(&mut self.buffer, false, &mut arrivals)?;
            }
            self.sockets[stream].flush()?;
            all.extend(arrivals.drain(..).map(|arrival| (stream, arrival)));
        }
        Ok(all)
    }
}

/// Runs one process of callers.
pub(crate) fn call() -> Result<()> {
    crate::cluster::go_before_the_nodes();
    let brief: Brief = instructions::read(&mut stdin())?;
    let mut streams = Streams::open(&brief.servers, brief.ca.as_deref(), brief.streams.len())?;
    instructions::write(&mut stdout(), &())?;
    let start: Time = instructions::read(&mut stdin())?;
    let (timed_from, end) = (start + WARM_UP, start + WARM_UP + brief.span);

    let mut random = fastrand::Rng::with_seed(brief.seed);
    let next = |stream: usize, after: Time, random: &mut _| {
        let gap = seconds(exponential(random) / brief.streams[stream].0);
        (gap < end.since(after)).then(|| Reverse((after + gap, stream)))
    };
    let mut agenda: BinaryHeap<_> =
        (0..brief.streams.len()).filter_map(|stream| next(stream, start, &mut random)).collect();
    let mut sent = vec![VecDeque::<(Time, Bytes)>::new(); brief.streams.len()];
    let (mut unanswered, mut timings) = (0, Timings::new());
    while unanswered > 0 || !agenda.is_empty() {
        let due = agenda.peek().map_or(end + PATIENCE, |first| first.0.0);
        for (stream, arrival) in streams.wait(due)? {
            let (due, message) = sent[stream].pop_front().context("an echo of nothing")?;
            ensure!(matches!(arrival, Arrival::Message(echo) if echo == message), "a wrong echo");
            timings.extend((due >= timed_from).then(|| micros(clock::now().since(due))));
            unanswered -= 1;
        }
        ensure!(clock::now() < end + PATIENCE, "{unanswered} messages had no echo");
        while let Some(&Reverse((due, stream))) = agenda.peek().filter(|it| it.0.0 <= clock::now())
        {
            let mut message = vec![0; brief.streams[stream].1];
            random.fill(&mut message);
            streams.send(stream, &message)?;
            sent[stream].push_back((due, message.into()));
            unanswered += 1;
            agenda.pop();
            agenda.extend(next(stream, due, &mut random));
        }
    }
    instructions::write(&mut stdout(), &timings)
}
