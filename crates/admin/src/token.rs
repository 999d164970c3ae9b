//! The secrets that open the admin API, and what each allows.

use std::{fmt, str::FromStr, sync::Arc};

use hyper::header::{AUTHORIZATION, HeaderMap, HeaderValue};

use crate::Error;

/// A token that requests carry. A server's is the cluster's own, with the digests of all others that it
/// accepts. It has no `Display`, and its `Debug` hides it.
#[derive(Clone)]
pub struct AdminToken {
    header: HeaderValue,
    accepted: Vec<(blake3::Hash, Holder)>,
}

/// Whose a token is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Holder {
    pub(crate) name: Arc<str>,
    pub(crate) scope: Scope,
}

/// What a token allows. Each scope includes [`Read`](Self::Read).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Status and metrics, which show no actor's state.
    Read,
    /// Looking at actors and connections, and banning subjects.
    Support,
    /// Draining and uncordoning nodes.
    Deploy,
    /// Everything.
    All,
}

impl FromStr for Scope {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Ok(match text {
            "read" => Self::Read,
            "support" => Self::Support,
            "deploy" => Self::Deploy,
            "all" => Self::All,
            _ => return Err(Error::UnknownScope),
        })
    }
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
        let admin = Holder { name: "admin".into(), scope: Scope::All };
        Ok(Self { accepted: vec![(blake3::hash(header.as_bytes()), admin)], header })
    }

    /// Has a server also accept `token`, which its log calls by this name.
    pub fn accept(&mut self, name: &str, scope: Scope, token: &str) -> Result<(), Error> {
        let digest = blake3::hash(Self::new(token)?.header.as_bytes());
        if let Some((_, other)) = self.accepted.iter().find(|it| it.0 == digest) {
            return Err(Error::SharedToken(other.name.to_string()));
        }
        self.accepted.push((digest, Holder { name: name.into(), scope }));
        Ok(())
    }

    pub(crate) fn header(&self) -> HeaderValue {
        self.header.clone()
    }

    /// Whether it accepts all that `other` does, as the same holders.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        other.accepted.iter().all(|it| self.accepted.contains(it))
    }

    /// Digests are compared, in constant time, so the time taken shows nothing of the token.
    pub(crate) fn holder(&self, headers: &HeaderMap) -> Option<&Holder> {
        let given = blake3::hash(headers.get(AUTHORIZATION)?.as_bytes());
        self.accepted.iter().find(|it| it.0 == given).map(|it| &it.1)
    }
}

impl fmt::Debug for AdminToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("AdminToken(hidden)")
    }
}
