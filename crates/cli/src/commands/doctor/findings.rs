//! What the doctor has found, and how it is printed.

use std::fmt::{self, Display};

use decant_admin::Problem;
use serde::Serialize;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Area {
    Nodes,
    Clients,
    Etcd,
    Store,
    Clocks,
    Certificates,
    Limits,
}

const AREAS: [(Area, &str); 7] = [
    (Area::Nodes, "nodes"),
    (Area::Clients, "clients"),
    (Area::Etcd, "etcd"),
    (Area::Store, "object store"),
    (Area::Clocks, "clocks"),
    (Area::Certificates, "certificates"),
    (Area::Limits, "limits"),
];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Level {
    /// It harms players now, or will in the next drain or crash.
    Fault,
    /// It is a risk, or could not be checked.
    Warning,
}

#[derive(Debug, Serialize)]
struct Finding {
    area: Area,
    level: Level,
    /// The nodes or URLs that it concerns.
    at: Vec<String>,
    what: String,
    advice: String,
}

#[derive(Debug, Default, Serialize)]
pub(super) struct Findings {
    findings: Vec<Finding>,
}

impl Findings {
    pub(super) fn fault(&mut self, area: Area, at: &str, what: impl Display, advice: impl Display) {
        self.add(area, Level::Fault, at, what.to_string(), advice.to_string());
    }

    pub(super) fn warn(&mut self, area: Area, at: &str, what: impl Display, advice: impl Display) {
        self.add(area, Level::Warning, at, what.to_string(), advice.to_string());
    }

    pub(super) fn has_fault(&self) -> bool {
        self.findings.iter().any(|finding| finding.level == Level::Fault)
    }

    /// The same finding at many places is told once.
    fn add(&mut self, area: Area, level: Level, at: &str, what: String, advice: String) {
        let same = |it: &&mut Finding| (it.area, it.level, &it.what) == (area, level, &what);
        match self.findings.iter_mut().find(same) {
            Some(known) if known.at.iter().any(|place| place == at) => {}
            Some(known) => known.at.push(at.into()),
            None => self.findings.push(Finding { area, level, at: vec![at.into()], what, advice }),
        }
    }
}

impl Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (area, title) in AREAS {
            let mut found: Vec<_> = self.findings.iter().filter(|it| it.area == area).collect();
            found.sort_by_key(|finding| finding.level);
            if found.is_empty() {
                writeln!(f, "{title}\tok\t")?;
            }
            for Finding { level, at, what, advice, .. } in found {
                let level = if *level == Level::Fault { "FAULT" } else { "warning" };
                let problem = Problem { nodes: at.clone(), text: what.clone() };
                writeln!(f, "{title}\t{level}\t{problem}\n\t\t{advice}")?;
            }
        }
        let faults = self.findings.iter().filter(|it| it.level == Level::Fault).count();
        write!(f, "\nFaults: {faults}. Warnings: {}.", self.findings.len() - faults)
    }
}
