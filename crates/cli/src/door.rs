//! How the command calls an actor: by HTTP at a door, as a game's backend would.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use clap::Args;
use decant_core::api::operator::Standing;
use decant_credentials::{Claims, file};
use decant_wire::{Address, typed::Message};
use futures_util::{StreamExt, stream::FuturesUnordered};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::StatusCode;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Access, TO_SIGN},
    failure::{Failure, Kind},
    output::printable,
};

/// For so long a call is made again while no node answers it. That outlasts a recovery.
const PATIENCE: Duration = Duration::from_secs(75);
const CONNECT_TIME: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);
/// A try that stays unanswered for this long gets another beside it, since its node may have frozen.
const HEDGE_AFTER: Duration = Duration::from_secs(5);

#[derive(Args)]
pub(crate) struct Door {
    /// Where clients connect, such as wss://play.example.com. By default the cluster is asked
    #[arg(long, global = true, value_name = "URL")]
    url: Option<String>,
    /// A client's token that covers the actor. By default a backend's is signed
    #[arg(long, global = true, env = "DECANT_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

/// One call, which runs once however often it is made.
pub(crate) struct Call<'a> {
    pub(crate) actor: &'a Address,
    pub(crate) message: &'a str,
    pub(crate) json: String,
    /// Without one, a new one is made up.
    pub(crate) key: Option<String>,
}

impl Door {
    pub(crate) async fn ask<M: Message>(
        &self,
        access: &Access,
        actor: &Address,
        message: &M,
    ) -> Result<M::Reply, Failure> {
        let json = serde_json::to_string(message).expect("a message is plain data");
        let answer = self.call(access, Call { actor, message: M::NAME, json, key: None }).await?;
        serde_json::from_str(&answer).map_err(|why| Kind::Failed.because(why))
    }

    /// Returns the answer as JSON.
    pub(crate) async fn call(&self, access: &Access, call: Call<'_>) -> Result<String, Failure> {
        let Call { actor, message, json, key } = call;
        let claims = Claims::new("decant", [actor.as_str()], PATIENCE * 2).backend();
        let token = self.token.clone().map_or_else(|| access.sign(&claims), Ok);
        let token = token.map_err(|why| Kind::Usage.because(why).and(TO_SIGN))?;
        let key = key.unwrap_or_else(|| format!("{:032x}", fastrand::u128(..)));
        let http = reqwest::Client::builder().connect_timeout(CONNECT_TIME).timeout(PATIENCE);
        let http =
            http.no_proxy().tls_backend_preconfigured(client_tls(access.read(file::CA).ok()));
        let http = http.build().map_err(|why| Kind::Failed.because(why))?;
        let escape = |text| utf8_percent_encode(text, NON_ALPHANUMERIC);
        let path = format!("v1/call/{}/{}", escape(actor.as_str()), escape(message));
        let (began, mut why) = (Instant::now(), "no node takes clients".to_owned());
        // A try is astray if no node has ended it, so that a proxy may still deliver it.
        let (mut may_have_run, mut is_one_astray) = (false, false);
        let (urls, mut tries) = (self.urls(access).await?, FuturesUnordered::new());
        for url in urls.iter().cycle().take_while(|_| began.elapsed() < PATIENCE) {
            let request = http.post(format!("{url}/{path}")).bearer_auth(token.trim());
            let request = request.header("Idempotency-Key", &key).body(json.clone());
            let exchange = async {
                let response = request.send().await?;
                Ok::<_, reqwest::Error>((response.status(), response.text().await?))
            };
            may_have_run |= !tries.is_empty();
            tries.push(async move { (url, exchange.await) });
            let Ok(Some((url, outcome))) = timeout(HEDGE_AFTER, tries.next()).await else {
                why = format!("{url}: no answer");
                continue;
            };
            why = match outcome {
                Ok((StatusCode::OK, answer)) => return Ok(answer.trim_end().into()),
                Ok((status, text)) if is_passing(status, &text) => {
                    may_have_run = true;
                    is_one_astray |= !is_a_nodes(&text);
                    reason_in(&text)
                }
                // These may come from a door, which knows nothing of an earlier try.
                Ok((StatusCode::TOO_MANY_REQUESTS, text)) if may_have_run => reason_in(&text),
                Ok((StatusCode::FORBIDDEN | StatusCode::UNAUTHORIZED, text)) if may_have_run => {
                    why = reason_in(&text);
                    break;
                }
                Ok((status, text)) => {
                    // A failure doesn't use up the key, so a try that is still on its way may yet run.
                    let mut is_in_doubt = is_one_astray && status != StatusCode::GATEWAY_TIMEOUT;
                    while status != StatusCode::GATEWAY_TIMEOUT
                        && let Some((_, other)) = tries.next().await
                    {
                        is_in_doubt |= match other {
                            Ok((StatusCode::OK, answer)) => return Ok(answer.trim_end().into()),
                            Ok((theirs, text)) => theirs != status || is_passing(theirs, &text),
                            Err(error) => !error.is_connect(),
                        };
                    }
                    if !is_in_doubt {
                        return Err(kind_of(status).because(reason_in(&text)));
                    }
                    why = reason_in(&text);
                    break;
                }
                Err(error) if error.is_builder() => return Err(Kind::Usage.because(cause(&error))),
                Err(error) => {
                    may_have_run |= !error.is_connect();
                    is_one_astray |= !error.is_connect();
                    format!("{url}: {}", cause(&error))
                }
            };
            sleep(PAUSE).await;
        }
        let advice = format!("It may have run. To learn that, repeat it with the key {key}.");
        Err(Kind::Unreachable.because(why).and(advice))
    }

    async fn urls(&self, access: &Access) -> Result<Vec<String>, Failure> {
        let mut urls = Vec::from_iter(self.url.clone());
        if urls.is_empty() {
            let cluster = access.connect().await?;
            urls.extend(cluster.status.doors.iter().map(|door| door.url.clone()));
            let active = cluster.live().filter(|it| it.standing == Standing::Active);
            let own = active.map(|it| it.identity.client_url.clone());
            urls.extend(own.filter(|_| cluster.status.doors.is_empty()));
        }
        let as_http = |url: &String| match url.strip_prefix("ws") {
            Some(rest) => format!("http{}", rest.trim_end_matches('/')),
            None => url.trim_end_matches('/').into(),
        };
        Ok(urls.iter().map(as_http).collect())
    }
}

/// A load balancer makes up failures of its own, and those are not final.
fn is_passing(status: StatusCode, response: &str) -> bool {
    status == StatusCode::SERVICE_UNAVAILABLE || (status.is_server_error() && !is_a_nodes(response))
}

fn is_a_nodes(response: &str) -> bool {
    serde_json::from_str::<decant_wire::Failure>(response).is_ok()
}

fn kind_of(status: StatusCode) -> Kind {
    match status.as_u16() {
        400 | 404 | 413 | 422 => Kind::Usage,
        401 => Kind::Unauthorized,
        403 | 429 => Kind::Refused,
        504 => Kind::TimedOut,
        _ => Kind::Failed,
    }
}

fn reason_in(response: &str) -> String {
    printable(
        &serde_json::from_str(response)
            .map_or(response.into(), |it: decant_wire::Failure| it.reason),
    )
}

fn cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), cause)
}

/// TLS as a client has it, which trusts the system's authorities and the cluster's own.
pub(crate) fn client_tls(ca: Option<String>) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let ca = ca.unwrap_or_default();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(ca.as_bytes()).flatten());
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the provider has ciphers and groups for both versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

#[test]
fn only_a_nodes_own_timeout_ends_a_call() {
    assert!(is_passing(StatusCode::GATEWAY_TIMEOUT, "<html>504 Gateway Time-out</html>"));
    assert!(!is_passing(StatusCode::GATEWAY_TIMEOUT, r#"{"code": "expired", "reason": ""}"#));
}
