//! Typed names of actors.

use std::{cmp::Ordering, fmt, hash, marker::PhantomData};

use decant_data::shape::{Builder, Format};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Actor, Address, Data, Key};

/// The name of an actor of the kind `A`, wherever it runs. [`Actor::at`] makes one.
///
/// It can be kept in a state or sent in a message, where it is written as its key.
pub struct Ref<A> {
    address: Address,
    kind: PhantomData<fn() -> A>,
}

impl<A: Actor> Ref<A> {
    /// Names an actor, unless the key is empty or too long for an [`Address`].
    pub fn new(key: impl fmt::Display) -> Option<Self> {
        let address = format!("{}/{key}", A::KIND).parse().ok()?;
        Some(Self { address, kind: PhantomData })
    }

    /// Names a member of the group of `other`, unless the name is empty, has a slash or is too long.
    pub fn beside<B>(other: &Ref<B>, name: impl fmt::Display) -> Option<Self> {
        const {
            assert!(matches!(A::KIND.as_bytes(), [b'/', ..]), "a member's KIND begins with a slash")
        };
        let name = Some(name.to_string()).filter(|it| !it.contains('/'))?;
        Self::new(format_args!("{name}/{}", other.address.group()))
    }

    /// The anchor of this actor's group, if that is an `A`.
    pub(crate) fn anchor_of(actor: &Address) -> Option<Self> {
        let address = actor.anchor();
        (address.kind() == A::KIND).then_some(Self { address, kind: PhantomData })
    }
}

impl<A> Ref<A> {
    /// Its address, such as `room/7`.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Its key, such as `7`.
    pub fn key(&self) -> &str {
        self.address.key()
    }

    /// The actor that it lives [beside](Actor::beside), if that is a `B`.
    pub fn anchor<B: Actor>(&self) -> Option<Ref<B>> {
        Ref::anchor_of(&self.address)
    }
}

// These are implemented by hand, because deriving them would require the same traits of `A`.

impl<A> Clone for Ref<A> {
    fn clone(&self) -> Self {
        Self { address: self.address.clone(), kind: PhantomData }
    }
}

impl<A> PartialEq for Ref<A> {
    fn eq(&self, other: &Self) -> bool {
        self.address == other.address
    }
}

impl<A> Eq for Ref<A> {}

impl<A> PartialOrd for Ref<A> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<A> Ord for Ref<A> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.address.cmp(&other.address)
    }
}

impl<A> hash::Hash for Ref<A> {
    fn hash<H: hash::Hasher>(&self, hasher: &mut H) {
        self.address.hash(hasher);
    }
}

impl<A: Actor> Data for Ref<A> {
    fn format(_: &mut Builder) -> Format {
        Format::String.restricted(format!("Ref<{}>", A::KIND))
    }

    fn same(&self, other: &Self) -> bool {
        self == other
    }
}

impl<A: Actor> Key for Ref<A> {}

impl<A> fmt::Debug for Ref<A> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

impl<A: Actor> Serialize for Ref<A> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.key())
    }
}

impl<'de, A: Actor> Deserialize<'de> for Ref<A> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::new(String::deserialize(from)?)
            .ok_or_else(|| D::Error::custom(decant_wire::AddressError))
    }
}
