//! Recording why the node stood still: any pass, sync or queue that took over 10 ms.

use std::{
    collections::VecDeque,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use decant_core::api::operator::Stall;

use crate::tuning::stopping::{
    MOST_STALLS_KEPT, SHORTEST_STALL, STALLS_KEPT_FOR, STALLS_MERGED_WITHIN,
};

/// The process's stalls, each with when it ended. Any thread may add one.
static RECENT: Mutex<VecDeque<(Instant, Stall)>> = Mutex::new(VecDeque::new());

/// Records that something has just taken this long, if that is a stall.
pub(crate) fn note(took: Duration, cause: impl FnOnce() -> String) {
    if took <= SHORTEST_STALL {
        return;
    }
    let (now, cause, ms) = (Instant::now(), cause(), took.as_millis() as u64);
    tracing::debug!(ms, cause, "stalled");
    let mut recent = RECENT.lock().unwrap_or_else(PoisonError::into_inner);
    let number = recent.back().map_or(0, |(_, last)| last.number + 1);
    let mut latest = recent.iter_mut().rev().take_while(|(at, _)| now - *at < STALLS_MERGED_WITHIN);
    match latest.find(|(_, stall)| stall.cause == cause) {
        Some((_, stall)) => stall.ms = stall.ms.max(ms),
        None => recent.push_back((now, Stall { number, ago_ms: 0, ms, cause })),
    }
    if recent.len() > MOST_STALLS_KEPT {
        recent.pop_front();
    }
}

pub(crate) fn recent() -> Vec<Stall> {
    let recent = RECENT.lock().unwrap_or_else(PoisonError::into_inner);
    let kept = recent.iter().filter(|(at, _)| at.elapsed() < STALLS_KEPT_FOR);
    kept.map(|(at, it)| Stall { ago_ms: at.elapsed().as_millis() as u64, ..it.clone() }).collect()
}

/// Times the steps of one thread's loop.
pub(crate) struct Stopwatch {
    thread: &'static str,
    lap_began: Instant,
    /// The thread's CPU time at a recent moment. Reading it is a system call, so that is rare.
    cpu: (Instant, Duration),
    /// How much of that has been taken.
    cpu_taken: Duration,
    /// How long its steps and its late wake-ups have taken since that moment.
    laps: Duration,
    /// How much of such times it had no core for, and has yet to be taken.
    without_a_core: Duration,
}

impl Stopwatch {
    pub(crate) fn new(thread: &'static str) -> Self {
        let (now, cpu) = (Instant::now(), cpu_time().unwrap_or_default());
        let (laps, without_a_core) = Default::default();
        Self { thread, lap_began: now, cpu: (now, cpu), cpu_taken: cpu, laps, without_a_core }
    }

    /// The CPU time that the thread is known to have used since the last call, if any.
    pub(crate) fn take_cpu_time(&mut self) -> Option<Duration> {
        let taken = std::mem::replace(&mut self.cpu_taken, self.cpu.1);
        self.cpu.1.checked_sub(taken).filter(|time| !time.is_zero())
    }

    /// Since the last call. It misses the wait after a wake-up that was not planned.
    pub(crate) fn take_time_without_a_core(&mut self) -> Duration {
        std::mem::take(&mut self.without_a_core)
    }

    /// Ends a step, and returns the time.
    pub(crate) fn lap(&mut self, step: &str) -> Instant {
        let now = Instant::now();
        let took = now - std::mem::replace(&mut self.lap_began, now);
        self.laps += took;
        if now - self.cpu.0 > SHORTEST_STALL / 2 {
            let cpu = cpu_time();
            let waited = cpu.is_some_and(|cpu| cpu.saturating_sub(self.cpu.1) < took / 2);
            let how = if waited { ", mostly without a core" } else { "" };
            note(took, || format!("{} {step}{how}", self.thread));
            let laps = std::mem::take(&mut self.laps);
            let used = cpu.map_or(laps, |cpu| cpu.saturating_sub(self.cpu.1));
            self.without_a_core += laps.saturating_sub(used);
            self.cpu = (now, cpu.unwrap_or_default());
        }
        now
    }

    /// Ends a sleep that was to last until `deadline` at most.
    pub(crate) fn wake(&mut self, deadline: Instant) -> Instant {
        self.lap_began = self.lap_began.max(deadline.min(Instant::now()));
        self.lap("woke late")
    }
}

#[cfg(linux)]
fn cpu_time() -> Option<Duration> {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().ok()
}

#[cfg(not(linux))]
fn cpu_time() -> Option<Duration> {
    None
}

#[cfg(all(test, linux))]
#[test]
fn a_sleep_counts_as_time_without_a_core_only_beyond_its_deadline() {
    let (mut stopwatch, span) = (Stopwatch::new("a test"), SHORTEST_STALL);
    let began = Instant::now();
    std::thread::sleep(span * 3);
    let woke = stopwatch.wake(began + span);
    let late = stopwatch.take_time_without_a_core();
    assert!((span..=woke - began - span).contains(&late), "{late:?}");
    assert_eq!(stopwatch.take_time_without_a_core(), Duration::ZERO);
}
