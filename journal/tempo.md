# The tempo, and a node's path

**The problem.** `drain-one` cost 190 µs a message with a median of 6 ms, half of it waiting for a fixed beat of 2 ms. Real-time input waited for that beat too.
One thread read all sockets, which stopped a node at 32,000 messages and 3,000 logins a second.

Every figure below is **one run** of 6 s on 32 virtual cores, of one build with switches, and every run passed its checks. The host took many cores away during the
runs of `drain-one` and `shooter`, so differences under 10%, and all their p99s, say little. `light` is `top-rate` with 3 nodes and 3,000 messages a second.

## Committing and reading by load

A node halves its interval, twice at most, while its loop takes under 30% of a core and commits are quick (`load/tempo.rs`). A log that was quiet for an interval commits at once.
Real-time traffic turns the gathering of reads and ticks off.

| workload | before: median, CPU | after | interval that it chose |
| --- | --- | --- | --- |
| `light` | 2.4 ms, 464 µs | 1.5 ms, 662 µs | 0.5 ms |
| `shooter` | 8.5 ms, 261 µs | 4.7 ms, 274 µs | 2 ms |
| `drain-one` | 6.8 ms, 182 µs | 6.3 ms, 176 µs | 2 ms |
| `drain-one`, forced to 1 ms | | 6.8 ms, 194 µs | |

So a light node pays a fifth of a core for 0.9 ms, and a loaded one pays nothing and gains nothing. An idle node commits as rarely as before.

**A wrong guess:** that the beat was most of `drain-one`'s median. Its loop takes 77% of a core, a commit takes 2 ms because it waits for three such loops, and a shorter
interval only adds to that queue.

**What failed:** letting a node's own batch wait for its peers', to share a sync. It gave 7.0 ms and 180 µs, against 6.8 and 182.
Waiting for all three batches at 1 ms gave 5.3 ms against 6.8, at the same CPU. That [was kept later](links.md).

## TLS records

s2n-tls keeps about 10 KB for a connection, all cold at each message, and makes and wipes a buffer for each record. Now it does the handshake, and AWS-LC's ciphers protect the data
records from what it saves. Anything else goes back to it, so no parser is ours, and the image of a move is unchanged. TLS 1.2 stays with it.

`drain-one` went from 192 to 177 µs, and from 357 to 283 MB a node. A node with 15,000 idle players went from 471 to 251 MB, and an idle connection takes 2.3 KB.

## Sockets on several threads

| option | |
| --- | --- |
| A thread and a table for each door | Not built. Every limit of a node or a subject would be shared between threads, and the loop would be the limit at about the same rate. |
| One table, which lends connections to helpers for a step | Built. Limits, queues and moves are untouched, and a small pass wakes nobody. |

| `one-node`, with both this and the records | before: median, p99, CPU | after |
| --- | --- | --- |
| 64,000 a second | 46 ms, 106 ms, 74 µs | 11 ms, 33 ms, 80 µs |
| 96,000 a second | | 37 ms, 64 ms, 64 µs |
| 16,000 logins | 5.4 s | 2.6 s |

`drain-one`'s passes are too small to be shared. A delivery of a broadcast to 500 costs 22 µs, against 27 in an earlier measurement. Its body was already encoded once.

## Not measured by themselves

- The loop's old thread is kept as a spare, workers are woken last in, first out, and a batch's outputs get their room at once.
- A quarter of `shooter`'s CPU cloned and freed its rooms' states after each save. The state that was logged before is now brought up to date instead.
- Eight arenas and larger thread caches gave `drain-one` 167 µs against 176, in a quieter minute, for 65 MB more a node. They are left as they were.

## What the profiles say of a loop for each core

In `drain-one` the loop is 61% of a node's CPU, the clients' thread 25%, the disk 8% and workers 4%. Over a quarter of the loop's share is the kernel's, for writes to seven peers and for
waking threads. The rest is flat: `memmove` has 5% of the node, since an event has 304 bytes, and no function of ours has over 1.1%. Each is the first touch of a channel, a slot or a session.

So no diet will halve the loop, and the loop is what every workload here queues for: in `one-node` it takes 81% of a core at 64,000 a second. Splitting it is the next step for delay and
for a node's top rate. It won't lower the CPU of a message, unless the loops share their links and their log. Of `one-node`'s 64 µs, 22 are the kernel's for sockets and about 10 compare
the rooms' `BTreeMap`s, so 200,000 a second on eight cores also needs both of those to shrink. The bytes between nodes were not worked on.
