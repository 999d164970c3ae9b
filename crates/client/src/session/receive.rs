//! What a door's frames do to the session.

use std::time::{Duration, Instant};

use decant_wire::{Channel, Code, Delivery, DoorFrame, Failure};

use super::{ACK_DELAY, Event, Link, Session, channel::ChannelState};

/// A node that wants a handover asks again well within this time.
const HANDOVER_TIME: Duration = Duration::from_secs(60);

impl Session {
    /// A frame arrived. Those of a link that was hung up are ignored, and will come again.
    pub fn handle_frame(&mut self, now: Instant, link: Link, frame: DoorFrame) {
        let Some(frame) = self.assemble(now, link, frame) else { return self.hang_up(now, link) };
        if let DoorFrame::Clock { millis } = frame {
            self.clock = Some((link, millis, now));
            return;
        }
        if self.dialer.is_dialling(link) {
            return self.handle_greeting(now, link, frame);
        }
        if self.overlap.is_some_and(|(old, _)| old == link) {
            return self.handle_overlapping(now, frame);
        }
        if self.link() == Some(link) {
            if matches!(frame, DoorFrame::Heartbeat) && !self.heartbeat.hear_heartbeat() {
                return;
            }
            let is_old = |asked_at: &mut Instant| now >= *asked_at + HANDOVER_TIME;
            if self.current.as_mut().is_some_and(|it| it.asked_at.take_if(is_old).is_some()) {
                self.drop_dial();
            }
            self.end_silence();
            self.heartbeat.hear(now);
            self.sign_of_life.hear(now, &frame);
            self.forget_silences(now);
            // This needs no timer, since a connection that works answers pings.
            if self.tokens.take_retry(now) {
                self.send_token();
            }
            self.handle_at_current(now, link, frame);
            self.end_overlap_if_needless();
        }
    }

    /// A resume brings small frames first, and then the large one that the last connection was given
    /// up for. So only a connection that speaks after it would have been given up shows progress.
    fn forget_silences(&mut self, now: Instant) {
        let trial = self.timing.patience * (3 << self.silences);
        if self.current.as_ref().is_some_and(|it| now >= it.opened_at + trial) {
            self.silences = 0;
        }
    }

    fn handle_at_current(&mut self, now: Instant, link: Link, frame: DoorFrame) {
        if self.contradicts(&frame) {
            return self.hang_up(now, link);
        }
        match frame {
            DoorFrame::Joined { channel, binding } => {
                self.tokens.end_fetch();
                if self.channels.update(channel, |state| state.bind(binding)) == Some(true) {
                    self.events.push_back(Event::Joined { channel });
                }
            }
            DoorFrame::Again { channel } => {
                if let Some(join) = self.channels.get(channel).and_then(ChannelState::join_again) {
                    self.frames.push_back((link, join));
                    self.send_watch(link, channel);
                }
            }
            DoorFrame::View { .. } | DoorFrame::Stale { .. } => self.handle_view(link, frame),
            DoorFrame::Joining { channel, waited } => {
                self.channels.update(channel, |state| state.note_wait_of_join(waited));
            }
            DoorFrame::Resumed { channel } => {
                self.tokens.end_fetch();
                self.channels.update(channel, ChannelState::end_overlap);
            }
            DoorFrame::Credit { channel, upto } => {
                self.channels.update(channel, |state| state.credit(upto));
            }
            DoorFrame::Ack { .. } | DoorFrame::Deliver { .. } | DoorFrame::Skip { .. } => {
                self.advance(now, frame, u64::MAX);
            }
            DoorFrame::Closed { channel, ack, why } => {
                self.acknowledge(channel, ack);
                let known = self.channels.remove(channel).map(|state| state.ack);
                self.events.extend(known.map(|ack| Event::Closed { channel, ack, why }));
            }
            DoorFrame::Moved { node } => {
                self.current.iter_mut().for_each(|current| current.node.clone_from(&node));
                self.heartbeat.hear_moved();
                self.events.push_back(Event::Moved { node });
            }
            DoorFrame::Handover { doors, .. } if doors.is_empty() => {}
            DoorFrame::Handover { doors, pass } => {
                self.current.iter_mut().for_each(|current| current.asked_at = Some(now));
                self.tokens.note_pass(pass);
                self.dialer.hand_over_to(doors);
                self.dialer.start(now);
                self.dial(now);
            }
            DoorFrame::Pong => self.heartbeat.hear_pong(),
            DoorFrame::Behind { seconds } => {
                self.heartbeat.hear_behind(now + Duration::from_secs(seconds.into()));
            }
            DoorFrame::Piece { .. } | DoorFrame::Clock { .. } | DoorFrame::Heartbeat => {}
            // A late answer, from when this connection was the spare.
            DoorFrame::Gone | DoorFrame::Alive | DoorFrame::Flowing => {}
            DoorFrame::Expiring { seconds } => {
                self.current.iter_mut().for_each(|it| it.had_expired_token = seconds == 0);
                self.report_expiring(seconds);
            }
            DoorFrame::Renewed => {
                self.current.iter_mut().for_each(|it| it.had_expired_token = false);
                self.tokens.note_renewed();
                self.events.push_back(Event::Renewed);
            }
            DoorFrame::RenewFailed { why } => {
                self.tokens.note_refused_renewal(now, is_final(&why));
                self.events.push_back(Event::RenewFailed(why));
            }
            DoorFrame::Error { why } if is_final(&why) => {
                let may_be_on_trial = self.current.as_ref().is_some_and(|it| it.had_expired_token);
                if may_be_on_trial && self.awaits_fetch(now, &why) {
                    self.hang_up(now, link);
                } else {
                    self.fail(why);
                }
            }
            DoorFrame::Error { .. } | DoorFrame::Welcome { .. } | DoorFrame::Busy { .. } => {
                self.hang_up(now, link)
            }
        }
    }

    /// Takes a delivery, a skip or an acknowledgement, the last only up to the message `most`.
    pub(super) fn advance(&mut self, now: Instant, frame: DoorFrame, most: u64) {
        match frame {
            DoorFrame::Ack { channel, ack } => self.acknowledge(channel, ack.min(most)),
            DoorFrame::Deliver { channel, seq, ack, delivery } => {
                self.deliver(now, channel, seq, delivery);
                self.acknowledge(channel, ack.min(most));
            }
            DoorFrame::Skip { channel, seq } => {
                self.channels.update(channel, |state| state.received = state.received.max(seq));
            }
            _ => {}
        }
    }

    pub(super) fn report_expiring(&mut self, seconds: u32) {
        self.events.push_back(Event::Expiring { within: Duration::from_secs(seconds.into()) });
    }

    /// Whether the frame skips a delivery, or acknowledges what was never sent.
    pub(super) fn contradicts(&self, frame: &DoorFrame) -> bool {
        let (channel, seq, ack) = match *frame {
            DoorFrame::Deliver { channel, seq, ack, .. } => (channel, seq, ack),
            DoorFrame::Ack { channel, ack } | DoorFrame::Closed { channel, ack, .. } => {
                (channel, 0, ack)
            }
            _ => return false,
        };
        let state = self.channels.get(channel);
        state.is_some_and(|state| seq > state.received + 1 || ack > state.last_seq())
    }

    fn acknowledge(&mut self, channel: Channel, ack: u64) {
        if self.channels.update(channel, |state| state.acknowledge(ack)) == Some(true) {
            self.events.push_back(Event::Acked { channel, ack });
        }
    }

    fn deliver(&mut self, now: Instant, channel: Channel, seq: u64, delivery: Delivery) {
        let Some(link) = self.link() else { return };
        self.channels.update(channel, |state| {
            if seq <= state.received {
                return;
            }
            let again = state.receive(&delivery);
            self.events.push_back(Event::Delivered { channel, seq, delivery, again });
            if state.is_ack_urgent() {
                self.frames.push_back((link, state.ack_frame()));
            } else {
                self.ack_at.get_or_insert(now + ACK_DELAY);
            }
        });
    }

    pub(super) fn fail(&mut self, why: Failure) {
        self.end_overlap();
        self.events.extend(self.current.take().map(|old| Event::Hangup { link: old.link }));
        self.drop_dial();
        self.frames.clear();
        self.failed = true;
        self.events.push_back(Event::Failed(why));
    }
}

/// Whether a new connection would send the same, and be refused again.
pub(super) fn is_final(why: &Failure) -> bool {
    matches!(why.code, Code::Denied | Code::Malformed | Code::TooLarge)
}
