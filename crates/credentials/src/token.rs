//! Clients' tokens: signed JWTs.

use std::time::Duration;

use jsonwebtoken::{
    Algorithm, DecodingKey, EncodingKey, Header, Validation, errors::ErrorKind,
    get_current_timestamp,
};
use serde::{Deserialize, Serialize};

/// A shorter secret could be guessed from any one token.
const MIN_SECRET_BYTES: usize = 32;
/// Allows for a clock that differs from the issuer's.
const LEEWAY_SECONDS: u64 = 5;

/// What a token says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// Who the client is.
    #[serde(rename = "sub")]
    pub subject: String,
    /// When the token stops opening connections, in seconds since 1970.
    #[serde(rename = "exp")]
    pub expires: u64,
    /// The actors that it may join: whole addresses, or prefixes that end in `*`.
    pub actors: Vec<String>,
    /// Whether it is one of the game's own servers.
    #[serde(default)]
    pub backend: bool,
}

impl Claims {
    /// The claims of a player's token, good from now on for this long.
    pub fn new(
        subject: impl Into<String>,
        actors: impl IntoIterator<Item = impl Into<String>>,
        valid_for: Duration,
    ) -> Self {
        Self {
            subject: subject.into(),
            expires: get_current_timestamp().saturating_add(valid_for.as_secs()),
            actors: actors.into_iter().map(Into::into).collect(),
            backend: false,
        }
    }

    /// The same for one of the game's own servers.
    pub fn backend(self) -> Self {
        Self { backend: true, ..self }
    }
}

/// Signs tokens with a shared secret (HS256).
#[derive(Clone)]
pub struct Minter(EncodingKey);

impl Minter {
    /// White space around the secret is not part of it, so that an editor can't change it.
    pub fn new(secret: impl AsRef<[u8]>) -> Result<Self, BadKey> {
        EncodingKey::from_secret(secret.as_ref().trim_ascii()).map(Self).map_err(|_| BadKey)
    }

    /// A token with these claims.
    pub fn mint(&self, claims: &Claims) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::HS256), claims, &self.0)
            .expect("claims are JSON, and HS256 takes any secret")
    }
}

/// The key can't check tokens.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "use a PEM public key (Ed25519, P-256 or RSA), or a secret of {MIN_SECRET_BYTES} bytes or more"
)]
pub struct BadKey;

/// Why a token was refused. It never quotes the token.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadToken {
    #[error("the token has expired; get a new one")]
    Expired,
    #[error("the token is not signed with this cluster's key")]
    Signature,
    #[error("the token names an audience, so it is meant for another service")]
    Audience,
    #[error("the token must be a JWT that is valid now, with the claims sub, exp and actors")]
    Malformed,
}

/// Checks tokens.
pub struct Verifier {
    key: DecodingKey,
    validation: Validation,
}

impl Verifier {
    /// The key alone picks the algorithm. If the token did, a public key could pass for a secret.
    pub fn new(key: impl AsRef<[u8]>) -> Result<Self, BadKey> {
        let key = key.as_ref().trim_ascii();
        let text = String::from_utf8_lossy(key);
        let (key, algorithm) = if text.contains("PRIVATE KEY-----") {
            return Err(BadKey);
        } else if text.contains("-----BEGIN") {
            (DecodingKey::from_ed_pem(key).map(|key| (key, Algorithm::EdDSA)))
                .or_else(|_| DecodingKey::from_ec_pem(key).map(|key| (key, Algorithm::ES256)))
                .or_else(|_| DecodingKey::from_rsa_pem(key).map(|key| (key, Algorithm::RS256)))
                .map_err(|_| BadKey)?
        } else if key.len() >= MIN_SECRET_BYTES {
            (DecodingKey::from_secret(key).map_err(|_| BadKey)?, Algorithm::HS256)
        } else {
            return Err(BadKey);
        };
        let mut validation = Validation::new(algorithm);
        validation.leeway = LEEWAY_SECONDS;
        validation.validate_nbf = true;
        Ok(Self { key, validation })
    }

    /// What the token says, if it is signed with the key and has not expired.
    pub fn verify(&self, token: &str) -> Result<Claims, BadToken> {
        let decoded = jsonwebtoken::decode(token, &self.key, &self.validation);
        decoded.map(|token| token.claims).map_err(|why| match why.kind() {
            ErrorKind::ExpiredSignature => BadToken::Expired,
            ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm => BadToken::Signature,
            ErrorKind::InvalidAudience => BadToken::Audience,
            _ => BadToken::Malformed,
        })
    }
}
