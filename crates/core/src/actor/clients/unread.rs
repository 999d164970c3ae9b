//! The deliveries that one client isn't known to have.
//!
//! They are numbered from 1: the actor's broadcasts, which stay in the [`Feed`], with the session's
//! own answers and pushes in between. A delivery that a newer one replaces is dropped, and its
//! number stays unused. So no number ever changes its meaning, whoever holds the client and
//! whatever is on its way.

use std::collections::VecDeque;
use std::ops::Range;

use decant_wire::{Delivery, Failure, Message};
use serde::{Deserialize, Serialize};

use super::feed::Feed;
use super::newest::Newest;
use crate::api::tuning::actors::{REWIND_NUMBERS, SPARE_MARKS};
use crate::cache::prefetch_parts;
use crate::mail::delivery_weight;

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::actor) struct Unread {
    /// The client is known to have all up to here.
    read: Place,
    /// Where its part of the feed ends, if it is closed or never subscribed.
    until: Option<u64>,
    own: VecDeque<Own>,
    /// The weight of the lasting deliveries in `own`.
    own_bytes: usize,
    /// That of the answers among them, once it has been asked for.
    #[serde(skip)]
    answer_bytes: Option<usize>,
    /// The pushes that a newer one may replace, by their numbers.
    newest: Newest,
    /// The number of the last failure that the client isn't known to have, or 0.
    last_failure: u64,
    /// How many of `own` the last tidying left.
    #[serde(skip)]
    tidied: usize,
    /// Where the client's last [round](super::newest) ends.
    #[serde(skip)]
    round_end: Place,
}

/// A place between two deliveries.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
struct Place {
    /// The number of the delivery before it.
    seq: u64,
    /// The position in the feed of the first broadcast after it.
    cursor: u64,
}

/// One of the session's own deliveries. The broadcasts that follow are numbered on from it.
#[derive(Debug, Serialize, Deserialize)]
struct Own {
    after: Place,
    /// Without one, this only marks the place of a push that is in `newest`, or was.
    lasting: Option<Delivery>,
}

impl Unread {
    pub(in crate::actor) fn new(feed: &Feed, subscribed: bool) -> Self {
        Self::at(feed.end(), (!subscribed).then(|| feed.end()))
    }

    /// Drops all that is unread, and receives no more broadcasts. Only the rewinds and so many `failures`
    /// stay, or the client would take the acknowledgement of the close for one of the answers that it
    /// has, or for the success of a tell. Returns whether it has dropped a failure.
    pub(in crate::actor) fn abandon(&mut self, mut failures: usize) -> bool {
        let Self { own, last_failure, .. } = std::mem::replace(self, Self::at(0, Some(0)));
        for Own { after, lasting } in own {
            let kept = match lasting {
                Some(rewind @ Delivery::Rewound { .. }) => rewind,
                Some(Delivery::Failed { to, why }) if failures > 0 => {
                    (failures, self.last_failure) = (failures - 1, after.seq);
                    let why = Failure::new(why.code, "its reason was dropped with its channel");
                    Delivery::Failed { to, why }
                }
                _ => continue,
            };
            self.own_bytes += delivery_weight(&kept);
            self.own.push_back(Own { after: Place { cursor: 0, ..after }, lasting: Some(kept) });
        }
        // No acknowledgement may pass one that was dropped either.
        std::mem::replace(&mut self.last_failure, last_failure) < last_failure
    }

    fn at(cursor: u64, until: Option<u64>) -> Self {
        let (read, (own, newest)) = (Place { seq: 0, cursor }, Default::default());
        Self {
            read,
            until,
            own,
            own_bytes: 0,
            answer_bytes: None,
            newest,
            last_failure: 0,
            tidied: 0,
            round_end: Place::default(),
        }
    }

    pub(in crate::actor) fn last_failure(&self) -> u64 {
        self.last_failure
    }

    /// The last message that is safe from the rewinds which the client isn't known to have.
    pub(in crate::actor) fn last_before_rewinds(&self) -> u64 {
        let ran = |own: &Own| match own.lasting {
            Some(Delivery::Rewound { ran }) => Some(ran),
            _ => None,
        };
        self.own.iter().filter_map(ran).min().unwrap_or(u64::MAX)
    }

    /// Whether the client lacks an answer or a failure.
    pub(in crate::actor) fn has_outcome(&self) -> bool {
        let mut lasting = self.own.iter().filter_map(|own| own.lasting.as_ref());
        lasting.any(|it| matches!(it, Delivery::Answer { .. } | Delivery::Failed { .. }))
    }

    pub(in crate::actor) fn is_subscribed(&self) -> bool {
        self.until.is_none()
    }

    /// Whether it has nothing of its own, and its part of the feed has ended and is read.
    pub(in crate::actor) fn is_over(&self) -> bool {
        self.own_bytes() + self.owed_bytes() == 0
            && self.until.is_some_and(|until| self.read.cursor >= until)
    }

    pub(in crate::actor) fn unsubscribe(&mut self, feed: &Feed) {
        self.until = Some(self.feed_end(feed));
    }

    /// Whether its part of the feed has ended, and it lacks the broadcast at this position.
    pub(in crate::actor) fn ends_with_unread(&self, position: u64) -> bool {
        self.until.is_some_and(|until| (self.read.cursor..until).contains(&position))
    }

    /// Begins a [round](super::newest) that ends with the last delivery, if all of the one before was `delivered`.
    pub(in crate::actor) fn begin_round(&mut self, feed: &Feed, delivered: u64) {
        let is_left = |(seq, _)| seq <= self.round_end.seq;
        if !self.after(feed, delivered).next().is_some_and(is_left) {
            self.end_round();
            self.round_end = Place { seq: self.last_seq(feed), cursor: self.feed_end(feed) };
        }
    }

    pub(in crate::actor) fn end_round(&mut self) {
        self.round_end = Place::default();
        self.newest.trim_owed(Vec::new(), 0);
    }

    /// The positions of the broadcasts in its round that the client isn't known to have.
    pub(in crate::actor) fn round(&self) -> Range<u64> {
        self.read.cursor..self.round_end.cursor
    }

    /// The weight of its own pushes that only its round needs.
    pub(in crate::actor) fn owed_bytes(&self) -> usize {
        self.newest.owed_bytes()
    }

    fn feed_end(&self, feed: &Feed) -> u64 {
        self.until.unwrap_or(feed.end())
    }

    /// The oldest broadcast that the feed must keep.
    pub(in crate::actor) fn needs(&self, feed: &Feed) -> u64 {
        if self.read.cursor < self.feed_end(feed) { self.read.cursor } else { feed.end() }
    }

    /// The weight of what the actor keeps for this client alone.
    pub(in crate::actor) fn own_bytes(&self) -> usize {
        self.own_bytes + self.newest.bytes()
    }

    /// The weight of the deliveries that nothing will replace.
    fn lasting_bytes(&self, feed: &Feed) -> usize {
        self.own_bytes + feed.bytes_between(self.read.cursor, self.feed_end(feed))
    }

    /// The weight of the answers to its asks.
    pub(in crate::actor) fn answer_bytes(&mut self) -> usize {
        let lasting = self.own.iter().filter_map(|own| own.lasting.as_ref());
        *self.answer_bytes.get_or_insert_with(|| lasting.map(answer_weight).sum())
    }

    /// The weight of all that is unread.
    pub(in crate::actor) fn bytes(&self, feed: &Feed) -> usize {
        let broadcast = feed.newest_bytes_between(self.read.cursor, self.feed_end(feed));
        self.lasting_bytes(feed) + self.newest.bytes() + broadcast
    }

    /// The number of the last delivery.
    pub(in crate::actor) fn last_seq(&self, feed: &Feed) -> u64 {
        let last = self.own.back().map_or(self.read, |own| own.after);
        last.seq + (self.feed_end(feed) - last.cursor)
    }

    pub(in crate::actor) fn push(&mut self, feed: &Feed, delivery: Delivery) {
        self.own_bytes += delivery_weight(&delivery);
        self.answer_bytes = self.answer_bytes.map(|it| it + answer_weight(&delivery));
        let is_failure = matches!(delivery, Delivery::Failed { .. });
        let seq = self.add(feed, Some(delivery));
        if is_failure {
            self.last_failure = seq;
        }
    }

    /// Adds a delivery under a number above all that lost turns can have used.
    pub(in crate::actor) fn push_rewind(&mut self, feed: &Feed, delivery: Delivery) {
        self.push(feed, delivery);
        let seq = &mut self.own.back_mut().expect("one was just added").after.seq;
        *seq = (*seq + REWIND_NUMBERS / 2).next_multiple_of(REWIND_NUMBERS);
    }

    /// Adds a push that replaces the last one of its name and key.
    pub(in crate::actor) fn push_newest(&mut self, feed: &Feed, key: String, message: Message) {
        let seq = self.add(feed, None);
        self.newest.insert(seq, (key, message), |old| old <= self.round_end.seq);
        if self.own.len() > 2 * self.tidied + SPARE_MARKS {
            self.tidy(feed);
        }
    }

    fn add(&mut self, feed: &Feed, lasting: Option<Delivery>) -> u64 {
        let after = Place { seq: self.last_seq(feed) + 1, cursor: self.feed_end(feed) };
        // Most sessions never have two, and a queue would begin with room for four.
        self.own.reserve_exact(usize::from(self.own.is_empty()));
        self.own.push_back(Own { after, lasting });
        after.seq
    }

    /// Drops the marks of replaced pushes, but for those that a kept broadcast has its number from.
    fn tidy(&mut self, feed: &Feed) {
        let is_needed = |index: usize| {
            let (own, next) = (&self.own[index], self.own.get(index + 1));
            own.lasting.is_some()
                || self.newest_at(own.after.seq).is_some()
                || next.is_none_or(|next| {
                    feed.first_between(own.after.cursor, next.after.cursor, self.round_end.cursor)
                        .is_some()
                })
        };
        let mut needed = (0..self.own.len()).map(is_needed).collect::<Vec<_>>().into_iter();
        self.own.retain(|_| needed.next() == Some(true));
        self.tidied = self.own.len();
    }

    fn newest_at(&self, seq: u64) -> Option<&Message> {
        self.newest.first_in(seq..seq + 1, self.round_end.seq + 1).map(|(_, message)| message)
    }

    /// The last place that isn't past the delivery `seq`, and how many of `own` come before it.
    fn place_after(&self, feed: &Feed, seq: u64) -> (usize, Place) {
        let index = self.own.partition_point(|own| own.after.seq <= seq);
        let from = index.checked_sub(1).map_or(self.read, |last| self.own[last].after);
        let broadcasts = seq.saturating_sub(from.seq).min(self.limit(feed, index) - from.cursor);
        (index, Place { seq: from.seq + broadcasts, cursor: from.cursor + broadcasts })
    }

    /// Where the broadcasts end that come before the own delivery at `index`.
    fn limit(&self, feed: &Feed, index: usize) -> u64 {
        self.own.get(index).map_or(self.feed_end(feed), |own| own.after.cursor)
    }

    /// [Fetches](crate::cache) what the next confirmation will free.
    pub(in crate::actor) fn prefetch_oldest(&self) {
        self.own.front().into_iter().for_each(|own| prefetch_parts(own, 1));
    }

    /// Forgets the deliveries up to `received`.
    pub(in crate::actor) fn forget(&mut self, feed: &Feed, received: u64) {
        let (count, read) = self.place_after(feed, received);
        self.read = read;
        if self.last_failure <= read.seq {
            self.last_failure = 0;
        }
        for delivery in self.own.drain(..count).filter_map(|own| own.lasting) {
            self.own_bytes -= delivery_weight(&delivery);
            self.answer_bytes = self.answer_bytes.map(|it| it - answer_weight(&delivery));
        }
        self.newest.forget_before(read.seq + 1);
        if self.round_end.seq <= read.seq {
            self.end_round();
        }
        self.tidied = self.tidied.min(self.own.len());
        if self.own.is_empty() {
            self.own.shrink_to(4);
        }
    }

    /// The last delivery that is forgotten.
    pub(in crate::actor) fn forgotten(&self) -> u64 {
        self.read.seq
    }

    /// The deliveries after `seq` that nothing has replaced, with their numbers.
    pub(in crate::actor) fn after(
        &self,
        feed: &Feed,
        seq: u64,
    ) -> impl Iterator<Item = (u64, Delivery)> {
        let (mut index, mut at) = self.place_after(feed, seq);
        std::iter::from_fn(move || {
            loop {
                if let Some((position, message)) =
                    feed.first_between(at.cursor, self.limit(feed, index), self.round_end.cursor)
                {
                    at = Place { seq: at.seq + (position + 1 - at.cursor), cursor: position + 1 };
                    return Some((at.seq, Delivery::Push(message.clone())));
                }
                let own = self.own.get(index)?;
                (index, at) = (index + 1, own.after);
                let newest = || self.newest_at(at.seq).cloned().map(Delivery::Push);
                if let Some(delivery) = own.lasting.clone().or_else(newest) {
                    return Some((at.seq, delivery));
                }
            }
        })
    }
}

fn answer_weight(delivery: &Delivery) -> usize {
    if matches!(delivery, Delivery::Answer { .. }) { delivery_weight(delivery) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks against a plain list of all that was ever sent.
    #[test]
    fn a_client_gets_all_that_was_not_replaced_under_the_number_that_it_first_had() {
        for seed in 0..200 {
            let random = &mut fastrand::Rng::with_seed(seed);
            let mut feed = Feed::default();
            let mut unread = Unread::new(&feed, true);
            let (mut expected, mut received) = (Vec::new(), 0);
            let lasting_one_in = 1 << random.u8(1..10);
            for seq in 1..400_u64 {
                let message = Message { name: "m".into(), body: seq.to_string().into() };
                let key = (random.u32(..lasting_one_in) > 0).then(|| random.u8(..3).to_string());
                let slot = (random.bool(), key);
                expected.retain(|(_, other, _)| slot.1.is_none() || *other != slot);
                expected.push((seq, slot.clone(), Delivery::Push(message.clone())));
                match slot {
                    (true, key) => feed.push(key, message, |_| false),
                    (false, Some(key)) => unread.push_newest(&feed, key, message),
                    (false, None) => unread.push(&feed, Delivery::Push(message)),
                }
                if random.u8(..100) == 0 {
                    received = random.u64(received..=seq);
                    unread.forget(&feed, received);
                    feed.trim(unread.needs(&feed));
                }
                let from = random.u64(received..=seq);
                let due = expected.iter().filter(|(seq, ..)| *seq > from);
                let due: Vec<_> = due.map(|(seq, _, delivery)| (*seq, delivery.clone())).collect();
                assert_eq!(unread.after(&feed, from).collect::<Vec<_>>(), due, "seed {seed}");
                assert_eq!(unread.last_seq(&feed), seq, "seed {seed}");
                assert!(unread.own.len() <= 2 * (expected.len() + SPARE_MARKS), "seed {seed}");
            }
        }
    }
}
