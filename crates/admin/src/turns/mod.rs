//! What the game's handlers and effects have done on this node.
//!
//! Each thread counts its turns in [`Tally`]s of its own, so a turn takes no lock and shares no cache
//! line. Whoever reads the figures adds those up.

mod prometheus;
mod tail;
mod tally;
mod top;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use decant_core::api::observed::Times;

pub(crate) use self::prometheus::TimesMetric;
pub use self::tail::{Cursor, Tail, Tails, TurnLine};
pub(crate) use self::tail::{TailRequest, WATCH_TIME};
use self::tally::Totals;
pub use self::tally::{Tally, Wait};
pub use self::top::{HandlerUse, Top, TopActor};

/// How many seconds `decant top` looks back for handlers.
const TOP_SECONDS: usize = 5;

/// A kind and a message. Only the game's own names may be used, since each makes new time series.
pub type HandlerName = (&'static str, &'static str);

/// The figures of all handlers and effects. Clones share them.
#[derive(Debug, Clone, Default)]
pub struct Turns {
    /// The actors whose turns somebody follows.
    pub tails: Tails,
    handlers: Arc<Mutex<BTreeMap<HandlerName, Handler>>>,
    effects: Arc<Mutex<BTreeMap<String, Effect>>>,
}

#[derive(Debug, Default)]
struct Handler {
    tallies: Vec<Arc<Tally>>,
    /// The totals at the end of each of the last seconds, oldest first. Their longest times are those of
    /// that second alone.
    recent: VecDeque<Totals>,
}

#[derive(Debug, Clone, Default)]
struct Effect {
    running: i64,
    panics: u64,
    times: Times,
}

/// Counts one try of an effect as running, until it is dropped.
#[derive(Debug)]
pub struct RunningEffect(Turns, String);

impl Turns {
    /// A tally that no other thread has. It may be one that an ended thread has left.
    pub fn tally(&self, name: HandlerName) -> Arc<Tally> {
        let mut handlers = lock(&self.handlers);
        let tallies = &mut handlers.entry(name).or_default().tallies;
        tallies.iter().find(|it| Arc::strong_count(it) == 1).cloned().unwrap_or_else(|| {
            let tally = Arc::<Tally>::default();
            tallies.push(tally.clone());
            tally
        })
    }

    /// Counts the start of a try of the effect with this name, which must be one of the game's own.
    pub fn begin_effect(&self, name: &str) -> RunningEffect {
        lock(&self.effects).entry(name.into()).or_default().running += 1;
        RunningEffect(self.clone(), name.into())
    }

    /// Ends a second, and returns the longest that a message or a timer has waited in it.
    pub(crate) fn end_second(&self) -> Duration {
        let mut longest = Duration::ZERO;
        for handler in lock(&self.handlers).values_mut() {
            let totals = handler.totals(Tally::take_longest);
            longest = longest.max(totals.longest_wait());
            if handler.recent.is_empty() {
                handler.recent.push_back(Totals::default());
            } else if handler.recent.len() > TOP_SECONDS {
                handler.recent.pop_front();
            }
            handler.recent.push_back(totals);
        }
        longest
    }

    /// The handlers that have run in the last seconds.
    pub(crate) fn recent(&self) -> Vec<HandlerUse> {
        let handlers = lock(&self.handlers);
        let all = handlers.iter().filter_map(|(name, it)| HandlerUse::over(*name, &it.recent));
        all.filter(|it| it.turns > 0).collect()
    }
}

impl Handler {
    fn totals(&self, read: fn(&Tally) -> Totals) -> Totals {
        let mut totals = Totals::default();
        self.tallies.iter().for_each(|tally| totals.absorb(&read(tally)));
        totals
    }
}

impl RunningEffect {
    /// Counts its end.
    pub fn end(self, took: Duration, has_panicked: bool) {
        lock(&self.0.effects).entry(self.1.clone()).and_modify(|effect| {
            effect.times.add(took);
            effect.panics += u64::from(has_panicked);
        });
    }
}

impl Drop for RunningEffect {
    fn drop(&mut self) {
        lock(&self.0.effects).entry(std::mem::take(&mut self.1)).and_modify(|it| it.running -= 1);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn micros(time: Duration) -> u64 {
    u64::try_from(time.as_micros()).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use decant_wire::Code;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn the_threads_of_a_handler_add_up_and_old_seconds_drop_out() {
        let (turns, name) = (Turns::default(), ("room", "tick"));
        let (one, other) = (turns.tally(name), turns.tally(name));
        one.count(MS * 400, Wait::Timer(MS * 7), 10, None);
        other.count(MS, Wait::Mailbox(MS * 3), 5, Some(Code::Panicked));
        assert_eq!(turns.end_second(), MS * 7);
        let it = turns.recent().remove(0);
        assert_eq!((it.turns, it.failures, it.bytes, it.busy_us), (2, 1, 15, 401_000));
        assert_eq!((it.longest_us, it.wait_us), (400_000, 7_000));

        for _ in 0..TOP_SECONDS {
            one.count(MS, Wait::Unknown, 0, None);
            assert_eq!(turns.end_second(), Duration::ZERO);
        }
        let it = turns.recent().remove(0);
        assert_eq!((it.turns, it.failures, it.longest_us), (TOP_SECONDS as u64, 0, 1_000));
    }

    #[test]
    fn threads_that_come_and_go_leave_no_more_tallies_than_ran_at_once() {
        let (turns, name) = (Turns::default(), ("room", "tick"));
        (0..100).for_each(|_| turns.tally(name).count(MS, Wait::Unknown, 0, None));
        turns.end_second();
        assert_eq!(lock(&turns.handlers)[&name].tallies.len(), 1);
        assert_eq!(turns.recent()[0].turns, 100);
    }
}
