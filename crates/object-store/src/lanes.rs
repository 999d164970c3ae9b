//! Deadlines, and the bound on connections.
//!
//! Small requests have connections of their own, so that an actor can wake during a large upload.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    task::spawn_blocking,
    time::{Instant, timeout, timeout_at},
};

use crate::Error;

/// The most bytes that a small request moves.
pub(crate) const SMALL_BYTES: u64 = 1 << 20;
const SMALL_CONNECTIONS: usize = 64;
const LARGE_CONNECTIONS: usize = 16;
pub(crate) const CONNECTIONS: usize = SMALL_CONNECTIONS + LARGE_CONNECTIONS;
/// The deadline for a request that transfers almost no data.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
/// A transfer that is slower than this counts as failed.
const LEAST_BYTES_PER_SECOND: u64 = 4_000_000;
/// Requests to a slow store get at most this many times their usual time.
pub(crate) const LONGEST_STRETCH: u32 = 16;
/// A read that goes on bringing bytes gets at most this many times its usual time.
const LONGEST_READ: u32 = 64;

/// When a request is given up.
pub(crate) struct Deadline {
    began: Instant,
    allowed: Duration,
    /// When its last bytes came, in milliseconds since it began.
    progress: AtomicU64,
}

impl Deadline {
    fn new(began: Instant, allowed: Duration) -> Arc<Self> {
        Arc::new(Self { began, allowed, progress: AtomicU64::new(0) })
    }

    /// Puts it off, since bytes have come.
    pub(crate) fn note_progress(&self) {
        self.progress.store(self.began.elapsed().as_millis() as u64, Relaxed);
    }

    fn at(&self) -> Instant {
        let stalled = Duration::from_millis(self.progress.load(Relaxed)) + PATIENCE;
        self.began + stalled.clamp(self.allowed, self.allowed * LONGEST_READ)
    }

    async fn limit<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let mut work = pin!(work);
        loop {
            let at = self.at();
            match timeout_at(at, &mut work).await {
                Err(_) if self.at() > at => {}
                ended => return ended.map_err(|_| Error::late()),
            }
        }
    }
}

pub(crate) struct Lanes {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
    /// How many times its usual time the next upload gets.
    stretch: AtomicU32,
}

impl Lanes {
    pub(crate) fn new() -> Self {
        let lane = |connections| Arc::new(Semaphore::new(connections));
        Self {
            small: lane(SMALL_CONNECTIONS),
            large: lane(LARGE_CONNECTIONS),
            stretch: AtomicU32::new(1),
        }
    }

    /// Runs a read of `bytes`, for a request that was made at `began`, and whose answer may begin after `patience`. It goes on for as long as it
    /// notes progress.
    ///
    /// Reads share the node's bandwidth. If all gave up just before their ends and began again, none
    /// would ever end. One that stands still is given up soon, because players wait for it, and a
    /// new connection may well be quicker.
    pub(crate) async fn download<T: Send + 'static, F>(
        &self,
        began: Instant,
        patience: Duration,
        bytes: u64,
        work: impl FnOnce(Arc<Deadline>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let deadline = Deadline::new(began, usual_time(bytes) - PATIENCE + patience);
        self.run_within(deadline.clone(), bytes, work(deadline)).await
    }

    /// Runs an upload, which gets more time after others were late.
    ///
    /// A store that many nodes overload is too slow for each of them. If all gave up halfway and
    /// began again, it would stay overloaded for ever, and store nothing.
    pub(crate) async fn upload(
        &self,
        began: Instant,
        bytes: u64,
        work: impl Future<Output = Result<(), Error>> + Send + 'static,
    ) -> Result<(), Error> {
        let (usual, stretch) = (usual_time(bytes), self.stretch.load(Relaxed));
        let outcome = self.run_within(Deadline::new(began, usual * stretch), bytes, work).await;
        if outcome.is_err() && began.elapsed() >= usual * stretch {
            self.stretch.fetch_max((stretch * 2).min(LONGEST_STRETCH), Relaxed);
        } else if outcome.is_ok() && began.elapsed() < usual * stretch / 4 {
            self.stretch.store((stretch / 2).max(1), Relaxed);
        }
        outcome
    }

    async fn run_within<T: Send + 'static>(
        &self,
        deadline: Arc<Deadline>,
        bytes: u64,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let small = bytes <= SMALL_BYTES;
        let (lane, own) = (if small { &self.small } else { &self.large }, deadline.clone());
        let connection = enter(lane, deadline.began, deadline.allowed).await?;
        let work = async move {
            let _connection = connection;
            own.limit(work).await?
        };
        if small {
            return work.await;
        }
        // Signing a gigabyte takes a second or more, in which it would stall all else on its thread.
        let thread = spawn_blocking(move || Handle::current().block_on(work));
        deadline.limit(thread).await?.map_err(|why| Error::Unreachable(why.to_string()))?
    }

    /// A connection for work whose size nobody knows, and whose steps have deadlines of their own.
    pub(crate) async fn enter_small(&self, began: Instant) -> Result<OwnedSemaphorePermit, Error> {
        enter(&self.small, began, PATIENCE).await
    }
}

fn usual_time(bytes: u64) -> Duration {
    PATIENCE + Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_SECOND as f64)
}

/// A request stops waiting while it still has a third of its time. Otherwise, in a long queue,
/// every one would start just before its deadline, and none would finish.
async fn enter(
    lane: &Arc<Semaphore>,
    began: Instant,
    allowed: Duration,
) -> Result<OwnedSemaphorePermit, Error> {
    let entered = timeout_at(began + allowed * 2 / 3, lane.clone().acquire_owned()).await;
    let busy = || Error::Unreachable("all connections are waiting for earlier requests".into());
    entered.ok().and_then(Result::ok).ok_or_else(busy)
}

/// Gives a deadline to a call that transfers almost no data.
pub(crate) async fn promptly<T>(
    call: impl Future<Output = Result<T, impl Into<Error>>>,
) -> Result<T, Error> {
    timeout(PATIENCE, call).await.map_err(|_| Error::late())?.map_err(Into::into)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn uploads_get_through_to_a_slow_store_and_a_quick_one_gets_the_short_deadline_back() {
        let lanes = Lanes::new();
        let mut outcomes = Vec::new();
        for seconds in [10, 10, 10, 10, 0, 0, 10] {
            let upload = async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                Ok(())
            };
            outcomes.push(lanes.upload(Instant::now(), 1000, upload).await.is_ok());
        }
        assert_eq!(outcomes, [false, false, true, true, true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_is_given_up_when_it_stands_still_and_not_for_being_slow() {
        let (lanes, mut outcomes) = (Lanes::new(), Vec::new());
        for gaps in [vec![2; 30], vec![2, 2, 2, 60], vec![2; 1000], vec![60]] {
            let began = Instant::now();
            let read = |deadline: Arc<Deadline>| async move {
                for seconds in gaps {
                    tokio::time::sleep(Duration::from_secs(seconds)).await;
                    deadline.note_progress();
                }
                Ok(())
            };
            outcomes.push((
                lanes.download(began, PATIENCE, 0, read).await.is_ok(),
                began.elapsed().as_secs(),
            ));
        }
        assert_eq!(outcomes, [(true, 60), (false, 9), (false, 192), (false, 3)]);
    }
}
