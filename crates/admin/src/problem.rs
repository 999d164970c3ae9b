//! What needs an operator, gathered from all nodes.

use std::{collections::BTreeMap, fmt};

use decant_core::api::operator::{ClusterStatus, Standing};
use serde::{Deserialize, Serialize};

use crate::Report;

/// How many nodes a sentence names. An outage gives a thousand of them the same problem.
const MOST_NAMES: usize = 5;

/// One thing that needs an operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// The names of the nodes that have it, or none if it is the whole cluster's.
    pub nodes: Vec<String>,
    /// What it is.
    pub text: String,
}

impl Problem {
    pub(crate) fn gather(cluster: &ClusterStatus, reports: &[Report]) -> Vec<Self> {
        let mut all = Vec::new();
        for (member, report) in cluster.members.iter().zip(reports) {
            let mut texts = report.status.as_ref().map_or(Vec::new(), |it| it.problems.clone());
            // A drained node is expected to be switched off. It is then declared dead, with no
            // shards.
            let emptied = member.standing == Standing::Dead && member.shards == 0;
            if member.standing != Standing::Drained && !emptied {
                texts.extend(report.error.clone());
            }
            if member.replicas_short > 0 && member.standing == Standing::Active {
                texts.push(format!("its log lacks {} of its replicas", member.replicas_short));
            }
            all.extend(texts.into_iter().map(|text| (text, &report.name)));
        }
        let of_all = nobody_serves(cluster, reports).map(|text| Self { nodes: Vec::new(), text });
        Self::group(all).into_iter().chain(of_all).collect()
    }

    pub(crate) fn gather_warnings(reports: &[Report]) -> Vec<Self> {
        let statuses = reports.iter().filter_map(|report| report.status.as_ref());
        Self::group(statuses.flat_map(|it| it.warnings.iter().map(|text| (text.clone(), &it.name))))
    }

    /// Makes one entry of each text, with the names of all nodes that have it.
    fn group<'a>(all: impl IntoIterator<Item = (String, &'a String)>) -> Vec<Self> {
        let mut by_text = BTreeMap::<String, Vec<String>>::new();
        for (text, node) in all {
            by_text.entry(text).or_default().push(node.clone());
        }
        for names in by_text.values_mut() {
            names.sort_by_key(|name| (name.len(), name.clone()));
        }
        by_text.into_iter().map(|(text, nodes)| Self { nodes, text }).collect()
    }
}

fn nobody_serves(cluster: &ClusterStatus, reports: &[Report]) -> Option<String> {
    let nodes = cluster.members.iter().zip(reports);
    let active: Vec<_> = nodes.filter(|(member, _)| member.standing == Standing::Active).collect();
    let is_waiting = |report: &Report| report.status.as_ref().is_some_and(|status| !status.ready);
    if active.is_empty() {
        Some("no node is active; start some, or uncordon those that are drained".into())
    } else if active.iter().all(|(_, report)| is_waiting(report)) {
        Some(format!("no node is ready; it takes {} active nodes to begin", cluster.replicas))
    } else {
        None
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.nodes.is_empty() {
            return f.write_str(&self.text);
        }
        let (named, others) = self.nodes.split_at(self.nodes.len().min(MOST_NAMES));
        f.write_str(&named.join(", "))?;
        if !others.is_empty() {
            write!(f, " and {} more", others.len())?;
        }
        write!(f, ": {}", self.text)
    }
}
