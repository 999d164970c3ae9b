//! Signing tokens.

use aws_lc_rs::signature::{
    ECDSA_P256_SHA256_FIXED_SIGNING, ECDSA_P384_SHA384_FIXED_SIGNING, EcdsaKeyPair, Ed25519KeyPair,
};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use x509_parser::pem::Pem;

use crate::keys::{first_secret, install_provider, looks_public};
use crate::{BadKey, Claims};

/// Signs tokens with a shared secret (HS256), or with a login service's private key.
#[derive(Clone)]
pub struct Minter(Header, EncodingKey);

impl Minter {
    /// Reads a secret, or a private key as PEM. White space around a secret is not part of it, so that an editor
    /// can't change it. Of several secrets of `decant credentials`, the first signs.
    pub fn new(file: impl AsRef<[u8]>) -> Result<Self, BadKey> {
        install_provider();
        let file = file.as_ref();
        let secret = match first_secret(file) {
            Some(secret) => secret.as_bytes(),
            None if looks_public(file) => return Self::private(file).ok_or(BadKey::NoPrivateKey),
            None => file.trim_ascii(),
        };
        let key = EncodingKey::from_secret(secret).map_err(|_| BadKey::ShortSecret)?;
        Ok(Self(Header::new(Algorithm::HS256), key))
    }

    fn private(file: &[u8]) -> Option<Self> {
        let mut blocks = Pem::iter_from_buffer(file).map_while(Result::ok);
        let der = blocks.find(|it| it.label.ends_with("PRIVATE KEY"))?.contents;
        // The library of tokens reads neither the curve nor the form that `openssl ecparam` writes.
        let on_curve = |curve, algorithm| {
            let pkcs8 = EcdsaKeyPair::from_private_key_der(curve, &der).ok()?.to_pkcs8v1().ok()?;
            Some((algorithm, EncodingKey::from_ec_der(pkcs8.as_ref())))
        };
        let (algorithm, key) = match Ed25519KeyPair::from_pkcs8(&der) {
            Ok(_) => (Algorithm::EdDSA, EncodingKey::from_ed_der(&der)),
            Err(_) => on_curve(&ECDSA_P256_SHA256_FIXED_SIGNING, Algorithm::ES256)
                .or_else(|| on_curve(&ECDSA_P384_SHA384_FIXED_SIGNING, Algorithm::ES384))
                .or_else(|| Some((Algorithm::RS256, EncodingKey::from_rsa_pem(file).ok()?)))?,
        };
        let header = Header::new(algorithm);
        jsonwebtoken::encode(&header, &(), &key).is_ok().then_some(Self(header, key))
    }

    /// A token with these claims.
    pub fn mint(&self, claims: &Claims) -> String {
        jsonwebtoken::encode(&self.0, claims, &self.1).expect("claims are JSON, and the key signs")
    }
}
