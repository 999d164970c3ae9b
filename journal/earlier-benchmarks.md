# Earlier benchmarks

*Superseded. [The benchmarks](../docs/benchmarks.md) have the present figures.*

This is the page of benchmarks as it stood at 06a217cc, before [a command wrote it](figures.md). Its [first tables](#at-6cfe74cc) are its newest, and [the last section](#the-last-figures-before-partitions) has later runs.
This list and the other sections are from before the present states and flow control.

- While one of 8 nodes was emptied under 61,600 messages a second, 99% of the affected players never waited over 20 ms in two runs, or
  over 33.1 ms in a third. The node could be switched off after 4 s.
- While 6 of 12 nodes left at once, 99% of the affected players never waited over 0.1 s, and no drain took over 5.4 s.
- Whether a node stored 32 MB or 2 GB of sleeping players, it drained in about 1 s. When one was killed, nobody waited over 1.9 s.
- On a night with four kills, a frozen node and a cut network, nobody waited over 3.1 s, and no operator was needed.
- On [200 separate machines](lab-across-machines.md) with a million streams, a lone drain took 2.7 s and delayed players no more than its control. A roll did, and 50 drains at once made
  clients wait for seconds, and reconnect. The client libraries have since [stopped leaving slow nodes](../clients/README.md#silence), and that run has not been repeated.
- When a quarter of the fleet had 15 s to leave from behind a load balancer, it was safe after 9 s. [Machines in trouble](#machines-in-trouble) has the figures.
- No run on this page lost, repeated or reordered a message. One [abandoned experiment](lab-across-machines.md#every-run) was counted so after its clients gave up.
- Several goals were missed, and a message of `drain-one` costs 175 µs of CPU where the goal is 135. On [a slower machine](#on-a-slower-machine), which
  these workloads nearly fill, every delay was several times as long, and three runs behind HAProxy failed.

## At 6cfe74cc

Each workload has its newest figures here, from an otherwise idle machine of 32 virtual cores (AMD EPYC) on a shared host. Each figure in a cell is one run, with the workload's own seed.
The *main number* is the longest that 99% of the players whom a drain affects ever waited. Runs passed every check unless they are marked as failed.
[The journal](runs-of-the-fleet.md) has the other runs, and [the next section](#how-to-read-and-repeat-this) the method.

### Drains under load

These two commits ran in turn. `busy-rooms` gained much, and median delays fell. The main number and the CPU time of `drain-one` did not change beyond their spread.
A figure in brackets is from a run in which the host took over four cores away, so it is no basis for a comparison.

| workload | figure | before, at 4043d134 | at 6cfe74cc | goal |
| --- | --- | --- | --- | --- |
| `drain-one` | main number, ms | 40, 69, 32 | 44, 37, 39 | 10, **missed** |
| | drain, s | 3.8, 3.8, 3.9 | 3.9, 3.9, 3.8 | |
| | median delay before the drain, ms | 6.2, 6.1, 5.7 | 5.6, 5.3, 5.2 | 2.5, **missed** |
| | CPU for a message, µs | 184, 177, 174 | 185, 176, 174 | 70, **missed** |
| | memory of a node, MB | 305, 294, 301 | 301, 315, 301 | |
| `heavy-state` | main number, ms | 46 | 33 | 30, **missed** |
| | drain, s | 3.0 | 3.7 | |
| | worst wait after the kill, s | 1.2 | 1.3 | 3 |
| | CPU for a message, µs | 293 | 286 | 280, **missed** |
| `busy-rooms` | main number, ms | 8,997 | 165, 96, 106 | 40, **missed** |
| | p99 before the drain, ms | 1,650 | 33, 38, 34 | |
| `shooter` | main number, ms | (162) | 28, 33 | 8, **missed** |
| | median delay before the drain, ms | (12.8) | 1.9, 2.0 | 0.8, **missed** |
| | CPU for a message, µs | (228) | 191, 196 | 65, **missed** |

`busy-rooms` has little room to spare. On a host that took one to three cores away, its main number was 4.3 s at about 8daf2545.

The rest have their newest run here. Those marked * ran with `--snapshots folder`, which puts a folder in place of the S3 server. "About" a commit means that commit with small changes.

| workload | commit | result | goal |
| --- | --- | --- | --- |
| `release` | 11f2fda5 | main numbers of 303 and 61 ms, on a host that was short of cores | 40, **missed** |
| `busy-rooms`, on that host | 11f2fda5 | a main number of 3.0 s | 40 ms, **missed** |
| `audience` | 6cfe74cc | a main number of 107 ms | 30, **missed** |
| `giants` | 6cfe74cc | a main number of 19 ms | 50 |
| `one-node`*, cut to 5 s | about 118957e2 | 200,000 messages a second at a p99 of 34 ms, on about 12 cores | that rate under 25 ms on 8 cores, **missed** |
| `one-room`, cut short | about 8daf2545 | 120,000 messages a second at a p99 of 31 ms, on a host that was short of cores. On a quiet one, at about 118957e2, it was 14 ms. | that rate under 25 ms, met only on the quiet host |
| `big-nodes`* | about 118957e2 | a main number of 19 s and a drain of 12.2 s. Its median delay was 0.15 s before the drain. | 25 ms and 8 s, **missed** |
| `sick-node`* | 4043d134 | a main number of 190 ms, and a worst wait of 23 s during the fault | every check |
| `directory-outage`* | 4043d134 | a main number of 167 ms, on a noisy host | 200 |
| `overload-300`*, with `--quota 0.25` | 1bf12256 | a drain of 15.4 s, and a main number of 42 s | a drain of 15 s, **missed** |
| `starved`* | b911e916 | a drain of 65 s, and a main number of 99 s | every check |
| `starved-rooms`, with `--quota 0.25` | about 05395e91 | a median wait of 0.36 s, and a worst of 1.3 s | three times the median, **missed** |
| a daily reset of 200,000 players | about 05395e91 | the matches' p99 was 17 ms | 25 |
| `spot-notice`, with `--network front` | about 05395e91 | a main number of 39 ms, with no handover and no reconnect | none of either |

### Large fleets and lost nodes

All nodes were processes on the one machine, with `--snapshots folder`. The rows down to `cold-start-400` also had `--set protocol.commit_interval_us=2000`.
The lab itself has changed since 4043d134, and that is part of any gain over earlier figures. It gives a killed node's clients more generators, and raises the workers' priority where nodes outnumber cores.

| workload | commit | result | goal |
| --- | --- | --- | --- |
| `failover`: a node crashes | 6cfe74cc | worst waits of 0.65 and 0.65 s | 1 |
| `failover`: a node falls silent | 6cfe74cc | worst waits of 2.9 and 2.4 s | 2.5, **missed** in one run of two |
| `zone-lost`: 33 of 99 nodes die | 0a01534e | a worst wait of 1.2 s | 2 |
| `zone-lost`: 66 of 198 nodes die | 1bf12256 | a worst wait of 1.7 s | 2 |
| `zone-lost-in-a-drain` | about 1ff13a47 | a worst wait of 1.1 s, but nothing shows that a drain was still under way when the zone died | 2, **not shown** |
| `restart-99`: all nodes and etcd are down for 2 s | 0a01534e | a worst wait of 5.0 s | 6 |
| `storm`: 27,000 clients lose their connections | 1bf12256 | a worst wait of 1.0 s, and only one second had waits of over 0.25 s | normal delays after 3 s |
| `quarter-200`: 50 of 200 nodes leave | 6cfe74cc | a main number of 65 ms, drains within 3.2 s, and 49,000 watch events from etcd. In turn with it, 4043d134 had 32 ms, 3.2 s and 87,000. | 100 ms, 5 s and 100,000 |
| `cold-start-400` | 6cfe74cc | started in 21 s with 1.3 million watch events, and no live node was taken for dead. In turn with it, 4043d134 had 22 s and 0.57 million. | 30 s, and none |
| `double-without-doors` | about 1ff13a47 | 15 s after the fleet doubled, the emptiest node had 98% of an even share of the clients | 45% of the clients on the new half within 15 s |
| `rolling-50` | 4043d134 | a main number of 53 s, and drains within 27 s. It has not run since [the lab stopped starving its workers](large-fleets.md#the-hot-rooms-again). | 100 ms, **missed** |
| `fleet-200`, [shortened](large-fleets.md#on-32-quiet-cores) | cf78d128 | a main number of 14 s in drains of up to 34 s, and of 17 s in a move. The machine was nearly full, and the generators lagged by 43 ms. | 300 ms and 20 s, **missed** |
| `fleet-1000`, with its data in memory | about 118957e2 | **failed**, and was cut off without a report. It started in 23 s, and `decant status` took 0.8 and 0.4 s. Its drains took up to 18 s, so the lab destroyed those nodes, and [55 were never recovered](large-fleets.md#on-32-quiet-cores). | a start in 60 s; status in 0.3 s and drains in 15 s, **missed**; a lost zone in 3 s, **not shown** |

### Building, and a front

`make build` from nothing took 105 s at 848bf932 and 216 s at b810d9e1, in one run each.

Between 71aa5b0e and 3f6a3912, `drain-one` ran three times each with doors and with `--network front`, in turn. The front's cost [includes the forwarder's work on replies](../testing/lab/README.md).

| figure | doors | a front | goal |
| --- | --- | --- | --- |
| main number, ms | 35, 46, 57 | 90, 56, 52 | 1.5 times, met by the medians |
| CPU for a message, µs | 193, 198, 197 | 231, 231, 230 | 20 more, missed |

## How to read and repeat this

The machine had 32 virtual cores. The nodes, etcd, the S3 server and the clients all ran on it and shared one disk, with TLS, syncs
and every check on. The lab [does several things](../testing/lab/README.md#one-machine-that-stands-for-many) to make one machine behave more like many.

Take the longest wait of each measured player whom a drain affects. The *main number* is the 99th percentile (p99) of those waits.
The *quiet p99* is that of all messages before the first event. Each figure in a cell is one run.
States of under 64 KB use the standard collections, and larger ones Decant's. In the earlier version's runs, rooms and lobbies logged their messages in place of their states.

```sh
make build
target/release/decant-lab run workloads/heavy-state.toml --report out.json   # also writes out.html, with delay over time
target/release/decant-lab run workloads/drain-one.toml --network haproxy --report out.json
for size in 32mb 512mb 2gb; do target/release/decant-lab run workloads/stored-$size.toml --report $size.json; done
```

## Machines in trouble

No run in the table lost, repeated or reordered a message, made a client reconnect, or gave up a live node. Those marked * ran on VMs of 8 cores, and the rest on 32.
The hosts of both were shared. A figure in brackets is from a run in which the host took three cores or more away.

| workload | figure | goal, as the median | each run | verdict |
| --- | --- | --- | --- | --- |
| `spot-notice` | main number, ms | the control + 30 | (504), 95, 88; controls (187), 79 | met |
| | slowest drain, s | 12 | 8.7, 8.9, 9.0 | met |
| `half-the-fleet` | main number, ms | the control + 30 | 36, 40, 39; control (120), and earlier 40 | met against the earlier control |
| | slowest drain, s | | 15.7, 15.9, 15.8; it was 5.4 before the present pacer | |
| `fleet-200` | main number, s; slowest drain, s | three times the control; 60 | 33.5; 56. An earlier run had 68; 62, and its control 12 | **missed**; [why, and six more runs](two-hundred-nodes.md#the-hot-rooms-starve-on-the-labs-machine), of which two failed |
| `starved`* | drain, s | 60 | 48, 42, 44, 40, 39 | met |
| | back to normal after the squeeze, s | 30 | 6, 7, 5, 4, 4 | met |
| | answers a second, at 0.15 cores a node | four fifths of three nodes' top rate | 6,468, 6,738, 5,579, 6,278, 6,055; that top rate was 5,066, 5,750, 6,033, 6,564, 8,008. These runs are older than the rest. A later pair, at 0.17 cores, had 4,373 against 4,514 | met |
| `starved-balancer`* | dials | 7,500 | 4,726, 4,938, 5,011 | met |
| | back to normal, s | 30 | 0, 9, 0 | met |
| `slow-owner`*, with self-emptying off | largest node, MB | 400 | 427, 461, 472, 410, 428 | **missed**; [why](credit.md) |
| `sick-node`* | named, s; emptied, s | 10; 45 | 2.3, 3.4, 2.8, 2.4, 2.5; 40, 36, 38, 37, 36 | met |
| `directory-outage` | main number, ms | 200 | 93, 110, 88, in older runs. Three later ones overloaded VMs of 8 cores, and had 495 to 853 | met |
| `drain-one` through HAProxy | main number, ms | the control + 15 | (530), (200), (773); control (4,555) | **not shown** at full size |
| the same at a sixth of its size* | | | 22, 20 against controls of 16, 21. On an overloaded VM 276, 479 against 485, 470 | met |

The lab's `named_s` counts any complaint that names the node. The warning that it is sick comes after about four seconds.
In `starved` the players that send fastest wait until the squeeze is over, for up to 100 s, with their backlog in their libraries.

`starved` also passed with a share of 0.2, with drains of 47 and 50 s, and with that behind HAProxy, in 52 and 53 s. One earlier run with that share **failed**, with a drain of over 90 s, and
[its cause is mended](deadlines.md#a-target-that-falls-ever-further-behind). With a share of 0.14, one run of four had a reconnect.
It, `starved-balancer`, `slow-owner` and `sick-node` passed with a node killed meanwhile.
The first two need a fifth node for that, or the killed one must come back: a drain that would leave two nodes says that it lacks room, and doesn't end.
So did smaller copies of `spot-notice`, `half-the-fleet`, `drain-one` and `directory-outage`, but for one run of the last. It killed a node in the middle of a door's move, and 21 of that door's clients reconnected.

An earlier run of `spot-notice`, before two fixes, **failed** with one reconnect.
A copy of `spot-notice` with a quarter of the clients passed in 24 runs of 24 on VMs of 8 cores. Before its last fix, 6 runs of 72 closed clients at the deadline, on VMs that
were overloaded before the drain began. A machine that can't do the handshakes in time will still do that.

In turn with the commit marked `Before:`, all of them before real-time kinds came:

| workload | figure | before | now | verdict |
| --- | --- | --- | --- | --- |
| `drain-one` | main number, ms | 34, 29, 38 | 38, 29, 32 | no slower |
| | CPU for a message, µs | 161, 164, 163 | 180, 175, 173 | 7% more |
| `heavy-state` | main number, ms | 62, 26, 31 | 50, 47, 22 | **slower** by the medians, within the spread of either |
| | drain, s | 3.3, 2.8, 3.0 | 2.5, 2.6, 2.6 | |
| `bad-night` | main number, s | 2.5, 2.4, 2.5 | 3.3, 2.4, 2.6 | no slower, but the generators lagged by 20 to 42 ms |
| | worst delay after a fault, s | 6.1, 6.0, 6.0 | 3.3, 3.2, 3.1 | |
| `stampede` | main number, ms | (179), 207, 187 | 171, 189, (423) | no slower |
| `release` | main number, ms | (186), (154), (306) | (98), (196), (418) | no slower, on a busy host |
| `hard-to-move`* | main number, ms | 76, 63, 65 | 67, 64, 70 | no slower |
| | largest node, MB | 379, 362, 350 | 463, 457, 449 | a quarter more |

```sh
target/release/decant-lab run workloads/spot-notice.toml --report out.json
target/release/decant-lab run workloads/spot-notice.toml --no-events --windows-of out.json    # its control
target/release/decant-lab run workloads/starved-top-rate.toml --quota 0.15
target/release/decant-lab run workloads/slow-owner.toml --set protocol.self_emptying=false
target/release/decant-lab run workloads/starved.toml --change cluster.nodes=5 --event 'at_s=35,do="kill"'
target/release/decant-lab run workloads/starved.toml --change events.0.share=0.14 --change events.0.for_s=110 --change duration_s=120
target/release/decant-lab run workloads/drain-one.toml --network haproxy --change clients.0.count=6000 --change clients.1.count=700 \
  --change clients.2.count=20 --change actors.0.count=700 --change actors.2.count=9000    # a sixth of its size
```

The sections below are older than deadlines and the present client libraries.

## Four workloads

The last column is a separate run of a slightly earlier commit. Some fixes came after these runs. The journal names the commits, and
[compares these figures with earlier ones](first-design-benchmarks.md#the-comparison-with-the-present-design).

| workload | figure | goal | each run | verdict | earlier run |
| --- | --- | --- | --- | --- | --- |
| `heavy-state`: 500 MB a node, a drain and a kill | drain, s | 4 | 2.7, 2.6, 2.5 | met | 2.8 |
| | main number, ms | 30 | 34.1, 20.5, 20.0 | **missed** in two runs of four | 47.4 |
| | worst delay after the kill, s | 3 | 2.44, 2.39, 2.44 | met | 2.35 |
| | stored, as a multiple of the state | 2.5 | 1.96, 2.00, 2.08 | met | 2.04 |
| | written, likewise | 3 | 2.33, 2.44, 2.32 | met | 2.28 |
| | quiet p99, ms | | 11.7, 9.7, 9.7 | | |
| | CPU for a message, µs | | 270, 269, 271 | | |
| `half-the-fleet`: 6 of 12 nodes leave at once | slowest drain, s | 6 | 5.4, 5.4 | met | 5.4 |
| | main number, ms | 50 | 71.5, 64.5 | **missed** | 94.4 |
| | quiet p99, ms | | 11.9, 11.9 | | |
| | CPU for a message, µs | | 359, 357 | | |
| `bad-night`: six faults and a drain | worst delay, s | 4 | 3.02 | met | |
| `drain-one`: 1 of 8 nodes leaves | main number, ms | median 20, worst 50 | 18.7, 19.2 | met, but in three runs where the goal asks for ten | 33.1 |
| | CPU for a message, µs | 135 | 157, 157 | **missed** by 16% | 162 |
| | drain, s | | 3.9, 3.8 | | |
| | quiet p99, ms | 10 | 10.1, 10.4 | **missed** | |

In `bad-night` the drain took 3.8 s, with a main number of 2.7 s; that workload cuts off a target in the middle of the drain.

## Drains and recovery don't grow with the stored state

Five nodes serve 300 rooms and 3,000 players. Only the number of sleeping players, of 100 KB each, differs. One node is drained and
restarted, and then one is killed. Each size ran once.

| sleeping state for each node | 32 MB | 512 MB | 2 GB |
| --- | --- | --- | --- |
| drain, s | 0.97 | 1.06 | 0.98 |
| worst delay after the kill, s | 1.81 | 1.71 | 1.86 |
| main number, ms | 8.8 | 8.9 | 22.6 |
| memory of the largest node at the end, MB | 92 | 101 | 131 |
| its peak over the whole run, MB | 143 | 1,219 | 4,170 |

The goal of two nearly flat lines is met. In these runs peak memory grew to about twice a node's state, because all the players were created at
the start and stayed in memory for 30 s. Such a burst [now goes to sleep early](memory.md#a-burst-of-idle-actors):
in a later run with 512 MB, the peak was 192 MB.

## Other workloads

Each figure is one run. Those marked * ran on the slightly earlier version.

| workload | figure | goal | result | verdict |
| --- | --- | --- | --- | --- |
| `stampede`: a drain while some rooms are overloaded | main number of the other players | 150 ms | 189, 184, 194, 188, 250 ms | **missed** |
| | drain | 30 s | 3.6, 3.6, 5.1, 4.1, 4.5 s | met |
| | live nodes taken for dead | 0 | 0 | met |
| | largest node, at its peak | 600 MB | 408 to 437 MB | met |
| `release`: all 8 nodes are upgraded, each drained within 5.7 s | main number | 75 ms | 78, 100, 111, 109, 118 ms | **missed** |
| `busy-rooms`*: games that compute | main number | 50 ms | 50.4 ms | **missed** |
| | quiet p99; drain | 15 ms; 5 s | 11.0 ms; 3.9 s | met |
| `audience`*: a room with 8,000 listeners | main number; quiet p99; drain | 100 ms; 50 ms; 5 s | 63.2 ms; 38.3 ms; 3.9 s | met |
| `sleepers`*: two million players are away | slowest drain | 4 s | 4.05 s | **missed** |
| | main number | 50 ms | 55.5 ms | **missed** |
| | waking a player, p99 | 150 ms | 157.7 ms | **missed** |
| | largest node at the end | 400 MB | 694 MB | **missed** |

The host was busy in the last run of `stampede` and the last two of `release`. In `release` the main number is the pause of one room of 4 MB, while it is
saved and loaded; the rest of its shard stood still for 12 to 17 ms. [The journal](two-stops.md) has the causes of both misses.

## On a slower machine

The latest runs had 32 virtual cores that were slower: a message of `drain-one` took half as much CPU time again there. The host
was also busy during most of them. So compare these figures with each other, not with those above. All runs passed every check, except those behind HAProxy.

| workload | figure | each run |
| --- | --- | --- |
| `drain-one` | main number, ms | 228, 91, 107, 101, 178, 2,113, 124, 81, 77, 130; median 116 |
| | quiet p99, ms | 23 to 115; median 45 |
| | CPU for a message, µs | 228 to 246; median 237 |
| `backlog` | main number, ms; CPU, µs | 334; 752 |
| `hot-room` | the same | 25; 640 |
| `beside-pekko` | the same | 49; 240 |
| `scripts/heavy-turns` | turns of 2 ms in a second, on 2 cores | 858 |
| | on 1 core; on 8 | 352; 3,596 |
| `heavy-state` | main number; drain; worst delay after the kill | 38 ms; 2.9 s; 2.8 s |
| `half-the-fleet` | main number; slowest drain | 856 ms; 8.0 s |
| `sleepers` | main number; slowest drain; waking, p99 | 166 ms; 5.7 s; 1.8 s |
| | largest node, at its peak; at the end | 700 MB; 632 MB |
| `stampede` | main number, ms | 579, 348, 257 |
| `release` | main number | 256 ms |
| `audience` | main number; quiet p99 | 212 ms; 85 ms |
| `busy-rooms` | main number; quiet p99 | 10.7 s; 500 ms |

The goals for cores are met: eight do over five times the turns of one. The goals for ten runs of `drain-one` are **missed** on this machine.

`smoke`, `every-key`, `faults`, `bad-night` and `directory-outage` each passed on a VM of 8 cores. That is too small for `faults` and `bad-night`, whose
worst delays were 23 and 10 s. `every-key` also ran once on a machine that other work had starved, and failed there with 809 reconnects.

## Through HAProxy

With `drain-one` behind HAProxy, three runs had no error and a drain of 12 s. Their main numbers were 125, 128 and 47 ms, all on a busy host, and before the drain the same
figure was 114, 188 and 55 ms. The goal of at most twice the figure with doors is **missed**.

On the slower machine, **all three runs failed**. HAProxy's share of the cores overloaded it before the drain began, with a quiet p99 of 0.6 to 2.4 s. From 2,000 to 4,600 clients
resumed, and in two runs about 1,500 had not handed over after 90 s. We have not found out why they didn't.

## The last figures before partitions

These are each benchmark's last lines of results from before [the redesign](where-the-time-goes.md), on 32 cores of AMD EPYC. `testing/lab/src/figures/measure.rs` has each key's meaning and unit.
`drain-one` and `busy-rooms` then ran with an S3 server.

```text
audience 72af2051 ok main=78.9 lag=1.51 stolen=0.01 seed=8101
big-nodes 72af2051 ok main=3310 drain=11.7 rate=197995 lag=1.96 stolen=0.03 seed=8101
broadcasts 62632347 ok cpu=12688 p99=12.5 lag=0.89 stolen=0
busy-rooms bcc2ff1c ok main=99.5 p99=26.3 lag=0.4 stolen=0.01 seed=8107
busy-rooms bcc2ff1c ok main=115 p99=30.1 lag=0.44 stolen=0.03 seed=8109
busy-rooms bcc2ff1c ok main=92.1 p99=30 lag=0.42 stolen=0.02 seed=8110
cold-start-400 62632347 ok start=19.3 watch=1418856 lag=0.51 stolen=0.06
directory-outage 62632347 ok main=87.7 lag=0.41 stolen=0.02
double-without-doors 62632347 ok share=1 lag=0.31 stolen=0.01
drain-one bcc2ff1c ok main=21 rise=4.93 drain=3.75 p50=5.2 cpu=173 bytes=1152 rate=61647 mb=303 lag=0.38 stolen=0.01 seed=8107
drain-one bcc2ff1c ok main=19.8 rise=3.29 drain=3.69 p50=5.21 cpu=175 bytes=1133 rate=61653 mb=304 lag=0.38 stolen=0.01 seed=8108
drain-one bcc2ff1c ok main=52.8 rise=30.5 drain=3.79 p50=5.63 cpu=185 bytes=1135 rate=61605 mb=295 lag=1.13 stolen=1.9 seed=8109
drain-one-apart 62632347 ok main=19.5 rise=2.46 p50=5.28 cpu=178 lag=0.35 stolen=0.04
drain-one-front bcc2ff1c ok main=62.8 cpu=233 lag=1.15 stolen=0.49 seed=8109
failover bcc2ff1c ok first=0.65 second=2.36 lag=0.36 stolen=0.01 seed=8110
fleet-1000 e0fdf6fe FAILED:no_report stolen=0.02
fleet-200 04618f2a FAILED:238_reconnects,_the_event_at_15_s_failed:_the_drain_of_n47_took_over_90s:_Some((Some(DrainStatus main=177888 drain=91.1 read=5025 lag=40 stolen=0.99
giants 62632347 ok main=9.36 drain=3.25 lag=0.35 stolen=0
heavy-state bcc2ff1c ok main=17 drain=2.63 fault=1.27 cpu=294 lag=0.43 stolen=0.01 seed=8105
heavy-state bcc2ff1c ok main=24.9 drain=3.39 fault=1.3 cpu=294 lag=0.45 stolen=0.01 seed=8107
heavy-state bcc2ff1c ok main=99.9 drain=4.31 fault=1.45 cpu=322 lag=0.49 stolen=0.3 seed=8109
idle-players 72af2051 ok player=11965 lag=0 stolen=0 seed=8101
logins 72af2051 ok logins=7854 lag=0.45 stolen=0 seed=8101
one-node 62632347 ok rate=200463 p99=110 cores=11.6 lag=2.31 stolen=0.89
one-room 62632347 ok rate=120144 p99=15.5 lag=0.7 stolen=0.02
overload-300 bcc2ff1c ok drain=9.18 main=33074 lag=0.47 stolen=0.01 seed=8109
quarter-200 62632347 ok main=36.9 drain=3.27 watch=54669 lag=0.44 stolen=0.2
release 3d5ad915 ok main=29.5 drain=4.67 lag=0.39 stolen=0.01
restart-99 62632347 ok fault=4.58 lag=0.67 stolen=0.02
shooter bcc2ff1c ok main=32.6 p50=2.24 cpu=197 lag=0.67 stolen=0.06 seed=8109
sick-node 04618f2a ok fault=20.4 lag=0.46 stolen=0.2
spot-notice-front 62632347 ok main=29.6 drain=2.97 lag=0.76 stolen=0.03
starved 04618f2a ok drain=21.2 lag=0.53 stolen=0.01
starved-rooms bcc2ff1c ok unfair=3.63 fault=0.57 lag=0.57 stolen=0 seed=8109
storm 62632347 ok normal=1.4 lag=0.67 stolen=0.04
zone-lost bcc2ff1c ok fault=0.96 lag=0.38 stolen=0.13 seed=8109
zone-lost-198 e0fdf6fe ok fault=1.05 lag=1.49 stolen=0.02
zone-lost-in-a-drain 62632347 ok fault=1.14 drain=3.03 lag=0.51 stolen=0.35
```
