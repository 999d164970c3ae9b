//! Finds which member of a collection became which, and pays for each wrong guess from one budget.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use super::{Check, Loss, Lost, Verdict};
use crate::Format;
use crate::leaves::{Leaf, Leaves, Outlines, gained};
use crate::pairing::{
    CLUE_LEVELS, Clue, FEW, Member, RARE, Sides, bytes_of, pair_by, pair_by_rarest,
};
use crate::piece::Piece;
use crate::shape::Segment;

/// A misfit is remembered if it had more misfits than these within it.
const MISFITS_TO_REPEAT: usize = 16;

/// A loss is named after the clearest of so many.
const MISFITS_TO_EXPLAIN: usize = 16 << 10;

/// A collection with more members on both sides is large.
const MANY: usize = 16;

/// Any misfit in such a one takes about as long as these bytes of a large member.
const MISFIT_BYTES: usize = 32;

impl<'a> Check<'a> {
    /// Finds a new member for each old one of a collection, unless that may be `missing`.
    pub(super) fn pair<const N: usize>(
        &mut self,
        format: &'a Format,
        sides: Sides<'a, N>,
        compare: impl Fn(&mut Self, Member<'a, N>, Member<'a, N>) -> Verdict<'a>,
        missing: impl Fn(&mut Self, Member<'a, N>) -> Verdict<'a>,
    ) -> Verdict<'a> {
        let is_search = sides.iter().all(|it| it.len() > MANY);
        let compare =
            |it: &mut Self, old, new| it.candidate(old, new, is_search, |it| compare(it, old, new));
        let (may_go, was_choosing) = (self.are_elements_retired(), self.is_choosing);
        self.is_choosing |= sides[1].len() > 1 || (may_go && sides[0].len() > 1);
        let verdict = match may_go {
            true => self.pair_those_that_stay(format, sides, compare, missing),
            false => self.pair_all(format, sides, compare, missing),
        };
        self.is_choosing = was_choosing;
        verdict
    }

    fn pair_all<const N: usize>(
        &mut self,
        format: &'a Format,
        sides: Sides<'a, N>,
        compare: impl Fn(&mut Self, Member<'a, N>, Member<'a, N>) -> Verdict<'a>,
        missing: impl Fn(&mut Self, Member<'a, N>) -> Verdict<'a>,
    ) -> Verdict<'a> {
        let fits = |it: &mut Self, old, new| is_fit(compare(it, old, new));
        let alone = |it: &mut Self, old, free: &[Member<'a, N>]| {
            missing(it, old)
                .map_err(|loss| clearest(loss, free.iter().map(|new| compare(it, old, *new))))
        };
        let rest = self.pair_by_clues(format, sides, fits)?;
        pair_by(Clue::Nothing, self, rest, fits, alone).map(drop)
    }

    /// Finds an old member for each new one, as long as old ones are left.
    fn pair_those_that_stay<const N: usize>(
        &mut self,
        format: &'a Format,
        mut sides: Sides<'a, N>,
        compare: impl Fn(&mut Self, Member<'a, N>, Member<'a, N>) -> Verdict<'a>,
        missing: impl Fn(&mut Self, Member<'a, N>) -> Verdict<'a>,
    ) -> Verdict<'a> {
        let pairs = RefCell::new(Vec::new());
        let fits = |it: &mut Self, old, new| {
            let fits = is_fit(compare(it, old, new))?;
            pairs.borrow_mut().extend(fits.then_some([old, new]));
            Ok(fits)
        };
        let alone = |it: &mut Self, new, free: &[Member<'a, N>]| {
            if free.is_empty() {
                return Ok(());
            }
            // One of these hasn't gone, but has lost a part.
            let loss = Loss {
                path: [&it.path[..], &[Segment::Element(0)]].concat(),
                ..it.loss(Lost::Value)
            };
            Err(clearest(loss, free.iter().map(|old| compare(it, *old, new))))
        };
        // If only twins have merged, the clues hold without them, and are faster than a search by the rarest leaf.
        let mut twins = Vec::new();
        if sides[1].len() > RARE {
            let mut seen = HashSet::new();
            twins.extend(sides[0].extract_if(.., |it| !seen.insert(it.map(|it| it.0))));
            if sides[0].len() != sides[1].len() {
                sides[0].append(&mut twins);
            }
        }
        let [mut old, mut new] = self.pair_by_clues(format, sides, fits)?;
        if !new.is_empty() {
            old.append(&mut twins);
        }
        if old.len() > new.len() && new.len() > FEW {
            // If the release loses a part of each, the next round would spend the budget and not name that.
            let both = [vec![new[0]], old.clone()];
            pair_by(
                Clue::Nothing,
                self,
                both,
                |it, new, old| is_fit(compare(it, old, new)),
                alone,
            )?;
            [old, new] = pair_by(Clue::Shared, self, [old, new], fits, |_, _, _| Ok(()))?;
        }
        let [_, mut gone] =
            pair_by(Clue::Nothing, self, [new, old], |it, new, old| fits(it, old, new), alone)?;
        gone.sort_unstable_by_key(|it| it.map(|it| it.0));
        gone.dedup();
        gone.iter().chain(&twins).try_for_each(|old| missing(self, *old))?;
        let sought_traces = std::mem::replace(&mut self.seeks_traces, true);
        let verdict = self.have_gone(format, gone, pairs.into_inner(), compare);
        self.seeks_traces = sought_traces;
        verdict
    }

    /// Pairs those members that something proposes, and returns the rest.
    fn pair_by_clues<const N: usize>(
        &mut self,
        format: &'a Format,
        mut sides: Sides<'a, N>,
        fits: impl Fn(&mut Self, Member<'a, N>, Member<'a, N>) -> Result<bool, Loss<'a>>,
    ) -> Result<Sides<'a, N>, Loss<'a>> {
        let leaves = |it: &mut Self, member: Member<'a, N>| {
            it.leaves(format, &member, it.path.len() + CLUE_LEVELS)
        };
        // Where members merge, few parts are as frequent as they were. And one fits many whose lists are shorter.
        let [bytes, parts, scalars] = [(Clue::Bytes, 0), (Clue::Parts, FEW), (Clue::Scalars, FEW)]
            .map(|(clue, few)| (Some(clue), few));
        let is_large_and_even = sides[1].len() > RARE && sides[0].len() == sides[1].len();
        let rounds = match self.reader.has_retired_elements() && !is_large_and_even {
            true => [bytes, (None, 1), parts, scalars],
            false => [bytes, parts, scalars, (None, FEW)],
        };
        for (clue, few) in rounds {
            if self.is_worth_a_round(&sides, few) {
                sides = match clue {
                    Some(clue) => pair_by(clue, self, sides, &fits, |_, _, _| Ok(()))?,
                    None => pair_by_rarest(self, sides, leaves, Self::spend, &fits)?,
                };
            }
        }
        Ok(sides)
    }

    /// Whether old members are left, and more than a `few` new ones. It notes the price of searching them.
    fn is_worth_a_round<const N: usize>(&mut self, sides: &Sides<'a, N>, few: usize) -> bool {
        let is_worth = !sides[0].is_empty() && sides[1].len() > few;
        if is_worth {
            self.unpaid += sides.iter().flatten().map(|it| bytes_of(it)).sum::<usize>();
        }
        is_worth
    }

    /// Fails if one that seems to have `gone` may have stayed and lost a part.
    ///
    /// A spare member with fewer fields fits what has become of such a one, and would hide that. It may also have taken
    /// the partner of one that is whole, which then gets that back.
    fn have_gone<const N: usize>(
        &mut self,
        format: &'a Format,
        gone: Vec<Member<'a, N>>,
        mut pairs: Vec<[Member<'a, N>; 2]>,
        compare: impl Fn(&mut Self, Member<'a, N>, Member<'a, N>) -> Verdict<'a>,
    ) -> Verdict<'a> {
        let leaves = |it: &mut Self, member: Member<'a, N>| {
            it.unpaid += bytes_of(&member);
            it.leaves(format, &member, usize::MAX)
        };
        let gains = |it: &mut Self, [old, new]: [Member<'a, N>; 2]| {
            gained(&leaves(it, old), leaves(it, new))
        };
        while !gone.is_empty() {
            let stayed = Outlines::of(pairs.iter().map(|[old, _]| leaves(self, *old)));
            if gone.iter().all(|old| stayed.has(&leaves(self, *old))) {
                break;
            }
            // A leaf that has only moved makes a weak suspect, which may well have other values.
            let mut gainers = HashMap::<u64, Vec<(usize, bool)>>::new();
            for (at, pair) in pairs.iter().enumerate() {
                let [gained, moved] = gains(self, *pair);
                gained
                    .iter()
                    .for_each(|it| gainers.entry(it.trace()).or_default().push((at, false)));
                moved.iter().for_each(|it| gainers.entry(it.hash()).or_default().push((at, true)));
            }
            let (mut verdict, mut is_settled) = (Ok(()), true);
            for &old in &gone {
                let own = leaves(self, old);
                let mut suspects: Vec<_> = own
                    .iter()
                    .flat_map(|it| [it.trace(), it.hash()])
                    .filter_map(|it| gainers.get(&it))
                    .flatten()
                    .copied()
                    .collect();
                let (mut is_whole, mut loss) = (stayed.has(&own), None);
                if !is_whole {
                    self.spend(stayed.len() * (4 + own.len()))?;
                    suspects.extend(stayed.within(&own).map(|at| (at, false)));
                }
                self.spend(suspects.len() * bytes_of(&old))?;
                suspects.sort_unstable();
                suspects.dedup_by_key(|it| it.0);
                for (at, is_weak) in suspects {
                    let new = pairs[at][1];
                    match compare(self, old, new) {
                        Ok(())
                            if gains(self, [old, new])[0].len()
                                < gains(self, pairs[at])[0].len() =>
                        {
                            (pairs[at][0], is_settled) = (old, false);
                        }
                        Ok(()) => is_whole = true,
                        Err(it) if it.sort == Lost::Patience => return Err(it),
                        Err(it) if is_weak && it.sort == Lost::Value => {}
                        Err(it) => loss = loss.or((!it.is_traceless).then_some(it)),
                    }
                }
                verdict = verdict.and(loss.filter(|_| !is_whole).map_or(Ok(()), Err));
            }
            if is_settled {
                return verdict;
            }
            self.spend(pairs.iter().flatten().chain(&gone).map(|it| bytes_of(it)).sum())?;
        }
        Ok(())
    }

    /// Fails if a key's new value may be what is left of its own, though another entry's may fit it too.
    pub(super) fn is_no_remains(
        &mut self,
        map: &'a Format,
        old: Piece<'a>,
        new: Piece<'a>,
    ) -> Verdict<'a> {
        let sought_traces = std::mem::replace(&mut self.seeks_traces, true);
        let verdict = self.inner(map, Segment::Value, old, new);
        self.seeks_traces = sought_traces;
        let Err(loss) = verdict else { return Ok(()) };
        let is_remains = match loss.sort {
            Lost::Value => false,
            // Another entry's set is seldom this one's list without its twins.
            Lost::Elements => {
                let way = loss.path.iter().take(loss.path.len().saturating_sub(1));
                let format =
                    way.copied().try_fold(&self.shape.root, |it, step| self.shape.enter(it, step));
                let is_set = matches!(format.map(|it| self.shape.unwrap(it)), Some(Format::Set(_)));
                let mut scalars = |piece| {
                    let leaves = self.leaves(map, &[piece], usize::MAX).into_iter();
                    HashSet::<u64>::from_iter(leaves.filter(|it| it.is_scalar).map(|it| it.value))
                };
                is_set && !loss.is_traceless && scalars(old).is_subset(&scalars(new))
            }
            Lost::Field | Lost::Digits(_) | Lost::Patience => !loss.is_traceless,
        };
        if is_remains { Err(loss) } else { Ok(()) }
    }

    /// Pays for a search that compares nothing.
    fn spend(&mut self, bytes: usize) -> Verdict<'a> {
        let paid = self.budget.spend(bytes).and(self.searches.spend(bytes));
        self.afforded(paid)
    }

    /// Those of an element, a value or an entry of the collection at the path.
    fn leaves(
        &mut self,
        format: &'a Format,
        member: &[Piece<'a>],
        most_levels: usize,
    ) -> Vec<Leaf> {
        let (reader, member_level) = (self.reader, self.path.len() + 1);
        let mut leaves =
            Leaves { reader, path: &mut self.path, member_level, most_levels, all: Vec::new() };
        match (member, self.shape.unwrap(format)) {
            (&[key, value], _) => leaves.add_entry(format, [key, value], 0),
            (_, Format::Map(..)) => leaves.add(format, Segment::Value, member[0], 0),
            _ => leaves.add(format, Segment::Element(0), member[0], 0),
        }
        leaves.all
    }

    /// Compares two members that may be no pair, at a price if they aren't.
    pub(super) fn candidate<const N: usize>(
        &mut self,
        old: Member<'a, N>,
        new: Member<'a, N>,
        is_search: bool,
        compare: impl FnOnce(&mut Self) -> Verdict<'a>,
    ) -> Verdict<'a> {
        let (addresses, wasted) = ([old, new].map(|it| it[0].0.as_ptr().addr()), self.wasted);
        if let Some(loss) = self.misfits.get(&addresses).filter(|_| !self.seeks_traces) {
            return Err(loss.clone());
        }
        let unpaid = self.unpaid;
        let Err(loss) = compare(self) else { return Ok(()) };
        let mut price = bytes_of(&old).min(bytes_of(&new)) + bytes_of(&new);
        if is_search {
            let within = std::mem::replace(&mut self.unpaid, unpaid) - unpaid;
            let paid = self.searches.spend(MISFIT_BYTES + price + within);
            self.afforded(paid)?;
        }
        if self.wasted > wasted + MISFITS_TO_REPEAT {
            self.misfits.insert(addresses, loss.clone());
            price += size_of_val(&*loss.path);
        }
        self.wasted += 1;
        let paid = self.budget.spend(price);
        self.afforded(paid).and(Err(loss))
    }
}

/// A misfit is no failure, unless the budget is spent.
fn is_fit(verdict: Verdict<'_>) -> Result<bool, Loss<'_>> {
    match verdict {
        Err(loss) if loss.sort == Lost::Patience => Err(loss),
        verdict => Ok(verdict.is_ok()),
    }
}

/// The loss that says best why a member has no partner.
fn clearest<'a>(first: Loss<'a>, verdicts: impl Iterator<Item = Verdict<'a>>) -> Loss<'a> {
    let losses = verdicts
        .take(MISFITS_TO_EXPLAIN)
        .filter_map(Result::err)
        .take_while(|it| it.sort != Lost::Patience);
    losses.fold(first, |a, b| std::cmp::max_by_key(b, a, |it| (it.sort, it.path.len())))
}
