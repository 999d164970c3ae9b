//! What a node makes sure of before it joins its cluster.
//!
//! The protocol joins as soon as it has seen the directory, so it is shown nothing until then. The
//! admin API answers meanwhile, which the recovery of a lost directory needs.

mod members;
mod refusals;
mod release;
pub(crate) mod schema;
mod snapshots;
mod upgrade;
mod watermarks;
mod zones;

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use decant_core::admission::{self, Unfit};
use decant_core::api::{config::Identity, directory::DirectoryEvent};
use decant_core::driver::Event;
use decant_directory::Directory;
use decant_log_files::EarlierBatches;
use decant_schema::Schema;
use tokio::{sync::Notify, time::sleep};

pub(crate) use self::snapshots::SnapshotStore;
use self::watermarks::Watermarks;
use crate::tuning::startup::LOOK_GAP;
use crate::{
    backups::Backups,
    config::{ConfigError, Mode},
    error::Error,
    health::Health,
    inbox::{Inbox, Input},
};

/// Passes the directory's events on to the loop, once it is open.
#[derive(Clone)]
pub(crate) struct Gate {
    inbox: Inbox,
    /// `None` once it is open.
    held: Arc<Mutex<Option<Vec<DirectoryEvent>>>>,
    roll_call: Arc<Notify>,
}

impl Gate {
    pub(crate) fn closed(inbox: Inbox) -> Self {
        Self { inbox, held: Arc::new(Mutex::new(Some(Vec::new()))), roll_call: Arc::default() }
    }

    pub(crate) fn pass(&self, event: DirectoryEvent) {
        let is_call = |(key, _): &(String, _)| key.starts_with(members::ROLL_CALL);
        match &event {
            DirectoryEvent::Changed(update) if !update.entries.iter().any(is_call) => {}
            DirectoryEvent::Outcome(..)
            | DirectoryEvent::Reached(_)
            | DirectoryEvent::Updated(_) => {}
            _ => self.roll_call.notify_one(),
        }
        match &mut *self.held() {
            Some(held) => held.push(event),
            None => self.inbox.post(Input::Event(Event::Directory(event))),
        }
    }

    fn open(&self) {
        let mut held = self.held();
        let events = held.take().into_iter().flatten();
        self.inbox.post_all(events.map(|event| Input::Event(Event::Directory(event))));
    }

    fn held(&self) -> MutexGuard<'_, Option<Vec<DirectoryEvent>>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The checks that stand between a node and its cluster.
pub(crate) struct Admission {
    pub(crate) gate: Gate,
    /// Reaches the admin APIs of other nodes.
    pub(crate) admins: decant_admin::Client,
    pub(crate) directory: Directory,
    pub(crate) store: SnapshotStore,
    pub(crate) backups: Backups,
    pub(crate) health: Health,
    pub(crate) data_dir: PathBuf,
    pub(crate) mode: Mode,
    pub(crate) allows_rollback: bool,
}

impl Admission {
    /// Opens the gate and then defends the node's name, or ends the node with the reason why not.
    pub(crate) async fn run(self, me: Identity, schema: Schema, batches: EarlierBatches) {
        let marks = Watermarks::new(&self.directory, &self.store.objects);
        tokio::join!(self.admit(me, schema, batches, &marks), marks.keep());
    }

    async fn admit(
        &self,
        me: Identity,
        schema: Schema,
        batches: EarlierBatches,
        marks: &Watermarks<'_>,
    ) {
        let Self { gate, directory, health, .. } = self;
        if let Err(error) = self.check(&me, &schema, batches, marks).await {
            if let Error::Config(why) = &error {
                refusals::publish(directory, marks, &me.name, why).await;
            }
            return gate.inbox.post(Input::Failed(io::Error::other(error)));
        }
        gate.open();
        let check_zone = async {
            if let Err(why) = zones::require_zone_once_joined(directory, &me).await {
                gate.inbox.post(Input::Failed(io::Error::other(Error::from(why))));
            }
        };
        tokio::join!(
            check_zone,
            members::answer_calls(directory, &me, (&gate.roll_call, &gate.inbox), health),
            members::give_signs(directory, &self.store.objects, &me),
        );
    }

    async fn check(
        &self,
        me: &Identity,
        schema: &Schema,
        batches: EarlierBatches,
        marks: &Watermarks<'_>,
    ) -> Result<(), Error> {
        let Self { directory, store, health, data_dir, .. } = self;
        let cluster = loop {
            match directory.cluster() {
                Some(cluster) => break cluster,
                None => sleep(LOOK_GAP).await,
            }
        };
        upgrade::require_no_other_release(directory, &self.admins).await?;
        admission::check(me, directory.entries("")).map_err(|unfit| match unfit {
            Unfit::Setting(key, why) => ConfigError::key(key, why),
            Unfit::Build(why) => ConfigError::Release(why),
        })?;
        zones::require_zone(directory, me)?;
        if !self.allows_rollback {
            release::require_readable_states(directory, me, data_dir)?;
        }
        store.recognise(directory, cluster).await?;
        marks.check(store).await?;
        upgrade::require_finished_turns((directory, &store.objects), batches, me, health).await?;
        self.backups.restore(directory, me).await?;
        let ways = (&self.admins, &store.objects);
        members::require_free_name(directory, ways, me, health.last_run).await?;
        // This comes last, because the shapes of a build that never joins must bind no later one.
        schema::admit(directory, schema, me.game_version, self.mode).await?;
        release::note(me, data_dir);
        refusals::withdraw(directory, &me.name).await;
        Ok(())
    }
}
