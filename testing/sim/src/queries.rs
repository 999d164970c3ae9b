//! Queries by tags, and what they must find.
//!
//! An actor's tags name its last turn. So each hit counts as seen, and the judge then demands that it lasts.

use std::collections::{BTreeMap, BTreeSet};

use decant_core::api::operator::{Command, Refusal, Reply, Ticket};
use decant_core::api::tags::{Found, Hit, Query, Tagging, Tags};
use decant_wire::Address;

use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{TurnId, Verdict, Violation, ensure};
use crate::game::{CHANGED_KIND, Stamp};
use crate::world::{Happening, Host, World};

const KINDS: [&str; 2] = [CHANGED_KIND, "match"];
const NAMES: &[&str] = &["turn", "game", "lot"];

pub(crate) fn taggings(game: u32) -> Vec<Tagging> {
    KINDS.map(|kind| Tagging { kind, names: NAMES, versions: [1, game] }).into()
}

/// Each version of the game draws other lots. An actor is in one or two.
fn lots(game: u32, turn: u64) -> [String; 2] {
    [turn, turn >> 8].map(|it| (it % u64::from(2 + game)).to_string())
}

pub(crate) fn tags(game: u32, last: Option<u64>) -> Result<Vec<u8>, String> {
    let last = last.expect("only a state that a turn has left is tagged");
    Tags::collect(NAMES, |tags| {
        _ = tags.add("turn", last).add("game", game).add_all("lot", lots(game, last))
    })
}

#[derive(Default)]
pub(crate) struct Queries {
    /// For each one under way, its node's game, and the last turns that had been seen when it began.
    seen_before: BTreeMap<Ticket, (u32, BTreeMap<Address, TurnId>)>,
    pub(crate) answers: BTreeMap<Ticket, Result<Found, Refusal>>,
    /// The next page of an earlier one.
    unread: Option<Query>,
}

fn number<T: std::str::FromStr<Err: std::fmt::Debug>>(hit: &Hit, name: &str) -> T {
    hit.tags[name][0].parse().expect("the game wrote a number")
}

impl World {
    pub(crate) fn begin_query(&mut self, host: Host, query: Query) -> Ticket {
        let seen = self.history().last_seen();
        let ticket = self.give(host, Command::Find(query));
        let is_upgraded = self.machines[host].process.as_ref().is_some_and(|it| it.upgraded);
        self.queries.seen_before.insert(ticket, (1 + u32::from(is_upgraded), seen));
        ticket
    }

    /// Goes on doing so throughout the storm.
    pub(crate) fn make_a_query(&mut self) {
        let mut query = Query::of(KINDS[self.rng.usize(..2)]).limit(self.rng.u32(1..8));
        for _ in 0..self.rng.u8(..5).saturating_sub(2) {
            query = query.with("lot", self.rng.u8(..3));
        }
        let (query, running) = (self.queries.unread.take().unwrap_or(query), self.running());
        self.rng
            .choice(running)
            .into_iter()
            .for_each(|host| _ = self.begin_query(host, query.clone()));
        if self.storming {
            let pause = self.rng.u64(..100 * MILLISECOND);
            self.agenda.after(pause, Happening::Query);
        }
    }

    pub(crate) fn hear_found(
        &mut self,
        ticket: Ticket,
        query: Query,
        reply: Result<Reply, Refusal>,
    ) -> Verdict {
        let seen = self.queries.seen_before.remove(&ticket).expect("it was begun here");
        let found = reply
            .map(|it| if let Reply::Found(found) = it { found } else { unreachable!("{it:?}") });
        if let Ok(found) = &found {
            self.check_found(&query, found, seen)?;
            self.totals
                .count(if found.complete { "complete queries" } else { "incomplete queries" }, 1);
            self.totals.count("actors found", found.actors.len() as u64);
            self.queries.unread = found.next.clone().map(|next| query.from(Some(next)));
        }
        self.queries.answers.insert(ticket, found);
        Ok(())
    }

    fn check_found(
        &mut self,
        query: &Query,
        found: &Found,
        (own_game, mut seen): (u32, BTreeMap<Address, TurnId>),
    ) -> Verdict {
        let (key, mut history) = (self.plan.config.fresh_address_key, self.history());
        let id =
            |cursor: &Option<String>| cursor.as_ref().map(|it| it.parse().expect("it is an id"));
        let (first, end) = (id(&query.from).unwrap_or_default(), id(&found.next));
        let is_on_page = |actor: &Address| {
            actor.kind() == query.kind
                && key.id_of(actor) >= first
                && end.is_none_or(|it| key.id_of(actor) < it)
        };
        let matches = |game, TurnId(turn)| {
            query.tags.values().flatten().all(|it| lots(game, turn).contains(it))
        };
        let is_full = found.actors.len() == query.limit as usize;
        ensure!(
            is_full == end.is_some(),
            Queries,
            "{query:?} has a page of the wrong size: {found:?}"
        );
        let mut last = None;
        for hit in &found.actors {
            let actor = Address::new(&query.kind, &hit.key).expect("it has come from an address");
            let (turn, game) = (TurnId(number(hit, "turn")), number(hit, "game"));
            let is_right = is_on_page(&actor)
                && last.replace(key.id_of(&actor)) < Some(key.id_of(&actor))
                && history.get(turn).actor == actor
                && !history.get(turn).ends()
                && matches(game, turn)
                && (game == own_game || !found.complete)
                && hit.tags["lot"] == lots(game, turn.0);
            ensure!(is_right, Queries, "{query:?} has found {hit:?}");
            let before = seen.remove(&actor);
            let is_fresh = before.is_none_or(|it| history.may_follow(it, turn));
            ensure!(
                is_fresh,
                Queries,
                "a query shows {actor} as of {turn:?}, after {before:?} was seen"
            );
            history.see(Stamp::Turn(turn, 0))?;
        }
        for (actor, before) in seen.into_iter().filter(|(it, _)| found.complete && is_on_page(it)) {
            let mut since = history.all_from(before);
            let has_excuse = since.any(|it| history.get(it).ends() || !matches(own_game, it));
            ensure!(
                has_excuse,
                Queries,
                "{query:?} lacks {actor}, which was seen as of {before:?}"
            );
        }
        Ok(())
    }

    /// The answer to one query, if it gets any.
    pub(crate) fn find(&mut self, host: Host, query: Query) -> Result<Option<Found>, Violation> {
        let (ticket, limit) = (self.begin_query(host, query), self.now() + 11 * SECOND);
        while !self.queries.answers.contains_key(&ticket) && self.step_until(limit)? {}
        Ok(self.queries.answers.remove(&ticket).and_then(Result::ok))
    }

    /// All pages, unless one of them is incomplete.
    pub(crate) fn find_all(&mut self, mut query: Query) -> Result<Option<Vec<Hit>>, Violation> {
        let mut hits = Vec::new();
        loop {
            let running = self.running();
            let host = self.rng.choice(running).expect("some node runs");
            let Some(found) = self.find(host, query.clone())?.filter(|it| it.complete) else {
                return Ok(None);
            };
            hits.extend(found.actors);
            query.from = found.next;
            if query.from.is_none() {
                return Ok(Some(hits));
            }
        }
    }

    /// Demands that the index of a cluster at rest comes to be whole, with the tags of the game that runs.
    pub(crate) fn check_the_index(&mut self) -> Verdict {
        if !self.plan.has_tags {
            return Ok(());
        }
        let processes = self.machines.iter().flat_map(|it| &it.process);
        let games = BTreeSet::from_iter(processes.map(|it| 1 + u32::from(it.upgraded)));
        // Version 20 can't keep the migrated state that a label would come from.
        let may_stay_untagged =
            self.plan.changes_rooms && games.contains(&2) && !self.is_upgraded();
        KINDS.into_iter().filter(|it| *it != CHANGED_KIND || !may_stay_untagged).try_for_each(
            |kind| {
                self.wait_until("the index stays incomplete", |world| {
                    let (lot, turns) = (world.rng.u8(..3).to_string(), world.history().len());
                    let all = world.find_all(Query::of(kind).limit(2))?;
                    let some = world.find_all(Query::of(kind).with("lot", &lot))?;
                    let is_still = turns == world.history().len();
                    let Some((mut all, some)) = all.zip(some).filter(|_| is_still) else {
                        return Ok(Some(kind.into()));
                    };
                    let stale = all.iter().find(|it| !games.contains(&number(it, "game")));
                    ensure!(
                        stale.is_none(),
                        Queries,
                        "the tags of an earlier release have stayed: {stale:?}"
                    );
                    all.retain(|it| it.tags["lot"].contains(&lot));
                    ensure!(
                        all == some,
                        Queries,
                        "lot {lot} has {all:?}, and a query finds {some:?}"
                    );
                    Ok(None)
                })
            },
        )
    }
}
