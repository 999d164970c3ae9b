//! Asking other nodes for their loads, for as long as this one has something to give away.

use std::time::Duration;

use super::heavy;
use crate::api::operator::Standing;
use crate::context::Context;
use crate::host::Host;
use crate::load::LoadMessage;
use crate::peer::Traffic;
use crate::time::Instant;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// How many random nodes are asked for their loads before a heavy actor is moved. A draining node
/// asks all nodes, since few drain at once, but every node may have a heavy actor.
const SAMPLE: usize = 8;

#[derive(Default)]
pub(super) struct Survey {
    next: Instant,
    was_cordoned: bool,
}

impl Survey {
    pub(super) fn advance(&mut self, cx: &mut Context, host: &Host) {
        let has_changed =
            std::mem::replace(&mut self.was_cordoned, cx.is_cordoned()) != cx.is_cordoned();
        if !has_changed && !cx.is_past(self.next) {
            return;
        }
        self.next = cx.after(ASK_EVERY);
        let others = cx.view.active().map(|it| it.id()).filter(|node| *node != cx.me.id);
        let is_drained =
            cx.view.member(cx.me.id).is_some_and(|it| it.standing == Standing::Drained);
        let asked: Vec<_> = if cx.is_cordoned() && !is_drained {
            others.collect()
        } else if cx.config.rebalance && heavy::candidates(cx, host).next().is_some() {
            let others: Vec<_> = others.collect();
            cx.random.choose_multiple(others, SAMPLE)
        } else {
            return;
        };
        asked.into_iter().for_each(|node| cx.send(node, Traffic::Load(LoadMessage::Ask)));
    }
}
