//! The keys that check tokens, in the forms in which they come.
//!
//! A key alone decides which algorithms it checks. If a token could, or if any text were taken for a
//! secret, then everybody who knows a public key could sign with it.

use aws_lc_rs::digest::{SHA256, digest};
use jsonwebtoken::{
    Algorithm, AlgorithmFamily, DecodingKey, DecodingKeyKind, Header, Validation,
    errors::ErrorKind,
    jwk::{Jwk, PublicKeyUse},
};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use x509_parser::{prelude::FromDer, public_key::RSAPublicKey};

use crate::BadToken;

/// How every secret begins that `decant credentials` makes. It is part of the secret.
pub const SECRET_PREFIX: &str = "decant-secret-";
/// How many digits follow that.
const SECRET_DIGITS: usize = 64;
const PEM_BEGIN: &str = "-----BEGIN";
/// The last line of a file with several keys, without which a cut between two of them wouldn't show.
pub const END_MARK: &str = "# end";
/// A shorter secret could be guessed from any one token.
const MIN_SECRET_BYTES: usize = 32;
/// How much of a key's hash names it.
pub(crate) const FINGERPRINT_BYTES: usize = 8;
/// Allows for a clock that is behind the issuer's.
const LEEWAY_SECONDS: u64 = 5;

/// Why a file or a download can't check tokens. It never quotes a key.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadKey {
    #[error("this is a private key; give nodes only its public key")]
    Private,
    #[error("it holds no public key for signatures (RSA, P-256, P-384 or Ed25519)")]
    NoPublicKey,
    #[error(
        "a public key can't sign; that takes a secret, or an unencrypted private key as PEM (RSA, P-256, P-384 or Ed25519)"
    )]
    NoPrivateKey,
    #[error("this looks like a public key, which anybody could sign with; give it as PEM or JWK")]
    PublicAsSecret,
    #[error("a secret needs {MIN_SECRET_BYTES} bytes or more")]
    ShortSecret,
    #[error(
        "a secret of `decant credentials` has {SECRET_DIGITS} digits, so this one is cut short or has more behind it"
    )]
    CutSecret,
    #[error(
        "with credentials.token_key_is_secret the whole file is one secret, so none can be added to it"
    )]
    SeveralSecrets,
    #[error("line {line} is not JSON")]
    Json { line: usize },
    #[error(
        "this is no public key in PEM or JWK form, and no secret of `decant credentials`; \
         if it is a secret of your own, set credentials.token_key_is_secret = true"
    )]
    Unknown,
}

/// One or more keys, any of which may have signed a token.
#[derive(Clone)]
pub struct Keys(Vec<Key>);

#[derive(Clone)]
pub(crate) struct Key {
    /// Its `kid`, if it has one.
    pub(crate) id: Option<String>,
    /// A short hash of the key itself, which neither its form nor the rest of its file affects.
    pub(crate) fingerprint: String,
    key: DecodingKey,
}

impl Keys {
    /// Reads public keys as PEM, JWK or JWKS, and secrets of `decant credentials`, in any order. An
    /// [`END_MARK`] may follow.
    pub fn parse(file: impl AsRef<[u8]>) -> Result<Self, BadKey> {
        let text = String::from_utf8_lossy(file.as_ref());
        if text.contains("PRIVATE KEY-----") {
            return Err(BadKey::Private);
        }
        let entries = entries(&text).map_err(|why| match why {
            BadKey::Unknown if looks_public(file.as_ref()) => BadKey::PublicAsSecret,
            why => why,
        })?;
        let mut keys = Vec::new();
        for entry in entries {
            match entry {
                Entry::Secret(secret) => keys.push(secret_key(secret.as_bytes())?),
                Entry::Pem(block) => keys.push(pem_key(block)?),
                Entry::Json(json) => keys.extend(Self::from_jwks(json.as_bytes())?.0),
            }
        }
        Ok(Self(keys))
    }

    /// Takes the whole file for one HS256 secret, but for white space around it.
    pub fn secret(file: impl AsRef<[u8]>) -> Result<Self, BadKey> {
        if looks_public(file.as_ref()) {
            return Err(BadKey::PublicAsSecret);
        }
        let secret = file.as_ref().trim_ascii();
        if secret.ends_with(END_MARK.as_bytes()) {
            return Err(BadKey::SeveralSecrets);
        }
        Ok(Self(vec![secret_key(secret)?]))
    }

    /// Reads a JWKS or one JWK. Keys that can't check signatures are skipped, as are secrets.
    pub fn from_jwks(json: &[u8]) -> Result<Self, BadKey> {
        let document: Value =
            serde_json::from_slice(json).map_err(|why| BadKey::Json { line: why.line() })?;
        let all =
            document["keys"].as_array().map_or(std::slice::from_ref(&document), Vec::as_slice);
        if all.iter().any(|key| key.get("d").is_some()) {
            return Err(BadKey::Private);
        }
        let keys: Vec<_> = all.iter().filter_map(jwk_key).collect();
        if keys.is_empty() { Err(BadKey::NoPublicKey) } else { Ok(Self(keys)) }
    }

    /// Reads what a provider publishes, which may be a set with no key that is of use.
    pub fn from_provider(json: &[u8]) -> Result<Self, BadKey> {
        let is_a_set =
            || serde_json::from_slice::<Value>(json).is_ok_and(|it| it["keys"].is_array());
        match Self::from_jwks(json) {
            Err(BadKey::NoPublicKey) if is_a_set() => Ok(Self(Vec::new())),
            keys => keys,
        }
    }

    /// Whether there is no key, as after a provider has withdrawn its last.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What each of the keys is called, if they are the cluster's own.
    pub fn fingerprints(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|key| key.fingerprint.as_str())
    }

    /// Whether a key has this `kid`.
    pub(crate) fn has(&self, id: &str) -> bool {
        self.0.iter().any(|key| key.id.as_deref() == Some(id))
    }

    /// The token's claims and key, if one of the keys signed it, it is not for the future, and it is for
    /// one of `audiences`. With none, it must name no audience. It may have expired.
    pub(crate) fn open<T: DeserializeOwned>(
        &self,
        token: &str,
        header: &Header,
        audiences: &[String],
    ) -> Result<(T, &Key), BadToken> {
        install_provider();
        let mut validation = Validation::new(header.alg);
        (validation.validate_exp, validation.validate_nbf) = (false, true);
        validation.leeway = LEEWAY_SECONDS;
        if !audiences.is_empty() {
            validation.set_audience(audiences);
            validation.set_required_spec_claims(&["exp", "aud"]);
        }
        for key in self.0.iter().filter(|key| key.fits(header)) {
            match jsonwebtoken::decode(token, &key.key, &validation).map_err(|why| why.into_kind())
            {
                Ok(token) => return Ok((token.claims, key)),
                Err(ErrorKind::InvalidAudience) => return Err(BadToken::Audience),
                Err(ErrorKind::MissingRequiredClaim(claim)) if claim == "aud" => {
                    return Err(BadToken::Audience);
                }
                Err(ErrorKind::ImmatureSignature) => return Err(BadToken::NotYetValid),
                Err(ErrorKind::Json(_) | ErrorKind::MissingRequiredClaim(_)) => {
                    return Err(BadToken::Malformed);
                }
                Err(_) => {}
            }
        }
        Err(BadToken::Signature)
    }
}

impl Key {
    fn new(id: Option<String>, key: DecodingKey) -> Self {
        let hash = digest(&SHA256, essence(&key));
        let fingerprint =
            hash.as_ref()[..FINGERPRINT_BYTES].iter().map(|byte| format!("{byte:02x}")).collect();
        Self { id, fingerprint, key }
    }

    fn fits(&self, header: &Header) -> bool {
        let family = self.key.family();
        let algorithms =
            if family == AlgorithmFamily::Hmac { &[Algorithm::HS256] } else { family.algorithms() };
        let is_named = self.id.is_none() || header.kid.is_none() || self.id == header.kid;
        is_named && algorithms.contains(&header.alg)
    }
}

/// A key in a file, or a set of them.
enum Entry<'a> {
    Secret(&'a str),
    Pem(&'a str),
    Json(&'a str),
}

/// All that a file holds beside its comments, which is at least one entry. Each shows its own end, since `cat`
/// joins files that end in no line feed.
fn entries(text: &str) -> Result<Vec<Entry<'_>>, BadKey> {
    let begins_entry =
        |it: &str| [SECRET_PREFIX, PEM_BEGIN, "{"].iter().any(|at| it.starts_with(at));
    let (mut entries, mut rest, has_pem) = (Vec::new(), text, text.contains(PEM_BEGIN));
    loop {
        rest = rest.trim_start_matches(|it: char| it.is_whitespace() || it == '\u{feff}');
        rest = rest.strip_prefix(END_MARK).filter(|it| begins_entry(it)).unwrap_or(rest);
        let Some(line) = rest.split(['\n', '\r']).next().filter(|it| !it.is_empty()) else {
            return if entries.is_empty() { Err(BadKey::Unknown) } else { Ok(entries) };
        };
        let entry = if let Some(digits) = rest.strip_prefix(SECRET_PREFIX) {
            // Part of a secret would be a good key too, but another.
            let digits = digits.get(..SECRET_DIGITS).ok_or(BadKey::CutSecret)?;
            if !digits.bytes().all(|it| it.is_ascii_hexdigit()) {
                return Err(BadKey::CutSecret);
            }
            Entry::Secret(&rest[..SECRET_PREFIX.len() + SECRET_DIGITS])
        } else if rest.starts_with(PEM_BEGIN) {
            // Each of a block's two lines of dashes has two runs of them.
            let (last, dashes) = rest.match_indices("-----").nth(3).ok_or(BadKey::NoPublicKey)?;
            Entry::Pem(&rest[..last + dashes.len()])
        } else if rest.starts_with('{') {
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            let lines_before = text[..text.len() - rest.len()].matches('\n').count();
            let value = values.next().transpose();
            value.map_err(|why| BadKey::Json { line: lines_before + why.line() })?;
            Entry::Json(&rest[..values.byte_offset()])
        } else if let Some(block) = line.find(PEM_BEGIN) {
            rest = &rest[block..];
            continue;
        } else {
            let is_after_secret = matches!(entries.last(), Some(Entry::Secret(_)));
            // Tools write explanations around PEM blocks.
            let is_explanation =
                has_pem && !line.contains(SECRET_PREFIX) && !line.contains("\"kty\"");
            let joins_secret = is_after_secret
                && text[..text.len() - rest.len()].ends_with(|it: char| it.is_ascii_hexdigit());
            if !line.starts_with('#') && (!is_explanation || joins_secret) {
                return Err(if is_after_secret { BadKey::CutSecret } else { BadKey::Unknown });
            }
            rest = &rest[line.len()..];
            continue;
        };
        let (Entry::Secret(read) | Entry::Pem(read) | Entry::Json(read)) = entry;
        rest = &rest[read.len()..];
        entries.push(entry);
    }
}

/// The first secret of `decant credentials` in a file of keys.
pub(crate) fn first_secret(file: &[u8]) -> Option<&str> {
    let entries = entries(str::from_utf8(file).ok()?).ok()?;
    entries.into_iter().find_map(|it| if let Entry::Secret(it) = it { Some(it) } else { None })
}

/// The part of a key that is the same in every form in which the key can be written.
fn essence(key: &DecodingKey) -> &[u8] {
    fn without_padding(number: &[u8]) -> &[u8] {
        &number[number.iter().take_while(|byte| **byte == 0).count()..]
    }
    match (key.kind(), key.family()) {
        (DecodingKeyKind::RsaModulusExponent { n, .. }, _) => without_padding(n),
        (DecodingKeyKind::SecretOrDer(der), AlgorithmFamily::Rsa) => {
            RSAPublicKey::from_der(der).map_or(der, |(_, key)| without_padding(key.modulus))
        }
        // A point's `x`. Its first byte says whether `y` follows.
        (DecodingKeyKind::SecretOrDer(point), AlgorithmFamily::Ec) => match &point[..] {
            [2 | 3, x @ ..] => x,
            [_, both @ ..] => &both[..both.len() / 2],
            [] => point,
        },
        (DecodingKeyKind::SecretOrDer(bytes), _) => bytes,
    }
}

/// The library picks its cryptography by its features, and panics if a game's dependency has turned on a second sort.
/// One that the game has installed stays.
pub(crate) fn install_provider() {
    _ = jsonwebtoken::crypto::aws_lc::DEFAULT_PROVIDER.install_default();
}

fn pem_key(text: &str) -> Result<Key, BadKey> {
    let pem = text.as_bytes();
    let key = (DecodingKey::from_ed_pem(pem))
        .or_else(|_| DecodingKey::from_ec_pem(pem))
        .or_else(|_| DecodingKey::from_rsa_pem(pem));
    Ok(Key::new(None, key.map_err(|_| BadKey::NoPublicKey)?))
}

fn jwk_key(json: &Value) -> Option<Key> {
    let jwk: Jwk = serde_json::from_value(json.clone()).ok()?;
    let signs = jwk.common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature);
    let key = DecodingKey::from_jwk(&jwk).ok()?;
    (signs && key.family() != AlgorithmFamily::Hmac).then(|| Key::new(jwk.common.key_id, key))
}

fn secret_key(secret: &[u8]) -> Result<Key, BadKey> {
    let key = DecodingKey::from_secret(secret).ok();
    let key = key.filter(|_| secret.len() >= MIN_SECRET_BYTES);
    Ok(Key::new(None, key.ok_or(BadKey::ShortSecret)?))
}

/// Whether this is a public key, or the address of one, in any usual form.
pub(crate) fn looks_public(file: &[u8]) -> bool {
    // PEM, SSH and XML; a JWK; and an address.
    const MARKS: [&str; 7] =
        [PEM_BEGIN, "- BEGIN SSH2", "ssh-rsa ", "ssh-ed25519 ", "<RSAKeyValue>", "\"kty\"", "://"];
    // DER in base64, as Keycloak shows it: RSA and certificates, P-256, P-384 and Ed25519.
    const STARTS: [&str; 6] = ["MII", "MIGf", "MFkw", "MHYw", "MCow", "ecdsa-sha2-"];
    let text = String::from_utf8_lossy(file.trim_ascii());
    // A DER sequence that holds a sequence, and whose length is that of the file.
    // The key's own last bytes may look like white space, so the end isn't trimmed.
    let file = file.trim_ascii_start();
    let ends_at = |end: usize| file.get(end..).is_some_and(|rest| rest.trim_ascii().is_empty());
    let is_der = match file {
        [0x30, 0x82, high, low, 0x30 | 0x02, ..] => {
            ends_at(4 + usize::from(u16::from_be_bytes([*high, *low])))
        }
        [0x30, length, 0x30, _, 0x06, ..] => ends_at(2 + usize::from(*length)),
        _ => false,
    };
    is_der
        || MARKS.iter().any(|mark| text.contains(mark))
        || STARTS.iter().any(|start| text.starts_with(start))
}
