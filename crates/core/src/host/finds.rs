//! Answers [queries](crate::searches) from the host's index.
//!
//! It speaks only for shards that it runs, and its answer waits until the log has committed a later batch. That
//! proves that it still owned them. So an answer has every turn that was acknowledged before, and none that may be lost.

use std::collections::{BTreeMap, VecDeque};

use super::persistence::index::{Term, term_of};
use super::{Host, Journal};
use crate::api::tags::{Hit, Tagging};
use crate::api::tuning::tags::{
    FIND_EFFORT, FIND_PATIENCE, FIRST_VISITS_WITHIN, HITS_OF_A_QUESTION, HITS_TO_KEEP,
};
use crate::context::{Budget, Context};
use crate::ids::{self, ActorId, NodeId, Range};
use crate::log::ChunkNumber;
use crate::object_layout::{Class, Label};
use crate::peer::Traffic;
use crate::peer::search::{Answer, Ask, SearchMessage};
use crate::time::Instant;
use crate::version::Gate;

#[derive(Default)]
pub(super) struct Finds {
    /// The questions that wait for their search, by their askers and numbers.
    asks: BTreeMap<(NodeId, u64), (Gate<20>, Box<Ask>)>,
    /// Their order, and when each one's asker has given it up.
    line: VecDeque<(Instant, (NodeId, u64))>,
    held: VecDeque<Held>,
    held_hits: usize,
}

/// An answer that waits for a commit.
struct Held {
    chunk: ChunkNumber,
    hits: usize,
    to: NodeId,
    answer: Traffic,
}

/// A question in this build's terms, and what it may still cost.
struct Wanted<'a> {
    tagging: Tagging,
    class: Class,
    tags: Vec<(u8, &'a [u8])>,
    terms: Vec<Term>,
    limit: usize,
    steps: usize,
    bytes: usize,
}

impl<'a> Wanted<'a> {
    /// Fails if only another build has such tags.
    fn new((tagging, class): (Tagging, Class), ask: &'a Ask) -> Option<Self> {
        let tags = ask.tags.iter().map(|(name, value)| {
            Some((tagging.names.iter().position(|it| it == name)? as u8, value.as_bytes()))
        });
        let tags: Vec<_> = tags.collect::<Option<_>>()?;
        let mut terms = Vec::from_iter(tags.iter().map(|tag| term_of(class, *tag)));
        terms.extend(tags.is_empty().then_some(class.as_number()));
        let (limit, (steps, bytes)) = (ask.limit as usize, FIND_EFFORT);
        Some(Self { tagging, class, tags, terms, limit, steps, bytes })
    }

    /// Terms are only hashes, and a posting may outlive its label.
    fn hit(&self, label: &Label) -> Option<Hit> {
        let has = |tag| label.parts().skip(1).any(|it| it == tag);
        if label.class != self.class || !self.tags.iter().copied().all(has) {
            return None;
        }
        let (mut parts, text) = (label.parts(), |it| String::from_utf8_lossy(it).into_owned());
        let mut hit = Hit { key: text(parts.next()?.1), tags: BTreeMap::new() };
        for (name, value) in parts {
            let name = self.tagging.names.get(usize::from(name))?;
            hit.tags.entry(name.to_string()).or_default().push(text(value));
        }
        Some(hit)
    }
}

impl Host {
    /// A question that comes again takes the place of its first copy.
    pub(crate) fn take_ask(
        &mut self,
        cx: &mut Context,
        (from, gate): (NodeId, Gate<20>),
        ask: Box<Ask>,
    ) {
        let (Finds { asks, line, .. }, key) = (&mut self.finds, (from, ask.number));
        if asks.insert(key, (gate, ask)).is_none() {
            line.push_back((cx.after(FIND_PATIENCE), key));
        }
        cx.wake_now();
    }

    /// Searches for as long as the budget lasts, so that turns run in between.
    pub(super) fn advance_finds(&mut self, cx: &mut Context, log: &mut Journal, budget: Budget) {
        while let Some(&(deadline, key @ (from, _))) = self.finds.line.front()
            && (self.finds.held_hits < HITS_TO_KEEP || cx.is_past(deadline))
        {
            self.finds.line.pop_front();
            let (gate, ask) = self.finds.asks.remove(&key).expect("it is in line");
            let mut answer = Box::new(Answer { number: ask.number, ..Answer::default() });
            if log.has_lease(cx) && !cx.is_past(deadline) {
                self.find(cx, from, &ask, &mut answer);
            }
            let (is_empty, hits) =
                (answer.searched.is_empty(), answer.hits.len().max(HITS_OF_A_QUESTION));
            let answer = Traffic::Search(gate, SearchMessage::Answer(answer));
            if is_empty {
                cx.send(from, answer);
            } else {
                self.finds.held.push_back(Held { chunk: log.next_batch(), hits, to: from, answer });
                self.finds.held_hits += hits;
            }
            if !budget() {
                return cx.wake_now();
            }
        }
    }

    fn find(&self, cx: &mut Context, from: NodeId, ask: &Ask, answer: &mut Answer) {
        let index = &self.storage.index;
        let mut wanted = index.taggings.of(&ask.kind).and_then(|it| Wanted::new(it, ask));
        // An asker of version 20 doesn't compare the rules itself.
        let is_unlike =
            cx.view.member(from).is_some_and(|it| !cx.me.tags_like(it.identity(), &ask.kind));
        for &asked in &ask.ranges {
            // The asker may lack the directory.
            let others = cx.routes.within(asked).filter(|it| it.owner != cx.me.id);
            let routes = Vec::from_iter(others.filter_map(|it| cx.routes.get(it.range.first)));
            for route in routes {
                cx.send(from, Traffic::Redirect(route, None));
            }
            for shard in self.shards.overlapping(asked).filter(|it| it.takes_turns()) {
                let Range { first, last } = shard.record().range;
                let range = Range { first: first.max(asked.first), last: last.min(asked.last) };
                // An actor that has just come will soon have had its visit, unless its image can't be read.
                let is_stuck =
                    |id| self.actors.stopped(id).is_some() || self.storage.fetches_in_vain(id);
                let is_awaited = |it: &Wanted| !index.in_doubt(it.class, range).all(is_stuck);
                if !cx.is_past(shard.came_at + FIRST_VISITS_WITHIN)
                    && wanted.as_ref().is_some_and(is_awaited)
                {
                    continue;
                }
                let rest = wanted.as_mut().and_then(|it| self.search(it, range, answer));
                answer.may_lack_some |=
                    is_unlike || wanted.as_ref().is_none_or(|it| self.may_lack(it.class, range));
                answer.searched.extend(rest.map_or(Some(range), |rest| {
                    range.around(rest).first().copied().filter(|it| *it != rest)
                }));
                answer.rest.extend(rest);
            }
        }
    }

    pub(super) fn answer_finds(&mut self, cx: &mut Context, log: &Journal) {
        let Finds { line, held, held_hits, .. } = &mut self.finds;
        while held.front().is_some_and(|it| log.has_committed(it.chunk))
            && let Some(Held { hits, to, answer, .. }) = held.pop_front()
        {
            cx.send(to, answer);
            *held_hits -= hits;
            if !line.is_empty() {
                cx.wake_now();
            }
        }
    }

    /// Adds the hits in `range`, and returns what is left of it. Each term in turn goes to its next actor,
    /// so the rarest of them sets the cost.
    fn search(&self, wanted: &mut Wanted, mut range: Range, answer: &mut Answer) -> Option<Range> {
        let (index, mut agreeing) = (&self.storage.index, 0);
        let mut cursors = Vec::from_iter(wanted.terms.iter().map(|it| index.with(*it, range)));
        for at in (0..cursors.len()).cycle() {
            if answer.hits.len() >= wanted.limit || wanted.steps == 0 || wanted.bytes == 0 {
                break;
            }
            let (id, steps) = cursors[at].seek(range.first);
            let id = id?;
            agreeing = if id == range.first { agreeing + 1 } else { 1 };
            (range.first, wanted.steps) = (id, wanted.steps.saturating_sub(steps));
            if agreeing == wanted.terms.len() {
                if let Some((label, hit)) = index.get(id).and_then(|it| Some((it, wanted.hit(it)?)))
                {
                    wanted.bytes = wanted.bytes.saturating_sub(label.tags.len());
                    answer.hits.push((id, hit));
                }
                (range, agreeing) = (ids::after(range, Some(id))?, 0);
            }
        }
        Some(range)
    }

    /// The actors whose tags this build can't derive.
    pub(super) fn untagged(&self) -> impl Iterator<Item = ActorId> {
        let index = &self.storage.index;
        let all = index.taggings.classes().flat_map(|class| index.untagged(class, Range::ALL));
        all.filter(|id| index.get(*id).is_some())
    }

    /// Whether some actor in `range` may be of this kind, though the index lacks its tags.
    fn may_lack(&self, class: Class, range: Range) -> bool {
        let (index, mut sleeping) =
            (&self.storage.index, self.storage.catalog().sleeping_classes());
        index.in_doubt(class, range).next().is_some()
            || index.untagged(class, range).next().is_some()
            || sleeping.any(|it| it.may_be_of_kind(class) && index.taggings.is_outdated(it))
    }
}
