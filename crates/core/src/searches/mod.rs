//! The queries that this node makes. It asks the shards' owners, since each has the index of its own actors.
//!
//! A page has the matching actors with the lowest ids. So a query asks the owners of the first shards, and in
//! each further round many times more, until it has enough. One for a common tag ends after its first round.
//!
//! An answer names the ranges that it covers. Those that none has covered are asked for again, wherever they
//! are by then. So moves, crashes and lost messages cost only time.
//!
//! Only so many queries wait for owners at once. The others wait here, in a line for each payer.

mod asks;

use std::collections::BTreeMap;
use std::time::Duration;

use self::asks::Asks;
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::api::tags::{Found, Hit, Origin, Query};
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::tags::{
    ASKED_AT_ONCE, FIND_AGAIN, FIND_PATIENCE, FIND_WIDTH, FINDS_AT_ONCE, FOUND_AT_ONCE,
    HITS_OF_A_QUESTION, HITS_TO_KEEP, MAX_TAG_BYTES, MAX_TAGS,
};
use crate::context::Context;
use crate::driver::Action;
use crate::fair_lines::FairLines;
use crate::ids::{self, ActorId, NodeId, Range};
use crate::object_layout::Taggings;
use crate::peer::search::{Answer, Ask};
use crate::range_map::RangeMap;
use crate::time::Instant;
use crate::version::Gate;

#[derive(Default)]
pub(crate) struct Searches {
    waiting: FairLines<u64, Search>,
    open: BTreeMap<u64, Search>,
    asks: Asks,
    made: u64,
    /// Whether a waiting one may now have room.
    may_begin: bool,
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
    /// The last id of this round, and how many nodes it may ask.
    asked_upto: ActorId,
    width: usize,
    /// Whether some owner has had no room for a question of this round.
    is_held_up: bool,
    /// When the next round begins in any case, and how long that one may take.
    due: Instant,
    pause: Duration,
    deadline: Instant,
}

/// What a question may cost, in hits.
fn weight(ask: &Ask) -> usize {
    (ask.limit as usize).max(HITS_OF_A_QUESTION)
}

impl Searches {
    pub(crate) fn begin(
        &mut self,
        cx: &mut Context,
        taggings: &Taggings,
        ticket: Ticket,
        (query, origin): (Query, Origin),
    ) -> Result<(), Refusal> {
        let first = check(taggings, &query).map_err(Refusal::BadQuery)?;
        let gate = cx.view.version().gate().ok_or(Refusal::UpgradeIsUnfinished)?;
        self.made += 1;
        let tags = query.pairs().map(|(name, value)| (name.clone(), value.clone())).collect();
        let Query { kind, limit, .. } = query;
        let deadline =
            cx.after(FIND_PATIENCE.saturating_sub(Duration::from_millis(origin.waited_ms)));
        let mut search = Search {
            ticket,
            gate,
            ask: Ask { number: self.made, kind, tags, limit, ranges: Vec::new() },
            left: RangeMap::default(),
            hits: BTreeMap::new(),
            may_lack_some: false,
            asked_upto: first,
            width: FIND_WIDTH,
            is_held_up: false,
            due: cx.now.instant,
            pause: FIND_AGAIN.0,
            deadline,
        };
        search.left.insert(Range { first, ..Range::ALL }, ());
        if cx.is_past(deadline) {
            search.end(cx);
            return Ok(());
        }
        self.waiting.push(origin.payer, cx.now.instant, search);
        if self.open.len() + self.waiting.len() > FINDS_AT_ONCE {
            let shed = self.waiting.shed().expect("this one waits");
            cx.act(Action::Reply(shed.ticket, Err(Refusal::TooManyQueries)));
        }
        self.may_begin = true;
        cx.wake_now();
        Ok(())
    }

    pub(crate) fn take_answer(&mut self, cx: &mut Context, from: NodeId, answer: Answer) {
        let Answer { number, searched, hits, may_lack_some, .. } = answer;
        if !self.waiting.is_empty() {
            self.may_begin = true;
            cx.wake_now();
        }
        let Some(search) = self.open.get_mut(&number) else {
            self.asks.answered((number, from), false);
            return;
        };
        let helps = searched.iter().any(|range| search.left.within(*range).next().is_some());
        let asked = self.asks.answered((number, from), helps).unwrap_or_default();
        if helps {
            let owner = cx.view.member(from).map(|it| it.identity());
            let is_alike = owner.is_some_and(|it| cx.me.tags_like(it, &search.ask.kind));
            search.may_lack_some |= may_lack_some || !is_alike;
            search.add(searched, hits);
        }
        let first_left = search.left.iter().next();
        match first_left {
            None => self.open.remove(&number).expect("it was just found").end(cx),
            Some((range, ())) if helps && range.first > search.asked_upto => {
                search.widen();
                search.begin_round(cx, &mut self.asks, false);
            }
            Some(_) => {
                let rest = asked.into_iter().flat_map(|range| search.left.within(range));
                let rest = (from, rest.map(|(range, ())| range).collect());
                search.is_held_up |= !self.asks.send(cx, (search.gate, &search.ask), rest, false);
            }
        }
    }

    pub(crate) fn link_reset(&mut self, cx: &Context, node: NodeId) {
        self.asks.forget_lost(cx, Some(node));
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        if cx.is_past(self.next_due) {
            self.asks.forget_lost(cx, None);
            let late = self.waiting.take_late(|_, it| cx.is_past(it.deadline));
            let begun = self.open.extract_if(.., |_, it| cx.is_past(it.deadline));
            let late = late.into_iter().map(|(.., it)| it).chain(begun.map(|(_, it)| it));
            Vec::from_iter(late).into_iter().for_each(|it| it.end(cx));
            for search in self.open.values_mut() {
                if cx.is_past(search.due) {
                    search.pause = (search.pause * 2).min(FIND_AGAIN.1);
                    if search.pause == FIND_AGAIN.1 {
                        search.widen();
                    }
                    search.begin_round(cx, &mut self.asks, false);
                }
            }
            // Those that come due within a moment are looked at together.
            let first = self.open.values().map(|it| it.due.min(it.deadline)).min();
            self.next_due = first.unwrap_or(Instant::NEVER).max(cx.after(FIND_AGAIN.0 / 2));
            self.may_begin = true;
        }
        if std::mem::take(&mut self.may_begin) && !self.waiting.is_empty() {
            self.begin_waiting(cx);
        }
        cx.wake_at(self.next_due);
    }

    /// One that waits for a move or a recovery counts only with the hits that it has.
    fn begin_waiting(&mut self, cx: &mut Context) {
        let asking =
            self.open.values().filter(|it| it.is_held_up || self.asks.any_for(it.ask.number));
        let mut asked: usize = asking.map(|it| weight(&it.ask)).sum();
        let kept: usize = self.open.values().map(|it| it.hits.len()).sum();
        let served = self.waiting.serve(cx.now.instant, |_, search| {
            let has_room = asked < ASKED_AT_ONCE && kept < HITS_TO_KEEP;
            asked += if has_room { weight(&search.ask) } else { 0 };
            has_room
        });
        for (.., mut search) in served {
            search.begin_round(cx, &mut self.asks, true);
            self.next_due = self.next_due.min(search.due);
            self.open.insert(search.ask.number, search);
        }
        if !self.waiting.is_empty() {
            self.next_due = self.next_due.min(cx.after(TICK));
        }
    }
}

impl Search {
    fn widen(&mut self) {
        self.width = self.width.saturating_mul(FIND_WIDTH);
    }

    fn begin_round(&mut self, cx: &mut Context, asks: &mut Asks, is_first: bool) {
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
        (self.is_held_up, self.due) = (false, cx.after(self.pause));
        for owner in owners {
            self.is_held_up |= !asks.send(cx, (self.gate, &self.ask), owner, is_first);
        }
    }

    fn add(&mut self, searched: Vec<Range>, hits: Vec<(ActorId, Hit)>) {
        self.hits.extend(hits.into_iter().filter(|(id, _)| self.left.get(*id).is_some()));
        searched.into_iter().for_each(|range| self.left.remove(range));
        if let Some(beyond) = self.beyond_the_page() {
            self.left.remove(beyond);
            self.hits.split_off(&beyond.first);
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
