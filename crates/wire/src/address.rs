//! The name of an actor.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

/// The name of an actor: its kind and a key, written `room/7`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(Arc<str>);

/// The text is not an [`Address`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "an actor is named KIND/KEY, such as room/7, in at most {} bytes and with no control character",
    Address::MAX_BYTES
)]
pub struct AddressError;

impl Address {
    /// The longest address.
    pub const MAX_BYTES: usize = 255;

    /// What the kinds of Decant's own actors begin with.
    pub const RESERVED: &str = "decant.";

    /// Joins a kind and a key.
    pub fn new(kind: &str, key: &str) -> Result<Self, AddressError> {
        [kind, "/", key].concat().parse()
    }

    /// The part before the first slash.
    pub fn kind(&self) -> &str {
        self.0.split_once('/').map_or("", |(kind, _)| kind)
    }

    /// The part after the first slash.
    pub fn key(&self) -> &str {
        self.0.split_once('/').map_or("", |(_, key)| key)
    }

    /// The whole address.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let (kind, key) = text.split_once('/').ok_or(AddressError)?;
        let fits = !kind.is_empty() && !key.is_empty() && text.len() <= Self::MAX_BYTES;
        if !fits || text.contains(breaks_lines) {
            return Err(AddressError);
        }
        Ok(Self(text.into()))
    }
}

/// Addresses are chosen by players and shown in logs and terminals, where these would forge lines.
fn breaks_lines(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}' | '\u{2029}')
}

impl TryFrom<String> for Address {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
