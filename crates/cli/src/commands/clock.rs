//! `set-clock`.

use clap::Args;
use serde_json::json;

use crate::{cluster::Cluster, failure::Failure, output::Output};

#[derive(Args)]
pub(crate) struct SetClock {
    /// A node whose machine has the right time
    node: String,
}

impl SetClock {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        cluster.entry.set_clock(&self.node).await?;
        let text = || format!("The cluster's clock is no longer behind that of {}.", self.node);
        output.result(&json!({ "set_by": self.node }), text);
        Ok(())
    }
}
