//! Reloading the files of `[credentials]`.
//!
//! The files are read at intervals, and compared with those in use. That also works where a file is
//! swapped through a link, as Kubernetes does it, and it needs no signal.

use std::fs;

use decant_admin::Reloader;
use decant_core::driver::Event;
use decant_edge::Certificate;
use tokio::sync::watch;

use super::expiry;
use crate::tuning::credentials::INTERVAL;
use crate::{
    clients::EdgeCommand,
    config::{Config, ConfigError, Secrets},
    findings::{Finding, Findings},
    inbox::{Inbox, Input, Queue},
    peers::PeerTls,
};

pub(super) struct Reload {
    pub(super) config: Config,
    /// Those that are in use.
    pub(super) secrets: watch::Sender<Secrets>,
    pub(super) inbox: Inbox,
    pub(super) clients: Queue<EdgeCommand>,
    pub(super) admin: Reloader,
    pub(super) findings: Findings,
}

impl Reload {
    pub(super) async fn run(mut self) {
        loop {
            self.look_at_dates();
            tokio::time::sleep(INTERVAL).await;
            let failure = self.reload().err().map(|why| {
                Finding::Warning(format!(
                    "it keeps its old credentials, and couldn't restart: {why}"
                ))
            });
            self.findings.set("reload", failure);
        }
    }

    /// Takes all of the files or none, so that a set that is half written changes nothing.
    fn reload(&mut self) -> Result<(), ConfigError> {
        let new = Secrets::load(&self.config)?;
        if new == *self.secrets.borrow() {
            return Ok(());
        }
        let (token_keys, trust) = new.trust(&self.config)?;
        let peers = new.certificates.as_ref().map(PeerTls::new).transpose()?;
        let door = new.door.as_ref().map(Certificate::new).transpose();
        let door = door.map_err(|why| ConfigError::key("credentials.door_key", why))?;
        let admin = self.admin.reload(new.admin_token()?, new.admin_tls());
        admin.map_err(|why| ConfigError::key("credentials.peer_certificate", why))?;

        self.inbox.post_all(peers.map(Input::PeerTls));
        self.clients.post_all(door.map(EdgeCommand::Certificate));
        // The event loop goes first, so that it knows a new key before any client shows it.
        self.inbox.post(Input::Event(Event::Trust(trust.clone())));
        self.clients.post(EdgeCommand::TokenKeys(token_keys, trust));
        self.secrets.send_replace(new);
        tracing::info!("reloaded the credentials");
        Ok(())
    }

    fn look_at_dates(&self) {
        let Secrets { certificates, door, .. } = &*self.secrets.borrow();
        let read = |path: &Option<_>| path.as_ref().and_then(|path| fs::read(path).ok());
        let directory = &self.config.directory;
        let chains = [
            ("credentials.door_certificate", door.as_ref().map(|it| it.certificate_pem.clone())),
            (
                "credentials.peer_certificate",
                certificates.as_ref().map(|it| it.peer_certificate.clone()),
            ),
            ("directory.certificate", read(&directory.certificate)),
        ];
        for (key, pem) in chains {
            self.findings.set(key, pem.and_then(|pem| expiry::of_chain(key, &pem)));
        }
        let authorities = [
            ("credentials.ca", certificates.as_ref().map(|it| it.ca.clone())),
            ("directory.ca", read(&directory.ca)),
        ];
        for (key, pem) in authorities {
            self.findings.set(key, pem.and_then(|pem| expiry::of_authorities(key, &pem)));
        }
    }
}
