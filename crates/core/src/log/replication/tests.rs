use bytes::Bytes;
use fastrand::Rng;

use super::*;
use crate::ids::{Index, NodeId};
use crate::peer::log::{ToFollower, ToLeader};

const WRITER: NodeId = NodeId(70);
const REPLICAS: [NodeId; 3] = [WRITER, NodeId(90), NodeId(0)];
const FIRST: Index = Index(41);

/// A replica other than the writer, with its disk and both directions of its link.
struct Peer {
    id: NodeId,
    follower: Follower,
    written: Vec<Bytes>,
    synced: Index,
    down: Vec<ToFollower>,
    up: Vec<ToLeader>,
}

impl Peer {
    fn sync(&mut self) {
        self.synced = after(self.written.len());
        self.follower.synced(self.synced);
    }
}

struct Segment {
    leader: Leader,
    proposed: Vec<Bytes>,
    synced: Index,
    peers: Vec<Peer>,
    messages: usize,
}

/// The last index, once there are `batches`.
fn after(batches: usize) -> Index {
    Index(FIRST.previous().0 + batches as u64)
}

impl Segment {
    fn new(replicas: usize) -> Self {
        let replicas = &REPLICAS[..replicas];
        let peer = |&id| Peer {
            id,
            follower: Follower::new(id, WRITER, replicas, FIRST),
            written: Vec::new(),
            synced: after(0),
            down: Vec::new(),
            up: Vec::new(),
        };
        Self {
            leader: Leader::new(WRITER, replicas, FIRST),
            proposed: Vec::new(),
            synced: after(0),
            peers: replicas[1..].iter().map(peer).collect(),
            messages: 0,
        }
    }

    fn propose(&mut self, size: usize) {
        let batch = Bytes::from(vec![self.proposed.len() as u8; size]);
        self.proposed.push(batch.clone());
        self.leader.propose(batch);
        self.collect();
    }

    fn sync(&mut self) {
        self.synced = after(self.proposed.len());
        self.leader.synced(self.synced);
    }

    /// Moves every output onto its link or disk.
    fn collect(&mut self) {
        while let Some((to, message)) = self.leader.poll_message() {
            self.messages += 1;
            self.peers.iter_mut().find(|peer| peer.id == to).unwrap().down.push(message);
        }
        for peer in &mut self.peers {
            while let Some((index, batch)) = peer.follower.poll_append() {
                peer.written.push(batch);
                assert_eq!(index, after(peer.written.len()));
            }
            while let Some(message) = peer.follower.poll_message() {
                self.messages += 1;
                peer.up.push(message);
            }
        }
    }

    /// Lets the writer talk with one peer, which syncs at once, until neither has more to say.
    fn exchange(&mut self, at: usize) {
        self.collect();
        while !(self.peers[at].down.is_empty() && self.peers[at].up.is_empty()) {
            let peer = &mut self.peers[at];
            peer.up.drain(..).for_each(|message| self.leader.handle(peer.id, message));
            peer.down.drain(..).for_each(|message| peer.follower.handle(message));
            self.collect();
            self.peers[at].sync();
            self.collect();
        }
    }

    /// With a sound network, ticks alone must bring every copy up to date.
    fn heal(&mut self) {
        self.sync();
        for _ in 0..3 {
            self.leader.tick();
            for at in 0..self.peers.len() {
                self.peers[at].sync();
                self.exchange(at);
            }
        }
        assert_eq!(self.leader.committed(), after(self.proposed.len()));
        assert_eq!(self.leader.retained_bytes(), 0);
        assert!(self.peers.iter().all(|peer| peer.written == self.proposed));
    }

    fn disturb(&mut self, rng: &mut Rng) {
        fn pick<T: Clone>(link: &mut Vec<T>, rng: &mut Rng) -> Option<T> {
            let at = if rng.u8(..4) == 0 { rng.choice(0..link.len())? } else { 0 };
            let message = link.get(at)?.clone();
            if rng.u8(..10) > 0 {
                link.remove(at);
            }
            (rng.u8(..10) > 0).then_some(message)
        }
        let peer = rng.choice(&mut self.peers);
        match (rng.u8(..20), peer) {
            (0..=3, _) => self.propose(if rng.u8(..20) == 0 { 200_000 } else { rng.usize(..9) }),
            (4, _) => self.sync(),
            (5, _) => self.leader.tick(),
            (6, Some(peer)) => self.leader.link_reset(peer.id),
            (7..=9, Some(peer)) => peer.sync(),
            (10..=15, Some(peer)) => {
                pick(&mut peer.down, rng).into_iter().for_each(|it| peer.follower.handle(it));
            }
            (_, Some(peer)) => {
                pick(&mut peer.up, rng).into_iter().for_each(|it| self.leader.handle(peer.id, it));
            }
            (_, None) => {}
        }
        self.collect();
    }
}

#[test]
fn a_lone_replica_commits_what_it_has_synced() {
    let mut segment = Segment::new(1);
    segment.propose(5);
    segment.propose(5);
    assert_eq!(segment.leader.committed(), after(0));
    segment.leader.synced(after(1));
    assert_eq!((segment.leader.committed(), segment.leader.retained_bytes()), (after(1), 5));
}

#[test]
fn two_followers_commit_without_the_writers_disk() {
    let mut segment = Segment::new(3);
    segment.propose(5);
    segment.exchange(0);
    assert_eq!(segment.leader.committed(), after(0));
    segment.exchange(1);
    assert_eq!(segment.leader.committed(), after(1));
    assert_eq!(segment.leader.stored_by(WRITER), after(0));
}

#[test]
fn a_replica_that_is_written_off_holds_no_memory_and_stops_nothing() {
    let mut segment = Segment::new(3);
    for round in 1..=3 {
        segment.propose(100);
        segment.sync();
        segment.exchange(0);
        assert_eq!(segment.leader.committed(), after(round));
        segment.leader.write_off(after(1));
        segment.leader.tick();
        segment.exchange(1);
        assert_eq!(segment.leader.retained_bytes(), 0);
    }
    assert_eq!(segment.peers[1].written.len(), 1);
}

#[test]
fn a_batch_costs_one_message_each_way_and_no_copy() {
    let mut segment = Segment::new(3);
    for _ in 0..1000 {
        segment.propose(100);
        segment.leader.tick();
        segment.sync();
        segment.exchange(0);
        segment.exchange(1);
    }
    assert_eq!(segment.messages, 4000);
    assert_eq!(segment.peers[1].written[7].as_ptr(), segment.proposed[7].as_ptr());
}

#[test]
fn batches_are_sent_without_waiting_for_answers() {
    let mut segment = Segment::new(2);
    (0..50).for_each(|_| segment.propose(1));
    assert_eq!(segment.peers[0].down.len(), 50);
}

#[test]
fn batches_are_kept_for_a_silent_replica_until_its_link_is_back() {
    let mut segment = Segment::new(3);
    (0..1000).for_each(|_| segment.propose(1000));
    segment.sync();
    segment.exchange(0);
    assert_eq!(segment.leader.committed(), after(1000));
    assert_eq!(segment.leader.retained_bytes(), 1_000_000);
    segment.peers[1].down.clear();
    segment.leader.link_reset(REPLICAS[2]);
    segment.exchange(1);
    assert_eq!(segment.leader.stored_by(REPLICAS[2]), after(1000));
    assert_eq!(segment.leader.retained_bytes(), 0);
}

#[test]
fn only_synced_batches_commit_when_messages_are_lost_repeated_and_reordered() {
    for seed in 0..600 {
        let mut rng = Rng::with_seed(seed);
        let mut segment = Segment::new(1 + seed as usize % 3);
        for _ in 0..rng.usize(..1000) {
            let before = segment.leader.committed();
            segment.disturb(&mut rng);
            let mut synced: Vec<_> = segment.peers.iter().map(|peer| peer.synced).collect();
            synced.push(segment.synced);
            for (&replica, &synced) in REPLICAS[1..=segment.peers.len()].iter().zip(&synced) {
                assert!(segment.leader.stored_by(replica) <= synced, "seed {seed}");
            }
            synced.sort_unstable();
            let by_most = synced[(synced.len() - 1) / 2];
            assert!((before..=by_most).contains(&segment.leader.committed()), "seed {seed}");
        }
        segment.heal();
    }
}

#[test]
fn nonsense_from_a_peer_causes_no_panic() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let mut segment = Segment::new(3);
        for _ in 0..300 {
            segment.disturb(&mut rng);
            let mut index = || match rng.u8(..4) {
                0 => Index(u64::MAX - rng.u64(..3)),
                1 => Index(rng.u64(..)),
                _ => Index(rng.u64(..120)),
            };
            let (stored, after, last) = (index(), index(), index());
            let from = *rng.choice(&[WRITER, REPLICAS[1], NodeId(5)]).unwrap();
            segment.leader.handle(from, ToLeader::Stored(stored));
            segment.leader.handle(from, ToLeader::Gap { after, last });
            segment.leader.handle(from, ToLeader::Pong);
            let batches = vec![Bytes::new(); rng.usize(..4)];
            segment.peers[0].follower.handle(ToFollower::Append { after, batches });
            segment.collect();
            assert!(segment.leader.committed() <= self::after(segment.proposed.len()));
        }
    }
}

#[test]
fn a_replica_that_falls_behind_is_sent_only_a_window_of_bytes_and_then_the_rest() {
    let (mut leader, slow) = (Leader::new(WRITER, &REPLICAS, FIRST), REPLICAS[1]);
    let sent_to_slow = |leader: &mut Leader| {
        std::iter::from_fn(|| leader.poll_message()).filter(|(to, _)| *to == slow).count()
    };
    (0..20).for_each(|_| leader.propose(vec![0; 1 << 20].into()));
    assert_eq!(sent_to_slow(&mut leader), 8);
    leader.handle(slow, ToLeader::Stored(after(5)));
    assert_eq!(sent_to_slow(&mut leader), 5);
}

#[test]
fn no_batch_is_kept_for_the_writers_own_disk_once_that_is_written_off() {
    let replicas = [NodeId(1), NodeId(2), NodeId(3)];
    let mut leader = Leader::new(replicas[0], &replicas, Index(1));
    for index in (1..10).map(Index) {
        leader.propose("batch".into());
        replicas[1..].iter().for_each(|&it| leader.handle(it, ToLeader::Stored(index)));
        if index == Index(5) {
            leader.write_off(index);
        }
    }
    assert_eq!((leader.committed(), leader.retained_bytes()), (Index(9), 0));
}
