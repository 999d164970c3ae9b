//! Addresses for tests, and a TCP relay that can fall silent.

use std::net::{Ipv4Addr, SocketAddr};

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};

/// A loopback address of its own, so that no other test takes the port while a server restarts.
pub(crate) fn private_address() -> SocketAddr {
    let [a, b, c] = [(); 3].map(|()| fastrand::u8(1..255));
    (Ipv4Addr::new(127, a, b, c), fastrand::u16(10_000..30_000)).into()
}

pub(crate) struct Relay {
    pub(crate) address: SocketAddr,
    open: watch::Sender<bool>,
    _task: JoinSet<()>,
}

impl Relay {
    pub(crate) async fn to(server: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, open) = (listener.local_addr().unwrap(), watch::Sender::new(true));
        let (mut task, is_open) = (JoinSet::new(), open.subscribe());
        task.spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let mut is_open = is_open.clone();
                tokio::spawn(async move {
                    let Ok(mut far) = TcpStream::connect(server).await else { return };
                    tokio::select! {
                        biased;
                        _ = is_open.wait_for(|open| !open) => {}
                        _ = copy_bidirectional(&mut near, &mut far) => return,
                    }
                    std::future::pending::<()>().await;
                });
            }
        });
        Self { address, open, _task: task }
    }

    /// A connection that meets a cut stays silent for ever, and is never closed.
    pub(crate) fn set_open(&self, open: bool) {
        self.open.send_replace(open);
    }
}
