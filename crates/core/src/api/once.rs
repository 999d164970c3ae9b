//! Asks that run once, even if a salvage has their sender make them again.
//!
//! A salvage takes a deduplicator or a job back, and leaves the actors that it has written to as they are. Only those
//! know what has run. So such an ask has an id that its sender would choose again, and its receiver keeps that
//! for as long as a salvage could bring a repeat.

use std::time::Duration;

use decant_wire::{Address, Code, Failure, Message};

use super::tuning::calls::{RECEIPTS_KEPT, SALVAGE_NOTED_EVERY};
use crate::time::WallTime;

/// The name of such an ask's `then`, whose body is a list that begins with the id. Only Decant's own actors make them.
///
/// From version 21 a pair may stand in the id's place: the id, and the one that another sender would give the same ask.
/// Its receiver looks for both, and keeps the first.
pub const ONCE: &str = "once";

/// The id that these parts name.
pub fn id_of(parts: &[&[u8]]) -> u64 {
    let mut hash = blake3::Hasher::new();
    parts.iter().for_each(|it| _ = hash.update(&(it.len() as u64).to_le_bytes()).update(it));
    u64::from_le_bytes(*hash.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The ask's own id, and its other one or else the same again.
pub(crate) fn ids_in(from: &Address, then: &Message) -> Option<[u64; 2]> {
    let is_one = then.name == ONCE && from.kind().starts_with(Address::RESERVED);
    let body = &mut is_one.then_some(&then.body[..])?;
    rmp::decode::read_array_len(body).ok()?;
    if let Ok(id) = rmp::decode::read_int(&mut &body[..]) {
        return Some([id, id]);
    }
    rmp::decode::read_array_len(body).ok()?;
    Some([rmp::decode::read_int(body).ok()?, rmp::decode::read_int(body).ok()?])
}

/// What a repeat gets.
pub fn ran_before() -> Failure {
    Failure::new(Code::Ended, "it has run before, and its answer is lost")
}

/// What says which of these asks their receivers still know.
#[derive(Debug, Clone, Copy)]
pub struct Remembered {
    pub(crate) session_timeout: Duration,
    pub(crate) last_salvage: WallTime,
}

impl Remembered {
    /// Whether the asks of an actor that began at one time, and was last `heard` of at another, may be made again `now`.
    ///
    /// Receivers forget an ask after `session_timeout`, unless a salvage could repeat it or has come. So the actor must have been
    /// lost in a salvage, soon after it began. Both spans leave time for the asks to arrive.
    pub fn covers(self, began: WallTime, heard: WallTime, now: WallTime) -> bool {
        heard < self.last_salvage + SALVAGE_NOTED_EVERY
            && heard < began + self.session_timeout / 4
            && now < began + RECEIPTS_KEPT * 3 / 4
    }
}

#[test]
fn asks_may_be_made_again_only_while_all_their_receivers_know_them() {
    let at = |seconds: u64| WallTime(seconds * 1_000_000);
    let covers = |last_salvage, heard, now| {
        Remembered { session_timeout: Duration::from_secs(120), last_salvage: at(last_salvage) }
            .covers(at(1000), at(heard), at(now))
    };
    assert!(covers(5000, 1010, 5010));
    assert!(!covers(900, 1010, 1020), "something else has lost the asker");
    assert!(!covers(5000, 1130, 5010), "its first asks were forgotten before it was lost");
    assert!(!covers(90_000, 1010, 90_010), "a day has passed");
}

/// Such a part of a job isn't begun again, so its actors miss the run.
#[test]
#[should_panic(expected = "it is not begun again")]
fn known_issue_a_part_that_a_salvage_loses_after_half_a_minute_is_begun_again() {
    let at = |seconds: u64| WallTime(seconds * 1_000_000);
    let known = Remembered { session_timeout: Duration::from_secs(120), last_salvage: at(1100) };
    assert!(known.covers(at(1000), at(1029), at(1110)));
    assert!(known.covers(at(1000), at(1040), at(1110)), "it is not begun again");
}
