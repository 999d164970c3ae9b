# What actors cost a crowded node

## The problem

In a profile of `fleet-200`, the host and the visits took 18% of the machine, of which the lab's game had about 2. The goal was to halve the rest. **The changes below save about a fifth of it.**

A turn took 33 µs there, and no function had more than a few percent of that. A node shares its core with six others, so each pass finds its code and its data out of the cache.
Only the sweep (1.8% of the machine) and the resends of letters (0.6%, and 2.3% in the drain) stood out.

## How it was measured

Twenty nodes had the load that each has in `fleet-200`, with its commit interval of 49 ms, on four cores of a busy machine. The builds were without LTO.
Either the nodes of one cluster ran different builds, or all switched a change on and off every 1.3 s. Each figure is from one run, and nodes with the same build differ by about 5%.

| CPU time of a node, ms a second | all | in user space | host and visits, without the game |
| --- | --- | --- | --- |
| before | 137.5 | 101.3 | about 44 |
| with skipped sweeps and cheaper checkpoints | 134.8 | 98.6 | 41.7 |
| with all changes | 127.7 | 91.3 | 35.0 |

## What was kept

| change | its own gain, ms a second |
| --- | --- |
| **The sweep skips an actor** that the next sweeps would only age. It reads one row of the table, and whoever changes the slot next adds the skipped sweeps. It prefetches the other actors. | 2.7, with the next row |
| A checkpoint replaces a row of the catalog in place, and clones only the new entries' buffers. | |
| **Small visits wait for the log's next cut,** if the commit interval is 4 ms or more. Twenty then share one fetch of the code. | 6.1 in the switched run, with a simpler rule |
| The loop's time for its own turns counts from after its writes, which often cost it its core. | With the last row, the quick workers' share of a node fell from 8.9% to 3.6%. |
| A tick leaves a writer alone for its first 300 ms of waiting, and a new route concerns only writers with a receiver in its range. | 0.35 to 0.09 without a drain |
| A snapshot that only saves uploads is taken in a visit that runs anyway. | not measured apart |

The first version of the gathering asked for the batch when it handed the visits out. A story showed that a visit which took over 2 ms then missed that batch, and its players lost a whole interval. The visit's result asks for the batch now.
A gathered message's wait counts in `decant_mailbox_wait_seconds`, though its answer comes no later.

## What failed

**Huge pages, a third time.** We guessed that 200 processes which share cores never find an address in the TLB, for their code either. A program whose segments were aligned to 2 MB had its text in huge pages of the page cache.
Each variant was switched on in the middle of a run, on five nodes.

| time in user space, after against before | |
| --- | --- |
| no change | 1.02 |
| the heap's dense parts collapsed, which came to 14 to 27 MB of 65 | 1.00 |
| the text | 1.00 |
| both | 0.92 |

The heap also grew by 12 MB a node. That is too little gain for the stalls that [huge pages have caused](stalls.md#fresh-memory).

**Larger groups of turns** for a room of `busy-rooms` that is behind, with patches of up to 32 KB, gained nothing in a switched run: 129.8 µs beside the handler, against 130.0.

## What is left

- A third of the awake actors are still looked at in each sweep, since a turn or a digest has touched them. Those have half of all sessions.
- The patch and the shadow take 3% of a node, the handlers and their codec 3.5%, and the observer 0.7%. Reading the thread's CPU clock takes 0.5%.
- A message makes about as many allocations and hashes as before. Looking actors up is nearly all the first miss of the cache, which [a dense handle](cheap-messages.md#what-is-left) would have too.
- An idle actor's instance is still freed in a visit that runs no turn.
