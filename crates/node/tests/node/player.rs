//! A client with no logic of its own, which can therefore send anything.

use std::{net::TcpStream, sync::Arc};

use decant_harness::cluster::Cluster;
use decant_wire::{
    Binding, Channel, ClientFrame, Delivery, DoorFrame, Failure, Message, json, typed,
};
use rustls::{
    ClientConfig, ConfigBuilder, RootCertStore,
    client::WantsClientCert,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::Serialize;
use tungstenite::{Connector, WebSocket, stream::MaybeTlsStream};

use crate::PATIENCE;

pub(crate) const CHANNEL: Channel = Channel(1);

pub(crate) struct Player {
    pub(crate) socket: WebSocket<MaybeTlsStream<TcpStream>>,
}

pub(crate) fn trusting(cluster: &Cluster) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let mut roots = RootCertStore::empty();
    let ca = CertificateDer::from_pem_slice(cluster.credentials().ca.as_bytes());
    roots.add(ca.unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = ClientConfig::builder_with_provider(provider.into());
    builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots)
}

/// Connects to the host and port of a URL.
pub(crate) fn dial(url: &str) -> TcpStream {
    let stream = TcpStream::connect(url.split('/').nth(2).unwrap_or(url)).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

impl Player {
    pub(crate) fn at(url: &str, connector: Connector) -> Self {
        let opened = tungstenite::client_tls_with_config(url, dial(url), None, Some(connector));
        Self { socket: opened.unwrap().0 }
    }

    /// A connection that has said nothing yet.
    pub(crate) fn stranger(cluster: &Cluster, node: &str) -> Self {
        let tls = Arc::new(trusting(cluster).with_no_client_auth());
        Self::at(&cluster.client_url(node), Connector::Rustls(tls))
    }

    /// A plain session with this actor.
    pub(crate) fn joined(cluster: &Cluster, node: &str, actor: &str) -> Self {
        let mut player = Self::stranger(cluster, node);
        player.hello(&cluster.token("player", &["counter/*"], false), None).unwrap();
        player.join(actor).unwrap();
        player
    }

    pub(crate) fn hello(&mut self, token: &str, session: Option<&str>) -> Result<(), Failure> {
        let session = session.map(Into::into);
        self.send(&ClientFrame::Hello { token: token.into(), session, epoch: 1 });
        self.wait_for(|frame| matches!(frame, DoorFrame::Welcome { .. }).then_some(()))
    }

    pub(crate) fn join(&mut self, actor: &str) -> Result<Binding, Failure> {
        let actor = actor.parse().unwrap();
        self.send(&ClientFrame::Join { channel: CHANNEL, actor, subscribe: false });
        self.wait_for(|frame| match frame {
            DoorFrame::Joined { binding, .. } => Some(binding),
            _ => None,
        })
    }

    /// The counter's value after this message.
    pub(crate) fn ask(&mut self, name: &str) -> Result<u64, Failure> {
        self.post(None, name, ());
        self.answer()
    }

    pub(crate) fn post(&mut self, seq: Option<u64>, name: &str, body: impl Serialize) {
        let message = Message { name: name.into(), body: typed::encode(&body).unwrap() };
        self.send(&ClientFrame::Send { channel: CHANNEL, seq, received: 0, ask: true, message });
    }

    pub(crate) fn answer(&mut self) -> Result<u64, Failure> {
        self.wait_for(|frame| match frame {
            DoorFrame::Deliver { delivery: Delivery::Answer { body, .. }, .. } => {
                Some(typed::decode(&body).unwrap())
            }
            _ => None,
        })
    }

    pub(crate) fn send(&mut self, frame: &ClientFrame) {
        self.socket.send(json::encode_client(frame).into()).unwrap();
    }

    /// The next frame, or `None` at the end of the connection.
    pub(crate) fn frame(&mut self) -> Option<DoorFrame> {
        use tungstenite::{Error::Io, Message::*};
        match self.socket.read() {
            Ok(Text(text)) => Some(json::decode_door(&text).unwrap()),
            Ok(Binary(mut bytes)) => Some(decant_wire::binary::decode_door(&mut bytes).unwrap()),
            Ok(Ping(_) | Pong(_)) => self.frame(),
            Err(Io(why)) if why.kind() == std::io::ErrorKind::WouldBlock => panic!("no answer"),
            Ok(Close(_) | Frame(_)) | Err(_) => None,
        }
    }

    /// Skips frames until `pick` takes one, or one tells of a failure.
    pub(crate) fn wait_for<T>(
        &mut self,
        pick: impl Fn(DoorFrame) -> Option<T>,
    ) -> Result<T, Failure> {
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
    pub(crate) fn failure(&mut self) -> Failure {
        self.wait_for(|_| None::<()>).unwrap_err()
    }
}
