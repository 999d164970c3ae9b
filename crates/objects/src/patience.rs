//! How long the store gets to begin an answer.
//!
//! Players wait for a request that hangs, so it is given up soon. But a store may need longer than that for every
//! request, as it does behind a silent name server. So one late request runs on, and if it is answered, the next get more time.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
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

/// The time for one kind of request.
#[derive(Clone)]
pub(crate) struct Patience {
    stretch: Arc<AtomicU32>,
    running_on: Arc<Semaphore>,
}

impl Default for Patience {
    fn default() -> Self {
        Self { stretch: Arc::new(1.into()), running_on: Arc::new(Semaphore::new(1)) }
    }
}

impl Patience {
    pub(crate) fn time(&self) -> Duration {
        PATIENCE * self.stretch.load(Relaxed)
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

    /// Allows twice that time from now on, and at least half of what it did.
    fn note_answer(&self, took: Duration) {
        let needed = (2 * took).div_duration_f64(PATIENCE) as u32;
        let stretch = needed.max(self.stretch.load(Relaxed) / 2);
        self.stretch.store(stretch.clamp(1, LONGEST_STRETCH), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_gets_more_time_and_a_silent_one_does_not() {
        let (patience, mut outcomes) = (Patience::default(), Vec::new());
        for seconds in [5, 5, 5, 5, 0, 3600, 3600, 3600] {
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
}
