//! Proposes which element of a collection became which, since a set comes back in another order.
//!
//! Nothing here is believed: each pair is then compared in full. A bad proposal costs time, or at worst a refusal.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use decant_wire::item::Item;
use decant_wire::typed::hash_in_any_order;

use crate::piece::{Piece, hash};

/// So few elements are simply compared each with each.
const FEW: usize = 4;

/// No clues are taken from further inside a member, since each level of a tree would take them again.
const CLUE_LEVELS: usize = 16;

/// An element, or a key and its value.
pub(crate) type Member<'a, const N: usize> = [Piece<'a>; N];

/// What the members are grouped by in one round. Those that find no partner in their group go on to the next.
#[derive(Clone, Copy, PartialEq)]
enum Clue {
    /// All their bytes.
    Bytes,
    /// Their parts at any depth, as far as the release has left those alone.
    Parts,
    /// The same without lists and maps, which may be in another order.
    Scalars,
    /// The scalars that both sides have under the same key, however often. This is for members that may merge.
    Shared,
    Nothing,
}

/// Gives each old member a new one of its own that it `fits`, and fails at the first that has none and may not be `alone`.
///
/// That is told of the new members that are still free. It returns the old and the new members that have no partner.
pub(crate) fn pair<'a, C, E, const N: usize>(
    judge: &mut C,
    mut old: Vec<Member<'a, N>>,
    mut new: Vec<Member<'a, N>>,
    may_merge: bool,
    fits: impl Fn(&mut C, Member<'a, N>, Member<'a, N>) -> Result<bool, E>,
    alone: impl Fn(&mut C, Member<'a, N>, &[Member<'a, N>]) -> Result<(), E>,
) -> Result<[Vec<Member<'a, N>>; 2], E> {
    for clue in [Clue::Bytes, Clue::Parts, Clue::Scalars, Clue::Shared, Clue::Nothing] {
        let is_last = clue == Clue::Nothing;
        let is_needless = new.len() <= FEW && clue != Clue::Bytes && !is_last;
        if old.is_empty() || is_needless || (clue == Clue::Shared && !may_merge) {
            continue;
        }
        let [mut olds, mut news] = marked(clue, [old, new]);
        // Those that have more go first, on both sides, since one that has less may fit their partners too.
        olds.sort_unstable_by_key(|(mark, it)| (*mark, Reverse(bytes_of(it)), it.map(|it| it.0)));
        news.sort_unstable_by_key(|(mark, it)| (*mark, bytes_of(it)));
        (old, new) = Default::default();
        let mut news = news.into_iter().peekable();
        for group in olds.chunk_by(|a, b| a.0 == b.0) {
            let (mark, mut free) = (group[0].0, Vec::new());
            while let Some((own, member)) = news.next_if(|it| it.0 <= mark) {
                if own == mark { &mut free } else { &mut new }.push(member);
            }
            for twins in group.chunk_by(|a, b| a.1 == b.1) {
                // What doesn't fit one of them fits none.
                let mut misfits = Vec::new();
                'twins: for (_, member) in twins {
                    // Too many may have no clue at all.
                    while let Some(next) = free.pop_if(|_| mark != 0 || is_last) {
                        if fits(judge, *member, next)? {
                            continue 'twins;
                        }
                        misfits.push(next);
                    }
                    if is_last {
                        alone(judge, *member, &misfits)?;
                    }
                    old.push(*member);
                }
                free.extend(misfits.into_iter().rev());
            }
            new.append(&mut free);
        }
        new.extend(news.map(|it| it.1));
    }
    Ok([old, new])
}

pub(crate) fn bytes_of(member: &[Piece]) -> usize {
    member.iter().map(|it| it.0.len()).sum()
}

/// Marks each member with the sum of those clues that are as frequent after the release as before it.
fn marked<const N: usize>(clue: Clue, sides: [Vec<Member<N>>; 2]) -> [Vec<(u64, Member<N>)>; 2] {
    let clues = |member: &Member<N>, note: &mut dyn FnMut(u64)| match clue {
        Clue::Nothing | Clue::Bytes => {}
        _ => (1..)
            .step_by(2)
            .zip(member)
            .for_each(|(place, it)| note_clues(clue, *it, place, CLUE_LEVELS, note)),
    };
    let mut counts = HashMap::<u64, [u32; 2], BuildHasherDefault<Hashed>>::default();
    for (at, side) in sides.iter().enumerate() {
        side.iter().for_each(|it| clues(it, &mut |clue| counts.entry(clue).or_default()[at] += 1));
    }
    let is_kept = |it: u64| match counts[&it] {
        [old, new] if clue == Clue::Shared => old.min(new) > 0,
        [old, new] => old == new,
    };
    let mark = |member: Member<N>| {
        let mut sum = if clue == Clue::Bytes { hash(member.map(|it| it.0).as_slice()) } else { 0 };
        clues(&member, &mut |it| sum = sum.wrapping_add(if is_kept(it) { it } else { 0 }));
        sum
    };
    sides.map(|side| side.into_iter().map(|it| (mark(it), it)).collect())
}

/// Notes each part both with and without its key, since the key may be renamed, or another field gain the same value.
fn note_clues(clue: Clue, piece: Piece, key: u64, levels: usize, note: &mut dyn FnMut(u64)) {
    let item = piece.item();
    match item {
        _ if levels == 0 => {}
        Item::List(_) => piece.parts().for_each(|it| note_clues(clue, it, key, levels - 1, note)),
        Item::Map(_) => piece.entries().for_each(|[key, value]| {
            if !matches!(key.item(), Item::Text(_)) {
                note_clues(clue, key, 0, levels - 1, note);
            }
            note_clues(clue, value, hash_in_any_order(key.0), levels - 1, note);
        }),
        _ => {}
    }
    let value = match item {
        _ if clue == Clue::Parts => hash(piece.0),
        Item::List(_) | Item::Map(_) => return,
        Item::Text(bytes) | Item::Bytes(bytes) => hash(hash_in_any_order(bytes)),
        // A number may have been widened.
        Item::Unsigned(number) => hash((number as f64).to_bits()),
        Item::Signed(number) => hash((number as f64).to_bits()),
        Item::F32(number) => hash(f64::from(number).to_bits()),
        Item::F64(number) => hash(number.to_bits()),
        _ => hash(piece.0),
    };
    if clue != Clue::Shared {
        note(value);
    }
    note(value.rotate_left(32).wrapping_mul(key | 1));
}

/// A clue is a hash already.
#[derive(Default)]
struct Hashed(u64);

impl Hasher for Hashed {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = u64::from_ne_bytes(bytes.try_into().expect("a clue is a `u64`"));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
