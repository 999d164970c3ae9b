//! The name of an actor.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

/// The name of an actor: its kind and a key, written `room/7`.
///
/// A kind that begins with a slash is a kind of *members*. A member's key is its own name and then the address of
/// its *anchor*, as in `/seat/ada/room/7`. An anchor and its members are a *group*, which is always on one node.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(Arc<str>);

/// The text is not an [`Address`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "an actor is named KIND/KEY, such as room/7, or /KIND/NAME/ANCHOR, such as /seat/ada/room/7, in at most {} bytes and with no control character",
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

    /// Such as `room`, or `/seat`.
    pub fn kind(&self) -> &str {
        kind_and_key(&self.0).unwrap_or_default().0
    }

    /// All that follows the kind and its slash.
    pub fn key(&self) -> &str {
        kind_and_key(&self.0).unwrap_or_default().1
    }

    /// Whether the actor lives beside an anchor.
    pub fn is_member(&self) -> bool {
        self.0.starts_with('/')
    }

    /// A member's key without its anchor, and any other actor's whole key.
    pub fn name(&self) -> &str {
        self.name_and_anchor().map_or(self.key(), |(name, _)| name)
    }

    /// The address of a member's anchor, and any other actor's own.
    pub fn anchor(&self) -> Self {
        Self(self.group().into())
    }

    /// The same as text, which is equal for all actors of a group.
    pub fn group(&self) -> &str {
        self.name_and_anchor().map_or(&self.0, |(_, anchor)| anchor)
    }

    /// Whether the two are in one group that has members.
    pub fn is_beside(&self, other: &Self) -> bool {
        (self.is_member() || other.is_member()) && self.group() == other.group()
    }

    fn name_and_anchor(&self) -> Option<(&str, &str)> {
        self.is_member().then(|| self.key().split_once('/'))?
    }

    /// The whole address.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let key = match text.strip_prefix('/') {
            None => after_word(text),
            // The kind, the name, and the anchor's kind.
            Some(member) => after_word(member).and_then(after_word).and_then(after_word),
        };
        if key.is_none() || text.len() > Self::MAX_BYTES || text.contains(breaks_lines) {
            return Err(AddressError);
        }
        Ok(Self(text.into()))
    }
}

/// Splits the text at the first slash that it doesn't begin with.
fn kind_and_key(text: &str) -> Option<(&str, &str)> {
    let slash = 1 + text.bytes().skip(1).position(|byte| byte == b'/')?;
    Some((&text[..slash], &text[slash + 1..]))
}

/// What follows the first slash, if there is something on both sides of that.
fn after_word(text: &str) -> Option<&str> {
    let (word, rest) = text.split_once('/')?;
    (!word.is_empty() && !rest.is_empty()).then_some(rest)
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

#[test]
fn a_members_address_names_its_anchor() {
    let parts = |it: &Address| [it.kind(), it.key(), it.name(), it.group()].map(str::to_owned);
    let parts = |text: &str| text.parse().map(|it| parts(&it));
    assert_eq!(parts("é/7/a").unwrap(), ["é", "7/a", "7/a", "é/7/a"]);
    assert_eq!(parts("/seat/ada/room//7").unwrap(), ["/seat", "ada/room//7", "ada", "room//7"]);
    for text in ["/", "/a/b", "/a/b/c", "/a/b/c/", "//b/c/d", "/a//c/d", "/a/b//seat/ada/room/7"] {
        assert_eq!(parts(text), Err(AddressError), "{text}");
    }
}
