//! Joining the cluster, and founding it if there is none: empty, or from a backup.

use std::collections::BTreeMap;

use crate::api::backup::Manifest;
use crate::api::directory::{RESTORED, Txn};
use crate::api::errors::DataError;
use crate::api::warning::Warning;
use crate::backup::Restore;
use crate::cluster::records::{self, MemberRecord, ShardRecord};
use crate::cluster::upgrade;
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::driver::RestartReason;
use crate::hosts::{Founding, Hosts};
use crate::ids::{AddressKey, Generation, Range};
use crate::log::{Chain, Log};
use crate::placement::Drain;
use crate::time::Instant;

const NEWER_BACKUP: &str = "it is of a later version of Decant than the first node that joined; \
                            begin again with an empty directory, and only with the newer build";

#[derive(Debug)]
pub(crate) enum Membership {
    Outside,
    /// The write that joins also declares the previous node of this name dead.
    Joining(Write),
    /// A member, since then, of a cluster that has no shards yet.
    Waiting(Instant),
    Restoring(Box<Restore>, Origin),
    /// The backup can't be read, for this reason.
    Unrestorable(DataError),
    /// The log must hold the first shards before the directory may say so.
    Logging(Origin),
    Founding(Write, Origin),
    Founded,
    Joined,
}

/// What a cluster begins with.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Origin {
    key: AddressKey,
    generation: Generation,
    is_backup: bool,
}

impl Origin {
    fn empty(cx: &Context) -> Self {
        Self { key: cx.config.fresh_address_key, generation: Generation(1), is_backup: false }
    }

    /// The old cluster may have run on after the backup, and so may another restore of it.
    /// Generations rise more slowly than once a microsecond, so the time in microseconds is higher
    /// than any of theirs.
    fn restored(cx: &Context, backup: &Manifest) -> Self {
        let time = cx.clock.time();
        let generation = Generation(time.max(backup.time).0).max(backup.generation.recovered());
        Self { key: backup.address_key, generation, is_backup: true }
    }

    fn shards(self, cx: &Context, hosts: &Hosts) -> Vec<ShardRecord> {
        let (owner, generation) = (cx.me.id, self.generation);
        ShardRecord { range: Range::ALL, owner, generation, source: None }
            .split(hosts.first_ranges())
    }

    fn log(self, cx: &mut Context, hosts: &mut Hosts) -> Membership {
        hosts.log_founding(cx, Founding::Hold(self.generation));
        Membership::Logging(self)
    }
}

impl Membership {
    pub(crate) fn is_joined(&self) -> bool {
        matches!(self, Self::Joined)
    }

    /// Whether the directory has it as a member, so that its writes can win.
    pub(crate) fn is_listed(&self) -> bool {
        !matches!(self, Self::Outside | Self::Joining(_))
    }

    pub(crate) fn is_founding(&self) -> bool {
        matches!(self, Self::Restoring(..) | Self::Logging(..) | Self::Founding(..))
    }

    fn unrestorable(cx: &mut Context, why: DataError) -> Self {
        cx.warn(Warning::Unrestorable(why.clone()));
        Self::Unrestorable(why)
    }

    pub(crate) fn problem(&self) -> Option<String> {
        let Self::Unrestorable(why) = self else { return None };
        Some(Warning::Unrestorable(why.clone()).to_string())
    }

    /// A founding may have won unheard, and then nobody else would ever run the first shards.
    pub(crate) fn tick(&self, cx: &mut Context) {
        if let Self::Founding(write, _) = *self {
            cx.run_elsewhere_if_cut_off(write);
        }
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        (log, chain): (&Log, &Chain),
        hosts: &mut Hosts,
        drain: &mut Drain,
    ) {
        let waiting = Self::Waiting(cx.now.instant);
        *self = match *self {
            Self::Outside if cx.view.snapshots > 0 => {
                match upgrade::terms_of_join(&cx.view, &cx.me.name, cx.me.versions) {
                    Ok(terms) => Self::Joining(join(cx, drain, terms)),
                    // Its next run is refused with the reason.
                    Err(_) => return cx.restart(RestartReason::VersionChanged),
                }
            }
            Self::Joining(write) => match (cx.writes.was_repeated(write), cx.writes.verdict(write))
            {
                (_, None) => return,
                (_, Some(Verdict::Won)) => waiting,
                // The view was old: it lacked the death of this node's last run, for example.
                (false, Some(Verdict::Lost(_))) => Self::Outside,
                // An earlier try won, and the node has opened its log since.
                (true, Some(Verdict::Lost(found))) if found.contains(&cx.guard()) => waiting,
                // Either the view was old, or an earlier try won and this run is dead already.
                (true, Some(Verdict::Lost(_))) => return cx.restart(RestartReason::NameTaken),
            },
            Self::Waiting(_) if cx.view.is_founded() => Self::Joined,
            // A node whose disk has failed is draining, and may be closing its log already.
            Self::Waiting(since) if may_found(cx, since) && log.is_open() && !cx.is_cordoned() => {
                match cx.view.value::<Manifest>(RESTORED) {
                    // An older build joined while a newer one brought the backup in.
                    Some(it) if it.format > cx.view.version().0 => {
                        Self::unrestorable(cx, DataError::Inconsistent(NEWER_BACKUP))
                    }
                    // The choice of the time needs the directory, which a founded cluster must do without.
                    _ if !cx.clock.is_known() => return,
                    // Its generation and its alarms would go by one machine's clock.
                    Some(_) if !cx.clock.is_set() => return,
                    // Otherwise the first actor to wake would make the time leap, and fire new timers early.
                    Some(it) if cx.clock.time() < it.cluster_time => {
                        cx.clock.witness(it.cluster_time);
                        return cx.wake_now();
                    }
                    Some(it) => {
                        Self::Restoring(Box::new(Restore::new(&it)), Origin::restored(cx, &it))
                    }
                    None => Origin::empty(cx).log(cx, hosts),
                }
            }
            Self::Restoring(ref mut restore, origin) => match restore.advance(cx, hosts) {
                Ok(false) => return,
                Ok(true) => origin.log(cx, hosts),
                // Another node was quicker, and the indexes have been collected since.
                Err(_) if cx.view.is_founded() => {
                    hosts.log_founding(cx, Founding::GiveUp);
                    waiting
                }
                Err(why) => Self::unrestorable(cx, why),
            },
            // A node that stops before the founding throws its disk away, so all replicas must still live.
            Self::Logging(origin) if hosts.has_logged_founding() => {
                let replica_nodes =
                    BTreeMap::from_iter(chain.replica_nodes().map(|it| (it.id, &it.name)));
                if replica_nodes.keys().any(|it| cx.view.is_dead(*it)) && !cx.view.is_founded() {
                    return;
                }
                let founded = records::entry(records::FOUNDED.into(), &origin.key);
                let mut expect = vec![(records::FOUNDED.into(), None)];
                expect.extend((!origin.is_backup).then(|| (RESTORED.into(), None)));
                let others = replica_nodes
                    .into_iter()
                    .filter(|(id, _)| *id != cx.me.id && !cx.view.is_dead(*id));
                expect.extend(others.map(|(id, name)| records::live(name, id)));
                let mut write = vec![founded];
                write.extend(origin.shards(cx, hosts).iter().map(ShardRecord::entry));
                Self::Founding(cx.submit(Txn { expect, write }), origin)
            }
            Self::Founding(write, origin) => match cx.writes.verdict(write) {
                None => return,
                Some(Verdict::Won) => {
                    hosts.change_setup(cx, |setup| setup.key = origin.key);
                    hosts.found(cx, origin.shards(cx, hosts));
                    Self::Founded
                }
                Some(Verdict::Lost(_)) => {
                    hosts.log_founding(cx, Founding::GiveUp);
                    waiting
                }
            },
            // Until its view has the key of the hash, it can't tell where an address belongs.
            Self::Founded if cx.view.is_founded() => Self::Joined,
            _ => return,
        };
        cx.wake_now();
    }
}

fn join(cx: &mut Context, drain: &mut Drain, mut txn: Txn) -> Write {
    let (member, live) = (MemberRecord::first(cx.me.clone()).entry(), cx.guard());
    let last_run = match cx.view.live_id(&cx.me.name) {
        Some(id) => records::live(&cx.me.name, id),
        None => (live.0.clone(), None),
    };
    txn.expect.extend([
        last_run,
        (member.0.clone(), None),
        records::tombstone(&cx.view, &cx.me.name),
    ]);
    let last_join = records::entry(records::LAST_JOIN.into(), &cx.me.id);
    txn.write.extend([live, member, last_join].into_iter().chain(drain.first_standing(cx)));
    cx.submit_unguarded(txn)
}

/// The node with the lowest id founds the cluster at once. It may have lost the directory, so the others
/// try too, ever more rarely. Only one founding can win.
fn may_found(cx: &Context, waits_since: Instant) -> bool {
    let wait = |rank: usize| cx.config.tuning.placement.founder_timeout * (rank * rank) as u32;
    let rank = cx.view.active().position(|it| it.id() == cx.me.id);
    rank.is_some_and(|rank| cx.is_past(waits_since + wait(rank)))
        && cx.view.totals.active >= cx.config.replicas
}
