//! The clients of this process. A handle is a number, so a stale one is an error and no crash.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use decant_client::{Config, polled::PolledClient};
use decant_data::item::{self, Item};
use decant_wire::Message;
use tokio::runtime::{Builder, Runtime};

use crate::{
    error::{Error, Result},
    events::Events,
    types::{DecantClient, DecantCode},
};

/// How long destroying a client waits for its threads. Only the look-up of a door's name can take so long.
const SHUTDOWN: Duration = Duration::from_millis(100);

static CLIENTS: Mutex<BTreeMap<DecantClient, Arc<Mutex<Client>>>> = Mutex::new(BTreeMap::new());
static NEXT_HANDLE: AtomicU64 = AtomicU64::new(1);

pub(crate) struct Client {
    pub(crate) polled: PolledClient,
    pub(crate) events: Events,
    _network: Network,
}

/// Each client has its own thread, so none is left when a game unloads the library.
struct Network(Option<Runtime>);

impl Drop for Network {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|runtime| runtime.shutdown_timeout(SHUTDOWN));
    }
}

pub(crate) fn create(config: Config, renews_tokens: bool) -> Result<DecantClient> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("decant-client").enable_all();
    // A write to a broken socket would otherwise kill a program that doesn't ignore the signal, as Rust's do.
    #[cfg(unix)]
    builder.on_thread_start(|| {
        use nix::sys::signal::{SigSet, Signal};
        SigSet::from(Signal::SIGPIPE).thread_block().expect("it is a valid signal");
    });
    let runtime = builder.build().map_err(|why| {
        Error::new(DecantCode::Internal, format!("the client's thread can't start: {why}"))
    })?;
    let polled = {
        let _inside = runtime.enter();
        PolledClient::start(config, renews_tokens)?
    };
    let client = Client { polled, events: Events::default(), _network: Network(Some(runtime)) };
    let handle = NEXT_HANDLE.fetch_add(1, Relaxed);
    lock(&CLIENTS)?.insert(handle, Arc::new(Mutex::new(client)));
    Ok(handle)
}

pub(crate) fn destroy(handle: DecantClient) -> Result {
    let client = lock(&CLIENTS)?.remove(&handle);
    client.map(drop).ok_or_else(|| stale(handle))
}

pub(crate) fn with<T>(
    handle: DecantClient,
    call: impl FnOnce(&mut Client) -> Result<T>,
) -> Result<T> {
    let client = lock(&CLIENTS)?.get(&handle).cloned().ok_or_else(|| stale(handle))?;
    call(&mut *lock(&client)?)
}

/// Checks what Rust's types would have made sure of.
pub(crate) fn message(name: &str, body: &[u8]) -> Result<Message> {
    let bytes = name.len() + body.len();
    if bytes > decant_client::session::MAX_SEND_BYTES {
        return Err(decant_client::Error::TooLarge(bytes).into());
    }
    let mut rest = body;
    if item::take_value(&mut rest).is_none() || !rest.is_empty() {
        return Err(Error::invalid(format!("the body of {name:?} is not one MessagePack value")));
    }
    rest = body;
    while let Some(item) = item::take(&mut rest) {
        if matches!(item, Item::Text(text) if str::from_utf8(text).is_err()) {
            return Err(Error::invalid(format!("a text in the body of {name:?} is not UTF-8")));
        }
    }
    Ok(Message { name: name.into(), body: Bytes::copy_from_slice(body) })
}

fn lock<T>(mutex: &Mutex<T>) -> Result<MutexGuard<'_, T>> {
    mutex.lock().map_err(|_| Error::new(DecantCode::Internal, "an earlier call has panicked"))
}

fn stale(handle: DecantClient) -> Error {
    Error::invalid(format!("no client has the handle {handle}; it may have been destroyed"))
}
