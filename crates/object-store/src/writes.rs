//! Bounds the threads that write small files to a folder.
//!
//! A write keeps its thread until the disk has synced it, even if its caller has given up and tried again. If each try had a
//! thread, a slow disk would get ever more of them. So a write keeps one of a few slots until it really ends.

use std::{pin::pin, sync::Arc, time::Duration};

use tokio::{sync::Semaphore, time::timeout};

use crate::{Error, lanes::PATIENCE};

const SLOTS: usize = 16;
/// A write that takes this long gives its slot up. It may never end, though the folder has been mounted anew.
const HUNG_AFTER: Duration = PATIENCE.saturating_mul(5);

#[derive(Clone)]
pub(crate) struct Writes(Arc<Semaphore>);

impl Default for Writes {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(SLOTS)))
    }
}

impl Writes {
    /// Waits for a slot, and then runs the write to its end, even if the caller gives up.
    pub(crate) async fn run(
        self,
        write: impl Future<Output = Result<(), Error>> + Send + 'static,
    ) -> Result<(), Error> {
        let slot = self.0.acquire_owned().await.expect("it is never closed");
        let task = tokio::spawn(async move {
            let mut write = pin!(write);
            let in_time = timeout(HUNG_AFTER, &mut write).await;
            drop(slot);
            match in_time {
                Ok(result) => result,
                Err(_) => write.await,
            }
        });
        task.await.map_err(|why| Error::Unreachable(why.to_string()))?
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn repeats_of_slow_writes_take_few_threads_and_hung_writes_block_no_later_one() {
        let (writes, begun) = (Writes::default(), Arc::new(Semaphore::new(0)));
        let hang = |_| {
            let begun = begun.clone();
            let write = async move {
                begun.add_permits(1);
                pending().await
            };
            timeout(PATIENCE, writes.clone().run(write))
        };
        for _ in 0..4 {
            join_all((0..64).map(hang)).await;
        }
        assert_eq!(begun.available_permits(), SLOTS);
        assert_eq!(timeout(HUNG_AFTER, writes.clone().run(async { Ok(()) })).await, Ok(Ok(())));
    }
}
