# Replicating the log

**Decision:** plain quorum appends copy each segment. A batch is committed once two of its three replicas have synced it.

Two versions were built behind one interface, and both pass the same tests: raft-rs 0.7, and plain quorum appends. We first
took raft-rs, by the rule that an established library wins unless it can't reach the speed targets. That was the wrong rule
here, and [we went back on it](#why-raft-rs-went). The raft-rs version is in `attempts/raft-rs.patch`, and the harness that
compared the two is in `attempts/replication-harness.patch`.

## Latency and CPU

One process for each node, TCP on loopback without TLS, the real store with real syncs. Each node writes 3 KB batches at a
fixed rate and keeps copies for two others. Runs of 3 s, in turn, on 32 virtual cores and one disk. **Other builds and
tests ran at the same time**, so every run is shown. CPU is that of all processes, for each committed batch.

| nodes, batches a second each | | commit p50, ms | commit p99, ms | CPU, µs |
| --- | --- | --- | --- | --- |
| 8, 1,000 | raft-rs | 1.16, 0.83, 0.93 | 5.5, 5.6, 2.6 | 372, 444, 465 |
| | quorum | 0.83, 0.82, 0.96 | 2.7, 2.6, 2.9 | 439, 448, 452 |
| 200, 50 | raft-rs | 9.0, 4.2, 17.9 | 16, 13, 100 | 1,064, 866, 898 |
| | quorum | 4.9, 9.1, 5.9 | 12, 27, 14 | 835, 990, 907 |
| in memory, no IO | raft-rs | | | 1.9, 2.8, 2.7 |
| | quorum | | | 0.16, 0.22, 0.22 |

Raft-rs costs twelve times as much in itself, and that is half a percent of a batch. Its tail was clearly worse in three
pairs of six, so six more pairs were run at 8 nodes, quorum first. The p99s were 5.5, 4.1, 58, 14, 22 and 15 ms for raft-rs,
and 3.2, 88, 22, 6.1, 20 and 19 ms for quorum; in the last five runs the machine was too busy to offer the full rate. The
noise is far larger than any difference, and both send the same messages and ask for the same syncs. At 200 nodes the one
disk is the limit, at about 27,000 syncs a second.

We had expected the choice of library to matter for CPU. What matters is the number of batches. A profile shows the time
going to sleeping and waking threads, which is dear in a virtual machine. At 5,000 messages a second on a node, a batch
every millisecond costs 90 µs for each message, and one every 4 ms costs 40. Ways to make syncs coincide were tried at 8
nodes and 250 batches a second (two runs each). They save at most 30%, and each slows the commit, so none was taken then.
Cutting batches at the same instants came back later, as [the beat](beat.md).

| | syncs for each batch | CPU, µs | commit p50, ms |
| --- | --- | --- | --- |
| each node on its own beat | 2.9 | 833, 759 | 0.7 |
| a node's own append waits for another log's | 1.9 | 732, 755 | 0.8 |
| all nodes cut batches at the same instants | 1.9 | 654, 689 | 1.3 |
| both | 1.2 | 553, 590 | 1.1 |
| the same instants, and the store waits 150 µs | 1.1 | 595, 580 | 1.3 |

## A follower that returns with an old or empty disk

Three nodes of raft-rs, used as intended. Nodes 1 and 2 commit an entry, and node 2 comes back without it. An old disk and
an empty one gave the same results:

- If the leader is alive, its next heartbeat **panics** node 2: `to_commit 2 is out of range`.
- If the leader is gone, node 2 votes for node 3, which leads **without the committed entry**. Nothing reports it.

That is no bug, since Raft assumes that a disk keeps what it synced. But we promise more, and a node can't tell that its
disk is an old one. A restarted node would have to join as a new member; and after every node has restarted at once, no
group would have a majority left to admit it. So the directory lists a segment's replicas, a replica is one run of a
process, and recovery asks the replicas itself. That leaves flow control, repair after loss, and the commit rule, which is nearer to
BookKeeper than to Raft.

## Handing a copy to another node

One writer with 32 MB of state and 1,000 small batches a second, and four 128 KB pieces in flight. Three runs.

| | done after, ms | small batches meanwhile, p50 / p99 in ms | written to disks |
| --- | --- | --- | --- |
| a learner, then a joint change of voters | 112, 153, 120 | 0.8 / 1.3, 0.9 / 1.8, 0.8 / 1.6 | the state once |
| a new segment with a checkpoint | 143, 147, 166 | 1.9 / 3.5, 2.2 / 3.6, 2.3 / 5.5 | the state three times |

The learner is better: its bulk stays off the path of commits. Left out are the new segment's writes to the directory and
its serializing of actors, and the turns since the last checkpoint, which the learner would need too. We pay the
difference because a new segment is also how the log is trimmed, so there is one mechanism, and it runs all the time.

*Superseded: a new segment no longer holds the state, which [rests in the object store](checkpoints.md).*

## The simulator

- **raft-rs** has no IO, threads or clock. It draws its election timeout from `thread_rng`, but we never ticked it, and gave
  the draw one outcome. The seeded tests in `log/replication` drove it, as they now drive the quorum appends, with lost,
  repeated and reordered messages.
- **openraft 0.10** was read, not run. Its pure `Engine` is private, and the public API is tasks on an async runtime. The
  runtime can be replaced, so a simulated one could drive it, but it could not live inside a core that is a plain state
  machine.

## Why raft-rs went

Speed could not tell the two apart, so what remained was how much there is to understand.

- A segment has one writer and fixed replicas, so the library's hard parts never ran: no election, no snapshot, no change of
  membership. The adapter had to fake a won election, and wrote a replica off by making it wait for a snapshot that never came.
- The adapter took 497 lines with its comments. The whole of the quorum appends takes 258.
- Raft-rs trusts its peers and panics on impossible positions, so every message had to be checked and translated first.
- It depends on protobuf 2, which overflows its stack on crafted input (RUSTSEC-2024-0437). We never parsed protobuf with it, but
  every audit of a game's dependencies would have reported it. Sixteen crates left `Cargo.lock` with it.

The messages on the wire and the tests are unchanged. Two things behave differently. A replica answers a ping at once, and
repeats how far it has synced. And one that has fallen behind gets a message for each batch, with 256 on their way at most,
where Raft packed several into one. After the change 4,000 seeds of the simulator passed, and it still caught the mutant `no-sync`.
