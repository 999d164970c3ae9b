//! The IO of backups: storing a node's part, closing a backup, and restoring one.

use decant_core::{
    api::{
        backup::{Export, Manifest},
        config::Identity,
        directory::{FOUNDED, Outcome, RESTORED, Txn},
        disk::LOG_FORMAT,
    },
    driver::Event,
};
use decant_directory::Directory;
use decant_objects::{Objects, Options};

use crate::tuning::startup::{RETRY, WRITES_IN_A_TXN};
use crate::{
    config::{Config, ConfigError, Snapshots},
    inbox::{Inbox, Input},
};

#[derive(Clone)]
pub(crate) struct Backups {
    objects: Objects,
    /// How a backup's bucket is reached.
    access: Snapshots,
    restore_from: Option<String>,
    inbox: Inbox,
}

impl Backups {
    pub(crate) fn new(config: &Config, objects: Objects, inbox: Inbox) -> Self {
        let access = config.backups.clone().unwrap_or_else(|| config.snapshots.clone());
        Self { objects, access, restore_from: config.restore_from.clone(), inbox }
    }

    fn place(&self, url: &str) -> Result<Options, String> {
        self.access.options_at(url).map_err(|why| format!("{url}: {why}"))
    }

    pub(crate) fn export(&self, Export { number, url, key, parts }: Export) {
        let inbox = self.inbox.clone();
        let report = move |result| inbox.post(Input::Event(Event::Exported(number, result)));
        match self.place(&url) {
            Ok(place) => self.objects.export(place, (key, parts), move |result| {
                report(result.map_err(|why| format!("{url}: {why}")));
            }),
            Err(why) => report(Err(why)),
        }
    }

    pub(crate) async fn close(self, url: String, manifest: Option<Manifest>) -> Result<(), String> {
        let closed = self.objects.close_backup(self.place(&url)?, manifest).await;
        closed.map_err(|why| format!("{url}: {why}"))
    }

    /// Copies the backup that `restore_from` names into the cluster's store, and tells the
    /// directory, so that the cluster is founded from it. Once that is done the backup is never
    /// read again.
    pub(crate) async fn restore(
        &self,
        directory: &Directory,
        me: &Identity,
    ) -> Result<(), ConfigError> {
        // In this order, because a cluster is founded only after it was restored.
        let is_founded = directory.value(FOUNDED).is_some();
        let Some(url) = self.restore_from.as_ref().filter(|_| directory.value(RESTORED).is_none())
        else {
            return Ok(());
        };
        let refuse = |why: String| ConfigError::key("restore_from", why);
        let too_late = || {
            refuse(
                "this cluster was founded without a backup; to restore one, start every node with \
                 this key, an empty directory, an empty store and an empty data_dir"
                    .into(),
            )
        };
        if is_founded {
            return Err(too_late());
        }
        let mut manifest = self.copy(url, me).await.map_err(refuse)?;
        let [schemas, mut entries] = [&mut manifest.schemas, &mut manifest.bans]
            .map(|kept| Vec::from_iter(kept.drain(..).map(|(key, value)| (key, Some(value)))));
        let text = serde_json::to_string(&manifest).expect("a manifest is plain data");
        entries.push((RESTORED.into(), Some(text)));
        // One record of schemas may be as much as a transaction should carry.
        for some in schemas.chunks(1).chain(entries.chunks(WRITES_IN_A_TXN)) {
            let expect = vec![(RESTORED.into(), None), (FOUNDED.into(), None)];
            let txn = Txn { expect, write: some.to_vec() };
            loop {
                match directory.transact(txn.clone()).await {
                    Outcome::Won => break,
                    Outcome::Lost(found) if found.contains(&(RESTORED.into(), None)) => {
                        return Err(too_late());
                    }
                    // Another node was quicker.
                    Outcome::Lost(_) => return Ok(()),
                    Outcome::Unknown => tokio::time::sleep(RETRY).await,
                }
            }
        }
        Ok(())
    }

    async fn copy(&self, url: &str, me: &Identity) -> Result<Manifest, String> {
        let (place, explain) = (self.place(url)?, |why| format!("{url}: {why}"));
        let mut manifest = self.objects.read_backup(place.clone()).await.map_err(explain)?;
        let Manifest { format, game_version, .. } = manifest;
        if format != LOG_FORMAT {
            return Err(format!("{url} has format {format}, and this build reads {LOG_FORMAT}"));
        } else if game_version > me.game_version {
            return Err(format!("{url} needs version {game_version} of the game, or a newer one"));
        }
        let mut keys: Vec<_> = manifest.parts.iter().flat_map(|part| part.keys()).collect();
        fastrand::shuffle(&mut keys);
        tracing::info!(url, objects = keys.len(), "copying the backup into the object store");
        self.objects.import(place, keys).await.map_err(explain)?;
        // The directory keeps it, and has no use for these.
        manifest.parts.iter_mut().for_each(|part| part.halted.clear());
        Ok(manifest)
    }
}
