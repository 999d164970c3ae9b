//! What the events need of a cluster, whether it runs on this machine or on others.

use std::path::PathBuf;

use anyhow::Result;
use decant_admin::Client;
use decant_core::api::operator::{ClusterStatus, Command, Location, NodeStatus, Refusal, Reply};
use decant_wire::Address;
use tokio::runtime::Handle;

use crate::cluster::Cluster;

/// A cluster as its operator sees it. The methods without a comment are those of [`Cluster`].
pub(crate) trait Operator: Sync {
    fn running(&self) -> Vec<String>;
    fn unharmed(&self) -> Vec<String>;
    fn admin(&self, node: &str) -> Client;
    fn tasks(&self) -> &Handle;
    fn credentials_dir(&self) -> PathBuf;
    fn status(&self, node: &str) -> Result<NodeStatus>;
    fn statuses(&self) -> Vec<NodeStatus>;
    fn command(&self, node: &str, command: Command) -> Result<Result<Reply, Refusal>>;
    fn overview(&self) -> Result<ClusterStatus>;
    fn locate(&self, actors: &[Address]) -> Result<Vec<Location>>;
    /// Who starts and stops the nodes.
    fn control(&self) -> Control<'_>;
}

/// Who starts and stops a cluster's processes.
#[derive(Clone, Copy)]
pub(crate) enum Control<'a> {
    /// This process does.
    Here(&'a Cluster),
    /// Each machine does so by itself, as the workload says, and tells of it.
    Elsewhere(&'a dyn Onlooker),
}

/// What can be learned of nodes that other machines start and stop.
pub(crate) trait Onlooker: Sync {
    /// Lets a node's machine look up in the workload what follows its drain.
    fn note_drain(&self, node: &str, event: usize);
    /// How often the node was switched off after a drain.
    fn switch_offs(&self, node: &str) -> u64;
    /// How often it was killed. A machine that has fallen silent counts as once more.
    fn kills(&self, node: &str) -> u64;
    /// The nodes that a fault has yet to hit, which a random pick should leave running.
    fn awaits_a_fault(&self, node: &str) -> bool;
}

impl Operator for Cluster {
    fn running(&self) -> Vec<String> {
        self.running()
    }

    fn unharmed(&self) -> Vec<String> {
        self.unharmed()
    }

    fn admin(&self, node: &str) -> Client {
        self.admin(node)
    }

    fn tasks(&self) -> &Handle {
        self.tasks()
    }

    fn credentials_dir(&self) -> PathBuf {
        self.credentials_dir()
    }

    fn status(&self, node: &str) -> Result<NodeStatus> {
        self.status(node)
    }

    fn statuses(&self) -> Vec<NodeStatus> {
        self.statuses()
    }

    fn command(&self, node: &str, command: Command) -> Result<Result<Reply, Refusal>> {
        self.command(node, command)
    }

    fn overview(&self) -> Result<ClusterStatus> {
        self.glance()
    }

    fn locate(&self, actors: &[Address]) -> Result<Vec<Location>> {
        self.locate(actors)
    }

    fn control(&self) -> Control<'_> {
        Control::Here(self)
    }
}
