//! Addresses for tests, and a TCP relay that can fall silent or be slow.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep_until},
};

/// A loopback address of its own, so that no other test takes the port while a server restarts.
pub(crate) fn private_address() -> SocketAddr {
    let [a, b, c] = [(); 3].map(|()| fastrand::u8(1..255));
    (Ipv4Addr::new(127, a, b, c), fastrand::u16(10_000..30_000)).into()
}

pub(crate) struct Relay {
    pub(crate) address: SocketAddr,
    server: watch::Sender<SocketAddr>,
    open: watch::Sender<bool>,
    delay: watch::Sender<Duration>,
    _task: JoinSet<()>,
}

impl Relay {
    pub(crate) async fn to(server: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, open) = (listener.local_addr().unwrap(), watch::Sender::new(true));
        let (mut task, is_open) = (JoinSet::new(), open.subscribe());
        let (delay, delays) = watch::channel(Duration::ZERO);
        let (server, servers) = watch::channel(server);
        task.spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let (mut is_open, delay, server) =
                    (is_open.clone(), delays.clone(), *servers.borrow());
                tokio::spawn(async move {
                    let Ok(mut far) = TcpStream::connect(server).await else { return };
                    tokio::select! {
                        biased;
                        _ = is_open.wait_for(|open| !open) => {}
                        _ = carry(&mut near, &mut far, delay) => return,
                    }
                    std::future::pending::<()>().await;
                });
            }
        });
        Self { address, server, open, delay, _task: task }
    }

    /// Leads new connections elsewhere, and leaves the others alone, as a load balancer does.
    pub(crate) fn lead_to(&self, server: SocketAddr) {
        self.server.send_replace(server);
    }

    /// A connection that meets a cut stays silent for ever, and is never closed.
    pub(crate) fn set_open(&self, open: bool) {
        self.open.send_replace(open);
    }

    /// Holds back all that the server says for so long.
    pub(crate) fn set_delay(&self, delay: Duration) {
        self.delay.send_replace(delay);
    }
}

async fn carry(
    near: &mut TcpStream,
    far: &mut TcpStream,
    delay: watch::Receiver<Duration>,
) -> io::Result<()> {
    let ((mut asked, mut told), (mut answers, mut requests)) = (near.split(), far.split());
    let (held, mut due) = mpsc::unbounded_channel();
    let hold = async move {
        let mut bytes = vec![0; 1 << 16];
        while let count @ 1.. = answers.read(&mut bytes).await? {
            _ = held.send((Instant::now() + *delay.borrow(), bytes[..count].to_vec()));
        }
        Ok(())
    };
    let pass_on = async {
        while let Some((at, bytes)) = due.recv().await {
            sleep_until(at).await;
            told.write_all(&bytes).await?;
        }
        told.shutdown().await
    };
    let ask = async {
        copy(&mut asked, &mut requests).await?;
        requests.shutdown().await
    };
    tokio::try_join!(ask, hold, pass_on).map(drop)
}
