//! A client with no logic of its own, which can therefore send anything, and reads only when it is
//! told to.
//!
//! Its calls return the refusals of the cluster. If the connection itself fails, they panic.

use std::{net::TcpStream, sync::Arc};

use decant_wire::{
    Address, Binding, Channel, ClientFrame, Delivery, DoorFrame, Failure, Message, json, typed,
};
use rustls::{
    ClientConfig, ConfigBuilder, RootCertStore,
    client::WantsClientCert,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::{Serialize, de::DeserializeOwned};
use tungstenite::{
    Connector, WebSocket, protocol::frame::coding::CloseCode, stream::MaybeTlsStream,
};

use crate::{PATIENCE, cluster::Cluster};

/// The channel on which a [`RawClient`] joins and sends.
pub const CHANNEL: Channel = Channel(1);

/// One WebSocket to a node.
pub struct RawClient {
    /// For messages that are not frames of the protocol.
    pub socket: WebSocket<MaybeTlsStream<TcpStream>>,
    /// The joins that it sends again if the door asks for that.
    pub joins: Vec<(Channel, ClientFrame)>,
}

/// The start of a TLS configuration that trusts the cluster's authority.
pub fn trusting(cluster: &Cluster) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let mut roots = RootCertStore::empty();
    let ca = CertificateDer::from_pem_slice(cluster.credentials().ca.as_bytes());
    roots.add(ca.unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = ClientConfig::builder_with_provider(provider.into());
    builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots)
}

/// Connects to the host and port of a URL.
pub fn dial(url: &str) -> TcpStream {
    let stream = TcpStream::connect(url.split('/').nth(2).unwrap_or(url)).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

impl RawClient {
    /// Opens a WebSocket to any URL.
    pub fn at(url: &str, connector: Connector) -> Self {
        let opened = tungstenite::client_tls_with_config(url, dial(url), None, Some(connector));
        Self { socket: opened.unwrap().0, joins: Vec::new() }
    }

    /// A connection that has said nothing yet.
    pub fn stranger(cluster: &Cluster, node: &str) -> Self {
        Self::stranger_at(cluster, &cluster.client_url(node))
    }

    /// The same at a URL of the cluster, such as a door's.
    pub fn stranger_at(cluster: &Cluster, url: &str) -> Self {
        Self::at(url, Connector::Rustls(Arc::new(trusting(cluster).with_no_client_auth())))
    }

    /// Opens connection number `epoch` of this subject's one resumable session, at some door.
    pub fn resumable(cluster: &Cluster, subject: &str, epoch: u32) -> Result<Self, Failure> {
        let doors = cluster.doors();
        let mut client = Self::stranger_at(cluster, &doors[epoch as usize % doors.len()]);
        let token = cluster.token(subject, &["*"], false);
        client.greet(token, Some(format!("{subject:-<32}")), epoch).map(|()| client)
    }

    /// A plain session with this actor.
    pub fn joined(cluster: &Cluster, node: &str, actor: &str) -> Self {
        let mut client = Self::stranger(cluster, node);
        client.hello(&cluster.token("player", &["*"], false), None).unwrap();
        client.join(actor).unwrap();
        client
    }

    /// Logs in. A session with a name can be resumed.
    pub fn hello(&mut self, token: &str, session: Option<&str>) -> Result<(), Failure> {
        self.greet(token.into(), session.map(Into::into), 1)
    }

    /// Logs in as connection number `epoch` of a session.
    pub fn greet(
        &mut self,
        token: String,
        session: Option<String>,
        epoch: u32,
    ) -> Result<(), Failure> {
        self.send(&ClientFrame::Hello { token, session, epoch, window: 0, clock: false });
        self.wait_for(|frame| match frame {
            DoorFrame::Welcome { .. } => Some(()),
            other => panic!("{other:?} came instead of a welcome"),
        })
    }

    /// Opens the channel to an actor, without its broadcasts.
    pub fn join(&mut self, actor: &str) -> Result<Binding, Failure> {
        let actor = actor.parse().unwrap();
        self.send(&ClientFrame::Join {
            channel: CHANNEL,
            actor,
            subscribe: false,
            repeat: None,
            stamp: None,
        });
        self.wait_for(|frame| match frame {
            DoorFrame::Joined { binding, .. } => Some(binding),
            _ => None,
        })
    }

    /// Sends a join again that an earlier connection has had no answer to.
    pub fn repeat_join(&mut self, actor: &str) {
        let (channel, actor) = (CHANNEL, actor.parse().unwrap());
        self.send(&ClientFrame::Join {
            channel,
            actor,
            subscribe: false,
            repeat: Some(0),
            stamp: None,
        });
    }

    /// Opens the channel with its broadcasts. No other frame may come before the answer.
    pub fn subscribe(&mut self, actor: &Address) -> Result<Binding, Failure> {
        self.send(&ClientFrame::Join {
            channel: CHANNEL,
            actor: actor.clone(),
            subscribe: true,
            repeat: None,
            stamp: None,
        });
        self.wait_for(|frame| match frame {
            DoorFrame::Joined { binding, .. } => Some(binding),
            other => panic!("{other:?} came instead of a binding"),
        })
    }

    /// Resumes the channel as a client that saw no acknowledgement and no delivery.
    pub fn resume(&mut self, actor: &Address, binding: Binding) {
        let actor = actor.clone();
        self.send(&ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 0, received: 0 });
    }

    /// Sends a message with this sequence number, and wants no answer.
    pub fn tell(&mut self, seq: u64, message: &impl typed::Message) {
        let (seq, message) = (Some(seq), typed::pack(message).unwrap());
        self.send(&ClientFrame::Send { channel: CHANNEL, seq, received: 0, ask: false, message });
    }

    /// Sends a message on a plain session, and waits for its answer.
    pub fn call<M: typed::Message>(&mut self, message: &M) -> Result<M::Reply, Failure> {
        self.post(None, M::NAME, message);
        self.reply()
    }

    /// The same for a message with no body, which is answered with a number.
    pub fn ask(&mut self, name: &str) -> Result<u64, Failure> {
        self.post(None, name, ());
        self.answer()
    }

    /// Asks with any name and body, and does not wait.
    pub fn post(&mut self, seq: Option<u64>, name: &str, body: impl Serialize) {
        let message = Message { name: name.into(), body: typed::encode(&body).unwrap() };
        self.send(&ClientFrame::Send { channel: CHANNEL, seq, received: 0, ask: true, message });
    }

    /// The next answer, which must be a number.
    pub fn answer(&mut self) -> Result<u64, Failure> {
        self.reply()
    }

    /// The next answer.
    pub fn reply<T: DeserializeOwned>(&mut self) -> Result<T, Failure> {
        self.wait_for(|frame| match frame {
            DoorFrame::Deliver { delivery: Delivery::Answer { body, .. }, .. } => {
                Some(typed::decode(&body).unwrap())
            }
            _ => None,
        })
    }

    /// Sends one frame, as JSON.
    pub fn send(&mut self, frame: &ClientFrame) {
        if let ClientFrame::Join { channel, .. } = frame {
            self.joins.push((*channel, frame.clone()));
        }
        self.socket.send(json::encode_client(frame).into()).unwrap();
    }

    /// The next frame, or `None` at the end of the connection. It deals with those about an unanswered join itself.
    pub fn frame(&mut self) -> Option<DoorFrame> {
        loop {
            match self.read_frame()? {
                DoorFrame::Joining { .. } => {}
                DoorFrame::Again { channel } => {
                    let Some(place) = self.joins.iter().rposition(|it| it.0 == channel) else {
                        return Some(DoorFrame::Again { channel });
                    };
                    let (_, join) = self.joins.remove(place);
                    self.send(&join);
                }
                frame => return Some(frame),
            }
        }
    }

    fn read_frame(&mut self) -> Option<DoorFrame> {
        use tungstenite::{Error::Io, Message::*};
        // A node's pings would keep the socket's own timeout from ever ending.
        let began = std::time::Instant::now();
        let mut messages = std::iter::repeat_with(|| self.socket.read());
        let is_ping = |it: &Result<_, _>| matches!(it, Ok(Ping(_) | Pong(_)));
        match messages.find(|it| !is_ping(it) || began.elapsed() > 4 * PATIENCE)? {
            Ok(Text(text)) => Some(json::decode_door(&text).unwrap()),
            Ok(Binary(mut bytes)) => Some(decant_wire::binary::decode_door(&mut bytes).unwrap()),
            Ok(Ping(_) | Pong(_)) => panic!("no answer"),
            Err(Io(why)) if why.kind() == std::io::ErrorKind::WouldBlock => panic!("no answer"),
            Ok(Close(_) | Frame(_)) | Err(_) => None,
        }
    }

    /// Skips frames until `pick` takes one, or one tells of a failure.
    pub fn wait_for<T>(&mut self, pick: impl Fn(DoorFrame) -> Option<T>) -> Result<T, Failure> {
        loop {
            match self.frame().expect("the connection ended without a reason") {
                DoorFrame::Error { why }
                | DoorFrame::Closed { why, .. }
                | DoorFrame::Deliver { delivery: Delivery::Failed { why, .. }, .. } => {
                    return Err(why);
                }
                frame => match pick(frame) {
                    Some(picked) => return Ok(picked),
                    None => continue,
                },
            }
        }
    }

    /// The failure that comes next.
    pub fn failure(&mut self) -> Failure {
        self.wait_for(|_| None::<()>).unwrap_err()
    }

    /// Reads until the channel or the connection ends, and returns what came before and the reason.
    pub fn read_to_end(&mut self) -> (Vec<DoorFrame>, Failure) {
        let mut frames = Vec::new();
        loop {
            match self.frame().expect("the connection ended without a reason") {
                DoorFrame::Closed { why, .. } | DoorFrame::Error { why } => return (frames, why),
                frame => frames.push(frame),
            }
        }
    }

    /// Reads the WebSocket's own close, which must come next.
    pub fn read_close(&mut self) -> CloseCode {
        match self.socket.read() {
            Ok(tungstenite::Message::Close(Some(frame))) => frame.code,
            other => panic!("{other:?} came instead of a close"),
        }
    }
}
