//! The moves that a node makes without being asked: it gives shards to nodes that are below their
//! share, moves `heavy` actors, and merges the shards that earlier moves have split.
//!
//! A move is only made if it leaves the target lighter than the source was, so none is ever undone
//! by the next.
//!
//! A target refuses a shard that it can't run, or has no room for. The source then offers others. If those are
//! refused too, it says so in the directory, and the cluster counts as balanced without it. It goes on trying.

use std::collections::BTreeSet;
use std::time::Duration;

use super::heavy::HeavyActors;
use super::{Choice, canary, cells, cut_groups, pools, relieves};
use crate::api::config::Identity;
use crate::api::operator::Standing;
use crate::api::tuning::actors::LONGEST_SWEEP;
use crate::api::tuning::placement::{
    GROUPS_AT_ONCE, LENIENCE, MOST_STRAYS, NOTHING, OVERSIZE, PARTS, SHARE_TOLERANCE,
};
use crate::api::tuning::usage::HOT;
use crate::cluster::records::ShardRecord;
use crate::cluster::shares::{self, Shares};
use crate::cluster::view::{Member, View};
use crate::context::Context;
use crate::host::{Ended, Wish};
use crate::hosts::{Hosts, Shard};
use crate::ids::{ActorId, NodeId, NodeSet, Range};
use crate::load::{Cargo, Load};
use crate::peer::handoff::{Objection, Purpose};
use crate::placer;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Balancer {
    active: usize,
    calm_from: Instant,
    /// When to look again, if there was nothing to do. A look passes every member several times.
    next_look: Instant,
    /// How many offers in a row have failed, and when the next may be made.
    refusals: u32,
    next_offer: Instant,
    /// The shards that a target couldn't take, and how many it couldn't since the last move.
    unwanted: Vec<Range>,
    unwanted_in_a_row: u32,
    /// Those targets, since the checksum of the active was last another.
    refusers: BTreeSet<NodeId>,
    checksum_of_active: u64,
    heavy: HeavyActors,
}

/// Whether no shard is due to move.
pub(crate) fn is_settled(cx: &Context) -> bool {
    let gives = |node: &Identity| can_give(&cx.view, node);
    match cx.seating.keeps_cells() {
        true => cells::are_settled(cx, gives) && canary::are_settled(&cx.view, gives),
        false => is_balanced(&cx.view),
    }
}

/// Whether every active node has about its share, as far as moves can see to that: nothing moves to
/// a node that couldn't read its state.
fn is_balanced(view: &View) -> bool {
    let gives = |node: &Identity| can_give(view, node);
    is_within(view, SHARE_TOLERANCE * LENIENCE, gives) && canary::are_settled(view, gives)
}

fn can_give(view: &View, node: &Identity) -> bool {
    view.standing_record(node.id)
        .is_none_or(|it| it.keeps_surplus != Some(view.totals.checksum_of_active))
}

/// Only the surplus of a node that `gives` counts.
fn is_within(view: &View, units: f64, gives: impl Fn(&Identity) -> bool) -> bool {
    let (shares, slack) = (Shares::of(view), units * shares::move_unit(view));
    let by_surplus = |a: &(_, f64), b: &(_, f64)| a.1.total_cmp(&b.1);
    let all = Vec::from_iter(shares.surpluses());
    let fullest = all.iter().copied().filter(|(node, _)| gives(node)).max_by(by_surplus);
    let emptiest = all.iter().copied().min_by(by_surplus);
    let Some(((giver, most), (taker, least))) = fullest.zip(emptiest) else { return true };
    let is_even =
        |surplus: f64, lack: f64| surplus.max(lack) <= slack || surplus.min(lack) < NOTHING;
    // These two decide, unless they run different releases.
    if is_even(most, -least) || taker.can_relieve(giver) {
        return is_even(most, -least);
    }
    // For each release of the game, the node with the largest surplus.
    let mut fullest: Vec<&Identity> = Vec::new();
    for node in shares::regular(view).filter(|it| gives(it)) {
        match fullest.iter_mut().find(|it| it.is_alike(node)) {
            Some(other) if shares.surplus(node) > shares.surplus(other) => *other = node,
            Some(_) => {}
            None => fullest.push(node),
        }
    }
    fullest.into_iter().all(|giver| {
        let surplus = shares.surplus(giver).max(0.0);
        let takers = shares::regular(view).filter(|it| it.can_relieve(giver));
        let lack = takers.map(|it| -shares.surplus(it)).fold(0.0, f64::max);
        is_even(surplus, lack)
    })
}

impl Balancer {
    pub(super) fn next(&mut self, cx: &mut Context, hosts: &Hosts) -> Option<Choice> {
        let active = cx.view.totals.active;
        if active == self.active && !cx.is_past(self.next_look) {
            return None;
        }
        // Drains and recoveries fill the emptiest nodes by themselves.
        let leaving =
            cx.view.members().any(|it| it.standing != Standing::Active && cx.view.names(it.id()));
        if std::mem::replace(&mut self.active, active) != active || leaving {
            (self.calm_from, self.heavy) =
                (placer::complete_at(cx, cx.config.tuning.placement.calm), HeavyActors::default());
            self.next_look = cx.now.instant;
        }
        let may_offer = cx.is_past(self.next_offer);
        if may_offer && let Some(choice) = cut_groups::next(cx, hosts) {
            return Some(choice);
        }
        if !cx.config.rebalance
            || !cx.is_past(self.calm_from)
            || cx.drains.may_go_on(cx.now.instant)
        {
            // A roll can last for hours, and new groups don't wait for its end.
            let may_pool = may_offer && cx.config.rebalance && only_drains_go_on(cx);
            return may_pool
                .then(|| pools::next(cx, hosts, false))
                .flatten()
                .or_else(|| merge(cx, hosts));
        }
        if may_offer
            && let Some(choice) =
                pools::next(cx, hosts, true).or_else(|| canary::next(cx, hosts, &mut self.unwanted))
        {
            return Some(choice);
        }
        if cx.seating.keeps_cells() && cells::any_is_astray(cx, hosts) {
            let sent = may_offer.then(|| cells::send_home(cx, hosts));
            return sent.flatten().or_else(|| self.heavy.next(cx, hosts));
        } else if !cx.seating.keeps_cells() && !is_within(&cx.view, SHARE_TOLERANCE, |_| true) {
            let shared = may_offer.then(|| share_out(cx, hosts, &mut self.unwanted));
            // Shares stay uneven for good if a node is at its `max_actors`.
            return shared.flatten().or_else(|| self.heavy.next(cx, hosts));
        }
        self.refusals = 0;
        let heavy = self.heavy.next(cx, hosts);
        let choice =
            heavy.or_else(|| merge(cx, hosts)).or_else(|| return_stray(cx, hosts, may_offer));
        if choice.is_none() && canary::are_settled(&cx.view, |_| true) {
            (self.unwanted, self.unwanted_in_a_row) = (Vec::new(), 0);
            // A pool's node may be busy just for a moment.
            if !cx.view.pools.are_used() {
                self.next_look = cx.after(cx.config.tuning.placement.survey_every);
            }
        }
        choice
    }

    /// One unwanted shard may be an exception.
    pub(super) fn keeps_surplus(&mut self, view: &View) -> Option<u64> {
        let checksum = view.totals.checksum_of_active;
        if std::mem::replace(&mut self.checksum_of_active, checksum) != checksum {
            (self.refusers, self.unwanted_in_a_row) = (BTreeSet::new(), 0);
        }
        (self.unwanted_in_a_row > 1).then_some(checksum)
    }

    /// It counts only once no other node is left to give to.
    fn note_unwanted(&mut self, cx: &Context, range: Range, target: NodeId) {
        self.unwanted.retain(|it| !it.overlaps(range));
        self.unwanted.push(range);
        self.refusers.insert(target);
        let (slack, takes) = (SHARE_TOLERANCE * shares::move_unit(&cx.view), relieves(&cx.me));
        let may_take = |(node, surplus): (&Identity, f64)| {
            -surplus > slack && takes(node) && !self.refusers.contains(&node.id)
        };
        if cx.seating.keeps_cells() || !Shares::of(&cx.view).surpluses().any(may_take) {
            self.unwanted_in_a_row = self.unwanted_in_a_row.saturating_add(1);
        }
    }

    pub(super) fn note(&mut self, cx: &mut Context, ended: &Ended) {
        let is_for_a_pool = cx.view.pools.are_used() && ended.range.is_one_group();
        match ended.result {
            Ok(_) if is_for_a_pool => {
                self.refusals = 0;
                return cx.peers.note_taking(ended.target, Cargo::Shard, cx.now.instant);
            }
            Ok(_) => return (self.refusals, self.unwanted_in_a_row) = (0, 0),
            Err(Objection::Unfit(_) | Objection::Full) if !cx.is_cordoned() && !is_for_a_pool => {
                self.note_unwanted(cx, ended.range, ended.target)
            }
            Err(_) => {}
        }
        self.refusals = cx.config.tuning.placement.most_backoffs.min(self.refusals + 1);
        let wait = (cx.config.tuning.placement.backoff * self.refusals).mul_f64(cx.random.f64());
        self.next_offer = cx.after(wait);
        if ended.range.is_one_group() && !is_for_a_pool {
            let now = cx.now.instant;
            cx.peers.note_failure(ended.target, Cargo::HeavyActor, now);
        }
    }
}

/// Whether a drain is under way or may follow, all that are about to drain are known, and no recovery is under way.
fn only_drains_go_on(cx: &Context) -> bool {
    (cx.drains.size() > 0 || cx.drains.may_go_on(cx.now.instant))
        && !cx.drains.is_gathering(cx.now.instant)
        && !cx.view.members().any(|it| it.standing == Standing::Dead && cx.view.names(it.id()))
}

/// Gives part of this node's surplus to the emptiest node.
fn share_out(cx: &mut Context, hosts: &Hosts, unwanted: &mut Vec<Range>) -> Option<Choice> {
    let (shares, unit) = (Shares::of(&cx.view), shares::move_unit(&cx.view));
    let idle = || hosts.shards().filter(|shard| shard.is_idle());
    let mine = idle().map(|it| it.record().range.share()).sum::<f64>() - shares.due(&cx.me);
    if mine < NOTHING / LENIENCE {
        return None;
    }
    // One new node needs a few units, not one from each of a thousand nodes: the fullest give.
    let lacks = shares.surpluses().map(|(node, surplus)| (node, -surplus / unit));
    let lacks = lacks.filter(|(node, units)| *units > SHARE_TOLERANCE && node.can_relieve(&cx.me));
    let lacks = Vec::from_iter(lacks.map(|(_, units)| units));
    let units_lacking: f64 = lacks.iter().sum();
    let is_fuller = |(node, surplus): &(&Identity, f64)| {
        *surplus > mine + unit / 1000.0 && cx.me.can_relieve(node) && can_give(&cx.view, node)
    };
    let fuller = shares.surpluses().filter(is_fuller).take(units_lacking.ceil() as usize).count();
    if !cx
        .view
        .member(cx.me.id)
        .is_some_and(|it| it.takes_actors() && shares::is_regular(&cx.view, it))
        || (mine <= SHARE_TOLERANCE * unit && fuller as f64 >= units_lacking)
    {
        return None;
    }
    let promised = hosts.promised(cx);
    let target = pick_regular(cx, &promised, relieves(&cx.me))?;
    let (shares, taker) = (Shares::of(&cx.view), cx.view.member(target).filter(|it| it.is_well())?);
    let theirs = placer::surplus_with(&shares, taker.identity(), &promised);
    if theirs >= 0.0 || mine - theirs <= SHARE_TOLERANCE * unit {
        return None;
    }
    let wanted = mine.min(-theirs).max(unit).min((mine - theirs) * 0.75);
    let allowed = mine.min(SHARE_TOLERANCE * unit);
    let largest = (wanted * OVERSIZE).min(wanted.midpoint(allowed - theirs));
    let count = ((mine / wanted) as usize)
        .min(lacks.iter().filter(|it| *it * unit * OVERSIZE >= wanted).count());
    let purpose = Purpose::Balance(shares.due(taker.identity()) + allowed);
    // A host that can fill one of the target's does so in one piece, as a founder's do.
    let of_a_host = |node: &Identity| shares.due(node) / node.hosts.max(1) as f64;
    let spare = hosts.fullest(idle()).1 - of_a_host(&cx.me);
    let whole = Some(of_a_host(taker.identity())).filter(|it| *it < wanted.min(spare) * LENIENCE);
    let share = shares::grain(&cx.view).max(whole.unwrap_or(0.0));
    give(hosts, unwanted, Piece { wanted, largest, count }.cut_to(share), target, purpose)
}

/// The emptiest node that `fits`, and is meant to own a share.
pub(super) fn pick_regular(
    cx: &mut Context,
    promised: &[(NodeId, Range)],
    fits: impl Fn(&Identity) -> bool,
) -> Option<NodeId> {
    let active = cx.view.active().map(Member::id);
    let dedicated = NodeSet::from_iter(active.filter(|it| cx.view.pools.is_dedicated(*it)));
    placer::pick_by_share(cx, promised, |it| fits(it) && !dedicated.contains(&it.id))
}

/// The shares of what a node is about to give away.
#[derive(Clone, Copy)]
pub(super) struct Piece {
    wanted: f64,
    /// A shard of up to this share goes without a split.
    largest: f64,
    /// How many nodes are to get such a piece. One split cuts them all.
    count: usize,
}

impl Piece {
    pub(super) fn about(wanted: f64) -> Self {
        Self { wanted, largest: wanted * OVERSIZE, count: 1 }
    }

    /// As much, in pieces of this `share` at most.
    fn cut_to(self, share: f64) -> Self {
        let (wanted, count) = (self.wanted.min(share), (self.wanted / share).max(1.0));
        let largest = self.largest.min(share * OVERSIZE);
        Self { wanted, largest, count: self.count * count.round() as usize }
    }
}

/// Moves a shard of the fullest host that is such a piece, or first splits one off. The `unwanted` are offered again
/// once no other is left.
pub(super) fn give(
    hosts: &Hosts,
    unwanted: &mut Vec<Range>,
    piece: Piece,
    target: NodeId,
    purpose: Purpose,
) -> Option<Choice> {
    let Piece { wanted, largest, count } = piece;
    let shards = || hosts.shards().filter(|shard| !shard.record().range.is_one_group());
    if shards().all(|shard| unwanted.contains(&shard.record().range)) {
        unwanted.clear();
    }
    let may_go = |shard: &&Shard| shard.is_idle() && !unwanted.contains(&shard.record().range);
    let (fullest, _) = hosts.fullest(shards().filter(may_go));
    let idle = || shards().filter(|it| may_go(it) && it.host == fullest).map(Shard::record);
    let by_share = |a: &ShardRecord, b: &ShardRecord| a.range.share().total_cmp(&b.range.share());
    let fitting = idle().filter(|shard| shard.range.share() <= largest).max_by(by_share);
    let larger = idle().filter(|shard| shard.range.share() > largest).min_by(by_share);
    match (fitting, larger) {
        (Some(shard), _) if larger.is_none() || shard.range.share() >= wanted / 2.0 => {
            Some(Choice::Move { range: shard.range, target, purpose })
        }
        (_, larger) => larger.map(|shard| {
            let fit = (shard.range.share() / wanted).round() as usize - 1;
            let share = wanted * count.min(fit).clamp(1, Range::MOST_PARTS) as f64;
            let end = ActorId(shard.range.first.0 + (share * u128::MAX as f64) as u128);
            let last = Range::group(end).last;
            let (pieces, rest) = (
                Range { last, ..shard.range },
                Range { first: ActorId(last.0 + 1), ..shard.range },
            );
            Choice::split(shard, [pieces.parts(wanted), vec![rest]].concat())
        }),
    }
}

/// Whether a shard may be merged or sent back. A group that prefers a pool stays by itself, unless this node is
/// dedicated to another. That takes a sweep to know.
fn is_stale(cx: &Context, shard: &Shard) -> bool {
    let may_be_pooled = cx.view.pools.are_used() && shard.record().range.is_one_group();
    let pools = &cx.view.pools;
    let may_stay = |it: &Wish| pools.suits(cx.me.id, Some(&it.pool)) || pools.suits(cx.me.id, None);
    let to_know = if may_be_pooled { 3 * LONGEST_SWEEP } else { Duration::ZERO };
    shard.is_idle()
        && !(may_be_pooled && shard.wishes.iter().any(may_stay))
        && cx.is_past(shard.changed_at() + cx.config.tuning.placement.merge_after.max(to_know))
}

fn merge(cx: &Context, hosts: &Hosts) -> Option<Choice> {
    let stale = Vec::from_iter(hosts.shards().filter(|shard| is_stale(cx, shard)));
    let mut runs = stale.chunk_by(|low, high| {
        low.host == high.host && low.record().range.precedes(high.record().range)
    });
    let run = runs.find(|run| run.len() > 1)?.iter().take(GROUPS_AT_ONCE);
    Some(Choice::merge(run.map(|shard| shard.record()).collect()))
}

/// Sends a tiny shard to its neighbour, to be merged there, if its group has ended, or this node is dedicated to a pool.
/// Any other may be here on purpose, so it goes only if it is light, and one of many. The ids between
/// two groups of a pool make such shards too.
fn return_stray(cx: &Context, hosts: &Hosts, may_offer: bool) -> Option<Choice> {
    let (tiny, takes) = (shares::move_unit(&cx.view) / PARTS, relieves(&cx.me));
    let strays = || hosts.shards().filter(|it| it.record().range.share() < tiny);
    let are_many = may_offer && strays().nth(MOST_STRAYS).is_some();
    let stopped = BTreeSet::from_iter(hosts.stopped().map(|(actor, _)| actor));
    let promised = hosts.promised(cx);
    let is_due = |shard: &&Shard| {
        let (range, load) = (shard.record().range, shard.measure.load);
        let is_light = load.cpu < HOT && !load.is_large(Load::capacity(&cx.config));
        // A move wakes a sleeper to retry its parked inputs, and so would send it to its pool again.
        let would_return = shard.measure.has_parked_inputs
            && !shard.measure.has_awake_actors
            && cx.view.pools.of_node(cx.me.id).is_some();
        let may_go = (are_many && is_light) || (may_offer && cx.view.pools.is_dedicated(cx.me.id));
        (range.is_one_group() && shard.measure.actors == 0)
            || (may_go && !would_return && stopped.range(range.ids()).next().is_none())
    };
    strays().filter(is_due).filter(|shard| is_stale(cx, shard)).find_map(|shard| {
        let range = shard.record().range;
        let before = cx.view.shard(ActorId(range.first.0.checked_sub(1)?))?;
        let neighbour = cx.view.member(before.owner)?;
        let able = (range.is_one_group() || !before.range.is_one_group())
            && neighbour.takes_actors()
            && shares::is_regular(&cx.view, neighbour)
            // A shard that is declined must become stale anew.
            && promised.iter().all(|(target, _)| *target != neighbour.id())
            && !cx.peers.refuses(neighbour.id(), Cargo::Shard, cx.now.instant)
            && takes(neighbour.identity());
        able.then(|| Choice::Move { range, target: neighbour.id(), purpose: Purpose::Required })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::records::{self, MemberRecord, SegmentRecord};
    use crate::ids::{Generation, Index};

    fn join(view: &mut View, owner: NodeId, range: Range) {
        join_as(view, Identity::for_test(owner), range);
    }

    fn join_as(view: &mut View, identity: Identity, range: Range) {
        let owner = identity.id;
        let live = records::live(&identity.name, owner);
        let segments = vec![SegmentRecord { number: 0, replicas: Vec::new() }];
        let member = MemberRecord {
            copies_after_commit: true,
            identity,
            log_start: records::LogStart::empty(Index(1)),
            segments,
            next_segment: 1,
        };
        let shard = ShardRecord { range, owner, generation: Generation(1), source: None };
        view.apply([live, member.entry(), shard.entry()]);
    }

    #[test]
    fn a_share_that_is_over_the_limit_by_a_rounding_error_counts_as_balanced() {
        let balanced_at = |units: f64| {
            let cut = ((0.5 + units / 32.0) * u128::MAX as f64) as u128;
            let mut view = View::default();
            join(&mut view, NodeId(1), Range { last: ActorId(cut), ..Range::ALL });
            join(&mut view, NodeId(2), Range { first: ActorId(cut + 1), ..Range::ALL });
            is_balanced(&view)
        };
        assert!(balanced_at(SHARE_TOLERANCE + 1e-12));
        assert!(!balanced_at(SHARE_TOLERANCE + 0.1));
    }

    /// Nobody gives, since the newer node can't, and the other has no surplus that it would notice.
    #[test]
    fn a_newer_node_with_too_much_leaves_the_cluster_balanced() {
        let at = |share: f64| (share * u128::MAX as f64) as u128;
        let cuts = [0, at(1.0 / 3.0 + 1e-13), at(0.6), u128::MAX];
        let mut view = View::default();
        for (nth, ends) in cuts.windows(2).enumerate() {
            let kinds = [("room".into(), 1 + nth as u32 / 2)].into();
            let identity = Identity { kinds, ..Identity::for_test(NodeId(nth as u64 + 1)) };
            join_as(
                &mut view,
                identity,
                Range { first: ActorId(ends[0] + 1), last: ActorId(ends[1]) },
            );
        }
        assert!(is_balanced(&view));
    }
}
