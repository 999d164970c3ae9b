//! The standard lists, arrays and bytes. A diff compares them whole.

use std::{collections::VecDeque, mem::needs_drop};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::patch::{Edit, Element, Elements, Scalars, Splices, Value, Writer, span};
use crate::shape::{Builder, Format};
use crate::{Data, Empty, Error, Key, Result};

/// How many places a diff tries as the new front of a queue. Each try may compare the whole queue.
const FRONTS_TRIED: usize = 4;

/// Finds a queue's shift, or edits with one insertion or removal. Other changes make a longer patch.
///
/// Each side is its elements by index, and their number. They are the part of a list from `offset` on.
pub(crate) fn diff_elements<'a, T: Data>(
    offset: usize,
    (new, new_len): (impl Fn(usize) -> &'a T, usize),
    (old, old_len): (impl Fn(usize) -> &'a T, usize),
    to: &mut Elements,
) -> Result {
    let shorter = new_len.min(old_len);
    let front = (0..shorter).take_while(|&at| new(at).same(old(at))).count();
    let back =
        (1..=shorter - front).take_while(|by| new(new_len - by).same(old(old_len - by))).count();
    // A shift is better only if it keeps more elements.
    let fronts = (old_len - shorter).max(1)..old_len - front - back;
    let mut fronts = fronts.filter(|&at| new(0).same(old(at))).take(FRONTS_TRIED);
    let shift = fronts.find(|&by| (by..old_len).all(|at| new(at - by).same(old(at))));
    if let Some(shift) = shift {
        to.splice::<T>(offset, shift, [].iter())?;
        return to.splice(offset + old_len - shift, 0, (old_len - shift..new_len).map(new));
    }
    let end = shorter - back;
    (front..end).try_for_each(|at| to.edit(offset + at, new(at), old(at)))?;
    to.splice(offset + end, old_len - shorter, (end..new_len - back).map(new))
}

/// How many numbers at the front and at the back are the same, at least. It compares blocks of them without
/// branches, which the compiler turns into vector instructions.
fn same_ends<T: Data>(new: &[T], old: &[T]) -> (usize, usize) {
    const BLOCK: usize = 128;
    if needs_drop::<T>() || size_of::<T>() > size_of::<u64>() {
        return (0, 0);
    }
    let is_same =
        |(new, old): &(&[T], &[T])| new.iter().zip(*old).fold(true, |all, (a, b)| all & a.same(b));
    let front =
        BLOCK * new.chunks_exact(BLOCK).zip(old.chunks_exact(BLOCK)).take_while(is_same).count();
    let backs = new[front..].rchunks_exact(BLOCK).zip(old[front..].rchunks_exact(BLOCK));
    (front, BLOCK * backs.take_while(is_same).count())
}

macro_rules! lists {
    ($($type:ident: $same_ends:expr),*) => {$(
        impl<T: Data> Data for $type<T> {
            fn format(shape: &mut Builder) -> Format {
                Format::List(shape.of::<T>().into())
            }

            fn same(&self, other: &Self) -> bool {
                self.len() == other.len() && self.iter().zip(other).all(|(a, b)| a.same(b))
            }

            fn diff(&self, old: &Self, to: &mut Writer) -> Result {
                let (front, back) = $same_ends(self, old);
                let new = (|at| &self[front + at], self.len() - front - back);
                let old = (|at| &old[front + at], old.len() - front - back);
                to.elements(|to| diff_elements(front, new, old, to))
            }

            fn follow(&mut self, new: &Self) {
                if !needs_drop::<T>() {
                    return self.clone_from(new);
                }
                self.truncate(new.len());
                self.iter_mut().zip(new).for_each(|(old, new)| old.follow(new));
                self.extend(new.iter().skip(self.len()).cloned());
            }

            fn edit(&mut self, edit: Edit) -> Result {
                edit.elements(|element| match element {
                    Element::Edit { at, patch } => {
                        patch.apply(self.get_mut(at).ok_or_else(Error::wrong_base)?)
                    }
                    Element::Splice { at, removed, new } => {
                        self.drain(span(at, removed, self.len())?);
                        if new.len() > 0 {
                            let mut rest = self.split_off(at);
                            for element in new.map(Value::read) {
                                self.extend::<[T; 1]>([element?]);
                            }
                            self.append(&mut rest);
                        }
                        Ok(())
                    }
                })
            }

            fn std_elements(&self) -> usize {
                self.iter().map(|it| 1 + it.std_elements()).sum()
            }
        }

        impl<T: Key> Key for $type<T> {}

        impl<T: Data> Empty for $type<T> {
            fn empty() -> Self {
                Self::new()
            }
        }
    )*};
}

lists!(Vec: same_ends, VecDeque: |_, _| (0, 0));

/// Serde has arrays of up to 32 elements.
impl<T: Data, const N: usize> Data for [T; N]
where
    Self: Serialize + DeserializeOwned,
{
    fn format(shape: &mut Builder) -> Format {
        // Without a definition, an array of arrays would repeat the inner one for each element.
        shape.define::<Self>("", &[], |shape| Format::Tuple(vec![shape.of::<T>(); N]))
    }

    #[inline]
    fn same(&self, other: &Self) -> bool {
        self.iter().zip(other).all(|(a, b)| a.same(b))
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        to.elements(|to| (0..N).try_for_each(|at| to.edit(at, &self[at], &old[at])))
    }

    #[inline]
    fn write_scalars(&self, old: &Self, to: &mut Scalars) -> Result {
        self.iter().zip(old).try_for_each(|(new, old)| new.write_scalars(old, to))
    }

    fn follow(&mut self, new: &Self) {
        self.iter_mut().zip(new).for_each(|(old, new)| old.follow(new));
    }

    fn edit(&mut self, edit: Edit) -> Result {
        edit.elements(|element| match element {
            Element::Edit { at, patch } if at < N => patch.apply(&mut self[at]),
            _ => Err(Error::wrong_base()),
        })
    }

    fn std_elements(&self) -> usize {
        self.iter().map(T::std_elements).sum()
    }
}

impl<T: Key, const N: usize> Key for [T; N] where Self: Data {}

impl<T: Empty, const N: usize> Empty for [T; N]
where
    Self: Data,
{
    fn empty() -> Self {
        std::array::from_fn(|_| T::empty())
    }
}

/// Writes each run of words that differ, without the equal bytes at its ends, as far as both sides reach.
/// They are the bytes from `offset` on.
pub(crate) fn diff_words(offset: usize, new: &[u8], old: &[u8], to: &mut Splices) -> Result {
    const WORD: usize = 16;
    const BLOCK: usize = 16 * WORD;
    let (both, mut end) = (new.len().min(old.len()), 0);
    while end < both {
        let rest = |from: usize| (&new[from..both], &old[from..both]);
        let mut start = end + leading::<BLOCK>(rest(end), true);
        start += leading::<WORD>(rest(start), true);
        end = start + leading::<WORD>(rest(start), false);
        if both - end < WORD && new[end..both] != old[end..both] {
            end = both;
        } else if start == end {
            break;
        }
        let differs = |at: &usize| new[*at] != old[*at];
        let first = (start..end).find(differs).expect("the run's first word differs");
        let last = (start..end).rfind(differs).expect("so does its last");
        to.splice(offset + first, last + 1 - first, &new[first..=last])?;
    }
    Ok(())
}

/// The bytes in the first chunks of `N` that are all `equal` on both sides, or all not.
#[inline]
fn leading<const N: usize>((new, old): (&[u8], &[u8]), equal: bool) -> usize {
    let chunks = std::iter::zip(new.as_chunks::<N>().0, old.as_chunks::<N>().0);
    N * chunks.take_while(|(new, old)| (new == old) == equal).count()
}

impl Data for Bytes {
    fn format(_: &mut Builder) -> Format {
        Format::Bytes
    }

    #[inline]
    fn same(&self, other: &Self) -> bool {
        std::ptr::eq::<[u8]>(&**self, &**other) || self == other
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        if std::ptr::eq::<[u8]>(&**self, &**old) {
            return Ok(());
        }
        let both = self.len().min(old.len());
        to.bytes(|to| {
            diff_words(0, self, old, to)?;
            to.splice(both, old.len() - both, &self[both..])
        })
    }

    fn follow(&mut self, new: &Self) {
        if !std::ptr::eq::<[u8]>(&**self, &**new) {
            self.clone_from(new);
        }
    }

    fn std_elements(&self) -> usize {
        self.len() / super::BYTES_IN_AN_ELEMENT
    }

    fn edit(&mut self, edit: Edit) -> Result {
        let mut bytes = Vec::from(std::mem::take(self));
        edit.bytes(|at, removed, new| {
            bytes.splice(span(at, removed, bytes.len())?, new.iter().copied());
            Ok(())
        })?;
        *self = bytes.into();
        Ok(())
    }
}

impl Key for Bytes {}

impl Empty for Bytes {
    fn empty() -> Self {
        Self::new()
    }
}
