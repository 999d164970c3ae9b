//! Reloading the files of `[credentials]`.
//!
//! The files are read at intervals, and compared with those in use. That also works where a file is
//! swapped through a link, as Kubernetes does it, and it needs no signal. While the node uses just what the
//! files have long said, only their stamps are compared.

use std::time::Instant;

use decant_admin::Reloader;
use decant_core::{
    api::{directory::REVOKED, trust::KeyName},
    driver::Event,
};
use decant_credentials::read_file;
use decant_directory::Directory;
use decant_edge::Certificate;
use tokio::{
    sync::{oneshot, watch},
    task::JoinHandle,
    time::sleep,
};

use super::{expiry::Expiry, sharing, stamps::Stamps};
use crate::tuning::{
    credentials::{INTERVAL, SETTLED_AFTER, TRUSTED_AGAIN_AFTER},
    startup::LOOK_GAP,
};
use crate::{
    clients::{Commands, EdgeCommand},
    config::{Config, ConfigError, Part, Secrets},
    findings::{Finding, Findings},
    inbox::{Inbox, Input},
    peers::PeerTls,
};

pub(super) struct Reload {
    pub(super) config: Config,
    /// Those that are in use.
    pub(super) secrets: watch::Sender<Secrets>,
    pub(super) inbox: Inbox,
    pub(super) clients: Commands,
    pub(super) admin: Reloader,
    pub(super) findings: Findings,
    pub(super) directory: Directory,
    pub(super) revoked_by_others: Vec<KeyName>,
    /// The last write of its own list.
    pub(super) sharing: Option<JoinHandle<()>>,
}

/// A part of the credentials, and since when the looks have found just that.
type Sighting = (Part, Instant);

impl Reload {
    /// `looks_first` hears once the node distrusts the keys that the cluster has revoked.
    pub(super) async fn run(mut self, looks_first: oneshot::Sender<()>) {
        let mut looks_first = Some(looks_first);
        let (mut last_look, mut expiry) = (Vec::new(), Expiry::default());
        let (mut stamps, mut stamped_at) = (Stamps::of(Vec::new()), Instant::now());
        let mut is_settled = false;
        loop {
            self.look_at_dates(&mut expiry);
            // A node can't join before its first look, so that waits for no interval.
            let began = Instant::now();
            if looks_first.is_none() {
                sleep(INTERVAL).await;
            }
            while !self.directory.is_read() && began.elapsed() < INTERVAL {
                sleep(LOOK_GAP).await;
            }
            if self.directory.is_read() {
                // An inherited key that the file lacks counts as one that has just left it.
                if self.share_revocations(looks_first.is_some()) {
                    (is_settled, last_look) = (false, Vec::new());
                }
                _ = looks_first.take().map(|it| it.send(()));
            }
            let is_unchanged = stamps.still_hold();
            if is_unchanged && is_settled {
                continue;
            } else if !is_unchanged {
                stamped_at = Instant::now();
            }
            stamps = Stamps::of(self.config.credentials.all_paths());
            let is_in_use;
            (last_look, is_in_use) = self.look(&last_look);
            is_settled = is_in_use && stamped_at.elapsed() >= SETTLED_AFTER;
        }
    }

    /// Returns whether the node's own list has grown.
    fn share_revocations(&mut self, is_first_look: bool) -> bool {
        let (old, directory) = (self.secrets.borrow().clone(), self.directory.clone());
        let (me, lists) = ((&*self.config.name, old.revoked_keys()), directory.entries(REVOKED));
        let shared = sharing::compare(me, lists, |key| directory.value(key), is_first_look);
        let has_grown = !shared.inherited.is_empty();
        if has_grown || shared.of_others != self.revoked_by_others {
            let new = old.also_revoking(&shared.inherited);
            self.revoked_by_others = shared.of_others;
            self.trust(&new).expect("the keys in use have been read before");
            self.secrets.send_replace(new);
        }
        if let Some(txn) =
            shared.txn.filter(|_| self.sharing.as_ref().is_none_or(JoinHandle::is_finished))
        {
            self.sharing = Some(tokio::spawn(async move { drop(directory.transact(txn).await) }));
        }
        has_grown
    }

    /// Takes each part that the last look has found too. One that differs may still be being written.
    /// Also returns whether all parts were in use already.
    fn look(&mut self, last_look: &[Sighting]) -> (Vec<Sighting>, bool) {
        let mut is_in_use = true;
        let (before, mut sightings) = (self.secrets.borrow().clone(), Vec::new());
        for (index, part) in Part::read_all(&self.config).into_iter().enumerate() {
            let with_it = part.as_ref().map(|it| before.clone().with(it.clone(), &self.config));
            is_in_use &= matches!(with_it, Ok(Ok(secrets)) if secrets == before);
            let outcome = part.and_then(|part| {
                let since = last_look.iter().find(|it| it.0 == part).map(|it| it.1);
                sightings.push((part.clone(), since.unwrap_or_else(Instant::now)));
                let Some(since) = since else { return Ok(()) };
                self.take(part.clone(), since).and(part.check_lines())
            });
            is_in_use &= outcome.is_ok();
            let warning =
                |why| format!("it keeps its old credentials, and may fail to restart: {why}");
            self.findings
                .set(&format!("reload {index}"), outcome.err().map(warning).map(Finding::Warning));
        }
        if before != *self.secrets.borrow() {
            tracing::info!("reloaded the credentials");
        }
        (sightings, is_in_use)
    }

    fn take(&mut self, mut part: Part, since: Instant) -> Result<(), ConfigError> {
        let old = self.secrets.borrow().clone();
        // A line that has been spoiled must not bring its key back.
        if let Part::RevokedKeys(keys, bad_line) = &mut part
            && (bad_line.is_some() || !keys.is_empty() && since.elapsed() < TRUSTED_AGAIN_AFTER)
        {
            keys.retain(|key| !old.revoked_keys().contains(key));
            *keys = [old.revoked_keys(), keys].concat();
        }
        let new = old.clone().with(part.clone(), &self.config)?;
        if new == old {
            return Ok(());
        }
        match part {
            Part::RevokedKeys(..) | Part::TokenKey(_) => self.trust(&new)?,
            Part::NamedTokens(..) => self.reload_admin(&new)?,
            Part::AdminTokens(..) => {
                self.reload_admin(&new)?;
                self.trust(&new)?;
            }
            Part::Certificates(certificates) => {
                let peers = certificates.as_ref().map(PeerTls::new).transpose()?;
                self.reload_admin(&new)?;
                self.inbox.post_all(peers.map(Input::PeerTls));
            }
            Part::Door(door) => {
                let door = door.as_ref().map(Certificate::new).transpose();
                let door = door.map_err(|why| ConfigError::key("credentials.door_key", why))?;
                door.inspect(|it| {
                    self.clients.post_to_all(|| EdgeCommand::Certificate(it.clone()))
                });
            }
        }
        self.secrets.send_replace(new);
        Ok(())
    }

    fn trust(&self, new: &Secrets) -> Result<(), ConfigError> {
        let (token_keys, trust) =
            new.clone().also_revoking(&self.revoked_by_others).trust(&self.config)?;
        // The event loop goes first, so that it knows a new key before any client shows it.
        self.inbox.post(Input::Event(Event::Trust(trust.clone())));
        let keys = Box::new((token_keys, trust));
        self.clients.post_to_all(|| EdgeCommand::TokenKeys(keys.clone()));
        Ok(())
    }

    fn reload_admin(&self, new: &Secrets) -> Result<(), ConfigError> {
        let reloaded = self.admin.reload(new.admin_token()?, new.admin_tls());
        reloaded.map_err(|why| ConfigError::key("credentials.peer_certificate", why))
    }

    fn look_at_dates(&self, expiry: &mut Expiry) {
        let Secrets { certificates, door, .. } = &*self.secrets.borrow();
        let read = |path: &Option<_>| path.as_ref().and_then(|path| read_file(path).ok());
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
            self.findings.set(key, pem.and_then(|pem| expiry.of_chain(key, &pem)));
        }
        let authorities = [
            ("credentials.ca", certificates.as_ref().map(|it| it.ca.clone())),
            ("directory.ca", read(&directory.ca)),
        ];
        for (key, pem) in authorities {
            self.findings.set(key, pem.and_then(|pem| expiry.of_authorities(key, &pem)));
        }
    }
}
