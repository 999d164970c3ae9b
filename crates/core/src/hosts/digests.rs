//! A gateway's digest names channels to any of the node's actors. Each host compares its own, and one answer goes back.

use super::{HostOrder, Hosts};
use crate::context::Context;
use crate::ids::{HostNumber, NodeId};
use crate::mail::IdleChannel;
use crate::peer::{Announcement, Round, Traffic};

pub(super) struct Digest {
    gateway: NodeId,
    round: Round,
    /// For each host that has yet to answer, the places of its channels in the digest.
    awaited: Vec<Vec<usize>>,
    /// The places of the channels that must attach all the same.
    others: Vec<usize>,
}

impl Hosts {
    pub(crate) fn take_digest(
        &mut self,
        cx: &mut Context,
        (gateway, round): (NodeId, Round),
        channels: Vec<IdleChannel>,
    ) {
        let parts = self.divide(channels.into_iter().enumerate(), |(_, it)| it.actor);
        let (awaited, parts): (Vec<_>, Vec<Vec<_>>) =
            parts.into_iter().map(|part| part.into_iter().unzip()).unzip();
        self.last_digest += 1;
        let number = self.last_digest;
        self.digests.insert(number, Digest { gateway, round, awaited, others: Vec::new() });
        for (host, channels) in self.numbers().zip(parts).filter(|it| !it.1.is_empty()) {
            self.order_one(cx, host, HostOrder::Digest(number, gateway, channels));
        }
        self.answer_digest_if_compared(cx, number);
    }

    pub(super) fn note_compared(
        &mut self,
        cx: &mut Context,
        host: HostNumber,
        number: u64,
        others: Vec<usize>,
    ) {
        let digest = self.digests.get_mut(&number).expect("it waits for this host");
        let places = std::mem::take(&mut digest.awaited[host.index()]);
        digest.others.extend(others.into_iter().map(|nth| places[nth]));
        self.answer_digest_if_compared(cx, number);
    }

    fn answer_digest_if_compared(&mut self, cx: &mut Context, number: u64) {
        let is_compared = |_: &u64, it: &mut Digest| it.awaited.iter().all(Vec::is_empty);
        for (_, mut it) in self.digests.extract_if(number..=number, is_compared) {
            it.others.sort_unstable();
            cx.send(it.gateway, Traffic::Announcement(Announcement::Digested(it.round, it.others)));
        }
    }
}
