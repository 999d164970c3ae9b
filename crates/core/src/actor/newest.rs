//! Messages of which only the newest matters: the last one of each name and key.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use decant_wire::Message;
use serde::{Deserialize, Serialize};

use crate::api::tuning::credit::BOOKKEEPING_BYTES;
use crate::mail::message_weight;

/// Each message has a number, which rises from one to the next. Most actors send none, so nothing
/// is allocated until the first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Newest(Option<Box<Kept>>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Kept {
    by_number: BTreeMap<u64, (String, Message)>,
    /// For each name and key, the number of the message that the next replaces.
    numbers: BTreeMap<(String, String), u64>,
    bytes: usize,
}

impl Newest {
    /// Keeps a message, and drops the one that it replaces.
    pub(super) fn insert(&mut self, number: u64, key: String, message: Message) {
        let kept = self.0.get_or_insert_default();
        let replaced = kept.numbers.insert((message.name.clone(), key.clone()), number);
        if let Some((key, old)) = replaced.and_then(|number| kept.by_number.remove(&number)) {
            kept.bytes -= weight(&key, &old);
        }
        kept.bytes += weight(&key, &message);
        kept.by_number.insert(number, (key, message));
    }

    /// Lets nothing replace the last message of this name and key, if its number `is_needed`.
    pub(super) fn spare_if(&mut self, of: (&str, &str), is_needed: impl FnOnce(u64) -> bool) {
        let Some(kept) = &mut self.0 else { return };
        if let Entry::Occupied(last) = kept.numbers.entry((of.0.into(), of.1.into()))
            && is_needed(*last.get())
        {
            last.remove();
        }
    }

    /// The first message with this number or a higher one.
    pub(super) fn first_from(&self, number: u64) -> Option<(u64, &Message)> {
        let (number, (_, message)) = self.0.as_ref()?.by_number.range(number..).next()?;
        Some((*number, message))
    }

    pub(super) fn forget_before(&mut self, number: u64) {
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

    pub(super) fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |kept| kept.bytes)
    }

    /// The weight of up to `count` of them, if all weigh the same.
    pub(super) fn bytes_of(&self, count: usize) -> usize {
        let average = self.0.as_ref().map_or(0, |kept| kept.bytes.div_ceil(kept.by_number.len()));
        average.saturating_mul(count).min(self.bytes())
    }
}

/// A small message takes several times its own weight, since it has an entry in each map.
fn weight(key: &str, message: &Message) -> usize {
    message_weight(message) + 2 * key.len() + BOOKKEEPING_BYTES
}
