//! Tells an etcd that is slow from one that is down.
//!
//! Deadlines are short, so that an outage is noticed soon. A call that misses its deadline runs on,
//! and if such calls keep being answered, the deadlines grow.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use tokio::time::Instant;

use crate::{Error, store::within};

/// An answer that takes longer than this comes near the usual deadlines.
const SLOW: Duration = Duration::from_millis(400);
/// An etcd that takes longer than this is down.
const LONGEST: Duration = Duration::from_secs(5);
/// How long a slow answer counts.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(super) struct Slowness(Arc<Mutex<Answers>>);

#[derive(Default)]
struct Answers {
    /// When the last slow answer came.
    last: Option<Instant>,
    /// When the second of two slow answers came, and how long it took.
    repeated: Option<(Instant, Duration)>,
}

impl Slowness {
    /// A call may have to wait for the one before it, and then take as long itself.
    pub(super) fn get(&self) -> Duration {
        let recent = self.answers().repeated.filter(|(at, _)| at.elapsed() < MEMORY);
        recent.map_or(Duration::ZERO, |(_, took)| LONGEST.min(2 * took))
    }

    /// Makes the call and times it. It runs on if its caller stops waiting.
    pub(super) async fn time<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (this, began) = (self.clone(), Instant::now());
        let timed = async move { within(LONGEST, call).await.inspect(|_| this.note_answer(began)) };
        tokio::spawn(timed).await.map_err(|why| Error::Unreachable(why.to_string()))?
    }

    /// All the calls that one stall has held up count as one.
    pub(super) fn note_answer(&self, began: Instant) {
        let (now, mut answers) = (Instant::now(), self.answers());
        if now - began < SLOW || answers.last.is_some_and(|last| began < last) {
            return;
        }
        if answers.last.replace(now).is_some_and(|last| now - last < MEMORY) {
            answers.repeated = Some((now, now - began));
        }
    }

    fn answers(&self) -> MutexGuard<'_, Answers> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_stall_lengthens_no_deadline_and_two_slow_answers_do_for_a_while() {
        let (slowness, second) = (Slowness::default(), Duration::from_secs(1));
        let call = || {
            slowness.time(async move {
                sleep(second).await;
                Ok(())
            })
        };
        tokio::try_join!(call(), call(), call()).unwrap();
        assert_eq!(slowness.get(), Duration::ZERO);
        call().await.unwrap();
        assert_eq!(slowness.get(), 2 * second);
        sleep(MEMORY).await;
        assert_eq!(slowness.get(), Duration::ZERO);
    }
}
