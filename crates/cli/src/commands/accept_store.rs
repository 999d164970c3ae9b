//! `accept-store`.

use std::time::{Duration, Instant};

use clap::Args;
use serde_json::json;
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::Output,
};

const PAUSE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Args)]
pub(crate) struct AcceptStore {
    /// All nodes of the cluster, also those of which `decant status` says nothing
    #[arg(required = true)]
    nodes: Vec<String>,
}

impl AcceptStore {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        // No upload counts until most nodes have accepted, so all get the order before any is waited for.
        let mut runs = Vec::new();
        for node in &self.nodes {
            runs.push(cluster.entry.node_status(node).await?.id);
            cluster.entry.accept_store(node).await?;
        }
        note!("The nodes store their awake actors anew. Stop none meanwhile.");
        let began = Instant::now();
        for (node, run) in self.nodes.iter().zip(runs) {
            loop {
                let status = cluster.entry.node_status(node).await?;
                if status.id != run {
                    return Err(Kind::Unhealthy.because(format!(
                        "{node} has restarted, maybe before it had stored its actors; look at `decant status`"
                    )));
                } else if !status.is_storing_anew {
                    break;
                } else if began.elapsed() > PATIENCE {
                    return Err(Kind::TimedOut.because(format!(
                        "{node} still stores its actors; stop no node while `decant status` says so"
                    )));
                }
                sleep(PAUSE).await;
            }
        }
        let nodes = self.nodes.join(" ");
        let text = || format!("Accepted the object store at {nodes}. Now look at `decant status`.");
        output.result(&json!({ "accepted_by": self.nodes }), text);
        Ok(())
    }
}
