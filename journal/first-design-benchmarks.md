# Benchmarks of the first design

*Superseded. [The benchmarks](../docs/benchmarks.md) have the present figures.*

In the first design, snapshots lived in the turn log, and one thread ran every turn of a node. These are its figures, and "now" below
means that design at the commit named.

Unless it says otherwise, each figure is from one machine of 32 virtual cores that also runs etcd and the clients, with TLS, syncs,
socket moves and every check on. The *main number* is the p99, over affected players, of each one's worst delay. **Bold** marks a missed goal.
The lab [does several things](../testing/lab/README.md#one-machine-that-stands-for-many) to make one machine behave more like many.

```sh
make build
target/release/decant-lab run workloads/drain-one.toml --seed 8100 --report out.json   # and out.html, with delay over time
target/release/decant-lab run workloads/drain-one.toml --seed 8100 --no-events --windows-of out.json   # its control
```

## One drain: the baseline against b58d343

Timed in turn, on seeds 8100 to 8102. These are all the runs of that comparison. None had an error or a reconnect.

| `drain-one.toml` | goal | baseline (ea5cf1d) | now |
| --- | --- | --- | --- |
| main number, ms | 50, then 16 | 123, 2,668, 854 | 14.3, 23.1, 13.9 |
| worst delay of an affected player, ms | 250 | 140, 2,670, 868 | 16.2, 26.4, 16.3 |
| p99 of their messages, ms | 25 | 18, 2,522, 148 | 8.7, 8.1, 8.4 |
| bystanders' p99, ms | twice the quiet | 16, 439, 130 | 8.9, 8.3, 8.6 |
| until safe to switch off, s | 5 | 2.6, 3.4, 2.9 | 3.8, 3.7, 3.8 |
| quiet p99, ms | 10 | 23, 75, 13 | 9.3, 8.9, 8.9 |
| the main number before the drain, ms | | 132, 221, 64 | 15.0, 21.2, 13.0 |
| CPU for a message, µs | 60 | 132, 138, 133 | **139, 130, 135** |

![A later run, whose main number was 16.1 ms](drain.svg)

- The drain no longer shows against the quiet figure. It takes longer, on purpose. Later runs alone gave 16.1 ms at 925f7ee,
  and 14.6 and 13.0 at e725baa.
- Without the [reserve of memory](stalls.md#fresh-memory) six runs gave 12.3 to 17.2 ms. On a day when the host took cores away,
  986760a gave 33.7, 27.9, 19.7 and 20.6 ms, in turn with 9cbc9b5's 105, 151, 24.4 and 26.2; and alone 23.7, 22.8 and **105**. bda0a2a gave 44.7.
  With memory given back after 30 s it was 19.7, 14.6 and 19.3 ms, in turn with 986760a's 44.2, 31.7 and 13.8.
- CPU is missed, and no better than the baseline: what was saved went into a shorter commit interval and a second thread. A bare TLS echo alone
  costs 43 µs here, and each answered message brings 0.8 more writes to clients. At 220,000 messages a second one costs 60 to 66 µs.
- Each commit ran its own lab, and part of the gain is the lab's: it now keeps nodes off the core with the disk's interrupts. The baseline
  had 129, 315 and 615 ms in an earlier comparison. [The commit interval](beat.md) and [stalls](stalls.md) have each step.
- A stall of the one disk still hits every node at once, as at 26 s in the picture, just after that run's window.

| in the same turns | goal | baseline | now |
| --- | --- | --- | --- |
| `hot-room.toml`: main number, ms | 30 above the quiet | 10.1, 10.6, 10.6 | 10.9, 18.0, 11.0 |
| the same figure when quiet, ms | | 8.0, 8.8, 7.8 | 7.8, 6.9, 6.9 |
| CPU for a message, µs | | 328, 341, 314 | 354, 374, 335 |
| `top-rate.toml`, eight nodes: p99 at 100,000 a second, ms | 25 | 13, 17, 18 | |
| at 150,000 | | 566, 281, 420 | |
| at 180,000 | | | 10.5, 22.2, 9.4 |
| at 220,000 | | | 15.9, **55.0**, 11.7 |

The hot room gained nothing, and costs 8% more CPU.

## Through HAProxy

`drain-one.toml` with doors, in turn with `--network haproxy`, which ends TLS. These are all the runs. None had an error, a resume or a
failed dial. All are from before actors' state went to the object store.

The goal was a main number within twice that of doors. **It was met in only 5 of 11 pairs.** The medians of the three sessions were
2.2, 2.0 and 1.6 times those of doors.

| session | | main number, ms | the same before the drain, ms | until safe, s |
| --- | --- | --- | --- | --- |
| 33d7ad8, seeds 8100 to 8102 | doors | 28.8, 28.2, 15.9 | 29.4, 12.8, 14.6 | 3.7 to 3.9 |
| | HAProxy | 34.4, **63.0**, **68.9** | 21.4, 27.5, 15.3 | 17.1 |
| | HAProxy, passing TLS through | **99.7**, 19.9, 22.0 | 19.5, 15.9, 15.5 | 17.0 to 17.1 |
| c173690, seeds 8103 to 8105 | doors, with `duration_s = 39` | 15.6, 15.0, 13.3 | 20.9, 14.5, 12.9 | 3.8 |
| | HAProxy | 30.2, **31.0**, 21.6 | 20.0, 16.5, 16.5 | 17.0 to 17.1 |
| | HAProxy, with `protocol.log_trim_bytes` at 1 GB | 28.1, 20.5, **106** | 15.0, 16.2, 62.7 | 17.0 to 17.1 |
| 46c432c, seeds 8106 to 8110 | doors | 163, 105, 26.2, 17.5, 15.8 | 123, 49.8, 17.7, 14.9, 16.1 | 3.7 to 4.6 |
| | HAProxy, with twice the rate of handovers | **1,105**, **223**, 41.8, 32.9, **43.1** | 550, 103, 40.2, 37.3, 43.1 | 12.0 to 14.1 |

- The host took cores away during the first pair of the last session.
- The seven HAProxy processes share the machine with the nodes and the clients, and delays are higher with them even before the drain.
- The main number is near a maximum, and its window lasts 22 to 27 s through HAProxy, against 14 s with doors.
- Four runs had a stall of 70 to 130 ms, 3 to 5 s after the drained node was switched off. [Its cause](load-balancers.md#what-it-costs)
  was not found.

## Other workloads

One run each at bda0a2a, unless it says otherwise. None had an error or an unexcused reconnect.

| workload | goal | result |
| --- | --- | --- |
| `faults.toml` | worst delay 5 s | 3.5 s. At 0f0320c, on half the cores and beside builds: **5.4 s** |
| `directory-outage.toml` | worst delay 2.5 s | 0.81 s |
| `backlog.toml` | worst delay 400 ms; bystanders twice the quiet p99 | 313 ms; 1.1 times |
| `hot-room.toml` | 30 ms above the quiet | 12.1 ms, against 7.9 |
| `smoke.toml`, `every-key.toml` | pass | pass |
| `beside-pekko.toml` | a third of Pekko's p99 | 10.9 ms. In turn on the same 14 cores, at 502ef48: 18.1 ms against 144 |
| `one-room.toml --pin`, at 502ef48 | 100,000 a second, p99 25 ms | 100,000 at 12.9, 13.2 and 13.6 ms |
| an idle actor | 1 KB | **1.3 KB** with what the allocator keeps, six minutes after the actors were made; 2.6 KB after one. Memory has since been given back sooner |
| an idle TLS stream | 20 KB | 15.3 KB; 25 with its player's actor and two sessions |

At 502ef48, against the [floor](floor.md), a bare TLS WebSocket echo and one replicated sync, our p99 was 7.3 times as long,
and a message took 2.9 times the echo's CPU. [Throughput](throughput.md) and [memory](memory.md) have the
commands, and the runs that failed on a starved machine.

## A million actors on one machine

The machine is two thirds busy before any drain, and all logs share its disk, so the commit interval is 20 ms at 84 nodes and 49 ms at 200.
[Two hundred nodes](two-hundred-nodes.md) has the earlier runs, several of which failed with reconnects.

| `fleet-200.toml`, 50 drains at once | goal | seed 8004, f3f8d9a | seed 8005, 925f7ee | seed 9501, bda0a2a | its control |
| --- | --- | --- | --- | --- | --- |
| errors, reconnects | 0 | 0 | 0 | 0 | 0 |
| slowest drain, s | 25 | 22.0 | **33.5** | 23.2 | |
| main number, ms | twice the control's | **534** | **842** | **758** | 195 |
| bystanders' p99, ms; the quiet p99 is 140 | twice that | 197 | 258 | 243 | 140 |
| the same while the 4 MB rooms move | twice that | 140 | 139 | 137 | 139 |
| directory reads' p99 in drains, and quiet, ms | twice | **1,359**, 3.4 | **61**, 4.2 | **1,403**, 3.9 | 5.3, 7.3 |
| redirects for a move | 2 | 1 | 1 | 1 | |

![fleet-200, seed 8004](fleet-200.svg)

The drains have about five cores to spend. They slow down as commits do, so a slower machine misses the 25 s before it drops a client.

| `rolling-50.toml` | goal | 6db2c39 | its control | 925f7ee | e725baa | e725baa | 9cbc9b5 | bda0a2a |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seconds that the cores waited for the host | | 2 | 2 | 238 | 438 | 589 | 18 | 55 |
| errors, reconnects | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| actors moved | 570,000 | 642,249 | | 639,686 | 638,879 | 639,345 | 638,639 | 637,528 |
| slowest drain, s | 10 | **11.9** | | **17.5** | **21.0** | **17.8** | **10.4** | 6.3 |
| main number, ms | 250 | 157 | 81 | **1,713** | **2,063** | **1,181** | 232 | 192 |
| bystanders' p99, and the quiet p99, ms | twice | 73, 59 | 60, 60 | **407**, 74 | **633**, 217 | 267, 191 | 79, 60 | 79, 60 |
| directory reads' p99 in drains, and quiet, ms | twice | **20**, 3.3 | 3.7, 3.7 | **79**, 5.4 | **35**, 7.3 | **46**, 6.7 | **34**, 2.8 | **20**, 3.5 |
| redirects for a move | 2 | 1 | | 1 | 1 | 1 | 1 | 1 |

![rolling-50, the second run at e725baa](rolling-50.svg)

The three runs of over a second are those in which the host took cores away: the machine has few to spare. [Rolls](rolls.md)
has what shortened the drains, timed in turn, and a run that lost nine cores and collapsed.

| how cost grows, with `growth.toml`: 2,000 actors and 200 messages a second for each node | 8 nodes | 50 | 200 |
| --- | --- | --- | --- |
| the lab's commit interval, ms | 2 | 11.5 | 49 |
| an idle node: CPU, ms a second | 8.7 | 10.6 | 9.0 |
| an idle node: memory with the program's pages, MB | 21.4 | 22.4 | 24.8 |
| CPU for a message, µs, mostly the commit interval's at this low rate | 1,046 | 684 | 320 |
| directory writes for a drain | 44 | 48 | 48 |
| a drain, s | 0.9 | 1.0 | 1.8 |

At the same 60,000 messages a second, one costs 135 µs on 8 nodes, 245 on 84 and 280 on 200, as fewer share a packet. It can't grow much
further, since at 200 almost none do. Only the links, and the watch's deliveries while many drain, grow with the square.

With one record for each actor a drain would take 24,000 transactions, not 32 ([shards or actors](shards-or-actors.md)).
[Simulated](thousand-nodes.md) at 1,000 nodes, a drain still takes 55 writes, and etcd's watches would give out first.

## Separate machines

On VMs of 2 cores, about 1 ms apart, with handovers. Their speeds vary, and their traffic goes through tunnels.

| nodes | 10 | 25 | 50 |
| --- | --- | --- | --- |
| messages a second at saturation | 480,000 | 1,136,000 | 2,176,000 |
| of linear | | 95% | 91% |

A roll of all 50 with one machine lost gave no wrong answer. Its worst delay was 3.1 s at 50,000 messages a second, and **6.0 s** at
300,000, where the VMs are full and handovers pile connections on the nodes rolled last. [Separate machines](separate-machines.md)
has the commands and the worse runs.

## The comparison with the present design

Here the first design is 1534f68, run by its own lab, which needs no object store.
The present design was a development branch, aa95f8f, that added the last changes for speed to 548f2a6. That branch was later rebased, so
its hash is not in this history, and the commits after 548f2a6 hold further changes that were not timed.

The two designs ran in turn, with the same seeds. The last column is a separate run of a slightly earlier version of the present design.

| workload | figure | goal | first design | present design | verdict | earlier run |
| --- | --- | --- | --- | --- | --- | --- |
| `heavy-state`: 500 MB a node, a drain and a kill | drain, s | 4 | 13.2, 13.1, 12.9 | 2.7, 2.6, 2.5 | met | 2.8 |
| | main number, ms | 30 | 367, 323, 311 | 34.1, 20.5, 20.0 | **missed** in two runs of four | 47.4 |
| | worst delay after the kill, s | 3 | 9.9, 15.5, 9.0 | 2.44, 2.39, 2.44 | met | 2.35 |
| | stored, as a multiple of the state | 2.5 | 7.6, 7.8, 7.6 | 1.96, 2.00, 2.08 | met | 2.04 |
| | written, likewise | 3 | 8.3, 8.9, 8.0 | 2.33, 2.44, 2.32 | met | 2.28 |
| | quiet p99, ms | | 8.6, 34.7, 7.9 | 11.7, 9.7, 9.7 | | |
| | CPU for a message, µs | | 241, 254, 233 | 270, 269, 271 | | |
| `half-the-fleet`: 6 of 12 nodes leave at once | slowest drain, s | 6 | 10.6, 10.3 | 5.4, 5.4 | met | 5.4 |
| | main number, ms | 50 | 91.1, 58.1 | 71.5, 64.5 | **missed** | 94.4 |
| | quiet p99, ms | | 10.2, 10.2 | 11.9, 11.9 | | |
| | CPU for a message, µs | | 304, 307 | 359, 357 | | |
| `bad-night`: six faults and a drain | worst delay, s | 4 | failed | 3.02 | met | |
| `drain-one`: 1 of 8 nodes leaves | main number, ms | median 20, worst 50 | 13.8, 22.5 | 18.7, 19.2 | met, but in three runs where the goal asks for ten | 33.1 |
| | CPU for a message, µs | no more than before | 135, 136 | 157, 157 | **missed** by 16% | 162 |
| | drain, s | | 3.6, 3.9 | 3.9, 3.8 | | |
| | quiet p99, ms | 10 | 8.9, 9.0 | 10.1, 10.4 | **missed** | |

In `bad-night`, the first design's drain had not ended after 90 s, and the run was stopped at 200 s without a report. The present
design's drain took 3.8 s, with a main number of 2.7 s; that workload cuts off a target in the middle of the drain.

The present design drains and recovers much faster when there is much state. It is no faster on the light load of `drain-one`, and there it
costs more CPU and adds about 1 ms to the quiet p99.

They also ran in turn on [a slower machine](earlier-benchmarks.md#on-a-slower-machine). **The light workloads are slower than in the first design.**
That cost bought states that no clock or release can change, and drains that don't grow with the state.

| workload | figure | first design | present design |
| --- | --- | --- | --- |
| `drain-one` | main number, ms | 115, 114, 62 | 228, 91, 107, 101, 178, 2,113, 124, 81, 77, 130; median 116 |
| | quiet p99, ms | 25, 19, 18 | 23 to 115; median 45 |
| | CPU for a message, µs | 201, 207, 202 | 228 to 246; median 237 |
| `backlog` | main number, ms; CPU, µs | 327; 578 | 334; 752 |
| `hot-room` | the same | 22; 602 | 25; 640 |
| `beside-pekko` | the same | 21; 189 | 49; 240 |
| `scripts/heavy-turns` | turns of 2 ms in a second, on 2 cores | 460 | 858 |
