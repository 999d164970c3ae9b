//! What a door's frames do to the session.

use std::time::{Duration, Instant};

use decant_wire::{Channel, Code, Delivery, DoorFrame, Failure};

use super::{ACK_DELAY, Current, Event, Link, Session, heartbeat::Heartbeat};

impl Session {
    /// A frame arrived. Those of a link that was hung up are ignored, and will come again.
    pub fn handle_frame(&mut self, now: Instant, link: Link, frame: DoorFrame) {
        if self.dialer.is_dialling(link) {
            return self.handle_greeting(now, link, frame);
        }
        let Some(current) = self.current.as_mut().filter(|current| current.link == link) else {
            return;
        };
        current.heartbeat.hear(now);
        if self.contradicts(&frame) {
            return self.hang_up(now, link);
        }
        match frame {
            DoorFrame::Joined { channel, binding } => {
                if self.channels.update(channel, |state| state.bind(binding)) == Some(true) {
                    self.events.push_back(Event::Joined { channel });
                }
            }
            DoorFrame::Ack { channel, ack } => self.acknowledge(channel, ack),
            DoorFrame::Deliver { channel, seq, ack, delivery } => {
                self.deliver(now, link, channel, seq, delivery);
                self.acknowledge(channel, ack);
            }
            DoorFrame::Skip { channel, seq } => {
                self.channels.update(channel, |state| state.received = state.received.max(seq));
            }
            DoorFrame::Closed { channel, ack, why } => {
                self.acknowledge(channel, ack);
                let known = self.channels.remove(channel).map(|state| state.ack);
                self.events.extend(known.map(|ack| Event::Closed { channel, ack, why }));
            }
            DoorFrame::Moved { node } => self.events.push_back(Event::Moved { node }),
            DoorFrame::Handover { doors, .. } if doors.is_empty() => {}
            DoorFrame::Handover { doors, pass } => {
                self.pass = pass;
                self.dialer.offer(doors);
                if self.dialer.deadline().is_none() {
                    self.dialer.start(now);
                    self.dial(now);
                }
            }
            DoorFrame::Pong if !self.channels.is_expecting() => self.silences = 0,
            DoorFrame::Pong => {}
            DoorFrame::Gone | DoorFrame::Alive | DoorFrame::Behind { .. } => {}
            DoorFrame::Resumed { .. } | DoorFrame::Window { .. } => {}
            DoorFrame::Expiring { seconds } => {
                let within = Duration::from_secs(seconds.into());
                self.events.push_back(Event::Expiring { within });
            }
            DoorFrame::Renewed => self.events.push_back(Event::Renewed),
            DoorFrame::RenewFailed { why } => self.events.push_back(Event::RenewFailed(why)),
            DoorFrame::Error { why } if is_final(&why) => self.fail(why),
            DoorFrame::Error { .. } | DoorFrame::Welcome { .. } => self.hang_up(now, link),
        }
    }

    fn handle_greeting(&mut self, now: Instant, link: Link, frame: DoorFrame) {
        match frame {
            DoorFrame::Welcome { node, doors, window } => {
                let cause = self.cause();
                self.dialer.succeed(link);
                self.dialer.offer(doors);
                self.hang_up_all();
                self.was_connected = true;
                self.current =
                    Some(Current { link, opened_at: now, heartbeat: Heartbeat::new(now) });
                self.send_token();
                self.channels.open_all(window, |frame| self.frames.push_back((link, frame)));
                self.events.push_back(Event::Connected { link, node, cause });
            }
            // A refused handover leaves the old connection, which still works.
            DoorFrame::Error { why } if self.current.is_none() && is_final(&why) => self.fail(why),
            _ => self.hang_up(now, link),
        }
    }

    /// Whether the frame skips a delivery, or acknowledges what was never sent.
    fn contradicts(&self, frame: &DoorFrame) -> bool {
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
            self.silences = 0;
            self.events.push_back(Event::Acked { channel, ack });
        }
    }

    fn deliver(
        &mut self,
        now: Instant,
        link: Link,
        channel: Channel,
        seq: u64,
        delivery: Delivery,
    ) {
        self.channels.update(channel, |state| {
            if seq <= state.received {
                return;
            }
            state.receive(&delivery);
            self.silences = 0;
            self.events.push_back(Event::Delivered { channel, seq, delivery });
            if state.is_ack_urgent() {
                self.frames.push_back((link, state.ack_frame()));
            } else {
                self.ack_at.get_or_insert(now + ACK_DELAY);
            }
        });
    }

    fn fail(&mut self, why: Failure) {
        self.hang_up_all();
        self.failed = true;
        self.events.push_back(Event::Failed(why));
    }

    fn hang_up_all(&mut self) {
        self.frames.clear();
        let links = self.current.take().map(|old| old.link).into_iter().chain(self.dialer.stop());
        self.events.extend(links.map(|link| Event::Hangup { link }));
    }
}

/// Whether a new connection would send the same, and be refused again.
fn is_final(why: &Failure) -> bool {
    matches!(why.code, Code::Denied | Code::Malformed | Code::TooLarge)
}
