//! Asks a type whether one name is its alias for another.
//!
//! In a *trial* the type reads the whole real value with one place changed. So whichever variants read the real
//! value also meet that place, and an answer is no other variant's. It holds wherever the same type writes the
//! same variant, so the trials that a value needs depend on what the release has renamed, and not on its size.

use std::collections::HashMap;
use std::iter;

use decant_wire::item::{self, Item};
use decant_wire::typed::UNREADABLE;

use crate::piece::{Entry, Piece, hash};

/// Reads a whole value, and writes it again.
pub(crate) type Rewrite<'a> = &'a dyn Fn(&[u8]) -> Result<Vec<u8>, String>;

/// The trials of one value may handle this much, and [`BYTES_PER_BYTE`] more for each byte of it. So may its misfits.
const BYTES: usize = 64 << 20;
const BYTES_PER_BYTE: usize = 256;

/// Each of the two may handle no more than this in a turn.
const BYTES_IN_A_TURN: usize = 128 << 20;

/// The searches in large collections have less, since they can grow with the square of those.
const SEARCH_BYTES_IN_A_TURN: usize = 48 << 20;

/// How long a check may take.
#[derive(Clone, Copy)]
pub(crate) enum Time {
    /// A turn is taken for hung after seconds, however large its message is.
    Turn,
    Load,
}

/// The work that a value may still cause.
pub(crate) struct Budget(usize);

/// The budget is spent, so nothing more can be shown.
pub(crate) struct Spent;

impl Budget {
    pub(crate) fn of(value: Piece, time: Time) -> Self {
        let bytes = BYTES + BYTES_PER_BYTE * value.0.len();
        Self(match time {
            Time::Turn => bytes.min(BYTES_IN_A_TURN),
            Time::Load => bytes,
        })
    }

    pub(crate) fn for_searches(time: Time) -> Self {
        Self(match time {
            Time::Turn => SEARCH_BYTES_IN_A_TURN,
            Time::Load => usize::MAX,
        })
    }

    pub(crate) fn spend(&mut self, bytes: usize) -> Result<(), Spent> {
        self.0 = self.0.saturating_sub(bytes);
        if self.0 == 0 { Err(Spent) } else { Ok(()) }
    }
}

/// One variant of one type, as the value that was written again shows it.
pub(crate) type Site = u64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Question<'a> {
    Field(&'a str),
    Skipped(&'a str),
    Read(&'a str),
    FieldAlias(&'a str, &'a str),
    VariantAlias(&'a str, &'a str),
}

pub(crate) struct Trials<'a> {
    /// Without it, every answer is no.
    rewrite: Option<Rewrite<'a>>,
    /// Whether an answer was no only for that.
    pub(crate) were_wanted: bool,
    old: Piece<'a>,
    new: Piece<'a>,
    /// Whether the place of a trial may be in an element that goes, and so leaves no trace in the result.
    may_go: bool,
    budget: Budget,
    answers: HashMap<(Site, Question<'a>), bool>,
    /// What old names are written as, where a trial has told that.
    own_names: HashMap<(Site, &'a str), String>,
}

/// What a trial's result is compared by. It has no other values, since a default may be another each time.
#[derive(PartialEq, Eq)]
struct Tally {
    outline: u64,
    /// How often it has the name that is asked about.
    name: usize,
}

impl Tally {
    fn of(value: &[u8], name: &str) -> Self {
        let items = |mut rest| iter::from_fn(move || item::take(&mut rest));
        let is_name = |it: &Item| matches!(it, Item::Text(text) if *text == name.as_bytes());
        Self {
            outline: outline(&mut items(value), false),
            name: items(value).filter(is_name).count(),
        }
    }
}

/// Takes a part off, and hashes its keys and its lengths, in any order.
fn outline<'a>(items: &mut impl Iterator<Item = Item<'a>>, is_key: bool) -> u64 {
    let sum = |sum: u64, part| sum.wrapping_add(part);
    match items.next() {
        Some(Item::List(count)) => {
            hash((count, (0..count).map(|_| outline(items, false)).fold(0, sum)))
        }
        Some(Item::Map(count)) => hash(
            (0..count).map(|_| hash((outline(items, true), outline(items, false)))).fold(0, sum),
        ),
        Some(Item::Text(text)) if is_key => hash(text),
        _ => 0,
    }
}

impl<'a> Trials<'a> {
    pub(crate) fn new(
        rewrite: Option<Rewrite<'a>>,
        [old, new]: [Piece<'a>; 2],
        may_go: bool,
        time: Time,
    ) -> Self {
        let (answers, own_names) = Default::default();
        let budget = Budget::of(old, time);
        Self { rewrite, were_wanted: false, old, new, may_go, budget, answers, own_names }
    }

    /// Whether this entry of an old `map` is read as a field. Serde refuses only such a key if it comes twice.
    pub(crate) fn is_field(
        &mut self,
        site: Site,
        map: Piece,
        entry: Entry<'a>,
    ) -> Result<bool, Spent> {
        let Some(name) = entry[0].text() else { return Ok(false) };
        self.ask(site, Question::Field(name), |it| match it.trial(map, &map.with(entry), name)? {
            Ok(tally) => Ok(tally != Tally::of(it.new.0, name)),
            Err(why) => {
                let own = why.strip_prefix("duplicate field `").and_then(|it| it.strip_suffix('`'));
                it.own_names.extend(own.map(|own| ((site, name), own.into())));
                Ok(true)
            }
        })
    }

    /// Whether this old entry is not read at all.
    pub(crate) fn is_skipped(
        &mut self,
        site: Site,
        [key, value]: Entry<'a>,
    ) -> Result<bool, Spent> {
        let Some(name) = key.text() else { return Ok(false) };
        self.ask(site, Question::Skipped(name), |it| {
            Ok(it.trial(value, UNREADABLE, name)? == Ok(Tally::of(it.new.0, name)))
        })
    }

    /// Whether this old entry is shown to be read, as a field or as a map's.
    pub(crate) fn is_read(&mut self, site: Site, [key, value]: Entry<'a>) -> Result<bool, Spent> {
        let Some(name) = key.text() else { return Ok(false) };
        self.ask(site, Question::Read(name), |it| Ok(it.trial(value, UNREADABLE, name)?.is_err()))
    }

    /// Whether an entry that [is a field](Self::is_field) is the one that is written as `new`.
    pub(crate) fn is_field_alias(
        &mut self,
        site: Site,
        map: Piece,
        [old, value]: Entry<'a>,
        new: Piece<'a>,
    ) -> Result<bool, Spent> {
        let Some((from, to)) = old.text().zip(new.text()) else { return Ok(false) };
        if let Some(own) = self.own_names.get(&(site, from)) {
            return Ok(own == to);
        }
        // An untagged enum hides that name. But it can stand in the alias's place, and not beside it.
        self.ask(site, Question::FieldAlias(from, to), |it| {
            let real = Ok(Tally::of(it.new.0, to));
            Ok(it.trial(old, new.0, to)? == real
                && it.trial(map, &map.with([new, value]), to)? != real)
        })
    }

    /// Whether the type reads the text `old`, along with `read`, and takes it for the variant `new`.
    pub(crate) fn is_variant_alias(
        &mut self,
        site: Site,
        [old, read]: [Piece<'a>; 2],
        new: Piece<'a>,
    ) -> Result<bool, Spent> {
        let Some((from, to)) = old.text().zip(new.text()) else { return Ok(false) };
        if let Some(own) = self.own_names.get(&(site, from)) {
            return Ok(own == to);
        }
        let is_alias = self.ask(site, Question::VariantAlias(from, to), |it| {
            let real = Tally::of(it.new.0, to);
            if it.trial(old, new.0, to)?.as_ref() != Ok(&real) {
                return Ok(false);
            }
            // An element of the new value stays, so there another variant's name does make a difference.
            if it.may_go && it.trial(new, old.0, to)?.as_ref() != Ok(&real) {
                return Ok(false);
            }
            // A text that is skipped would also give the same, if `new` is the default.
            let spoilt = it.trial(read, UNREADABLE, to)?.ok();
            Ok(spoilt.is_none_or(|it| it.name < real.name && it.outline != real.outline))
        })?;
        self.own_names.extend(is_alias.then(|| ((site, from), to.into())));
        Ok(is_alias)
    }

    fn ask(
        &mut self,
        site: Site,
        question: Question<'a>,
        find: impl FnOnce(&mut Self) -> Result<bool, Spent>,
    ) -> Result<bool, Spent> {
        if let Some(answer) = self.answers.get(&(site, question)) {
            return Ok(*answer);
        }
        if self.rewrite.is_none() {
            self.were_wanted = true;
            return Ok(false);
        }
        self.budget.spend(0)?;
        let answer = find(self)?;
        self.answers.insert((site, question), answer);
        Ok(answer)
    }

    /// What the type makes of a value with `changed` in the place of its `part`, or why it refuses that.
    fn trial(
        &mut self,
        part: Piece,
        changed: &[u8],
        name: &str,
    ) -> Result<Result<Tally, String>, Spent> {
        // A refusal mostly ends the reading at that part.
        self.budget.spend(part.start() + self.old.0.len() / 8)?;
        let (before, rest) = part.whole().split_at(part.start());
        let again = self.rewrite.ok_or(Spent)?(&[before, changed, &rest[part.0.len()..]].concat());
        // A result was read to its end and written, and is tallied along with the real one.
        self.budget.spend(again.as_ref().map_or(0, |it| 4 * it.len()))?;
        Ok(again.map(|it| Tally::of(&it, name)))
    }
}
