//! A small OIDC provider: its description and its keys over HTTPS, and tokens signed with them.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
};

use anyhow::Result;
use decant_credentials::Credentials;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp, jwk::Jwk};
use rustls::{
    ServerConfig, ServerConnection, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

pub(crate) struct Key {
    id: &'static str,
    private: EncodingKey,
}

impl Key {
    pub(crate) fn new(id: &'static str) -> Result<Self> {
        let pem = rcgen::KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256)?.serialize_pem();
        Ok(Self { id, private: EncodingKey::from_rsa_pem(pem.as_bytes())? })
    }

    /// The public key, as a provider lists it.
    pub(crate) fn jwk(&self) -> Value {
        let mut jwk = json!(Jwk::from_encoding_key(&self.private, Algorithm::RS256).unwrap());
        (jwk["kid"], jwk["use"]) = (self.id.into(), "sig".into());
        jwk
    }

    /// A token with these claims, which is good for an hour.
    pub(crate) fn sign(&self, mut claims: Value) -> String {
        let now = get_current_timestamp();
        (claims["iat"], claims["exp"]) = (now.into(), (now + 3600).into());
        let header = Header { kid: Some(self.id.into()), ..Header::new(Algorithm::RS256) };
        jsonwebtoken::encode(&header, &claims, &self.private).unwrap()
    }
}

#[derive(Default)]
pub(crate) struct State {
    pub(crate) keys: Vec<Value>,
    pub(crate) is_down: bool,
    pub(crate) fetches: usize,
}

/// Every path under `url` is an issuer, and all of them have the same keys.
pub(crate) struct Provider {
    pub(crate) url: String,
    ca: NamedTempFile,
    tls: Arc<ServerConfig>,
    state: Arc<Mutex<State>>,
}

impl Provider {
    pub(crate) fn start(keys: Vec<Value>) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let provider = Self::at(listener.local_addr()?, keys)?;
        provider.serve(listener);
        Ok(provider)
    }

    /// One that doesn't listen yet, since its address may come only with a cluster's network.
    pub(crate) fn at(address: SocketAddr, keys: Vec<Value>) -> Result<Self> {
        let credentials = Credentials::generate(&[address.ip().to_string()])?;
        let ca = NamedTempFile::new()?;
        fs::write(&ca, &credentials.ca)?;
        let chain = vec![CertificateDer::from_pem_slice(credentials.door_certificate.as_bytes())?];
        let key = PrivateKeyDer::from_pem_slice(credentials.door_key.as_bytes())?;
        let tls = ServerConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        );
        let tls = Arc::new(
            tls.with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain, key)?,
        );
        let state = Arc::new(Mutex::new(State { keys, ..State::default() }));
        Ok(Self { url: format!("https://{address}"), ca, tls, state })
    }

    pub(crate) fn serve(&self, listener: TcpListener) {
        let (tls, url, state) = (self.tls.clone(), self.url.clone(), self.state.clone());
        thread::spawn(move || {
            listener.incoming().flatten().for_each(|it| drop(answer(it, &tls, &url, &state)));
        });
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// An inline `[[oidc]]` table for the issuer at this path.
    pub(crate) fn table(&self, path: &str, keys: &str) -> String {
        format!("{{ issuer = '{}{path}', ca = {:?}, {keys} }}", self.url, self.ca.path())
    }
}

fn answer(
    socket: TcpStream,
    tls: &Arc<ServerConfig>,
    url: &str,
    state: &Mutex<State>,
) -> Result<()> {
    let mut stream = StreamOwned::new(ServerConnection::new(tls.clone())?, socket);
    let lines = BufReader::new(&mut stream).lines().map_while(Result::ok);
    let head = lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join(" ");
    let path = head.split(' ').nth(1).unwrap_or_default();
    let mut state = state.lock().unwrap();
    let body = match path.strip_suffix("/.well-known/openid-configuration") {
        // Auth0's issuer is a bare host, and ends in a slash.
        Some("") => json!({"issuer": format!("{url}/"), "jwks_uri": format!("{url}/keys")}),
        Some(path) => json!({"issuer": format!("{url}{path}"), "jwks_uri": format!("{url}/keys")}),
        None => {
            state.fetches += 1;
            json!({"keys": state.keys})
        }
    };
    let (status, body) = (if state.is_down { "503 Down" } else { "200 OK" }, body.to_string());
    let headers = format!("Content-Length: {}\r\nConnection: close", body.len());
    write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}")?;
    Ok(stream.flush()?)
}
