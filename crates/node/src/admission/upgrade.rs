//! Keeps a node out of a cluster that another release of Decant still needs.
//!
//! That release may not read what this one writes, so both checks come before the first such write.

use std::{collections::BTreeMap, sync::Arc};

use decant_admin::Client;
use decant_core::{
    OldLog,
    api::{
        config::Identity,
        directory::{MEMBER, Outcome, Txn},
    },
    ids::{Index, NodeId},
    version::Versions,
};
use decant_directory::Directory;
use decant_log_files::EarlierBatches;
use decant_object_store::Objects;
use serde::Deserialize;
use tokio::{
    runtime::Handle,
    task::{JoinSet, spawn_blocking},
    time::sleep,
};

use super::{members::live_members, release::owners};
use crate::tuning::startup::{ANSWER_TIME, RETRY};
use crate::{config::ConfigError, health::Health};

/// `upgrade/NAME` holds the [`Findings`] of the node with that name.
const FINDINGS: &str = "upgrade/";

/// For each log of 0.1.0 that a node should have a replica of: how far that goes, and how many actors it leaves with turns to
/// replay, if it can tell.
type Findings = BTreeMap<NodeId, Option<(Index, usize)>>;

#[derive(Deserialize)]
struct Member {
    identity: Identity,
    segments: Vec<Segment>,
    /// Only the nodes of 0.1.0 lack it.
    #[serde(default)]
    copies_after_commit: bool,
}

#[derive(Deserialize)]
struct Segment {
    replicas: Vec<Replica>,
}

#[derive(Deserialize)]
struct Replica {
    name: String,
}

impl Member {
    fn all(directory: &Directory) -> Vec<Self> {
        let records = directory.entries(MEMBER).into_iter();
        records.filter_map(|(_, record)| serde_json::from_str(&record).ok()).collect()
    }

    fn keepers(&self) -> impl Iterator<Item = &String> {
        self.segments.iter().flat_map(|it| &it.replicas).map(|it| &it.name)
    }
}

/// Refuses to run beside a build from before clusters had versions. Nodes that have all stopped may still be listed as live, so each is asked.
pub(super) async fn require_no_other_release(
    directory: &Directory,
    admins: &Client,
) -> Result<(), ConfigError> {
    let live = Vec::from_iter(live_members(directory).map(|it| it.id));
    let mut others = Member::all(directory);
    others
        .retain(|it| it.identity.versions == Versions::default() && live.contains(&it.identity.id));
    let asks = others.into_iter().map(|Member { identity, .. }| {
        let admin = admins.at(&identity.admin_address).with_timeout(ANSWER_TIME);
        async move { (admin.run_id().await.ok() == Some(identity.id)).then_some(identity.name) }
    });
    let running = JoinSet::from_iter(asks).join_all().await.into_iter().flatten().min();
    running.map_or(Ok(()), |name| {
        Err(ConfigError::Release(format!(
            "{name} runs a release of Decant that this node can't talk to; stop all nodes to change \
             between the two"
        )))
    })
}

/// Refuses a cluster that 0.1.0 has left with turns to replay. One node that joined would keep that release from finishing
/// them. So each says what its own disk shows, and all wait for every replica, of which a recovery would read the longest.
pub(super) async fn require_finished_turns(
    (directory, objects): (&Directory, &Objects),
    batches: EarlierBatches,
    me: &Identity,
    health: &Health,
) -> Result<(), ConfigError> {
    let (key, batches) = (format!("{FINDINGS}{}", me.name), Arc::new(batches));
    let write =
        |value| directory.transact(Txn { expect: vec![], write: vec![(key.clone(), value)] });
    let mut reported = Vec::new();
    loop {
        let logs = logs_of_the_first_release(directory);
        if logs.is_empty() && reported.is_empty() && directory.value(&key).is_some() {
            write(None).await;
        }
        let kept = logs.iter().filter(|it| it.keepers().any(|name| *name == me.name));
        let kept = Vec::from_iter(kept.map(|it| it.identity.id));
        let awaited = if kept.is_empty() || kept == reported {
            match count_unfinished(directory, &logs) {
                Ok(0) => break,
                Ok(count) => return Err(refusal(count)),
                Err(name) => {
                    format!("{name} has yet to start; if its disk is lost, give it an empty one")
                }
            }
        } else {
            match examine(kept.clone(), batches.clone(), objects.clone()).await {
                Ok(findings) => {
                    let findings = serde_json::to_string(&findings).expect("they are plain data");
                    if write(Some(findings)).await == Outcome::Won && directory.catch_up().await {
                        reported = kept;
                    }
                    continue;
                }
                Err(why) => why,
            }
        };
        health.note_wait_to_join(Some(format!(
            "the logs of Decant 0.1.0 are checked, and {awaited}"
        )));
        sleep(RETRY).await;
    }
    health.note_wait_to_join(None);
    Ok(())
}

/// The owners of shards, unless a node of a later release has joined.
fn logs_of_the_first_release(directory: &Directory) -> Vec<Member> {
    let mut members = Member::all(directory);
    if members.iter().any(|it| it.copies_after_commit) {
        return Vec::new();
    }
    let owners = owners(directory);
    members.retain(|member| owners.iter().any(|it| it.id == member.identity.id));
    members
}

async fn examine(
    writers: Vec<NodeId>,
    batches: Arc<EarlierBatches>,
    objects: Objects,
) -> Result<Findings, String> {
    let examine = move |writer| {
        let mut log = OldLog::default();
        if !batches.read(writer, |index, batch| log.add(index, &batch)) {
            return Err("this node's disk refuses a read".to_owned());
        }
        let count = log.count_unfinished(|key| Handle::current().block_on(objects.read(key)));
        Ok((writer, count.map_err(|why| why.to_string())?.map(|count| (log.last, count))))
    };
    let all = spawn_blocking(move || writers.into_iter().map(examine).collect());
    all.await.map_err(|why| why.to_string())?
}

/// Fails with the name of a node that has yet to say what it has found.
fn count_unfinished(directory: &Directory, logs: &[Member]) -> Result<usize, String> {
    let finding = |name: &String, writer| {
        let findings = directory.value(&format!("{FINDINGS}{name}"))?;
        serde_json::from_str::<Findings>(&findings).ok()?.remove(&writer)
    };
    let count = |log: &Member| {
        let each = log.keepers().map(|name| finding(name, log.identity.id).ok_or(name));
        let longest = each.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().max();
        Ok(longest.map_or(0, |(_, count)| count))
    };
    logs.iter().map(count).sum()
}

fn refusal(count: usize) -> ConfigError {
    ConfigError::Release(format!(
        "Decant 0.1.0 has left {count} actors with turns that only it can replay, and this node has \
         changed nothing. Start all nodes of 0.1.0 again, mend any halted actor that `decant status` \
         names, stop them cleanly, and then upgrade"
    ))
}
