//! Finds the rows of a collection that change alike, so that only the first has to name its fields.

use std::any::TypeId;

use super::{FORM, LIKE, MOST_FORMS, Writer};
use crate::{Data, Result};

/// The forms that the rows of one collection have had so far.
#[derive(Default)]
pub(super) struct Forms {
    /// Most patches change one row, so the first is written without a look at its form.
    has_row: bool,
    known: Vec<Form>,
}

/// The answers to the questions that [`Data::write_scalars`] has asked. Each question follows from the type and from the earlier
/// answers, so the patches of two rows with the same form differ only in their values.
#[derive(Clone, Copy, PartialEq)]
struct Form {
    answers: u64,
    /// More than `answers` holds if the row has too many scalars, or if more than scalars have changed.
    count: u32,
    of: TypeId,
}

/// Takes the changed scalars of a row, in the order in which its patch would set them.
pub struct Scalars<'w, 'a> {
    to: &'w mut Writer<'a>,
    form: Form,
}

impl Forms {
    /// Writes the patch of a row that has changed.
    #[inline]
    pub(super) fn diff<T: Data>(&mut self, new: &T, old: &T, to: &mut Writer) -> Result {
        if !T::HAS_FIELDS || to.is_in_form || !std::mem::replace(&mut self.has_row, true) {
            return new.diff(old, to);
        }
        let start = to.codec.out.len();
        let form = Form { answers: 0, count: 0, of: TypeId::of::<T>() };
        let mut scalars = Scalars { to: to.tag(LIKE), form };
        new.write_scalars(old, &mut scalars)?;
        let form = scalars.form;
        if let Some(number) = self.known.iter().position(|it| *it == form) {
            to.codec.out[start] += number as u8;
            return Ok(());
        }
        to.codec.out.truncate(start);
        if form.count <= u64::BITS && self.known.len() < MOST_FORMS.into() {
            self.known.push(form);
            to.tag(FORM).is_in_form = true;
        }
        new.diff(old, to).map(|()| to.is_in_form = false)
    }
}

impl Scalars<'_, '_> {
    /// Takes a value that a patch only ever replaces whole, and that is never written as a nil.
    #[inline]
    pub fn scalar<T: Data>(&mut self, new: &T, old: &T) -> Result {
        if self.note(new.same(old)) { Ok(()) } else { self.to.put(new) }
    }

    /// Takes any other value. The row has no form if that has changed.
    #[inline]
    pub fn other<T: Data>(&mut self, new: &T, old: &T) -> Result {
        if self.form.count <= u64::BITS && !new.same(old) {
            self.form.count = u64::BITS + 1;
        }
        Ok(())
    }

    /// Notes an answer on which the row's patch depends, and returns it.
    #[inline]
    pub(crate) fn note(&mut self, answer: bool) -> bool {
        self.form.answers = self.form.answers << 1 | u64::from(answer);
        self.form.count += 1;
        answer
    }
}
