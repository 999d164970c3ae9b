//! How long the store gets to begin an answer.
//!
//! Players wait for a request that hangs, so it is given up soon. But a store may need longer than that for every
//! request, as it does behind a silent name server. So one late request runs on, and if it is answered, the next get more time.

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use tokio::{
    sync::Semaphore,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Error,
    lanes::{LONGEST_STRETCH, PATIENCE},
};

/// A slow answer counts for this long, in which all requests that were too late are repeated.
const SLOWNESS_COUNTS_FOR: Duration = PATIENCE.saturating_mul(2);

/// The time for one kind of request.
#[derive(Clone)]
pub(crate) struct Patience {
    /// How many times the usual time a request gets, and when an answer last needed that.
    stretch: Arc<Mutex<(u32, Instant)>>,
    running_on: Arc<Semaphore>,
}

impl Default for Patience {
    fn default() -> Self {
        let stretch = Arc::new(Mutex::new((1, Instant::now())));
        Self { stretch, running_on: Arc::new(Semaphore::new(1)) }
    }
}

impl Patience {
    pub(crate) fn time(&self) -> Duration {
        PATIENCE * self.stretch().0
    }

    fn stretch(&self) -> MutexGuard<'_, (u32, Instant)> {
        self.stretch.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) async fn limit<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let time = self.time();
        // In a task of its own, since the caller may give up first.
        let task = tokio::spawn(self.clone().run(time, call));
        let ended = timeout(time, task).await.map_err(|_| Error::late())?;
        ended.map_err(|why| Error::Unreachable(why.to_string()))?
    }

    async fn run<T>(
        self,
        time: Duration,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (began, mut call) = (Instant::now(), pin!(call));
        let result = match timeout(time, &mut call).await {
            Ok(result) => result,
            Err(_) => {
                let _permit = self.running_on.try_acquire().map_err(|_| Error::late())?;
                let latest = began + PATIENCE * LONGEST_STRETCH;
                timeout_at(latest, call).await.map_err(|_| Error::late())?
            }
        };
        if !matches!(result, Err(Error::Unreachable(_))) {
            self.note_answer(began.elapsed());
        }
        result
    }

    /// Allows twice that time from now on. Only some objects may be slow, so quick answers don't halve that at once.
    fn note_answer(&self, took: Duration) {
        let needed = ((2 * took).div_duration_f64(PATIENCE) as u32).clamp(1, LONGEST_STRETCH);
        let (stretch, needed_at) = &mut *self.stretch();
        if needed >= *stretch {
            (*stretch, *needed_at) = (needed, Instant::now());
        } else if needed_at.elapsed() > SLOWNESS_COUNTS_FOR {
            *stretch = needed.max(*stretch / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_gets_more_time_and_a_silent_one_does_not() {
        let (patience, mut outcomes) = (Patience::default(), Vec::new());
        for seconds in [5, 5, 5, 5, 0, 3600, 3600, 3600] {
            if seconds == 0 {
                tokio::time::sleep(SLOWNESS_COUNTS_FOR + PATIENCE).await;
            }
            let began = Instant::now();
            let call = async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                Ok(())
            };
            outcomes.push((patience.limit(call).await.is_ok(), began.elapsed().as_secs()));
        }
        let late = (false, 3);
        assert_eq!(outcomes, [late, late, (true, 5), (true, 5), (true, 0), late, late, late]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_object_is_read_beside_quick_ones() {
        let patience = Patience::default();
        let taking = |ms| async move {
            tokio::time::sleep(Duration::from_millis(ms)).await;
            Ok(())
        };
        let beside = patience.clone();
        tokio::spawn(async move { while beside.limit(taking(10)).await.is_ok() {} });
        let mut outcomes = Vec::new();
        for _ in 0..5 {
            outcomes.push(patience.limit(taking(5000)).await.is_ok());
        }
        assert_eq!(outcomes, [false, false, true, true, true]);
    }
}
