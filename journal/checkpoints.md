# State at rest

**The problem.** The first version had only the log. To trim it, or to replace one replica, a node wrote all of its actors into a new segment on three disks.
So a drain made the drained node's *neighbours* rewrite their whole state, every actor stayed in memory for ever, and a recovery read everything before
anybody could play. All three grew with the state, not with the traffic.

**The design.** A node uploads the actors that have changed every 4 s, packed many to an object, and notes where each one is in a catalog. The log is then
needed only since the last checkpoint. A drain moves a sleeping actor as a pointer, a recovery hands out pointers and the log's tail, and replacing a
replica copies nothing.

**Choices.** Apart from [SlateDB](slatedb.md), the losers here were rejected by argument and not built.

- *One object for each actor* is simpler, but a node with 10,000 busy actors would make 2,500 requests a second.
- *A manifest in the store, written conditionally*, would be a second source of truth beside the log, and not every store has conditional writes. Instead,
  objects never change, and count only once a log points to them. What a deposed node uploads is only garbage.
- *Stopping all actors for a checkpoint* costs a pause that grows with the state. Instead, the log gets a cut, and each actor's image is captured a few at a
  time, but always before it changes again.
- *Deleting objects by age* would make a right answer depend on clocks. Asking each node in turn for its references is wrong too, since a pointer can move
  from a node not yet asked to one already asked. So a round first pins all members, and confirms the membership in the directory
  (`snapshots/collector.rs`). A dead node can't be asked; [see below](#garbage-while-a-node-is-dead).
- *Letting a drain wait for the store* would tie the main job to one more service. If no checkpoint comes, the writer copies its untrimmed log to the new
  replicas instead (`log/backfill.rs`).

**Figures** of single runs on one machine with 32 virtual cores and one disk. No run lost, repeated or reordered a message.

| workload | result |
| --- | --- |
| `heavy-state` | The drain took 2.8 s, and recovery from a kill 2.4 s. 2.04 bytes were stored and 2.28 written for each byte of state. The main number was 47 ms, against a goal of 30; the recorded stalls were syncs of 35 to 42 ms on the shared disk. |
| `sleepers` | The drain took 4.05 s (goal 4), the main number was 56 ms (50), and waking took 158 ms at p99 (150). Memory ended at 694 MB (400). |

Those runs came before the changes below, and before [bursts of idle actors](memory.md#a-burst-of-idle-actors) were bounded.

## A lost index

A recovery starts from the index of the dead node's last checkpoint. In the simulator, one damaged object of that index kept every actor of
the node stopped. Each such object is now stored under two keys, and a recovery reads the second if the first is missing, damaged or
keeps failing. That costs one more request for each checkpoint. Two other ways were rejected by argument:

- *Keeping the index in the log* would put it on three disks. But replacing a replica would again cost as much as the node has sleepers.
- *Rebuilding it from the packs* can't work. A pack doesn't say which of an actor's images is the newest, or that the actor has ended.

If both copies are lost and the node dies, its actors still wait. Nothing notices that one copy is gone while the node lives. A busy
node writes a new index within 32 checkpoints, but an idle one keeps its old one.

## Garbage while a node is dead

The [audit](audit.md) saw the store grow to 418 MB under a fault every 12 s. Stories in the simulator showed three causes.

| cause | before | now |
| --- | --- | --- |
| Nothing was deleted while any node awaited its recovery. | 41 packs were kept for one actor. | The story allows 4. |
| A round that met a death waited 10 s for the dead node's answer, and then for a whole interval. | With an interval of 15 s, no round came in 20 s. | The round is dropped at the death, and repeated after 1 s. |
| Each sweep logged that an absent client had aged, which made its actor due for an upload. | An upload every 5 s. | Only the 2nd, 4th, 8th and 16th such entry in a row cause one. |

Only its log knows what a dead node refers to, and the log may be unreadable for hours. But a dead node can claim no shard, so all that it
may need is what it wrote itself and what was in the store when it died. The collector takes the newest time stamp in its first listing
after the death, keeps it in the directory, and spares everything up to it. The stamp comes from the listing, so a wrong clock only
spares more. We first meant to keep the listing itself in the collector's memory. Then each new collector would have spared all that it
found, and the store would have grown with every drain of the collecting node.

For the absent clients we thought of storing the time at which they left. A count of sweeps stays right when clocks jump, so we kept it.
A crash may now forget up to half of the ageing on that node, which lets such a session expire later, never earlier.

On a real cluster of 6 nodes with 15 MB of state, a kill or a drain came every 12 s for 170 s. The old and the new code ran side by side on a very
busy machine, and both passed. From the first minute on, the old store held 74 to 137 MB and ended at 137. The new one held 89 to 117 MB and
ended at 89. That run is too short to prove a level; `decant-lab soak` checks that. Two earlier runs of the new code failed, with 309 and
1,426 reconnects and no wrong answer. In both, the load generator itself ran up to 8 s late for want of a core. The store held at most 167 and 112 MB in them.

A shard that is still moving keeps its source from giving up any object. So if the target of a move dies and can't be recovered, the
source's garbage stays until it is.

## Waking behind a crowd

In `sleepers`, 50,000 farms are made within seconds and have the same timer, so they all wake together. A node has 64 requests under way at most, and a
returning player's request queued with theirs. The lab's S3 server also spent 5 to 20 ms of CPU time on a read of 2 KB, on a busy
machine, so such a crowd can saturate it. Actors that are loaded ahead of a timer, or for compaction, now get 8 requests, and 48 once
they have been behind for half a second. A message for one of them puts it first. We found this by reading the code, and a unit test
shows the new order. The machine was too busy to measure what it does to the waking time.
