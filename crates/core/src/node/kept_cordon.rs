//! Keeps an operator's order to drain in the directory, for a node whose disk couldn't take it.
//!
//! Only such nodes have a key there, since that of a machine which never returns stays for good.

use super::Node;
use super::membership::Membership;
use crate::api::directory::Txn;
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::cluster::records::{cordon_key, entry};
use crate::cluster::writes::{Verdict, Write};
use crate::driver::Action;

#[derive(Default)]
pub(super) struct KeptCordon {
    /// Whether an earlier run's key counts. If not, it is deleted.
    is_heeded: bool,
    /// Those who wait for the key to be written or deleted.
    waiting: Vec<Ticket>,
    /// The change of the key that is under way, and whether that sets it.
    write: Option<(Write, bool)>,
}

impl Node {
    /// Has a new node go on with a cordon that an earlier run of its name has kept in the directory.
    pub fn heed_kept_cordon(&mut self) {
        self.kept_cordon.is_heeded = true;
    }

    pub(super) fn keep_cordon(&mut self, ticket: Ticket) {
        self.kept_cordon.waiting.push(ticket);
        self.tend_kept_cordon();
    }

    /// This comes before the join, so that the node is never active.
    pub(super) fn inherit_kept_cordon(&mut self) {
        if matches!(self.membership, Membership::Outside)
            && self.kept_cordon.is_heeded
            && !self.has_lasting_cordon()
            && self.cx.view.entry(&cordon_key(&self.cx.me.name)).1.is_some()
        {
            self.inherit_cordon();
        }
    }

    pub(super) fn tend_kept_cordon(&mut self) {
        let is_cordoned = self.has_lasting_cordon();
        let Self { cx, kept_cordon: KeptCordon { waiting, write, .. }, .. } = self;
        let mut is_written = false;
        if let Some((under_way, sets)) = *write
            && let Some(verdict) = cx.writes.verdict(under_way)
        {
            (*write, is_written) = (None, sets && matches!(verdict, Verdict::Won));
        }
        if waiting.is_empty() && is_cordoned {
            return;
        }
        let (key, now) = cx.view.entry(&cordon_key(&cx.me.name));
        let is_deleted = !is_written && now.is_none() && write.is_none();
        if (is_cordoned && is_written) || (!is_cordoned && is_deleted) {
            waiting.drain(..).for_each(|it| cx.act(Action::Reply(it, Ok(Reply::Done))));
        } else if !cx.view.reachable {
            let refuse = |it| cx.act(Action::Reply(it, Err(Refusal::DirectoryUnreachable)));
            waiting.drain(..).for_each(refuse);
        }

        let needs_change = if is_cordoned { !waiting.is_empty() } else { now.is_some() };
        if needs_change && write.is_none() && self.membership.is_joined() {
            // No value comes twice, so a late repeat of a deletion can't undo a newer order.
            let next = if is_cordoned {
                entry(key.clone(), &cx.random.u64(..))
            } else {
                (key.clone(), None)
            };
            let txn = Txn { expect: vec![(key, now)], write: vec![next] };
            *write = Some((cx.submit(txn), is_cordoned));
        }
    }
}
