//! Which partition gets an actor's news.
//!
//! News names a session, and a session's id doesn't show its subject. So each partition reports the sessions
//! that it knows of, with its first mail for them. The answer to that mail therefore finds the entry.

use decant_wire::Channel;
use rustc_hash::FxHashMap;

use super::Partitions;
use crate::context::Context;
use crate::ids::SessionId;
use crate::mail::{Dispatch, News, Receipt};
use crate::peer::partition::Instruction;

/// The partition of each session, by the id of its channel 0.
pub(super) type Sessions = FxHashMap<SessionId, u8>;

impl Partitions {
    pub(crate) fn dispatch(&mut self, cx: &mut Context, dispatch: Dispatch) {
        if let [receipt] = dispatch.to[..] {
            if let Some(partition) = self.route(cx, receipt, &dispatch.news) {
                self.deliver(partition, dispatch);
            }
            return;
        }
        let mut parts = vec![Vec::new(); self.all.len()];
        for receipt in dispatch.to {
            if let Some(partition) = self.route(cx, receipt, &dispatch.news) {
                parts[partition].push(receipt);
            }
        }
        for (partition, to) in parts.into_iter().enumerate().filter(|(_, to)| !to.is_empty()) {
            self.deliver(partition, Dispatch { to, news: dispatch.news.clone() });
        }
    }

    /// If no partition knows of the session, it answers in their place. That answer then leaves before the mail of
    /// any connection that the session may be getting just now.
    fn route(&self, cx: &mut Context, receipt: Receipt, news: &News) -> Option<usize> {
        let partition = self.sessions.get(&receipt.session.with_channel(Channel(0)));
        if partition.is_none()
            && let Some((actor, answer)) = news.answer_if_lacking(receipt)
        {
            cx.post(actor, answer);
        }
        partition.map(|it| usize::from(*it))
    }

    fn deliver(&mut self, partition: usize, dispatch: Dispatch) {
        let outbox = &mut self.all[partition].outbox;
        outbox.deliveries += dispatch.to.len();
        outbox.weight += dispatch.weight();
        outbox.list.push(Instruction::Dispatch(dispatch));
    }
}
