# Making a drain invisible, step by step

*Partly superseded. The pace is now [planned from a deadline](deadlines.md), and turns [run on workers](workers.md). The beat is now called the commit interval, and [follows the load](tempo.md).*

All runs are of `drain-one.toml` on 32 virtual cores, one run for each row, on a fresh seed. Most are cut to 4 s of warm-up and the
drain at 7 s. The host's other tenants sometimes took the cores away; *stolen* is the seconds that all cores together waited for the
host in that run, and runs with much of it say little about delay. [first-design-benchmarks.md](first-design-benchmarks.md) has the repeated runs.

| step | main number, ms | quiet p99, ms | CPU for a message, µs | stolen |
| --- | --- | --- | --- | --- |
| As first built: one thread, a batch at most every 3 ms | 356, 2,502 | 15, 13 | 134, 132 | not noted |
| + a common beat | 1,005, 566 | 51, 161 | 129, 128 | not noted |
| + clients on their own thread, huge pages, generators that poll | 17, 84 | 13, 172 | 133, 140 | 2, 100 |
| the same without huge pages | 72 | 13 | 141 | 37 |
| the same, reading clients at once | 139 | 52 | 156 | 223 |
| the same, reading at once, on a beat of 2 ms | 39 | 9 | 170 | 14 |
| the same, on the beat, with bulk at 12 MB/s and not 32 | 22 | 12 | 136 | 17 |
| + small TLS records, acknowledgements after 4 s; no huge pages | 17 | 11 | 119 | 0.3 |
| the same on a beat of 2 ms | 18 | 8 | 134 | 0.4 |
| the same on a beat of 1.5 ms, reading at once | 80 | 11 | 171 | 0.8 |

## A wrong guess: that wake-ups were the bottleneck

We expected a node at 7,700 messages a second to spend its time waking up, and built the beat for that before profiling: every node
cuts its batch on the same multiples of the wall clock, and reads its clients only just before. On `hot-room.toml` it saved 15% of the
CPU. On `drain-one.toml` it saved 4%, and made the delays worse.

The profile showed why. The one thread was at about 85% of a core before any drain, and over half of that was in system calls, most of
them one `send` for each client. No batching across clients removes those. The hot room's node was saturated, and a drain pushed its
targets over too. The main number was a queue, not a pause.

## Clients on their own thread

So the sockets of clients went to a second thread, which leaves both at 35 to 50%. This was the step that mattered. With room to spare,
the beat did pay: reading at once costs 15 to 25% more CPU, and its thread is the first to saturate.

The lab changed too. A node's `send` to a sleeping generator paid for waking it, 10% of the node's CPU, which real clients never make it
pay. Busy generators now look at their sockets every 100 µs. That adds up to as much to each delay, and flatters the CPU of every run
after the baseline.

## The beat's length

A message waits for the next beat, and one that goes through its player's actor for two. 3 ms is 11% cheaper than 2 ms, but its quiet
p99 is 11 ms, and its usual worst 14 ms against 11. Delay comes first, so the default is 2 ms.

## The spikes that were left

At that point the main number equalled the quiet figure, and both came from spikes of 16 to 22 ms every few seconds, about as often as
the 4 MB room takes a checkpoint. Touching 4 MB of fresh memory takes 3 ms here, and 0.2 ms with huge pages, so we turned them on again.
The quiet worst fell to 13 ms, but the next drain had a stall of 120 ms on every node. The host took 11 s in that run, so it proves nothing;
but a fault on a huge page may wait for compaction, and they cost 45 MB a node. A bounded 3 ms is the better bargain, and they are off.
[Stalls](stalls.md) goes on from here, and corrects this: the wait is for the host, not for compaction.

## Pacing

Bulk work went at a fixed 32 MB/s for each node. That is harmless for one drain, but 50 at once and the 100 nodes that replace them as
keepers ask one disk for many times what it has. Now the pace starts lower, doubles while commits stay quick and halves when they don't.
The simulator showed at once that it could back off for ever ([bugs.md](bugs.md)).

## What the CPU goes to

The profile is flat. About half is the kernel's, and on one machine that includes the receiving side of every packet that a node sends.
In our half no function reaches 5%, and the largest are the first touch of a connection, an actor or a session, so most likely cache
misses. Each answered message also brings about half a broadcast delivery, a quarter of a letter, and pings. The 60 µs would need fewer
system calls for each client than TCP allows here; [floor.md](floor.md) has what a bare echo costs.
