//! Going on over a new connection, while the old one may still be there.
//!
//! Beside a silent connection the new one is a *spare* at first. It only asks the cluster about the
//! silent one's node, and is dropped if that speaks. After a handover the two *overlap*: both carry
//! messages and are read, until the actors deliver to the new one.

use std::time::{Duration, Instant};

use decant_wire::{ClientFrame, Code, DoorFrame, Failure};

use super::{Cause, Current, Event, Link, Session, receive::is_final};

/// A connection that has been silent this long is replaced, unless bytes flow to it. Its node would
/// have been declared dead by then if it answered none of its peers.
const LONGEST_SILENCE: Duration = Duration::from_secs(45);
const SHORTEST_PROBE_GAP: Duration = Duration::from_millis(500);
/// The most times that `patience` doubles.
const MAX_SILENCES: u8 = 5;

/// A new connection, and what its welcome said.
pub(super) struct Welcomed {
    link: Link,
    node: String,
    doors: Vec<String>,
    window: u32,
}

pub(super) struct Spare {
    welcomed: Welcomed,
    /// When it was welcomed, or last heard that bytes flow.
    since: Instant,
    /// How long the silent connection has to speak, once its node has written to it.
    time_to_speak: Duration,
    probe_at: Option<Instant>,
    switch_at: Instant,
}

impl Spare {
    pub(super) fn deadline(&self) -> Instant {
        self.probe_at.map_or(self.switch_at, |at| at.min(self.switch_at))
    }
}

impl Session {
    /// A frame arrived on the connection that is being dialled.
    pub(super) fn handle_greeting(&mut self, now: Instant, link: Link, frame: DoorFrame) {
        if let Some((welcomed, token)) = self.catching_up.take().filter(|it| it.0.link == link) {
            return self.handle_catching_up(now, welcomed, token, frame);
        }
        match frame {
            frame if self.spare.is_some() => self.handle_at_spare(now, link, frame),
            DoorFrame::Welcome { node, doors, window } => {
                self.handle_welcome(now, Welcomed { link, node, doors, window });
            }
            DoorFrame::Error { why } if is_final(&why) => self.handle_refusal(now, link, why),
            DoorFrame::Error { why } if why.code == Code::Unavailable => {
                self.tokens.note_unavailable();
                self.hang_up(now, link);
            }
            DoorFrame::Busy { millis } => {
                self.dialer.avoid_door(now, Duration::from_millis(millis.into()));
                self.hang_up(now, link);
            }
            _ => self.hang_up(now, link),
        }
    }

    fn handle_catching_up(
        &mut self,
        now: Instant,
        mut welcomed: Welcomed,
        token: u64,
        frame: DoorFrame,
    ) {
        match frame {
            DoorFrame::Renewed => {
                self.events.extend(self.tokens.note_caught_up(token).then_some(Event::Renewed));
                return self.handle_welcome(now, welcomed);
            }
            // A lost connection may have accepted it in time, so it goes on trial.
            DoorFrame::RenewFailed { why }
                if why.code == Code::Expired && token == self.tokens.in_force() =>
            {
                self.tokens.note_caught_up(token);
                return self.handle_welcome(now, welcomed);
            }
            DoorFrame::RenewFailed { why } if why.code == Code::Expired => {
                return self.handle_refusal(
                    now,
                    welcomed.link,
                    Failure { code: Code::Denied, ..why },
                );
            }
            DoorFrame::RenewFailed { why } if is_final(&why) && token == self.tokens.of_dial => {
                return self.handle_refusal(now, welcomed.link, why);
            }
            DoorFrame::Moved { node } => welcomed.node = node,
            DoorFrame::Expiring { seconds } if token == self.tokens.of_dial => {
                self.report_expiring(seconds)
            }
            DoorFrame::Expiring { .. } | DoorFrame::Behind { .. } => {}
            _ => return self.hang_up(now, welcomed.link),
        }
        self.catching_up = Some((welcomed, token));
    }

    fn handle_refusal(&mut self, now: Instant, link: Link, why: Failure) {
        if self.tokens.give_up(self.tokens.of_dial) {
            self.events.push_back(Event::RenewFailed(why.clone()));
        }
        let has_another = self.token_number() != self.tokens.of_dial;
        // While the old connection may work, a refusal ends only the new one.
        if has_another || self.awaits_fetch(now, &why) || !self.is_lost(now) {
            self.hang_up(now, link);
        } else {
            self.fail(why);
        }
    }

    /// Whether the application may yet bring a token in place of a refused one. It is asked for one, since no
    /// reminder comes when a provider withdraws a key.
    pub(super) fn awaits_fetch(&mut self, now: Instant, why: &Failure) -> bool {
        let may_renew = self.renews && self.was_connected && why.code == Code::Denied;
        if may_renew && self.tokens.begin_fetch(now) {
            self.report_expiring(0);
        }
        self.tokens.is_fetching(now)
    }

    /// Whether there is no connection, or no more hope for it.
    pub(super) fn is_lost(&self, now: Instant) -> bool {
        let is_long = |since| now >= since + LONGEST_SILENCE;
        self.current.is_none() || self.heartbeat.silent_since().is_some_and(is_long)
    }

    /// No message may run with older claims than one before it. So a connection that lacks the token in force
    /// is used only once it has accepted that. So is one whose hello had a new token, which only a renewal holds against
    /// the one before. Returns it if it lacks nothing.
    fn catch_up(&mut self, now: Instant, welcomed: Welcomed) -> Option<Welcomed> {
        let Some(token) = self.tokens.lacking_at_dial() else { return Some(welcomed) };
        let recall = self.tokens.predecessor_at_dial().map(|it| it.text.clone());
        self.frames.extend(recall.map(|token| (welcomed.link, ClientFrame::Recall { token })));
        self.frames.push_back((welcomed.link, ClientFrame::Renew { token: token.text.clone() }));
        self.catching_up = Some((welcomed, token.number));
        self.dialer.expect_answer(now);
        None
    }

    fn handle_welcome(&mut self, now: Instant, welcomed: Welcomed) {
        let Some(welcomed) = self.catch_up(now, welcomed) else { return };
        let took = self.dialer.note_welcome(now);
        let (Some(current), Some(silent_since)) = (&self.current, self.heartbeat.silent_since())
        else {
            return self.switch(now, welcomed, self.cause());
        };
        if current.asked_at.is_some() {
            return self.switch(now, welcomed, Cause::Handover);
        }
        self.spare = Some(Spare {
            welcomed,
            since: now,
            // The silent connection gets three times the patience in all. A path that held the dial up may hold it up too.
            time_to_speak: self.patience(now) * 3 - self.wait_before_dial(now) + took * 2,
            probe_at: Some(now),
            switch_at: (silent_since + LONGEST_SILENCE).max(now + self.timing.patience * 2),
        });
        self.tend_spare(now);
    }

    fn handle_at_spare(&mut self, now: Instant, link: Link, frame: DoorFrame) {
        let Some(spare) = &mut self.spare else { return };
        match frame {
            DoorFrame::Gone => self.switch_to_spare(now),
            DoorFrame::Alive => {
                self.dialer.note_answer();
                (spare.probe_at, spare.switch_at) =
                    (None, spare.switch_at.min(now + spare.time_to_speak));
            }
            DoorFrame::Pong => {
                self.dialer.note_answer();
                spare.probe_at = Some(now + SHORTEST_PROBE_GAP.max((now - spare.since) / 2));
            }
            DoorFrame::Flowing => {
                self.dialer.note_answer();
                (spare.since, spare.switch_at) = (now, now + LONGEST_SILENCE);
                spare.probe_at = Some(now + SHORTEST_PROBE_GAP);
            }
            DoorFrame::Behind { seconds } => {
                self.dialer.expect_answer(now + Duration::from_secs(seconds.into()));
            }
            DoorFrame::Moved { node } => spare.welcomed.node = node,
            DoorFrame::Expiring { seconds } => self.report_expiring(seconds),
            // So a spare never holds up a drain.
            _ => self.hang_up(now, link),
        }
    }

    /// Does what is due for the spare.
    pub(super) fn tend_spare(&mut self, now: Instant) {
        let (Some(spare), Some(current)) = (&mut self.spare, &self.current) else { return };
        if spare.switch_at <= now {
            self.silences = (self.silences + 1).min(MAX_SILENCES);
            self.switch_to_spare(now);
        } else if spare.probe_at.take_if(|at| *at <= now).is_some() {
            let probe = ClientFrame::Probe { node: current.node.clone() };
            self.frames.push_back((spare.welcomed.link, probe));
            self.dialer.expect_answer(now);
        }
    }

    pub(super) fn switch_to_spare(&mut self, now: Instant) {
        let Some(spare) = self.spare.take() else { return };
        if let Some(Current { link, .. }) = self.current.take() {
            self.events
                .extend([Event::Hangup { link }, Event::Disconnected { link, silent: true }]);
        }
        if let Some(welcomed) = self.catch_up(now, spare.welcomed) {
            self.switch(now, welcomed, Cause::Resume);
        }
    }

    fn switch(&mut self, now: Instant, welcomed: Welcomed, cause: Cause) {
        let Welcomed { link, node, doors, window } = welcomed;
        self.dialer.succeed();
        self.dialer.offer(doors);
        self.end_overlap();
        let new = Current {
            link,
            node: node.clone(),
            opened_at: now,
            asked_at: None,
            had_expired_token: false,
        };
        // An actor that can't be reached must not keep the old node from leaving.
        self.overlap = self.current.replace(new).map(|old| (old.link, now + self.timing.dial));
        self.frames.retain(|(to, _)| self.overlap.is_some_and(|(old, _)| *to == old));
        self.was_connected = true;
        self.heartbeat.restart(now);
        self.overlap_room =
            if self.tokens.current_has_newest() { self.channels.free_room() } else { 0 };
        self.channels.window = window as usize;
        self.open_channels(link);
        self.end_overlap_if_needless();
        self.events.push_back(Event::Connected { link, node, cause });
    }

    /// A frame arrived on the connection that a handover has left. Whatever is ignored here comes
    /// again on the new one.
    pub(super) fn handle_overlapping(&mut self, now: Instant, frame: DoorFrame) {
        let (DoorFrame::Deliver { channel, .. }
        | DoorFrame::Ack { channel, .. }
        | DoorFrame::Skip { channel, .. }) = frame
        else {
            return;
        };
        let Some(state) = self.channels.get(channel).filter(|it| it.overlaps) else { return };
        // The new door would take a message that it has never seen for a gap.
        let most = state.last_sent();
        if self.contradicts(&frame) {
            self.end_overlap();
        } else {
            self.advance(now, frame, most);
        }
    }

    /// Queues a message for the old connection too, if its actor may still deliver there.
    pub(super) fn repeat_on_overlapping(&mut self, frame: &ClientFrame) {
        if let Some((old, _)) = self.overlap
            && let &ClientFrame::Send { channel, seq: Some(seq), ask, ref message, .. } = frame
            && message.cost() <= self.overlap_room
            && self.channels.update(channel, |state| state.repeats(seq)) == Some(true)
        {
            self.overlap_room -= message.cost();
            // It acknowledges nothing, or the actor might forget what the new door has yet to get.
            let (seq, message) = (Some(seq), message.clone());
            self.frames
                .push_back((old, ClientFrame::Send { channel, seq, received: 0, ask, message }));
        }
    }

    pub(super) fn end_overlap_if_needless(&mut self) {
        if !self.channels.has_overlap() {
            self.end_overlap();
        }
    }

    pub(super) fn end_overlap(&mut self) {
        if let Some((link, _)) = self.overlap.take() {
            self.frames.retain(|(to, _)| *to != link);
            self.events.push_back(Event::Hangup { link });
        }
    }

    /// Stops dialling, and drops the spare if there is one.
    pub(super) fn drop_dial(&mut self) {
        self.spare = None;
        if let Some(link) = self.dialer.stop() {
            self.frames.retain(|(to, _)| *to != link);
            self.events.push_back(Event::Hangup { link });
        }
    }
}
