//! The TLS settings that a client makes for itself.

use std::sync::{Arc, LazyLock};

use rustls::{
    ClientConfig, RootCertStore,
    crypto::aws_lc_rs::{default_provider, kx_group},
};

/// Trusts the system's certificate authorities, which are read once.
pub(super) static SYSTEM: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    trusting(roots)
});

pub(super) fn trusting(roots: RootCertStore) -> Arc<ClientConfig> {
    // The TLS ClientHello has a key share for the first group that is not post-quantum, and a door
    // uses that one. In rustls's own order it is P-384, which costs both sides far more.
    let mut provider = default_provider();
    provider.kx_groups =
        vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let tls = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("the provider has ciphers and groups for both versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    Arc::new(tls)
}
