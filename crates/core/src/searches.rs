//! The queries that this node makes. It asks the shards' owners, since each has the index of its own actors.
//!
//! A page has the matching actors with the lowest ids. So a query asks the owners of the first shards, and in
//! each further round many times more, until it has enough. One for a common tag ends after its first round.
//!
//! An answer names the ranges that it covers. Those that none has covered are asked for again, wherever they
//! are by then. So moves, crashes and lost messages cost only time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::operator::{Refusal, Reply, Ticket};
use crate::api::tags::{Found, Hit, Query};
use crate::api::tuning::tags::{
    FIND_AGAIN, FIND_PATIENCE, FIND_WIDTH, FINDS_AT_ONCE, FOUND_AT_ONCE, MAX_TAG_BYTES, MAX_TAGS,
};
use crate::context::Context;
use crate::driver::Action;
use crate::ids::{self, ActorId, NodeId, Range};
use crate::object_layout::Taggings;
use crate::peer::Traffic;
use crate::peer::search::{Answer, Ask, SearchMessage};
use crate::range_map::RangeMap;
use crate::time::Instant;
use crate::version::Gate;

#[derive(Default)]
pub(crate) struct Searches {
    open: BTreeMap<u64, Search>,
    begun: u64,
    /// None of them is due before.
    next_due: Instant,
}

struct Search {
    ticket: Ticket,
    gate: Gate<20>,
    /// All but its ranges.
    ask: Ask,
    /// The ids that may be on the page, and that no answer has covered.
    left: RangeMap<()>,
    hits: BTreeMap<ActorId, Hit>,
    may_lack_some: bool,
    /// The last id of this round, and how many nodes the next may ask.
    asked_upto: ActorId,
    width: usize,
    /// When the next round begins in any case, and how long that one may take.
    due: Instant,
    pause: Duration,
    deadline: Instant,
}

impl Searches {
    pub(crate) fn begin(
        &mut self,
        cx: &mut Context,
        taggings: &Taggings,
        ticket: Ticket,
        query: Query,
    ) -> Result<(), Refusal> {
        let first = check(taggings, &query).map_err(Refusal::BadQuery)?;
        let gate = cx.view.version().gate().ok_or(Refusal::UpgradeIsUnfinished)?;
        if self.open.len() >= FINDS_AT_ONCE {
            return Err(Refusal::TooManyQueries);
        }
        self.begun += 1;
        let tags = query.pairs().map(|(name, value)| (name.clone(), value.clone())).collect();
        let Query { kind, limit, .. } = query;
        let mut search = Search {
            ticket,
            gate,
            ask: Ask { number: self.begun, kind, tags, limit, ranges: Vec::new() },
            left: RangeMap::default(),
            hits: BTreeMap::new(),
            may_lack_some: false,
            asked_upto: first,
            width: FIND_WIDTH,
            due: cx.now.instant,
            pause: FIND_AGAIN.0,
            deadline: cx.after(FIND_PATIENCE),
        };
        search.left.insert(Range { first, ..Range::ALL }, ());
        search.begin_round(cx);
        self.next_due = self.next_due.min(search.due);
        self.open.insert(self.begun, search);
        Ok(())
    }

    pub(crate) fn take_answer(&mut self, cx: &mut Context, from: NodeId, answer: Answer) {
        let Answer { number, searched, hits, may_lack_some, rest } = answer;
        let Some(search) = self.open.get_mut(&number) else { return };
        search.hits.extend(hits.into_iter().filter(|(id, _)| search.left.get(*id).is_some()));
        let is_alike =
            cx.view.member(from).is_some_and(|it| cx.me.tags_like(it.identity(), &search.ask.kind));
        search.may_lack_some |= may_lack_some || !is_alike;
        // A slow owner is asked again. To follow both of its answers would double its work from then on.
        if searched.iter().all(|range| search.left.within(*range).next().is_none()) {
            return;
        }
        searched.into_iter().for_each(|range| search.left.remove(range));
        if let Some(beyond) = search.beyond_the_page() {
            search.left.remove(beyond);
            search.hits.split_off(&beyond.first);
        }
        let first_left = search.left.iter().next();
        match first_left {
            None => self.open.remove(&number).expect("it was just found").end(cx),
            Some((range, ())) if range.first > search.asked_upto => search.begin_round(cx),
            Some(_) => {
                let rest = rest.into_iter().flat_map(|range| search.left.within(range));
                let mut rest = Vec::from_iter(rest.map(|(range, ())| range));
                rest.sort_unstable();
                search.send(cx, from, rest);
            }
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        if cx.is_past(self.next_due) {
            for (_, late) in
                self.open.extract_if(.., |_, it| cx.is_past(it.deadline)).collect::<Vec<_>>()
            {
                late.end(cx);
            }
            for search in self.open.values_mut() {
                if cx.is_past(search.due) {
                    search.pause = (search.pause * 2).min(FIND_AGAIN.1);
                    search.begin_round(cx);
                }
            }
            self.next_due = self.open.values().map(|it| it.due).min().unwrap_or(Instant::NEVER);
        }
        cx.wake_at(self.next_due);
    }
}

impl Search {
    fn begin_round(&mut self, cx: &mut Context) {
        let mut owners = BTreeMap::<NodeId, Vec<Range>>::new();
        'all: for (range, ()) in self.left.iter() {
            let mut rest = Some(range);
            while let Some((part, route)) = rest.and_then(|it| Some((it, cx.routes.get(it.first)?)))
            {
                if owners.len() >= self.width && !owners.contains_key(&route.owner) {
                    break 'all;
                }
                self.asked_upto = part.last.min(route.range.last);
                owners
                    .entry(route.owner)
                    .or_default()
                    .push(Range { last: self.asked_upto, ..part });
                rest = ids::after(part, Some(self.asked_upto));
            }
        }
        owners.into_iter().for_each(|(owner, ranges)| self.send(cx, owner, ranges));
        (self.width, self.due) = (self.width.saturating_mul(FIND_WIDTH), cx.after(self.pause));
    }

    fn send(&self, cx: &mut Context, to: NodeId, ranges: Vec<Range>) {
        if !ranges.is_empty() && !cx.view.is_dead(to) {
            let ask = Box::new(Ask { ranges, ..self.ask.clone() });
            cx.send(to, Traffic::Search(self.gate, SearchMessage::Ask(ask)));
        }
    }

    /// The ids after the last hit, if the page is full.
    fn beyond_the_page(&self) -> Option<Range> {
        ids::after(Range::ALL, Some(*self.hits.keys().nth(self.ask.limit as usize - 1)?))
    }

    fn end(self, cx: &mut Context) {
        let next = self.beyond_the_page().map(|it| it.first.to_string());
        let complete = !self.may_lack_some && self.left.iter().next().is_none();
        let found = Found { actors: self.hits.into_values().collect(), next, complete };
        cx.act(Action::Reply(self.ticket, Ok(Reply::Found(found))));
    }
}

/// Returns the first id of the query's page.
fn check(
    taggings: &Taggings,
    query @ Query { kind, tags, limit, from }: &Query,
) -> Result<ActorId, String> {
    let Some((tagging, _)) = taggings.of(kind) else {
        return Err(format!("the game has no kind with tags that is named \"{kind:.64}\""));
    };
    if let Some(name) = tags.keys().find(|it| !tagging.names.contains(&it.as_str())) {
        Err(format!("a {kind} has no tag \"{name:.64}\", but only {}", tagging.names.join(", ")))
    } else if query.pairs().count() > MAX_TAGS || query.pairs().any(|it| it.1.len() > MAX_TAG_BYTES)
    {
        Err(format!("a query may name {MAX_TAGS} tags, each of {MAX_TAG_BYTES} bytes at most"))
    } else if !(1..=FOUND_AT_ONCE.1).contains(limit) {
        Err(format!("a query's limit is from 1 to {}", FOUND_AT_ONCE.1))
    } else {
        let read = |text: &str| text.parse().ok().filter(|id: &ActorId| id.to_string() == text);
        let first = from.as_deref().map_or(Some(ActorId::default()), read);
        first.ok_or_else(|| "`from` must be the `next` of an earlier page".into())
    }
}
