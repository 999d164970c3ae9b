//! What a node does for a front of either sort.

use super::backend::Backend;
use super::ebb::Ebb;
use super::sharer::Sharer;
use crate::api::door::DoorId;
use crate::api::front::{FrontEvent, Layout};
use crate::context::Context;
use crate::doors::Doors;
use crate::ids::NodeId;
use crate::partitions::Partitions;
use crate::peer::front::FrontMessage;

#[derive(Debug)]
pub(crate) enum Front {
    None,
    Held(Backend),
    Shared(Sharer),
}

impl Front {
    pub(crate) fn new(layout: Option<Layout>) -> Self {
        match layout {
            None => Self::None,
            Some(layout) if layout.is_shared => Self::Shared(Sharer::default()),
            Some(layout) => Self::Held(Backend::new(layout)),
        }
    }

    /// Follows changes in the directory: of its members, or of these doors' records.
    pub(crate) fn learn(&mut self, cx: &Context, doors: &[DoorId]) {
        if let Self::Shared(sharer) = self {
            sharer.learn(cx, doors);
        }
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, doors: &mut Doors, event: FrontEvent) {
        match (self, event) {
            (_, FrontEvent::Repaired(result)) => {
                doors.repairs.note(cx.now.instant, result).into_iter().for_each(|it| cx.warn(it))
            }
            (Self::Held(backend), FrontEvent::Steered(steering)) => backend.steered(cx, *steering),
            (Self::Shared(sharer), FrontEvent::Steered(steering)) => {
                sharer.kernel.applied = *steering
            }
            (Self::Shared(sharer), FrontEvent::Listened { was_quiet }) => {
                sharer.ebb.iter_mut().for_each(|(ebb, _)| ebb.listened(was_quiet))
            }
            (_, other) => unreachable!("this node asked for nothing that reports {other:?}"),
        }
    }

    pub(crate) fn hear(&mut self, cx: &mut Context, from: NodeId, message: FrontMessage) {
        match self {
            Self::None => {}
            Self::Held(backend) => backend.hear(cx, from, message),
            Self::Shared(sharer) => sharer.hear(from, &message),
        }
    }

    /// The node `is_shunned` if it drains, and the balancer has had time to notice.
    pub(crate) fn tick(&mut self, cx: &mut Context, is_shunned: bool) {
        match self {
            Self::None => {}
            Self::Held(backend) => backend.tick(cx),
            Self::Shared(sharer) => sharer.tick(cx, is_shunned),
        }
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        doors: &mut Doors,
        partitions: &mut Partitions,
    ) {
        match self {
            Self::None => {}
            Self::Held(backend) => backend.advance(cx, doors, partitions),
            Self::Shared(sharer) => sharer.advance(cx, doors, partitions),
        }
    }

    /// Whether the network may send the node clients' packets.
    pub(crate) fn is_ready(&self) -> bool {
        !matches!(self, Self::Shared(sharer) if !sharer.is_admitted)
    }

    /// Whether other nodes' clients may need this machine.
    pub(crate) fn steers_clients(&self) -> bool {
        matches!(self, Self::Shared(sharer) if !matches!(sharer.ebb, Some((Ebb::Quiet, _))))
    }

    /// Why that keeps a drain from ending.
    pub(crate) fn obstacle(&self, cx: &Context) -> Option<String> {
        if let Self::Shared(sharer) = self { sharer.obstacle(cx) } else { None }
    }

    pub(crate) fn problems(&self, cx: &Context) -> Vec<String> {
        match self {
            Self::None => Vec::new(),
            Self::Held(backend) => backend.problems(cx),
            Self::Shared(sharer) => sharer.problem(cx).into_iter().collect(),
        }
    }

    pub(crate) fn warnings(&self, cx: &Context) -> Vec<String> {
        if let Self::Held(backend) = self { backend.warnings(cx) } else { Vec::new() }
    }
}
