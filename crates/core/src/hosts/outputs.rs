//! Holds the hosts' outputs back until the log has committed the chunks that they wait for.
//!
//! They wait on the control loop, so that a commit lets them leave without a trip to their host's thread.

use std::collections::{BTreeMap, BTreeSet};

use super::Hosts;
use crate::context::Context;
use crate::host::Held;
use crate::ids::Index;
use crate::log::{ChunkNumber, Log};
use crate::mail::{Mail, Outgoing};
use crate::peer::Traffic;
use crate::time::Instant;

/// One host's outputs, by their chunks and then in the order of their coming.
#[derive(Default)]
pub(super) struct Outputs {
    held: BTreeMap<(ChunkNumber, u64), (Instant, Vec<Outgoing>)>,
    added: u64,
}

impl Outputs {
    pub(super) fn add(&mut self, held: Held) {
        self.added += 1;
        self.held.extend(held.into_iter().map(|(chunk, it)| ((chunk, self.added), it)));
    }
}

impl Hosts {
    /// Notes how the log is, and lets the outputs leave whose chunks it has committed.
    pub(crate) fn follow_log(&mut self, cx: &mut Context, log: &Log) {
        self.log = log.status(cx);
        let (mut due, mut last) = (Vec::new(), Index::default());
        for member in &mut self.members {
            let (batch, chunk) = member.uncommitted.follow(log);
            let held = &mut member.outputs.held;
            while let Some(first) = held.first_entry().filter(|it| it.key().0 <= chunk) {
                due.push(first.remove());
                last = last.max(batch);
            }
        }
        tell_witnesses(cx, (log, last), due.iter().flat_map(|(_, outputs)| outputs));
        due.into_iter().for_each(|(since, outputs)| release(cx, since, outputs));
    }
}

/// Tells the nodes that get the `outputs` of a batch, and not the batch, that it is committed.
fn tell_witnesses<'a>(
    cx: &mut Context,
    (log, batch): (&Log, Index),
    outputs: impl Iterator<Item = &'a Outgoing>,
) {
    let receivers = outputs.filter_map(|output| match output {
        Outgoing::ToGateway(node, _) => Some(*node),
        Outgoing::ToActor(actor, _) => cx.routes.get(*actor).map(|route| route.owner),
        Outgoing::Effect { .. } => None,
    });
    for node in BTreeSet::from_iter(receivers.filter(|it| !log.replicas().contains(it))) {
        cx.send(node, Traffic::Committed(cx.me.id, batch));
    }
}

/// Lets outputs leave, except for letters that a stalled log has held for long. Their sender may
/// have moved and finished the stream meanwhile, and a receiver that has forgotten it would run
/// them again. A sender that is still here sends them anew.
///
/// The second link of a detour may hold a letter for three eighths of the timeout, which the log
/// then does without.
fn release(cx: &mut Context, since: Instant, outputs: Vec<Outgoing>) {
    let has_waited = |part| cx.is_past(since + cx.config.session_timeout / part);
    let stale = has_waited(2) || (has_waited(8) && cx.paths.has_detours());
    for outgoing in outputs {
        if !(stale && matches!(outgoing, Outgoing::ToActor(_, Mail::Letter { .. }))) {
            cx.release(outgoing);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::cluster::routes::Route;
    use crate::ids::{ActorId, Generation, NodeId, Range, StreamId};
    use crate::mail::{Content, Letter};
    use crate::time::{Now, WallTime};

    fn leaves_after(stall: Duration, has_a_detour: bool) -> bool {
        let (me, now) = (NodeId(1), Now { instant: Instant(1_000_000), wall: WallTime(0) });
        let cx = &mut Context::new(Config::default(), Identity::for_test(me), 0, now);
        cx.routes.learn(Route { range: Range::ALL, owner: me, generation: Generation(1) });
        if has_a_detour {
            cx.paths.doubt(NodeId(2), now.instant).detour = Some((NodeId(3), now.instant));
        }
        let (from, to) = ("room/1".parse().unwrap(), "room/2".parse().unwrap());
        let letter = Letter {
            from,
            stream: StreamId(1),
            seq: 1,
            acked: 0,
            content: Content::Goodbye,
            originator: Default::default(),
            salvaged_from: None,
            repetition: Default::default(),
            may_not_create: false,
        };
        let mail = Mail::Letter { to, letter, is_probe: false, made_at: Some(cx.clock.time()) };
        cx.facts_mut().now.instant = cx.after(stall);
        release(cx, now.instant, vec![Outgoing::ToActor(ActorId(2), mail)]);
        cx.poll_loopback().is_some()
    }

    #[test]
    fn a_letter_that_waited_until_its_stream_could_be_forgotten_is_dropped() {
        assert!(leaves_after(Duration::from_secs(1), false));
        assert!(!leaves_after(Config::default().session_timeout, false));
    }

    #[test]
    fn a_letter_may_wait_less_if_it_may_have_two_links_before_it() {
        let quarter = Config::default().session_timeout / 4;
        assert!(leaves_after(quarter, false));
        assert!(leaves_after(Duration::from_secs(1), true));
        assert!(!leaves_after(quarter, true));
    }
}
