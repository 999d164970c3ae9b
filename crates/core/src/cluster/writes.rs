//! Conditional writes to the directory, each repeated until its outcome is known.
//!
//! Repeating a write is safe, because a key never returns to an earlier value. A repeat that finds
//! its own values in place knows that an earlier try succeeded.
//!
//! Writes that are due together share a transaction, unless one writes a key that another names. If it
//! wins, each has won. If it loses, the values that it found decide each write whose own condition
//! failed, and the others go again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::directory::{Entry, Outcome, Txn, TxnId};
use crate::api::tuning::Tuning;
use crate::api::tuning::directory::{BACKOFF, BYTES_IN_A_TXN, ENTRIES_IN_A_TXN, TXNS_AT_ONCE};
use crate::ids::HostNumber;
use crate::time::{Instant, RoundTrip};

/// A write that was submitted, and whose [`Verdict`] can be taken once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Write(TxnId);

#[derive(Debug)]
pub(crate) enum Verdict {
    Won,
    /// The condition failed. These are the values that the keys had.
    Lost(Vec<Entry>),
}

#[derive(Debug)]
struct OpenWrite {
    txn: Txn,
    progress: Progress,
    submitted_at: Instant,
    /// How many of its tries had no outcome.
    failures: u32,
}

#[derive(Debug)]
enum Progress {
    /// It may be sent from this time on.
    Due(Instant),
    Sent(Instant),
    Decided(Verdict),
}

#[derive(Debug, Default)]
pub(crate) struct Writes {
    open: BTreeMap<Write, OpenWrite>,
    /// The transactions that await their outcome, each with the writes that share it.
    sent: BTreeMap<TxnId, Vec<Write>>,
    /// Writes and transactions are numbered together, since another node may send a write under its own id.
    last_id: u64,
    round_trip: RoundTrip,
    /// How long the last try took that was answered.
    last_answer: Duration,
    /// A host's writes are sent by the control loop, which says whether any of the node's is overdue.
    is_another_overdue: bool,
}

/// How soon the directory answers the node.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Promptness(RoundTrip, Duration, bool);

impl Writes {
    pub(crate) fn of_host(host: HostNumber) -> Self {
        Self { last_id: host.mark(HostNumber::FIRST_ID), ..Self::default() }
    }

    pub(crate) fn add(&mut self, txn: Txn, now: Instant) -> Write {
        let write = Write(self.next_id());
        self.add_as(write, txn, now);
        write
    }

    pub(crate) fn add_as(&mut self, write: Write, txn: Txn, now: Instant) {
        let progress = Progress::Due(now);
        self.open.insert(write, OpenWrite { txn, progress, submitted_at: now, failures: 0 });
    }

    pub(crate) fn promptness(&self, tuning: &Tuning, now: Instant) -> Promptness {
        Promptness(self.round_trip, self.last_answer, self.is_one_overdue(tuning, now))
    }

    pub(crate) fn follow(&mut self, node: Promptness) {
        Promptness(self.round_trip, self.last_answer, self.is_another_overdue) = node;
    }

    pub(crate) fn take_verdicts_of_hosts(&mut self) -> Vec<(HostNumber, Write, Verdict)> {
        let of_hosts = self.open.range(Write(TxnId(HostNumber::FIRST_ID))..);
        let decided = Vec::from_iter(of_hosts.filter(|it| it.1.is_decided()).map(|it| *it.0));
        let take =
            |write: Write| Some((HostNumber::within(write.0.0), write, self.verdict(write)?));
        decided.into_iter().filter_map(take).collect()
    }

    /// Takes in such a verdict.
    pub(crate) fn decide(&mut self, write: Write, verdict: Verdict) {
        if let Some(open) = self.open.get_mut(&write) {
            open.progress = Progress::Decided(verdict);
        }
    }

    fn next_id(&mut self) -> TxnId {
        self.last_id += 1;
        TxnId(self.last_id)
    }

    /// The next transaction to send, if any write is due and few enough are under way.
    pub(crate) fn poll_txn(&mut self, now: Instant) -> Option<(TxnId, Txn)> {
        if self.sent.len() >= TXNS_AT_ONCE {
            return None;
        }
        let (mut txn, mut writes, mut bytes) = (Txn::default(), Vec::new(), 0);
        for (write, open) in &mut self.open {
            if !matches!(open.progress, Progress::Due(at) if at <= now) {
                continue;
            }
            let with_it = bytes + size_of_entries(&open.txn);
            if writes.is_empty() || (with_it <= BYTES_IN_A_TXN && can_share(&txn, &open.txn)) {
                let conditions = open.txn.expect.iter().filter(|it| !txn.expect.contains(it));
                txn.expect.extend(Vec::from_iter(conditions.cloned()));
                txn.write.extend_from_slice(&open.txn.write);
                (open.progress, bytes) = (Progress::Sent(now), with_it);
                writes.push(*write);
            }
        }
        if writes.is_empty() {
            return None;
        }
        let id = self.next_id();
        self.sent.insert(id, writes);
        Some((id, txn))
    }

    /// Records the outcome of a transaction, or of a write that another node has sent. Returns true if
    /// a write required this node to be alive (`guard`), and the directory says that it is not.
    pub(crate) fn handle(
        &mut self,
        (id, outcome): (TxnId, Outcome),
        guard: &Entry,
        random: &mut fastrand::Rng,
        now: Instant,
    ) -> bool {
        let writes = self.sent.remove(&id).unwrap_or_else(|| vec![Write(id)]);
        // One draw for all, so that they share a transaction again.
        let jitter = 0.5 + random.f64() / 2.0;
        let first = writes.iter().find_map(|it| self.open.get(it)).filter(|it| it.failures == 0);
        if let Some(first) = first.filter(|_| outcome != Outcome::Unknown) {
            self.round_trip.note(now.since(first.submitted_at));
        }
        for write in &writes {
            let Some(OpenWrite { txn, progress, failures, .. }) = self.open.get_mut(write) else {
                continue;
            };
            if let Progress::Sent(at) = *progress
                && outcome != Outcome::Unknown
            {
                self.last_answer = now.since(at);
            }
            *progress = match &outcome {
                // A try through a proxy may have overtaken this one.
                _ if matches!(progress, Progress::Decided(_)) => continue,
                Outcome::Won => Progress::Decided(Verdict::Won),
                Outcome::Unknown => {
                    let wait = BACKOFF.0.saturating_mul(2u32.saturating_pow(*failures));
                    *failures += 1;
                    Progress::Due(now + wait.min(BACKOFF.1).mul_f64(jitter))
                }
                Outcome::Lost(found) if txn.expect.contains(guard) && !found.contains(guard) => {
                    return true;
                }
                Outcome::Lost(found) if writes.len() > 1 && are_among(&txn.expect, found) => {
                    Progress::Due(now)
                }
                Outcome::Lost(found) if are_among(&txn.write, found) => {
                    Progress::Decided(Verdict::Won)
                }
                Outcome::Lost(found) => {
                    let own = found.iter().filter(|(key, _)| names(txn, key));
                    Progress::Decided(Verdict::Lost(own.cloned().collect()))
                }
            };
        }
        false
    }

    /// Ends every backoff, since the directory is back.
    pub(crate) fn hurry(&mut self, now: Instant) {
        for open in self.open.values_mut() {
            if let Progress::Due(at) = &mut open.progress {
                *at = now;
            }
        }
    }

    /// How long an answer takes at most, unless the directory is in trouble.
    pub(crate) fn patience(&self, tuning: &Tuning) -> Duration {
        let (least, most) = tuning.handoff.wait_for_claim;
        self.round_trip.timeout().unwrap_or(most).clamp(least, most).max(self.last_answer * 2)
    }

    pub(crate) fn last_answer(&self) -> Duration {
        self.last_answer
    }

    /// Whether some write has had no answer in that time.
    pub(crate) fn is_one_overdue(&self, tuning: &Tuning, now: Instant) -> bool {
        let mut undecided = self.open.values().filter(|it| !it.is_decided());
        let is_late = |it: &OpenWrite| now.since(it.submitted_at) > self.patience(tuning);
        self.is_another_overdue || undecided.any(|it| it.failures > 0 || is_late(it))
    }

    /// The transaction of a write that has no verdict yet.
    pub(crate) fn undecided(&self, write: Write) -> Option<(TxnId, Txn)> {
        let open = self.open.get(&write).filter(|it| !it.is_decided())?;
        Some((write.0, open.txn.clone()))
    }

    /// Whether a try of this write had no answer, so that it may have won unseen.
    pub(crate) fn was_repeated(&self, write: Write) -> bool {
        self.open.get(&write).is_some_and(|it| it.failures > 0)
    }

    pub(crate) fn verdict(&mut self, write: Write) -> Option<Verdict> {
        if !self.open.get(&write)?.is_decided() {
            return None;
        }
        match self.open.remove(&write)?.progress {
            Progress::Decided(verdict) => Some(verdict),
            Progress::Due(_) | Progress::Sent(_) => None,
        }
    }

    /// Stops repeating. What was already sent may still land.
    pub(crate) fn abandon(&mut self, write: Write) {
        self.open.remove(&write);
    }
}

impl OpenWrite {
    fn is_decided(&self) -> bool {
        matches!(self.progress, Progress::Decided(_))
    }
}

/// Whether both fit into one transaction, and neither's outcome depends on the other's.
fn can_share(one: &Txn, other: &Txn) -> bool {
    let more_conditions = other.expect.iter().filter(|it| !one.expect.contains(it)).count();
    one.expect.len() + more_conditions <= ENTRIES_IN_A_TXN
        && one.write.len() + other.write.len() <= ENTRIES_IN_A_TXN
        && !one.write.iter().any(|(key, _)| names(other, key))
        && !other.write.iter().any(|(key, _)| names(one, key))
}

fn names(txn: &Txn, key: &str) -> bool {
    txn.expect.iter().chain(&txn.write).any(|entry| entry.0 == key)
}

fn are_among(entries: &[Entry], found: &[Entry]) -> bool {
    entries.iter().all(|entry| found.contains(entry))
}

fn size_of_entries(txn: &Txn) -> usize {
    let entries = txn.expect.iter().chain(&txn.write);
    entries.map(|(key, value)| key.len() + value.as_ref().map_or(0, String::len)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(0);

    fn entry(key: impl ToString, value: &str) -> Entry {
        (key.to_string(), Some(value.into()))
    }

    fn swap(key: impl ToString + Copy) -> Txn {
        Txn { expect: vec![entry(key, "old"), entry("live", "me")], write: vec![entry(key, "new")] }
    }

    fn answer(writes: &mut Writes, id: TxnId, outcome: Outcome, now: Instant) {
        let random = &mut fastrand::Rng::with_seed(now.0);
        assert!(!writes.handle((id, outcome), &entry("live", "me"), random, now));
    }

    #[test]
    fn many_claims_share_transactions_that_etcd_takes_and_only_a_few_are_under_way() {
        let mut writes = Writes::default();
        let claims = Vec::from_iter((0..500).map(|key| writes.add(swap(key), NOW)));
        let sent = Vec::from_iter(std::iter::from_fn(|| writes.poll_txn(NOW)));
        let sizes = sent.iter().map(|(_, txn)| (txn.expect.len(), txn.write.len()));
        assert_eq!(Vec::from_iter(sizes), [(100, 99); TXNS_AT_ONCE]);

        answer(&mut writes, sent[0].0, Outcome::Won, NOW);
        let won = claims.iter().filter(|it| matches!(writes.verdict(**it), Some(Verdict::Won)));
        assert_eq!(won.count(), 99);
        assert!(writes.poll_txn(NOW).is_some() && writes.poll_txn(NOW).is_none());
    }

    #[test]
    fn a_write_is_not_lost_for_the_condition_of_another() {
        let mut writes = Writes::default();
        let [stale, sound, done] = ["a", "b", "c"].map(|key| writes.add(swap(key), NOW));
        let (id, _) = writes.poll_txn(NOW).unwrap();
        let found = [("a", "other"), ("b", "old"), ("c", "new"), ("live", "me")];
        answer(&mut writes, id, Outcome::Lost(found.map(|it| entry(it.0, it.1)).into()), NOW);

        let Some(Verdict::Lost(found)) = writes.verdict(stale) else { panic!("it lost") };
        assert_eq!(found, [entry("a", "other"), entry("live", "me")]);
        assert!(matches!(writes.verdict(done), Some(Verdict::Won)));
        assert!(writes.verdict(sound).is_none());
        assert_eq!(writes.poll_txn(NOW).unwrap().1, swap("b"));
    }

    #[test]
    fn two_swaps_of_one_key_never_share_a_transaction() {
        let mut writes = Writes::default();
        let reads_it = Txn { expect: vec![entry("a", "old")], write: vec![entry("b", "new")] };
        [swap("a"), swap("a"), reads_it].into_iter().for_each(|txn| _ = writes.add(txn, NOW));
        assert_eq!(std::iter::from_fn(|| writes.poll_txn(NOW)).count(), 3);
    }

    #[test]
    fn writes_without_an_outcome_are_sent_ever_more_rarely_until_the_directory_is_back() {
        let mut writes = Writes::default();
        (0..50).for_each(|key| _ = writes.add(swap(key), NOW));
        let mut tries = 0;
        for now in (0..1000).map(|step| Instant(step * 10_000)) {
            while let Some((id, _)) = writes.poll_txn(now) {
                answer(&mut writes, id, Outcome::Unknown, now);
                tries += 1;
            }
        }
        assert!((9..=17).contains(&tries), "{tries} transactions in ten seconds");
        writes.hurry(NOW);
        assert_eq!(writes.poll_txn(NOW).unwrap().1.write.len(), 50);
    }
}
