//! The directory in etcd.
//!
//! Every transaction also puts the key `_count`, so that key's version counts them. etcd's own
//! revision can't: it also rises with writes under other prefixes.

mod checks;
mod client;
mod members;
mod messages;
mod slowness;
mod watch;

use std::{collections::BTreeMap, time::Duration};

pub use self::checks::check_members;
pub(crate) use self::checks::require_one_etcd;
use self::{
    members::Members,
    messages::{Answer, Compare, Header, KeyValue, Operation, Range, RangeResponse, Txn},
};
use crate::{
    Error, EtcdOptions,
    lineage::{Mark, judge},
    store::{Committed, Head, LINEAGE_KEY, Snapshot, Store, Write, within},
};

const FULL: &str = "etcd is full, and refuses every write; see \"etcd is full\" in the runbook";
const STATUS_DEADLINE: Duration = Duration::from_millis(300);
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

    /// The range of all keys under the prefix. The prefix ends in `/`, and `0` is the next
    /// character.
    fn all(&self) -> Range {
        Range { key: self.0.clone(), end: format!("{}0", &self.0[..self.0.len() - 1]) }
    }

    fn strip(&self, pair: &KeyValue) -> (String, String) {
        let key = pair.key.get(self.0.len()..).unwrap_or_default();
        (String::from_utf8_lossy(key).into(), String::from_utf8_lossy(&pair.value).into())
    }

    /// Sorts the pairs of a read into the head and the protocol's keys.
    fn snapshot(&self, header: Header, pairs: &[KeyValue]) -> Snapshot {
        let mut head = Head { store: header.cluster_id, ..Head::default() };
        let mut entries = BTreeMap::new();
        for pair in pairs {
            match self.strip(pair) {
                (key, _) if key == COUNT_KEY => head.count = pair.version,
                (key, value) if key == LINEAGE_KEY => head.lineage = Some(value),
                (key, value) => drop(entries.insert(key, value)),
            }
        }
        Snapshot { head, revision: header.revision, entries }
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
            Some(value) => Compare::holds(key(name), value),
            None => Compare::is_absent(key(name)),
        });
        let not_gone_back = Compare::version_at_least(key(COUNT_KEY), write.at_least);

        let writes = write.write.iter().map(|(name, value)| match value {
            Some(value) => Operation::put(key(name), value.clone()),
            None => Operation::delete(key(name)),
        });
        let count = [
            Operation::put(key(COUNT_KEY), watch::Manifest::of(write).encode()),
            Operation::get(key(COUNT_KEY)),
        ];

        let names = write.keys().into_iter().chain([COUNT_KEY]);
        let mut reads: Vec<_> = names.map(|name| Operation::get(key(name))).collect();
        if reads.len() > MOST_FLAT_READS {
            reads = reads.chunks(READS_IN_A_NEST).map(Operation::nest).collect();
        }
        Txn {
            when: expect.chain([not_gone_back]).collect(),
            then: writes.chain(count).collect(),
            otherwise: reads,
        }
    }
}

impl Store for Etcd {
    type Watch = watch::EtcdWatch;

    fn slowness(&self) -> Duration {
        self.members.slowness.get()
    }

    async fn head(&self, mark: Option<&Mark>) -> Result<Head, Error> {
        // One range over both keys, because a reading transaction costs etcd 3.4 much more.
        let past_lineage = format!("{}\0", self.prefix.key(LINEAGE_KEY));
        let both = Range { key: self.prefix.key(COUNT_KEY), end: past_lineage };
        let head = |read: &RangeResponse| self.prefix.snapshot(read.header, &read.pairs).head;
        let known = mark.map(|mark| mark.lineage.store);
        let is_usable = |read: &RangeResponse| judge(mark, &head(read)).is_ok() || mark.is_none();
        Ok(head(&self.members.read_anywhere(both, known, is_usable).await?))
    }

    async fn alarm(&self) -> Result<Option<String>, Error> {
        let deadline = STATUS_DEADLINE + self.slowness();
        let status = within(deadline, self.members.preferred().status()).await?;
        let raised = |alarm| status.errors.iter().any(|error| error.contains(alarm));
        Ok(raised("NOSPACE").then(|| FULL.into()))
    }

    async fn snapshot(&self) -> Result<Snapshot, Error> {
        let read = self.members.preferred().range(self.prefix.all()).await?;
        Ok(self.prefix.snapshot(read.header, &read.pairs))
    }

    async fn commit(&self, write: &Write) -> Result<Committed, Error> {
        let answer = self.members.preferred().txn(self.txn(write));
        let answer = self.members.slowness.time(answer).await?;
        let mut pairs = Vec::new();
        collect_reads(answer.answers, &mut pairs);
        let Snapshot { head, mut entries, .. } = self.prefix.snapshot(answer.header, &pairs);
        entries.extend(head.lineage.map(|lineage| (LINEAGE_KEY.into(), lineage)));
        let values = || write.keys().into_iter().map(|k| (k.into(), entries.remove(k))).collect();
        Ok(Committed {
            store: head.store,
            count: head.count,
            lost: (!answer.succeeded).then(values),
        })
    }

    async fn watch(&self, revision: u64) -> Result<Self::Watch, Error> {
        let member = (self.members.next(), self.members.cluster_id());
        watch::EtcdWatch::open(member, self.members.upcoming(), self.prefix.clone(), revision).await
    }
}

fn collect_reads(answers: Vec<Answer>, pairs: &mut Vec<KeyValue>) {
    for Answer { read, nest } in answers {
        pairs.extend(read.into_iter().flat_map(|read| read.pairs));
        if let Some(nest) = nest {
            collect_reads(nest.answers, pairs);
        }
    }
}
