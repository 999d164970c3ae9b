//! How to reach a cluster.

use std::{pin::Pin, sync::Arc, time::Duration};

use rustls::{
    ClientConfig, RootCertStore,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, pem::PemObject},
};

use super::{Error, tls};
use crate::session::{Options, Timing};

/// Fetches a new token from the game's login service. See [`Config::renew_with`].
pub type TokenSource =
    Arc<dyn Fn() -> Pin<Box<dyn Future<Output = Option<String>> + Send>> + Send + Sync>;

/// How to reach a cluster.
#[derive(Clone)]
pub struct Config {
    /// Some `wss://` or `ws://` URLs. The cluster names more once one of them has answered.
    pub doors: Vec<String>,
    /// The signed token.
    pub token: String,
    /// Where the next token comes from. Without one, call `Client::set_token` in time.
    pub token_source: Option<TokenSource>,
    /// The TLS settings. Without any, the system's certificate authorities are trusted.
    /// In settings of your own, put X25519 before P-384, or each login costs the door more.
    pub tls: Option<Arc<ClientConfig>>,
    /// How long the first connection may take. Later ones are tried for ever.
    pub connect_timeout: Duration,
    /// How quickly to notice a dead connection.
    pub timing: Timing,
}

impl Config {
    /// The defaults, with these doors and this token.
    pub fn new(doors: impl IntoIterator<Item: Into<String>>, token: impl Into<String>) -> Self {
        Self {
            doors: doors.into_iter().map(Into::into).collect(),
            token: token.into(),
            token_source: None,
            tls: None,
            connect_timeout: Duration::from_secs(15),
            timing: Timing::default(),
        }
    }

    /// Calls `fetch` for a new token whenever the door says that the old one is about to expire.
    /// If it returns `None`, it is called again at the door's next reminder. It is also called if the
    /// old one is denied on a later connection, and then has 10 s to save the session.
    /// What it brings is dropped if another token was set meanwhile.
    pub fn renew_with<F>(self, fetch: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Option<String>> + Send + 'static,
    {
        Self { token_source: Some(Arc::new(move || Box::pin(fetch()))), ..self }
    }

    /// Trusts only the certificate authorities in this PEM text.
    pub fn trust(self, pem: impl AsRef<[u8]>) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        let certificates = CertificateDer::pem_slice_iter(pem.as_ref());
        roots.add_parsable_certificates(certificates.map_while(Result::ok));
        if roots.is_empty() {
            return Err(Error::Config("the PEM text holds no certificate".into()));
        }
        Ok(Self { tls: Some(tls::trusting(roots)), ..self })
    }

    pub(super) fn session_options(&self) -> Result<Options, Error> {
        let is_url = |door: &String| door.starts_with("wss://") || door.starts_with("ws://");
        if self.doors.is_empty() || !self.doors.iter().all(is_url) {
            return Err(Error::Config("`doors` must be one or more wss:// or ws:// URLs".into()));
        }
        let mut bytes = [0; 16];
        let random = default_provider().secure_random;
        random
            .fill(&mut bytes)
            .map_err(|_| Error::Config("the system has no randomness".into()))?;
        let name = u128::from_le_bytes(bytes);
        Ok(Options {
            name: format!("{name:032x}"),
            token: self.token.clone(),
            doors: self.doors.iter().map(|door| door.as_str().into()).collect(),
            seed: name as u64,
            timing: self.timing,
        })
    }
}
