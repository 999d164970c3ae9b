//! Tells apart the types of messages that share a name.
//!
//! A message travels and is stored under its name alone, and two kinds may each have a message of one name.
//! What a name means is therefore up to whoever runs it: the receiver's kind, or the game for an effect.

use std::any::TypeId;
use std::collections::BTreeMap;

/// Who runs a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Taker<'a> {
    Kind(&'a str),
    Effect,
    /// This kind, when the message comes back.
    Sender(&'a str),
}

/// The type that each taker lists under each name.
#[derive(Clone, Default)]
pub(crate) struct Listed(BTreeMap<&'static str, BTreeMap<Taker<'static>, TypeId>>);

impl Listed {
    pub(crate) fn add(&mut self, taker: Taker<'static>, name: &'static str, id: TypeId) {
        self.0.entry(name).or_default().insert(taker, id);
    }

    pub(crate) fn get(&self, taker: Taker, name: &str) -> Option<TypeId> {
        self.0.get(name)?.get(&taker).copied()
    }

    /// Whether anybody means another type by this name.
    pub(crate) fn has_namesake(&self, name: &str, id: TypeId) -> bool {
        self.0.get(name).is_some_and(|all| all.values().any(|listed| *listed != id))
    }

    /// Whether the taker means another type by this name. One that doesn't know it may in another release.
    pub(crate) fn has_another(&self, taker: Taker, name: &str, id: TypeId) -> bool {
        self.get(taker, name).is_some_and(|listed| listed != id)
    }
}
