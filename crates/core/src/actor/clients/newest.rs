//! Messages of which only the newest matters: the last one of each name and key.
//!
//! A new message goes to the end, so a client that is slower than its actor would never get to the last keys.
//! It therefore catches up in *rounds*. A round has what was the newest when it began, and those of its messages
//! that are replaced meanwhile are *owed* to it. None of that is saved: after a move the next round begins.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use decant_wire::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::tuning::credit::BOOKKEEPING_BYTES;
use crate::mail::message_weight;

/// Each message has a number, which rises from one to the next. Most actors send none, so nothing
/// is allocated until the first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Newest(Option<Box<Kept>>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Kept {
    by_number: BTreeMap<u64, (String, Message)>,
    /// For each name and key, the number of the message that the next replaces.
    numbers: BTreeMap<(String, String), u64>,
    bytes: usize,
    #[serde(skip)]
    owed: Owed,
}

#[derive(Debug, Default)]
struct Owed {
    /// Each has the number of the message that has replaced it.
    by_number: BTreeMap<u64, (u64, Message)>,
    bytes: usize,
    /// How many bytes the last trim has left.
    trimmed_bytes: usize,
}

impl Owed {
    fn retain(&mut self, keeps: impl Fn(u64, u64) -> bool) {
        self.by_number.retain(|number, (successor, _)| keeps(*number, *successor));
        self.bytes = self.by_number.values().map(|(_, message)| weight("", message)).sum();
        self.trimmed_bytes = self.bytes;
    }
}

impl Newest {
    /// Keeps a message. The one that it replaces is dropped, unless its number `is_in_a_round`.
    pub(in crate::actor) fn insert(
        &mut self,
        number: u64,
        (key, message): (String, Message),
        is_in_a_round: impl FnOnce(u64) -> bool,
    ) {
        let kept = self.0.get_or_insert_default();
        let replaced = kept.numbers.insert((message.name.clone(), key.clone()), number);
        if let Some((at, (key, old))) = replaced.and_then(|at| kept.by_number.remove_entry(&at)) {
            kept.bytes -= weight(&key, &old);
            if is_in_a_round(at) {
                kept.owed.bytes += weight("", &old);
                kept.owed.by_number.insert(at, (number, old));
            }
        }
        kept.bytes += weight(&key, &message);
        kept.by_number.insert(number, (key, message));
    }

    /// Lets nothing replace the last message of this name and key, if its number `is_needed`.
    pub(in crate::actor) fn spare_if(
        &mut self,
        of: (&str, &str),
        is_needed: impl FnOnce(u64) -> bool,
    ) {
        let Some(kept) = &mut self.0 else { return };
        if let Entry::Occupied(last) = kept.numbers.entry((of.0.into(), of.1.into()))
            && is_needed(*last.get())
        {
            last.remove();
        }
    }

    /// The first message with one of these numbers, for a client whose round ends before `round_end`.
    pub(in crate::actor) fn first_in(
        &self,
        numbers: Range<u64>,
        round_end: u64,
    ) -> Option<(u64, &Message)> {
        let kept = self.0.as_ref().filter(|_| !numbers.is_empty())?;
        let newest = kept.by_number.range(numbers.clone()).next().map(|(at, it)| (*at, &it.1));
        let end = newest.map_or(numbers.end, |(at, _)| at).min(round_end);
        let mut before = kept.owed.by_number.range(numbers.start.min(end)..end);
        let owed = before.find(|(_, (successor, _))| *successor >= round_end);
        owed.map(|(at, it)| (*at, &it.1)).or(newest)
    }

    pub(in crate::actor) fn owed_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |kept| kept.owed.bytes)
    }

    /// Now and then drops what none of these `rounds` is owed. If the rest has no `room`, it is thinned out by lot,
    /// so that each round lacks other keys.
    pub(in crate::actor) fn trim_owed(&mut self, mut rounds: Vec<Range<u64>>, room: usize) {
        let Some(Kept { owed, .. }) = self.0.as_deref_mut() else { return };
        if !rounds.is_empty() && owed.bytes <= room.min(2 * owed.trimmed_bytes) {
            return;
        }
        rounds.sort_unstable_by_key(|it| (it.end, it.start));
        rounds.dedup_by_key(|it| it.end);
        owed.retain(|number, successor| {
            let later = &rounds[rounds.partition_point(|it| it.end <= number)..];
            later.iter().take_while(|it| it.end <= successor).any(|it| it.start <= number)
        });
        // Going well below the bound makes this walk rare.
        if owed.bytes > room / 2 {
            let lot = |number: u64| xxh3_64(&number.to_le_bytes());
            let weights = owed.by_number.iter().map(|(at, it)| (lot(*at), weight("", &it.1)));
            let mut sum = 0;
            let first_beyond = BTreeMap::from_iter(weights).into_iter().find(|(_, weight)| {
                sum += weight;
                sum > room / 2
            });
            owed.retain(|number, _| first_beyond.is_none_or(|(first, _)| lot(number) < first));
        }
    }

    pub(in crate::actor) fn forget_before(&mut self, number: u64) {
        let Some(kept) = &mut self.0 else { return };
        while let Some(first) = kept.by_number.first_entry().filter(|it| *it.key() < number) {
            let (forgotten, (key, message)) = first.remove_entry();
            kept.bytes -= weight(&key, &message);
            if let Entry::Occupied(last) = kept.numbers.entry((message.name, key))
                && *last.get() == forgotten
            {
                last.remove();
            }
        }
        self.0.take_if(|kept| kept.by_number.is_empty());
    }

    pub(in crate::actor) fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |kept| kept.bytes)
    }

    /// The weight of up to `count` of them, if all weigh the same.
    pub(in crate::actor) fn bytes_of(&self, count: usize) -> usize {
        let average = self.0.as_ref().map_or(0, |kept| kept.bytes.div_ceil(kept.by_number.len()));
        average.saturating_mul(count).min(self.bytes())
    }
}

/// A small message takes several times its own weight, since it has an entry in each map.
fn weight(key: &str, message: &Message) -> usize {
    message_weight(message) + 2 * key.len() + BOOKKEEPING_BYTES
}
