# A host for each partition

## The problem

A node has one host, on its event loop. The loop takes 4 to 5 µs a message, so a node ends near 200,000 messages a second however many
cores it has ([a node on many cores](cores.md)). In a prototype with a loop for each core, the p99 at 15,000 messages a second a core fell from
30 to 7 ms. Those loops were whole nodes, which doesn't scale: members, replicas and links would count cores.

The design gives each partition a host with whole shards, their handoffs and their held outputs. One control loop keeps the identity, the log
and the links. **The hosts don't have threads yet, so nothing here has made Decant faster.**

## The rules

`testing/model/src/partitions` checks these in every order of the queues, and finds a loss or a wrong answer for each one that is dropped.

| rule | what happens without it |
| --- | --- |
| A commit names the last of the host's chunks that it covers. | Turns that are still in the queue are acknowledged. |
| The checkpoint's record is logged when the last host has cut. | A recovery applies a turn twice. |
| Nothing that a host writes after its cut is logged before that record. | The turn is in neither the checkpoint nor the log after it. |
| A payload in pieces begins again at the cut. | A recovery sees only its last pieces. |
| The index has the catalogs' changes in the log's order. | A range left one host and came to another. Its `Clear` follows its `Stored`, and its actors vanish. |
| A whole index has every host's catalog, changed or not. | The sleepers of a quiet host vanish. |
| A range may arrive again only when the log has its `Clear`. | The same as two rows up, in the log itself. |
| A host notes only the places of images that it has captured. | An old place overwrites the row of an actor that came back. |
| The control loop stamps a backup's cut on a message as it sends that, and cuts before it passes a message on. | A backup has a letter's effect and not its cause. |
| The table of shards changes in the order of the host's other reports. | A shard that has just moved is in no node's cut. |
| Each host sends `Committed` before its own outputs, and a receiver keeps the highest. | A witness doesn't know of a turn whose output it has. |
| `Heard` waits for every gateway, and stays behind the mail in a host's queue. | An actor takes a client for away whose attach is on its way. |

**No message between nodes and no stored byte has to change.** A host's number fits into the high bits of a `Round` and a `JobId`. The control loop can divide
a digest and join the answers. An envelope begins with its actor.

## Options

| question | chosen | the others |
| --- | --- | --- |
| Which host has an actor? | The one that its shard was given on arrival. | By bits of the id needs no table, and balances perfectly. But each move would have to fence all hosts. |
| How do hosts share a checkpoint? | A barrier, and one index. | A checkpoint for each host needs no barrier, but a new record, and a recovery that skips ranges. |
| How does the node read a host? | It doesn't. It keeps what the host reports. | A lock on each host would have saved about 700 lines. But a drain looks after each move, and commits would wait meanwhile. |

None of the others was built.

## What is built

- `host/journal.rs` gathers records into chunks with the host's own numbers, and holds outputs. `log/chunk.rs` joins chunks into batches.
- `checkpoints/` has the index, its upload and the collector's references. A host only captures images and notes their places.
- `hosts/` gives a host orders (`partition.rs`), and takes its reports (`host/reports.rs`). Its table of shards serves placement, backups and the admission of moves.
  Only prefetching and the simulator's audit of memory still look into a host.

Those two steps added 1,200 lines, and their cost in CPU time wasn't measured. A pass now copies its records once more, unless they begin a batch.
Placement used to count a shard's actors when it chose. It now has a count from the last tick, which stops at `few_actors`.

## Several hosts in core

This step adds about 660 lines to the product, and lets the simulator give a node up to four hosts, all on the event loop.
It didn't lose. A second reader found no fault, but it has yet to pass the simulator's whole suite on today's code, and its cost with one host wasn't measured.
One story failed with it, on one host: `nor_do_those_of_nodes_that_start_one_by_one_beside_a_slow_directory` counted 881 offers for its first seed, and allows 800. The cause is unknown. Before `hosts/` existed, another of its seeds counted 845, so the story is near its limit anyway.
No story was run with several hosts.

- `hosts/queues.rs` routes mail by the table of shards, and results and answers by the number in their ids. A stalled host's orders wait, and it may take only the first of them, so it acts on old news.
- `hosts/storage.rs` has the barrier. A host stops at its cut until all have cut. The log then ends its open batch at once. If the record waited for room as other batches do, a stuck log would stop the hosts, and `decant status` with them.
- A host counts each byte that the log may not have seen once for every host, so that together they keep to the log's room.
- The four pools of credit and the budget of memory are shared counters. A player's buckets are behind one lock.

With three hosts and stalls of up to 2 ms in every seed, 200 fresh seeds passed, and so did 700 as the simulator draws them. Four broken rules each failed within the first seven seeds:
no barrier, a whole index of one catalog, an answer to the collector from one host, and a commit that covers later chunks.

The simulator doesn't yet show all that threads would. The hosts use the control loop's `Context`, so their view is never late, and their messages and writes don't wait in a queue.

## What is left

Paths without a crate are under `crates/core/src`. Each step can land by itself.

1. **Share the other limits.** Each host now has the whole of these, so with four hosts a player could take four times as much.

   | file | limit |
   | --- | --- |
   | `host/actors/retention.rs` | What is retained for one player, and for all. |
   | `host/rates.rs` | A player's sessions and quotas. Report each sweep's sums, and send back who is over. |
   | `host/actors/laggards.rs` | A receiver's share of the pool of letters. |
   | `host/outflow.rs` | `HELD_DELIVERIES`. |
   | `host/persistence/{crowding,admission}.rs` | `max_idle_bytes`, the lines for memory and their pace. A starved host must also make the others' idle actors sleep. |
   | `host/sweep.rs` | Early sleep beyond `max_actors` and `max_state_bytes`. |
   | `host/scheduler/` | The shares of the slow and bulk workers. |

2. **Spread the shards.** A shard never changes its host, and a split stays there. So a founder, or a lone node, uses only its first host.
   Adjacent shards of two hosts are never merged (`placement/balance.rs`), and a recovery's large pieces each go to one host (`recovery/spread.rs`).
   Add a move between hosts to `hosts/shards.rs`. It needs no directory and no record, but it must pass the slots and the rows between two checkpoints. Model it first.
3. **Give a host its own context,** as the gateway has in `context/partition.rs`.

   | what it uses of the node's | in | what to do |
   | --- | --- | --- |
   | The view | `host/{sweep,newcomers,echoes,effects,mod,visits}.rs`, `host/operator/`, `handoff/` | Send the members, and the records of the host's own shards, as orders. |
   | Writes to the directory | `handoff/{repair,pulse,mod}.rs`, `handoff/source/`, `handoff/target/` | Report each write, and order its verdict. A write must stay behind the reports before it. Move `pulse.rs` to `hosts/`. |
   | The object store | `cold_storage/fetch.rs`, `host/leaving.rs`, `host/persistence/admission.rs`, `handoff/target/mod.rs` | Report each read. Send the store's trouble with each tick. |
   | The pace | `handoff/source/mod.rs` | Give each departure bytes to spend. |
   | Routes and the clock | `host/{arriving,delivery}.rs`, `host/actors/mod.rs`, `host/persistence/mod.rs`, `handoff/` | Report what a host learns or witnesses, before the mail that follows from it. |
   | Counters, overload, resends | `host/{visits,resends}.rs`, `host/scheduler/`, `hosts/partition.rs` | Add them up once a tick. |

4. **Run it in a partition.** Make `hosts/partition.rs` a field of the gateway's partition, so that `testing/sim/src/world` steps both, and delete the stalls of `hosts/queues.rs`.
   Reports can then be late too. Hold those that follow a `Cut` until all hosts have cut. Send `HostOrder::Log` only when the status has changed.
   `node/prefetch.rs` moves there; it now serves only the first host.
5. **Threads.** In `crates/node`, each partition's thread runs its quick visits, with a `takeover.rs` of its own, and the results of other jobs go to it by their ids. Delete the quick pool.
   A stuck partition must stop the node's pongs. The links should route mail by its first bytes, and leave the decoding to the partition.
   Keep it only if `one-node` and `big-nodes` gain, and `drain-one` and `shooter` get no worse.
