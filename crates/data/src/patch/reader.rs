//! Takes patches apart. Any bytes give a result or an error, and never a panic.

use std::ops::Range;

use super::{BYTES, EDIT, ELEMENTS, END, FORM, INSERT, KEYS, LIKE, MEMBERS, REMOVE, SET, SPLICE};
use crate::codec::{self, MAX_LEVELS, Source, cut_short, too_deep, unknown_field};
use crate::item::{self, Item};
use crate::{Data, Error, Result};

/// Gives `take` the patch in these bytes, unless there are none. It must use the patch up.
pub fn read<'a>(bytes: &'a [u8], take: impl FnOnce(Patch<'_, 'a>) -> Result) -> Result {
    Reader { rest: bytes, values: None, levels: 0, source: Source::Saved }.whole(take)
}

/// The range that a splice removes from something of this length, if that has it.
pub fn span(at: usize, removed: usize, length: usize) -> Result<Range<usize>> {
    let end = at.checked_add(removed).filter(|end| *end <= length);
    end.map(|end| at..end).ok_or_else(Error::wrong_base)
}

impl Error {
    /// A patch changes or removes a part that the value lacks, or inserts a key that it has.
    pub fn wrong_base() -> Self {
        Self::new("the patch was made for another value")
    }
}

fn malformed() -> Error {
    Error::new("the patch is malformed")
}

/// The patch of one value.
pub enum Patch<'r, 'a> {
    /// It replaces the value.
    Set(Value<'a>),
    /// It changes parts of the value.
    Edit(Edit<'r, 'a>),
}

/// A key or a value in a patch.
#[derive(Clone, Copy)]
pub struct Value<'a> {
    bytes: &'a [u8],
    levels: u32,
    skips_unknown: bool,
}

/// The new elements of a splice.
pub struct Values<'a> {
    rest: Value<'a>,
    count: usize,
}

/// A patch that changes parts of a value, and whose steps are yet to be read.
#[must_use]
pub struct Edit<'r, 'a> {
    reader: &'r mut Reader<'a>,
    sort: Sort,
}

/// The steps of an [`Edit`] of members, for a reader that keeps its place in a map from one key to the next.
pub(crate) struct MemberSteps<'r, 'a>(&'r mut Reader<'a>, Forms<'a>);

/// The bytes from each form of an edit on.
type Forms<'a> = Vec<&'a [u8]>;

/// An [`Edit`] that has been passed over, to be read later.
pub(crate) struct Deferred<'a> {
    steps: &'a [u8],
    values: Option<&'a [u8]>,
    levels: usize,
    sort: Sort,
}

/// Which method of an [`Edit`] reads its steps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are named as the methods are")]
pub enum Sort {
    Members,
    Elements,
    Keys,
    Bytes,
}

/// One change to a list.
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Element<'r, 'a> {
    /// The element at this index changes.
    Edit { at: usize, patch: Patch<'r, 'a> },
    /// `removed` elements from this index on give way to the `new` ones. See [`span`].
    Splice { at: usize, removed: usize, new: Values<'a> },
}

pub(super) struct Reader<'a> {
    pub(super) rest: &'a [u8],
    /// While `rest` repeats a form, the bytes from the row's next value on.
    pub(super) values: Option<&'a [u8]>,
    pub(super) levels: usize,
    pub(super) source: Source<'a>,
}

impl<'a> Reader<'a> {
    pub(super) fn whole(&mut self, take: impl FnOnce(Patch<'_, 'a>) -> Result) -> Result {
        if !self.rest.is_empty() {
            take(self.patch()?)?;
        }
        if self.rest.is_empty() { Ok(()) } else { Err(malformed()) }
    }

    #[inline(always)]
    fn patch(&mut self) -> Result<Patch<'_, 'a>> {
        let sort = match self.tag()? {
            SET => {
                let mut value = self.value()?;
                if let Some(values) = &mut self.values {
                    value.bytes = item::take_value(values).ok_or_else(cut_short)?;
                }
                return Ok(Patch::Set(value));
            }
            MEMBERS => Sort::Members,
            ELEMENTS => Sort::Elements,
            KEYS => Sort::Keys,
            BYTES => Sort::Bytes,
            _ => return Err(malformed()),
        };
        Ok(Patch::Edit(Edit { reader: self, sort }))
    }

    /// The patch of a member, unless that is removed.
    #[inline(always)]
    fn member(&mut self) -> Result<Option<Patch<'_, 'a>>> {
        if self.eat(REMOVE) { Ok(None) } else { self.patch().map(Some) }
    }

    /// Has `read` take the next patch, which may be one of these forms or add to them.
    #[inline(always)]
    fn row(&mut self, forms: &mut Forms<'a>, read: impl FnOnce(&mut Self) -> Result) -> Result {
        let is_in_form = self.values.is_some();
        match self.rest.split_first().filter(|_| !is_in_form) {
            Some((&FORM, [REMOVE, ..])) => return Err(malformed()),
            Some((&FORM, form)) => {
                forms.push(form);
                self.rest = form;
            }
            Some((tag @ LIKE.., values)) => {
                let form = forms.get(usize::from(tag - LIKE)).ok_or_else(malformed)?;
                (self.rest, self.values) = (form, Some(values));
            }
            _ => {}
        }
        read(self)?;
        self.rest = self.values.take_if(|_| !is_in_form).unwrap_or(self.rest);
        Ok(())
    }

    /// Whether the edit has another step. If not, this leaves it.
    #[inline]
    fn has_step(&mut self) -> bool {
        let has_ended = self.eat(END);
        self.levels -= usize::from(has_ended);
        !has_ended
    }

    #[inline(always)]
    fn tag(&mut self) -> Result<u8> {
        self.rest.split_off_first().copied().ok_or_else(cut_short)
    }

    #[inline]
    fn eat(&mut self, tag: u8) -> bool {
        self.rest.strip_prefix(&[tag]).map(|rest| self.rest = rest).is_some()
    }

    #[inline(always)]
    fn value(&mut self) -> Result<Value<'a>> {
        let bytes = item::take_value(&mut self.rest).ok_or_else(cut_short)?;
        Ok(self.value_of(bytes))
    }

    #[inline(always)]
    fn value_of(&self, bytes: &'a [u8]) -> Value<'a> {
        let skips_unknown = matches!(self.source, Source::Game);
        Value { bytes, levels: self.levels as u32, skips_unknown }
    }

    fn number(&mut self) -> Result<usize> {
        match item::take(&mut self.rest) {
            Some(Item::Unsigned(number)) => number.try_into().map_err(|_| malformed()),
            _ => Err(malformed()),
        }
    }

    fn element(
        &mut self,
        forms: &mut Forms<'a>,
        take: impl FnOnce(Element<'_, 'a>) -> Result,
    ) -> Result {
        match (self.tag()?, self.number()?) {
            (EDIT, at) => self.row(forms, |it| take(Element::Edit { at, patch: it.patch()? })),
            (SPLICE, at) => {
                let (removed, count) = (self.number()?, self.number()?);
                let rest = self.value_of(self.rest);
                (0..count).try_for_each(|_| self.value().map(drop))?;
                take(Element::Splice { at, removed, new: Values { rest, count } })
            }
            _ => Err(malformed()),
        }
    }
}

impl<'r, 'a> Patch<'r, 'a> {
    /// Fails if it replaces the value, as none does for the fields of a variant.
    #[inline]
    pub fn into_edit(self) -> Result<Edit<'r, 'a>> {
        match self {
            Self::Edit(edit) => Ok(edit),
            Self::Set(_) => Err(Error::new("the patch was made for another type")),
        }
    }

    /// Applies it. After an error the value may be partly changed.
    #[inline]
    pub fn apply<T: Data>(self, to: &mut T) -> Result {
        match self {
            Self::Set(value) => value.read().map(|value| *to = value),
            Self::Edit(edit) => to.edit(edit),
        }
    }

    /// Applies it to the row that a map has under its key, which [may stand for others](Value::read_key).
    #[inline]
    pub(crate) fn apply_to_row<T: Data>(self, row: &mut T, is_ambiguous: bool) -> Result {
        match self {
            Self::Set(_) if is_ambiguous => Err(codec::keys_merge()),
            patch => patch.apply(row),
        }
    }

    /// Passes over it.
    pub fn skip(self) -> Result {
        let Self::Edit(edit) = self else { return Ok(()) };
        match edit.sort {
            Sort::Members => edit.members(|_, patch| patch.map_or(Ok(()), Patch::skip)),
            Sort::Elements => edit.elements(|element| match element {
                Element::Edit { patch, .. } => patch.skip(),
                Element::Splice { .. } => Ok(()),
            }),
            Sort::Keys => edit.keys(|_, _| Ok(())),
            Sort::Bytes => edit.bytes(|_, _, _| Ok(())),
        }
    }
}

impl<'a> Value<'a> {
    /// Its MessagePack.
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Reads it as [`codec::load`] does, with its levels counted from the root.
    #[inline]
    pub fn read<T: Data>(self) -> Result<T> {
        self.read_key().map(|(value, _)| value)
    }

    /// The same, and whether other keys might be read as this one, since `K` lacks a part of it.
    ///
    /// A patch sets a new row as it does a changed one. So with such a key, it must not replace a row.
    #[inline]
    pub(crate) fn read_key<K: Data>(self) -> Result<(K, bool)> {
        let levels = self.levels as usize;
        if self.skips_unknown {
            return codec::read_part(self.bytes, levels);
        }
        let mut reader = codec::Reader::new(self.bytes, levels, Source::Saved);
        let value = K::deserialize(&mut reader)?;
        codec::check_spelling(&value, self.bytes, &reader.parsed)?;
        Ok((value, false))
    }
}

impl<'a> Iterator for Values<'a> {
    type Item = Value<'a>;

    fn next(&mut self) -> Option<Value<'a>> {
        self.count = self.count.checked_sub(1)?;
        Some(Value { bytes: item::take_value(&mut self.rest.bytes)?, ..self.rest })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.count, Some(self.count))
    }
}

impl ExactSizeIterator for Values<'_> {}

impl<'a> MemberSteps<'_, 'a> {
    /// Each key must be followed by a call of [`patch`](Self::patch), and nothing may follow `None`.
    #[inline]
    pub(crate) fn key<K: Data>(&mut self) -> Result<Option<(K, bool)>> {
        self.0.has_step().then(|| self.0.value()?.read_key()).transpose()
    }

    #[inline]
    pub(crate) fn is_removal(&self) -> bool {
        self.0.rest.first() == Some(&REMOVE)
    }

    /// Shows the patch of the last key's member, or `None` if that is removed.
    #[inline]
    pub(crate) fn patch(&mut self, take: impl FnOnce(Option<Patch<'_, 'a>>) -> Result) -> Result {
        self.0.row(&mut self.1, |reader| take(reader.member()?))
    }
}

impl<'a> Deferred<'a> {
    pub(crate) fn sort(&self) -> Sort {
        self.sort
    }

    pub(crate) fn read(&self, take: impl FnOnce(Edit<'_, 'a>) -> Result) -> Result {
        let Self { steps: rest, values, levels, sort } = *self;
        take(Edit { reader: &mut Reader { rest, values, levels, source: Source::Saved }, sort })
    }
}

impl<'r, 'a> Edit<'r, 'a> {
    pub(crate) fn member_steps(self) -> Result<MemberSteps<'r, 'a>> {
        self.enter(Sort::Members).map(|reader| MemberSteps(reader, Forms::new()))
    }

    pub(crate) fn defer(self) -> Result<Deferred<'a>> {
        let Reader { rest: steps, values, levels, .. } = *self.reader;
        let deferred = Deferred { steps, values, levels, sort: self.sort };
        Patch::Edit(self).skip().map(|()| deferred)
    }

    /// Which method reads its steps. The others fail.
    pub fn sort(&self) -> Sort {
        self.sort
    }

    /// The error of a value that has no such parts.
    pub fn mismatch(&self) -> Error {
        Error::new("the patch was made for another type")
    }

    /// Shows each key, with the patch of its member, or `None` if that is removed.
    pub fn members(
        self,
        mut each: impl FnMut(Value<'a>, Option<Patch<'_, 'a>>) -> Result,
    ) -> Result {
        let mut forms = Forms::new();
        self.steps(Sort::Members, |reader| {
            let key = reader.value()?;
            reader.row(&mut forms, |reader| each(key, reader.member()?))
        })
    }

    /// The same for the struct `owner`: it shows each field's index in `names`.
    #[inline]
    pub fn fields(
        self,
        owner: &str,
        names: &[&str],
        retired: &[&str],
        each: &mut dyn FnMut(usize, Option<Patch<'_, 'a>>) -> Result,
    ) -> Result {
        self.steps(Sort::Members, |reader| {
            let start = reader.rest;
            let Some(Item::Text(name)) = item::take(&mut reader.rest) else {
                return Err(malformed());
            };
            if let Some(index) = names.iter().position(|it| it.as_bytes() == name) {
                return each(index, reader.member()?);
            }
            reader.member()?.map_or(Ok(()), Patch::skip)?;
            match &mut reader.source {
                _ if retired.iter().any(|it| it.as_bytes() == name) => {}
                Source::Game => {}
                Source::State(fields) if reader.levels == 1 => {
                    fields.push(&start[..start.len() - reader.rest.len()]);
                }
                _ => return Err(unknown_field(owner, name)),
            }
            Ok(())
        })
    }

    /// Shows the patch of the contents of the variant that the value is.
    pub fn variant(self, name: &str, apply: &mut dyn FnMut(Patch<'_, 'a>) -> Result) -> Result {
        self.members(|key, patch| match (item::take(&mut key.bytes()), patch) {
            (Some(Item::Text(key)), Some(patch)) if key == name.as_bytes() => apply(patch),
            _ => Err(Error::wrong_base()),
        })
    }

    /// Shows each change to a list.
    pub fn elements(self, mut each: impl FnMut(Element<'_, 'a>) -> Result) -> Result {
        let mut forms = Forms::new();
        self.steps(Sort::Elements, |reader| reader.element(&mut forms, &mut each))
    }

    /// Shows each key of a set that changes, and whether it is inserted rather than removed.
    pub fn keys(self, mut each: impl FnMut(Value<'a>, bool) -> Result) -> Result {
        self.steps(Sort::Keys, |reader| match reader.tag()? {
            tag @ (INSERT | REMOVE) => each(reader.value()?, tag == INSERT),
            _ => Err(malformed()),
        })
    }

    /// Shows each splice of bytes: where it is, how many it removes, and the new ones. See [`span`].
    pub fn bytes(self, mut each: impl FnMut(usize, usize, &'a [u8]) -> Result) -> Result {
        self.steps(Sort::Bytes, |reader| {
            match (reader.number()?, reader.number()?, item::take(&mut reader.rest)) {
                (at, removed, Some(Item::Bytes(new))) => each(at, removed, new),
                _ => Err(malformed()),
            }
        })
    }

    #[inline]
    fn steps(self, sort: Sort, mut step: impl FnMut(&mut Reader<'a>) -> Result) -> Result {
        let reader = self.enter(sort)?;
        while reader.has_step() {
            step(reader)?;
        }
        Ok(())
    }

    #[inline]
    fn enter(self, sort: Sort) -> Result<&'r mut Reader<'a>> {
        if self.sort != sort {
            return Err(self.mismatch());
        }
        if self.reader.levels >= MAX_LEVELS {
            return Err(too_deep());
        }
        self.reader.levels += 1;
        Ok(self.reader)
    }
}
