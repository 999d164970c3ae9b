//! Sends actors that wait for another build of the game, each with its group, to a node that runs it.
//!
//! A higher version of the game most likely reads more, so its nodes get such an actor whether or not they can run it. But a release
//! may also take a field out again. So every other build gets a *trial*, which is a move that it refuses if the actor would wait there too.

use std::collections::BTreeSet;

use super::{Choice, takes_from};
use crate::api::config::Identity;
use crate::api::errors::Halt;
use crate::cluster::shares::{self, Shares};
use crate::context::Context;
use crate::host::Stopped;
use crate::hosts::Hosts;
use crate::ids::{ActorId, BuildId, Range};
use crate::peer::handoff::{Objection, Purpose};
use crate::placer;

/// The trials of the actors that wait here.
#[derive(Default)]
pub(super) struct Trials {
    under_way: Vec<(ActorId, BuildId)>,
    refused: BTreeSet<(ActorId, BuildId)>,
}

impl Trials {
    /// Hears how a move has ended, and returns whether it was a trial that its build has refused.
    pub(super) fn is_refusal(&mut self, range: Range, result: &Result<(), Objection>) -> bool {
        let trial = self.under_way.extract_if(.., |it| range.contains(it.0)).last();
        let refused = trial.filter(|_| matches!(result, Err(Objection::Unfit(_))));
        self.refused.extend(refused);
        refused.is_some()
    }

    fn is_due(
        &self,
        me: &Identity,
        node: &Identity,
        (actor, stopped): (ActorId, &Stopped),
    ) -> bool {
        let kind = stopped.address.as_ref().map(|it| it.kind());
        matches!(stopped.why, Halt::WaitsForRelease(_))
            && !node.is_alike(me)
            && kind.is_some_and(|kind| node.kinds.get(kind) >= me.kinds.get(kind))
            && !self.refused.contains(&(actor, node.build))
    }
}

pub(super) fn next(cx: &mut Context, hosts: &Hosts, trials: &mut Trials) -> Option<Choice> {
    trials.refused.retain(|(actor, _)| hosts.is_stopped(*actor));
    hosts.stopped().next()?;
    let others = other_builds(cx);
    others.first()?;
    let me = cx.me.clone();
    let (actor, stopped, shard) = hosts.stopped().find_map(|(actor, stopped)| {
        others
            .iter()
            .find(|it| can_run(&me, it, stopped) || trials.is_due(&me, it, (actor, stopped)))?;
        let shard = hosts.shard(actor).filter(|it| it.is_idle())?;
        (!hosts.is_being_treated(actor)).then(|| (actor, stopped, shard.record()))
    })?;
    let needs_trial = !others.iter().any(|it| can_run(&me, it, stopped));
    // A dead node leaves thousands of them side by side. They go together, with the actors between
    // them, to a node that may be given any actor. That ends at twice its share, or a rollback would pile
    // all actors on the last nodes of the newer release. The nodes that a roll has drained will return, so they still count.
    let (takes_any, shares) = (takes_from(&cx.me), Shares::of(&cx.view));
    let active = cx.view.active().count() as f64 / cx.view.totals.living as f64;
    let take_all = cx.view.active().map(|it| it.identity()).filter(|node| {
        let has_room = shares.due(node) + shares.surplus(node) < 2.0 * active * shares.due(node);
        can_run(&me, node, stopped) && takes_any(node) && has_room
    });
    let take_all = BTreeSet::from_iter(take_all.map(|it| it.id));
    let takes_all = |node: &Identity| take_all.contains(&node.id);
    let go_together = matches!(stopped.why, Halt::WaitsForReader(_)) && !take_all.is_empty();
    let unit = shares::move_unit(&cx.view);
    let alike = hosts.stopped().filter(|(id, it)| *id > actor && it.why == stopped.why);
    let last = alike
        .map(|(last, _)| Range { first: actor, last })
        .take_while(|it| go_together && shard.range.contains(it.last) && it.share() <= unit)
        .last()
        .map_or(actor, |it| it.last);
    let range = Range { last: shard.range.group_of(last).last, ..shard.range.group_of(actor) };
    if shard.range != range {
        return Some(Choice::split(shard, shard.range.around(range)));
    }
    if needs_trial {
        let is_due = |node: &Identity| trials.is_due(&me, node, (actor, stopped));
        let target = placer::pick_by_share(cx, &[], is_due)?;
        trials.under_way.push((actor, cx.view.member(target)?.identity().build));
        return Some(Choice::Trial { range, target });
    }
    let fits =
        |node: &Identity| if go_together { takes_all(node) } else { can_run(&me, node, stopped) };
    let target = placer::pick_by_share(cx, &[], fits)?;
    Some(Choice::Move { range, target, purpose: Purpose::Required })
}

/// One active node of each build but this node's.
fn other_builds(cx: &Context) -> Vec<&Identity> {
    let mut others: Vec<&Identity> = Vec::new();
    for node in cx.view.active().map(|it| it.identity()) {
        if !node.is_alike(&cx.me) && !others.iter().any(|it| it.is_alike(node)) {
            others.push(node);
        }
    }
    others
}

fn can_run(me: &Identity, node: &Identity, stopped: &Stopped) -> bool {
    match (&stopped.why, &stopped.address) {
        (Halt::WaitsForRelease(_), _) => node.game_version > me.game_version,
        (Halt::WaitsForReader(version), Some(address)) => {
            node.kinds.get(address.kind()) >= Some(version)
        }
        _ => false,
    }
}
