//! Rebuilds a directory that was lost, or restored from a backup, from what the nodes remember.
//!
//! A node acts only on what it was told, and notes all of that in its [`Memory`]. So the newest
//! value of each key among all memories is at least as new as any that was acted on. A transaction
//! that was applied but that nobody heard of is dropped, which an unknown outcome allows.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    Backend, Error, Memory,
    embedded::Embedded,
    etcd::Etcd,
    lineage::{Distrust, Lineage, judge},
    memory::View,
    store::{self, Head, LINEAGE_KEY, Snapshot, Store, Write, within},
};

const DEADLINE: Duration = Duration::from_secs(30);
const WRITES_IN_A_TXN: usize = 100;

/// The directory that [`recover`] has put together.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Recovered {
    /// Its keys.
    pub entries: BTreeMap<String, String>,
    /// The last transaction that any node knew of.
    pub through_transaction: u64,
    /// How many transactions up to there no node knew in full.
    pub incomplete_transactions: u64,
}

/// Writes to `backend` the newest directory that `memories` add up to. The nodes then accept it.
///
/// It needs the memory of **every** node, and the old store must never answer again. It refuses if
/// a node still uses a directory. Before it writes, `approve` sees the result and may refuse too.
/// If it is interrupted, run it again.
pub async fn recover(
    backend: &Backend,
    memories: &[Memory],
    approve: impl FnOnce(&Recovered) -> Result<(), String>,
) -> Result<Recovered, Error> {
    match backend {
        Backend::Etcd(options) => run(&Etcd::new(options)?, memories, approve).await,
        Backend::Embedded(at) => run(&Embedded::new(*at), memories, approve).await,
    }
}

async fn run<S: Store>(
    store: &S,
    memories: &[Memory],
    approve: impl FnOnce(&Recovered) -> Result<(), String>,
) -> Result<Recovered, Error> {
    if memories.iter().any(|memory| memory.reachable) {
        return Err(refuse("a node still uses a directory, so there is nothing to recover"));
    }
    // This also finds a member of the store that answers.
    store.head().await?;
    let found = within(DEADLINE, store.snapshot()).await?;
    let (lineage, recovered) = plan(memories, &found)?;
    approve(&recovered).map_err(Error::Unsafe)?;
    replace(store, found.head, lineage, &recovered).await?;
    Ok(recovered)
}

fn plan(memories: &[Memory], found: &Snapshot) -> Result<(Lineage, Recovered), Error> {
    let marks = || memories.iter().filter_map(|memory| memory.mark.as_ref());
    let newest = marks().max_by_key(|mark| (mark.lineage.era(), mark.count));
    let mark = newest.cloned().ok_or_else(|| refuse("no node remembers a directory"))?;
    if marks().any(|other| other.lineage.cluster != mark.lineage.cluster) {
        return Err(refuse("these nodes belong to different clusters"));
    }
    let backup = match judge(Some(&mark), &found.head) {
        Ok(_) => return Err(refuse("this directory is sound, and the nodes will use it as it is")),
        Err(distrust @ (Distrust::Foreign | Distrust::LeftOut { .. })) => {
            return Err(refuse(&format!("this directory is not overwritten, since {distrust}")));
        }
        // A node that ran throughout may have written to the backup before it noticed.
        Err(Distrust::Moved) if memories.iter().all(|memory| !memory.first_hand) => {
            let view = View { count: found.head.count, entries: found.entries.clone() };
            (found.head.lineage == Some(mark.lineage.encode())).then_some(view)
        }
        Err(_) => None,
    };

    let peers = || memories.iter().filter(|memory| memory.follows(&mark.lineage));
    let views = peers().filter_map(|memory| memory.view.as_ref()).chain(&backup);
    let view = views.max_by_key(|view| view.count);
    let View { count, mut entries } =
        view.cloned().ok_or_else(|| refuse("no node remembers the directory's keys"))?;
    let mut later: Vec<_> = peers().flat_map(|m| &m.glimpses).filter(|g| g.count > count).collect();
    later.sort_by_key(|glimpse| glimpse.count);
    later.iter().for_each(|glimpse| store::apply(&mut entries, &glimpse.entries));
    later.retain(|glimpse| glimpse.whole);
    later.dedup_by_key(|glimpse| glimpse.count);
    let known = count + later.len() as u64;
    let through_transaction = mark.count.max(known);
    let incomplete_transactions = through_transaction - known;
    Ok((mark.lineage, Recovered { entries, through_transaction, incomplete_transactions }))
}

/// The directory stays closed until its last write, so no node ever sees half of it.
async fn replace<S: Store>(
    store: &S,
    found: Head,
    mut lineage: Lineage,
    Recovered { entries, through_transaction, .. }: &Recovered,
) -> Result<(), Error> {
    let why = format!("recovery {:08x} has not finished", fastrand::u32(..));
    let closed = Lineage { closed: Some(why), ..lineage.clone() }.encode();
    commit(store, Write::lineage(&found, closed.clone())).await?;

    let stale = within(DEADLINE, store.snapshot()).await?.entries.into_keys();
    let mut writes: Vec<_> =
        stale.filter(|k| !entries.contains_key(k)).map(|k| (k, None)).collect();
    writes.extend(entries.iter().map(|(key, value)| (key.clone(), Some(value.clone()))));
    for some in writes.chunks(WRITES_IN_A_TXN) {
        let expect = vec![(LINEAGE_KEY.into(), Some(closed.clone()))];
        commit(store, Write { at_least: 0, expect, write: some.to_vec() }).await?;
    }

    lineage.store = found.store;
    lineage.ends.push(*through_transaction);
    let head = Head { lineage: Some(closed), ..found };
    commit(store, Write::lineage(&head, lineage.encode())).await
}

async fn commit<S: Store>(store: &S, write: Write) -> Result<(), Error> {
    match within(DEADLINE, store.commit(&write)).await?.lost {
        None => Ok(()),
        Some(_) => Err(refuse("someone else wrote to the directory meanwhile; run this again")),
    }
}

fn refuse(why: &str) -> Error {
    Error::Unsafe(why.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::Glimpse;

    fn memory(count: u64, shard: &str, glimpses: &[(u64, bool, &str, &str)]) -> Memory {
        let mut memory = Memory { first_hand: true, ..Memory::default() };
        memory.adopt(Lineage { cluster: 1, store: 7, ends: vec![], closed: None }, count);
        memory.note_view(View { count, entries: [("shard".into(), shard.into())].into() });
        for &(count, whole, key, value) in glimpses {
            let entries = vec![(key.into(), Some(value.into()))];
            memory.note_glimpse(Glimpse { count, whole, entries });
        }
        memory
    }

    /// The shard's value, the last transaction, and how many are incomplete.
    fn outcome(memories: &[Memory]) -> (String, u64, u64) {
        let (_, it) = plan(memories, &Snapshot::default()).unwrap();
        (it.entries["shard"].clone(), it.through_transaction, it.incomplete_transactions)
    }

    #[test]
    fn a_claim_that_won_and_reached_no_watch_is_kept() {
        let claimant = memory(9, "g3", &[(11, true, "shard", "g7")]);
        assert_eq!(outcome(&[claimant, memory(10, "g5", &[])]), ("g7".into(), 11, 0));
    }

    #[test]
    fn an_outcome_older_than_the_newest_view_does_not_undo_it() {
        let behind = memory(8, "g1", &[(9, true, "shard", "g3")]);
        assert_eq!(outcome(&[behind, memory(10, "g5", &[])]), ("g5".into(), 10, 0));
    }

    #[test]
    fn a_value_seen_only_by_losing_is_kept_and_its_transaction_called_incomplete() {
        let loser = memory(10, "g5", &[(11, false, "shard", "g7")]);
        assert_eq!(outcome(&[loser]), ("g7".into(), 11, 1));
    }
}
