//! Loading actors' images from the store.
//!
//! An object has its actors in the order of their ids, so a recovered shard's lie side by side, and
//! one request gets many. Small requests go first, so that none waits for a large actor.
//!
//! Actors that are loaded *ahead*, for a timer or for compaction, can come by the thousand. They
//! get only a part of the requests, so that a player who returns meanwhile needn't queue.
//!
//! A request that fails gives up its place, and its object is tried apart from the rest.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::unreadable::Unreadable;
use crate::api::errors::DataError;
use crate::api::objects::{ObjectReply, RequestId};
use crate::api::tuning::objects::{GAP_BYTES, GETS_AHEAD, GETS_AT_ONCE, JOINED_BYTES};
use crate::api::work::Lane;
use crate::context::Context;
use crate::ids::ActorId;
use crate::jobs::{Errand, Fetched, JobResult};
use crate::object_layout::{CHECKSUM_BYTES, Extent, unseal};
use crate::time::TrueSince;

/// Extents of one object, in order.
type Wanted = Vec<(Extent, ActorId)>;

pub(crate) struct Fetcher {
    errand: Errand,
    /// Whether it fetches only the first bytes of extents, so that checksums can't be verified.
    peeks: bool,
    unasked: Wanted,
    /// The extents that are yet to be asked for, of the actors that nobody waits for.
    ahead: BTreeMap<ActorId, Vec<Extent>>,
    /// Since when some of those have waited, and since when none of them was asked for.
    is_behind: TrueSince,
    is_starved: TrueSince,
    getting: BTreeMap<RequestId, Wanted>,
    unreadable: Unreadable,
    /// For each actor, its extents and those of them that have come.
    gathering: BTreeMap<ActorId, Vec<(Extent, Option<Bytes>)>>,
}

impl Fetcher {
    pub(crate) fn new(errand: Errand) -> Self {
        Self {
            errand,
            peeks: false,
            unasked: Wanted::new(),
            ahead: BTreeMap::new(),
            is_behind: TrueSince::default(),
            is_starved: TrueSince::default(),
            getting: BTreeMap::new(),
            unreadable: Unreadable::default(),
            gathering: BTreeMap::new(),
        }
    }

    /// Whether the actor waits for an object that stays unreadable though the store works.
    pub(crate) fn is_in_vain(&self, actor: ActorId) -> bool {
        let mut extents = self.gathering.get(&actor).into_iter().flatten();
        extents.any(|(extent, _)| self.unreadable.is_at_fault(extent.object))
    }

    /// Describes each object that can't be read.
    pub(crate) fn problems(&self) -> impl Iterator<Item = String> {
        self.unreadable.problems()
    }

    /// Gets no more than the first `bytes` of an extent. A fetcher that does so does nothing else.
    pub(crate) fn peek(&mut self, actor: ActorId, extent: Extent, bytes: usize) {
        self.peeks = true;
        let len = extent.len.min((CHECKSUM_BYTES + bytes) as u32);
        self.fetch(actor, vec![Extent { len, ..extent }]);
    }

    pub(crate) fn is_fetching(&self, actor: ActorId) -> bool {
        self.gathering.contains_key(&actor)
    }

    pub(crate) fn waiting(&self) -> usize {
        self.gathering.len()
    }

    pub(crate) fn fetch(&mut self, actor: ActorId, extents: Vec<Extent>) {
        self.unasked.extend(extents.iter().map(|extent| (*extent, actor)));
        self.gathering.insert(actor, extents.into_iter().map(|extent| (extent, None)).collect());
    }

    /// Fetches an actor that nobody waits for yet.
    pub(crate) fn fetch_ahead(&mut self, actor: ActorId, extents: Vec<Extent>) {
        self.gathering.insert(actor, extents.iter().map(|extent| (*extent, None)).collect());
        self.ahead.insert(actor, extents);
    }

    /// Notes that somebody waits for the actor now.
    pub(crate) fn hurry(&mut self, actor: ActorId) {
        let extents = self.ahead.remove(&actor).into_iter().flatten();
        self.unasked.extend(extents.map(|extent| (extent, actor)));
    }

    pub(crate) fn cancel(&mut self, actor: ActorId) {
        self.ahead.remove(&actor);
        let extents = self.gathering.remove(&actor).into_iter().flatten();
        extents.for_each(|(extent, _)| self.unreadable.cancel(extent, actor));
    }

    pub(crate) fn stop(&self, cx: &mut Context) {
        self.getting.keys().for_each(|get| cx.store.abandon(*get));
        self.unreadable.stop(cx);
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        self.advance_upto(cx, GETS_AT_ONCE);
    }

    /// Has no more than `most` requests under way for those that are waited for. Returns how many it has.
    pub(crate) fn advance_upto(&mut self, cx: &mut Context, most: usize) -> usize {
        if self.gathering.is_empty() && self.getting.is_empty() && self.unreadable.is_empty() {
            (self.is_behind, self.is_starved) = Default::default();
            self.unasked.clear();
            return 0;
        }
        self.take_replies(cx);
        // Each call of `ask` sorts all that waits, so a long queue waits for many free requests.
        let is_short = self.getting.len() + self.unasked.len() <= most;
        if !self.unasked.is_empty() && (is_short || self.getting.len() < most.div_ceil(2)) {
            let wanted = std::mem::take(&mut self.unasked);
            self.unasked = self.ask(cx, wanted, most);
        }
        self.ask_ahead(cx, most);
        self.getting.len()
    }

    fn take_replies(&mut self, cx: &mut Context) {
        let (errand, peeks) = (self.errand, self.peeks);
        let deliver = |cx: &mut Context, wanted, reply| {
            cx.spawn(lane_for(&reply), move |_| {
                JobResult::Fetch(errand, check(wanted, reply, peeks))
            });
        };
        self.getting.retain(|&get, wanted| {
            if let Some(why) = cx.store.failure(get) {
                wanted.retain(|(_, actor)| self.gathering.contains_key(actor));
                self.unreadable.note_failure(cx, why, std::mem::take(wanted));
                cx.store.abandon(get);
                return false;
            }
            cx.store.reply(get).map(|reply| deliver(cx, std::mem::take(wanted), reply)).is_none()
        });
        let readable = self.unreadable.advance(cx, |cx, one, reply| deliver(cx, vec![one], reply));
        self.unasked.extend(readable);
        // An actor waits for an object that stays unreadable, but a backup fails, and the others go on without it.
        let given_up = if matches!(errand, Errand::Backup | Errand::Folding | Errand::Labels) {
            self.unreadable.give_up()
        } else {
            Vec::new()
        };
        if !given_up.is_empty() {
            let extents = given_up.into_iter().map(|(it, actor, why)| (it, actor, Err(why)));
            cx.spawn(Lane::Quick, move |_| JobResult::Fetch(errand, extents.collect()));
        }
    }

    fn ask_ahead(&mut self, cx: &mut Context, in_all: usize) {
        let is_late =
            self.is_behind.has_lasted(cx.config.tuning.objects.behind_for, cx.now.instant);
        let most = if is_late { GETS_AHEAD.1 } else { GETS_AHEAD.0 };
        let most = (most * in_all).div_ceil(GETS_AT_ONCE);
        // However many actors are waited for, timers must fire.
        let is_starved =
            self.is_starved.has_lasted(cx.config.tuning.objects.behind_for, cx.now.instant);
        if !self.ahead.is_empty() && (self.getting.len() <= most / 2 || is_starved) {
            let most = most.max(if is_starved { self.getting.len() + GETS_AHEAD.0 } else { 0 });
            self.is_starved = TrueSince::default();
            let ahead = std::mem::take(&mut self.ahead).into_iter();
            let wanted = ahead.flat_map(|(actor, all)| all.into_iter().map(move |it| (it, actor)));
            for (extent, actor) in self.ask(cx, wanted.collect(), most) {
                self.ahead.entry(actor).or_default().push(extent);
            }
        }
        self.is_behind.note(cx.now.instant, !self.ahead.is_empty());
        self.is_starved.note(cx.now.instant, !self.ahead.is_empty());
    }

    /// Makes requests until `most` are under way. Returns the extents that are left.
    fn ask(&mut self, cx: &mut Context, mut wanted: Wanted, most: usize) -> Wanted {
        wanted.retain(|&(extent, actor)| {
            self.gathering.contains_key(&actor) && !self.unreadable.keeps(extent, actor)
        });
        wanted.sort_unstable();
        // The gaps that are read along take memory too.
        let longest = JOINED_BYTES.min(cx.config.budget_part() / GETS_AT_ONCE as u64);
        let mut gets: Vec<Wanted> = Vec::new();
        for (extent, actor) in wanted.drain(..) {
            match gets.last_mut().filter(|get| can_join(get, extent, longest)) {
                Some(get) => get.push((extent, actor)),
                None => gets.push(vec![(extent, actor)]),
            }
        }
        gets.sort_by_key(|get| span(get).end - span(get).start);
        for get in gets {
            if self.getting.len() >= most {
                wanted.extend(get);
            } else {
                self.getting.insert(cx.read(get[0].0.object, span(&get)), get);
            }
        }
        wanted
    }

    /// Takes in checked extents. Returns the actors that are complete now, or can't be.
    pub(crate) fn gather(
        &mut self,
        fetched: Fetched,
    ) -> Vec<(ActorId, Result<Vec<Bytes>, DataError>)> {
        let mut ended = Vec::new();
        for (extent, actor, bytes) in fetched {
            let Some(extents) = self.gathering.get_mut(&actor) else { continue };
            let Some((_, found)) = extents.iter_mut().find(|(it, _)| *it == extent) else {
                continue;
            };
            let outcome = bytes.map(|bytes| *found = Some(bytes));
            if outcome.is_err() || extents.iter().all(|(_, bytes)| bytes.is_some()) {
                let extents = self.gathering.remove(&actor).into_iter().flatten();
                ended.push((actor, outcome.map(|()| extents.filter_map(|it| it.1).collect())));
            }
        }
        ended
    }
}

fn span(get: &Wanted) -> std::ops::Range<u64> {
    get[0].0.offset.into()..get[get.len() - 1].0.end()
}

fn can_join(get: &Wanted, next: Extent, longest: u64) -> bool {
    get[0].0.object == next.object
        && u64::from(next.offset) <= span(get).end + GAP_BYTES
        && next.end() <= span(get).start + longest
}

fn lane_for(reply: &Option<ObjectReply>) -> Lane {
    let is_large = matches!(reply, Some(ObjectReply::Data(it)) if it.len() as u64 > JOINED_BYTES);
    if is_large { Lane::Bulk } else { Lane::Quick }
}

fn check(wanted: Wanted, reply: Option<ObjectReply>, peeks: bool) -> Fetched {
    let (start, is_alone) = (wanted[0].0.offset, wanted.len() == 1);
    let cut = |extent: Extent, actor| {
        let key = extent.object.key();
        let Some(ObjectReply::Data(data)) = &reply else {
            return Err(DataError::MissingObject(key));
        };
        let from = (extent.offset - start) as usize;
        let bytes = data.get(from..from + extent.len as usize).unwrap_or_default();
        // A slice would keep its neighbours' bytes in memory for as long as it lives.
        let bytes = if is_alone { data.slice_ref(bytes) } else { Bytes::copy_from_slice(bytes) };
        if peeks {
            return Ok(bytes.slice(CHECKSUM_BYTES.min(bytes.len())..));
        }
        unseal(actor, bytes).ok_or(DataError::DamagedObject(key))
    };
    wanted.into_iter().map(|(extent, actor)| (extent, actor, cut(extent, actor))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::api::objects::ObjectRequest;
    use crate::api::tuning::Tuning;
    use crate::driver::Action;
    use crate::ids::NodeId;
    use crate::object_layout::ObjectId;
    use crate::time::{Instant, Now, WallTime};

    /// Each actor is in an object of its own, so no two share a request.
    fn extent(actor: u32) -> Extent {
        let object = ObjectId { written: 0, writer: NodeId(1), checkpoint: actor, part: 1 };
        Extent { object, offset: 0, len: 100 + actor }
    }

    fn asked(fetcher: &mut Fetcher, cx: &mut Context) -> Vec<String> {
        fetcher.advance(cx);
        let key = |action| match action {
            Action::Object(_, ObjectRequest::Get { key, .. }) => Some(key),
            _ => None,
        };
        std::iter::from_fn(|| cx.poll_action()).filter_map(key).collect()
    }

    #[test]
    fn an_actor_that_is_waited_for_passes_those_that_are_loaded_ahead() {
        let now = Now { instant: Instant(1_000_000), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        cx.store.is_proven = true;
        let fetcher = &mut Fetcher::new(Errand::Waking);
        (0..1000).for_each(|it| fetcher.fetch_ahead(ActorId(it.into()), vec![extent(it)]));
        assert_eq!(asked(fetcher, cx).len(), GETS_AHEAD.0);
        cx.facts_mut().now.instant = cx.after(Tuning::DEFAULT.objects.behind_for * 2);
        assert_eq!(asked(fetcher, cx).len(), GETS_AHEAD.1 - GETS_AHEAD.0);

        fetcher.fetch(ActorId(2000), vec![extent(2000)]);
        fetcher.hurry(ActorId(999));
        assert_eq!(asked(fetcher, cx), [999, 2000].map(|it| extent(it).object.key()));
    }
}
