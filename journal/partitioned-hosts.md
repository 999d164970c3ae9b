# A host for each partition

## The problem

A node has one host, on its event loop. The loop takes 4 to 5 µs a message, so a node ends near 200,000 messages a second however many
cores it has ([a node on many cores](cores.md)). In a prototype with a loop for each core, the p99 at 15,000 messages a second a core fell from
30 to 7 ms. Those loops were whole nodes, which doesn't scale: members, replicas and links would count cores.

The design gives each partition a host with whole shards, their handoffs and their held outputs. One control loop keeps the identity, the log
and the links. **A busy node with six cores or more now gives each host a thread.** That halved its median, and lets it take 300,000 messages a second.
The goal of 25,000 a second for each core is still far off, since a message costs about 60 µs, and half of that is its socket's.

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
| `Committed` is sent before each host's outputs, and a receiver keeps the highest. | A witness doesn't know of a turn whose output it has. |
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

- `host/journal.rs` gathers records into chunks with the host's own numbers. `log/chunk.rs` joins chunks into batches.
- `checkpoints/` has the index, its upload and the collector's references. A host only captures images and notes their places.
- `hosts/` gives a host orders (`partition.rs`), and takes its reports (`host/reports.rs`). Its table of shards serves placement, backups and the admission of moves.

Those two steps added 1,200 lines, and their cost in CPU time wasn't measured. A pass now copies its records once more, unless they begin a batch.
Placement used to count a shard's actors when it chose. It now has a count from the last tick, which stops at `few_actors`.

## Several hosts

- `hosts/queues.rs` routes mail by the table of shards, and results and answers by the number in their ids.
- `hosts/storage.rs` has the barrier. The loop holds a host's batches after its cut until all have cut, and the log then ends its open batch at once. The held batches follow a pass later, or a log that ends with that checkpoint would commit turns which it lacks.
- A host counts each byte that the log may not have seen once for every host. Each could still add one large result to a batch that it took for empty, which made batches of 5.7 MB. The log now ends such a batch early.
- [Shards and limits](spreading-over-hosts.md) have their own entry.

## A host on any thread

| question | chosen | the others |
| --- | --- | --- |
| What context has a host? | The loop's type, with an uplink. Its messages, writes and reads wait in a batch, and what is rare is a closure that the loop runs. | A type of its own would let the compiler refuse what only the loop has. But moves and fetches share code with recoveries and backups, which would all need a trait. `tests/layers.rs` checks it instead. |
| Its view | An excerpt: the members, shared, and the node's own shards. | A snapshot would copy every shard of the cluster at each update. |
| Where do outputs wait? | On the loop. A commit wakes a host only if it has asked the journal something whose answer may change. | In the host, each commit would need two more changes of thread. |
| Which thread? | The loop's while the node is light, and then one of its own. | Its partition's thread, as first planned. An actor's clients are in all partitions, so that shares nothing. The doors' thread has capabilities that no turn may have, a door would wait for a host's bulk work, and a light node's message would change threads four more times. |
| A stuck host | The loop stops after a second, so the node counts as dead, as it did when the host was on the loop. | |
| The quick pool | Kept, for a node with one host and for bursts before the hosts are lent. A lent host doesn't use it. | |

None of the others was built. The simulator lends and recalls hosts in a quarter of its seeds. It found three faults:

- A host that was lent again came back at once.
- A fallback waited for room in the log, and nothing woke its host. We had listed by hand what may wait for the log. Now the journal notes each question itself.
- A host took a shard whose first part had left again for one that its view had yet to show, and so never took a dead node's clients for away.

## Figures

Each is **one short run** on 32 quiet virtual cores, so differences of a third in a p99 may be noise. `one-node` was confined to its cores, and its generators to the others. Delays are the median and the p99.

| `one-node`: cores; a second | one host | threads, at first | with priorities, and no spill |
| --- | --- | --- | --- |
| 4; 56,000 | 10.8, 28 ms; 61 µs | 6.8, 33 ms; 58 µs | |
| 8; 112,000 | 17.7, 35 ms; 58 µs, and 19.0, 39 ms; 59 µs | 10.6, 37 ms; 63 µs | **7.7, 30 ms; 63 µs** |
| 8; 160,000 | | 57, 186 ms; 48 µs | |
| 16; 200,000 | 30, 53 ms; 58 µs | 12.7, 28 ms; 71 µs | |
| 16; 300,000 | | 77, 331 ms; 51 µs | |

At 200,000 the loop went from a whole core to 0.4. A message costs more when it waits less, probably because fewer messages then share a visit and its comparison with the shadow.

`big-nodes` fills the machine. At first threads doubled its quiet median, from 129 to 279 ms, and its main number went from 4.3 to 10.5 s, and its drain from 8.4 to 10.3 s. Each loop ran for half of the time, and waited for a core for the rest.
These runs have no drain, and few sleepers:

| `big-nodes` | delays | a message |
| --- | --- | --- |
| one host | 95, 228 ms | 77 µs |
| four hosts on the loop, which also runs turns | 142, 329 ms | 77 µs |
| threads, and a short slice for the loop | 173, 468 ms | 82 µs |
| and the hosts 5 steps nicer | 153, 646 ms | 82 µs |
| and the sockets 3 steps nicer, and no job spilled to the quick pool | **62, 161 ms** | 84 µs |

The last row is what was kept. Its two changes weren't timed apart, and it wasn't timed with a drain. The sockets there were nicer from the start, and now become so when the node first gets busy.

## Wrong guesses

- **That a busy loop needs relief.** Hosts were first lent once the loop was 65% busy. But `drain-one`'s loops are 90% busy at 7,700 messages a second, much of it with what each commit costs.
  They lent their two hosts, and a message took 234 µs in place of 178, for the same median. The sockets' work now decides, and a node under six cores has one host. What the batches cost that one host wasn't timed.
- **That the quick pool would even out the hosts.** A host gave it what it wouldn't begin within 4 ms. That happens when cores are short, and the workers then waited four times as long as they ran.
  Without the spill and without the priorities, one run on eight cores was worse than with it: 21 and 64 ms.
- **That more arenas or more hosts would help.** Sixteen arenas changed nothing at 300,000 a second, and eight hosts on eight cores were no better than five.
- **That the links' codec had to leave the loop.** It is an eighth of the loop's time in a cluster of three.

## What is left

- A node whose actors are busy and whose sockets aren't never lends its hosts. Its turns go to the quick pool, as before.
- A node that has once been busy keeps its sockets' lower priority, since only root may raise one.
- The goals need cheaper sockets and cheaper visits, and no further threads.
