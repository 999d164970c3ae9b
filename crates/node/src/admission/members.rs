//! Checks that this node's name and settings fit those of the cluster's members.
//!
//! A node that joins declares the previous node of its name dead. If that one is alive on another
//! machine, it would restart and do the same in return, for ever. So a node first asks whether its
//! name is in use, unless it knows that it was the previous one itself. It asks through the
//! directory, which is the one thing that both are sure to reach.

use decant_core::{
    api::{
        config::Identity,
        directory::{LIVE, MEMBER, Txn},
    },
    ids::NodeId,
};
use decant_directory::Directory;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::tuning::startup::{ANSWER_TIME, LOOK_GAP};
use crate::{config::ConfigError, health::Health, process};

/// `roll-call/NAME/ASKER` holds a [`Call`] for a second at most.
pub(super) const ROLL_CALL: &str = "roll-call/";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Call {
    /// The run that has the name.
    to: NodeId,
    /// The asker's address for peers.
    from: String,
    answered: bool,
}

impl Call {
    fn encode(&self) -> Option<String> {
        Some(serde_json::to_string(self).expect("a call is plain data"))
    }

    fn answer(&self) -> Option<String> {
        Self { answered: true, ..self.clone() }.encode()
    }
}

/// Whoever has each name, as far as the directory knows.
pub(super) fn live_members(directory: &Directory) -> impl Iterator<Item = Identity> {
    let live = directory.entries(LIVE).into_iter();
    live.filter_map(|(_, id)| identity(directory, serde_json::from_str(&id).ok()?))
}

pub(super) fn identity(directory: &Directory, node: NodeId) -> Option<Identity> {
    #[derive(Deserialize)]
    struct Record {
        identity: Identity,
    }
    let record = directory.value(&format!("{MEMBER}{node}"))?;
    serde_json::from_str(&record).ok().map(|record: Record| record.identity)
}

/// Refuses a node that is set to keep fewer replicas than the others. The cluster's status would
/// still say three, while this node's actors had only one.
pub(super) fn require_enough_replicas(
    directory: &Directory,
    me: &Identity,
) -> Result<(), ConfigError> {
    let keeps_more =
        |other: &Identity| other.name != me.name && other.terms.replicas > me.terms.replicas;
    let Some(Identity { name, terms, .. }) = live_members(directory).find(keeps_more) else {
        return Ok(());
    };
    let problem =
        format!("{name} keeps {} replicas of its log, so this node must too", terms.replicas);
    Err(ConfigError::key("protocol.replicas", problem))
}

/// `last_run` is the run that used this node's data folder before.
pub(super) async fn require_free_name(
    directory: &Directory,
    me: &Identity,
    last_run: Option<NodeId>,
) -> Result<(), ConfigError> {
    let Some(holder) = live_members(directory).find(|other| other.name == me.name) else {
        return Ok(());
    };
    // A machine that was cloned from an image has the same data folder, at another address.
    let same_machine = holder.peer_address == me.peer_address || process::last_restart().is_some();
    if (last_run == Some(holder.id) && same_machine) || !answers(directory, me, holder.id).await {
        return Ok(());
    }
    let Identity { name, peer_address, .. } = holder;
    let problem = format!(
        "a node named {name} is running already, with the address {peer_address}; give this one a \
         name and an empty data folder of its own, or stop the other"
    );
    Err(ConfigError::key("name", problem))
}

async fn answers(directory: &Directory, me: &Identity, holder: NodeId) -> bool {
    let key = format!("{ROLL_CALL}{}/{}", me.name, me.id);
    let call = Call { to: holder, from: me.peer_address.clone(), answered: false };
    let write = |value| Txn { expect: Vec::new(), write: vec![(key.clone(), value)] };
    let live = format!("{LIVE}{}", me.name);
    let (held, answer) = (directory.value(&live), call.answer());

    directory.transact(write(call.encode())).await;
    let until = Instant::now() + ANSWER_TIME;
    while directory.value(&key) != answer
        && directory.value(&live) == held
        && Instant::now() < until
    {
        sleep(LOOK_GAP).await;
    }
    let answered = directory.value(&key) == answer;
    directory.transact(write(None)).await;
    answered
}

/// Answers the nodes that ask whether this node's name is in use. `called` says that there may be a
/// new call.
pub(super) async fn answer_calls(
    directory: &Directory,
    me: &Identity,
    called: &Notify,
    health: &Health,
) {
    loop {
        for (key, text) in directory.entries(&format!("{ROLL_CALL}{}/", me.name)) {
            let call = serde_json::from_str(&text).ok();
            if let Some(call) = call.filter(|call: &Call| call.to == me.id && !call.answered) {
                health.note_namesake(&call.from);
                let (expect, write) = (vec![(key.clone(), Some(text))], vec![(key, call.answer())]);
                directory.transact(Txn { expect, write }).await;
            }
        }
        called.notified().await;
    }
}
