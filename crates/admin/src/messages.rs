//! The bodies of requests and answers, beyond those that the protocol defines.
//!
//! Every request refuses keys that it doesn't know. Otherwise a misspelt key, or an option that only a
//! later release has, would leave an order wider than it was meant. So a new key is left out of a request
//! that doesn't use it, and nodes of the release before take all others. An answer may have any keys.

use std::collections::BTreeMap;

use decant_core::api::actors::{ActorName, ParkedAction};
use decant_core::api::backup::Manifest;
use decant_core::api::{
    access::Ban,
    operator::{ClusterStatus, Command, NodeStatus, Phase},
    orders::Order,
};
use decant_core::ids::{NodeId, ParkedId};
use decant_wire::Address;
use serde::{Deserialize, Serialize};

use crate::{Problem, Top};

/// The most actors in one request for locations, so that the node's turns hardly wait for it.
pub(crate) const MOST_ACTORS: usize = 2_000;

/// The status of a whole cluster, with each node's own report.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fleet {
    /// The cluster, as the node that was asked sees it.
    pub cluster: ClusterStatus,
    /// One for each of `cluster.members`, in the same order.
    pub nodes: Vec<Report>,
    /// All that needs an operator.
    pub problems: Vec<Problem>,
    /// Risks in how the cluster is set up, and what will soon need an operator. They stop nothing now.
    pub warnings: Vec<String>,
    /// The delays of all nodes together, oldest first.
    pub delays: Vec<Delay>,
    /// The actors and handlers that use most. Like the delays, they come only with a history.
    pub top: Top,
    /// For each name whose last run refused to join, the reason.
    pub refusals: BTreeMap<String, String>,
}

/// One node of a [`Fleet`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Its name.
    pub name: String,
    /// The status that it reported, if it answered.
    pub status: Option<NodeStatus>,
    /// Why it reported no status.
    pub error: Option<String>,
}

/// What players waited for in one second.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Delay {
    /// Since 1970.
    pub second: u64,
    /// How many batches were committed.
    pub commits: u64,
    /// Their latencies, added up.
    pub commit_total_us: u64,
    /// The slowest of them.
    pub commit_max_us: u64,
    /// The longest time that a shard was fenced for a move.
    pub pause_max_us: u64,
    /// How many of players' asks were answered.
    pub answers: u64,
    /// The times that those spent in the cluster, added up.
    pub answer_total_us: u64,
    /// The longest of them.
    pub answer_max_us: u64,
    /// The longest that a message waited for its turn, or a timer was late.
    pub wait_max_us: u64,
}

impl Delay {
    pub(crate) fn absorb(&mut self, other: &Self) {
        self.commits += other.commits;
        self.commit_total_us += other.commit_total_us;
        self.commit_max_us = self.commit_max_us.max(other.commit_max_us);
        self.pause_max_us = self.pause_max_us.max(other.pause_max_us);
        self.answers += other.answers;
        self.answer_total_us += other.answer_total_us;
        self.answer_max_us = self.answer_max_us.max(other.answer_max_us);
        self.wait_max_us = self.wait_max_us.max(other.wait_max_us);
    }
}

/// An actor that is kept from running, because one of its turns never ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantined {
    /// The actor.
    pub actor: String,
    /// The name of the message that it was handling.
    pub message: String,
    /// The player who sent that, if the actor still runs it for all others.
    pub player: Option<String>,
    /// The same for the actor whose letter it was.
    pub sender: Option<String>,
}

/// What a node reports to `decant doctor`: some settings, and the results of checks it just ran.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Checkup {
    /// Its load balancer, if it has one.
    pub balancer: Option<BalancerSettings>,
    /// How long ago a health check asked `/readyz`, or else how long it has run.
    pub unprobed_ms: u64,
    /// Its certificates in DER, each with the key of the configuration that names it.
    pub certificates: Vec<(String, Vec<u8>)>,
    /// The connections that its configuration allows.
    pub wanted_connections: u64,
    /// Those that its limit on open files allows too.
    pub max_connections: u64,
    /// The URL of each member of etcd, and why that doesn't serve this node.
    pub etcd: Vec<(String, Option<String>)>,
    /// Why it could not read, write and delete in the object store.
    pub store_failure: Option<String>,
}

/// The keys of the same names in a node's `[balancer]` table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/configuration.md describes them")]
pub struct BalancerSettings {
    pub url: String,
    pub notice_ms: u64,
    pub header: Option<String>,
}

/// A subject that is kept off the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Banned {
    /// The `sub` of its tokens.
    pub subject: String,
    /// For how long, and why.
    #[serde(flatten)]
    pub ban: Ban,
}

/// A request to disconnect a subject and keep it out.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BanRequest {
    /// The `sub` of its tokens.
    pub subject: String,
    /// For how many seconds. Without it, until the ban is lifted.
    pub seconds: Option<u64>,
    /// What the subject is told.
    pub reason: Option<String>,
}

/// The answer to setting or lifting a ban, once the directory has stored the change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanOutcome {
    /// The nodes that haven't confirmed it. Each obeys once it reaches the directory.
    pub unconfirmed: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SubjectRequest {
    pub(crate) subject: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OwnReport {
    pub(crate) status: NodeStatus,
    pub(crate) delays: Vec<Delay>,
    #[serde(default)]
    pub(crate) top: Top,
    #[serde(default)]
    pub(crate) lacks_keys: bool,
}

/// Asks a node to gather the reports of these members.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ReportsRequest {
    pub(crate) members: Vec<NodeId>,
    pub(crate) seconds: u64,
}

/// For each of them that it knows, the report or why there is none.
pub(crate) type Reports = Vec<(NodeId, Result<OwnReport, String>)>;

/// A command that is passed on at most once, which is why requests can't go round in circles.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CommandRequest {
    /// The node that it is meant for, in case another node has since taken over that address.
    pub(crate) node: Option<String>,
    pub(crate) command: Command,
    /// Whether the sender can't reach that node, and the receiver is to send it there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) pass_on: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WhereRequest {
    pub(crate) actors: Vec<Address>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SettleRequest {
    pub(crate) order: Order,
    pub(crate) actors: Vec<Address>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MoveRequest {
    pub(crate) actor: Address,
    pub(crate) to: String,
    #[serde(default)]
    pub(crate) hold_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ParkRequest {
    pub(crate) phase: Phase,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LiftRequest {
    pub(crate) actor: Address,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CloseBackupRequest {
    pub(crate) url: String,
    pub(crate) manifest: Option<Manifest>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ActorRequest {
    pub(crate) actor: ActorName,
}

/// A [`Query`](decant_core::api::tags::Query), which as a game's data would pass over unknown keys.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FindRequest {
    pub(crate) kind: String,
    #[serde(deserialize_with = "decant_core::api::tags::each_name_once")]
    pub(crate) tags: BTreeMap<String, Vec<String>>,
    pub(crate) limit: u32,
    pub(crate) from: Option<String>,
}

#[test]
fn a_query_may_name_a_tag_only_once() {
    let query = |other| {
        format!(r#"{{"kind": "match", "limit": 1, "tags": {{"map": ["a"], "{other}": ["b"]}}}}"#)
    };
    let is_read = ["mode", "map"].map(|it| serde_json::from_str::<FindRequest>(&query(it)).is_ok());
    assert_eq!(is_read, [true, false]);
}

/// The body of an order that has no options.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PlainRequest {}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DrainRequest {
    pub(crate) within_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ParkedRequest {
    pub(crate) actor: ActorName,
    pub(crate) action: ParkedAction,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) earlier_lives: bool,
    pub(crate) only: Option<ParkedId>,
}

#[cfg(test)]
mod tests {
    use decant_core::api::orders::{Order, OrderId};
    use decant_core::time::WallTime;
    use serde_json::json;

    use super::*;

    /// Nodes of the release before get these from the command and from their peers.
    #[test]
    fn the_requests_of_a_roll_gain_no_key() {
        let order = Order { id: OrderId(1), until: WallTime(2) };
        let pass_on = |command| {
            let command = Command::Ordered(order, Box::new(command));
            json!(CommandRequest { node: Some("n1".into()), command, pass_on: false })
        };
        let ordered =
            |it| json!({"node": "n1", "command": {"ordered": [{"id": 1, "until": 2}, it]}});
        assert_eq!(pass_on(Command::Drain), ordered(json!("drain")));
        assert_eq!(pass_on(Command::Uncordon), ordered(json!("uncordon")));
        let within = json!({"drain_within": {"ms": 3}});
        assert_eq!(pass_on(Command::DrainWithin { ms: 3 }), ordered(within));
        assert_eq!(json!(DrainRequest { within_ms: None }), json!({"within_ms": null}));
        let reports = ReportsRequest { members: Vec::new(), seconds: 4 };
        assert_eq!(json!(reports), json!({"members": [], "seconds": 4}));
    }

    #[test]
    fn the_status_of_another_release_may_lack_keys_and_have_more() {
        let drain = json!({"safe": true, "of_later": 1});
        let node = json!({"name": "n1", "status": {"drain": drain, "health": {}, "of_later": 1}});
        let fleet = json!({"cluster": {"of_later": 1}, "nodes": [node], "of_later": 1});
        let mut fleet: Fleet = serde_json::from_value(fleet).unwrap();
        assert!(fleet.nodes.remove(0).status.unwrap().drain.unwrap().safe);
    }

    #[test]
    fn an_order_about_one_parked_input_is_never_taken_for_one_about_all() {
        let read = |key| {
            let text = format!(r#"{{"actor": "room/7", "action": "discard", "{key}": 3}}"#);
            serde_json::from_str::<ParkedRequest>(&text).map(|it| it.only).ok()
        };
        assert_eq!([read("only"), read("id")], [Some(Some(ParkedId(3))), None]);
    }
}

/// The largest request that imports actors.
pub(crate) const MAX_IMPORT_BYTES: usize = 1 << 30;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ImportRequest {
    pub(crate) actors: Vec<decant_core::api::dumps::Dump>,
    #[serde(default)]
    pub(crate) replace: bool,
    #[serde(default)]
    pub(crate) from_backup: bool,
}
