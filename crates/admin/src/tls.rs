//! TLS for the server and the client.

use std::{fmt, sync::Arc};

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::{
        CryptoProvider,
        aws_lc_rs::{default_provider, kx_group},
    },
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

use crate::Error;

/// A node's certificates, as PEM.
#[derive(Clone)]
pub struct Tls {
    /// The cluster's authority, by which the other nodes are checked.
    pub ca: Vec<u8>,
    /// This node's certificate, for the name `decant`.
    pub certificate: Vec<u8>,
    /// Its private key.
    pub key: Vec<u8>,
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tls").finish_non_exhaustive()
    }
}

/// The algorithms for all TLS between nodes.
///
/// A dialler also makes a key for the first group that is not post-quantum, which no node then uses. X25519's is part
/// of the post-quantum one. In the library's own order it would be P-384's, which costs as much as the rest of the handshake.
pub fn crypto_provider() -> CryptoProvider {
    use kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
    CryptoProvider {
        kx_groups: vec![X25519MLKEM768, X25519, SECP256R1, SECP384R1],
        ..default_provider()
    }
}

pub(crate) fn server_config(tls: &Tls) -> Result<ServerConfig, Error> {
    // The parser's own error could quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(&tls.key).map_err(|_| bad("the key is not PEM"))?;
    ServerConfig::builder_with_provider(Arc::new(crypto_provider()))
        .with_safe_default_protocol_versions()
        .map_err(bad)?
        .with_no_client_auth()
        .with_single_cert(certificates(&tls.certificate)?, key)
        .map_err(bad)
}

/// With no authority, it trusts nobody.
pub(crate) fn client_config(ca: Option<&[u8]>) -> Result<ClientConfig, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in ca.map(certificates).transpose()?.unwrap_or_default() {
        roots.add(certificate).map_err(bad)?;
    }
    Ok(ClientConfig::builder_with_provider(Arc::new(crypto_provider()))
        .with_safe_default_protocol_versions()
        .map_err(bad)?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    let all: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().map_err(bad)?;
    if all.is_empty() { Err(bad("there is no certificate in the PEM text")) } else { Ok(all) }
}

fn bad(why: impl fmt::Display) -> Error {
    Error::Tls(why.to_string())
}
