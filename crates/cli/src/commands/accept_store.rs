//! `accept-store`.

use clap::Args;
use serde_json::json;

use crate::{cluster::Cluster, failure::Failure, output::Output};

#[derive(Args)]
pub(crate) struct AcceptStore {
    /// All nodes of the cluster, also those of which `decant status` says nothing
    #[arg(required = true)]
    nodes: Vec<String>,
}

impl AcceptStore {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        for node in &self.nodes {
            cluster.entry.accept_store(node).await?;
        }
        let nodes = self.nodes.join(" ");
        let text = || format!("Accepted the object store at {nodes}. Now look at `decant status`.");
        output.result(&json!({ "accepted_by": self.nodes }), text);
        Ok(())
    }
}
