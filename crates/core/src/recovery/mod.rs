//! Recovering the shards of a dead node.
//!
//! Its *coordinator*, the next working node on the ring that reaches the directory, does it in three
//! stages:
//!
//! 1. `seal`: seals the copies of the log, until enough replicas have responded.
//! 2. `state`: reads the longest copy from its last checkpoint on.
//! 3. `reassign`: hands each shard to a live node, by the ordinary handoff.
//!
//! Last, it removes the node's record, which frees the copies. A coordinator keeps nothing durable
//! and decides nothing alone: if it dies the next begins afresh, and two at once only waste work.

mod reassign;
mod seal;
mod state;

use std::collections::BTreeMap;

use self::reassign::Reassignments;
use self::seal::Sealing;
use self::state::Reading;
use crate::api::Action;
use crate::api::directory::Txn;
use crate::api::operator::{Notice, Standing};
use crate::cluster::records::{self, MemberRecord};
use crate::cluster::view::Member;
use crate::cluster::writes::{Verdict, Write};
use crate::context::{Budget, Context};
use crate::handoff::ToSource;
use crate::ids::{MoveId, NodeId};
use crate::log::{Page, SealResponse};

enum Stage {
    Sealing(Sealing),
    Reading(Box<Reading>),
    Reassigning(Box<Reassignments>),
    /// No shard names the node. The watch may have lost events, so a snapshot has to confirm it.
    Confirming {
        snapshots: u64,
    },
    Burying(Write),
}

struct Case {
    dead: MemberRecord,
    stage: Stage,
    /// What keeps it from going on.
    problem: Option<String>,
}

#[derive(Default)]
pub(crate) struct Recovery {
    cases: BTreeMap<NodeId, Case>,
}

impl Recovery {
    /// Takes up the cases that fall to this node, and repeats the requests that went unanswered.
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        let dead = cx.view.members().filter(|member| member.standing == Standing::Dead);
        let mine: Vec<_> =
            dead.filter(|it| is_coordinator(cx, it.id())).map(|it| it.record.clone()).collect();
        self.cases.retain(|&node, case| {
            let begun = !matches!(case.stage, Stage::Sealing(_));
            let goes_on = cx.view.member(node).is_some() && (begun || mine.contains(&case.dead));
            if !goes_on {
                case.stop(cx);
            }
            goes_on
        });
        for dead in mine {
            let open = |dead| Case { dead, stage: Stage::Sealing(Sealing::new(cx)), problem: None };
            self.cases.entry(dead.identity.id).or_insert_with(|| open(dead));
        }
        self.cases.values_mut().for_each(|case| case.tick(cx));
    }

    pub(crate) fn take_seal_response(
        &mut self,
        cx: &mut Context,
        replica: NodeId,
        writer: NodeId,
        response: SealResponse,
    ) {
        let Some(Case { dead, stage, .. }) = self.cases.get_mut(&writer) else { return };
        let Stage::Sealing(sealing) = stage else { return };
        sealing.hear(cx, replica, response);
        if let Ok(sources) = sealing.verdict(dead) {
            *stage = Stage::Reading(Box::new(Reading::new(cx, sealing.start(dead), sources)));
        }
    }

    pub(crate) fn take_page(&mut self, replica: NodeId, page: Page) {
        let stage = self.cases.get_mut(&page.segment.writer).map(|case| &mut case.stage);
        if let Some(Stage::Reading(reading)) = stage {
            reading.log.take_page(replica, page);
        }
    }

    pub(crate) fn handle_at_source(&mut self, cx: &mut Context, id: MoveId, message: &ToSource) {
        for case in self.cases.values_mut() {
            if let Stage::Reassigning(reassignments) = &mut case.stage {
                reassignments.handle(cx, id, message);
            }
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, budget: Budget) {
        self.cases.values_mut().for_each(|case| case.advance(cx, budget));
    }

    pub(crate) fn problems(&self) -> impl Iterator<Item = String> {
        self.cases.values().filter_map(|case| {
            let (name, problem) = (&case.dead.identity.name, case.problem.as_ref()?);
            Some(format!("the actors of the dead node {name} are stopped: {problem}"))
        })
    }
}

impl Case {
    fn tick(&mut self, cx: &mut Context) {
        let named = cx.view.names(self.dead.identity.id);
        match &mut self.stage {
            Stage::Burying(_) => {}
            Stage::Confirming { .. } if !named => {}
            _ if !named => {
                self.stop(cx);
                self.problem = None;
                self.stage = Stage::Confirming { snapshots: cx.view.snapshots };
                cx.act(Action::ReloadDirectory);
            }
            Stage::Confirming { .. } => self.stage = Stage::Sealing(Sealing::new(cx)),
            Stage::Sealing(sealing) => {
                let problem = sealing.ask(cx, &self.dead);
                self.problem = problem.or(self.problem.take());
            }
            Stage::Reading(reading) => {
                reading.log.tick(cx);
                if reading.waits_for_store() && cx.store.trouble(cx.now.instant).is_some() {
                    self.problem = Some("its recovery waits for the object store".into());
                }
            }
            Stage::Reassigning(reassignments) => self.problem = reassignments.tick(cx),
        }
    }

    fn advance(&mut self, cx: &mut Context, budget: Budget) {
        let node = self.dead.identity.id;
        match &mut self.stage {
            Stage::Reading(reading) => match reading.advance(cx, budget) {
                Ok(None) => {}
                Ok(Some(state)) => {
                    let (name, actors) = (&self.dead.identity.name, state.actor_count());
                    cx.notice(Notice::Info(format!(
                        "recovering {actors} actors of the dead node {name}"
                    )));
                    self.stage = Stage::Reassigning(Box::new(Reassignments::new(
                        &self.dead.identity,
                        state,
                    )));
                    cx.wake_now();
                }
                Err(problem) => {
                    reading.stop(cx);
                    self.problem = Some(problem);
                    self.stage = Stage::Sealing(Sealing::after_a_pause(cx));
                }
            },
            Stage::Reassigning(reassignments) => reassignments.advance(cx, budget),
            Stage::Confirming { snapshots }
                if cx.view.snapshots > *snapshots
                    && !cx.view.names(node)
                    && cx.view.member(node).is_some() =>
            {
                let grave = records::grave(&cx.view, &self.dead.identity.name);
                let buried = records::entry(grave.0.clone(), &node);
                let write =
                    vec![(self.dead.entry().0, None), records::standing(node, None), buried];
                self.stage = Stage::Burying(cx.submit(Txn { expect: vec![grave], write }));
            }
            Stage::Burying(write) => {
                if let Some(Verdict::Lost(_)) = cx.writes.verdict(*write) {
                    self.stage = Stage::Sealing(Sealing::new(cx));
                }
            }
            _ => {}
        }
    }

    fn stop(&mut self, cx: &mut Context) {
        match &mut self.stage {
            Stage::Burying(write) => cx.writes.abandon(*write),
            Stage::Reading(reading) => reading.stop(cx),
            Stage::Reassigning(reassignments) => reassignments.stop(cx),
            _ => {}
        }
    }
}

/// A node watches those just before it on the ring, so it knows when it must stand in for them.
fn is_coordinator(cx: &Context, dead: NodeId) -> bool {
    let is_cut_off = |member: &Member| {
        cx.view.reachable && cx.neighbours.get(&member.id()).is_some_and(|it| !it.reaches_directory)
    };
    let next = |able: fn(&Member) -> bool| {
        cx.view.ring_after(dead).find(|member| able(member) && !is_cut_off(member))
    };
    next(Member::takes_actors)
        .or_else(|| next(Member::is_working))
        .is_some_and(|it| it.id() == cx.me.id)
}
