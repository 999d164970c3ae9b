//! Deadlines, and the bound on connections.
//!
//! Small requests have connections of their own, so that an actor can wake during a large upload.

use std::{sync::Arc, time::Duration};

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
const PATIENCE: Duration = Duration::from_secs(3);
/// A transfer that is slower than this counts as failed.
const LEAST_BYTES_PER_SECOND: u64 = 4_000_000;

pub(crate) struct Lanes {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Lanes {
    pub(crate) fn new() -> Self {
        let lane = |connections| Arc::new(Semaphore::new(connections));
        Self { small: lane(SMALL_CONNECTIONS), large: lane(LARGE_CONNECTIONS) }
    }

    /// Runs work that moves `bytes`, for a request that was made at `began`.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        began: Instant,
        bytes: u64,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let transfer = Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_SECOND as f64);
        let allowed = PATIENCE + transfer;
        let small = bytes <= SMALL_BYTES;
        let connection =
            enter(if small { &self.small } else { &self.large }, began, allowed).await?;
        let work = async move {
            let _connection = connection;
            timeout_at(began + allowed, work).await.map_err(|_| Error::late())?
        };
        if small {
            return work.await;
        }
        // Signing a gigabyte takes a second or more, in which it would stall all else on its thread.
        let thread = spawn_blocking(move || Handle::current().block_on(work));
        let ended = timeout_at(began + allowed, thread).await.map_err(|_| Error::late())?;
        ended.map_err(|why| Error::Unreachable(why.to_string()))?
    }

    /// A connection for work whose size nobody knows, and whose steps have deadlines of their own.
    pub(crate) async fn enter_small(&self, began: Instant) -> Result<OwnedSemaphorePermit, Error> {
        enter(&self.small, began, PATIENCE).await
    }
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
