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

Placement used to count a shard's actors when it chose. It now has a count from the last tick, which stops at `few_actors`.
