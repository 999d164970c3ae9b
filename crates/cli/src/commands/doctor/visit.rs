//! One connection, made step by step as a client makes it, to see which step fails.

use std::{
    error::Error,
    fmt::{self, Display},
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
    time::Duration,
};

use decant_wire::{ADDRESS_HEADER, ClientFrame, Code, DoorFrame, json};
use futures_util::{SinkExt, StreamExt};
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{Message, client::IntoClientRequest, handshake::client::Request, http},
};

const STEP_TIME: Duration = Duration::from_secs(5);
/// What the visitor claims to be its address. It is reserved for documentation.
pub(super) const FORGED_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(203, 0, 113, 77));
/// Their answers together fill more than one packet of any usual network.
const PINGS: usize = 24;

type Why = Box<dyn Error>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Connect,
    Tls,
    Certificate,
    Upgrade,
    Login,
    LargePackets,
}

/// The step that failed, and why.
pub(super) struct Mishap {
    pub(super) step: Step,
    why: Why,
}

impl Display for Mishap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self.step {
            Step::Connect => "no connection",
            Step::Tls => "the TLS handshake fails",
            Step::Certificate => "clients refuse its certificate",
            Step::Upgrade => "no WebSocket opens",
            Step::Login => "a login fails",
            Step::LargePackets => "small packets get through, and large ones don't",
        };
        write!(f, "{what}: {}", self.why)
    }
}

/// What a connection that worked has shown.
pub(super) struct Visit {
    pub(super) own_address: IpAddr,
    pub(super) seen: Option<Seen>,
    pub(super) certificate: Option<CertificateDer<'static>>,
}

/// The client address that the node sees for this connection.
pub(super) struct Seen {
    pub(super) address: IpAddr,
    pub(super) is_from_proxy: bool,
}

pub(super) struct Visitor {
    tls: TlsConnector,
    token: Option<String>,
    /// The header in which the nodes look for a client's address.
    header: Option<http::HeaderName>,
}

impl Visitor {
    pub(super) fn new(ca: Option<String>, token: Option<String>, header: Option<String>) -> Self {
        let tls = crate::door::client_tls(ca);
        Self { tls: Arc::new(tls).into(), token, header: header.and_then(|name| name.parse().ok()) }
    }

    pub(super) async fn visit(&self, url: &str) -> Result<Visit, Mishap> {
        let request = step(Step::Connect, async { Ok(url.into_client_request()?) }).await?;
        let (uri, is_secure) = (request.uri().clone(), url.starts_with("wss://"));
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = uri.port_u16().unwrap_or(if is_secure { 443 } else { 80 });
        let (own_address, socket) = step(Step::Connect, async {
            let socket = TcpStream::connect((host, port)).await?;
            Ok((socket.local_addr()?.ip(), socket))
        })
        .await?;
        if !is_secure {
            let seen = self.converse(request, socket).await?;
            return Ok(Visit { own_address, seen, certificate: None });
        }
        let handshake =
            async { Ok(self.tls.connect(ServerName::try_from(host.to_owned())?, socket).await?) };
        let socket = step(Step::Tls, handshake).await.map_err(blame_certificate)?;
        let chain = socket.get_ref().1.peer_certificates();
        let certificate = chain.and_then(<[_]>::first).cloned();
        Ok(Visit { own_address, seen: self.converse(request, socket).await?, certificate })
    }

    async fn converse(
        &self,
        mut request: Request,
        socket: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<Option<Seen>, Mishap> {
        let (mut socket, answer) = step(Step::Upgrade, async {
            if let Some(name) = &self.header {
                request.headers_mut().insert(name, FORGED_ADDRESS.to_string().parse()?);
            }
            Ok(tokio_tungstenite::client_async(request, socket).await?)
        })
        .await?;
        step(Step::LargePackets, echo_pings(&mut socket)).await?;
        step(Step::Login, self.log_in(&mut socket)).await?;
        let _ = timeout(STEP_TIME, socket.close(None)).await;
        Ok(answer.headers().get(ADDRESS_HEADER).and_then(|value| {
            let (address, from) = value.to_str().ok()?.split_once("; from=")?;
            Some(Seen { address: address.parse().ok()?, is_from_proxy: from == "proxy" })
        }))
    }

    /// Without a token, a refusal at least shows that a node is there.
    async fn log_in(
        &self,
        socket: &mut WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
    ) -> Result<(), Why> {
        let token = self.token.clone().unwrap_or_default();
        let hello = ClientFrame::Hello { token, session: None, epoch: 0, window: 0, clock: false };
        socket.send(json::encode_client(&hello).into()).await?;
        match json::decode_door(next(socket).await?.to_text()?)? {
            DoorFrame::Welcome { .. } => Ok(()),
            DoorFrame::Error { why } if why.code == Code::Denied && self.token.is_none() => Ok(()),
            DoorFrame::Error { why } => Err(why.into()),
            other => Err(format!("{other:?} came instead of a welcome").into()),
        }
    }
}

async fn echo_pings(
    socket: &mut WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
) -> Result<(), Why> {
    let payload = |number| vec![number as u8; 125];
    for number in 1..=PINGS {
        socket.feed(Message::Ping(payload(number).into())).await?;
    }
    socket.flush().await?;
    // A proxy may answer only the last.
    while next(socket).await? != Message::Pong(payload(PINGS).into()) {}
    Ok(())
}

async fn next(
    socket: &mut WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
) -> Result<Message, Why> {
    Ok(socket.next().await.ok_or("the connection was closed")??)
}

async fn step<T>(step: Step, work: impl Future<Output = Result<T, Why>>) -> Result<T, Mishap> {
    let silent = |_| Err(format!("no answer in {STEP_TIME:?}").into());
    timeout(STEP_TIME, work).await.unwrap_or_else(silent).map_err(|why| Mishap { step, why })
}

fn blame_certificate(mishap: Mishap) -> Mishap {
    let inner = mishap.why.downcast_ref::<std::io::Error>().and_then(std::io::Error::get_ref);
    match inner.and_then(|error| error.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => Mishap { step: Step::Certificate, ..mishap },
        _ => mishap,
    }
}
