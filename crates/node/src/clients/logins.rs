//! Checks tokens. A token whose signing key is unknown waits until the provider's keys have been
//! fetched.
//!
//! Some providers sign with a new key at once. The first client that brings such a token waits for
//! one fetch, and sees only a delay.

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use decant_core::api::tuning::limits::MAX_TOKEN_BYTES;
use decant_core::{
    api::{
        access::Refused,
        client::{Grant, Recalled},
        trust::{KeyName, PassKey, Trust},
    },
    ids::ConnectionId,
    time::WallTime,
};
use decant_credentials::{BadToken, Claims, Genuine, Keys, Verifier};
use decant_edge::Kind;
use decant_wire::{Code, Failure};
use serde_json::Value;
use tokio::sync::Notify;

use crate::tuning::clients::MOST_WAITING;

/// Why a client is refused: for the metric, and for the client.
pub(super) type Refusal = (Refused, Failure);

/// What came of one try to fetch a provider's keys.
#[derive(Clone)]
pub(crate) struct Fetched {
    pub(crate) provider: usize,
    pub(crate) asked_at: Instant,
    /// `None` if it failed.
    pub(crate) keys: Option<Keys>,
}

pub(super) enum Verdict {
    Granted(Grant),
    Refused(Refusal),
    /// The keys of this provider must be fetched first.
    Undecided(usize),
}

/// What a client sent with a token that can't be checked yet.
pub(super) enum Request {
    /// The whole message that begins with the hello.
    Hello(Kind, Bytes),
    Renewal,
}

pub(super) struct Waiting {
    pub(super) connection: ConnectionId,
    pub(super) request: Request,
    pub(super) token: String,
    pub(super) provider: usize,
    pub(super) since: Instant,
}

pub(crate) struct Logins {
    verifier: Verifier,
    trust: Trust,
    /// Each asks for a fetch from the provider in the same place.
    wishes: Vec<Arc<Notify>>,
    /// For each provider, whether the last fetch failed.
    is_down: Vec<bool>,
    waiting: Vec<Waiting>,
    /// Those that waited, and what was decided.
    decided: Vec<(Waiting, Result<Grant, Refusal>)>,
}

impl Logins {
    pub(crate) fn new(verifier: Verifier, trust: Trust, wishes: Vec<Arc<Notify>>) -> Self {
        let is_down = vec![false; wishes.len()];
        Self { verifier, trust, wishes, is_down, waiting: Vec::new(), decided: Vec::new() }
    }

    pub(super) fn add_partition(&self) -> Self {
        Self::new(self.verifier.clone(), self.trust.clone(), self.wishes.clone())
    }

    /// Checks what a hello shows, which may be a pass in a token's place.
    pub(super) fn check_hello(&self, token: &str, session: Option<&str>, now: WallTime) -> Verdict {
        if !PassKey::is_pass(token) {
            return self.check(token);
        }
        // The client's token may still be good, so it must not take this for final.
        let why = || Failure::new(Code::Unavailable, "this node doesn't accept the pass");
        match session.and_then(|session| self.trust.pass_key.open(token, session, now)) {
            Some(grant) => self.unless_revoked(grant),
            None => Verdict::Refused((Refused::BadToken, why())),
        }
    }

    /// The gateway would refuse it too, but only after it has used up one of its subject's logins.
    fn unless_revoked(&self, grant: Grant) -> Verdict {
        match self.trust.accepts(&grant.key) {
            true => Verdict::Granted(grant),
            false => Verdict::Refused(denied(&BadToken::Signature)),
        }
    }

    pub(super) fn check(&self, token: &str) -> Verdict {
        if token.len() > MAX_TOKEN_BYTES {
            let reason = format!("a token may have at most {MAX_TOKEN_BYTES} bytes");
            return Verdict::Refused((Refused::BadToken, Failure::new(Code::TooLarge, reason)));
        }
        match self.verifier.verify(token) {
            Ok(genuine) => self.unless_revoked(grant(genuine)),
            Err(BadToken::UnknownKey { provider }) => Verdict::Undecided(provider),
            Err(why) => Verdict::Refused(denied(&why)),
        }
    }

    /// Reads the token of a recall. Its signature is checked if that `is_paid`, and needs no fetch.
    pub(super) fn recall(&self, token: &str, is_paid: impl FnOnce() -> bool) -> Recalled {
        if token.is_empty() {
            Recalled::Own
        } else if token.len() > MAX_TOKEN_BYTES {
            Recalled::Unreadable
        } else if is_paid()
            && let Verdict::Granted(grant) = self.check(token)
        {
            Recalled::Genuine(grant)
        } else if let Some(claims) = self.verifier.read_unverified(token) {
            Recalled::Unproven(grant(Genuine { claims, key: String::new() }))
        } else {
            Recalled::Unreadable
        }
    }

    /// Has the provider's keys fetched. [`Self::next_decided`] gives the request back afterwards.
    pub(super) fn wait(&mut self, waiting: Waiting) -> Result<(), Refusal> {
        self.wishes[waiting.provider].notify_one();
        // A renewal holds up a connection that works, and would again and again in an outage.
        let is_in_vain =
            matches!(waiting.request, Request::Renewal) && self.is_down[waiting.provider];
        if is_in_vain || self.waiting.len() >= MOST_WAITING {
            return Err(keys_unavailable());
        }
        self.waiting.push(waiting);
        Ok(())
    }

    /// Drops what waits for a connection that is no longer here.
    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.waiting.retain(|it| it.connection != connection);
        self.decided.retain(|(it, _)| it.connection != connection);
    }

    pub(super) fn next_decided(&mut self) -> Option<(Waiting, Result<Grant, Refusal>)> {
        self.decided.pop()
    }

    pub(super) fn set_trust(&mut self, own: Option<Keys>, trust: Trust) {
        (self.verifier.own, self.trust) = (own, trust);
    }

    pub(super) fn take_keys(&mut self, Fetched { provider, asked_at, keys }: Fetched) {
        self.is_down[provider] = keys.is_none();
        let unknown = match keys {
            Some(keys) => {
                self.verifier.providers[provider].1 = Some(keys);
                denied(&BadToken::UnknownKey { provider })
            }
            // The token may be good, so the client must not take this for final.
            None => keys_unavailable(),
        };
        let concerned: Vec<_> = self.waiting.extract_if(.., |it| it.provider == provider).collect();
        for waiting in concerned {
            match self.check(&waiting.token) {
                Verdict::Granted(grant) => self.decided.push((waiting, Ok(grant))),
                Verdict::Refused(refusal) => self.decided.push((waiting, Err(refusal))),
                // Its key may be newer than this fetch. It has asked for the next one.
                Verdict::Undecided(_) if waiting.since > asked_at => self.waiting.push(waiting),
                Verdict::Undecided(_) => self.decided.push((waiting, Err(unknown.clone()))),
            }
        }
    }
}

fn grant(Genuine { claims, key }: Genuine) -> Grant {
    let Claims { subject, expires, actors, backend, others } = claims;
    let claims = if others.is_empty() { String::new() } else { Value::Object(others).to_string() };
    let expires = WallTime(expires.saturating_mul(1_000_000));
    Grant { subject, actors, backend, expires, claims, key: KeyName(key) }
}

fn denied(why: &BadToken) -> Refusal {
    (Refused::BadToken, Failure::new(Code::Denied, why.to_string()))
}

pub(super) fn keys_unavailable() -> Refusal {
    let reason = "this node can't get the keys of the token's issuer just now; try again";
    (Refused::KeysUnavailable, Failure::new(Code::Unavailable, reason))
}
