//! Clients that share no code with the edge: tungstenite over rustls.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::{Arc, LazyLock},
    time::Duration,
};

use decant_edge::TlsIdentity;
use rustls::{ClientConfig, ClientConnection, StreamOwned, SupportedProtocolVersion, version};
use tungstenite::{Message, WebSocket};

pub(crate) type Client = WebSocket<StreamOwned<ClientConnection, TcpStream>>;

/// How long a test waits for what must happen.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

static CERTIFICATE: LazyLock<rcgen::CertifiedKey<rcgen::KeyPair>> = LazyLock::new(|| {
    let signing_key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let names = rcgen::CertificateParams::new(["door".to_owned()]).unwrap();
    rcgen::CertifiedKey { cert: names.self_signed(&signing_key).unwrap(), signing_key }
});

pub(crate) fn identity() -> TlsIdentity {
    TlsIdentity {
        certificate_pem: CERTIFICATE.cert.pem().into(),
        key_pem: CERTIFICATE.signing_key.serialize_pem().into(),
    }
}

pub(crate) fn dial(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect_timeout(&address, PATIENCE).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

pub(crate) fn tls(version: &'static SupportedProtocolVersion) -> ClientConnection {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CERTIFICATE.cert.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config =
        ClientConfig::builder_with_provider(provider).with_protocol_versions(&[version]).unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();
    ClientConnection::new(Arc::new(config), "door".try_into().unwrap()).unwrap()
}

pub(crate) fn upgrade(tls: ClientConnection, socket: TcpStream) -> Client {
    tungstenite::client("ws://door/", StreamOwned::new(tls, socket)).unwrap().0
}

pub(crate) fn connect(address: SocketAddr) -> Client {
    upgrade(tls(&version::TLS13), dial(address))
}

pub(crate) fn assert_echoes(client: &mut Client, message: impl Into<Message>) {
    let message = message.into();
    client.send(message.clone()).unwrap();
    assert!(read_data(client) == message, "the echo differs");
}

/// Sends 30 KB of a message of 1 MB, and leaves the edge time to give it a permit.
pub(crate) fn begin_large_message(client: &mut Client) {
    let header = [&[0x82, 0xff][..], &1_000_000_u64.to_be_bytes(), &[0; 4]].concat();
    client.get_mut().write_all(&[header, vec![0; 30_000]].concat()).unwrap();
    std::thread::sleep(Duration::from_millis(50));
}

/// The next message that is no ping.
pub(crate) fn read_data(client: &mut Client) -> Message {
    let deadline = std::time::Instant::now() + PATIENCE;
    let mut messages = std::iter::repeat_with(|| client.read().unwrap());
    messages.find(|it| !it.is_ping() || std::time::Instant::now() > deadline).unwrap()
}
