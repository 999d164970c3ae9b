//! Loading actors' images from the store.
//!
//! An object has its actors in the order of their ids, so a recovered shard's lie side by side, and
//! one request gets many. Small requests go first, so that none waits for a large actor.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::pack::CHECKSUM_BYTES;
use super::{Extent, unseal};
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::operator::Ticket;
use crate::api::work::Lane;
use crate::context::Context;
use crate::ids::ActorId;

const GETS_AT_ONCE: usize = 64;
/// Reading over a gap of this size costs less than another request.
const GAP_BYTES: u64 = 256 << 10;
/// A request that joins neighbouring extents reads at most this many bytes.
const JOINED_BYTES: u64 = 4 << 20;

/// Extents of one object, in order.
type Wanted = Vec<(Extent, ActorId)>;

/// Checked extents, as a worker returns them.
pub(crate) struct Fetched {
    /// The operator's command that they were fetched for, if any.
    pub(crate) ticket: Option<Ticket>,
    extents: Vec<(Extent, ActorId, Result<Bytes, String>)>,
}

#[derive(Default)]
pub(crate) struct Fetcher {
    ticket: Option<Ticket>,
    /// Whether it fetches only the first bytes of extents, so that checksums can't be verified.
    peeks: bool,
    unasked: Wanted,
    getting: BTreeMap<RequestId, Wanted>,
    /// For each actor, its extents and those of them that have come.
    gathering: BTreeMap<ActorId, Vec<(Extent, Option<Bytes>)>>,
}

impl Fetcher {
    pub(crate) fn for_command(ticket: Ticket) -> Self {
        Self { ticket: Some(ticket), ..Self::default() }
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

    pub(crate) fn cancel(&mut self, actor: ActorId) {
        self.gathering.remove(&actor);
    }

    pub(crate) fn stop(&self, cx: &mut Context) {
        self.getting.keys().for_each(|get| cx.store.abandon(*get));
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        self.advance_wrapping(cx, std::convert::identity);
    }

    /// The same, with workers that return what `wrap` makes of their results.
    pub(crate) fn advance_wrapping<T: Send + 'static>(
        &mut self,
        cx: &mut Context,
        wrap: fn(Fetched) -> T,
    ) {
        if cx.store.has_replies() {
            self.getting.retain(|&get, wanted| {
                let Some(reply) = cx.store.reply(get) else { return true };
                let (wanted, lane) = (std::mem::take(wanted), lane_for(&reply));
                let (ticket, peeks) = (self.ticket, self.peeks);
                cx.spawn(lane, move |_| {
                    wrap(Fetched { ticket, extents: check(wanted, reply, peeks) })
                });
                false
            });
        }
        if !self.unasked.is_empty() && self.getting.len() <= GETS_AT_ONCE / 2 {
            self.ask(cx);
        }
    }

    fn ask(&mut self, cx: &mut Context) {
        self.unasked.retain(|(_, actor)| self.gathering.contains_key(actor));
        self.unasked.sort_unstable();
        let mut gets: Vec<Wanted> = Vec::new();
        for (extent, actor) in self.unasked.drain(..) {
            match gets.last_mut().filter(|get| can_join(get, extent)) {
                Some(get) => get.push((extent, actor)),
                None => gets.push(vec![(extent, actor)]),
            }
        }
        gets.sort_by_key(|get| span(get).end - span(get).start);
        for get in gets {
            if self.getting.len() == GETS_AT_ONCE {
                self.unasked.extend(get);
            } else {
                let (key, range) = (get[0].0.object.key(), Some(span(&get)));
                self.getting.insert(cx.request(ObjectRequest::Get { key, range }), get);
            }
        }
    }

    /// Takes in checked extents. Returns the actors that are complete now, or can't be.
    pub(crate) fn gather(
        &mut self,
        fetched: Fetched,
    ) -> Vec<(ActorId, Result<Vec<Bytes>, String>)> {
        let mut ended = Vec::new();
        for (extent, actor, bytes) in fetched.extents {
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

fn can_join(get: &Wanted, next: Extent) -> bool {
    get[0].0.object == next.object
        && u64::from(next.offset) <= span(get).end + GAP_BYTES
        && next.end() <= span(get).start + JOINED_BYTES
}

fn lane_for(reply: &Option<ObjectReply>) -> Lane {
    let is_large = matches!(reply, Some(ObjectReply::Data(it)) if it.len() as u64 > JOINED_BYTES);
    if is_large { Lane::Bulk } else { Lane::Quick }
}

fn check(
    wanted: Wanted,
    reply: Option<ObjectReply>,
    peeks: bool,
) -> Vec<(Extent, ActorId, Result<Bytes, String>)> {
    let (start, is_alone) = (wanted[0].0.offset, wanted.len() == 1);
    let cut = |extent: Extent, actor| {
        let key = extent.object.key();
        let Some(ObjectReply::Data(data)) = &reply else {
            return Err(format!("the object {key} is missing from the store"));
        };
        let from = (extent.offset - start) as usize;
        let bytes = data.get(from..from + extent.len as usize).unwrap_or_default();
        // A slice would keep its neighbours' bytes in memory for as long as it lives.
        let bytes = if is_alone { data.slice_ref(bytes) } else { Bytes::copy_from_slice(bytes) };
        if peeks {
            return Ok(bytes.slice(CHECKSUM_BYTES.min(bytes.len())..));
        }
        unseal(actor, bytes).ok_or_else(|| format!("the object {key} in the store is damaged"))
    };
    wanted.into_iter().map(|(extent, actor)| (extent, actor, cut(extent, actor))).collect()
}
