# What a drain of a full fleet costs, and why its pace is not the lever

## The problem

In `fleet-200` players waited 3.5 to 7.4 s, and a drain's connections left 16 s after its actors. The goals are 0.3 s, and 15 s for all. **Both are still missed.** [The table of runs](where-the-time-goes.md) has today's figures.

We used three setups. A *slice* had 24 nodes with the load that each has in `fleet-200`, on five cores of a busy machine, and drained six. A *wide* one had 140 nearly idle nodes on the same cores, and drained 35.
A *short* `fleet-200` had 32 quiet cores, 60,000 sleeping players, a warm-up of 8 s and only the drain. Each row below is one run.

## Why the connections were last

A batch of sockets had what the pace brings in the *shortest* recent hold. Where threads wait for cores, the median hold was 50 to 60 ms and several times the shortest. So a door of 500 took about 30 batches, mostly of the least size.
A batch now has what the pace brings in the median hold, which counts for at most four times the shortest. On idle machines those two are about the same, and nothing changes.

| the slice | actors gone, s | connections gone, s | drain, s | main number, ms | its quiet counterpart, ms |
| --- | --- | --- | --- | --- | --- |
| by the shortest hold | 8.7 | 13.9 | 14.5 | 1,513 | 477 |
| **by the median** | 7.3 | 10.4 | 10.9 | 1,519 | 351 |

The second run had a calmer machine, which is part of its gain.

## A more careful pace gained nothing

The pace backs off when commits take twice as long as usual. But the usual time follows a rise within about ten seconds, so we guessed that a drain gets used to its own harm.
[A trial](attempts/pressure-from-before-the-drain.patch) kept the usual time from before the drain. All variants but the first had batches by the median, of at most 64.

| pace | slice: main number, s; drain, s | short `fleet-200`: the same | its batches for a door |
| --- | --- | --- | --- |
| as it is | 0.95; 13.4 | 2.1; 24.8 and 1.7; 26.8 | 27, 33 |
| backs off at twice the time from before | 0.54; 18.5 | 4.3; 33.9 | 24 |
| at three times | | 3.0; 21.9 | 11 |
| fixed, for 16 s | | 2.4; 25.4 | 39 |

**The slice misled us.** In the whole fleet the nodes took 24 to 25 cores in the first nine seconds at every pace, against 21 before. And the draining nodes' mean commit only rose from 20 to 30 ms, while the worst waits grew tenfold.
A commit needs two of three nodes, so it hides the one node in a hundred that stands still. At the start of a drain the median wait was 140 to 220 ms, and the worst 1 to 5 s.
Bystanders waited as long as affected players. The longest stalls were single steps of 300 to 900 ms of a thread that had no core.

A pace that sees this would have to go by the slowest answers at the node's gateway. We did not build that, nor time a drain at its deadline's floor.

## What every node pays for a large drain

The wide setup shows what grows with the cluster. Its nodes took 3.1% of a core each before the drain, which is nearly a third of what a node takes in `fleet-200`.

| in the drain | % of the nodes' CPU time | now |
| --- | --- | --- |
| The thread that follows the directory. Nodes gave up their late relays, and etcd sent 295,000 events for 1,329 writes. | 9.7, against 5.3 before the drain | A relay that still delivers gets four times as long. |
| Applying the changes to the view | 3.1 | As it was. |
| Listing the other doors for clients, in every tick | 2.2 | At most once in 2 ms for each door. |
| Asking the kernel for waiting connections before each batch | 2% of what the slice's drain added | Only when the door seems empty. |

These three changes were not timed by themselves. In `fleet-200` etcd still sends 93,000 events or more, where the short runs before had 47,000 to 99,000. So the patience with relays shows no gain yet.

## What is left

[A later count of the frames](counting-a-drains-frames.md) takes the first of these up, and sizes batches anew.

- **Two offers of a shard in three are declined** in `fleet-200`: 870 of 1,310. Each costs a round trip, while only two shards leave at once.
- **Packets.** A message has no frame that could simply go. Of a node's 1,150 frames a second in the slice, 254 tell of a commit, and share the packet of its outputs. A confirmation of letters that waited longer would come close to their first resend.
- **The links' TLS** is about 5% of a node in the slice, and the cipher under half of that. The edge's own records would be cheaper, but rustls gives out a connection's secrets only in a form that can't follow a change of keys, unless the whole link uses its unbuffered interface.
- **A light node, `drain-one` and `fleet-1000`** got only [the huge pages](huge-pages.md). In the wide setup, the object store's threads and the disk's each took a tenth of an idle node.
