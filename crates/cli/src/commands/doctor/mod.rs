//! `doctor`: looks for what would go wrong in a drain or an outage, and says what to change.

mod certificates;
mod clients;
mod clocks;
mod findings;
mod nodes;
mod visit;

use std::time::Duration;

use clap::Args;
use decant_admin::{Checkup, Client, ClientError};
use decant_core::api::operator::{MemberStatus, NodeStatus, Standing};
use futures_util::{StreamExt, stream};

use self::{
    clocks::Offset,
    findings::{Area, Findings},
};
use crate::{
    cluster::{Access, Cluster},
    failure::{Failure, Kind},
    output::Output,
};

/// How many nodes, or addresses, are examined at a time.
const AT_ONCE: usize = 32;
/// A node waits a few seconds each for etcd and for the object store.
const CHECKUP_TIME: Duration = Duration::from_secs(15);

#[derive(Args)]
pub(crate) struct Doctor {
    /// A client's token to log in with. By default one is signed
    #[arg(long, env = "DECANT_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

/// A node that has answered.
struct Examined<'a> {
    member: &'a MemberStatus,
    status: &'a NodeStatus,
    checkup: Checkup,
    clock: Offset,
}

impl Examined<'_> {
    fn name(&self) -> &str {
        &self.member.identity.name
    }
}

impl Doctor {
    pub(crate) async fn run(self, access: &Access, output: Output) -> Result<(), Failure> {
        let Cluster { entry, .. } = access.connect().await?;
        // A lesser token could examine no node, and would so find nothing wrong with any.
        if let Err(why @ ClientError::ReadOnly) = Offset::measure(&entry).await {
            return Err(why.into());
        }
        let (fleet, mut findings) = (entry.fleet().await?, Findings::default());
        for problem in &fleet.problems {
            for node in &problem.nodes {
                findings.fault(Area::Nodes, node, &problem.text, "The runbook says what to do.");
            }
        }
        for warning in &fleet.warnings {
            findings.warn(
                Area::Nodes,
                "the cluster",
                warning,
                "`decant status` warns of this too.",
            );
        }
        let answering = fleet.cluster.members.iter().zip(&fleet.nodes);
        let answering = answering.filter(|(member, _)| member.standing != Standing::Drained);
        let answering = answering.filter_map(|(member, it)| Some((member, it.status.as_ref()?)));
        let nodes = examine_all(&entry, answering, &mut findings).await;

        nodes::check(&fleet.cluster, &nodes, &mut findings);
        clocks::check(&nodes, &mut findings);
        certificates::check(&nodes, &mut findings);
        clients::check(access, self.token, &fleet.cluster, &nodes, &mut findings).await;

        output.result(&findings, || findings.to_string());
        match findings.has_fault() {
            true => Err(Failure { kind: Kind::Unhealthy, error: None }),
            false => Ok(()),
        }
    }
}

async fn examine_all<'a>(
    entry: &Client,
    members: impl Iterator<Item = (&'a MemberStatus, &'a NodeStatus)>,
    findings: &mut Findings,
) -> Vec<Examined<'a>> {
    let examine = async |member: &'a MemberStatus, status| {
        let node = entry.at(&member.identity.admin_address);
        let clock = Offset::measure(&node).await?;
        let checkup = node.with_timeout(CHECKUP_TIME).checkup().await?;
        Ok::<_, ClientError>(Examined { member, status, checkup, clock })
    };
    let each = members.map(async |(member, status)| (member, examine(member, status).await));
    let mut nodes = Vec::new();
    for (member, outcome) in stream::iter(each).buffered(AT_ONCE).collect::<Vec<_>>().await {
        match outcome {
            Ok(node) => nodes.push(node),
            Err(why) => findings.fault(
                Area::Nodes,
                &member.identity.name,
                format!("it could not be examined: {why}"),
                "This machine must reach every node's admin.advertise, as `decant drain` must.",
            ),
        }
    }
    nodes
}
