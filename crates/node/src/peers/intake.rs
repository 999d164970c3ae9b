//! What has been read from the links, and is yet to be handled.
//!
//! A sender lets other messages overtake mail, but only in its own queue. A node that is behind has its
//! queues in its sockets, where a commit or an answer in a move would wait behind seconds of mail. So
//! such a node reads on, and puts off the mail for which a pass has no time.

use std::collections::VecDeque;

use super::PeerEvent;
use crate::tuning::peers::MOST_PUT_OFF_BYTES;

/// Each event comes with the memory that it takes, roughly.
pub(super) struct Intake<M> {
    fresh: VecDeque<(PeerEvent<M>, usize)>,
    put_off: VecDeque<(PeerEvent<M>, usize)>,
    bytes: usize,
}

impl<M> Intake<M> {
    pub(super) fn new() -> Self {
        Self { fresh: VecDeque::new(), put_off: VecDeque::new(), bytes: 0 }
    }

    pub(super) fn push(&mut self, event: PeerEvent<M>, bytes: usize) {
        let bytes = bytes + size_of_val(&event);
        self.fresh.push_back((event, bytes));
        self.bytes += bytes;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.fresh.is_empty() && self.put_off.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes > MOST_PUT_OFF_BYTES
    }

    /// The oldest event. Without time, and while there is room for the rest, the oldest that is no mail.
    pub(super) fn pop(&mut self, has_time: bool, is_mail: fn(&M) -> bool) -> Option<PeerEvent<M>> {
        let (event, bytes) = if has_time || self.is_full() {
            self.put_off.pop_front().or_else(|| self.fresh.pop_front())?
        } else {
            self.overtake_mail(is_mail)?
        };
        self.bytes -= bytes;
        Some(event)
    }

    fn overtake_mail(&mut self, is_mail: fn(&M) -> bool) -> Option<(PeerEvent<M>, usize)> {
        loop {
            let next = self.fresh.pop_front()?;
            match &next.0 {
                PeerEvent::Message(_, message) if is_mail(message) => self.put_off.push_back(next),
                PeerEvent::Message(..) => return Some(next),
                // Nothing of an old link may follow the new one. It is lost, like what was still unread.
                PeerEvent::Up(node) => {
                    self.put_off.retain(|(event, bytes)| {
                        let is_lost = matches!(event, PeerEvent::Message(from, _) if from == node);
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

    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);

    fn take(intake: &mut Intake<u8>, has_time: bool) -> Vec<PeerEvent<u8>> {
        std::iter::from_fn(|| intake.pop(has_time, |it| *it >= 10)).collect()
    }

    #[test]
    fn mail_is_overtaken_only_for_lack_of_time_and_keeps_its_order() {
        let intake = &mut Intake::new();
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
        let intake = &mut Intake::new();
        let events = [Message(A, 10), Message(B, 11), Up(A), Message(A, 12)];
        events.into_iter().for_each(|it| intake.push(it, 1));
        assert_eq!(take(intake, false), [Up(A)]);
        assert_eq!(take(intake, true), [Message(B, 11), Message(A, 12)]);
        assert_eq!(intake.bytes, 0);
    }

    #[test]
    fn what_is_put_off_is_bounded() {
        let intake = &mut Intake::new();
        (10..14).for_each(|it| intake.push(Message(A, it), MOST_PUT_OFF_BYTES * 2 / 5));
        assert_eq!(take(intake, false), [Message(A, 10), Message(A, 11)]);
    }
}
