//! `upgrade`.

use clap::Subcommand;
use decant_core::api::operator::UpgradeStatus;
use serde_json::json;

use crate::{cluster::Cluster, failure::Failure, output::Output};

/// How many names a sentence has.
const MOST_NAMES: usize = 10;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Raise the cluster's version to that of its nodes and forwarders. This can't be undone
    Finish,
}

impl Command {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        cluster.entry.finish_upgrade().await?;
        let (from, to) = (
            cluster.status.upgrade.version,
            cluster.entry.current_cluster().await?.upgrade.version,
        );
        output.result(&json!({ "from": from, "to": to }), || match from < to {
            true => format!("The cluster is at version {to}, and refuses older builds."),
            false => format!("The cluster is at version {to}, and no newer build runs."),
        });
        Ok(())
    }
}

/// The cluster's version, and what is left to do.
pub(crate) fn describe(UpgradeStatus { version, next, behind }: &UpgradeStatus) -> String {
    let (named, more) = behind.split_at(behind.len().min(MOST_NAMES));
    let more = if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
    match next {
        None => version.to_string(),
        Some(next) if behind.is_empty() => format!(
            "{version}; all builds are ready for {next}, so run `decant upgrade finish`, or roll back"
        ),
        Some(next) => format!("{version}; to reach {next}, roll {}{more}", named.join(", ")),
    }
}
