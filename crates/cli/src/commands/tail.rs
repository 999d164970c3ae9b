//! `decant actor tail`: one actor's turns as they run.

use std::time::{Duration, Instant, UNIX_EPOCH};

use clap::Args;
use decant_admin::{ClientError, TurnLine};
use decant_wire::Address;

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::{Output, count, micros},
};

const POLL_GAP: Duration = Duration::from_millis(200);
/// For how long no node may answer.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Args)]
pub(crate) struct Tail {
    /// Such as room/7. It need not exist yet
    actor: Address,
    /// Stop after this many turns
    #[arg(long, value_name = "TURNS")]
    count: Option<usize>,
}

impl Tail {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        self.check_kind(cluster)?;
        let (mut node, mut heard_at) = (cluster.entry.clone(), Instant::now());
        let (mut after, mut owner, mut missing) = (None, String::new(), Vec::new());
        let mut left = self.count.unwrap_or(usize::MAX);
        while left > 0 {
            match node.tail(&self.actor, after).await {
                Ok(mut tail) => {
                    if tail.skipped > 0 {
                        note!("{} turns came too fast to be shown.", count(tail.skipped));
                    }
                    if !tail.missing.is_empty() && tail.missing != missing {
                        let nodes = tail.missing.join(", ");
                        note!("No answer from {nodes}, so turns that ran there may be missing.");
                    }
                    if tail.node != owner {
                        note!("Following {} on {}.", self.actor, tail.node);
                    }
                    tail.turns.truncate(left);
                    left -= tail.turns.len();
                    if !output.rows(&tail.turns, line) {
                        break;
                    }
                    (after, owner, missing) = (Some(tail.next), tail.node, tail.missing);
                    heard_at = Instant::now();
                }
                // The node that was asked may be the one that is drained, or killed.
                Err(
                    ClientError::Unreachable { .. }
                    | ClientError::Stuck(_)
                    | ClientError::Refused(_),
                ) if heard_at.elapsed() < PATIENCE => {
                    node = cluster.ready_node().await.unwrap_or(node);
                }
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(POLL_GAP).await;
        }
        Ok(())
    }

    /// A misspelt kind would otherwise look like an idle actor.
    fn check_kind(&self, cluster: &Cluster) -> Result<(), Failure> {
        let kind = self.actor.kind();
        if cluster.live().any(|it| it.identity.kinds.contains_key(kind)) {
            return Ok(());
        }
        Err(Kind::Usage.because(format!("the game has no actors of kind {kind:?}")))
    }
}

/// Clients choose most of these words, so each is escaped to stay in its line.
fn line(turn: &TurnLine) -> String {
    let TurnLine { node, message, from, .. } = turn;
    let at = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(turn.cursor.at.0));
    let (message, from, took) = (message.escape_debug(), from.escape_debug(), micros(turn.took_us));
    let mut parts = vec![format!("{at}  {node}  {message} from {from}  took {took}")];
    parts.extend(turn.wait_us.map(|us| format!("waited {}", micros(us))));
    parts.extend(turn.body.iter().map(ToString::to_string));
    parts.extend(turn.failure.iter().map(|why| format!("FAILED {:?}: {:?}", why.code, why.reason)));
    parts.extend(turn.trace.iter().map(|id| format!("trace {id}")));
    parts.join("  ")
}
