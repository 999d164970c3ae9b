//! A generator: one process and one thread that runs some thousands of clients.

use std::{
    collections::VecDeque,
    io::{ErrorKind, stdin, stdout},
    ops::RangeInclusive,
    process::ExitCode,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::{Context, Result};
use decant_client::session::Timing;
use decant_credentials::Minter;
use mio::{Events, Poll, Token, Waker};

use super::{
    Alarm,
    away::Away,
    client::Io,
    instructions::{self, Brief, Instruction, News},
    pool::{ClientPool, Roster},
    shared::Shared,
};
use crate::{
    clock::{self, NEVER, Time, seconds},
    game::Key,
    workload::{Action, Pace, Population, Workload},
};

const WAKE: Token = Token(usize::MAX);
/// How many clients log in or out at once, before and after the run: this many for each door, within these bounds
/// for each generator.
const AT_ONCE: (usize, RangeInclusive<usize>) = (8, 64..=256);
/// How long the generator waits for what has stopped coming.
const PATIENCE: Duration = Duration::from_secs(30);
/// After this long without progress, it says what some of its clients wait for.
const WORTH_TELLING: Duration = Duration::from_secs(3);
const CLIENTS_TOLD_OF: usize = 3;
/// A generator is busy if its next duty is this near. Its looks add up to their gap to a delay.
const BUSY_BELOW: Duration = Duration::from_millis(1);
const LOOK_EVERY: Duration = Duration::from_micros(100);
/// Many generators look less often, or their looks alone would take cores.
const GENERATORS_AT_FULL_PACE: u32 = 12;
const REVIEW_EVERY: Duration = Duration::from_millis(50);

enum Stage {
    /// Holds those who haven't begun.
    LoggingIn(Vec<Key>),
    Playing,
    Stopping,
    Quiet,
    LoggingOut(Vec<usize>),
    Abandoned,
}

/// What the workload has many clients do at once. They are taken one by one, between other work.
enum Cue {
    LogIn(Key),
    /// The client in this slot is offline until then.
    Vanish {
        slot: u32,
        until: Time,
        silent: bool,
    },
}

struct Generator {
    brief: Brief,
    pool: ClientPool,
    stage: Stage,
    cues: VecDeque<(Time, Cue)>,
    /// How much the stage still waits for, and since when.
    progress: (usize, Time),
    /// The progress at which it last said what its clients wait for.
    told_at: (usize, Time),
    at_once: usize,
}

/// Runs a generator, which takes its instructions on standard input.
pub(crate) fn generate() -> ExitCode {
    let Err(error) = run() else { return ExitCode::SUCCESS };
    let _ = tell(&News::Failed(format!("{error:#}")));
    ExitCode::FAILURE
}

fn run() -> Result<()> {
    crate::cluster::go_before_the_nodes();
    let mut poll = Poll::new()?;
    let brief: Brief = instructions::read(&mut stdin())?;
    let look_every =
        LOOK_EVERY * (brief.generators as u32).div_ceil(GENERATORS_AT_FULL_PACE).pow(2);
    let mut generator = Generator::new(brief, &poll)?;
    let instructions = listen(Waker::new(poll.registry(), WAKE)?);
    let mut alarm = Alarm::new(poll.registry(), WAKE)?;
    let (mut events, mut review_at) = (Events::with_capacity(256), Time(0));
    loop {
        let due = generator.next_due().min(review_at);
        let wait = due.since(clock::now());
        // Whoever sends to a sleeping process pays for waking it, and here that is a node, which
        // real clients never make pay. So a busy generator looks at its sockets by the clock.
        let is_busy = wait < BUSY_BELOW;
        if !is_busy {
            alarm.set(due)?;
        } else if !wait.is_zero() && events.iter().count() < events.capacity() {
            std::thread::sleep(look_every);
        }
        match poll.poll(&mut events, Some(if is_busy { Duration::ZERO } else { REVIEW_EVERY })) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            outcome => outcome?,
        }
        for event in events.iter().filter(|event| event.token() != WAKE) {
            generator.pool.handle_socket(event);
            generator.pool.keep_playing();
        }
        let turns = events.iter().count().max(64);
        (0..turns).take_while(|_| generator.pool.do_next_duties()).count();
        instructions.try_iter().for_each(|order| generator.obey(order));
        generator.take_cue();
        for actor in generator.pool.shared.vacated.drain(..) {
            tell(&News::Vacated(actor))?;
        }
        if review_at <= clock::now() {
            review_at = clock::now() + REVIEW_EVERY;
            if generator.review()? {
                return tell(&News::Records(Box::new(generator.pool.shared.records)));
            }
        }
    }
}

fn listen(waker: Waker) -> mpsc::Receiver<Instruction> {
    let (sender, instructions) = mpsc::channel();
    std::thread::spawn(move || {
        while let Ok(order) = instructions::read(&mut stdin()) {
            let _ = sender.send(order);
            let _ = waker.wake();
        }
    });
    instructions
}

fn tell(news: &News) -> Result<()> {
    instructions::write(&mut stdout().lock(), news)
}

impl Generator {
    fn new(brief: Brief, poll: &Poll) -> Result<Self> {
        let workload = Workload::parse(&brief.workload)?.with_seed(brief.seed);
        // The control times the same players, so it draws them with the events in place.
        let mut population = Population::new(workload);
        if !brief.with_events {
            population.workload.events.clear();
        }
        let workload = &population.workload;
        let paces = workload.clients.iter().map(|block| Pace::of(workload, &block.name)).collect();
        let io = Io {
            source: brief.source,
            registry: poll.registry().try_clone()?,
            tls: brief.ca.as_deref().map(tls_config).transpose()?,
            buffer: vec![0; 64 << 10],
            messages: Vec::new(),
            silenced: Vec::new(),
        };
        let pool = ClientPool {
            away: Away::of_each_block(&population, |slot| brief.share.has(slot)),
            shared: Shared::new(population, brief.clock_lags_us.clone()),
            io,
            minter: Minter::new(&brief.token_key)?,
            timing: Timing { idle: brief.idle_ping, ..Timing::default() },
            doors: door_lists(&brief.doors),
            paces,
            started_at: None,
            roster: Roster::default(),
        };
        let (stage, cues, progress) = (Stage::Playing, VecDeque::new(), (0, NEVER));
        let at_once = (AT_ONCE.0 * brief.doors.len() / brief.share.of)
            .clamp(*AT_ONCE.1.start(), *AT_ONCE.1.end());
        let mut generator = Self { brief, pool, stage, cues, progress, told_at: progress, at_once };
        let early = generator.clients().filter(|(_, start_s)| *start_s == 0.0);
        generator.stage = Stage::LoggingIn(early.map(|(key, _)| key).collect());
        Ok(generator)
    }

    /// This generator's first clients, and the `start_s` of each.
    fn clients(&self) -> impl Iterator<Item = (Key, f64)> {
        let population = &self.pool.shared.population;
        let slots = population.client_slots().filter(|slot| self.brief.share.has(*slot));
        slots.map(|slot| (Key::client(slot), population.client_block(slot).start_s))
    }

    fn next_due(&self) -> Time {
        let has_turn = match &self.stage {
            Stage::LoggingIn(rest) => {
                !rest.is_empty() && self.pool.roster.logging_in < self.at_once
            }
            Stage::LoggingOut(rest) => {
                !rest.is_empty() && self.pool.roster.len() < rest.len() + self.at_once
            }
            _ => false,
        };
        let cue = self.cues.front().map_or(NEVER, |(due, _)| *due);
        if has_turn { Time(0) } else { cue.min(self.pool.roster.next_due()) }
    }

    fn obey(&mut self, order: Instruction) {
        match order {
            Instruction::Go(at) => self.go(at),
            Instruction::Doors(doors) => self.pool.doors = door_lists(&doors),
            Instruction::Retire(actor) => self.pool.retire(actor),
            Instruction::Stop => {
                self.pool.shared.timed_until = clock::now();
                self.cues.clear();
                self.stage = Stage::Stopping;
            }
            Instruction::Finish => {
                self.progress = (0, NEVER);
                self.stage = Stage::LoggingOut(self.pool.roster.indices());
            }
            Instruction::Abandon => {
                self.pool.shared.timed_until = self.pool.shared.timed_until.min(clock::now());
                self.stage = Stage::Abandoned;
            }
        }
    }

    fn go(&mut self, at: Time) {
        let population = &self.pool.shared.population;
        let zero = at + seconds(population.workload.warmup_s);
        let late = self.clients().filter(|(_, start_s)| *start_s > 0.0);
        let mut cues: Vec<_> =
            late.map(|(key, start_s)| (zero + seconds(start_s), Cue::LogIn(key))).collect();
        for (index, event) in population.workload.events.iter().enumerate() {
            let Action::Drop { for_s, silent, .. } = event.action else { continue };
            for slot in
                population.dropped_by(index).into_iter().filter(|slot| self.brief.share.has(*slot))
            {
                let from = zero + seconds(event.at_s);
                cues.push((from, Cue::Vanish { slot, until: from + seconds(for_s), silent }));
            }
        }
        cues.sort_by_key(|(due, _)| *due);
        self.cues = cues.into();
        self.pool.shared.timed_from = zero;
        self.pool.started_at = Some(at);
        for index in self.pool.roster.indices() {
            self.pool.with(index, |_, _, _| {});
        }
    }

    fn take_cue(&mut self) {
        let pool = &mut self.pool;
        match &mut self.stage {
            Stage::LoggingIn(rest) if pool.roster.logging_in < self.at_once => {
                rest.pop().into_iter().for_each(|key| pool.log_in(key, clock::now()));
            }
            Stage::LoggingOut(rest) if pool.roster.len() < rest.len() + self.at_once => {
                if let Some(index) = rest.pop() {
                    pool.with(index, |client, _, _| {
                        client.player.log_out(true, &mut client.session)
                    });
                }
            }
            _ => {}
        }
        if self.cues.front().is_none_or(|(due, _)| *due > clock::now()) {
            return;
        }
        match self.cues.pop_front() {
            Some((due, Cue::LogIn(key))) => pool.log_in(key, due),
            Some((_, Cue::Vanish { slot, until, silent })) => pool.vanish(slot, until, silent),
            None => {}
        }
    }

    /// Tells the lab when a stage is over, and returns whether that was the last.
    fn review(&mut self) -> Result<bool> {
        let roster = &self.pool.roster;
        let remaining = match &self.stage {
            Stage::LoggingIn(rest) => rest.len() + roster.logging_in,
            Stage::Stopping => roster.unanswered() + roster.logging_in,
            Stage::LoggingOut(_) => roster.len(),
            Stage::Abandoned => 0,
            Stage::Playing | Stage::Quiet => return Ok(false),
        };
        if remaining != self.progress.0 {
            self.progress = (remaining, clock::now());
        }
        let standstill = clock::now().since(self.progress.1);
        if remaining > 0 && standstill >= WORTH_TELLING && self.told_at != self.progress {
            self.told_at = self.progress;
            let waits = Vec::from_iter(roster.waits().take(CLIENTS_TOLD_OF)).join("; ");
            eprintln!("nothing has come for {standstill:.0?}, with {remaining} to go: {waits}");
        }
        if remaining > 0 && standstill < PATIENCE {
            return Ok(false);
        }
        match self.stage {
            Stage::LoggingIn(_) if remaining > 0 => {
                let records = &self.pool.shared.records;
                let (streams, broken) = (records.streams, records.breaks.last());
                tell(&News::Stuck(format!(
                    "{remaining} clients couldn't log in; {streams:?}; the last break: {broken:?}"
                )))?;
                self.stage = Stage::Quiet;
            }
            Stage::LoggingIn(_) => tell(&News::Ready).map(|()| self.stage = Stage::Playing)?,
            Stage::Stopping => tell(&News::Quiet).map(|()| self.stage = Stage::Quiet)?,
            _ => {
                self.pool.roster.indices().into_iter().for_each(|index| self.pool.remove(index));
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub(crate) fn tls_config(ca: &str) -> Result<Arc<rustls::ClientConfig>> {
    let config = decant_client::Config::new([""; 0], "").trust(ca)?;
    let mut tls = Arc::unwrap_or_clone(config.tls.context("trusting sets it")?);
    // Each client stands for a machine of its own, with no other's session to resume.
    tls.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(tls))
}

fn door_lists(doors: &[String]) -> Vec<Arc<[Arc<str>]>> {
    /// As many as a game's login service might hand out.
    const LISTED: usize = 16;
    let urls: Vec<Arc<str>> = doors.iter().map(|door| door.as_str().into()).collect();
    let list = |first: &Arc<str>| {
        let others = fastrand::choose_multiple(urls.iter().filter(|url| *url != first), LISTED);
        [first].into_iter().chain(others).cloned().collect()
    };
    urls.iter().map(list).collect()
}
