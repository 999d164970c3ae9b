//! Proposes which element of a collection became which, since a set comes back in another order.
//!
//! Nothing here is believed: each pair is then compared in full. A bad proposal costs time, or at worst a refusal.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use decant_wire::item::Item;
use decant_wire::typed::hash_in_any_order;

use crate::leaves::{Leaf, hash_of_scalar};
use crate::piece::{Piece, hash};

/// So few elements are simply compared each with each.
pub(crate) const FEW: usize = 4;

/// A leaf that more members have than these proposes none of them.
pub(crate) const RARE: usize = 1024;

/// To pass over so many of those costs as much as a byte of a misfit.
const HOLDERS_PER_BYTE: usize = 16;

/// If so many proposals fail before any holds, the release probably loses a part of each member.
const HOPELESS: usize = 4096;

/// No clues are taken from further inside a member, since each level of a tree would take them again.
pub(crate) const CLUE_LEVELS: usize = 16;

/// An element, or a key and its value.
pub(crate) type Member<'a, const N: usize> = [Piece<'a>; N];

/// What the members are grouped by in one round. Those that find no partner in their group go on to the next.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Clue {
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

/// The old members and the new ones.
pub(crate) type Sides<'a, const N: usize> = [Vec<Member<'a, N>>; 2];

/// Gives each old member a new one of its own that it `fits`, among those with the same clues. It returns the rest.
///
/// If the clue is nothing, it fails at the first that has none and may not be `alone`. That is told of the new members
/// that are still free.
pub(crate) fn pair_by<'a, C, E, const N: usize>(
    clue: Clue,
    judge: &mut C,
    sides: Sides<'a, N>,
    fits: impl Fn(&mut C, Member<'a, N>, Member<'a, N>) -> Result<bool, E>,
    alone: impl Fn(&mut C, Member<'a, N>, &[Member<'a, N>]) -> Result<(), E>,
) -> Result<Sides<'a, N>, E> {
    let is_last = clue == Clue::Nothing;
    let [mut olds, mut news] = marked(clue, sides);
    // Those that have more go first, on both sides, since one that has less may fit their partners too.
    olds.sort_unstable_by_key(|(mark, it)| (*mark, Reverse(bytes_of(it)), it.map(|it| it.0)));
    news.sort_unstable_by_key(|(mark, it)| (*mark, bytes_of(it), it.map(|it| it.0)));
    let (mut old, mut new) = (Vec::new(), Vec::new());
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
    Ok([old, new])
}

/// The same among those that have an old member's rarest leaf, and its others as far as any new one has them.
///
/// This needs no part to be as frequent as it was, and so finds members that merge, or that gain fields with any values.
pub(crate) fn pair_by_rarest<'a, C, E, const N: usize>(
    judge: &mut C,
    [mut old, mut new]: Sides<'a, N>,
    leaves: impl Fn(&mut C, Member<'a, N>) -> Vec<Leaf>,
    pay: impl Fn(&mut C, usize) -> Result<(), E>,
    fits: impl Fn(&mut C, Member<'a, N>, Member<'a, N>) -> Result<bool, E>,
) -> Result<Sides<'a, N>, E> {
    // All of a member's clues in two words, which rule out most of those that lack one.
    let bits = |clue: u64| 1_u128 << (clue % 128) | 1 << (clue / 128 % 128);
    // Those that have more go first. Of the new ones that have all of that, the smallest is most likely their own.
    old.sort_unstable_by_key(|it| (Reverse(bytes_of(it)), it.map(|it| it.0)));
    let mut old = Vec::from_iter(old.chunk_by(|a, b| a == b).map(|it| (leaves(judge, it[0]), it)));
    old.sort_by_key(|it| Reverse(it.0.len()));
    new.sort_by_cached_key(|it| (leaves(judge, *it).len(), bytes_of(it), it.map(|it| it.0)));
    let mut holders = Vec::new();
    for (at, member) in new.iter().enumerate() {
        let scalars = leaves(judge, *member).into_iter().filter(|it| it.is_scalar);
        let clues = Vec::from_iter(scalars.flat_map(|it| [it.value, it.hash()]));
        let all_bits = clues.iter().fold(0, |all, it| all | bits(*it));
        holders.extend(clues.into_iter().map(|clue| (clue, at, all_bits)));
    }
    holders.sort_unstable();
    holders.dedup();
    let by_clue: HashMap<_, _, BuildHasherDefault<Hashed>> =
        holders.chunk_by(|a, b| a.0 == b.0).map(|it| (it[0].0, it)).collect();
    let (mut is_taken, mut unpaired) = (vec![false; new.len()], Vec::new());
    let (mut found, mut missed) = (0, 0);
    for (mut own, twins) in old {
        if found == 0 && missed > HOPELESS {
            unpaired.extend(twins);
            continue;
        }
        own.retain(|it| it.is_scalar);
        let (mut left, mut taken) = (twins, None);
        // Places mislead if a field is renamed, and another variant keeps that name.
        for with_places in [true, false] {
            let places = own.iter().filter(|_| with_places).map(|it| it.hash());
            let clues = own.iter().map(|it| it.value).chain(places);
            let known = Vec::from_iter(clues.filter_map(|it| by_clue.get(&it).copied()));
            let wanted = known.iter().fold(0, |all, it| all | bits(it[0].0));
            let rarest = known.into_iter().min_by_key(|it| it.len()).filter(|it| it.len() <= RARE);
            let rarest = rarest.unwrap_or_default();
            pay(judge, rarest.len() / HOLDERS_PER_BYTE)?;
            for &(_, at, _) in rarest.iter().filter(|it| it.2 & wanted == wanted) {
                let [member, rest @ ..] = left else { break };
                // Twins seldom come to differ, and a spare one must not take another's partner.
                if taken.is_some_and(|it| it != new[at]) {
                    break;
                }
                if is_taken[at] {
                    continue;
                } else if fits(judge, *member, new[at])? {
                    (is_taken[at], left, taken) = (true, rest, Some(new[at]));
                } else {
                    missed += 1;
                }
            }
            if taken.is_some() {
                break;
            }
        }
        unpaired.extend(left);
        found += usize::from(taken.is_some());
    }
    Ok([unpaired, new.into_iter().zip(is_taken).filter(|it| !it.1).map(|it| it.0).collect()])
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
        _ => hash_of_scalar(piece),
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
