//! The files of a folder whose opening hangs.
//!
//! Each try keeps a thread for as long as it hangs, and all requests share the threads. So such a file is tried ever more
//! rarely, and at once when a try ends. Such repeats may take only a part of the threads.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tokio::time::Instant;

use crate::{Error, MOST_SPARE_THREADS, lanes::PATIENCE};

/// Each try comes this many times as long after the first as the one before did.
const BACKOFF: u32 = 4;
const MOST_REPEATS: usize = MOST_SPARE_THREADS / 8;

/// For each key, when its open tries began.
#[derive(Clone, Default)]
pub(crate) struct Hangs(Arc<Mutex<HashMap<String, Vec<Instant>>>>);

impl Hangs {
    /// Runs the call to its end, even if the caller gives up.
    pub(crate) async fn watch<T: Send + 'static>(
        self,
        key: String,
        call: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let began = Instant::now();
        if must_wait(&self.tries(), &key, began) {
            return Err(Error::late());
        }
        self.tries().entry(key.clone()).or_default().push(began);
        let task = tokio::spawn(async move {
            let result = call.await;
            self.tries().remove(&key);
            result
        });
        task.await.map_err(|why| Error::Unreachable(why.to_string()))?
    }

    fn tries(&self) -> MutexGuard<'_, HashMap<String, Vec<Instant>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn must_wait(all: &HashMap<String, Vec<Instant>>, key: &str, now: Instant) -> bool {
    let Some((&first, &last)) = all.get(key).and_then(|it| it.first().zip(it.last())) else {
        return false;
    };
    let repeats = || all.values().map(|tries| tries.len() - 1).sum::<usize>();
    now - first >= PATIENCE
        && (now - first < (last - first).max(PATIENCE) * BACKOFF || repeats() >= MOST_REPEATS)
}

#[cfg(test)]
mod tests {
    use std::{future::pending, time::Duration};

    use super::*;
    use crate::lanes::promptly;

    #[tokio::test(start_paused = true)]
    async fn a_file_that_hangs_for_an_hour_takes_few_threads_and_holds_up_no_other() {
        let (hangs, until) = (Hangs::default(), Instant::now() + Duration::from_secs(3600));
        let mut threads = 0;
        while Instant::now() < until {
            let call = hangs.clone().watch::<()>("a".into(), pending());
            threads += u32::from(tokio::time::timeout(PATIENCE, call).await.is_err());
            assert_eq!(hangs.clone().watch("b".into(), async { Ok(()) }).await, Ok(()));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(threads, 6);
    }

    /// Tries each of so many files now and then for an hour, and demands that a thread is left for other requests.
    async fn hang_for_an_hour(files: usize) {
        let hangs = Hangs::default();
        for seconds in [20, 100, 500, 3000, 0] {
            for file in 0..files {
                let call = hangs.clone().watch::<()>(file.to_string(), pending());
                let _ = tokio::time::timeout(Duration::ZERO, call).await;
            }
            tokio::time::sleep(Duration::from_secs(seconds)).await;
        }
        let threads: usize = hangs.tries().values().map(Vec::len).sum();
        assert!(threads < MOST_SPARE_THREADS, "the files have taken all threads");
    }

    #[tokio::test(start_paused = true)]
    async fn thousands_of_files_that_hang_for_an_hour_leave_threads_for_the_others() {
        hang_for_an_hour(3500).await;
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the files have taken all threads")]
    async fn known_issue_any_number_of_files_may_hang() {
        hang_for_an_hour(4000).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_is_tried_again_as_soon_as_it_hangs_no_more() {
        let (hangs, (end, ended)) = (Hangs::default(), tokio::sync::oneshot::channel());
        let call = async { ended.await.unwrap() };
        assert_eq!(promptly(hangs.clone().watch("a".into(), call)).await, Err(Error::late()));
        end.send(Ok(())).unwrap();
        tokio::task::yield_now().await;
        assert_eq!(hangs.watch("a".into(), async { Ok(()) }).await, Ok(()));
    }
}
