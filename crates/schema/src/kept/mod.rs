//! Shows that all of a value is in what a type has made of it. What can't be shown counts as lost.
//!
//! There is one rule: each old part needs a new part of its own, with the same value under the same name.
//! So whatever passes is there in the new bytes, however the type came by it. These are all the exceptions:
//!
//! - A field or a variant may have another name if its shape or a [trial](crate::trials) shows the alias.
//! - Order doesn't count in a list, a map or a text, since each may be made of a set. In a tuple it does.
//! - A field may be missing if it was `None`, or if it was empty, and the type reads it and then leaves it out for that.
//! - A retired field doesn't count. Retired elements may go, and then the rule holds the other way round: each new element
//!   needs an old one of its own, and must have all of that.

mod members;

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use decant_wire::item::Item;
use decant_wire::typed::{self, Label, Labels, Sort, hash_in_any_order};

use crate::order::{Free, is_reordered};
use crate::pairing::Member;
use crate::piece::{Entry, Piece, Value, hash};
use crate::reader::Retired;
use crate::shape::Segment;
use crate::trials::{Budget, Rewrite, Site, Spent, Time, Trials};
use crate::{Format, Reader, Shape};

/// Whether an old part and a new one, which differ only in their order, do so by chance.
type IsByChance<'a> = &'a dyn Fn(Range<usize>, Range<usize>) -> bool;

/// Fails unless `new`, which `rewrite` makes of `old`, has all of that.
pub(crate) fn require_kept(
    reader: &Reader,
    (rewrite, is_by_chance): (Rewrite, IsByChance),
    old: &[u8],
    (new, labels): (&[u8], &Labels),
    (free, time): (Free, Time),
) -> Result<(), String> {
    let values = [old, new].map(Value::of);
    let ([old, new], shape) = (values.each_ref().map(Value::whole), reader.shape());
    // A body without fields is read in any of its spellings.
    if matches!(old.item(), Item::Nil | Item::List(0) | Item::Map(0)) {
        return Ok(());
    }
    // Pairing can spend its budget, and a build must be able to load whatever it has saved.
    if is_reordered(old, new, labels, free) {
        return Ok(());
    }
    let check = |rewrite| {
        let trials = Trials::new(rewrite, [old, new], reader.has_retired_elements(), time);
        let (budget, searches) = (Budget::of(old, time), Budget::for_searches(time));
        let (sites, renames, path, misfits) = Default::default();
        let (variants, wasted, unpaid, is_choosing) = (None, 0, 0, false);
        let mut check = Check {
            reader,
            shape,
            new,
            labels,
            trials,
            is_by_chance,
            variants,
            sites,
            renames,
            budget,
            searches,
            seeks_traces: false,
            wasted,
            unpaid,
            misfits,
            path,
            is_choosing,
        };
        (check.part(&shape.root, old, new), check.trials.were_wanted)
    };
    // A value that has only gained fields or changed its order must never depend on trials.
    let verdict = match check(None) {
        (Err(_), true) => check(Some(rewrite)).0,
        (verdict, _) => verdict,
    };
    verdict.map_err(|Loss { sort, path, .. }| {
        let place = shape.describe(&path);
        match sort {
            Lost::Value => format!("this build would change the value of `{place:.100}`"),
            Lost::Elements => format!("this build would drop or merge some of `{place:.100}`"),
            Lost::Field => format!("this build doesn't know its field `{place:.100}`"),
            Lost::Digits(bits) => {
                format!("this build would round {:?} at `{place:.100}`", f64::from_bits(bits))
            }
            Lost::Patience => {
                format!("this build changes too much to be checked for losses in `{place:.100}`")
            }
        }
    })
}

/// Where an element fits none of several, the greatest of these says best why.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lost {
    Value,
    Elements,
    Field,
    /// Of the `f64` with these bits.
    Digits(u64),
    Patience,
}

#[derive(Clone)]
struct Loss<'a> {
    sort: Lost,
    path: Vec<Segment<'a>>,
    /// Whether the new value shows no trace of the old part: it is empty there, or is another variant.
    is_traceless: bool,
}

type Verdict<'a> = Result<(), Loss<'a>>;

struct Check<'a> {
    reader: &'a Reader,
    shape: &'a Shape,
    new: Piece<'a>,
    labels: &'a Labels,
    /// The variants and tags that the new value has, by their origins. These are no aliases, and need no trials.
    variants: Option<HashSet<(u64, &'a [u8])>>,
    trials: Trials<'a>,
    is_by_chance: IsByChance<'a>,
    /// Those that some map has had.
    sites: HashSet<Site>,
    /// The new keys of old ones, from maps that have turned out to be a pair.
    renames: HashMap<(Site, &'a [u8]), Piece<'a>>,
    /// For comparing elements that turn out to be no pair, and how many those were.
    budget: Budget,
    wasted: usize,
    /// For the same in large collections, at a higher price.
    searches: Budget,
    /// Whether the old part seems to have gone, so that it matters which losses are traceless.
    seeks_traces: bool,
    /// The bytes that were searched for clues. A misfit pays for those within it.
    unpaid: usize,
    /// The costly ones, by their addresses. Each level of nested lists would otherwise compare them again.
    misfits: HashMap<[usize; 2], Loss<'a>>,
    path: Vec<Segment<'a>>,
    /// Whether a partner is sought among several. One with more elements is then taken for another's.
    is_choosing: bool,
}

/// An old map, and the new one in its place.
#[derive(Clone, Copy)]
struct Maps<'a> {
    format: &'a Format,
    old: Piece<'a>,
    label: Label,
    variant: Site,
    /// The same with the keys that are gone. In a set the old map may be another variant, whose trials say nothing of this one.
    site: Site,
}

impl<'a> Check<'a> {
    fn part(&mut self, format: &'a Format, old: Piece<'a>, new: Piece<'a>) -> Verdict<'a> {
        if old == new {
            return Ok(());
        }
        let format = self.shape.unwrap(format);
        match (old.item(), new.item()) {
            (Item::List(count), Item::List(others)) if count > others => {
                self.in_any_order(format, old, new, Lost::Elements)
            }
            (Item::List(count), Item::List(others)) => {
                let is_tuple = |it: &Self| it.label(new).is_some_and(|it| it.sort == Sort::Tuple);
                if count < others && self.is_choosing && !is_tuple(self) {
                    return Err(self.loss(Lost::Value));
                }
                let verdict = self.in_order(format, old, new.parts());
                let is_spent = verdict.as_ref().is_err_and(|it| it.sort == Lost::Patience);
                if verdict.is_ok() || is_spent || count == 1 || count < others || is_tuple(self) {
                    return verdict;
                }
                self.in_any_order(format, old, new, Lost::Value)
            }
            // A struct can be read from a list.
            (Item::List(count), Item::Map(others)) if count <= others => {
                self.in_order(format, old, new.entries().map(|[_, value]| value))
            }
            (Item::Map(_), Item::Map(_)) if old.is_reordered_as(new) => Ok(()),
            (Item::Map(_), Item::Map(_)) => self.map(format, old, new),
            (Item::Bytes(bytes), Item::List(count)) if bytes.len() > count as usize => {
                self.within(Segment::Element(0), |it| it.gone(Lost::Elements))
            }
            (Item::Text(_), Item::Text(_)) if self.is_alias(old, old, new)? => Ok(()),
            _ if self.label(new).is_some_and(|it| it.sort == Sort::Variant) => {
                Err(self.loss(Lost::Value))
            }
            _ => self.scalar(old, new).map_err(|sort| self.loss(sort)),
        }
    }

    /// Compares a number, a text or bytes, which may have been widened or be written in another way.
    fn scalar(&self, old: Piece, new: Piece) -> Result<(), Lost> {
        let bytes = |piece: Piece| match piece.item() {
            Item::Text(bytes) | Item::Bytes(bytes) => Some(hash_in_any_order(bytes)),
            Item::List(_) => {
                let bytes = typed::read::<Vec<u8>>(piece.0).ok();
                bytes.map(|it| hash_in_any_order(&it))
            }
            _ => None,
        };
        let is_kept = match (Number::of(old), Number::of(new), new.item()) {
            (Some(old), Some(new), _) if old != new && old.is_rounded_to(new) => {
                return Err(Lost::Digits(old.nearest().to_bits()));
            }
            (Some(old), Some(new), _) => old == new,
            // This is how a number of 128 bits is written.
            (Some(Number::Whole(old)), _, Item::Bytes(new)) => new == old.to_be_bytes(),
            (.., Item::List(0) | Item::Map(0)) if old.is_nil() => true,
            _ => bytes(old).is_some_and(|it| Some(it) == bytes(new)),
        };
        if is_kept { Ok(()) } else { Err(Lost::Value) }
    }

    fn in_order(
        &mut self,
        format: &'a Format,
        old: Piece<'a>,
        new: impl Iterator<Item = Piece<'a>>,
    ) -> Verdict<'a> {
        (0..).zip(old.parts().zip(new)).try_for_each(|(index, (old, new))| {
            self.candidate([old], [new], false, |it| {
                it.inner(format, Segment::Element(index), old, new)
            })
        })
    }

    fn in_any_order(
        &mut self,
        format: &'a Format,
        old: Piece<'a>,
        new: Piece<'a>,
        sort: Lost,
    ) -> Verdict<'a> {
        if old.is_reordered_as(new) {
            return Ok(());
        }
        let (each, members) =
            (Segment::Element(0), |it: Piece<'a>| it.parts().map(|it| [it]).collect());
        self.pair(
            format,
            [members(old), members(new)],
            |it, [old], [new]| it.inner(format, each, old, new),
            |it, _| it.within(each, |it| it.gone(sort)),
        )
    }

    /// Tags and keys come before values. A map of another variant then fails before any trial about those.
    fn map(&mut self, format: &'a Format, old: Piece<'a>, new: Piece<'a>) -> Verdict<'a> {
        let mut entries = Vec::from_iter(new.entries());
        entries.sort_by_key(|[key, _]| key.0);
        let mut is_taken = vec![false; entries.len()];
        let (mut unpaired, mut pairs) = (Vec::new(), Vec::new());
        for entry @ [key, value] in old.entries() {
            let first = entries.partition_point(|it| it[0].0 < key.0);
            let mut same = (first..entries.len()).take_while(|at| entries[*at][0] == key);
            let Some(at) = same.find(|at| !is_taken[*at]) else {
                unpaired.push(entry);
                continue;
            };
            is_taken[at] = true;
            match entries[at][1] {
                same if same == value => {}
                // A field that isn't read has its default, which may be the same in another order.
                _ if matches!(format, Format::Struct(_))
                    && self.shape.enter(format, segment_of(key)).is_none() =>
                {
                    if !self.is_reordered_by_chance(value, entries[at][1]) {
                        self.within(segment_of(key), |it| Err(it.loss(Lost::Field)))?
                    }
                }
                tag if tag.text().is_some() && self.is_name(tag) => {
                    self.inner(format, segment_of(key), value, tag)?
                }
                _ => pairs.push([entry, entries[at]]),
            }
        }
        // A new field has the name of a flattened one, and nothing says which of them has got the value.
        let is_twin = |at: &usize| entries[at - 1][0] == entries[*at][0] && !is_taken[*at];
        if let Some(at) = (1..entries.len()).find(is_twin) {
            self.within(segment_of(entries[at][0]), |it| Err(it.loss(Lost::Value)))?;
        }
        if self.is_choosing && self.label(new).is_some_and(|it| it.sort == Sort::Map) {
            let gained = entries
                .iter()
                .zip(&is_taken)
                .filter(|(it, is_taken)| !**is_taken && !self.is_name(it[0]));
            if gained.count() > unpaired.len() {
                return Err(self.loss(Lost::Value));
            }
        }
        if unpaired.is_empty() {
            return self.values(format, &pairs);
        }
        if entries.len() < old.entries().count() && self.are_elements_retired() {
            pairs.iter().try_for_each(|[old, new]| self.is_no_remains(format, old[1], new[1]))?;
            // Of keys that merge, a map keeps the first one with the last one's value.
            let olds =
                pairs.iter().map(|[old, _]| old).chain(&unpaired).map(|it| [it[1]]).collect();
            let news = pairs.drain(..).map(|[_, new]| [new[1]]).collect();
            let compare = |it: &mut Self, [old]: Member<'a, 1>, [new]: Member<'a, 1>| {
                it.inner(format, Segment::Value, old, new)
            };
            self.pair(format, [olds, news], compare, |_, _| Ok(()))?;
        }
        let label = self.label(new).ok_or_else(|| self.loss(Lost::Value))?;
        let variant = self.site(new, label);
        let site = unpaired.iter().map(|[key, _]| hash(key.0)).fold(variant, u64::wrapping_add);
        let (maps, is_first) =
            (Maps { format, old, label, variant, site }, self.sites.insert(site));
        let gained = entries.into_iter().zip(is_taken).filter(|it| !it.1).map(|it| it.0);
        let renamed = self.other_keys(maps, unpaired, gained)?;
        self.values(format, &pairs)?;
        self.values(format, &renamed)?;
        // An earlier map may have been another variant and no pair, so its answers are checked on one that is.
        let own = if is_first { maps } else { Maps { site: hash(old.start()), ..maps } };
        for [entry @ [key, _], [new, _]] in renamed {
            let is_renamed = self.is_renamed(own, entry, new);
            if self.afforded(is_renamed)? {
                self.renames.insert((variant, key.0), new);
            } else {
                self.within(segment_of(key), |it| Err(it.loss(Lost::Field)))?;
            }
        }
        Ok(())
    }

    /// Whether a field that isn't read differs only in the order of what is hashed, or is made of such a thing.
    fn is_reordered_by_chance(&self, old: Piece, new: Piece) -> bool {
        let is_reordered = |free| is_reordered(old, new, self.labels, free);
        is_reordered(Free::Hashed)
            || (is_reordered(Free::AsWhenSaved) && (self.is_by_chance)(old.range(), new.range()))
    }

    fn are_elements_retired(&mut self) -> bool {
        self.retired_at(Segment::Element(0)) != Retired::Nothing
    }

    fn retired_at(&mut self, segment: Segment<'a>) -> Retired {
        self.path.push(segment);
        let retired = self.reader.retired_at(&self.path);
        self.path.pop();
        retired
    }

    /// Whether the element at the path may have gone.
    fn gone(&self, sort: Lost) -> Verdict<'a> {
        if self.reader.retired_at(&self.path) == Retired::Nothing {
            Err(self.loss(sort))
        } else {
            Ok(())
        }
    }

    fn values(&mut self, format: &'a Format, pairs: &[[Entry<'a>; 2]]) -> Verdict<'a> {
        pairs
            .iter()
            .try_for_each(|&[[key, old], [_, new]]| self.inner(format, segment_of(key), old, new))
    }

    /// Looks for the old entries whose keys are gone among those that the map has gained.
    ///
    /// It returns the renamed fields and variants, whose values are yet to be compared.
    fn other_keys(
        &mut self,
        maps: Maps<'a>,
        old: Vec<Entry<'a>>,
        gained: impl Iterator<Item = Entry<'a>>,
    ) -> Result<Vec<[Entry<'a>; 2]>, Loss<'a>> {
        let (mut named, keyed): (Vec<_>, _) =
            gained.partition(|[key, _]| maps.label.sort != Sort::Map || self.is_name(*key));
        let (mut unpaired, mut renamed) = (Vec::new(), Vec::new());
        for entry in old {
            let mut answers =
                (0..).zip(&named).map(|(at, new)| (at, self.is_renamed(maps, entry, new[0])));
            let Some((at, answer)) = answers.find(|it| !matches!(it.1, Ok(false))) else {
                unpaired.push(entry);
                continue;
            };
            self.afforded(answer)?;
            renamed.push([entry, named.swap_remove(at)]);
        }
        self.pair(
            maps.format,
            [unpaired, keyed],
            |it, [key, value], new| {
                if !it.is_alias(key, value, new[0])? {
                    it.inner(maps.format, Segment::Key, key, new[0])?;
                }
                it.inner(maps.format, segment_of(key), value, new[1])
            },
            |it, old| it.within(segment_of(old[0]), |it| it.missing(maps, old)),
        )?;
        Ok(renamed)
    }

    /// Whether the key of an old entry is an alias of this field or variant.
    fn is_renamed(
        &mut self,
        maps: Maps<'a>,
        old: Entry<'a>,
        new: Piece<'a>,
    ) -> Result<bool, Spent> {
        let Maps { format, label: Label { sort, .. }, site, .. } = maps;
        if let Some(known) = self.renames.get(&(maps.variant, old[0].0)) {
            return Ok(*known == new);
        }
        let is_own = match sort {
            Sort::Variant => self.is_written(maps.label.origin, old[0]),
            _ => self.labels.left_out(maps.label).any(|it| Some(it) == old[0].text()),
        };
        if is_own || self.retired_at(segment_of(old[0])) != Retired::Nothing {
            return Ok(false);
        }
        // A field that was `None` may be missing anyway. Each combination of those would have trials of its own.
        if sort == Sort::Map
            && old[1].is_nil()
            && self.trials.is_field(maps.label.origin, maps.old, old)?
        {
            return Ok(false);
        }
        if let Format::Struct(fields) = format {
            // A shape lacks the aliases of a field for which no value can be made up, and lists them as fields.
            match old[0].text().and_then(|name| fields.iter().find(|it| it.is_read_from(name))) {
                Some(field) if field.aliases.is_empty() => {}
                field => return Ok(field.is_some_and(|it| Some(&*it.name) == new.text())),
            }
        }
        if sort != Sort::Variant && self.trials.is_field(site, maps.old, old)? {
            return self.trials.is_field_alias(site, maps.old, old, new);
        }
        // The key of a flattened type may be a variant too.
        Ok(sort != Sort::Struct && self.trials.is_variant_alias(site, old, new)?)
    }

    /// Whether an old entry may have no new one.
    fn missing(&mut self, maps: Maps<'a>, entry @ [key, value]: Entry<'a>) -> Verdict<'a> {
        if self.gone(Lost::Elements).is_ok() {
            return Ok(());
        }
        let Some(name) = key.text().filter(|_| !matches!(maps.format, Format::Map(..))) else {
            return Err(self.loss(Lost::Elements));
        };
        let is_left_out = |own: &str| self.labels.left_out(maps.label).any(|it| it == own);
        let place = self.shape.enter(maps.format, Segment::Name(name));
        let may_be = match (maps.label.sort, maps.format) {
            (Sort::Variant, _) => return Err(self.loss(Lost::Value)),
            (Sort::Struct, _) if value.is_nil() => Ok(true),
            (Sort::Struct, Format::Struct(fields)) => {
                let field = fields.iter().find(|it| it.is_read_from(name));
                Ok(field
                    .is_some_and(|it| is_left_out(&it.name) && self.is_empty(&it.format, value)))
            }
            (Sort::Struct, _) if is_left_out(name) && self.is_empty(&Format::Opaque, value) => {
                self.trials.is_field(maps.site, maps.old, entry)
            }
            // It was `None` in a flattened type, unless it was a map's entry, whose key counts.
            (Sort::Map, _) if value.is_nil() => {
                let is_field = self.trials.is_field(maps.label.origin, maps.old, entry);
                is_field.and_then(|it| Ok(it || self.trials.is_skipped(maps.label.origin, entry)?))
            }
            _ => Ok(false),
        };
        match (self.afforded(may_be)?, place) {
            (true, _) => Ok(()),
            (false, Some(_)) => Err(Loss { is_traceless: true, ..self.loss(Lost::Value) }),
            (false, None) => {
                // A flattened type doesn't say what it leaves out.
                let is_flat = self.seeks_traces && maps.label.sort == Sort::Map;
                let is_read =
                    if is_flat { self.trials.is_read(maps.site, entry) } else { Ok(false) };
                let is_traceless = is_left_out(name) || self.afforded(is_read)?;
                Err(Loss { is_traceless, ..self.loss(Lost::Field) })
            }
        }
    }

    /// Whether it is what `skip_serializing_if` commonly leaves out.
    fn is_empty(&self, format: &'a Format, piece: Piece) -> bool {
        let is_empty = |segment, it| {
            self.shape.enter(format, segment).is_some_and(|own| self.is_empty(own, it))
        };
        match (piece.item(), self.shape.unwrap(format)) {
            (Item::Nil | Item::Bool(false) | Item::List(0) | Item::Map(0), _) => true,
            (Item::Text(bytes) | Item::Bytes(bytes), _) => bytes.is_empty(),
            (Item::List(_), Format::Tuple(_)) => {
                (0..).zip(piece.parts()).all(|(at, it)| is_empty(Segment::Element(at), it))
            }
            (Item::Map(_), Format::Struct(_)) => {
                piece.entries().all(|[key, it]| is_empty(segment_of(key), it))
            }
            _ => Number::of(piece) == Some(Number::Whole(0)),
        }
    }

    /// Whether `new` is the name of a variant, and `old` its alias. The type must also read `read`.
    fn is_alias(
        &mut self,
        old: Piece<'a>,
        read: Piece<'a>,
        new: Piece<'a>,
    ) -> Result<bool, Loss<'a>> {
        let origin = match (self.label(new), self.path.last()) {
            (Some(Label { sort: Sort::Variant, origin, .. }), _) => origin,
            // A flattened type may have the tags of several enums.
            (Some(Label { sort: Sort::Name, origin, .. }), Some(Segment::Name(key))) => {
                hash((origin, Some(key)))
            }
            _ => return Ok(false),
        };
        if self.is_written(origin, old) {
            return Ok(false);
        }
        let is_alias = self.trials.is_variant_alias(origin, [old, read], new);
        self.afforded(is_alias)
    }

    /// Whether the new value has a variant of this origin by that name.
    fn is_written(&mut self, origin: u64, name: Piece<'a>) -> bool {
        let variants = self.variants.take().unwrap_or_else(|| {
            let mut all = HashSet::new();
            for (start, Label { sort, origin, .. }) in self.labels.iter() {
                let Some(part) = self.new.part_at(start) else { continue };
                match sort {
                    // The name of one with contents is the key of a map.
                    Sort::Variant => {
                        _ = all.insert((origin, part.parts().next().unwrap_or(part).0))
                    }
                    Sort::Struct | Sort::Map => {
                        let tags = part
                            .entries()
                            .filter(|it| it[1].text().is_some() && self.is_name(it[1]));
                        all.extend(tags.map(|[key, tag]| (hash((origin, key.text())), tag.0)));
                    }
                    Sort::Tuple | Sort::Set | Sort::Name => {}
                }
            }
            all
        });
        self.variants.insert(variants).contains(&(origin, name.0))
    }

    /// Compares the parts that `segment` leads to.
    fn inner(
        &mut self,
        around: &'a Format,
        segment: Segment<'a>,
        old: Piece<'a>,
        new: Piece<'a>,
    ) -> Verdict<'a> {
        let format = || self.shape.enter(around, segment).unwrap_or(&Format::Opaque);
        let Some(format) = (old != new).then(format) else { return Ok(()) };
        self.within(segment, |it| it.part(format, old, new)).map_err(|mut loss| {
            let is_variant = new.text().is_some() && self.label(new).is_some();
            loss.is_traceless |=
                loss.sort <= Lost::Elements && (is_variant || self.is_empty(&Format::Opaque, new));
            loss
        })
    }

    /// Goes one step further in, unless that is a retired field.
    fn within(
        &mut self,
        segment: Segment<'a>,
        check: impl FnOnce(&mut Self) -> Verdict<'a>,
    ) -> Verdict<'a> {
        self.path.push(segment);
        let is_retired = self.reader.retired_at(&self.path) == Retired::Field;
        let verdict = if is_retired { Ok(()) } else { check(self) };
        self.path.pop();
        verdict
    }

    fn is_name(&self, new: Piece) -> bool {
        self.label(new).is_some_and(|it| it.sort == Sort::Name)
    }

    fn label(&self, new: Piece) -> Option<Label> {
        self.labels.at(new.start())
    }

    /// A new map's type, with the tags and the fields that tell its variants apart.
    fn site(&self, map: Piece, label: Label) -> Site {
        let fixed = map.entries().filter(|it| label.sort == Sort::Struct || self.is_name(it[0]));
        let written =
            fixed.map(|[key, value]| (key.text(), self.is_name(value).then_some(value.0)));
        let left_out = self.labels.left_out(label).map(|it| (Some(it), None));
        written.chain(left_out).map(hash).fold(label.origin, u64::wrapping_add)
    }

    fn afforded<T>(&self, answer: Result<T, Spent>) -> Result<T, Loss<'a>> {
        answer.map_err(|Spent| self.loss(Lost::Patience))
    }

    fn loss(&self, sort: Lost) -> Loss<'a> {
        Loss { sort, path: self.path.clone(), is_traceless: false }
    }
}

fn segment_of(key: Piece<'_>) -> Segment<'_> {
    key.text().map_or(Segment::Value, Segment::Name)
}

/// A number, whatever its width and type.
#[derive(Clone, Copy, PartialEq)]
enum Number {
    Whole(i128),
    /// The bits of an `f64`, which are the same for all that is no number.
    Other(u64),
}

impl Number {
    fn of(piece: Piece) -> Option<Self> {
        match piece.item() {
            Item::Unsigned(number) => Some(Self::Whole(number.into())),
            Item::Signed(number) => Some(Self::Whole(number.into())),
            Item::F32(number) => Some(f64::from(number).into()),
            Item::F64(number) => Some(number.into()),
            _ => None,
        }
    }

    fn nearest(self) -> f64 {
        match self {
            Self::Whole(number) => number as f64,
            Self::Other(bits) => f64::from_bits(bits),
        }
    }

    /// Serde rounds any number to a float without a word.
    fn is_rounded_to(self, other: Self) -> bool {
        [self.nearest(), (self.nearest() as f32).into()].map(Self::from).contains(&other)
    }
}

impl From<f64> for Number {
    fn from(number: f64) -> Self {
        match number {
            _ if number.is_nan() => Self::Other(f64::NAN.to_bits()),
            _ if number.fract() == 0.0 && number.abs() < 1e38 => Self::Whole(number as i128),
            _ => Self::Other(number.to_bits()),
        }
    }
}
