# Relays, shared transactions, and nothing that asks every member

## The problem

Every node watched etcd, so each write reached every node, with a second event for the key `_count`. A quarter of 200 nodes leaving cost 1.3 million
watch events, and the same at 1,000 nodes would have cost about 25 million. 400 nodes that started together never settled: a write timed out after 700 ms, ran on
in etcd, and was sent again on the next tick. And five other things made one node deal with all: the full mesh of links, the garbage collector, the poll of
clocks after a full stop, a log's search for replicas, and the fleet's status.

## Writes

Three ways to claim many shards at once were weighed.

- **A call for the planner that takes a list.** It helps only those callers, and one stale record loses the whole list.
- **Merging in the driver.** The simulator would not run it.
- **Merging in `cluster/writes.rs`,** which was built. No caller changed. A lost transaction returns every key's value, so each write gets its own verdict, and
  only the innocent go again. With at most four transactions under way, a slow etcd gets larger ones, and no timer is needed.

Fifty writes without an answer were sent 5,000 times in ten seconds. Now they share 9 to 17 transactions.

`_count` stays. Its version is what shows a hole in a watch and a restored backup, and its value names the deletions that etcd 3.4 can drop. etcd's revision
can't replace it, since other prefixes raise that too. With relays only a few nodes pay for it.

## Changes

| option | why not, or what it cost |
| --- | --- |
| A few relays, with all other nodes as their followers | Each would have over 100 followers at 1,000 nodes. A tree adds one level. |
| Gossip | It needs a link to ever new nodes, and has no order. |
| Heartbeats from each relay | They would add half to an idle node's packets. Pongs already come from four neighbours, and now carry a count. |
| A timer in each relay that merges changes | Two levels would each wait, and a root would still apply every event alone. Only the watch gathers, and relays pass on at once. |
| Relayed changes applied by the protocol itself | The driver's memory, from which a lost directory is rebuilt, would lack them. They go through the driver, which checks them again. |

Each zone has a tree of its own, so a lost zone takes no other zone's relays along. A node keeps its old source until the new one has shown that it is as far, so a
root that is cut off for good delays its followers once, and not every ten seconds.

A recovery and a refused drain used to read all keys again, to be sure of a fresh view. That would have cut the chain of updates, and 220 deaths would have read 3 MB
each. They now read the count, and wait until the view has reached it.

What failed:

- A relay's merged answer named the first count of its oldest update. After a snapshot a later update can begin earlier, and the simulator's check of each update found that.
- The first run of `quarter-200` with relays still had 1.09 million watch events, and `cold-start-400` 5.9 million. Dropping a watch had never ended it at etcd: its stream of requests
  never ended, so the call was not reset, and the node threw the events away unseen. The simulator could not show that, and etcd's own count did.
- At first only nodes with a log could be relays, and a node chose one at its next tick. A simulated founding of 200 nodes then cost 88,000 events, and now costs 30,000.

## Asking everybody

- **Links** open with their first message above 64 nodes. Below that the mesh stays, so that no move of a usual cluster waits for a handshake. An unused link is never closed.
- **The collector** needs every node's references, so its questions go down a tree, and the answers come back the same way. Deputies keep no state. Merging the answers on the way would
  save little, since the listing is as large. Nodes that were silent in a round that timed out are asked directly from then on.
- **The clock.** A random sample for each node looked simplest. But with a third of all clocks wrong, a sample of 31 is wrong once in 37 draws, and one wrong step reaches all
  nodes for good. So all use one panel of 32, in which each zone has its share.
- **The status** goes through one deputy for each 32 nodes. A summary that nodes push all the time would cost idle CPU time, and a roll needs fresh answers.

The changed timing showed two older faults in the proof of the object store, both mended: it named an object of a recovered node, which the collector had deleted, and
a proven witness could be outvoted for answering last.
