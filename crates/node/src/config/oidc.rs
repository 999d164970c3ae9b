//! The `[[oidc]]` tables.

use std::{num::NonZeroU32, path::PathBuf, time::Duration};

use decant_credentials::{Pattern, Provider, Rule};
use serde::Deserialize;
use url::{Host, Url};

use super::{ConfigError, check::require};
use crate::tuning::credentials::REFRESH;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Oidc {
    pub(crate) issuer: String,
    audience: Audience,
    pub(crate) jwks_url: Option<String>,
    pub(crate) ca: Option<PathBuf>,
    refresh_s: Option<NonZeroU32>,
    #[serde(default)]
    subject_prefix: String,
    #[serde(default)]
    actors: Vec<Pattern>,
    #[serde(default)]
    rules: Vec<Rule>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(untagged, expecting = "write the `aud` of your tokens, or a list of those")]
enum Audience {
    One(String),
    Several(Vec<String>),
}

impl Oidc {
    pub(super) fn check_all(all: &[Self]) -> Result<(), ConfigError> {
        all.iter().enumerate().try_for_each(|(index, one)| one.check(index, &all[..index]))
    }

    fn check(&self, index: usize, earlier: &[Self]) -> Result<(), ConfigError> {
        let require =
            |holds, key, problem| require(holds, &format!("oidc[{index}].{key}"), problem);
        let unsafe_url = "keys are fetched from it, so it must be an https:// URL";
        match &self.jwks_url {
            Some(url) => require(is_safe_for_keys(url), "jwks_url", unsafe_url)?,
            None => require(is_safe_for_keys(&self.issuer), "issuer", unsafe_url)?,
        }
        let Provider { audiences, actors, rules, .. } = self.provider();
        require(
            !audiences.is_empty() && !audiences.contains(&String::new()),
            "audience",
            "name one, or tokens for the issuer's other customers would be accepted",
        )?;
        let grants = !actors.is_empty() || rules.iter().any(|rule| !rule.actors.is_empty());
        require(grants, "actors", "list what users may join, such as [\"player/{sub}\"]")?;
        for other in earlier {
            require(other.issuer != self.issuer, "issuer", "it is listed twice")?;
            let (ours, theirs) = (&self.subject_prefix, &other.subject_prefix);
            require(
                !ours.starts_with(theirs) && !theirs.starts_with(ours),
                "subject_prefix",
                "give each provider a prefix of its own, or one could name the other's users",
            )?;
        }
        Ok(())
    }

    pub(crate) fn provider(&self) -> Provider {
        let Self { issuer, audience, subject_prefix, actors, rules, .. } = self.clone();
        let audiences = match audience {
            Audience::One(audience) => vec![audience],
            Audience::Several(audiences) => audiences,
        };
        Provider { issuer, audiences, subject_prefix, actors, rules }
    }

    /// How often its keys are fetched when no token asks for a new one.
    pub(crate) fn refresh(&self) -> Duration {
        self.refresh_s.map_or(REFRESH, |seconds| Duration::from_secs(seconds.get().into()))
    }
}

/// Whether keys that are fetched from this URL are safe from tampering on the way.
pub(crate) fn is_safe_for_keys(url: &str) -> bool {
    let Ok(url) = Url::parse(url) else { return false };
    let is_local = match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    };
    url.scheme() == "https" || (url.scheme() == "http" && is_local)
}
