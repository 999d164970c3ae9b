# Two hundred nodes on one machine

*Partly superseded. The spread of drains has given way to [one pacer](deadlines.md), and clients no longer [reconnect under overload](silence.md).*

`fleet-200.toml` and `rolling-50.toml` put a million actors and 400,000 streams on 32 virtual cores and one disk. Each row is one run.
Nothing was ever lost, repeated or reordered. Some runs were cut to a shorter warm-up, and those marked * shared the machine with builds.

| `fleet-200`: 50 drains at once | drains, s | main number, ms | reconnects |
| --- | --- | --- | --- |
| A beat of 3 ms | over 90 | no verdict | |
| A beat of 32 ms; overload no longer feeds itself | 41 | 15,819 | 4,203 |
| + pace by delay, lazy acknowledgements of clients, a doze between passes * | 41 | 8,191 | 4,707 |
| + huge pages * | 35 | 6,211 | 2,057 |
| Small pages; a beat of 48 ms; the drains spread over 16 s; etcd before the nodes * | 23 | 1,543 | 0 |
| + a reserve of memory on every node * | 30 | 7,739 | 3,611 |
| + that at a low priority; the spread stretches under overload | 27 | 1,973 | 0 |
| + staggered starts; busy nodes get more weight | 22, 21 | 7,300, 2,673 | 33, 10 |
| + a more sensitive stretch | 29 | 2,798 | 0 |
| + no reserve on small nodes; no flow is held through a rest | 29 | 5,395 | 12 |
| **+ a slow start; deadlines that grow with the beat; a hot room's image isn't paced** (the same seed) | **22** | **534** | **0** |

`rolling-50` went from drains of 25 s and a main number of 2.6 s to about 200 ms with the first of these changes.
[first-design-benchmarks.md](first-design-benchmarks.md) has the last runs and their controls.

## What we learned

**First the disk.** A node syncs once or more in every beat. At 3 ms, 200 nodes ask for 60,000 syncs a second from a disk that gives
25,000. On separate disks this doesn't arise, so the remedy is the lab's: it lengthens the beat with the number of nodes.

**Then the cores.** The machine is two thirds busy before any drain. A node has 300 messages a second for 199 peers, so nothing is
batched: 172,000 writes between nodes a second, at about 40 µs each with their receiving, since every wake-up finds cold caches. The
quiet p99 was 100 ms on 32 cores and 470 on 26. So a drain has about five cores to spend, and one that takes more doesn't just slow
down. It feeds itself, through resends, give-backs and reconnects.

**So drains must share** (what is left of this is in `cluster/drains.rs`). Each node sees in its view how many are draining, and needs no word from the others:

- It waits until the orders stop coming. Before, doors and logs moved to nodes that were about to drain: 118,000 sockets for 100,000.
- It starts at its own moment, and picks among the emptiest targets at random.
- It spreads its work over a time that grows with the crowd, begins at three times that, and speeds up while commits stay quick.
  Reacting alone was too late: by the time that commits were slow, the first seconds had cost players 2 s.

**Deadlines in milliseconds were wrong on a long beat.** 228 batches of sockets were given back for missing 100 ms, each to be frozen
and restored again. And a 4 MB room's image took 9 s at its share of the pace, while 45,000 turns piled up behind it; the source then
took the slow replay for a room that can't be caught up with, and stopped it for 4.6 s. Mending these made the drains *shorter*.

**Bare acknowledgements now wait a few beats for a packet to share**, between nodes and to clients. By a count of packets that should save
2% of the machine. It came with other changes, and was never measured alone.

## Wrong guesses

Most were tried on 200 nodes with the same traffic and a twentieth of the players, which cost just as much. So the size of the data is not the cause.

| guess | CPU for a message, µs |
| --- | --- |
| Fewer passes: 16, 8 or 4 in a beat | 324, 296, 295, but the last doubled the median delay. We kept 8. |
| The nodes' beats out of step, against the thundering herd | 343: more syncs, and no batching. |
| Misses of the TLB: the program's text and the heap in huge pages | 279 against 275, both with link-time optimization. |
| Pinning each node to one or two cores; `SCHED_BATCH` | 296, 349; 270, against 271. All but the first had worse tails. |
| A timetable in the generators that sorts only the next 50 ms | No change in the profile. |

These were quick trials, one run each, and no patch of them was kept.

## The hot rooms starve on the lab's machine

Since turns moved to workers, the main number of `fleet-200.toml` has been tens of seconds. Nearly all of it is the backlog of the two rooms with 5,000 messages a second, whose
200 players are a fifth of the probes. The other causes had a p99 under 0.5 s. A worker has a lower priority than its node's event loop, and on one machine it so yields to the
loops of 200 nodes: visits that used 39 ms of CPU time took 1,400 ms. The lab weighs only a node's loop and its thread for clients.

The cluster needs about 28 of the 32 cores, so each run depends on how many the host takes away. The generators lagged by over 10 ms in every run, so no time here counts as a figure.

| tried | cores that the host took | main number, s | slowest drain, s | checks |
| --- | --- | --- | --- | --- |
| nothing | not noted | 33.5 | 56 | passed |
| the lab weighs workers too | 4.7; 3.1 | 100; 110 | 61; 62 | passed |
| [a control group for each node](attempts/nodes-in-control-groups.patch) | 0.1 | **2.0** | 58 | passed |
| the same with a tenth of the weight | 3.0 | 26 | 65 | passed |
| the same as the first, with another cluster left running by mistake | 3.6 | 30 | over 90 | **failed**: etcd starved, and moves were refused |
| those groups inside one that yields to etcd and the generators | 4.0 | 189 | over 90 | **failed**, with 3,478 reconnects |

In the runtime, eight times the slice for slow lanes gained nothing, and workers at the loop's priority showed no clear gain, both on overloaded VMs.

The run of 2.0 s supports the cause. But groups starve etcd, or else the nodes, as soon as the machine is short, so the lab stays as it was. The last row also shows a limit of the
client libraries. Nodes were silent for over 6 s before any drain, their clients dialled spare connections 929,000 times, and those handshakes took the generators 10 cores that the nodes then lacked.
On separate machines only the nodes' half of that cost would remain, and we have not measured it there.

## What is left

- **An outside reader of etcd sees 0.1 to 1.7 s at p99 during the 50 drains**, against 3 to 6 ms. The 2,040 writes are few, but each goes
  to 200 watchers, and etcd syncs to a disk that takes 500 MB/s of copies meanwhile. We didn't separate the two. It logged no apply
  over 0.22 s, and in the last run no node found it unreachable and no claim was in doubt. Its own disk was our first guess, but didn't help [a roll](rolls.md).
- Sending mail through a few relays would give the links batches, and save about six cores here. It costs a hop, and helps no real
  fleet, so it wasn't built.
- Copying only the leaving keeper's copy would write a third of what a new segment does.
