//! Tells the replicas of this node's log how its transactions have ended.
//!
//! A node acts on an outcome at once, and the directory may be lost before any watch has reported it. No turn is
//! acknowledged until another replica has it, and that one has heard of the outcome by then. So the directory can be recovered without
//! this node.

use std::collections::{BTreeSet, VecDeque};

use crate::api::directory::DirectoryUpdate;
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::relay::RelayMessage;
use crate::time::Instant;

/// The latest ones, each with the time when it came, and the nodes that were sent it.
#[derive(Debug, Default)]
pub(crate) struct DirectoryUpdates(VecDeque<(Instant, DirectoryUpdate, BTreeSet<NodeId>)>);

impl DirectoryUpdates {
    pub(crate) fn add(&mut self, cx: &Context, directory_update: DirectoryUpdate) {
        self.0.push_back((cx.now.instant, directory_update, [cx.me.id].into()));
    }

    /// What was sent to that node may have been lost.
    pub(crate) fn link_reset(&mut self, node: NodeId) {
        self.0.iter_mut().for_each(|(.., told)| _ = told.remove(&node));
    }

    pub(crate) fn share(&mut self, cx: &mut Context, replicas: impl Iterator<Item = NodeId>) {
        for replica in replicas {
            for (_, directory_update, told) in &mut self.0 {
                if told.insert(replica) && !cx.view.is_dead(replica) {
                    cx.send(
                        replica,
                        Traffic::Relay(RelayMessage::DirectoryUpdate(directory_update.clone())),
                    );
                }
            }
        }
    }

    /// The watches have brought an old one to all, unless the directory has failed since.
    pub(crate) fn tick(&mut self, cx: &Context) {
        let keep_for = cx.config.tuning.directory.keep_updates;
        self.0.retain(|(came, ..)| !cx.view.reachable || !cx.is_past(*came + keep_for));
    }
}
