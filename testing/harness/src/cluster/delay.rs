//! A proxy that makes a server on this machine seem as far away as a cloud's.

use std::{io, net::SocketAddr, time::Duration};

use anyhow::Result;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::namespace::Namespace;

const CHUNK_BYTES: usize = 256 << 10;
/// How many chunks of one connection may wait, which bounds its memory and not its speed.
const MOST_CHUNKS: usize = 256;

/// Holds all that clients send for a fixed time. Chunks wait side by side, so a large request is
/// delayed once, like a small one. It stops when it is dropped.
pub(super) struct DelayingProxy(Option<Runtime>);

impl DelayingProxy {
    pub(super) fn start(
        network: &Namespace,
        front: SocketAddr,
        server: SocketAddr,
        delay: Duration,
    ) -> Result<Self> {
        let listener = network.inside(|| Ok(std::net::TcpListener::bind(front)?))?;
        listener.set_nonblocking(true)?;
        let network = network.clone();
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .on_thread_start(move || network.enter().expect("we made this namespace"))
            .enable_all()
            .build()?;
        runtime.spawn(async move {
            let listener = TcpListener::from_std(listener).expect("this runtime has IO");
            loop {
                match listener.accept().await {
                    Ok((client, _)) => drop(tokio::spawn(relay(client, server, delay))),
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        });
        Ok(Self(Some(runtime)))
    }
}

impl Drop for DelayingProxy {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

async fn relay(mut client: TcpStream, server: SocketAddr, delay: Duration) -> io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((mut from_client, mut to_client), (mut from_server, mut to_server)) =
        (client.split(), server.split());
    let (hold, mut held) = mpsc::channel::<(Instant, Vec<u8>)>(MOST_CHUNKS);
    let take = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let length @ 1.. = from_client.read(&mut buffer).await? {
            let _ = hold.send((Instant::now() + delay, buffer[..length].to_vec())).await;
        }
        Ok(())
    };
    let pass_on = async {
        while let Some((due, chunk)) = held.recv().await {
            sleep_until(due).await;
            to_server.write_all(&chunk).await?;
        }
        to_server.shutdown().await
    };
    let answer = async {
        let mut from_server = tokio::io::BufReader::with_capacity(CHUNK_BYTES, &mut from_server);
        tokio::io::copy_buf(&mut from_server, &mut to_client).await?;
        to_client.shutdown().await
    };
    tokio::try_join!(take, pass_on, answer).map(drop)
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{Shutdown, TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn a_request_of_many_chunks_arrives_whole_and_late() {
        let (delay, request) = (Duration::from_millis(100), vec![7; 20 * CHUNK_BYTES]);
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().unwrap();
        let front = SocketAddr::from(([127, 0, 0, 2], address.port()));
        let _proxy = DelayingProxy::start(&Namespace::host(), front, address, delay).unwrap();
        let (begun, mut client) = (Instant::now(), TcpStream::connect(front).unwrap());
        client.write_all(&request).and_then(|()| client.shutdown(Shutdown::Write)).unwrap();

        let (mut served, mut arrived) = (server.accept().unwrap().0, Vec::new());
        served.peek(&mut [0]).unwrap();
        assert!(begun.elapsed() >= delay);
        served.read_to_end(&mut arrived).unwrap();
        assert!(arrived == request);
        served.write_all(b"done").unwrap();
        drop(served);
        assert_eq!(std::io::read_to_string(client).unwrap(), "done");
    }
}
