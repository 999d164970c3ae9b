//! The messages of etcd's gRPC API that the directory uses, with only the fields that it uses.
//!
//! The numbers are those of etcd's `rpc.proto` and `kv.proto`. They are written out here because
//! generating them would make every game need `protoc` to build.

use prost::{Message, Oneof};

#[derive(Clone, Copy, Message)]
pub(super) struct Header {
    #[prost(uint64, tag = "1")]
    pub(super) cluster_id: u64,
    #[prost(uint64, tag = "2")]
    pub(super) member_id: u64,
    #[prost(uint64, tag = "3")]
    pub(super) revision: u64,
    #[prost(uint64, tag = "4")]
    pub(super) raft_term: u64,
}

#[derive(Clone, Message)]
pub(super) struct KeyValue {
    #[prost(bytes, tag = "1")]
    pub(super) key: Vec<u8>,
    #[prost(uint64, tag = "3")]
    pub(super) mod_revision: u64,
    /// How often the key has been put since it was created.
    #[prost(uint64, tag = "4")]
    pub(super) version: u64,
    #[prost(bytes, tag = "5")]
    pub(super) value: Vec<u8>,
}

/// The keys from `key` up to, and without, `end`. With an empty `end` it is `key` alone.
#[derive(Clone, Message)]
pub(super) struct Range {
    #[prost(string, tag = "1")]
    pub(super) key: String,
    #[prost(string, tag = "2")]
    pub(super) end: String,
}

#[derive(Clone, Message)]
pub(super) struct RangeResponse {
    #[prost(message, required, tag = "1")]
    pub(super) header: Header,
    #[prost(message, repeated, tag = "2")]
    pub(super) pairs: Vec<KeyValue>,
}

#[derive(Clone, Message)]
pub(super) struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    value: String,
}

#[derive(Clone, Message)]
pub(super) struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub(super) when: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub(super) then: Vec<Operation>,
    #[prost(message, repeated, tag = "3")]
    pub(super) otherwise: Vec<Operation>,
}

#[derive(Clone, Message)]
pub(super) struct Compare {
    #[prost(int32, tag = "1")]
    relation: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "4")]
    version: Option<i64>,
    #[prost(string, optional, tag = "7")]
    value: Option<String>,
}

impl Compare {
    const EQUAL: i32 = 0;
    const GREATER: i32 = 1;
    const VERSION: i32 = 0;
    const VALUE: i32 = 3;

    pub(super) fn holds(key: String, value: &str) -> Self {
        let value = Some(value.to_owned());
        Self { relation: Self::EQUAL, target: Self::VALUE, key, version: None, value }
    }

    pub(super) fn is_absent(key: String) -> Self {
        Self { relation: Self::EQUAL, target: Self::VERSION, key, version: Some(0), value: None }
    }

    pub(super) fn version_at_least(key: String, least: u64) -> Self {
        let version = Some(least.cast_signed() - 1);
        Self { relation: Self::GREATER, target: Self::VERSION, key, version, value: None }
    }
}

#[derive(Clone, Message)]
pub(super) struct Operation {
    #[prost(oneof = "Request", tags = "1, 2, 3, 4")]
    request: Option<Request>,
}

#[derive(Clone, Oneof)]
enum Request {
    #[prost(message, tag = "1")]
    Get(Range),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "3")]
    Delete(Range),
    #[prost(message, tag = "4")]
    Txn(Txn),
}

impl Operation {
    pub(super) fn get(key: String) -> Self {
        Self { request: Some(Request::Get(Range { key, end: String::new() })) }
    }

    pub(super) fn put(key: String, value: String) -> Self {
        Self { request: Some(Request::Put(Put { key, value })) }
    }

    pub(super) fn delete(key: String) -> Self {
        Self { request: Some(Request::Delete(Range { key, end: String::new() })) }
    }

    pub(super) fn nest(operations: &[Self]) -> Self {
        Self { request: Some(Request::Txn(Txn { then: operations.to_vec(), ..Txn::default() })) }
    }
}

#[derive(Clone, Message)]
pub(super) struct TxnResponse {
    #[prost(message, required, tag = "1")]
    pub(super) header: Header,
    #[prost(bool, tag = "2")]
    pub(super) succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub(super) answers: Vec<Answer>,
}

/// The answer to one [`Operation`]. That to a put or a deletion has neither field.
#[derive(Clone, Message)]
pub(super) struct Answer {
    #[prost(message, optional, tag = "1")]
    pub(super) read: Option<RangeResponse>,
    #[prost(message, optional, tag = "4")]
    pub(super) nest: Option<TxnResponse>,
}

#[derive(Clone, Message)]
pub(super) struct WatchRequest {
    #[prost(message, required, tag = "1")]
    pub(super) create: CreateWatch,
}

#[derive(Clone, Message)]
pub(super) struct CreateWatch {
    #[prost(string, tag = "1")]
    pub(super) key: String,
    #[prost(string, tag = "2")]
    pub(super) end: String,
    #[prost(uint64, tag = "3")]
    pub(super) start_revision: u64,
}

#[derive(Clone, Message)]
pub(super) struct WatchResponse {
    #[prost(message, required, tag = "1")]
    pub(super) header: Header,
    #[prost(bool, tag = "4")]
    pub(super) canceled: bool,
    #[prost(uint64, tag = "5")]
    pub(super) compact_revision: u64,
    #[prost(string, tag = "6")]
    pub(super) cancel_reason: String,
    #[prost(message, repeated, tag = "11")]
    pub(super) events: Vec<Event>,
}

#[derive(Clone, Message)]
pub(super) struct Event {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(message, required, tag = "2")]
    pub(super) pair: KeyValue,
}

impl Event {
    const PUT: i32 = 0;

    pub(super) fn is_put(&self) -> bool {
        self.kind == Self::PUT
    }
}

#[derive(Clone, Message)]
pub(super) struct Status {
    #[prost(message, required, tag = "1")]
    pub(super) header: Header,
    #[prost(uint64, tag = "4")]
    pub(super) leader: u64,
    #[prost(uint64, tag = "6")]
    pub(super) raft_term: u64,
    /// The cluster's alarms are among these.
    #[prost(string, repeated, tag = "8")]
    pub(super) errors: Vec<String>,
}
