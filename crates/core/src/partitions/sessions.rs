//! Which partition gets an actor's news.
//!
//! News names a session, and a session's id doesn't show its subject. So each partition reports the sessions
//! that it knows of, with its first mail for them. The answer to that mail therefore finds the entry.
//!
//! News earns its link new credit once it is left for a partition, and the control loop waits for none. So the news
//! for a partition that is far behind is dropped, as if a link had lost it. Those channels attach again later.

use decant_wire::Channel;
use rustc_hash::FxHashMap;

use super::{Partitions, Sequel};
use crate::api::tuning::credit::OUTPUT_POOLS_FOR_NEWS;
use crate::context::Context;
use crate::ids::SessionId;
use crate::mail::{Dispatch, News, Receipt};
use crate::peer::partition::{Instruction, Question};

/// The partition of each session, by the id of its channel 0.
pub(super) type Sessions = FxHashMap<SessionId, u8>;

impl Partitions {
    pub(crate) fn dispatch(&mut self, cx: &mut Context, dispatch: Dispatch) {
        if let [receipt] = dispatch.to[..] {
            if let Some(partition) = self.route(cx, receipt, &dispatch.news) {
                self.deliver(cx, partition, dispatch);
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
            self.deliver(cx, partition, Dispatch { to, news: dispatch.news.clone() });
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

    fn deliver(&mut self, cx: &Context, partition: usize, dispatch: Dispatch) {
        if self.all[partition].was_behind && self.is_behind(cx, partition) {
            if self.all[partition].missed.is_empty() {
                // Its answer wakes the control loop once it has caught up.
                self.ask_one(partition, Question::Reached, Sequel::Nothing);
            }
            return self.all[partition].missed.extend(dispatch.to.iter().map(|it| it.session));
        }
        let outbox = &mut self.all[partition].outbox;
        outbox.deliveries += dispatch.to.len();
        outbox.weight += dispatch.weight();
        outbox.list.push(Instruction::Dispatch(dispatch));
    }

    /// Whether the news that waits for all partitions is too much, and this one has more than its part of that.
    fn is_behind(&self, cx: &Context, partition: usize) -> bool {
        let pool_bytes = cx.config.pool_bytes(cx.config.tuning.credit.output_pool_bytes);
        let most = pool_bytes * OUTPUT_POOLS_FOR_NEWS;
        self.all[partition].undelivered.drawn() > most / self.all.len()
            && self.all.iter().map(|it| it.undelivered.drawn()).sum::<usize>() > most
    }

    /// Counts the news of this pass, which is about to leave, and has a partition that has caught up ask for what it missed.
    pub(super) fn settle_news(&mut self, cx: &Context, partition: usize) {
        if !self.all[partition].missed.is_empty() && !self.is_behind(cx, partition) {
            let missed = std::mem::take(&mut self.all[partition].missed);
            self.tell(partition, Instruction::Missed(missed));
        }
        let it = &self.all[partition];
        if it.outbox.weight > 0 {
            it.undelivered.draw(&mut 0, it.outbox.weight);
            self.all[partition].was_behind = self.is_behind(cx, partition);
        }
    }
}
