//! What has been read from the links, and is yet to be handled.
//!
//! A sender lets other messages overtake mail, but only in its own queue. A node that is behind has its
//! queues in its sockets, where a commit or an answer in a move would wait behind seconds of mail. So
//! such a node reads on, and puts off the mail for which a pass has no time. Only mail that has left here
//! earns its link new [credit](decant_core::api::link_credit).

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use mio::Token;

use super::PeerEvent;

struct Entry<M> {
    /// It is boxed, or a flood of small ones would take their memory twice, as they go from one queue to the other.
    event: Box<PeerEvent<M>>,
    /// The memory that it takes, roughly.
    bytes: usize,
    /// The connection whose credit has paid for that.
    payer: Option<Token>,
}

pub(super) struct Intake<M> {
    fresh: VecDeque<Entry<M>>,
    /// Each with the time from which it may wait no longer.
    put_off: VecDeque<(Entry<M>, Instant)>,
    bytes: usize,
    pub(super) pool_bytes: usize,
    /// The cost of the mail that has left, and that its connections are yet to grant again.
    pub(super) handled: Vec<(Token, usize)>,
    patience: Duration,
    pass_began: Instant,
}

impl<M> Intake<M> {
    pub(super) fn new(pool_bytes: usize, patience: Duration, now: Instant) -> Self {
        Self {
            fresh: VecDeque::new(),
            put_off: VecDeque::new(),
            bytes: 0,
            pool_bytes,
            handled: Vec::new(),
            patience,
            pass_began: now,
        }
    }

    /// Returns when the pass before began.
    pub(super) fn begin_pass(&mut self, now: Instant) -> Instant {
        std::mem::replace(&mut self.pass_began, now)
    }

    pub(super) fn push(&mut self, event: PeerEvent<M>, bytes: usize) {
        self.push_paid(event, bytes, None);
    }

    pub(super) fn push_paid(&mut self, event: PeerEvent<M>, bytes: usize, payer: Option<Token>) {
        self.fresh.push_back(Entry { event: Box::new(event), bytes, payer });
        self.bytes += bytes;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.fresh.is_empty() && self.put_off.is_empty()
    }

    /// How long the oldest mail that is put off has waited.
    pub(super) fn longest_wait(&self) -> Option<Duration> {
        self.put_off.front().map(|(.., due)| self.pass_began + self.patience - *due)
    }

    /// Whether it holds too much, since each link may overdraw its credit by a message, or mail that is too
    /// old. A letter that came very late could run twice.
    pub(super) fn is_full(&self) -> bool {
        self.bytes > self.pool_bytes
            || self.put_off.front().is_some_and(|(.., due)| *due <= self.pass_began)
    }

    /// The oldest event. Without time, and while there is room for the rest, the oldest that is no mail.
    pub(super) fn pop(&mut self, has_time: bool, is_mail: fn(&M) -> bool) -> Option<PeerEvent<M>> {
        let Entry { event, bytes, payer } = if has_time || self.is_full() {
            let oldest = self.put_off.pop_front().map(|(entry, _)| entry);
            oldest.or_else(|| self.fresh.pop_front())?
        } else {
            self.overtake_mail(is_mail)?
        };
        self.bytes -= bytes;
        match (payer, self.handled.last_mut()) {
            (Some(payer), Some((last, cost))) if payer == *last => *cost += bytes,
            _ => self.handled.extend(payer.map(|it| (it, bytes))),
        }
        Some(*event)
    }

    fn overtake_mail(&mut self, is_mail: fn(&M) -> bool) -> Option<Entry<M>> {
        loop {
            let next = self.fresh.pop_front()?;
            match &*next.event {
                PeerEvent::Message(_, message) if is_mail(message) => {
                    self.put_off.push_back((next, self.pass_began + self.patience));
                }
                PeerEvent::Message(..) | PeerEvent::Refused(_) => return Some(next),
                // Nothing of an old link may follow the new one. It is lost, like what was still unread.
                PeerEvent::Up(node) => {
                    self.put_off.retain(|(Entry { event, bytes, .. }, _)| {
                        let is_lost =
                            matches!(&**event, PeerEvent::Message(from, _) if from == node);
                        self.bytes -= if is_lost { *bytes } else { 0 };
                        !is_lost
                    });
                    return Some(next);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use decant_core::ids::NodeId;

    use super::{PeerEvent::*, *};
    use crate::tuning::peers::MOST_PUT_OFF_BYTES;

    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);
    const PATIENCE: Duration = Duration::from_secs(2);

    fn take(intake: &mut Intake<u8>, has_time: bool) -> Vec<PeerEvent<u8>> {
        std::iter::from_fn(|| intake.pop(has_time, |it| *it >= 10)).collect()
    }

    #[test]
    fn mail_is_overtaken_only_for_lack_of_time_and_keeps_its_order() {
        let intake = &mut Intake::new(MOST_PUT_OFF_BYTES, PATIENCE, Instant::now());
        [10, 1].into_iter().for_each(|it| intake.push(Message(A, it), 1));
        assert_eq!(take(intake, true), [Message(A, 10), Message(A, 1)]);
        [11, 2, 12, 3].into_iter().for_each(|it| intake.push(Message(A, it), 1));
        assert_eq!(take(intake, false), [Message(A, 2), Message(A, 3)]);
        intake.push(Message(A, 13), 1);
        assert_eq!(take(intake, true), [11, 12, 13].map(|it| Message(A, it)));
        assert!(intake.is_empty() && intake.bytes == 0);
    }

    #[test]
    fn no_mail_of_an_old_link_follows_the_new_one() {
        let intake = &mut Intake::new(MOST_PUT_OFF_BYTES, PATIENCE, Instant::now());
        let events = [Message(A, 10), Message(B, 11), Up(A), Message(A, 12)];
        events.into_iter().for_each(|it| intake.push(it, 1));
        assert_eq!(take(intake, false), [Up(A)]);
        assert_eq!(take(intake, true), [Message(B, 11), Message(A, 12)]);
        assert_eq!(intake.bytes, 0);
    }

    #[test]
    fn mail_is_not_put_off_for_longer_than_a_link_may_hold_it() {
        let began = Instant::now();
        let intake = &mut Intake::new(MOST_PUT_OFF_BYTES, PATIENCE, began);
        let passes = [0, 1, 2].map(|second| {
            intake.begin_pass(began + Duration::from_secs(second.into()));
            intake.push(Message(A, 10 + second), 1);
            take(intake, false)
        });
        assert_eq!(passes, [vec![], vec![], vec![Message(A, 10)]]);
    }

    #[test]
    fn what_is_put_off_is_bounded() {
        let intake = &mut Intake::new(MOST_PUT_OFF_BYTES, PATIENCE, Instant::now());
        (10..14).for_each(|it| intake.push(Message(A, it), MOST_PUT_OFF_BYTES * 2 / 5));
        assert_eq!(take(intake, false), [Message(A, 10), Message(A, 11)]);
    }
}
