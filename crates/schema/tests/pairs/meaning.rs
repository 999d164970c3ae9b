//! What a value says, whatever its type and its bytes.

use std::collections::BTreeMap;

use serde_json::Value;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Meaning {
    /// A `None` inside this many `Some`.
    Nil(u8),
    /// The same for `()`, which says nothing that a type without contents could lose.
    Unit(u8),
    /// A text, a variant's name, or all the digits of a number.
    Word(String),
    List(Vec<Meaning>),
    /// Its elements are sorted.
    Set(Vec<Meaning>),
    Members(BTreeMap<Meaning, Meaning>),
    /// A field that its type has given up.
    Retired,
}

use Meaning::{List, Members, Nil, Retired, Set, Unit, Word};

pub(crate) fn word(value: &impl ToString) -> Meaning {
    Word(value.to_string())
}

pub(crate) fn members<const N: usize>(named: [(&str, Meaning); N]) -> Meaning {
    Members(named.map(|(name, value)| (word(&name), value)).into())
}

pub(crate) fn option(contents: Option<Meaning>) -> Meaning {
    match contents {
        Some(Nil(somes)) => Nil(somes + 1),
        Some(Unit(somes)) => Unit(somes + 1),
        other => other.unwrap_or(Nil(0)),
    }
}

pub(crate) fn bytes(bytes: &[u8]) -> Meaning {
    List(bytes.iter().map(word).collect())
}

pub(crate) fn json(value: &Value) -> Meaning {
    match value {
        Value::Null => Nil(0),
        Value::String(text) => word(text),
        Value::Number(number) if number.is_f64() => word(&number.as_f64().unwrap()),
        Value::Array(items) => List(items.iter().map(json).collect()),
        Value::Object(fields) => {
            Members(fields.iter().map(|it| (word(it.0), json(it.1))).collect())
        }
        other => word(other),
    }
}

impl Meaning {
    /// Whether `read` has all of this. It may have further fields.
    pub(crate) fn is_kept_in(&self, read: &Self) -> bool {
        self.matches(read, false)
    }

    /// Whether the two are the same in all the fields that both have.
    pub(crate) fn agrees_with(&self, read: &Self) -> bool {
        self.matches(read, true)
    }

    fn matches(&self, read: &Self, may_lack: bool) -> bool {
        let same = |one: &Self, other| one.matches(other, may_lack);
        match (self, read) {
            (Retired, _) | (_, Retired) => true,
            (Unit(somes), _) => [Unit(*somes), Nil(*somes), members([])].contains(read),
            (Members(_), Word(variant)) => *self == members([(variant, Unit(0))]),
            (List(own), List(read)) => {
                own.len() == read.len() && own.iter().zip(read).all(|it| same(it.0, it.1))
            }
            (List(own) | Set(own), List(read) | Set(read)) => {
                own.len() == read.len() && own.iter().all(|one| read.iter().any(|it| same(one, it)))
            }
            (Members(own), Members(read)) => own.iter().all(|(key, value)| {
                let found = read.iter().find(|it| key.is_kept_in(it.0));
                found.map_or(may_lack || *value == Retired, |it| same(value, it.1))
            }),
            (List(own) | Set(own), Members(_)) => own.is_empty(),
            (Members(own), List(read) | Set(read)) => own.is_empty() && read.is_empty(),
            (Word(text), list @ List(_)) | (list @ List(_), Word(text)) => {
                bytes(text.as_bytes()) == *list
            }
            _ => self == read,
        }
    }
}
