//! The tags that an actor derives from its state, and the queries that find actors by them.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Write};

use decant_data::data;
use decant_wire::typed::{self, Message as _};
use decant_wire::{Code, Failure, Message, message};
use xxhash_rust::xxh3::xxh3_64;

use super::operator::{Command, Refusal, Reply};
use super::tuning::tags::{FOUND_AT_ONCE, MAX_TAG_BYTES, MAX_TAGS, MAX_TAGS_BYTES};

/// What one build of the game says of a kind that has tags.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tagging {
    /// The kind.
    pub kind: &'static str,
    /// The names of its tags.
    pub names: &'static [&'static str],
    /// The versions of its state and of its tags. Stored tags count only if these and the names are the same.
    pub versions: [u32; 2],
}

impl Tagging {
    /// A hash of its versions and names. It is never 0.
    pub(crate) fn rules(&self) -> u32 {
        let Self { names, versions: [state, tags], .. } = self;
        (xxh3_64(format!("{state} {tags} {}", names.join(" ")).as_bytes()) as u32).max(1)
    }
}

/// For each kind, a number that two builds share only if they derive the same tags.
pub fn rules_of(taggings: impl IntoIterator<Item = Tagging>) -> BTreeMap<String, u32> {
    taggings.into_iter().map(|it| (it.kind.into(), it.rules())).collect()
}

/// Takes an actor's tags. It may have 128, each value 255 bytes, and all values together 4 KiB.
#[derive(Debug)]
pub struct Tags {
    names: &'static [&'static str],
    /// For each tag, the place of its name, the length of its value, and the value.
    bytes: Result<Vec<u8>, String>,
    count: usize,
}

/// It is quicker than `io::Write`.
struct Text<'a>(&'a mut Vec<u8>);

impl Write for Text<'_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.extend_from_slice(text.as_bytes());
        Ok(())
    }
}

impl Tags {
    /// Collects tags of these names, and returns them as bytes.
    #[doc(hidden)]
    pub fn collect(
        names: &'static [&'static str],
        add: impl FnOnce(&mut Self),
    ) -> Result<Vec<u8>, String> {
        let mut tags = Self { names, bytes: Ok(Vec::with_capacity(32 * names.len())), count: 0 };
        add(&mut tags);
        tags.bytes
    }

    /// Adds one tag. A name may have several values.
    pub fn add(&mut self, name: &str, value: impl Display) -> &mut Self {
        let Ok(bytes) = &mut self.bytes else { return self };
        let Some(place) = self.names.iter().position(|it| *it == name) else {
            self.bytes = Err(format!("{name:?} is not among its `TAGS`"));
            return self;
        };
        bytes.extend([place as u8, 0]);
        let start = bytes.len();
        write!(Text(bytes), "{value}").expect("a tag's value can be displayed");
        let len = bytes.len() - start;
        (bytes[start - 1], self.count) = (len as u8, self.count + 1);
        if len > MAX_TAG_BYTES {
            self.bytes = Err(format!("its tag {name:?} has over {MAX_TAG_BYTES} bytes"));
        } else if self.count > MAX_TAGS || bytes.len() - 2 * self.count > MAX_TAGS_BYTES {
            self.bytes =
                Err(format!("it has over {MAX_TAGS} tags, or {MAX_TAGS_BYTES} bytes of them"));
        }
        self
    }

    /// Adds a tag for each of these values.
    pub fn add_all(&mut self, name: &str, values: impl IntoIterator<Item: Display>) -> &mut Self {
        _ = values.into_iter().all(|value| self.add(name, value).bytes.is_ok());
        self
    }
}

/// Asks for the actors of one kind that have all of some tags.
#[data]
#[derive(Debug, PartialEq, Eq)]
#[must_use = "a query does nothing until it is given to `find`"]
pub struct Query {
    /// The kind.
    pub kind: String,
    /// The values that are wanted, by their names.
    pub tags: BTreeMap<String, Vec<String>>,
    /// How many actors are wanted, from 1 to 500.
    pub limit: u32,
    /// The [`next`](Found::next) of the page before.
    pub from: Option<String>,
}
message!(Query, "decant.find" => Found);

impl Query {
    /// Asks for the first 100 actors of this kind.
    pub fn of(kind: impl Into<String>) -> Self {
        Self { kind: kind.into(), tags: BTreeMap::new(), limit: FOUND_AT_ONCE.0, from: None }
    }

    /// Leaves out those without this tag.
    pub fn with(mut self, name: &str, value: impl Display) -> Self {
        self.tags.entry(name.into()).or_default().push(value.to_string());
        self
    }

    /// Asks for so many at most, from 1 to 500.
    pub fn limit(self, limit: u32) -> Self {
        Self { limit, ..self }
    }

    /// Goes on where a page has [ended](Found::next).
    pub fn from(self, next: Option<String>) -> Self {
        Self { from: next, ..self }
    }

    pub(crate) fn pairs(&self) -> impl Iterator<Item = (&String, &String)> {
        self.tags.iter().flat_map(|(name, values)| values.iter().map(move |value| (name, value)))
    }
}

/// Reads a query's tags from JSON. A plain map would keep only the last of two equal names, and so find too much.
pub fn each_name_once<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<BTreeMap<String, Vec<String>>, D::Error> {
    struct Names(BTreeMap<String, Vec<String>>);

    impl<'de> serde::de::Visitor<'de> for Names {
        type Value = BTreeMap<String, Vec<String>>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a list of values for each tag's name")
        }

        fn visit_map<A: serde::de::MapAccess<'de>>(
            mut self,
            mut map: A,
        ) -> Result<Self::Value, A::Error> {
            while let Some((name, values)) = map.next_entry()? {
                if self.0.insert(name, values).is_some() {
                    return Err(serde::de::Error::custom(
                        "a tag is named twice; give its values in one list",
                    ));
                }
            }
            Ok(self.0)
        }
    }

    from.deserialize_map(Names(BTreeMap::new()))
}

/// One page of the actors that a [`Query`] asks for. Their order is arbitrary, and never changes.
#[data]
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Found {
    /// As many as the query's limit, unless there are no more.
    pub actors: Vec<Hit>,
    /// Where the next page begins, if this one is full.
    pub next: Option<String>,
    /// If not, some actors may be missing: a node gave no answer or had no time in 10 s, a release that changes the tags has yet
    /// to reach all nodes and sleepers, or some actor's state can't be read.
    pub complete: bool,
}

/// An actor that was found.
#[data]
#[derive(Debug, PartialEq, Eq)]
pub struct Hit {
    /// Its key, such as `7` in `match/7`.
    pub key: String,
    /// All of its tags.
    pub tags: BTreeMap<String, Vec<String>>,
}

/// The effect by which an actor makes a query. The driver carries it out, and not the game.
#[data]
pub struct Find {
    /// The query.
    pub query: Query,
    /// What the asking turn leaves for the answer's.
    pub then: bytes::Bytes,
}
message!(Find, "(find)" => Answered);

/// Whose a query is, and how much of its time is gone.
#[data]
#[derive(Debug, Default, Copy, PartialEq, Eq)]
pub struct Origin {
    /// Stands for its player, or else for its actor. The default is an operator.
    pub payer: u64,
    /// How long it has waited at its actor's host.
    pub waited_ms: u64,
}

/// The body of a [`Find`] as the driver gets it.
#[data]
pub struct AdmittedFind {
    /// The body that the actor wrote.
    pub find: bytes::Bytes,
    origin: Origin,
}

impl AdmittedFind {
    pub(crate) fn wrap(work: &mut Message, origin: Origin) {
        work.body =
            typed::encode(&Self { find: work.body.clone(), origin }).expect("it is plain data");
    }

    /// Reads it from an effect's work.
    pub fn of(work: &Message) -> Option<Self> {
        (work.name == Find::NAME).then(|| typed::decode_whole(&work.body).expect("a host wrote it"))
    }

    /// The command that carries it out, and what makes a result of the reply.
    pub fn open(self) -> (Command, Find) {
        let find: Find = typed::decode_whole(&self.find).expect("a context wrote it");
        (Command::FindFor(find.query.clone(), self.origin), find)
    }
}

/// Its result, which runs as the answer to an ask of a [`Query`].
#[data]
pub struct Answered {
    /// The answer.
    pub found: Result<Found, Failure>,
    /// As it was asked.
    pub then: bytes::Bytes,
}
message!(Answered, "(found)");

impl Find {
    /// The effect's result, given the node's reply to the query.
    pub fn answer(self, reply: Result<Reply, Refusal>) -> Message {
        let found = match reply {
            Ok(Reply::Found(found)) => Ok(found),
            Ok(other) => unreachable!("a query was answered with {other:?}"),
            Err(Refusal::BadQuery(why)) => Err(Failure::new(Code::Malformed, why)),
            Err(why) => Err(Failure::new(Code::Halted, why.to_string())),
        };
        typed::pack(&Answered { found, then: self.then }).expect("it is plain data")
    }
}
