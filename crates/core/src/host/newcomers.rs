//! The doubts that keep actors from taking a client for away just yet.
//!
//! An actor knows each session's holder as of the last attach that it took in. If that holder is gone, the
//! client may be on another node, whose attach is late. That can be so whenever a shard arrives, a node
//! dies, or a holder loses a client in a handover.
//!
//! A node whose attach goes unanswered says so, ahead of all mail (`mail::waits`). Once they have had time
//! for that, those *callers* get an *announcement*, and their answers follow their attaches on the link.
//! After a crash no other member is asked, since that node's clients did lose their connections.
//!
//! A client that has left its holder in a drain lost nothing, and its new node may be unable to call, behind
//! a link that is cut. So if an actor still misses such a client, every member is asked, and must answer.
//! The end of a drained node asks nobody by itself. In a late fleet all are callers, so each pair would talk at each such end.
//! The announcement says where the actors are, since a node without the directory may not know.
//!
//! No wait for an answer ends by time alone while that answer may still come. The clients are in doubt meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::actor::Inquiry;
use crate::api::tuning::actors::{BETWEEN_ROLL_CALLS, TIME_FOR_LATE_MAIL, TIME_TO_NAME_HOLDERS};
use crate::api::tuning::mail::LONGEST_RESEND;
use crate::cluster::routes::Route;
use crate::context::Context;
use crate::ids::{ActorId, NodeId, Range};
use crate::mail::resend;
use crate::peer::{Announcement, Round, Traffic};
use crate::time::Instant;

/// What a doubt is about.
#[derive(Clone)]
pub(super) enum Subject {
    /// A shard that has just arrived, or has come back.
    Shard(Route),
    /// Nodes that have just died. Until the doubt ends, actors take them for members.
    Deaths(Vec<NodeId>),
    /// Actors with a session that has left its holder, perhaps for another node.
    Actors(BTreeSet<ActorId>),
}

impl Subject {
    /// Whether it is only of nodes that had begun a drain.
    fn is_of_drains(&self, cx: &Context) -> bool {
        matches!(self, Self::Deaths(nodes) if !nodes.iter().any(|it| cx.view.crashed().contains(it)))
    }
}

#[derive(Default)]
pub(super) struct Newcomers {
    doubts: Vec<Doubt>,
    /// The nodes that have lately said that they wait for this one, and until when that counts.
    callers: BTreeMap<NodeId, Instant>,
    rounds: u64,
    /// When actors last heard of the ends of drained nodes, or next will.
    after_drains: Instant,
}

struct Doubt {
    subject: Subject,
    step: Step,
}

enum Step {
    /// Until this time, the holders of a shard that has arrived attach by themselves. If all do, that is it.
    Settling(Instant),
    Waiting(Instant),
    /// With the time until which each caller that has yet to answer is waited for, and the ticks so far.
    Announced(Round, BTreeMap<NodeId, Instant>, u32),
}

impl Newcomers {
    pub(super) fn add(&mut self, cx: &Context, subject: Subject) {
        let step = match &subject {
            Subject::Shard(route) => {
                self.doubts.retain(|it| it.route().is_none_or(|it| it.range != route.range));
                Step::Settling(after_a_stretch(cx, TIME_TO_NAME_HOLDERS))
            }
            Subject::Deaths(_) if !subject.is_of_drains(cx) => Step::Waiting(cx.now.instant),
            Subject::Deaths(_) => {
                if self.after_drains < cx.now.instant {
                    self.after_drains = cx.now.instant.max(self.after_drains + BETWEEN_ROLL_CALLS);
                }
                Step::Waiting(self.after_drains)
            }
            Subject::Actors(_) => Step::Waiting(cx.after(TIME_TO_NAME_HOLDERS)),
        };
        self.doubts.push(Doubt { subject, step });
    }

    /// Actors that come soon after each other share a doubt, so that there are few.
    pub(super) fn add_actor(&mut self, cx: &Context, id: ActorId) {
        let mut recent = self.doubts.iter_mut().rev();
        match recent.find(|it| matches!(it.subject, Subject::Actors(_))) {
            Some(Doubt { subject: Subject::Actors(ids), step: Step::Waiting(_), .. }) => {
                ids.insert(id);
            }
            _ => self.add(cx, Subject::Actors([id].into())),
        }
    }

    pub(super) fn inquiry(&self, id: ActorId) -> Inquiry {
        let mut inquiry = Inquiry::default();
        for doubt in &self.doubts {
            match &doubt.subject {
                Subject::Shard(route) => inquiry.awaits_holders |= route.range.contains(id),
                Subject::Deaths(_) => {}
                Subject::Actors(ids) => inquiry.awaits_members |= ids.contains(&id),
            }
        }
        inquiry
    }

    /// The dead nodes that actors are yet to hear of.
    pub(super) fn recently_dead(&self) -> impl Iterator<Item = NodeId> {
        let deaths = self.doubts.iter().filter_map(|it| match &it.subject {
            Subject::Deaths(nodes) => Some(nodes),
            Subject::Shard(_) | Subject::Actors(_) => None,
        });
        deaths.flatten().copied()
    }

    pub(super) fn note_caller(&mut self, cx: &Context, node: NodeId) {
        self.callers.insert(node, cx.after(TIME_FOR_LATE_MAIL));
    }

    pub(super) fn callers(&self) -> impl Iterator<Item = NodeId> {
        self.callers.keys().copied()
    }

    /// Takes a caller's answer, or else its word that the answer is on its way.
    pub(super) fn take_answer(&mut self, cx: &Context, from: NodeId, round: Round, is_final: bool) {
        for doubt in &mut self.doubts {
            match &mut doubt.step {
                Step::Announced(its, nodes, _) if *its == round && is_final => {
                    nodes.remove(&from);
                }
                Step::Announced(its, nodes, _) if *its == round => {
                    let later = cx.after(TIME_FOR_LATE_MAIL);
                    nodes.entry(from).and_modify(|until| *until = later.max(*until));
                }
                _ => {}
            }
        }
    }

    /// Returns the subjects whose actors must look at their sessions: their doubts have ended, or have begun to
    /// wait for answers.
    pub(super) fn tick(
        &mut self,
        cx: &mut Context,
        may_lack_holders: impl Fn(Range) -> bool,
    ) -> Vec<Subject> {
        self.callers.retain(|node, until| !cx.is_past(*until) && !cx.view.is_dead(*node));
        let mut due = Vec::new();
        self.doubts.retain_mut(|doubt| {
            let rounds = self.rounds;
            let has_ended = doubt.advance(cx, (&self.callers, &mut self.rounds), &may_lack_holders);
            due.extend((has_ended || self.rounds > rounds).then(|| doubt.subject.clone()));
            !has_ended
        });
        due
    }
}

impl Doubt {
    fn route(&self) -> Option<Route> {
        match self.subject {
            Subject::Shard(route) => Some(route),
            Subject::Deaths(_) | Subject::Actors(_) => None,
        }
    }

    /// Returns whether it has ended.
    fn advance(
        &mut self,
        cx: &mut Context,
        (callers, rounds): (&BTreeMap<NodeId, Instant>, &mut u64),
        may_lack_holders: impl Fn(Range) -> bool,
    ) -> bool {
        let route = self.route();
        // Other nodes' views are seldom ahead of this one's, and without the route nobody attaches.
        let is_unseen = |it: Route| match cx.view.shard(it.range.first) {
            Some(seen) => seen.generation < it.generation,
            // A host's view lacks a part that has left again.
            None => !cx.view.is_founded(),
        };
        let is_unseen = route.is_some_and(is_unseen);
        let asks_all = matches!(self.subject, Subject::Actors(_));
        let is_of_drains = self.subject.is_of_drains(cx);
        match &mut self.step {
            Step::Settling(until) if cx.is_past(*until) => {
                if !route.is_some_and(|it| may_lack_holders(it.range)) {
                    return true;
                }
                self.step = Step::Waiting(cx.now.instant);
            }
            Step::Waiting(until) if is_unseen => {
                *until = cx.after(TIME_TO_NAME_HOLDERS).max(*until);
            }
            Step::Waiting(until) if cx.is_past(*until) && is_of_drains => return true,
            Step::Waiting(until) if cx.is_past(*until) => {
                *rounds += 1;
                let until = after_a_stretch(cx, LONGEST_RESEND);
                // A caller may have joined since this node lost the directory.
                let mut nodes = BTreeMap::from_iter(callers.keys().map(|node| (*node, until)));
                if asks_all {
                    nodes.extend(cx.view.living().map(|node| (node, Instant::NEVER)));
                }
                let has_ended = nodes.is_empty();
                announce(cx, Round(cx.host.mark(*rounds)), &self.subject, &nodes);
                self.step = Step::Announced(Round(cx.host.mark(*rounds)), nodes, 0);
                return has_ended;
            }
            Step::Settling(_) | Step::Waiting(_) => {}
            Step::Announced(round, nodes, ticks) => {
                // A caller that falls silent must not keep the news of all others' absences back.
                nodes.retain(|node, until| !cx.view.is_dead(*node) && !cx.is_past(*until));
                *ticks += 1;
                if resend::is_due(*ticks) {
                    announce(cx, *round, &self.subject, nodes);
                }
                return nodes.is_empty();
            }
        }
        false
    }
}

fn after_a_stretch(cx: &Context, time: Duration) -> Instant {
    cx.after(cx.pressure.stretch(time, Duration::ZERO))
}

fn announce(cx: &mut Context, round: Round, subject: &Subject, to: &BTreeMap<NodeId, Instant>) {
    let mut routes = match subject {
        Subject::Shard(route) => vec![*route],
        Subject::Deaths(_) => Vec::new(),
        Subject::Actors(ids) => ids.iter().filter_map(|id| cx.routes.get(*id)).collect(),
    };
    routes.dedup();
    for &node in to.keys() {
        cx.send(node, Traffic::Announcement(Announcement::Of(round, routes.clone())));
    }
}

#[test]
fn drained_nodes_that_end_one_after_another_share_their_roll_calls_and_ask_no_caller() {
    use crate::api::config::Identity;
    use crate::api::tuning::liveness::TICK;
    use crate::time::{Now, WallTime};

    let at = |tick: u32| Now { instant: Instant(0) + TICK * tick, wall: WallTime(0) };
    let cx = &mut Context::new(Default::default(), Identity::for_test(NodeId(1)), 0, at(0));
    let mut newcomers = Newcomers::default();
    let calls_the_roll = |tick: &u32| {
        cx.begin_pass(at(*tick));
        newcomers.note_caller(cx, NodeId(2));
        newcomers.add(cx, Subject::Deaths(vec![NodeId((*tick).into())]));
        !newcomers.tick(cx, |_| false).is_empty()
    };
    assert_eq!(Vec::from_iter((100..130).filter(calls_the_roll)), [100, 110, 120]);
    assert!(cx.poll_action().is_none());
}
