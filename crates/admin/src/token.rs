//! The secret that opens the admin API.

use std::fmt;

use hyper::header::HeaderValue;

use crate::Error;

/// The cluster's admin token. It has no `Display`, and its `Debug` hides it.
#[derive(Clone)]
pub struct AdminToken {
    header: HeaderValue,
    digest: blake3::Hash,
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
        Ok(Self { digest: blake3::hash(header.as_bytes()), header })
    }

    pub(crate) fn header(&self) -> HeaderValue {
        self.header.clone()
    }

    pub(crate) fn is_same(&self, other: &Self) -> bool {
        self.digest == other.digest
    }

    /// Digests are compared, in constant time, so the time taken shows nothing of the token.
    pub(crate) fn admits(&self, authorization: &HeaderValue) -> bool {
        blake3::hash(authorization.as_bytes()) == self.digest
    }
}

impl fmt::Debug for AdminToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("AdminToken(hidden)")
    }
}
