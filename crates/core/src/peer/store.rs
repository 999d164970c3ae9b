//! What nodes tell each other about the object store: which objects are garbage, whether they share it, and what one reads for another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{ActorId, NodeId};
use crate::object_layout::{Extent, ObjectId};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum GarbageMessage {
    /// The receiver answers, and asks those `onward` too. The `way` has all nodes that the question has passed.
    Ask { way: Vec<NodeId>, onward: Vec<NodeId>, question: GarbageQuestion },
    /// The `way` has the nodes that it has yet to pass after the receiver, last first.
    Answer { way: Vec<NodeId>, member: NodeId, answer: GarbageAnswer },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum GarbageQuestion {
    Pin(u64),
    Collect(u64),
    /// These objects are mostly garbage. Please upload again what you have in them.
    Compact(Vec<ObjectId>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum GarbageAnswer {
    Pinned(u64),
    /// All that the sender has referred to since the pin, with the bytes that it uses now. An object is
    /// named with 0 as well if its log may need other bytes of it. Last come the extents of the actors that it can't load.
    InUse(u64, Vec<(ObjectId, u64)>, Vec<(ActorId, Extent)>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ProofMessage {
    /// The sender has written the challenge with this number. It asks until it has a verdict.
    Challenge {
        number: u32,
        is_proven: bool,
    },
    /// What the verifier has found so far. It says that they share once its receipt is stored.
    Answer(u32, Testimony),
    /// A proven verifier that can't reach the store names the last objects that it knows to be there.
    LastWrites(u32, Vec<String>),
    /// The store refuses the sender's uploads. It wants to know whether it takes the receiver's.
    Doubt,
    /// The sender has just stored the object with this key, and numbers its question.
    Look {
        number: u64,
        key: String,
    },
    Seen(u64, Sight),
    /// The sender can't upload so many bytes at once. It wants to know whether the receiver can.
    TryToStore(u64),
    /// The sender has just done so.
    Stored(u64),
}

/// What a node says of an object that another has stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sight {
    Found,
    Missing,
    /// The store has failed all its reads for some time.
    NoStore,
    /// It has yet to prove that its store is the cluster's, so it has no say.
    Unproven,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum BorrowMessage {
    /// The sender lacks the store, and wants these bytes for its read with this number.
    Read { number: u64, object: ObjectId, start: u64, len: u64 },
    /// Those bytes, if they could be read.
    Piece(u64, Option<Bytes>),
}

/// What a verifier says.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// Whether it has made its own proof.
    pub(crate) is_proven: bool,
    /// Whether it and the asker see each other's writes, once that is known.
    pub(crate) shares: Option<bool>,
}
