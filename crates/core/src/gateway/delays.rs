//! Times what players wait for: each ask, from its arrival at their gateway until its answer is there.

use decant_wire::Delivery;

use super::channel::ChannelState;
use crate::context::partition::Context;
use crate::mail::News;

impl ChannelState {
    /// Times the asks whose turns this news shows to be over. A real-time actor answers before it
    /// acknowledges. An ask that its game answers in a later turn counts until it is acknowledged.
    pub(super) fn time_asks(&mut self, cx: &mut Context, news: &News, ack: u64) {
        let upto = match *news {
            News::Deliver(Delivery::Answer { to, .. } | Delivery::Failed { to, .. }) => to.max(ack),
            _ => ack,
        };
        let over = self.unacked.partition_point(|it| it.seq <= upto);
        for unacked in self.unacked.range_mut(..over).rev() {
            let Some(came) = unacked.stamp.end_wait() else { return };
            if unacked.ask {
                cx.answers.add(cx.clock.time().since(came));
            }
        }
    }
}
