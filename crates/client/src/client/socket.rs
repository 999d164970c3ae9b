//! One WebSocket, and the task that reads and writes it.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use decant_wire::{ClientFrame, DecodeError, binary};
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use tokio::sync::{Notify, oneshot};
use tokio_tungstenite::{
    Connector, connect_async_tls_with_config,
    tungstenite::{self, Message, protocol::WebSocketConfig},
};

use super::{driver::Driver, tls};
use crate::session::Link;

/// How long closing the WebSocket may take. The peer may be dead.
const GOODBYE: Duration = Duration::from_secs(1);

/// The driver's end of a socket. Dropping it hangs up.
pub(super) struct Socket {
    /// Whole WebSocket messages. The door's grants bound them.
    unsent: Vec<Vec<u8>>,
    writable: Arc<Notify>,
    _hangup: oneshot::Sender<Infallible>,
}

#[derive(Debug, thiserror::Error)]
enum Broken {
    #[error(transparent)]
    WebSocket(#[from] tungstenite::Error),
    #[error(transparent)]
    Frame(#[from] DecodeError),
    #[error("the door closed the connection")]
    Closed,
}

impl Socket {
    pub(super) fn open(driver: Arc<Driver>, link: Link, url: Arc<str>) -> Self {
        let (_hangup, hung_up) = oneshot::channel();
        let writable = Arc::new(Notify::new());
        let socket = Self { unsent: Vec::new(), writable: writable.clone(), _hangup };
        driver.runtime.clone().spawn(async move {
            if let Err(broken) = run(&driver, link, &url, &writable, hung_up).await {
                driver.drive(|state| {
                    state.sockets.remove(&link);
                    state.last_failure = format!("{url}: {broken}");
                    state.session.handle_broken(Instant::now(), link);
                });
            }
        });
        socket
    }

    /// Frames that pile up before the task runs share a WebSocket message.
    pub(super) fn queue(&mut self, frame: &ClientFrame) {
        binary::queue_client(frame, &mut self.unsent);
        self.writable.notify_one();
    }
}

async fn run(
    driver: &Arc<Driver>,
    link: Link,
    url: &str,
    writable: &Notify,
    mut hung_up: oneshot::Receiver<Infallible>,
) -> Result<(), Broken> {
    let config = WebSocketConfig::default().read_buffer_size(16 << 10);
    let system = || url.starts_with("wss://").then(|| tls::SYSTEM.clone());
    let tls = driver.tls.clone().or_else(system).map(Connector::Rustls);
    let (socket, _) = tokio::select! {
        socket = connect_async_tls_with_config(url, Some(config), true, tls) => socket?,
        _ = &mut hung_up => return Ok(()),
    };
    driver.drive(|state| state.session.handle_opened(Instant::now(), link));
    let (mut sink, stream) = socket.split();
    tokio::select! {
        Err(broken) = read(driver, link, stream) => Err(broken),
        Err(broken) = write(driver, link, writable, &mut sink) => Err(broken),
        _ = hung_up => {
            drop(tokio::time::timeout(GOODBYE, sink.close()).await);
            Ok(())
        }
    }
}

async fn read(
    driver: &Arc<Driver>,
    link: Link,
    mut stream: impl Stream<Item = tungstenite::Result<Message>> + Unpin,
) -> Result<Infallible, Broken> {
    loop {
        let mut message = match stream.next().await.ok_or(Broken::Closed)?? {
            // A copy, or each unread push would keep the whole read buffer alive.
            Message::Binary(message) => Bytes::copy_from_slice(&message),
            Message::Close(_) => return Err(Broken::Closed),
            _ => continue,
        };
        driver.drive(|state| {
            let now = Instant::now();
            while !message.is_empty() {
                state.session.handle_frame(now, link, binary::decode_door(&mut message)?);
            }
            Ok::<(), DecodeError>(())
        })?;
        tokio::task::coop::consume_budget().await;
    }
}

async fn write(
    driver: &Arc<Driver>,
    link: Link,
    writable: &Notify,
    sink: &mut (impl Sink<Message, Error = tungstenite::Error> + Unpin),
) -> Result<Infallible, Broken> {
    loop {
        writable.notified().await;
        let unsent = driver.drive(|state| {
            state.sockets.get_mut(&link).map(|socket| std::mem::take(&mut socket.unsent))
        });
        for message in unsent.into_iter().flatten() {
            sink.feed(Message::binary(message)).await?;
        }
        sink.flush().await?;
    }
}
