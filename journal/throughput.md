# Top rates

*Partly superseded. These figures are of the [first design](first-design-benchmarks.md), whose clients [gave up on a slow node](silence.md).*

All on one machine of 32 virtual cores, which also runs the clients. TLS, syncs and every check are on. The tables are
from 502ef48 on the idle machine, and have every run made there. The runs are short: 7 or 8 timed seconds.

```sh
decant-lab run workloads/one-room.toml --pin --seed 301
decant-lab run workloads/top-rate.toml --pin --seed 302    # rate = 5 gives 200,000
```

| workload | seed | messages a second | p50, ms | p99, ms | nodes' cores | generator lag p99, ms | errors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one room | 301 | 99,981 | 6.4 | 12.9 | 4.2 | 0.3 | none |
| | 302 | 100,049 | 6.6 | 13.2 | 4.2 | 0.3 | none |
| | 303 | 99,912 | 6.9 | 13.6 | 4.3 | 0.3 | none |
| eight nodes | 302 | 150,234 | 8.5 | 29.5 | 10.7 | 0.6 | none |
| | 303 | 150,017 | 8.3 | 37.1 | 10.4 | 0.7 | none |
| | 301 | 199,943 | 30.8 | 90.3 | 12.4 | 37 | none |

One room serves 100,000 a second with p99 under 25 ms. No higher rate was tried, and there is little to spare: beside
builds and tests the room's event loop was full, and four pinned runs had p99s of 76, 173, 531 and 886 ms.

At that commit eight nodes kept up with 200,000 a second, but missed 25 ms at 150,000. Since the work on [stalls](stalls.md), with a
longer share for turns, jemalloc and link-time optimization, they serve 180,000 under 25 ms without `--pin`, and 220,000 in two runs of
three ([benchmarks](first-design-benchmarks.md)). We didn't measure those changes one by one. At 180,000, one run each, `--pin` now loses
(22.9 ms against 11.9), and a beat of 4 ms saves a tenth of the CPU but misses (32 ms).

## The scheduler came first

At 150,000 a second the delays were seconds, while the nodes used under 5 cores. We suspected the disk and the caches.
But `/proc/PID/schedstat` showed each event loop waiting for a core 33 to 87% of the time, while a quarter of the machine
idled. This kernel packs threads onto few virtual cores. That led to `--pin`. On the busy machine, at 8e02c5c:

| | the loops wait for a core | p99, ms |
| --- | --- | --- |
| left alone, three runs | 33 to 87% in the one that was watched | 169, 1,861, 4,536 |
| two cores for each node | 21 to 41% | 82 |
| a core for each loop, and one for the node's other threads | 4 to 16% | 16 |

The 4,536 ms run failed with 15,627 reconnects. So did most unpinned runs above that rate: clients give up on a node
that is seconds behind. None lost, repeated or reordered a message.

Link-time optimization and transparent huge pages were each run twice before pinning existed. The noise hid any effect.

## Where a node's time goes

`perf record --call-graph dwarf` on one node, offered 300,000 a second on the busy machine. The clients' thread has 55% of
the samples, three fifths of them in the kernel. The event loop has 41%, and was the thread that filled up first:

| in the event loop | share |
| --- | --- |
| turns, the game's code included | 28% |
| the gateway | 27% |
| links to peers: encoding, TLS and system calls, the log's copies included | 26% |
| mailboxes | 11% |

The profile is flat. Its two largest entries, `memmove` and the allocator, are spread over many small callers, which looks
like cache misses.

- **More threads for a node.** At 200,000 a second the nodes use 12.4 of their 16 cores, and the generators fall behind.
  So another way of threading could add about 30% here, at most. That is a bound: 16 or 24 smaller nodes were not run.
- **A player's stream and actor on one node** would save part of the links' 26% of the loop, so under 11% of a node's CPU.
  That too is a bound, and not a comparison.
- **A broadcast stored once and sent once to each node** is what the code does. On `broadcasts.toml`, in turn with a copy for each
  member ([patch](attempts/broadcast-for-each-member.patch)), a delivery cost 36, 33 and 29 µs against 41, 41 and 35. The p99 was 11, 11
  and 9 ms against 14, 21 and 11, and the largest node took 115 to 150 MB against 185 to 225.

## Beside Pekko

Apache Pekko 1.7.0 Cluster Sharding without persistence or TLS, as one of four nodes leaves, and then
`taskset -c 0-13 decant-lab run workloads/beside-pekko.toml --seed 301`. Both had the same 14 cores, without `--pin`.
**One run each.**

| | Pekko | Decant |
| --- | --- | --- |
| p99 for moved entities in the handoff; our main number | 144 ms | 18.1 ms |
| the worst of those | 157 ms | 25.7 ms |
| lost messages, and actors whose state was reset | 8, 10,976 | 0, 0 |
| quiet p50, p99 | 0.3, 1.5 ms | 4.4, 182 ms |
| CPU for a message | 135 µs | 137 µs |

The main number is an eighth of Pekko's p99, against a goal of a third. Our quiet p99 comes from a stall before the drain,
whose cause wasn't found. [A later comparison](peers.md) gave Pekko durable state too.
