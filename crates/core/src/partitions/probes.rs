//! The control loop's part in [probes](crate::gateway), which is all that takes the view of the cluster.

use decant_wire::DoorFrame;

use super::{Partitions, Sequel};
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId, SessionId};
use crate::peer::Traffic;
use crate::peer::liveness::{ProbeMessage, ProbeStep};
use crate::peer::partition::{Instruction, Question};

impl Partitions {
    /// A session's spare connection asks about the node with this name.
    pub(super) fn probe(
        &mut self,
        cx: &mut Context,
        (session, spare): (SessionId, ConnectionId),
        name: &str,
    ) {
        let message = |step| Traffic::Probe(ProbeMessage { session, spare, step });
        let holder = cx.view.live_id(name);
        if let Some(holder) = holder {
            cx.send(holder, message(ProbeStep::Write));
        }
        let answer = match (holder, self.informant) {
            (Some(_), _) if cx.view.reachable => DoorFrame::Pong,
            (Some(holder), Some(informant)) => {
                cx.send(informant, message(ProbeStep::IsGone(holder)));
                DoorFrame::Pong
            }
            (None, _) if cx.view.reachable => DoorFrame::Gone,
            (None, _) if cx.view.members().any(|it| it.identity().name == name) => DoorFrame::Gone,
            // Nobody is declared dead, or this node doesn't hear of it. So the client has to go by
            // what it hears.
            _ => DoorFrame::Alive,
        };
        self.answer_spare(session, spare, answer);
    }

    /// While `moves_sockets`, a connection that isn't here may be on its way to another node.
    pub(crate) fn handle_probe(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        probe @ ProbeMessage { session, spare, step }: ProbeMessage,
        moves_sockets: bool,
    ) {
        let message = |step| Traffic::Probe(ProbeMessage { step, ..probe });
        let answer = match step {
            ProbeStep::Write => {
                let if_missing = match cx.counters.sockets_moved {
                    _ if moves_sockets => Sequel::Nothing,
                    // It was a connection of the last node of this name, or has ended.
                    0 => Sequel::SendIfNone(from, message(ProbeStep::Gone)),
                    _ => Sequel::SendIfNone(from, message(ProbeStep::Written)),
                };
                let question = Question::Written(from, probe);
                return match self.sessions.get(&session) {
                    Some(&partition) => self.ask_one(partition.into(), question, if_missing),
                    // A claim may be on its way.
                    None => self.ask(question, if_missing),
                };
            }
            ProbeStep::IsGone(node) => {
                if cx.view.member(node).is_none() || cx.view.is_dead(node) {
                    cx.send(from, message(ProbeStep::Gone));
                }
                return;
            }
            ProbeStep::Written => DoorFrame::Alive,
            ProbeStep::Flowing => DoorFrame::Flowing,
            ProbeStep::Gone => DoorFrame::Gone,
        };
        self.answer_spare(session, spare, answer);
    }

    fn answer_spare(&mut self, session: SessionId, spare: ConnectionId, answer: DoorFrame) {
        self.tell(spare.partition(), Instruction::Probed(session, spare, Box::new(answer)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::driver::Action;
    use crate::peer::PeerMessage;
    use crate::peer::partition::Answer;
    use crate::time::{Instant, Now, WallTime};

    #[test]
    fn a_connection_that_its_node_lacks_is_gone_unless_it_may_have_moved() {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (session, spare) = (SessionId::of("ann", "phone"), ConnectionId(1));
        let mut answer = |sockets_moved, found: [Answer; 2]| {
            cx.counters.sockets_moved = sockets_moved;
            let all = vec![Default::default(), Default::default()];
            let mut partitions = Partitions { all, ..Partitions::default() };
            let probe = ProbeMessage { session, spare, step: ProbeStep::Write };
            partitions.handle_probe(cx, NodeId(2), probe, false);
            found.into_iter().for_each(|it| partitions.questions.take_answer(cx, 1, it));
            cx.poll_action().map(|action| match action {
                Action::Send { message: PeerMessage(Traffic::Probe(it), ..), .. } => it.step,
                other => panic!("{other:?} is no answer"),
            })
        };
        assert!(matches!(answer(0, [Answer::No, Answer::No]), Some(ProbeStep::Gone)));
        assert!(matches!(answer(1, [Answer::No, Answer::No]), Some(ProbeStep::Written)));
        assert!(answer(0, [Answer::No, Answer::Yes]).is_none());
    }
}
