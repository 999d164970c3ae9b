//! What a host knows of an actor without its image: its kind, and the tags that its state has.

use std::sync::Arc;

use bytes::Bytes;
use decant_wire::Address;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::tags::Tagging;
use crate::ids::BuildId;
use crate::version::{Since, Version};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub(crate) class: Class,
    /// The actor's key and then its tags, all as [`Tags`](crate::api::tags::Tags) writes those. It is empty
    /// if no query finds the actor.
    pub(crate) tags: Bytes,
}

/// An actor's kind, and by which rules its tags were derived. The default is that of an actor without a label.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Class {
    /// A hash of the kind.
    #[serde(with = "postcard::fixint::le")]
    kind: u32,
    /// A hash of its [`Tagging`], or 0 if it had none. If the tags could not be derived, it is that of the build.
    rules: u32,
}

fn hash(text: &str) -> u32 {
    (xxh3_64(text.as_bytes()) as u32).max(1)
}

impl Class {
    /// That of a kind without tags.
    pub(crate) fn of(kind: &str) -> Self {
        Self { kind: hash(kind), rules: 0 }
    }

    /// What it says of the kind alone.
    pub(crate) fn without_rules(self) -> Self {
        Self { rules: 0, ..self }
    }

    pub(crate) fn may_be_of_kind(self, other: Self) -> bool {
        self.kind == 0 || self.kind == other.kind
    }

    pub(crate) fn as_number(self) -> u64 {
        u64::from(self.kind) << 32 | u64::from(self.rules)
    }
}

impl Label {
    /// What stays true of it through any turn, which is its kind.
    pub(crate) fn of_awake(label: Option<&Self>) -> Since<20, Self> {
        let kind = label.map(|it| Self { class: it.class.without_rules(), tags: Bytes::new() });
        kind.map(|it| Since::new(Version::NEWEST, it)).unwrap_or_default()
    }

    /// The key, and then each tag, with the place of its name.
    pub(crate) fn parts(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let mut rest = &self.tags[..];
        std::iter::from_fn(move || {
            let (&[name, len], after) = rest.split_first_chunk()?;
            let value;
            (value, rest) = after.split_at_checked(len.into())?;
            Some((name, value))
        })
    }
}

/// The kinds that have tags in this node's build.
#[derive(Clone, Default)]
pub(crate) struct Taggings {
    all: Arc<[(Tagging, Class)]>,
    build: u32,
}

impl Taggings {
    pub(crate) fn new(all: Vec<Tagging>, build: BuildId) -> Self {
        let with_class =
            all.into_iter().map(|it| (it, Class { rules: it.rules(), ..Class::of(it.kind) }));
        Self { all: with_class.collect(), build: hash(&build.to_string()) }
    }

    pub(crate) fn of(&self, kind: &str) -> Option<(Tagging, Class)> {
        self.all.iter().copied().find(|(it, _)| it.kind == kind)
    }

    pub(crate) fn classes(&self) -> impl Iterator<Item = Class> {
        self.all.iter().map(|(_, class)| *class)
    }

    /// The class of an actor whose tags this build can't derive. The next build tries again.
    pub(crate) fn failed(&self, class: Class) -> Class {
        Class { rules: self.build, ..class }
    }

    /// Whether the kind has tags, and this build would give an actor of it this class.
    pub(crate) fn is_own(&self, class: Class) -> bool {
        self.all.iter().any(|(_, it)| class == *it || class == self.failed(*it))
    }

    /// Whether a sleeper of this class needs a new label.
    pub(crate) fn is_outdated(&self, class: Class) -> bool {
        let is_tagged = self.all.iter().any(|(_, it)| it.kind == class.kind);
        class.kind == 0 || (is_tagged && !self.is_own(class))
    }

    /// The label of an actor with these tags. One that doesn't exist has none.
    pub(crate) fn label(&self, actor: &Address, tags: Option<Result<&[u8], ()>>) -> Label {
        let key = actor.key().as_bytes();
        let (class, tags) = match (self.of(actor.kind()), tags) {
            (None, _) => (Class::of(actor.kind()), Vec::new()),
            (Some((_, class)), None) => (class, Vec::new()),
            (Some((_, class)), Some(Err(()))) => (self.failed(class), Vec::new()),
            (Some((_, class)), Some(Ok(tags))) => {
                (class, [&[0, key.len() as u8], key, tags].concat())
            }
        };
        Label { class, tags: tags.into() }
    }
}
