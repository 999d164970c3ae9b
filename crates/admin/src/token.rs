//! The secret that opens the admin API.

use std::fmt;

use hyper::header::{AUTHORIZATION, HeaderMap, HeaderValue};

use crate::Error;

/// The cluster's admin token, and the digest of the one that only reads. It has no `Display`, and its `Debug` hides it.
#[derive(Clone)]
pub struct AdminToken {
    header: HeaderValue,
    digest: blake3::Hash,
    reader: Option<blake3::Hash>,
}

/// What a request's token allows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rights {
    Read,
    All,
}

impl AdminToken {
    const LEAST_BYTES: usize = 16;

    /// Takes a token of at least 16 visible ASCII characters. Space around it is ignored.
    pub fn new(token: impl AsRef<str>) -> Result<Self, Error> {
        let token = token.as_ref().trim();
        if token.len() < Self::LEAST_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::WeakToken);
        }
        let mut header =
            HeaderValue::try_from(format!("Bearer {token}")).map_err(|_| Error::WeakToken)?;
        header.set_sensitive(true);
        Ok(Self { digest: blake3::hash(header.as_bytes()), header, reader: None })
    }

    /// Has a server also accept `reader`, for what monitoring needs.
    pub fn with_reader(self, reader: &Self) -> Self {
        Self { reader: Some(reader.digest), ..self }
    }

    pub(crate) fn header(&self) -> HeaderValue {
        self.header.clone()
    }

    pub(crate) fn is_same(&self, other: &Self) -> bool {
        (self.digest, self.reader) == (other.digest, other.reader)
    }

    /// Digests are compared, in constant time, so the time taken shows nothing of the token.
    pub(crate) fn rights(&self, headers: &HeaderMap) -> Option<Rights> {
        let given = blake3::hash(headers.get(AUTHORIZATION)?.as_bytes());
        let reads = (Some(given) == self.reader).then_some(Rights::Read);
        (given == self.digest).then_some(Rights::All).or(reads)
    }
}

impl fmt::Debug for AdminToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("AdminToken(hidden)")
    }
}
