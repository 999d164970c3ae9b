//! Gathers every member's report. In a large cluster the members form groups, and one *delegate* asks for each.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use decant_core::api::directory::REFUSED;
use decant_core::api::operator::{Health, MemberStatus, Standing};
use futures_util::future::join_all;

use super::node::{Answer, Node};
use crate::{
    Delay, Fleet, Problem, Report, Top,
    messages::{OwnReport, Reports, ReportsRequest},
    warnings::warnings,
};

/// How many members one node asks itself. Past the square of this, the groups grow.
const ASKED_DIRECTLY: usize = 32;
/// About how many stalls the fleet's status lists. Those of a large, busy cluster would be most of the answer.
const MOST_STALLS: usize = 4096;
/// How long the fleet's status waits for a node that doesn't answer.
const REPORT_TIME: Duration = Duration::from_secs(2);
/// The same for a drained node, which is silent whenever it is switched off.
const DRAINED_REPORT_TIME: Duration = Duration::from_millis(500);
/// The same for a delegate, which may itself be waiting for a silent node.
const DELEGATE_TIME: Duration = REPORT_TIME.saturating_add(Duration::from_millis(500));

impl Node {
    pub(super) async fn fleet(&self, seconds: u64) -> Answer<Fleet> {
        let (cluster, me) = (self.cluster().await?, self.name().await?);
        let size = cluster.members.len().isqrt().max(ASKED_DIRECTLY);
        let groups = cluster.members.chunks(size).map(|group| {
            let is_needed = cluster.members.len() > size;
            let delegate = group.iter().find(|it| is_needed && is_fit(it));
            self.reports_of(group, delegate, me, seconds)
        });
        let mut reports = Vec::from_iter(join_all(groups).await.into_iter().flatten());
        let mut top = Top::default();
        reports.iter_mut().flatten().for_each(|it| top.absorb(std::mem::take(&mut it.top)));

        let mut delays = BTreeMap::<u64, Delay>::new();
        for delay in reports.iter().flatten().flat_map(|report| &report.delays) {
            let empty = || Delay { second: delay.second, ..Delay::default() };
            delays.entry(delay.second).or_insert_with(empty).absorb(delay);
        }
        let nodes = cluster.members.iter().zip(reports).map(|(member, report)| Report {
            name: member.identity.name.clone(),
            error: report.as_ref().err().cloned(),
            status: report.ok().map(|report| report.status),
        });
        let nodes: Vec<_> = nodes.collect();
        let mut problems = Problem::gather(&cluster, &nodes);
        // A node that has yet to join is in nobody's list, and may know why.
        if cluster.members.iter().all(|member| member.identity.name != me) {
            let own = self.status().await?.problems.into_iter();
            problems.extend(own.map(|text| Problem { nodes: vec![me.into()], text }));
        }
        let mut warnings = warnings(&cluster);
        warnings.extend(Problem::gather_warnings(&nodes).iter().map(Problem::to_string));
        let refusals = self.entries(REFUSED).unwrap_or_default().into_iter();
        let refusals = refusals.filter_map(|(key, why)| {
            Some((key[REFUSED.len()..].into(), serde_json::from_str(&why).ok()?))
        });
        Ok(Fleet {
            refusals: refusals.collect(),
            cluster,
            nodes,
            problems,
            warnings,
            delays: delays.into_values().collect(),
            top,
        })
    }

    /// Asks the members itself for which the delegate has no answer.
    async fn reports_of(
        &self,
        group: &[MemberStatus],
        delegate: Option<&MemberStatus>,
        me: &str,
        seconds: u64,
    ) -> Vec<Result<OwnReport, String>> {
        let mut gathered = BTreeMap::new();
        if let Some(delegate) = delegate {
            let members = group.iter().map(|it| it.identity.id).collect();
            let delegate =
                self.peers.at(&delegate.identity.admin_address).with_timeout(DELEGATE_TIME);
            gathered.extend(
                delegate.reports(ReportsRequest { members, seconds }).await.unwrap_or_default(),
            );
        }
        let reports = group.iter().map(|member| {
            let gathered = gathered.remove(&member.identity.id);
            async move {
                match gathered {
                    Some(report) => report,
                    None => self.report_of(member, me, seconds).await,
                }
            }
        });
        join_all(reports).await
    }

    /// A delegate's work. It goes by its own list of members, so a request can't send it to any other address.
    pub(super) async fn gather_reports(&self, request: ReportsRequest) -> Answer<Reports> {
        let (cluster, me) = (self.cluster().await?, self.name().await?);
        let most_stalls = MOST_STALLS.div_ceil(cluster.members.len().max(1));
        let mut asked = cluster.members;
        asked.retain(|it| request.members.contains(&it.identity.id));
        let mut reports =
            join_all(asked.iter().map(|it| self.report_of(it, me, request.seconds))).await;
        for stalls in reports.iter_mut().flatten().map(|it| &mut it.status.stalls) {
            stalls.sort_by_key(|it| Reverse(it.ms));
            stalls.truncate(most_stalls);
            stalls.sort_by_key(|it| it.number);
        }
        Ok(asked.iter().map(|it| it.identity.id).zip(reports).collect())
    }

    async fn report_of(
        &self,
        MemberStatus { identity, standing, .. }: &MemberStatus,
        me: &str,
        seconds: u64,
    ) -> Result<OwnReport, String> {
        if *standing == Standing::Dead {
            return Err("it was given up, and its actors wait to be recovered".into());
        }
        let report = if identity.name == me {
            self.own_report(seconds).await
        } else {
            let limit =
                if *standing == Standing::Drained { DRAINED_REPORT_TIME } else { REPORT_TIME };
            self.peers.at(&identity.admin_address).with_timeout(limit).own_report(seconds).await
        };
        let report = report.map_err(|error| error.to_string())?;
        if report.status.name != identity.name {
            return Err(format!("{} answers at its address", report.status.name));
        }
        Ok(report)
    }
}

fn is_fit(member: &MemberStatus) -> bool {
    member.standing == Standing::Active && member.health == Health::Well
}
