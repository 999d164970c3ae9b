//! The object store, as the protocol sees it: objects under keys, which change only to lose their garbage.
//!
//! A key is relative to the cluster's prefix. It is made of names that are joined by `/`, and a
//! name starts with a letter or a digit, and has only those and `-`, `_` and `.`.
//!
//! Requests run concurrently, so they finish in any order. Each gets exactly one reply, within a
//! deadline that grows with its size. The driver tries once; trying again is up to the protocol.

use bytes::Bytes;

/// Matches a reply with its request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Work for the object store.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum ObjectRequest {
    /// Store the parts, one after another, as one object. Nobody ever reads half of it.
    Put { key: String, parts: Vec<Bytes> },
    /// Read an object, or a range of its bytes. A range that passes its end gives short data.
    Get { key: String, range: Option<std::ops::Range<u64>> },
    /// List the keys that start with `prefix`, which may be empty or end within a name.
    List { prefix: String },
    /// Delete these objects. It is no error if some don't exist.
    Delete { keys: Vec<String> },
}

/// The answer to a request that worked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ObjectReply {
    /// The object is durable.
    Stored,
    /// The bytes that were asked for.
    Data(Bytes),
    /// Every key, in order, with its object's size. That is 0 if it can't be read.
    Listed(Vec<(String, u64)>),
    /// None of the objects exists any more.
    Deleted,
}

/// Why a request failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    /// The store works, and has no such object.
    #[error("the object store has no such object")]
    Missing,
    /// The store failed or gave no answer in time, for this reason. A put or a delete may have been
    /// applied, or may be at any later time.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    /// The store may not be the one that answered before. Later replies come from the new one.
    #[error("the object store's folder was mounted anew")]
    Replaced,
}
