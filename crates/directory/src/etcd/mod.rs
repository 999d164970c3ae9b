//! The directory in etcd.
//!
//! Every transaction also puts the key `_count`, so that key's version counts them. etcd's own
//! revision can't: it also rises with writes under other prefixes.

mod members;
mod watch;

use std::collections::BTreeMap;

use etcd_client::{
    Compare, CompareOp, GetOptions, KeyValue, ResponseHeader, Txn, TxnOp, TxnOpResponse,
};

use self::members::Members;
use crate::{
    Error, EtcdOptions,
    store::{Committed, Head, LINEAGE_KEY, Snapshot, Store, Write},
};

const COUNT_KEY: &str = "_count";
/// etcd allows 128 operations in a branch, and a nested branch only what its parent leaves.
const MOST_FLAT_READS: usize = 128;
const READS_IN_A_NEST: usize = 20;

pub(crate) struct Etcd {
    members: Members,
    prefix: Prefix,
}

#[derive(Clone)]
struct Prefix(String);

impl Prefix {
    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.0)
    }

    fn strip(&self, pair: &KeyValue) -> (String, String) {
        let key = pair.key().get(self.0.len()..).unwrap_or_default();
        (String::from_utf8_lossy(key).into(), String::from_utf8_lossy(pair.value()).into())
    }

    /// Sorts the pairs of a read into the head and the protocol's keys.
    fn snapshot(&self, header: Option<&ResponseHeader>, pairs: &[KeyValue]) -> Snapshot {
        let mut head = Head { store: header.map_or(0, |h| h.cluster_id()), ..Head::default() };
        let mut entries = BTreeMap::new();
        for pair in pairs {
            match self.strip(pair) {
                (key, _) if key == COUNT_KEY => head.count = pair.version().cast_unsigned(),
                (key, value) if key == LINEAGE_KEY => head.lineage = Some(value),
                (key, value) => drop(entries.insert(key, value)),
            }
        }
        Snapshot { head, revision: header.map_or(0, |h| h.revision().cast_unsigned()), entries }
    }
}

impl Etcd {
    pub(crate) fn new(options: &EtcdOptions) -> Result<Self, Error> {
        let prefix = Prefix(format!("{}/", options.prefix.trim_end_matches('/')));
        Ok(Self { members: Members::new(options)?, prefix })
    }

    fn txn(&self, write: &Write) -> Txn {
        let key = |key: &str| self.prefix.key(key);
        let expect = write.expect.iter().map(|(name, value)| match value {
            Some(value) => Compare::value(key(name), CompareOp::Equal, value.as_str()),
            None => Compare::version(key(name), CompareOp::Equal, 0),
        });
        let floor = write.at_least.cast_signed() - 1;
        let not_gone_back = Compare::version(key(COUNT_KEY), CompareOp::Greater, floor);

        let writes = write.write.iter().map(|(name, value)| match value {
            Some(value) => TxnOp::put(key(name), value.as_str(), None),
            None => TxnOp::delete(key(name), None),
        });
        let count = [
            TxnOp::put(key(COUNT_KEY), watch::Manifest::of(write).encode(), None),
            TxnOp::get(key(COUNT_KEY), None),
        ];

        let names = write.keys().into_iter().chain([COUNT_KEY]);
        let mut reads: Vec<_> = names.map(|name| TxnOp::get(key(name), None)).collect();
        if reads.len() > MOST_FLAT_READS {
            let nest = |some: &[TxnOp]| TxnOp::txn(Txn::new().and_then(some));
            reads = reads.chunks(READS_IN_A_NEST).map(nest).collect();
        }
        Txn::new()
            .when(expect.chain([not_gone_back]).collect::<Vec<_>>())
            .and_then(writes.chain(count).collect::<Vec<_>>())
            .or_else(reads)
    }
}

impl Store for Etcd {
    type Watch = watch::EtcdWatch;

    async fn head(&self) -> Result<Head, Error> {
        // One range over both keys, because a reading transaction costs etcd 3.4 much more.
        let past_lineage = format!("{}\0", self.prefix.key(LINEAGE_KEY));
        let both = GetOptions::new().with_range(past_lineage);
        let read = self.members.read_anywhere(self.prefix.key(COUNT_KEY), both).await?;
        Ok(self.prefix.snapshot(read.header(), read.kvs()).head)
    }

    async fn snapshot(&self) -> Result<Snapshot, Error> {
        let mut kv =
            self.members.preferred().await?.kv_client().max_decoding_message_size(usize::MAX);
        let all = GetOptions::new().with_prefix();
        let read = kv.get(self.prefix.key(""), Some(all)).await.map_err(unreachable)?;
        Ok(self.prefix.snapshot(read.header(), read.kvs()))
    }

    async fn commit(&self, write: &Write) -> Result<Committed, Error> {
        let mut client = self.members.preferred().await?;
        let answer = client.txn(self.txn(write)).await.map_err(unreachable)?;
        let mut pairs = Vec::new();
        collect_reads(answer.op_responses(), &mut pairs);
        let Snapshot { head, mut entries, .. } = self.prefix.snapshot(answer.header(), &pairs);
        entries.extend(head.lineage.map(|lineage| (LINEAGE_KEY.into(), lineage)));
        let values = || write.keys().into_iter().map(|k| (k.into(), entries.remove(k))).collect();
        Ok(Committed {
            store: head.store,
            count: head.count,
            lost: (!answer.succeeded()).then(values),
        })
    }

    async fn watch(&self, revision: u64) -> Result<Self::Watch, Error> {
        watch::EtcdWatch::open(self.members.next().await?, self.prefix.clone(), revision).await
    }
}

fn collect_reads(answers: Vec<TxnOpResponse>, pairs: &mut Vec<KeyValue>) {
    for answer in answers {
        match answer {
            TxnOpResponse::Get(mut read) => pairs.append(&mut read.take_kvs()),
            TxnOpResponse::Txn(nest) => collect_reads(nest.op_responses(), pairs),
            TxnOpResponse::Put(_) | TxnOpResponse::Delete(_) => {}
        }
    }
}

fn unreachable(error: etcd_client::Error) -> Error {
    match error {
        etcd_client::Error::GRpcStatus(status) if std::error::Error::source(&status).is_none() => {
            Error::Unreachable(status.message().into())
        }
        etcd_client::Error::GRpcStatus(status) => Error::unreachable(status),
        other => Error::unreachable(other),
    }
}
