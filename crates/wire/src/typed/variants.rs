//! Tells apart the variants of an untagged enum, even if they say the same to serde.
//!
//! Rust says which variant a value is only if its type is known to be sized, and serde shows a writer no
//! such type. But it does show a reader the types of fields and elements. So the reader notes those that are
//! untagged enums, and the writer knows them again by their ids.
//!
//! The reader isn't shown what an `Option` or a `Box` holds, nor anything within a type that has
//! `tag`, `untagged` or `flatten`.

#![allow(unsafe_code, reason = "`Any` can't cast a type that may be unsized or borrowed")]

use std::any::{TypeId, type_name};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::{mem, ptr};

/// Hashes the variant of what it is given, which must be of the type that it was made for.
type Look = unsafe fn(*const ()) -> u64;

/// The untagged enums that a value has.
#[derive(Default)]
pub(super) struct Untagged(Vec<(TypeId, Look)>);

impl Untagged {
    /// Whether this is the visitor by which serde buffers an untagged enum, in order to try each variant.
    pub(super) fn is_read_by<V>() -> bool {
        type_name::<V>().contains("::ContentVisitor")
    }

    /// Whether serde's derive has written this visitor, and the `Deserialize` that uses it.
    pub(super) fn is_derived<V>() -> bool {
        type_name::<V>().contains("::_::<impl serde_core::de::Deserialize")
    }

    #[cold]
    pub(super) fn note<T>(&mut self) {
        let is_known = self.0.iter().any(|(id, _)| *id == typeid::of::<T>());
        // What was borrowed comes back owned, and is the same.
        if !is_known && !type_name::<T>().starts_with("alloc::borrow::Cow<") {
            // SAFETY: each is given only the type that it is listed with.
            self.0.push((typeid::of::<T>(), |it| variant_of(unsafe { &*it.cast::<T>() })));
            // SAFETY: as above. A collection shows its elements by reference.
            self.0.push((typeid::of::<&T>(), |it| variant_of(unsafe { *it.cast::<&T>() })));
        }
    }

    /// Adds those of `more`, and returns whether any was new.
    pub(super) fn learn(&mut self, mut more: Self) -> bool {
        more.0.retain(|(new, _)| self.0.iter().all(|(id, _)| id != new));
        self.0.extend(&more.0);
        !more.is_empty()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The hash of the value's variant, if it is one of these enums.
    pub(super) fn variant_of<T: ?Sized>(&self, value: &T) -> Option<u64> {
        let (_, look) = self.0.iter().find(|(id, _)| *id == typeid::of::<T>())?;
        // SAFETY: the ids are equal, so the types differ at most in lifetimes, which no variant depends on.
        Some(unsafe { look(ptr::from_ref(value).cast()) })
    }
}

fn variant_of<T>(value: &T) -> u64 {
    let mut hasher = DefaultHasher::new();
    mem::discriminant(value).hash(&mut hasher);
    hasher.finish()
}
