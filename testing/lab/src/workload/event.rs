//! What happens to the machines and the players during a run.

use anyhow::{Context, Result, ensure};
use decant_core::api::operator::Phase;
use serde::{Deserialize, Deserializer, de::Error};

use super::{Workload, is_share, not_negative};
use crate::cluster::Cut;

#[derive(Debug, Clone)]
pub(crate) struct Event {
    /// From the end of the warm-up.
    pub(crate) at_s: f64,
    pub(crate) action: Action,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Action {
    Drain {
        #[serde(default = "one")]
        nodes: usize,
        #[serde(default = "one")]
        at_once: usize,
        #[serde(default)]
        pick: Pick,
        phase: Option<Phase>,
        #[serde(default)]
        then: Then,
        /// Makes it a control within the run: no node is drained, and each counts as taking this long.
        control_s: Option<f64>,
        /// The node is killed this long after the order, and must be safe by then.
        within_s: Option<f64>,
    },
    Add {
        #[serde(default = "one")]
        nodes: usize,
    },
    Move {
        actors: String,
        #[serde(default = "one")]
        count: usize,
        #[serde(default = "one")]
        times: usize,
        #[serde(default)]
        every_s: f64,
        #[serde(default)]
        hold_ms: u64,
    },
    Surge {
        clients: String,
        factor: f64,
        for_s: f64,
    },
    Drop {
        clients: String,
        share: f64,
        for_s: f64,
        #[serde(default)]
        silent: bool,
    },
    Squeeze {
        #[serde(default)]
        what: Squeezed,
        nodes: Option<usize>,
        share: f64,
        for_s: f64,
    },
    Degrade {
        #[serde(default = "one")]
        nodes: usize,
        #[serde(default)]
        pick: Pick,
        #[serde(default)]
        delay_ms: f64,
        #[serde(default)]
        loss: f64,
        for_s: f64,
    },
    Kill {
        #[serde(default = "one")]
        nodes: usize,
        #[serde(default)]
        pick: Pick,
        phase: Option<Phase>,
        for_s: Option<f64>,
        #[serde(default)]
        disk: DiskFate,
        /// It waits until all earlier events have ended, and the run lasts as much longer.
        #[serde(default)]
        follows: bool,
    },
    Pause {
        #[serde(default = "one")]
        nodes: usize,
        #[serde(default)]
        pick: Pick,
        phase: Option<Phase>,
        for_s: f64,
    },
    Cut {
        #[serde(default = "one")]
        nodes: usize,
        #[serde(default)]
        pick: Pick,
        phase: Option<Phase>,
        for_s: f64,
        #[serde(default)]
        from: Cut,
        #[serde(default)]
        one_way: bool,
    },
    Directory {
        fault: DirectoryFault,
        phase: Option<Phase>,
        for_s: f64,
    },
    Snapshots {
        fault: SnapshotsFault,
        for_s: f64,
    },
    RestartAll {
        for_s: f64,
    },
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Pick {
    #[default]
    Random,
    /// Nodes of one and the same zone.
    Zone,
    Busiest,
    Hosting(String),
    MoveSource,
    MoveTarget,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Then {
    #[default]
    Off,
    Restart,
    Upgrade,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DiskFate {
    #[default]
    Kept,
    Empty,
    Old,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DirectoryFault {
    Down,
    Pause,
    KillLeader,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum SnapshotsFault {
    Down,
    Pause,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Squeezed {
    #[default]
    Nodes,
    Balancer,
}

fn one() -> usize {
    1
}

impl TryFrom<String> for Pick {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.as_str() {
            "random" => Ok(Self::Random),
            "zone" => Ok(Self::Zone),
            "busiest" => Ok(Self::Busiest),
            "move_source" => Ok(Self::MoveSource),
            "move_target" => Ok(Self::MoveTarget),
            _ => (text.strip_prefix("hosting:").map(|block| Self::Hosting(block.into())))
                .ok_or("pick is random, zone, busiest, hosting:BLOCK, move_source or move_target"),
        }
    }
}

impl Pick {
    pub(crate) fn needs_a_move(&self) -> bool {
        matches!(self, Self::MoveSource | Self::MoveTarget)
    }
}

impl Action {
    /// How many nodes it picks, and how.
    pub(crate) fn picks(&self) -> Option<(usize, &Pick, Option<Phase>)> {
        match self {
            Self::Drain { nodes, pick, phase, .. }
            | Self::Kill { nodes, pick, phase, .. }
            | Self::Pause { nodes, pick, phase, .. }
            | Self::Cut { nodes, pick, phase, .. } => Some((*nodes, pick, *phase)),
            Self::Degrade { nodes, pick, .. } => Some((*nodes, pick, None)),
            _ => None,
        }
    }

    /// The hold point at which a move must wait for this event. Any move is under way at the first.
    pub(crate) fn hold_point(&self) -> Option<Phase> {
        if let Self::Directory { phase, .. } = self {
            return *phase;
        }
        let (_, pick, phase) = self.picks()?;
        phase.or(pick.needs_a_move().then_some(Phase::Prepared))
    }

    /// How long each drain counts as taking, if the event only pretends to drain.
    pub(crate) fn control_s(&self) -> Option<f64> {
        if let Self::Drain { control_s, .. } = self { *control_s } else { None }
    }

    /// The deadline of each of its drains.
    pub(crate) fn within_s(&self) -> Option<f64> {
        if let Self::Drain { within_s, .. } = self { *within_s } else { None }
    }

    pub(crate) fn lasts_s(&self) -> Option<f64> {
        match self {
            Self::Surge { for_s, .. }
            | Self::Drop { for_s, .. }
            | Self::Squeeze { for_s, .. }
            | Self::Degrade { for_s, .. }
            | Self::Pause { for_s, .. }
            | Self::Cut { for_s, .. }
            | Self::Directory { for_s, .. }
            | Self::Snapshots { for_s, .. }
            | Self::RestartAll { for_s } => Some(*for_s),
            Self::Kill { for_s, .. } => *for_s,
            Self::Drain { .. } | Self::Add { .. } | Self::Move { .. } => None,
        }
    }
}

impl Event {
    pub(super) fn check(&self, workload: &Workload) -> Result<()> {
        not_negative(&[("at_s", self.at_s), ("for_s", self.action.lasts_s().unwrap_or(0.0))])?;
        if let Some((_, pick, phase)) = self.action.picks() {
            let harms_a_zone = *pick == Pick::Zone && !matches!(self.action, Action::Drain { .. });
            ensure!(
                phase.is_none() || pick.needs_a_move() || harms_a_zone,
                "phase needs pick = move_source or move_target, or a fault with pick = zone"
            );
            if let Pick::Hosting(block) = pick {
                workload.check_has_actors(block)?;
            }
        }
        match &self.action {
            Action::Drain { at_once, control_s, within_s, .. } => {
                ensure!(*at_once > 0, "at_once must be at least 1");
                ensure!(
                    control_s.is_none() || self.action.hold_point().is_none(),
                    "a control has no moves to pick from"
                );
                not_negative(&[("control_s", control_s.unwrap_or(0.0))])?;
                not_negative(&[("within_s", within_s.unwrap_or(0.0))])?;
            }
            Action::Move { actors, count, every_s, .. } => {
                let block = &workload.actors[workload.actor_block(actors)?];
                ensure!(*count <= block.count as usize, "{actors:?} has fewer than {count} actors");
                not_negative(&[("every_s", *every_s)])?;
            }
            Action::Surge { clients, factor, .. } => {
                workload.client_block(clients)?;
                not_negative(&[("factor", *factor)])?;
            }
            Action::Drop { clients, share, .. } => {
                workload.client_block(clients)?;
                is_share("share", *share)?;
            }
            Action::Squeeze { what, nodes, share, .. } => {
                ensure!(share.is_finite() && *share > 0.0, "share must be above 0");
                ensure!(*nodes != Some(0), "nodes must be at least 1");
                ensure!(*what == Squeezed::Nodes || nodes.is_none(), "a balancer has no nodes");
            }
            Action::Degrade { pick, delay_ms, loss, .. } => {
                ensure!(!pick.needs_a_move(), "a degrade can't aim at a move");
                not_negative(&[("delay_ms", *delay_ms)])?;
                is_share("loss", *loss)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// One `[[events]]` block, once for each repeat.
    fn read(mut block: toml::Table) -> Result<Vec<Self>> {
        let is_move = block.get("do").and_then(toml::Value::as_str) == Some("move");
        let mut take = |key: &str| {
            let number = block.remove(key).map(toml::Value::try_into::<f64>);
            number.transpose().with_context(|| format!("{key} must be a number"))
        };
        let at_s = take("at_s")?.context("an event needs at_s")?;
        let (repeat, every_s) =
            if is_move { (None, None) } else { (take("repeat")?, take("every_s")?) };
        let repeat = repeat.unwrap_or(1.0);
        ensure!(repeat >= 0.0 && repeat.fract() == 0.0, "repeat must be a whole number");
        ensure!(repeat <= 1.0 || every_s.is_some(), "repeat needs every_s");
        let action: Action = block.try_into().with_context(|| format!("the event at {at_s} s"))?;
        let at = |nth| at_s + f64::from(nth) * every_s.unwrap_or(0.0);
        Ok((0..repeat as u32).map(|nth| Self { at_s: at(nth), action: action.clone() }).collect())
    }
}

pub(super) fn unroll<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Event>, D::Error> {
    let mut events = Vec::new();
    for block in Vec::<toml::Table>::deserialize(from)? {
        events.extend(Event::read(block).map_err(|why| D::Error::custom(format!("{why:#}")))?);
    }
    events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok(events)
}
