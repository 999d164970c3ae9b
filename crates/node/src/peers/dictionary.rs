//! Shortens the frames between nodes by the names of a game's types, which are a quarter of their bytes.
//!
//! A general compressor finds repeats within its input. A frame's size then tells whether one player's message
//! shares a string with another's state, even inside TLS. This one only replaces words of the game's schema, which
//! are no secret.
//!
//! ```text
//! abbreviated = (count literal{count} word)* count literal{count}       count and word are varints
//! ```

use std::collections::BTreeSet;

use decant_schema::{Format, Part, Schema};
use xxhash_rust::xxh3::xxh3_64;

use crate::tuning::peers::SLOTS_PER_WORD;

/// Words are looked up by their first bytes. A shorter one would save next to nothing.
const KEY_BYTES: usize = 4;
/// A word's number then fits into two bytes of a frame.
const MOST_WORDS: usize = 1 << 14;
/// MessagePack begins a string of up to 31 bytes with this and its length.
const SHORT_STRING: u8 = 0xa0;

pub(crate) struct Dictionary {
    /// In the order of their keys, and the longest with a key first.
    words: Vec<Box<[u8]>>,
    keys: Vec<u32>,
    /// One bit for each slot, which is set if a key hashes to it. Each byte of a frame is looked up here, so it
    /// is small enough to stay in the processor's cache.
    slots: Vec<u64>,
    /// Two nodes use their dictionaries only if these are equal.
    pub(super) fingerprint: u64,
}

impl Dictionary {
    /// The names of a game's kinds, messages, fields and variants, as they are written.
    pub(crate) fn of(schema: &Schema) -> Self {
        let mut words = BTreeSet::new();
        for (part, shape) in schema.parts() {
            words.extend(match part {
                Part::State { kind, .. } => Some(format!("{kind}/").into_bytes()),
                Part::Message { name, .. } => Some(name.clone().into_bytes()),
                _ => None,
            });
            for definition in &shape.types {
                add_names(&definition.format, &mut words);
            }
        }
        Self::new(words)
    }

    pub(super) fn new(words: BTreeSet<Vec<u8>>) -> Self {
        let words = words.into_iter().filter(|word| word.len() >= KEY_BYTES).take(MOST_WORDS);
        let mut words = Vec::from_iter(words.map(Vec::into_boxed_slice));
        words.sort_by_key(|word| (key_of(word), std::cmp::Reverse(word.len())));
        let keys = Vec::from_iter(words.iter().map(|word| key_of(word)));
        let mut slots = vec![0; (words.len() * SLOTS_PER_WORD / 64).next_power_of_two()];
        for key in &keys {
            let (place, bit) = slot_of(*key, &slots);
            slots[place] |= bit;
        }
        let mut listed = Vec::new();
        decant_core::api::encode_into(&mut listed, &words);
        Self { words, keys, slots, fingerprint: xxh3_64(&listed) }
    }

    /// Returns `None` unless that makes them shorter.
    pub(super) fn abbreviate(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (mut rest, mut next) = (bytes, Some(self.find(bytes)?));
        let mut out = Vec::with_capacity(bytes.len());
        while let Some((at, number)) = next {
            put_literal(&rest[..at], &mut out);
            put_varint(number, &mut out);
            rest = &rest[at + self.words[number].len()..];
            next = self.find(rest);
        }
        put_literal(rest, &mut out);
        (out.len() < bytes.len()).then_some(out)
    }

    /// Where the first word in `bytes` begins, and its number.
    fn find(&self, bytes: &[u8]) -> Option<(usize, usize)> {
        let may_begin_a_word = |window: &[u8]| {
            let (place, bit) = slot_of(key_of(window), &self.slots);
            self.slots[place] & bit != 0
        };
        let mut at = 0;
        loop {
            at += bytes[at..].windows(KEY_BYTES).position(may_begin_a_word)?;
            let (rest, key) = (&bytes[at..], key_of(&bytes[at..]));
            let first = self.keys.partition_point(|it| *it < key);
            let mut with_key = (first..self.keys.len()).take_while(|it| self.keys[*it] == key);
            if let Some(number) = with_key.find(|it| rest.starts_with(&self.words[*it])) {
                return Some((at, number));
            }
            at += 1;
        }
    }

    /// Returns the `prefix`, and behind it what the `rest` stands for. Returns `None` if that is malformed, or
    /// they come to over `most_bytes`.
    pub(super) fn expand(
        &self,
        (prefix, mut rest): (&[u8], &[u8]),
        most_bytes: usize,
    ) -> Option<Vec<u8>> {
        let mut out = Vec::with_capacity(most_bytes.min(2 * (prefix.len() + rest.len())));
        out.extend_from_slice(prefix);
        while out.len() <= most_bytes {
            let (literal, after) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
            out.extend_from_slice(literal);
            if after.is_empty() {
                return (out.len() <= most_bytes).then_some(out);
            }
            let (number, after) = postcard::take_from_bytes::<usize>(after).ok()?;
            out.extend_from_slice(self.words.get(number)?);
            rest = after;
        }
        None
    }
}

#[inline]
fn key_of(word: &[u8]) -> u32 {
    u32::from_le_bytes(*word.first_chunk().expect("a word is as long as a key"))
}

/// The place of a key's slot among the `slots`, and its bit there.
#[inline]
fn slot_of(key: u32, slots: &[u64]) -> (usize, u64) {
    /// An odd number whose bits are well mixed.
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = u64::from(key).wrapping_mul(MULTIPLIER);
    ((hash >> 32) as usize & (slots.len() - 1), 1 << (hash >> 58))
}

fn put_varint(number: usize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(&number, std::mem::take(out)).expect("a vector has room");
}

fn put_literal(bytes: &[u8], out: &mut Vec<u8>) {
    put_varint(bytes.len(), out);
    out.extend_from_slice(bytes);
}

/// Only a definition has names. Any that lies within it is in its shape's list too.
fn add_names(format: &Format, words: &mut BTreeSet<Vec<u8>>) {
    let written = |name: &String| match u8::try_from(name.len()) {
        Ok(length @ ..32) => [&[SHORT_STRING | length], name.as_bytes()].concat(),
        _ => name.clone().into_bytes(),
    };
    match format {
        Format::Struct(fields) => words.extend(fields.iter().map(|field| written(&field.name))),
        Format::Enum(variants) => {
            for variant in variants {
                words.insert(written(&variant.name));
                variant.format.iter().for_each(|format| add_names(format, words));
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use decant_schema::Shape;

    use super::*;

    #[decant_data::data]
    struct Room {
        scores: Vec<Score>,
    }

    #[decant_data::data]
    enum Score {
        Running { points: u8, secret: String },
    }

    fn dictionary() -> Dictionary {
        let mut schema = Schema::default();
        schema.insert(Part::State { kind: "room".into(), version: 1 }, Shape::of::<Room>());
        Dictionary::of(&schema)
    }

    fn abbreviated(dictionary: &Dictionary, bytes: &[u8]) -> Vec<u8> {
        let Some(short) = dictionary.abbreviate(bytes) else { return bytes.to_vec() };
        assert_eq!(dictionary.expand((&[], &short), bytes.len()).as_deref(), Some(bytes));
        short
    }

    fn room(secrets: [&str; 2]) -> Vec<u8> {
        let scores = secrets.map(|it| Score::Running { points: 1, secret: it.into() }).into();
        decant_wire::typed::encode(&Room { scores }).unwrap().to_vec()
    }

    #[test]
    fn every_name_of_a_state_takes_two_bytes() {
        let (plain, names) = (room(["", ""]), "scores".len() + 2 * "Runningpointssecret".len());
        // Each of the seven names had a byte for its length, and the last literal has one now.
        assert_eq!(abbreviated(&dictionary(), &plain).len(), plain.len() - names + 7 + 1);
    }

    #[test]
    fn a_right_guess_at_another_players_text_is_as_long_as_a_wrong_one() {
        let secret = "the ace of spades is mine";
        let length = |guess| abbreviated(&dictionary(), &room([secret, guess])).len();
        assert_eq!(length(secret), length("no two of its words match"));
    }

    #[test]
    fn any_bytes_come_back_whatever_the_words_share() {
        for seed in 0..500 {
            let dice = &mut fastrand::Rng::with_seed(seed);
            let mut text = |most| Vec::from_iter((0..dice.usize(..most)).map(|_| dice.u8(..3)));
            let dictionary = Dictionary::new((0..seed).map(|_| text(9)).collect());
            let short = abbreviated(&dictionary, &text(600));
            let expanded = dictionary.expand((&[], &[&short[..], &text(9)].concat()), 100);
            assert!(expanded.is_none_or(|it| it.len() <= 100));
        }
    }

    #[test]
    fn an_unknown_word_a_cut_literal_and_too_much_output_are_refused() {
        let dictionary = Dictionary::new([b"word".to_vec()].into());
        assert_eq!(dictionary.expand((&[], &[0, 0, 1, b's']), 5).unwrap(), b"words");
        for (short, most) in [(&[0, 1, 0][..], 5), (&[2, 0], 5), (&[0, 0], 5), (&[0, 0, 0], 3)] {
            assert_eq!(dictionary.expand((&[], short), most), None);
        }
    }
}
