//! Sends actors that wait for another build of the game to a node that runs it.

use super::{Choice, takes_from};
use crate::api::config::Identity;
use crate::api::errors::Halt;
use crate::cluster::shares;
use crate::context::Context;
use crate::host::{Host, Stopped};
use crate::ids::Range;
use crate::peer::handoff::Purpose;
use crate::placer;

pub(super) fn next(cx: &mut Context, host: &Host) -> Option<Choice> {
    host.stopped().next()?;
    let others = other_builds(cx);
    others.first()?;
    let me = cx.me.clone();
    let (actor, stopped, shard) = host.stopped().find_map(|(actor, stopped)| {
        others.iter().find(|it| can_run(&me, it, stopped))?;
        let shard = host.shard(actor).filter(|it| it.is_idle())?;
        (!host.is_being_treated(actor)).then(|| (actor, stopped, shard.record()))
    })?;
    // A dead node leaves thousands of them side by side. They go together, with the actors between
    // them, if there is a node that may be given any actor. Not so in a rollback, where that would pile
    // all actors on the last nodes of the newer release.
    let takes_any = takes_from(&cx.me);
    let takes_all = |node: &Identity| can_run(&me, node, stopped) && takes_any(node);
    let go_together = matches!(stopped.why, Halt::WaitsForReader(_))
        && cx.view.active().any(|it| takes_all(it.identity()));
    let unit = shares::move_unit(&cx.view);
    let alike = host.stopped().filter(|(id, it)| *id > actor && it.why == stopped.why);
    let range = alike
        .map(|(last, _)| Range { first: actor, last })
        .take_while(|it| go_together && shard.range.contains(it.last) && it.share() <= unit)
        .last()
        .unwrap_or(Range::only(actor));
    if shard.range != range {
        return Some(Choice::split(shard, shard.range.around(range)));
    }
    let fits =
        |node: &Identity| if go_together { takes_all(node) } else { can_run(&me, node, stopped) };
    let target = placer::pick_by_share(cx, std::iter::empty(), fits)?;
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
