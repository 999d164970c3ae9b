//! The thread that keeps a running node's keys and certificates current.
//!
//! It has a thread of its own because reading files and building TLS settings block, and the
//! watchdog and the directory must never wait for that.

mod expiry;
mod files;
mod providers;
mod revocations;
mod sharing;
mod stamps;

use std::sync::Arc;

use decant_core::driver::Event;
use decant_credentials::Verifier;
use tokio::sync::{Notify, oneshot};

pub(crate) use self::revocations::load_secrets;
use self::{files::Reload, providers::Fetcher};
use crate::{
    clients::{Commands, Logins},
    config::Config,
    error::Error,
    inbox::{Inbox, Input},
    services::{self, Services},
};

/// Dropping this ends the thread.
pub(crate) struct Upkeep {
    _stop: oneshot::Sender<()>,
}

impl Upkeep {
    /// Also returns what the clients' thread checks tokens with, and word that this knows the cluster's revoked keys.
    pub(crate) fn start(
        config: &Config,
        services: &Services,
        inbox: Inbox,
        clients: Commands,
    ) -> Result<(Self, Logins, oneshot::Receiver<()>), Error> {
        let secrets = services.secrets.clone();
        let (own, trust) = secrets.borrow().trust(config)?;
        inbox.post(Input::Event(Event::Trust(trust.clone())));
        let (runtime, stop) = services::spawn_runtime("credentials")?;
        let (findings, mut wishes) = (services.findings.clone(), Vec::new());
        for (index, provider) in config.oidc.iter().enumerate() {
            findings.note_keys(&provider.issuer, false);
            let wish = Arc::new(Notify::new());
            wishes.push(wish.clone());
            runtime.spawn(Fetcher::new(index, provider)?.run(
                wish,
                clients.clone(),
                findings.clone(),
            ));
        }
        let kept =
            revocations::keep(config.data_dir.clone(), secrets.subscribe(), findings.clone());
        runtime.spawn(kept);
        let (looks_first, first_look) = oneshot::channel();
        let reload = Reload {
            config: config.clone(),
            secrets,
            inbox,
            clients,
            admin: services.admin.clone(),
            findings,
            directory: services.directory.clone(),
            revoked_by_others: Vec::new(),
            sharing: None,
        };
        runtime.spawn(reload.run(looks_first));
        let providers = config.oidc.iter().map(|it| (it.provider(), None)).collect();
        let logins = Logins::new(Verifier { own, providers }, trust, wishes);
        Ok((Self { _stop: stop }, logins, first_look))
    }
}
