//! Joining the cluster, and founding it if there is none.

use crate::api::directory::Txn;
use crate::cluster::records::{self, MemberRecord, ShardRecord};
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::host::{Host, Queue};
use crate::ids::{Generation, Index, Range};
use crate::log::{Log, Record};

#[derive(Debug)]
pub(crate) enum Membership {
    Outside,
    /// The write also ends the last run under this name.
    Joining(Write),
    /// A member of a cluster that has no shards yet.
    Waiting,
    /// The log must hold the first shard before the directory may say so.
    Logging(Index),
    Founding(Write),
    Founded,
    Joined,
}

impl Membership {
    pub(crate) fn is_joined(&self) -> bool {
        matches!(self, Self::Joined)
    }

    pub(crate) fn is_founding(&self) -> bool {
        matches!(self, Self::Logging(_) | Self::Founding(_))
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, log: &mut Log, host: &mut Host) {
        let first_shard = ShardRecord {
            range: Range::ALL,
            owner: cx.me.id,
            generation: Generation(1),
            source: None,
        };
        *self = match *self {
            Self::Outside if cx.view.snapshots > 0 => Self::Joining(join(cx)),
            Self::Joining(write) => match cx.writes.verdict(write) {
                None => return,
                Some(Verdict::Won) => Self::Waiting,
                // An earlier try won, and the node has opened its log since.
                Some(Verdict::Lost(found)) if found.contains(&cx.guard()) => Self::Waiting,
                // Either the view was old, or an earlier try won and this run is dead already.
                Some(Verdict::Lost(_)) => return cx.restart("its name changed hands as it joined"),
            },
            Self::Waiting if cx.view.is_founded() => Self::Joined,
            // A node whose disk has failed is draining, and may be closing its log already.
            Self::Waiting if is_founder(cx) && log.is_open() && !cx.cordoned => {
                let hold = Record::Hold { range: Range::ALL, generation: first_shard.generation };
                Self::Logging(log.append(&hold))
            }
            Self::Logging(index) if log.committed() >= index => {
                let founded = records::entry(records::FOUNDED.into(), &cx.config.fresh_address_key);
                let expect = vec![(records::FOUNDED.into(), None)];
                Self::Founding(cx.submit(Txn { expect, write: vec![founded, first_shard.entry()] }))
            }
            Self::Founding(write) => {
                match cx.writes.verdict(write) {
                    None => return,
                    Some(Verdict::Won) => {
                        host.change_setup(|setup| setup.key = cx.config.fresh_address_key);
                        host.open(cx, log, (first_shard, log.committed()), Queue::default());
                    }
                    Some(Verdict::Lost(_)) => _ = log.append(&Record::Clear(Range::ALL)),
                }
                Self::Founded
            }
            // Until its view has the key of the hash, it can't tell where an address belongs.
            Self::Founded if cx.view.is_founded() => Self::Joined,
            _ => return,
        };
        cx.wake_now();
    }
}

fn join(cx: &mut Context) -> Write {
    let (member, live) = (MemberRecord::first(cx.me.clone()).entry(), cx.guard());
    let last_run = match cx.view.live_id(&cx.me.name) {
        Some(id) => records::live(&cx.me.name, id),
        None => (live.0.clone(), None),
    };
    let expect = vec![last_run, (member.0.clone(), None), records::grave(&cx.view, &cx.me.name)];
    cx.submit_unguarded(Txn { expect, write: vec![live, member] })
}

fn is_founder(cx: &Context) -> bool {
    let mut active = cx.view.active().peekable();
    active.peek().is_some_and(|first| first.id() == cx.me.id) && active.count() >= cx.config.copies
}
