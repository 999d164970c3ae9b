//! Stops the copy of a join that is so late that its actor may have admitted another, and forgotten that.
//!
//! A copy is late if it was long on its way, or if its client has repeated it long after the first. A client
//! says the second itself. Of the first, the gateway knows only that a join was sent after the frame that it
//! answers: the welcome, or a request to send it again. So it drops a join, and asks for it, unless such a
//! frame is recent. A client that has gone on over another connection doesn't answer, and any other loses
//! one round trip.

use std::time::Duration;

use decant_wire::{Channel, Code, DoorFrame, Failure};

use super::Connection;
use super::admission::in_doubt;
use super::channel::{ChannelState, Stage};
use crate::api::tuning::gateway::{JOIN_DELAYS_PER_TIMEOUT, JOIN_REPORTS_PER_TIMEOUT};
use crate::context::Context;
use crate::time::Instant;

impl Connection {
    /// The answer to a join that must not go on. A plain client sends no second copy.
    pub(super) fn stop_late_join(
        &mut self,
        cx: &Context,
        channel: Channel,
        repeat: Option<u64>,
    ) -> Option<DoorFrame> {
        if self.plain {
            return None;
        }
        if repeat.is_some_and(|age| Duration::from_millis(age) > cx.longest_session_timeout()) {
            let why = Failure::new(Code::Expired, "the join was repeated too late, so join again");
            return Some(DoorFrame::Closed { channel, ack: 0, why: in_doubt(&why) });
        }
        if let Some((_, asked_at)) = self.awaited_join.take_if(|(it, _)| *it == channel) {
            self.joins_sent_after = Some(asked_at);
        }
        let longest = cx.config.session_timeout / JOIN_DELAYS_PER_TIMEOUT;
        let is_recent = |time: Instant| !cx.is_past(time + longest);
        if self.joins_sent_after.is_some_and(is_recent) {
            return None;
        }
        // Joins come back in the order of the requests, so the first vouches for those behind it.
        if !self.awaited_join.is_some_and(|(_, asked_at)| is_recent(asked_at)) {
            self.awaited_join = Some((channel, cx.now.instant));
        }
        Some(DoorFrame::Again { channel })
    }
}

impl ChannelState {
    /// Whether to tell its client now that its join still waits. The wait for an actor would otherwise count
    /// as the age of a repeat, and a change of connection would then close the channel.
    pub(super) fn is_due_word_of_its_join(&mut self, cx: &Context) -> bool {
        let Stage::Joining(join) = &mut self.stage else { return false };
        let gap = cx.config.session_timeout / JOIN_REPORTS_PER_TIMEOUT;
        let is_due = join.told_at.is_none_or(|time| cx.is_past(time + gap));
        if is_due {
            join.told_at = Some(cx.now.instant);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::ClientFrame;

    use super::*;
    use crate::api::client::{ClientAction, ClientEvent, Grant};
    use crate::api::config::{Config, Identity};
    use crate::driver::Action;
    use crate::gateway::Gateway;
    use crate::ids::{ConnectionId, NodeId};
    use crate::time::{Now, WallTime};

    const ID: ConnectionId = ConnectionId(1);

    /// A gateway with one connection, which was welcomed at second 0.
    struct Door(Gateway, Context);

    fn at(second: u64) -> Now {
        Now { instant: Instant(0) + Duration::from_secs(second), wall: WallTime(0) }
    }

    impl Door {
        fn new(session: Option<&str>) -> Self {
            let mut cx = Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, at(0));
            let (mut gateway, grant) = (Gateway::default(), Grant::unrestricted("ann".into()));
            let connection = Connection::new(&mut cx, grant, session.map(Into::into), 1);
            gateway.insert(&mut cx, ID, connection);
            Self(gateway, cx)
        }

        fn sent(&mut self) -> Vec<DoorFrame> {
            let frames = std::iter::from_fn(|| self.1.poll_action()).filter_map(|it| match it {
                Action::Client(_, ClientAction::Send(frame)) => Some(frame),
                _ => None,
            });
            frames.collect()
        }

        /// What becomes of a join that comes at this second.
        fn join(&mut self, second: u64, channel: u32, repeat: Option<u64>) -> &'static str {
            self.1.begin_pass(at(second));
            let (channel, actor) = (Channel(channel), "room/1".parse().unwrap());
            let join = ClientFrame::Join { channel, actor, subscribe: false, repeat };
            self.0.handle(&mut self.1, ID, ClientEvent::Frame(join));
            match (self.0.connections[&ID].channels.contains_key(&channel), self.sent().pop()) {
                (true, _) => "taken",
                (false, Some(DoorFrame::Again { .. })) => "again",
                (false, Some(DoorFrame::Closed { why, .. })) if why.code == Code::Expired => {
                    "expired"
                }
                (false, other) => panic!("the join got {other:?}"),
            }
        }
    }

    #[test]
    fn a_join_is_taken_only_behind_the_answer_to_a_recent_frame() {
        let mut door = Door::new(Some("phone"));
        assert_eq!(door.join(29, 1, None), "taken");
        assert_eq!([2, 3].map(|it| door.join(140, it, None)), ["again"; 2]);
        assert_eq!([2, 3, 4].map(|it| door.join(141, it, None)), ["taken"; 3]);
        assert_eq!(door.join(200, 5, None), "again");
        assert_eq!(door.join(340, 5, None), "again", "the second copy was held too");
        assert_eq!(door.join(341, 5, None), "taken");
        assert_eq!(Door::new(None).join(140, 1, None), "taken");
    }

    #[test]
    fn a_socket_that_has_moved_vouches_for_no_join() {
        let mut door = Door::new(Some("phone"));
        let exported = door.0.export(&door.1, ID).unwrap();
        door.0.import(&mut door.1, ID, &exported);
        assert_eq!([1, 1].map(|it| door.join(1, it, None)), ["again", "taken"]);
    }

    #[test]
    fn a_repeat_that_is_older_than_a_session_lasts_is_closed_as_expired() {
        let mut door = Door::new(Some("phone"));
        assert_eq!(door.join(1, 1, Some(120_000)), "taken");
        assert_eq!(door.join(1, 2, Some(120_001)), "expired");
        assert_eq!(door.join(1, 3, Some(u64::MAX)), "expired");
    }

    #[test]
    fn a_resuming_client_is_told_now_and_then_that_its_join_waits() {
        for (session, expected) in [(Some("phone"), vec![15, 30, 45]), (None, vec![])] {
            let mut door = Door::new(session);
            door.join(0, 1, None);
            let told = (1..50).filter(|second| {
                door.1.begin_pass(at(*second));
                door.0.tick(&mut door.1);
                door.sent().contains(&DoorFrame::Joining { channel: Channel(1) })
            });
            assert_eq!(Vec::from_iter(told), expected);
        }
    }
}
