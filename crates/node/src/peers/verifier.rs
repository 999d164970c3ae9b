//! Checks a peer's certificates, whichever side has dialled.
//!
//! The library does the checking. But it would search any chain for a path before it checks a
//! signature, which can take seconds of the event loop, and it doesn't look at a dialler's name.

use std::sync::Arc;

use decant_credentials::PEER_NAME;
use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    crypto::CryptoProvider,
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};

use crate::tuning::peers::MOST_INTERMEDIATES;

#[derive(Debug)]
pub(super) struct PeerVerifier {
    of_diallers: Arc<dyn ClientCertVerifier>,
    of_acceptors: Arc<WebPkiServerVerifier>,
}

impl PeerVerifier {
    pub(super) fn new(
        roots: Arc<RootCertStore>,
        provider: &Arc<CryptoProvider>,
    ) -> Result<Self, VerifierBuilderError> {
        let of_diallers =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let of_acceptors = WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
        Ok(Self { of_diallers: of_diallers.build()?, of_acceptors: of_acceptors.build()? })
    }
}

fn check_length(intermediates: &[CertificateDer<'_>]) -> Result<(), Error> {
    if intermediates.len() > MOST_INTERMEDIATES {
        let why = format!("a peer may show {MOST_INTERMEDIATES} intermediate certificates at most");
        return Err(Error::General(why));
    }
    Ok(())
}

impl ClientCertVerifier for PeerVerifier {
    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check_length(intermediates)?;
        let verified = self.of_diallers.verify_client_cert(own, intermediates, now)?;
        let name = ServerName::try_from(PEER_NAME).expect("it is a host name");
        verify_server_name(&ParsedCertificate::try_from(own)?, &name)?;
        Ok(verified)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.of_diallers.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.of_diallers.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.of_diallers.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.of_diallers.supported_verify_schemes()
    }
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check_length(intermediates)?;
        self.of_acceptors.verify_server_cert(own, intermediates, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.of_acceptors.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.of_acceptors.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.of_acceptors.supported_verify_schemes()
    }
}
