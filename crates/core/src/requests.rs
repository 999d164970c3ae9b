//! Requests to the object store, each repeated until the store answers it.
//!
//! Until a node has proved that its store is the cluster's, only the requests of that proof leave
//! it. For all others the store is away, which every part must allow for anyway. So it is while the store is
//! *stale*: while a *check* shows that it lacks the node's last index (`cold_storage/proof/last_index.rs`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::api::objects::{ObjectError, ObjectReply, ObjectRequest, RequestId};
use crate::api::tuning::objects::{
    HEDGE_AFTER, HEDGES_AT_ONCE, JOINED_BYTES, PROOF_BYTES, STORE_AWAY_AFTER, STORE_RETRY,
};
use crate::object_layout::ObjectId;
use crate::time::Instant;

pub(crate) const UNPROVEN: &str = "this node has not proved that it shares the store of the others";
const STALE: &str = "the store lacks this node's last checkpoint";
const UNSEEN: &str = "too few other nodes say that they see what this node has stored";
const NOT_BORROWED: &str = "this node lacks the object store, and no neighbour has read it";

/// A request for a part of an object.
type Read = (RequestId, ObjectId, Range<u64>);
/// The part that is all of an object whose size isn't known.
pub(crate) const WHOLE: Range<u64> = 0..u64::MAX;

#[derive(Debug)]
struct Open {
    request: ObjectRequest,
    needs_proof: bool,
    since: Instant,
    /// Why the last try failed, and when to make the next unless that is under way.
    failure: Option<String>,
    retry_at: Instant,
    stage: Stage,
}

#[derive(Debug, PartialEq)]
enum Stage {
    Unanswered,
    /// An upload that the store has taken. It waits for others to see it, and for a check.
    Unseen(Mark),
    /// This reply is no better than the store that gave it, so it waits for a check.
    Unchecked(Mark, Option<ObjectReply>),
}

/// A moment, as the number of requests that were made by then.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

#[derive(Debug, Default)]
struct Checks {
    /// Whether the node has an index to check for.
    has_index: bool,
    is_stale: bool,
    /// A check that begins after this is wanted.
    wanted: Option<Mark>,
    /// When the last check began that has found the index, and the last that has ended in any way.
    passed: Mark,
    tried: Mark,
}

#[derive(Debug, Default)]
pub(crate) struct Requests {
    open: BTreeMap<RequestId, Open>,
    replies: BTreeMap<RequestId, Option<ObjectReply>>,
    made: u64,
    pub(crate) is_proven: bool,
    checks: Checks,
    /// Whether the store has changed since a proof last began.
    pub(crate) was_replaced: bool,
    /// The key of the last object that it stored, leaving out the receipts of proofs, which others delete.
    pub(crate) last_write: Option<String>,
    /// The same, leaving out its challenges too.
    pub(crate) last_object: Option<String>,
    /// The key of its last challenge, which stays until the next.
    pub(crate) challenge: Option<String>,
    /// The uploads that the store has taken, with their keys. Each stays open until it is confirmed.
    pub(crate) unseen: Vec<(RequestId, String)>,
    answered_at: Instant,
    stored_at: Instant,
    read_at: Instant,
    /// When a read of a proof first failed, if no read has been answered since. Any other read may
    /// fail for its object's sake.
    unreadable_since: Option<Instant>,
    /// The last read that only asked whether the store answers.
    pub(crate) probe: Option<RequestId>,
    /// An upload that is tried only once, and says nothing else of the store. With its outcome, once that has come.
    trial: Option<(RequestId, Option<bool>)>,
    /// Whether the store serves the node's neighbours and not itself, so that it borrows their reads.
    pub(crate) is_lacking: bool,
    /// Such reads, which say nothing of its own way to the store, and why each has failed. A host borrows
    /// all of its reads, from the control loop.
    borrowed: BTreeMap<RequestId, Option<String>>,
    /// What that loop has told it.
    is_node_troubled: bool,
    new_borrowed: Vec<Read>,
    /// Its own reads, each with the time from which a neighbour makes it too, and those that one is making.
    hedges_due: VecDeque<(Instant, Read)>,
    hedged: BTreeSet<RequestId>,
}

/// The reply to a read, unless there is no such object, or else why it has failed.
pub(crate) type ReadOutcome = Result<Option<ObjectReply>, String>;

/// What a host must know of its node's way to the store.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct StoreHealth {
    answered_at: Instant,
    read_at: Instant,
    is_stale: bool,
    is_troubled: bool,
}

impl Requests {
    pub(crate) fn health(&self, now: Instant) -> StoreHealth {
        let Self { answered_at, read_at, .. } = *self;
        let (is_stale, is_troubled) = (self.is_stale(), self.is_troubled(now));
        StoreHealth { answered_at, read_at, is_stale, is_troubled }
    }

    pub(crate) fn follow(&mut self, node: StoreHealth) {
        (self.answered_at, self.read_at) = (node.answered_at, node.read_at);
        (self.checks.is_stale, self.is_node_troubled) = (node.is_stale, node.is_troubled);
    }

    /// Ends a read that is made for a host, once a try has an outcome.
    pub(crate) fn take_first_outcome(&mut self, id: RequestId) -> Option<ReadOutcome> {
        let Some(why) = self.failure(id).map(str::to_owned) else { return self.reply(id).map(Ok) };
        self.abandon(id);
        Some(Err(why))
    }

    /// Takes in such an outcome, unless the read was abandoned.
    pub(crate) fn take_outcome(&mut self, id: RequestId, outcome: ReadOutcome) {
        match (self.borrowed.remove(&id), outcome) {
            (None, _) => {}
            (_, Ok(reply)) => _ = self.replies.insert(id, reply),
            (_, Err(why)) => _ = self.borrowed.insert(id, Some(why)),
        }
    }

    /// Also returns whether the request may be sent now. If not, it is among the
    /// [`repeats`](Self::repeats) once it may.
    pub(crate) fn add(
        &mut self,
        request: ObjectRequest,
        needs_proof: bool,
        since: Instant,
    ) -> (RequestId, bool) {
        self.made += 1;
        let may_go = self.is_usable() || !needs_proof;
        let retry_at = if may_go { Instant::NEVER } else { since };
        let stage = Stage::Unanswered;
        let open = Open { request, needs_proof, since, failure: None, retry_at, stage };
        self.open.insert(RequestId(self.made), open);
        (RequestId(self.made), may_go)
    }

    /// Whether more than the requests of proofs may go to the store.
    pub(crate) fn is_usable(&self) -> bool {
        self.is_proven && !self.is_stale()
    }

    pub(crate) fn is_stale(&self) -> bool {
        self.checks.is_stale
    }

    /// Asks for a check that begins after the moment which it returns.
    pub(crate) fn ask_for_check(&mut self) -> Mark {
        *self.checks.wanted.insert(Mark(self.made))
    }

    pub(crate) fn wants_check(&self) -> bool {
        self.is_stale() || self.checks.wanted.is_some_and(|it| it >= self.checks.passed)
    }

    /// Whether a check that began after this moment has ended, or none is needed.
    pub(crate) fn has_tried_check(&self, since: Mark) -> bool {
        !self.checks.has_index || self.checks.tried > since
    }

    /// Abandons a request of a check that the store has failed.
    pub(crate) fn abandon_check(&mut self, request: RequestId) {
        self.abandon(request);
        self.checks.tried = Mark(request.0);
    }

    /// Ends the check that began with this `read`. What a stale store has answered is asked again, once it is usable.
    pub(crate) fn end_check(&mut self, read: RequestId, has_found: bool, now: Instant) {
        let began = Mark(read.0);
        (self.checks.tried, self.checks.is_stale) = (self.checks.tried.max(began), !has_found);
        if !has_found {
            for open in self.open.values_mut().filter(|it| it.stage != Stage::Unanswered) {
                (open.stage, open.retry_at) = (Stage::Unanswered, now);
            }
            return;
        }
        self.checks.passed = began;
        let has_passed =
            |it: &Open| matches!(it.stage, Stage::Unchecked(since, _) if began > since);
        for (id, open) in self.open.extract_if(.., |_, open| has_passed(open)) {
            if let Stage::Unchecked(_, reply) = open.stage {
                self.replies.insert(id, reply);
            }
        }
    }

    /// Without an index there is nothing to check, so all that waits for a check passes.
    pub(crate) fn set_has_index(&mut self, has_index: bool, now: Instant) {
        self.checks.has_index = has_index;
        if !has_index {
            self.made += 1;
            self.end_check(RequestId(self.made), true, now);
        }
    }

    /// Whether the store has lately answered a read, as one that only refuses uploads does.
    pub(crate) fn still_reads(&self, now: Instant) -> bool {
        self.unreadable_since.is_none() && now.since(self.read_at) < STORE_AWAY_AFTER
    }

    /// Whether it takes uploads, small ones at least.
    pub(crate) fn still_stores(&self, now: Instant) -> bool {
        self.refuses_for(now) < STORE_AWAY_AFTER
    }

    /// The size of the smallest upload that has failed for long, and that is larger than a probe.
    pub(crate) fn refused_bytes(&self, now: Instant) -> Option<u64> {
        let is_stuck = |it: &&Open| it.failure.is_some() && now > it.since + STORE_AWAY_AFTER;
        let sizes = self.open.values().filter(is_stuck).filter_map(|open| match &open.request {
            ObjectRequest::Put { parts, .. } => Some(parts.iter().map(Bytes::len).sum::<usize>()),
            _ => None,
        });
        sizes.filter(|it| *it > PROOF_BYTES).min().map(|it| it as u64)
    }

    pub(crate) fn take_for_trial(&mut self, id: RequestId) {
        self.open.remove(&id);
        self.trial = Some((id, None));
    }

    pub(crate) fn take_trial_outcome(&mut self) -> Option<bool> {
        self.trial.take_if(|(_, outcome)| outcome.is_some())?.1
    }

    pub(crate) fn add_borrowed(&mut self, object: ObjectId, range: Range<u64>) -> RequestId {
        self.made += 1;
        let id = RequestId(self.made);
        self.borrowed.insert(id, None);
        self.new_borrowed.push((id, object, range));
        id
    }

    /// A large actor's read is slow for its size, and gets no hedge.
    pub(crate) fn plan_hedge(&mut self, read: Read, now: Instant) {
        if self.is_usable() && (read.2 == WHOLE || read.2.end - read.2.start <= JOINED_BYTES) {
            self.hedges_due.push_back((now + HEDGE_AFTER, read));
        }
    }

    /// Whether a neighbour makes this read, though the node's own has ended.
    pub(crate) fn is_needless_hedge(&self, id: RequestId) -> bool {
        self.hedged.contains(&id) && !self.open.contains_key(&id)
    }

    pub(crate) fn take_new_borrowed(&mut self, now: Instant) -> Vec<Read> {
        while let Some((due, read)) = self.hedges_due.front() {
            if self.open.contains_key(&read.0) {
                if now < *due || self.hedged.len() >= HEDGES_AT_ONCE {
                    break;
                }
                self.hedged.insert(read.0);
                self.new_borrowed.push(read.clone());
            }
            self.hedges_due.pop_front();
        }
        std::mem::take(&mut self.new_borrowed)
    }

    pub(crate) fn awaits_borrowed(&self, id: RequestId) -> bool {
        self.borrowed.get(&id) == Some(&None) || self.hedged.contains(&id)
    }

    /// Takes in the bytes of a borrowed read, or its failure.
    pub(crate) fn end_borrowed(&mut self, id: RequestId, bytes: Option<Bytes>) {
        if self.hedged.remove(&id) && bytes.is_some() && self.open.remove(&id).is_some() {
            self.borrowed.insert(id, None);
        }
        let reply = bytes.map(|it| Some(ObjectReply::Data(it)));
        self.take_outcome(id, reply.ok_or_else(|| NOT_BORROWED.into()));
    }

    pub(crate) fn handle(
        &mut self,
        id: RequestId,
        reply: Result<ObjectReply, ObjectError>,
        now: Instant,
    ) {
        if reply == Err(ObjectError::Replaced) {
            (self.is_proven, self.was_replaced) = (false, true);
        }
        if let Some((_, outcome)) = self.trial.as_mut().filter(|it| it.0 == id) {
            *outcome = Some(reply.is_ok());
        }
        let Some(open) = self.open.get_mut(&id) else { return };
        let is_get = matches!(open.request, ObjectRequest::Get { .. });
        let failure = match reply {
            Err(ObjectError::Unavailable(why)) => why,
            Err(why @ ObjectError::Replaced) => why.to_string(),
            Err(ObjectError::Missing) if !is_get => "the bucket or folder is missing".into(),
            _ if open.needs_proof && !self.is_proven => UNPROVEN.into(),
            _ if open.needs_proof && self.checks.is_stale => return open.retry_at = now,
            reply => {
                self.answered_at = now;
                if reply == Ok(ObjectReply::Stored) {
                    self.stored_at = now;
                } else if is_get {
                    (self.read_at, self.unreadable_since) = (now, None);
                }
                let mark = Mark(self.made);
                if let (ObjectRequest::Put { key, .. }, true) = (&open.request, open.needs_proof) {
                    (open.failure, open.stage) = (None, Stage::Unseen(mark));
                    self.checks.wanted = Some(mark);
                    return self.unseen.push((id, key.clone()));
                }
                let may_omit = matches!(reply, Err(_) | Ok(ObjectReply::Listed(_)));
                if may_omit && open.needs_proof && self.checks.has_index && self.probe != Some(id) {
                    (open.failure, open.stage) = (None, Stage::Unchecked(mark, reply.ok()));
                    return self.checks.wanted = Some(mark);
                }
                self.open.remove(&id);
                if self.probe != Some(id) {
                    self.replies.insert(id, reply.ok());
                }
                return;
            }
        };
        if is_get && !open.needs_proof {
            self.unreadable_since.get_or_insert(now);
        }
        (open.failure, open.retry_at) = (Some(failure), now + STORE_RETRY);
        open.stage = Stage::Unanswered;
    }

    pub(crate) fn is_unseen(&self, id: RequestId) -> bool {
        self.open.get(&id).is_some_and(|it| matches!(it.stage, Stage::Unseen(_)))
    }

    /// Whether a check has passed since the store took this upload.
    pub(crate) fn is_checked(&self, id: RequestId) -> bool {
        let has_passed =
            |it: &Open| matches!(it.stage, Stage::Unseen(at) if self.checks.passed > at);
        !self.checks.has_index || self.open.get(&id).is_some_and(has_passed)
    }

    /// Ends an upload that is taken to be in the cluster's store.
    pub(crate) fn confirm_upload(&mut self, id: RequestId) {
        if let Some(Open { request: ObjectRequest::Put { key, .. }, .. }) = self.open.remove(&id) {
            // Such a mark is soon deleted, so it can't show later which store this was.
            if !ObjectId::of(&key).is_some_and(ObjectId::is_succession) {
                (self.last_object, self.last_write) = (Some(key.clone()), Some(key));
            }
            self.replies.insert(id, Some(ObjectReply::Stored));
        }
    }

    /// The requests to send again.
    pub(crate) fn repeats(&mut self, now: Instant) -> Vec<(RequestId, ObjectRequest)> {
        let is_usable = self.is_usable();
        let may_go = |open: &Open| is_usable || !open.needs_proof;
        let due = self.open.iter_mut().filter(|(_, open)| now >= open.retry_at && may_go(open));
        due.map(|(&id, open)| {
            open.retry_at = Instant::NEVER;
            (id, open.request.clone())
        })
        .collect()
    }

    pub(crate) fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    /// Takes a request's reply, if it has come. The inner `None` means that there is no such
    /// object.
    pub(crate) fn reply(&mut self, id: RequestId) -> Option<Option<ObjectReply>> {
        self.replies.remove(&id)
    }

    /// Whether a try of this request has failed, so that it is being repeated.
    pub(crate) fn is_failing(&self, id: RequestId) -> bool {
        self.failure(id).is_some()
    }

    /// Why the last try of this request failed.
    pub(crate) fn failure(&self, id: RequestId) -> Option<&str> {
        match self.borrowed.get(&id) {
            Some(failure) => failure.as_deref(),
            None => self.open.get(&id)?.failure.as_deref(),
        }
    }

    /// Whether requests fail or can't be sent, and none has been answered for a while.
    pub(crate) fn is_down(&self, now: Instant) -> bool {
        let is_stuck = |it: &Open| it.failure.is_some() || (it.needs_proof && !self.is_proven);
        self.is_stale()
            || (now > self.answered_at + STORE_AWAY_AFTER && self.open.values().any(is_stuck))
    }

    /// When the store last answered any request.
    pub(crate) fn answered_at(&self) -> Instant {
        self.answered_at
    }

    /// The same for a read.
    pub(crate) fn read_at(&self) -> Instant {
        self.read_at
    }

    /// For how long a probe has had no answer, if one is under way.
    pub(crate) fn probed_for(&self, now: Instant) -> Option<Duration> {
        Some(now.since(self.open.get(&self.probe?)?.since))
    }

    /// A moment since which it has both stored an object and answered a read.
    pub(crate) fn worked_at(&self) -> Instant {
        self.stored_at.min(self.read_at)
    }

    /// For how long it has been asked to store objects, and has stored none, or has failed
    /// every read. An upload that is merely under way may be large, so only that of a proof counts
    /// before it has failed.
    pub(crate) fn refuses_for(&self, now: Instant) -> Duration {
        let is_refused = |open: &&Open| {
            matches!(open.request, ObjectRequest::Put { .. })
                && (open.failure.is_some() || !open.needs_proof)
        };
        let oldest = self.open.values().find(is_refused).map(|open| open.since.max(self.stored_at));
        let since = oldest.into_iter().chain(self.unreadable_since).min();
        since.map_or(Duration::ZERO, |since| now.since(since))
    }

    /// For how long it has been asked anything, and has answered nothing.
    pub(crate) fn silent_for(&self, now: Instant) -> Duration {
        let oldest = self.open.values().find(|it| it.stage == Stage::Unanswered);
        oldest.map_or(Duration::ZERO, |open| now.since(open.since.max(self.answered_at)))
    }

    pub(crate) fn abandon(&mut self, id: RequestId) {
        self.open.remove(&id);
        self.borrowed.remove(&id);
        self.replies.remove(&id);
    }

    pub(crate) fn is_troubled(&self, now: Instant) -> bool {
        self.is_node_troubled || self.trouble(now).is_some()
    }

    /// What is wrong with the store, if anything is.
    pub(crate) fn trouble(&self, now: Instant) -> Option<String> {
        // A listing or a deletion takes any number of steps, and fails if one of them is late.
        let is_one_step = |it: &&Open| {
            let has_steps =
                matches!(it.request, ObjectRequest::List { .. } | ObjectRequest::Delete { .. });
            !(has_steps && self.is_usable())
        };
        let oldest = self.open.values().find(is_one_step);
        let waited = oldest.map_or(Duration::ZERO, |it| now.since(it.since));
        let failure = self.open.values().find_map(|open| open.failure.clone());
        let silence = || match self.is_proven {
            _ if self.is_stale() => STALE.into(),
            true if oldest.is_some_and(|it| matches!(it.stage, Stage::Unseen(_))) => UNSEEN.into(),
            true => format!("no answer for {} s", waited.as_secs()),
            false => UNPROVEN.into(),
        };
        failure.or_else(|| (waited > STORE_AWAY_AFTER).then(silence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_listing_is_no_trouble_until_it_fails_and_an_upload_that_hangs_is() {
        let mut requests = Requests { is_proven: true, ..Requests::default() };
        let (began, later) = (Instant(0), Instant(0) + 10 * STORE_AWAY_AFTER);
        let (listing, _) = requests.add(ObjectRequest::List { prefix: "".into() }, true, began);
        assert_eq!(requests.trouble(later), None);
        let put = ObjectRequest::Put { key: "a".into(), parts: Vec::new() };
        let (upload, _) = requests.add(put, true, began);
        assert!(requests.trouble(later).is_some());
        requests.abandon(upload);
        requests.handle(listing, Err(ObjectError::Unavailable("late".into())), later);
        assert_eq!(requests.trouble(later).as_deref(), Some("late"));
    }
}
