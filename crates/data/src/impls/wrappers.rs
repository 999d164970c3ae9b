//! Options, pointers and tuples.

use std::cmp::Reverse;
use std::num::{Saturating, Wrapping};
use std::ops::Range;
use std::sync::Arc;

use serde::de::DeserializeOwned;

use crate::patch::{Edit, Element, Scalars, Writer};
use crate::shape::{Builder, Format, Variant};
use crate::{Data, Empty, Error, Key, Result};

impl<T: Data> Data for Option<T> {
    fn format(shape: &mut Builder) -> Format {
        Format::Option(shape.of::<T>().into())
    }

    #[inline]
    fn same(&self, other: &Self) -> bool {
        match (self, other) {
            (Some(one), Some(other)) => one.same(other),
            _ => self.is_none() && other.is_none(),
        }
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        match (self, old) {
            (Some(new), Some(old)) => to.some(new, old),
            (None, None) => Ok(()),
            _ => to.set(self),
        }
    }

    #[inline]
    fn write_scalars(&self, old: &Self, to: &mut Scalars) -> Result {
        to.note(self.is_some() && old.is_some());
        match (self, old) {
            (Some(new), Some(old)) => new.write_scalars(old, to),
            _ => to.other(self, old),
        }
    }

    fn follow(&mut self, new: &Self) {
        match (self, new) {
            (Some(old), Some(new)) => old.follow(new),
            (old, new) => old.clone_from(new),
        }
    }

    fn edit(&mut self, edit: Edit) -> Result {
        self.as_mut().ok_or_else(Error::wrong_base)?.edit(edit)
    }

    fn std_elements(&self) -> usize {
        self.as_ref().map_or(0, T::std_elements)
    }
}

impl<T: Key> Key for Option<T> {}

impl<T: Data> Empty for Option<T> {
    fn empty() -> Self {
        None
    }
}

impl<T: Data, E: Data> Data for Result<T, E> {
    fn format(shape: &mut Builder) -> Format {
        shape.define::<Self>("Result", &[], |shape| {
            let variant = |name: &str, format| Variant { name: name.into(), format: Some(format) };
            Format::Enum(vec![variant("Ok", shape.of::<T>()), variant("Err", shape.of::<E>())])
        })
    }

    fn same(&self, other: &Self) -> bool {
        match (self, other) {
            (Ok(one), Ok(other)) => one.same(other),
            (Err(one), Err(other)) => one.same(other),
            _ => false,
        }
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        match (self, old) {
            (Ok(new), Ok(old)) => to.members(|to| to.row("Ok", Some(new), Some(old))),
            (Err(new), Err(old)) => to.members(|to| to.row("Err", Some(new), Some(old))),
            _ => to.set(self),
        }
    }

    fn edit(&mut self, edit: Edit) -> Result {
        match self {
            Ok(value) => edit.variant("Ok", &mut |patch| patch.apply(value)),
            Err(error) => edit.variant("Err", &mut |patch| patch.apply(error)),
        }
    }
}

/// A `RangeInclusive` is no data, since its bytes don't say whether it has been used up.
impl<T: Data> Data for Range<T> {
    fn format(shape: &mut Builder) -> Format {
        let ends = ["start", "end"].map(|name| shape.field::<T>(name, None));
        Format::Struct(ends.into()).restricted("Range")
    }

    fn same(&self, other: &Self) -> bool {
        self.start.same(&other.start) && self.end.same(&other.end)
    }
}

/// A value that is copied only when `Arc::make_mut` changes it.
impl<T: Data> Data for Arc<T> {
    fn format(shape: &mut Builder) -> Format {
        shape.of::<T>()
    }

    #[inline]
    fn same(&self, other: &Self) -> bool {
        Arc::ptr_eq(self, other) || T::same(self, other)
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        if Arc::ptr_eq(self, old) { Ok(()) } else { T::diff(self, old, to) }
    }

    fn follow(&mut self, new: &Self) {
        self.clone_from(new);
    }

    fn edit(&mut self, edit: Edit) -> Result {
        Arc::make_mut(self).edit(edit)
    }
}

impl<T: Key> Key for Arc<T> {}

/// Implements `Data` for wrappers that are written as what they wrap.
macro_rules! transparent {
    ($($type:ident $(.$field:tt)?),*) => {$(
        impl<T: Data> Data for $type<T> where Self: DeserializeOwned {
            fn format(shape: &mut Builder) -> Format {
                shape.of::<T>()
            }

            #[inline]
            fn same(&self, other: &Self) -> bool {
                T::same(&(*self)$(.$field)?, &(*other)$(.$field)?)
            }

            fn diff(&self, old: &Self, to: &mut Writer) -> Result {
                T::diff(&(*self)$(.$field)?, &(*old)$(.$field)?, to)
            }

            fn follow(&mut self, new: &Self) {
                T::follow(&mut (*self)$(.$field)?, &(*new)$(.$field)?);
            }

            fn edit(&mut self, edit: Edit) -> Result {
                T::edit(&mut (*self)$(.$field)?, edit)
            }

            fn std_elements(&self) -> usize {
                T::std_elements(&(*self)$(.$field)?)
            }
        }

        impl<T: Key> Key for $type<T> where Self: DeserializeOwned {}
    )*};
}

transparent!(Box, Reverse.0, Wrapping.0, Saturating.0);

macro_rules! tuples {
    ([$($done:tt)*]) => {};
    ([$($type:ident $at:tt)*] $next:ident $next_at:tt $($rest:tt)*) => {
        tuples!(@one $($type $at)* $next $next_at);
        tuples!([$($type $at)* $next $next_at] $($rest)*);
    };
    (@one $($type:ident $at:tt)*) => {
        impl<$($type: Data),*> Data for ($($type,)*) {
            fn format(shape: &mut Builder) -> Format {
                Format::Tuple(vec![$(shape.of::<$type>()),*])
            }

            #[inline]
            fn same(&self, other: &Self) -> bool {
                $(self.$at.same(&other.$at))&&*
            }

            fn diff(&self, old: &Self, to: &mut Writer) -> Result {
                to.elements(|to| {
                    $(to.edit($at, &self.$at, &old.$at)?;)*
                    Ok(())
                })
            }

            #[inline]
            fn write_scalars(&self, old: &Self, to: &mut Scalars) -> Result {
                $(self.$at.write_scalars(&old.$at, to)?;)*
                Ok(())
            }

            fn follow(&mut self, new: &Self) {
                $(self.$at.follow(&new.$at);)*
            }

            fn edit(&mut self, edit: Edit) -> Result {
                edit.elements(|element| match element {
                    $(Element::Edit { at: $at, patch } => patch.apply(&mut self.$at),)*
                    _ => Err(Error::wrong_base()),
                })
            }

            fn std_elements(&self) -> usize {
                0 $(+ self.$at.std_elements())*
            }
        }

        impl<$($type: Key),*> Key for ($($type,)*) {}

        impl<$($type: Empty),*> Empty for ($($type,)*) {
            fn empty() -> Self {
                ($($type::empty(),)*)
            }
        }
    };
}

tuples!([] A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7 I 8 J 9 K 10 L 11);
