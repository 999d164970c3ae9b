//! Looks up the addresses of etcd, of a bucket's servers, and of others that are asked over HTTP.
//!
//! A client has a few seconds to connect, and a lookup needs more than that if a name server is silent. A longer limit would keep
//! requests waiting on a dead address. So a late lookup runs on, and the last one's addresses stand in for it.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use tokio::{task::spawn_blocking, time::timeout};

/// This leaves a request most of its time.
const LOOKUP_IS_LATE: Duration = Duration::from_secs(1);

type Found = io::Result<Vec<IpAddr>>;

/// What the last lookup of each name has found.
#[derive(Debug, Clone)]
pub struct Names(Arc<Mutex<HashMap<String, Last>>>);

#[derive(Debug, Clone, PartialEq)]
enum Last {
    /// The name's first lookup has yet to end.
    Awaited,
    Found(Vec<IpAddr>),
    Failed,
}

impl Names {
    /// All clients share what is known, since some last for only one request.
    pub fn of_process() -> Self {
        static NAMES: LazyLock<Names> = LazyLock::new(|| Names(Arc::default()));
        NAMES.clone()
    }

    /// Looks a name up. If that is late, gives what the last lookup has found.
    pub async fn addresses_of(&self, host: &str) -> Found {
        self.find(host, look_up(host.to_owned())).await
    }

    /// The same in a random order, so that connections spread over the servers, and the next try may reach another.
    pub async fn shuffled_addresses_of(&self, host: &str) -> Found {
        let mut addresses = self.addresses_of(host).await?;
        fastrand::shuffle(&mut addresses);
        Ok(addresses)
    }

    /// Whether some name's first lookup is under way, so that its server can't have been asked yet.
    pub fn awaits_first_lookup(&self) -> bool {
        self.last().values().any(|last| *last == Last::Awaited)
    }

    async fn find(
        &self,
        host: &str,
        lookup: impl Future<Output = Found> + Send + 'static,
    ) -> Found {
        self.last().entry(host.to_owned()).or_insert(Last::Awaited);
        // In a task of its own, since the caller may give up first.
        let mut task = tokio::spawn(self.clone().note(host.to_owned(), lookup));
        if let Ok(ended) = timeout(LOOKUP_IS_LATE, &mut task).await {
            return ended?;
        }
        let last = self.last().get(host).cloned();
        match last {
            Some(Last::Found(addresses)) => Ok(addresses),
            Some(Last::Awaited | Last::Failed) | None => task.await?,
        }
    }

    async fn note(self, host: String, lookup: impl Future<Output = Found>) -> Found {
        let found = lookup.await;
        let last = found.as_ref().map_or(Last::Failed, |addresses| Last::Found(addresses.clone()));
        self.last().insert(host, last);
        found
    }

    fn last(&self) -> MutexGuard<'_, HashMap<String, Last>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn look_up(host: String) -> Found {
    let found = spawn_blocking(move || (host, 0).to_socket_addrs()).await??;
    Ok(found.map(|address| address.ip()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last byte of the address that a connection gets in its 5 s, if the lookup gives `byte` after `ms`.
    async fn connect(names: &Names, ms: u64, byte: Option<u8>) -> Option<u8> {
        let lookup = async move {
            tokio::time::sleep(Duration::from_millis(ms)).await;
            Ok(vec![IpAddr::from([10, 0, 0, byte.ok_or(io::ErrorKind::NotFound)?])])
        };
        let found = timeout(Duration::from_secs(5), names.find("bucket", lookup)).await;
        tokio::time::sleep(Duration::from_millis(ms)).await;
        match found.ok()?.ok()?[..] {
            [IpAddr::V4(address)] => Some(address.octets()[3]),
            _ => unreachable!("each lookup gives one address"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lookup_that_is_too_late_for_its_connection_serves_the_next() {
        let names = Names(Arc::default());
        assert_eq!(connect(&names, 5010, Some(1)).await, None);
        assert_eq!(connect(&names, 5010, Some(2)).await, Some(1));
        assert_eq!(connect(&names, 5010, Some(2)).await, Some(2));
    }

    #[tokio::test(start_paused = true)]
    async fn no_address_stands_in_for_a_prompt_lookup_or_outlives_a_failed_one() {
        let names = Names(Arc::default());
        assert_eq!(connect(&names, 2000, Some(1)).await, Some(1));
        assert_eq!(connect(&names, 10, Some(2)).await, Some(2));
        assert_eq!(connect(&names, 10, None).await, None);
        assert_eq!(connect(&names, 5010, Some(3)).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_lookup_is_awaited_even_if_it_fails() {
        let names = Names(Arc::default());
        for is_first in [true, false] {
            let meanwhile = async {
                tokio::time::sleep(Duration::from_secs(10)).await;
                names.awaits_first_lookup()
            };
            let (_, is_awaited) = tokio::join!(connect(&names, 20_000, None), meanwhile);
            assert_eq!((is_awaited, names.awaits_first_lookup()), (is_first, false));
        }
    }
}
