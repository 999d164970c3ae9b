//! An upgrade of Decant itself: builds of two versions come and go, while the operator keeps trying to finish it.

use decant_core::api::directory::{FRONT, LIVE, Txn, VERSION};
use decant_core::api::operator::Command;
use decant_core::ids::NodeId;
use decant_core::version::{Version, Versions};

use crate::check::{Verdict, ensure};
use crate::world::{Happening, World};

/// How many of the starts in a storm are of the older build.
const OLD_PERCENT_IN_A_STORM: u8 = 40;

impl World {
    /// The cluster begins as the release before has left it.
    pub(crate) fn begin_at_the_old_version(&mut self) -> Verdict {
        let write = vec![(VERSION.into(), Some(Version::OLDEST.to_string()))];
        self.land(None, Txn { expect: Vec::new(), write })
    }

    /// Draws the build of a node or a forwarder that starts.
    pub(crate) fn draw_versions(&mut self, id: NodeId) -> Versions {
        let Some(at_first) = self.plan.old_builds_percent else { return Versions::OWN };
        if self.rng.u8(..100) >= if self.storming { OLD_PERCENT_IN_A_STORM } else { at_first } {
            return Versions::OWN;
        }
        self.operator.old_builds.push(id.to_string());
        Versions::only(Version::OLDEST)
    }

    pub(crate) fn plan_to_finish_the_upgrade(&mut self) {
        if self.storming && self.plan.old_builds_percent.is_some() && !self.is_upgraded() {
            let pause = self.rng.u64(..self.plan.storm / 2) >> self.rng.u8(..4);
            self.agenda.after(pause, Happening::FinishUpgrade);
        }
    }

    pub(crate) fn finish_the_upgrade(&mut self) {
        let running = self.running();
        self.rng.choice(running).into_iter().for_each(|it| self.order(it, Command::FinishUpgrade));
        self.plan_to_finish_the_upgrade();
    }

    pub(crate) fn is_upgraded(&self) -> bool {
        self.directory.keys.get(VERSION) == Some(&Version::NEWEST.to_string())
    }

    /// No live node or forwarder is older than the cluster's version.
    pub(crate) fn check_builds(&self) -> Verdict {
        if self.operator.old_builds.is_empty() || !self.is_upgraded() {
            return Ok(());
        }
        let lists =
            self.directory.keys.iter().filter(|(key, _)| key.starts_with(LIVE) || *key == FRONT);
        for (key, value) in lists {
            let is_in_it = |id: &&String| match key == FRONT {
                true => value.contains(&format!(r#""id":"{id}""#)),
                false => value.contains(*id),
            };
            let old = self.operator.old_builds.iter().find(is_in_it);
            ensure!(
                old.is_none(),
                Contract,
                "the upgrade is finished, and {key} has {old:?} of the old build"
            );
        }
        Ok(())
    }
}
