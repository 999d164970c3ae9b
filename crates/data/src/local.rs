//! A cache within a state.

use std::ops::{Deref, DerefMut};

/// A field of an actor's own struct that is never saved, such as an index or a cache of paths.
///
/// It goes back to its `Default` whenever the actor moves, sleeps or recovers, and after a failed turn.
/// So keep in it only what can be worked out again from the other fields. It is no part of the value: a
/// clone of it is empty, and any two are equal.
///
/// ```
/// # use decant_data::{Local, data};
/// #[data]
/// #[derive(Default)]
/// struct Ledger {
///     payments: Vec<u64>,
///     total: Local<Option<u64>>,
/// }
///
/// let mut ledger = Ledger { payments: vec![3, 4], ..Ledger::default() };
/// assert_eq!(*ledger.total.get_or_insert_with(|| ledger.payments.iter().sum()), 7);
/// ```
#[derive(Debug, Default)]
pub struct Local<T>(T);

impl<T: Default> Clone for Local<T> {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl<T> PartialEq for Local<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Local<T> {}

impl<T> Deref for Local<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Local<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}
