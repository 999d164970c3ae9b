//! Fetching the keys of an OIDC provider: now and then, and when a token names a new one.

use std::{error::Error, iter, sync::Arc, time::Instant};

use decant_credentials::Keys;
use reqwest::{Certificate, Client, redirect::Policy};
use serde::Deserialize;
use tokio::{
    sync::Notify,
    time::{sleep_until, timeout},
};

use crate::tuning::credentials::{LEAST_GAP, MOST_BYTES, MOST_REDIRECTS, REQUEST_TIME, RETRY};
use crate::{
    clients::{Commands, EdgeCommand, Fetched},
    config::{ConfigError, Oidc, is_safe_for_keys},
    findings::{Finding, Findings},
    http,
};

type Failure = Box<dyn Error + Send + Sync>;

pub(super) struct Fetcher {
    index: usize,
    provider: Oidc,
    http: Client,
}

/// The part of a provider's description of itself that matters here.
#[derive(Deserialize)]
struct Discovery {
    issuer: String,
    jwks_uri: String,
}

impl Fetcher {
    pub(super) fn new(index: usize, provider: &Oidc) -> Result<Self, ConfigError> {
        let http = http_client(provider)
            .map_err(|why| ConfigError::key(&format!("oidc[{index}].ca"), describe(&*why)))?;
        Ok(Self { index, provider: provider.clone(), http })
    }

    /// A node starts and runs while its provider is down, and goes on with the keys that it has.
    pub(super) async fn run(self, wish: Arc<Notify>, clients: Commands, findings: Findings) {
        let (issuer, mut has_keys) = (&self.provider.issuer, false);
        loop {
            let asked_at = Instant::now();
            let fetched = self.fetch().await;
            let finding = fetched.as_ref().err().map(|why| {
                let failed =
                    format!("the keys of {issuer} can't be fetched ({})", describe(&**why));
                if has_keys {
                    Finding::Warning(format!("{failed}, so it goes on with those that it has"))
                } else {
                    Finding::Problem(format!("{failed}, so its users can't log in"))
                }
            });
            let has_none = fetched.as_ref().is_ok_and(Keys::is_empty);
            let none =
                || format!("{issuer} lists no key for signatures, so its users can't log in");
            findings.set(issuer, finding.or(has_none.then(none).map(Finding::Problem)));
            let pause = if fetched.is_ok() { self.provider.refresh() } else { RETRY };
            if fetched.is_ok() {
                has_keys = true;
                findings.note_keys(issuer, true);
            }
            let keys = fetched.ok();
            let fetched = Fetched { provider: self.index, asked_at, keys };
            clients.post_to_all(|| EdgeCommand::ProviderKeys(fetched.clone()));
            let _ = timeout(pause, wish.notified()).await;
            sleep_until((asked_at + LEAST_GAP).into()).await;
        }
    }

    async fn fetch(&self) -> Result<Keys, Failure> {
        let url = match &self.provider.jwks_url {
            Some(url) => url.clone(),
            None => self.discover().await?,
        };
        Keys::from_provider(&self.get(&url).await?).map_err(|why| format!("{url}: {why}").into())
    }

    async fn discover(&self) -> Result<String, Failure> {
        let configured = &self.provider.issuer;
        let url = format!("{}/.well-known/openid-configuration", configured.trim_end_matches('/'));
        let Discovery { issuer, jwks_uri } = serde_json::from_slice(&self.get(&url).await?)
            .map_err(|_| format!("{url} names no `issuer` and `jwks_uri`; set jwks_url"))?;
        if issuer != *configured {
            return Err(format!("it calls itself {issuer:?}; set issuer to just that").into());
        }
        if !is_safe_for_keys(&jwks_uri) {
            return Err(format!("it keeps its keys at {jwks_uri:?}, which is not https").into());
        }
        Ok(jwks_uri)
    }

    async fn get(&self, url: &str) -> Result<Vec<u8>, Failure> {
        let (mut answer, mut body) = (self.http.get(url).send().await?.error_for_status()?, vec![]);
        while let Some(chunk) = answer.chunk().await? {
            body.extend_from_slice(&chunk);
            if body.len() > MOST_BYTES {
                return Err(format!("{url} answers with over {MOST_BYTES} bytes").into());
            }
        }
        Ok(body)
    }
}

fn http_client(provider: &Oidc) -> Result<Client, Failure> {
    let redirects = Policy::custom(|attempt| {
        if is_safe_for_keys(attempt.url().as_str()) && attempt.previous().len() < MOST_REDIRECTS {
            attempt.follow()
        } else {
            attempt.error("it redirects too often, or away from https")
        }
    });
    let builder = http::builder().timeout(REQUEST_TIME).redirect(redirects);
    let Some(path) = &provider.ca else { return Ok(builder.build()?) };
    let authorities = Certificate::from_pem_bundle(&decant_credentials::read_file(path)?)?;
    if authorities.is_empty() {
        return Err("the file holds no certificate in PEM form".into());
    }
    Ok(builder.tls_certs_only(authorities).build()?)
}

/// An HTTP error by itself only says that the request failed. The cause is at the end of its chain.
fn describe(error: &(dyn Error + 'static)) -> String {
    let chain = iter::successors(Some(error), |error| Error::source(*error));
    match chain.skip(1).last() {
        Some(cause) => format!("{error}: {cause}"),
        None => error.to_string(),
    }
}
