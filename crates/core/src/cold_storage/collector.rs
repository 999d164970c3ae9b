//! Deleting the objects that nothing refers to.
//!
//! A pointer into an object moves from node to node with its actor, so asking each node in turn
//! could miss it. A round therefore has these steps, and is dropped if a node that it needs doesn't answer:
//!
//! 1. List the objects. Only these may be deleted.
//! 2. *Pin* every live member: from now on it forgets no reference.
//! 3. Write to the directory, and see that write in the view. If the live members at that moment
//!    are all pinned, then each reference that they had at that moment is held by a pinned node.
//!    If some have joined meanwhile, pin those too, and write again.
//! 4. Collect their references, and delete what none has. It can't be referred to again.
//!
//! It doesn't need a member that has no actors at that moment, if the node is dead or drained, or its log has had none. Whoever sends such a node
//! a pointer keeps that until a shard's record names the node. So if it is silent, only its own objects are spared.
//!
//! A dead node's references are known only to its log. Until it is recovered, the collector spares
//! every object that the node may refer to: its own, and all that were in the store at its death.
//! It can't have claimed a shard since, so no pointer to a later object counts in its log.
//!
//! An object that one round finds in use, and the next one's listing lacks, is *missing*. Its users are told to do
//! without it. They store anew what they have in memory, and stop and name the other actors.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::blanking::Blanking;
use super::delegates;
use crate::api::directory::Txn;
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::operator::Standing;
use crate::api::tuning::objects::{ANSWERS_WITHIN, LONGEST_WAIT_FOR_COLLECTION};
use crate::cluster::records;
use crate::cluster::view::Member;
use crate::cluster::writes::Write;
use crate::context::Context;
use crate::ids::{ActorId, NodeId};
use crate::object_layout::{Extent, ObjectId, PREFIX};
use crate::peer::store::{GarbageAnswer, GarbageQuestion};
use crate::time::{Instant, WallTime};

/// The directory's key for the [`RoundRecord`].
const ROUND: &str = "garbage-round";

/// What the directory has of the last round.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
struct RoundRecord {
    number: u64,
    /// How often this round has been written before.
    #[serde(default)]
    repeats: u32,
    /// For each dead member, the newest [`ObjectId::written`] in the first listing after its death.
    /// An object with a later one came later, whatever the clocks said.
    spared_until: BTreeMap<NodeId, u32>,
    /// The cluster's time as it began, or the last round's if its collector didn't know that.
    #[serde(default)]
    time: WallTime,
}

enum Outcome {
    GoesOn,
    Dropped,
    Finished,
}

enum Step {
    Listing(RequestId),
    Pinning,
    Confirming(Write),
    Collecting,
}

struct Round {
    record: RoundRecord,
    step: Step,
    deadline: Instant,
    /// Each listed object's size.
    listed: BTreeMap<ObjectId, u64>,
    /// The members that were known to be dead before the listing, and the others.
    dead: BTreeSet<NodeId>,
    members: BTreeSet<NodeId>,
    /// The members that it needs, dead or alive, and the others.
    needed: BTreeSet<NodeId>,
    bystanders: BTreeSet<NodeId>,
    asked_directly: BTreeSet<NodeId>,
    /// The bystanders that it has stopped waiting for.
    excused: BTreeSet<NodeId>,
    /// The members that have answered in this step.
    answered: BTreeSet<NodeId>,
    in_use: BTreeMap<ObjectId, u64>,
    /// The objects of which some log may need other bytes than those in use.
    retired: BTreeSet<ObjectId>,
    /// The extents of the actors that can't be loaded.
    unloadable: BTreeMap<ObjectId, Vec<(ActorId, Extent)>>,
}

#[derive(Default)]
pub(crate) struct Collector {
    round: Option<Round>,
    /// When the last round ended, or the node started.
    rests_since: Option<Instant>,
    has_had_a_round: bool,
    was_dropped: bool,
    /// The members that were silent when a round last timed out, or did without them. It may have been their delegates' fault.
    silent: BTreeSet<NodeId>,
    /// Since when it has had the directory, and no round of a node before it.
    unserved_since: Option<Instant>,
    /// The dead members that the last round spared objects for.
    spared_for: BTreeSet<NodeId>,
    /// The objects that were in use in the last round, and not in its listing. As a rule they were new.
    unlisted: BTreeSet<ObjectId>,
    /// How many of the next rounds come without the usual pause.
    hurried_rounds: u32,
    deleting: Option<RequestId>,
    /// They are done one at a time, from the last.
    blankings: Vec<Blanking>,
    /// Since when this node has been the collector without getting rid of the garbage.
    owes_since: Option<Instant>,
    /// What has lately kept it from that.
    obstacle: Option<String>,
}

impl Collector {
    /// `has_directory` is what a node has said of that, which only its watchers hear.
    pub(crate) fn tick(
        &mut self,
        cx: &mut Context,
        has_directory: impl Fn(NodeId) -> Option<bool>,
    ) {
        self.follow_deletion(cx);
        self.blankings.pop_if(|it| it.advance(cx));
        let due = *self.rests_since.get_or_insert(cx.now.instant) + self.pause(cx);
        let is_due = cx.is_past(due) || (!self.has_had_a_round && Self::is_last_round_old(cx));
        self.unserved_since =
            cx.view.reachable.then(|| self.unserved_since.unwrap_or(cx.now.instant));
        // Until a cluster is founded, nobody refers to the objects that it is restored from.
        let is_first = cx.view.is_founded() && self.is_its_turn(cx, has_directory);
        self.owes_since = is_first.then(|| self.owes_since.unwrap_or(cx.now.instant));
        if let Some(round) = &mut self.round {
            self.was_dropped = match round.advance(cx, &mut self.deleting, &mut self.unlisted) {
                Outcome::GoesOn => return,
                Outcome::Dropped => true,
                Outcome::Finished => false,
            };
            if self.was_dropped {
                self.obstacle = round.obstacle(cx);
                round.doubt_the_silent(cx);
                if cx.is_past(round.deadline) {
                    self.silent = &round.members - &round.answered;
                }
            } else if self.deleting.is_none() {
                (self.owes_since, self.obstacle) = (None, None);
            }
            if !self.was_dropped && self.blankings.is_empty() {
                self.blankings = round.blankings(cx);
            }
            self.hurried_rounds = self.hurried_rounds.saturating_sub((!self.was_dropped).into());
            self.silent.append(&mut round.excused);
            self.silent.retain(|it| cx.view.member(*it).is_some());
            self.spared_for = std::mem::take(&mut round.dead);
            (self.round, self.rests_since) = (None, None);
        } else if is_first && is_due && cx.view.reachable && self.deleting.is_none() {
            self.round = Some(Round::new(cx, self.silent.clone()));
            self.has_had_a_round = true;
        }
    }

    /// Has it soon find the objects that are missing, which takes two rounds.
    pub(crate) fn hurry(&mut self) {
        self.hurried_rounds = 2;
    }

    /// A time that the cluster's clock has reached, even if all nodes have stopped since.
    pub(crate) fn time_of_last_round(cx: &Context) -> WallTime {
        cx.view.value::<RoundRecord>(ROUND).unwrap_or_default().time
    }

    /// A new node doesn't rest first then, since it may be drained before its rest is over.
    fn is_last_round_old(cx: &Context) -> bool {
        cx.clock.time() > Self::time_of_last_round(cx) + cx.config.garbage_interval
    }

    /// The first active node collects, and a sick one only if all are. A node stands in if those before it
    /// lack the directory. Those that it can't hear must be taken to, once no round has come from them for
    /// long. Two at once would only waste work.
    fn is_its_turn(&self, cx: &Context, has_directory: impl Fn(NodeId) -> Option<bool>) -> bool {
        let Some(me) = cx.view.member(cx.me.id).filter(|it| it.takes_actors()) else {
            return false;
        };
        let are_silent = self.unserved_since.is_some_and(|it| cx.is_past(it + allowed_time(cx)));
        let is_passed_over = |node: &Member| {
            cx.view.reachable && has_directory(node.id()).map_or(are_silent, |has_it| !has_it)
        };
        cx.view.active().filter(|it| rank(it) < rank(me)).all(is_passed_over)
    }

    /// A round of that node's has got past the directory, so this one needn't stand in, or sound the alarm.
    pub(crate) fn note_round(&mut self, cx: &Context, collector: NodeId) {
        let rank_of = |node| cx.view.member(node).map(rank);
        if rank_of(collector) < rank_of(cx.me.id) {
            self.unserved_since = None;
        }
        if !cx.view.reachable {
            self.owes_since = None;
        }
    }

    /// A deletion that fails is left to the next round, or one object could stop all rounds.
    fn follow_deletion(&mut self, cx: &mut Context) {
        let Some(delete) = self.deleting else { return };
        if let Some(why) = cx.store.failure(delete) {
            (self.deleting, self.obstacle) = (None, Some(format!("deleting fails: {why}")));
            cx.store.abandon(delete);
        } else if cx.store.reply(delete).is_some() {
            (self.deleting, self.owes_since, self.obstacle) = (None, None, None);
        }
    }

    /// For how long the garbage has stayed beyond the time that is allowed.
    pub(crate) fn overdue(&self, cx: &Context) -> Duration {
        let allowed = allowed_time(cx);
        self.owes_since.map_or(Duration::ZERO, |since| cx.now.instant.since(since + allowed))
    }

    /// Whether the store may still have old checkpoints. A salvage would go back to one of those if the
    /// newer ones were lost.
    pub(crate) fn has_left_old_checkpoints(&self, cx: &Context) -> bool {
        let owed_for = self.owes_since.map_or(Duration::ZERO, |since| cx.now.instant.since(since));
        (cx.config.session_timeout / 2..LONGEST_WAIT_FOR_COLLECTION).contains(&owed_for)
    }

    pub(crate) fn problem(&self, cx: &Context) -> Option<String> {
        if self.overdue(cx).is_zero() {
            return None;
        }
        let why = match self.round.as_ref().map(|round| &round.step) {
            _ if !cx.view.reachable => Some("the directory is unreachable".into()),
            Some(Step::Listing(list)) => {
                cx.store.failure(*list).map(|why| format!("listing fails: {why}"))
            }
            _ => None,
        };
        let why = why.or(self.obstacle.clone()).unwrap_or("no round has ended".into());
        Some(format!(
            "garbage collection has stopped, so the object store grows and deleted data stays; {why}"
        ))
    }

    fn pause(&self, cx: &Context) -> Duration {
        let one_is_recovered = self.spared_for.iter().any(|dead| cx.view.member(*dead).is_none());
        let usual = cx.config.garbage_interval;
        if self.was_dropped || one_is_recovered || self.hurried_rounds > 0 {
            usual.min(cx.config.tuning.objects.collect_again_after)
        } else {
            usual
        }
    }

    pub(crate) fn handle(&mut self, from: NodeId, answer: GarbageAnswer) {
        let Some(round) = self.round.as_mut().filter(|it| it.members.contains(&from)) else {
            return;
        };
        match (answer, &round.step) {
            (GarbageAnswer::Pinned(number), Step::Pinning) if number == round.record.number => {}
            (GarbageAnswer::InUse(number, objects, unloadable), Step::Collecting)
                if number == round.record.number =>
            {
                for (object, bytes) in objects {
                    let sum = round.in_use.entry(object).or_default();
                    *sum = sum.saturating_add(bytes);
                    round.retired.extend((bytes == 0).then_some(object));
                }
                for (actor, extent) in unloadable {
                    round.unloadable.entry(extent.object).or_default().push((actor, extent));
                }
            }
            _ => return,
        }
        round.answered.insert(from);
    }
}

/// The order in which nodes take on the collection.
fn rank(member: &Member) -> (bool, NodeId) {
    (!member.is_well(), member.id())
}

/// An object that was dated by clocks which have been set back since may be of any age.
fn age(cx: &Context, object: ObjectId) -> Duration {
    let written = WallTime(0) + Duration::from_secs(object.written.into());
    let is_ahead = written.since(cx.now.wall) > cx.config.garbage_interval;
    if is_ahead { Duration::MAX } else { cx.now.wall.since(written) }
}

/// The time that a few rounds may take.
fn allowed_time(cx: &Context) -> Duration {
    (cx.config.garbage_interval + ANSWERS_WITHIN) * 2
}

impl Round {
    fn new(cx: &mut Context, asked_directly: BTreeSet<NodeId>) -> Self {
        let dead = cx.view.members().filter(|it| it.standing == Standing::Dead);
        let dead = dead.map(|member| member.id()).collect();
        let step = Step::Listing(cx.request(ObjectRequest::List { prefix: PREFIX.into() }));
        let (listed, members, answered, in_use, retired, unloadable) = Default::default();
        let record = RoundRecord {
            number: cx.random.u64(..),
            time: cx.clock.time().max(Collector::time_of_last_round(cx)),
            ..RoundRecord::default()
        };
        Self {
            record,
            step,
            deadline: Instant::NEVER,
            listed,
            dead,
            members,
            needed: BTreeSet::new(),
            bystanders: BTreeSet::new(),
            asked_directly,
            excused: BTreeSet::new(),
            answered,
            in_use,
            retired,
            unloadable,
        }
    }

    fn advance(
        &mut self,
        cx: &mut Context,
        deleting: &mut Option<RequestId>,
        unlisted: &mut BTreeSet<ObjectId>,
    ) -> Outcome {
        if matches!(self.step, Step::Pinning) {
            self.sort_members(cx);
        }
        self.excuse_bystanders(cx);
        let (number, all_answered) = (self.record.number, self.answered == self.members);
        match self.step {
            Step::Listing(list) => {
                let Some(reply) = cx.store.reply(list) else { return Outcome::GoesOn };
                let Some(ObjectReply::Listed(objects)) = reply else { return Outcome::Dropped };
                self.take_listing(cx, &objects);
                if self.listed.is_empty() {
                    return Outcome::Finished;
                }
                (self.step, self.deadline) = (Step::Pinning, cx.after(ANSWERS_WITHIN));
                self.ask_all(cx, &GarbageQuestion::Pin(number));
            }
            Step::Pinning if all_answered => {
                if self.record.repeats == 0 {
                    self.deadline = cx.after(ANSWERS_WITHIN);
                }
                let last = cx.view.entry(ROUND);
                let write = vec![records::entry(ROUND.into(), &self.record)];
                self.step = Step::Confirming(cx.submit(Txn { expect: vec![last], write }));
            }
            Step::Confirming(write) if cx.view.value(ROUND).as_ref() == Some(&self.record) => {
                cx.writes.abandon(write);
                self.sort_members(cx);
                if self.has_everyone(cx) {
                    self.step = Step::Collecting;
                    self.ask_all(cx, &GarbageQuestion::Collect(number));
                } else if !self.pin_newcomers(cx) {
                    return Outcome::Dropped;
                }
            }
            Step::Collecting if all_answered => {
                let before = std::mem::replace(unlisted, self.unlisted());
                *deleting = self.finish(cx, &before & unlisted);
                return Outcome::Finished;
            }
            Step::Confirming(write) if cx.is_past(self.deadline) => cx.writes.abandon(write),
            _ => {}
        }
        let awaits_the_dead =
            self.members.difference(&self.answered).any(|it| cx.view.is_dead(*it));
        if awaits_the_dead || cx.is_past(self.deadline) {
            Outcome::Dropped
        } else {
            Outcome::GoesOn
        }
    }

    /// A drained node may be switched off at any moment, and a wait for it could outlast the collector too.
    /// So a bystander gets more time than the needed members only if it was silent in an earlier round.
    fn excuse_bystanders(&mut self, cx: &Context) {
        let silent = &self.members - &self.answered;
        let (is_late, has_the_needed) =
            (cx.is_past(self.deadline), silent.is_disjoint(&self.needed));
        for node in silent.difference(&self.needed) {
            let is_last = has_the_needed && !self.asked_directly.contains(node);
            if is_late || is_last || cx.view.is_dead(*node) {
                self.members.remove(node);
                self.excused.insert(*node);
            }
        }
    }

    /// Goes back to step 2 for the living members that aren't pinned. Returns whether there are any.
    fn pin_newcomers(&mut self, cx: &mut Context) -> bool {
        let is_wanted = |it: &NodeId| self.needed.contains(it) || !self.excused.contains(it);
        let unpinned = cx.view.living().filter(|it| !self.members.contains(it));
        let newcomers = Vec::from_iter(unpinned.filter(is_wanted));
        let (way, pin) = ([cx.me.id], GarbageQuestion::Pin(self.record.number));
        newcomers.iter().for_each(|node| delegates::ask(cx, &way, &[*node], &pin));
        self.members.extend(&newcomers);
        (self.step, self.record.repeats) = (Step::Pinning, self.record.repeats + 1);
        !newcomers.is_empty()
    }

    /// Names the members that it has waited for in vain.
    fn obstacle(&self, cx: &Context) -> Option<String> {
        let silent: Vec<_> =
            self.members.difference(&self.answered).map(|it| cx.view.name(*it)).collect();
        (!silent.is_empty()).then(|| format!("no answer comes from {}", silent.join(", ")))
    }

    /// A link may bring a member's other messages, and carry nothing the other way.
    fn doubt_the_silent(&self, cx: &mut Context) {
        let me = cx.me.id;
        for &member in self.members.difference(&self.answered).filter(|it| **it != me) {
            cx.paths.doubt(member, cx.now.instant);
        }
    }

    fn take_listing(&mut self, cx: &Context, objects: &[(String, u64)]) {
        let ours = objects.iter().filter_map(|(key, len)| Some((ObjectId::of(key)?, *len)));
        self.listed = ours.collect();
        let members = cx.view.members().map(|member| member.id());
        self.members = members.filter(|member| !self.dead.contains(member)).collect();
        self.sort_members(cx);
        // The clock is a second guard, for a store whose listings lag behind its writes.
        let now = (cx.now.wall.0 / 1_000_000) as u32;
        let newest = self.listed.keys().map(|object| object.written).fold(now, u32::max);
        let known = cx.view.value::<RoundRecord>(ROUND).unwrap_or_default().spared_until;
        let until = |dead: &NodeId| (*dead, known.get(dead).copied().unwrap_or(newest));
        self.record.spared_until = self.dead.iter().map(until).collect();
    }

    fn sort_members(&mut self, cx: &Context) {
        // A recovery's coordinator may have died since it sent a pointer, and a backup may still be read from the
        // log of a node that has given its actors away.
        let is_dead = |it: &Member| it.standing == Standing::Dead;
        let awaits_a_recovery = cx.view.members().any(|it| is_dead(it) && cx.view.names(it.id()));
        let is_needed = |it: &Member| {
            let has_a_log = it.standing != Standing::Drained && it.record.log_start.is_checkpoint;
            cx.view.names(it.id()) || (!is_dead(it) && (awaits_a_recovery || has_a_log))
        };
        let those = |needed| cx.view.members().filter(move |it| is_needed(it) == needed);
        [self.needed, self.bystanders] =
            [true, false].map(|it| those(it).map(Member::id).collect());
    }

    /// Whether each member that it needs is either alive and pinned, or among those that objects are spared for.
    fn has_everyone(&self, cx: &Context) -> bool {
        cx.view.members().filter(|it| self.needed.contains(&it.id())).all(|it| match it.standing {
            Standing::Dead => self.dead.contains(&it.id()),
            _ => self.members.contains(&it.id()),
        })
    }

    fn is_spared(&self, object: ObjectId) -> bool {
        let mut dead = self.record.spared_until.iter();
        (self.bystanders.contains(&object.writer) && !self.members.contains(&object.writer))
            || dead.any(|(node, until)| {
                self.needed.contains(node) && (object.writer == *node || object.written <= *until)
            })
    }

    fn ask_all(&mut self, cx: &mut Context, question: &GarbageQuestion) {
        self.answered.clear();
        let way = [cx.me.id];
        let is_direct = |it: &NodeId| *it == way[0] || self.asked_directly.contains(it);
        let (direct, others): (Vec<_>, Vec<_>) = self.members.iter().copied().partition(is_direct);
        direct.into_iter().for_each(|member| delegates::ask(cx, &way, &[member], question));
        // One that may stay silent must be no delegate for the others.
        let (needed, others): (Vec<_>, Vec<_>) =
            others.iter().partition(|it| self.needed.contains(it));
        [needed, others].iter().for_each(|some| delegates::ask(cx, &way, some, question));
    }

    /// The indexes and the packs with live bytes that the listing lacks.
    fn unlisted(&self) -> BTreeSet<ObjectId> {
        let needed = self.in_use.iter().filter(|(object, bytes)| **bytes > 0 || object.part == 0);
        needed.map(|it| *it.0).filter(|object| !self.listed.contains_key(object)).collect()
    }

    fn finish(&mut self, cx: &mut Context, missing: BTreeSet<ObjectId>) -> Option<RequestId> {
        let listed = std::mem::take(&mut self.listed).into_iter();
        self.listed = listed.filter(|(object, _)| !self.is_spared(*object)).collect();
        let unwanted = Vec::from_iter(self.worth_compacting(cx).into_iter().chain(missing));
        if !unwanted.is_empty() {
            self.ask_all(cx, &GarbageQuestion::Compact(unwanted));
        }
        let garbage = self.listed.keys().filter(|object| !self.in_use.contains_key(object));
        let keys: Vec<_> = garbage.flat_map(|object| object.keys()).collect();
        (!keys.is_empty()).then(|| cx.request(ObjectRequest::Delete { keys }))
    }

    /// For the objects whose garbage is due to be erased, and of which only unloadable actors need anything.
    fn blankings(&mut self, cx: &Context) -> Vec<Blanking> {
        let blanking = |(object, kept): (ObjectId, Vec<(ActorId, Extent)>)| {
            let (len, bytes) = (*self.listed.get(&object)?, *self.in_use.get(&object)?);
            let keeps_all = kept.iter().map(|(_, it)| u64::from(it.len)).sum::<u64>() == bytes
                && !self.retired.contains(&object);
            let is_due = bytes != len && age(cx, object) > cx.config.garbage_life();
            (keeps_all && is_due).then(|| Blanking::new(object, len, kept))
        };
        std::mem::take(&mut self.unloadable).into_iter().filter_map(blanking).collect()
    }

    fn worth_compacting(&self, cx: &Context) -> Vec<ObjectId> {
        let age = |object| age(cx, object);
        let used = self.listed.iter().filter_map(|(&object, &len)| {
            let bytes = *self.in_use.get(&object).filter(|bytes| **bytes > 0)?;
            (age(object) > cx.config.garbage_interval * cx.config.tuning.objects.rounds_to_settle)
                .then_some((object, len, bytes))
        });
        // No merge makes an object larger than what one checkpoint takes up.
        let tuning = &cx.config.tuning.objects;
        let small_bytes = tuning.small_bytes.min(tuning.compacted_bytes);
        let small = used.clone().filter(|(_, len, _)| *len < small_bytes).count();
        let merges = small > tuning.small_per_node * self.members.len();
        let is_worth_it = |&(object, len, bytes): &(ObjectId, u64, u64)| {
            bytes < len / 2
                || (bytes < len && age(object) > cx.config.garbage_life())
                || (merges && len < small_bytes)
        };
        used.filter(is_worth_it).map(|(object, ..)| object).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::time::Now;

    #[test]
    fn a_collector_that_lacks_the_time_keeps_that_of_the_last_round() {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let last = RoundRecord { time: WallTime(7), ..RoundRecord::default() };
        cx.facts_mut().view.apply(vec![records::entry(ROUND.into(), &last)]);
        assert_eq!(Round::new(cx, BTreeSet::new()).record.time, WallTime(7));
        cx.clock.set(WallTime(9));
        assert_eq!(Round::new(cx, BTreeSet::new()).record.time, WallTime(9));
    }
}
