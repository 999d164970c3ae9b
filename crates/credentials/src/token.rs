//! Clients' tokens: signed JWTs.

use std::time::Duration;

use jsonwebtoken::dangerous::insecure_decode_claims;
use jsonwebtoken::{Header, get_current_timestamp};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use serde_json::{Map, Value};

use crate::{BadKey, Keys, Provider};

/// Claims that only matter for checking a token. An actor keeps the rest for each of its sessions.
const OF_NO_USE_TO_A_GAME: [&str; 7] = ["aud", "iat", "nbf", "jti", "nonce", "at_hash", "c_hash"];

/// Longer subjects are refused, so that each can be named in a ban. OIDC allows half of this.
pub const MAX_SUBJECT_BYTES: usize = 512;

/// What a token says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// Who the client is.
    #[serde(rename = "sub")]
    pub subject: String,
    /// When the token stops opening channels, in seconds since 1970.
    #[serde(rename = "exp", deserialize_with = "read_time")]
    pub expires: u64,
    /// The actors that it may join: whole addresses, or prefixes that end in `*`.
    pub actors: Vec<String>,
    /// Whether it is one of the game's own servers.
    #[serde(default)]
    pub backend: bool,
    /// All other claims, which the game can read.
    #[serde(flatten)]
    pub others: Map<String, Value>,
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
            others: Map::new(),
        }
    }

    /// The same for one of the game's own servers.
    pub fn backend(self) -> Self {
        Self { backend: true, ..self }
    }
}

/// A time in a JWT may have a fraction, which is dropped.
pub(crate) fn whole_seconds(time: &Value) -> Option<u64> {
    time.as_u64().or_else(|| time.as_f64().filter(|it| *it >= 0.0).map(|it| it as u64))
}

fn read_time<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    whole_seconds(&Value::deserialize(from)?).ok_or_else(|| Error::custom("this is no time"))
}

/// Why a token was refused. It never quotes the token.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadToken {
    #[error("the token is not signed with a key that this cluster trusts")]
    Signature,
    #[error("the token's `iss` is not, letter for letter, an issuer that this cluster trusts")]
    Issuer,
    /// The provider may have made the key since its keys were last fetched.
    #[error("the token's issuer publishes no key with the token's `kid`")]
    UnknownKey {
        /// The provider's place in [`Verifier::providers`].
        provider: usize,
    },
    #[error("the token's `aud` says that it is meant for another service")]
    Audience,
    #[error("the token's `nbf` says that it is not valid yet")]
    NotYetValid,
    #[error("a token must be a signed JWT with `sub`, `exp` and, unless it is from OIDC, `actors`")]
    Malformed,
    #[error("the token's `sub` must have from 1 to {MAX_SUBJECT_BYTES} bytes")]
    Subject,
}

/// A token whose signature is good.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Genuine {
    /// What it says.
    pub claims: Claims,
    /// The key that signed it: the fingerprint of one of the cluster's own, or else `ISSUER#KID`.
    pub key: String,
}

/// Checks tokens.
#[derive(Clone, Default)]
pub struct Verifier {
    /// The cluster's own keys, for tokens that list their actors.
    pub own: Option<Keys>,
    /// The OIDC providers, each with its keys once they are fetched.
    pub providers: Vec<(Provider, Option<Keys>)>,
}

impl Verifier {
    /// A verifier with no provider, for a file that [`Keys::parse`] reads.
    pub fn new(file: impl AsRef<[u8]>) -> Result<Self, BadKey> {
        Ok(Self { own: Some(Keys::parse(file)?), providers: Vec::new() })
    }

    /// What a genuine token says. The caller must look at `expires`: an expired token is genuine
    /// too, and may still resume a session.
    pub fn verify(&self, token: &str) -> Result<Genuine, BadToken> {
        let header = jsonwebtoken::decode_header(token).map_err(|_| BadToken::Malformed)?;
        let issuer = if self.providers.is_empty() { None } else { claimed_issuer(token) };
        let named = self.providers.iter().position(|(it, _)| Some(&it.issuer) == issuer.as_ref());
        let Genuine { mut claims, key } = match named {
            Some(provider) => self.verify_for(provider, token, &header)?,
            None => {
                let own = self.own.as_ref().ok_or(BadToken::Signature);
                let opened = own.and_then(|keys| keys.open(token, &header, &[]));
                let (claims, key) = opened.map_err(|why| match why {
                    BadToken::Signature if issuer.is_some() => BadToken::Issuer,
                    why => why,
                })?;
                Genuine { claims, key: key.fingerprint.clone() }
            }
        };
        if !(1..=MAX_SUBJECT_BYTES).contains(&claims.subject.len()) {
            return Err(BadToken::Subject);
        }
        claims.others.retain(|name, _| !OF_NO_USE_TO_A_GAME.contains(&name.as_str()));
        Ok(Genuine { claims, key })
    }

    /// What a token says, whoever has made it. That is good only for holding it against a genuine one.
    pub fn read_unverified(&self, token: &str) -> Option<Claims> {
        let (issuer, mut providers) = (claimed_issuer(token), self.providers.iter());
        let mut claims = match providers.find(|(it, _)| Some(&it.issuer) == issuer.as_ref()) {
            Some((provider, _)) => provider.grant(insecure_decode_claims(token).ok()?).ok()?,
            None => insecure_decode_claims::<Claims>(token).ok()?,
        };
        claims.others.retain(|name, _| !OF_NO_USE_TO_A_GAME.contains(&name.as_str()));
        Some(claims)
    }

    fn verify_for(&self, index: usize, token: &str, header: &Header) -> Result<Genuine, BadToken> {
        let (provider, keys) = &self.providers[index];
        let keys = keys.as_ref().filter(|keys| header.kid.as_ref().is_none_or(|id| keys.has(id)));
        let keys = keys.ok_or(BadToken::UnknownKey { provider: index })?;
        let (claims, key) = keys.open(token, header, &provider.audiences)?;
        let key = format!("{}#{}", provider.issuer, key.id.as_ref().unwrap_or(&key.fingerprint));
        Ok(Genuine { claims: provider.grant(claims)?, key })
    }
}

/// The `iss` of a token that is not verified yet. It only picks the keys that must have signed it.
fn claimed_issuer(token: &str) -> Option<String> {
    #[derive(Deserialize)]
    struct Issued {
        iss: String,
    }
    insecure_decode_claims::<Issued>(token).ok().map(|it| it.iss)
}
