//! Decides whether a shard that is offered may arrive, and remembers the moves that this node has given up.

use super::{HostOrder, Hosts};
use crate::api::tuning::handoff::{RENUNCIATION_KEPT, STORE_LAG};
use crate::api::tuning::usage::HOT;
use crate::cluster::records::ShardRecord;
use crate::cluster::shares;
use crate::context::Context;
use crate::handoff::refuse;
use crate::ids::{HostNumber, MoveId, NodeId, Range};
use crate::load::Load;
use crate::log::Log;
use crate::peer::handoff::{Objection, Offer, Purpose, ToTarget};
use crate::time::Instant;

/// A move to this node, from its offer until its host is done with it.
pub(super) struct Arrival {
    /// The record that was offered.
    pub(super) record: ShardRecord,
    pub(super) host: HostNumber,
    pub(super) load: Load,
    actors: u64,
    /// Whether the shard is neither open nor given up.
    is_incoming: bool,
}

/// A move that this node gave up as its target. If the source has missed that and lacks the
/// directory, its shard stays fenced until it is told again.
pub(super) struct Renunciation {
    /// The record that was offered.
    record: ShardRecord,
    why: Objection,
    kept_until: Instant,
}

impl Renunciation {
    /// Whether the source may still wait for it.
    pub(super) fn is_needed(&self, cx: &Context) -> bool {
        let ShardRecord { range, owner, generation, .. } = self.record;
        let has_moved_on = cx.view.shard(range.first).is_some_and(|it| {
            it.generation > generation && it.owner != owner && it.source != Some(owner)
        });
        !cx.is_past(self.kept_until) || !(has_moved_on || cx.view.is_dead(owner))
    }
}

impl Hosts {
    /// Takes in a message from the source of a move. The node is `ready` if it may be given a shard at all.
    pub(crate) fn handle_at_target(
        &mut self,
        cx: &mut Context,
        (log, ready): (&Log, bool),
        (from, id): (NodeId, MoveId),
        message: ToTarget,
    ) {
        if let Some(Renunciation { why, .. }) = self.renounced.get(&id) {
            refuse(cx, (from, id), why.clone());
        } else if let Some(arrival) = self.arrivals.get(&id) {
            self.order_one(cx, arrival.host, HostOrder::ToTarget(id, message));
        } else if let ToTarget::Offer(offer) = message {
            // A source offers a range again only once its last move is over.
            self.renounced.retain(|_, Renunciation { record, .. }| {
                record.owner != from || !record.range.overlaps(offer.record.range)
            });
            let no_room =
                || Objection::Failed("the target's log can't grow, for want of disk space".into());
            let no_room = log.lacks_disk_room(cx).then(no_room);
            if let Some(why) = no_room.or_else(|| self.objection(cx, ready, &offer)) {
                return refuse(cx, (from, id), why);
            }
            let Offer { record, load, actors, .. } = *offer;
            let host = self.choose_host(cx, &offer);
            let expected = self.incoming().filter(|it| it.host != host).map(|it| it.actors);
            let awake = self.summary().awake - self.members[host.index()].reported.summary.awake;
            let elsewhere = expected.fold(awake, u64::saturating_add);
            self.arrivals.insert(id, Arrival { record, host, load, actors, is_incoming: true });
            self.outdate_briefings();
            self.order_one(cx, host, HostOrder::Arrive(id, from, offer, elsewhere));
        }
    }

    /// A busy shard goes to the host with the least CPU time, and any other to the one with the least share.
    /// A small one rather joins its neighbour, to be merged, if that leaves no host more than a grain beyond another.
    fn choose_host(&self, cx: &Context, offer: &Offer) -> HostNumber {
        let here = || self.shards().map(|it| (it.host, it.record().range, it.measure.load));
        let all = || here().chain(self.incoming().map(|it| (it.host, it.record.range, it.load)));
        let (range, is_hot) = (offer.record.range, offer.load.cpu >= HOT);
        let below = all().find(|it| it.1.precedes(range));
        let neighbour = below.or_else(|| all().find(|it| range.precedes(it.1))).map(|it| it.0);
        // Only a merge makes a group whole again.
        let is_cut = Range::group(range.first).first < range.first;
        let is_narrow = range.is_one_group();
        if let Some(host) = neighbour.filter(|_| is_narrow && (is_cut || !is_hot)) {
            return host;
        }
        let slack = (shares::grain(&cx.view) - range.share()).max(0.0);
        let cost = |host| {
            let own = all().filter(|it| it.0 == host);
            match (is_hot, is_narrow) {
                (true, _) => own.map(|it| it.2.cpu as f64).sum(),
                (false, true) => own.count() as f64,
                (false, false) => {
                    own.map(|it| it.1.share()).sum::<f64>()
                        - f64::from(neighbour == Some(host)) * slack
                }
            }
        };
        self.numbers().min_by(|a, b| cost(*a).total_cmp(&cost(*b))).expect("a node has a host")
    }

    /// Only the host knows whether it has room for the offer's actors.
    fn objection(&self, cx: &Context, ready: bool, offer: &Offer) -> Option<Objection> {
        let range = offer.record.range;
        let at_once = if offer.is_recovery() {
            cx.config.tuning.handoff.recoveries_at_once
        } else {
            cx.config.tuning.handoff.arrivals_at_once
        };
        let here = || self.shards().map(|it| it.record().range);
        // A range may be in only one move at a time, or the second move could erase what the first
        // wrote to the log.
        let mut ranges = self.arrivals.values().map(|it| it.record.range).chain(here());
        // The view may not show the shards that this node has just opened.
        let held = here().chain(self.incoming().map(|it| it.record.range));
        let share = range.share() + held.map(Range::share).sum::<f64>();
        let (load, capacity) = (self.load() + offer.load, Load::capacity(&cx.config));
        let is_too_much = match offer.purpose {
            Purpose::Balance(most) => share > most,
            Purpose::Fill { fullest, most_share } => {
                load.fullness(capacity) > fullest || share > most_share
            }
            Purpose::Unload(most) | Purpose::Recovery(most) => load.fullness(capacity) > most,
            Purpose::Required => false,
        };
        if !ready
            || !self.has_logged_founding()
            || cx.is_cordoned()
            || !cx.view.reachable
            || self.incoming().count() >= at_once
            || ranges.any(|other| other.overlaps(range))
            || is_too_much
        {
            return Some(Objection::Busy);
        }
        // It takes seconds to be called sick for that.
        if offer.needs_store && cx.store.silent_for(cx.now.instant) > STORE_LAG {
            return Some(Objection::no_store());
        }
        // A shard that has to move may do without its tags.
        let lasting = self.summary().lasting;
        let is_full = (offer.load.bytes > 0 && load.bytes > capacity.bytes)
            || match offer.purpose {
                Purpose::Balance(_) => lasting.is_full(&cx.config),
                _ => !lasting.has_room_for_rows(&cx.config),
            };
        (is_full && !offer.is_recovery()).then_some(Objection::Full)
    }

    pub(super) fn incoming(&self) -> impl Iterator<Item = &Arrival> {
        self.arrivals.values().filter(|arrival| arrival.is_incoming)
    }

    pub(super) fn stop_expecting(&mut self, range: Range) {
        self.arrivals.values_mut().for_each(|it| it.is_incoming &= it.record.range != range);
    }

    pub(super) fn note_renunciation(&mut self, cx: &Context, id: MoveId, why: Objection) {
        let record = self.arrivals[&id].record;
        let kept_until = cx.after(RENUNCIATION_KEPT);
        self.renounced.insert(id, Renunciation { record, why, kept_until });
        self.stop_expecting(record.range);
    }
}
