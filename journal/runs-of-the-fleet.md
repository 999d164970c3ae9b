# Runs of the fleet

These are the runs behind the [figures of 6cfe74cc](earlier-benchmarks.md#at-6cfe74cc), with those that failed, were cut off or have been superseded.
All had a machine of 32 virtual cores (AMD EPYC) to themselves, on a shared host, and each workload's own seed. Two pairs ran in turn on the same machine: 71aa5b0e with d0ba0a42,
and [4043d134 with 6cfe74cc](#4043d134-and-6cfe74cc-in-turn). The first three sections end at d0ba0a42.

## Drains under load

Each row is one run of `decant-lab run workloads/NAME.toml`. Those marked * had `--snapshots folder`. All passed every check but `big-nodes`. An empty cell wasn't recorded, or doesn't apply.

| workload | commit | main number, ms | worst wait, ms | drain, s | quiet median; p99, ms | CPU for a message, µs | node, MB | worst wait after a fault, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `drain-one` | 71aa5b0e | 54.5 | 57.7 | 3.82 | 6.6; 13.1 | 194.9 | 384 | |
| | 71aa5b0e | 42.8 | 48.6 | 3.70 | 6.2; 12.6 | 189.3 | 374 | |
| | 71aa5b0e | 51.8 | 92.8 | 3.77 | 6.3; 12.6 | 192.7 | 369 | |
| | 0a01534e, on a busy host | 36.7 | 41.9 | 3.88 | 6.6; 52.8 | 186.1 | 317 | |
| | d0ba0a42 | 34.0 | 39.5 | 3.72 | 6.1; 12.5 | 180.1 | 308 | |
| | d0ba0a42 | 32.6 | 45.6 | 3.67 | 6.1; 12.4 | 178.8 | 297 | |
| | d0ba0a42 | 35.7 | 43.1 | 3.77 | 6.1; 12.5 | 179.2 | 299 | |
| `heavy-state` | 71aa5b0e | 38.4 | 42.3 | 2.90 | 5.0; 10.8 | 311.1 | 996 | 2.57 |
| | d0ba0a42 | 37.4 | 38.8 | 4.18 | 5.2; 11.7 | 298.8 | 995 | 1.26 |
| | d0ba0a42 | 28.5 | 31.1 | 2.63 | 5.1; 11.1 | 291.1 | 914 | 1.28 |
| | d0ba0a42 | 39.1 | 43.1 | 2.70 | 5.2; 12.3 | 294.4 | 852 | 1.27 |
| `busy-rooms` | 71aa5b0e | 27,356 | 28,607 | 4.08 | 5.6; 5,845 | 510.1 | 426 | |
| | 1bf12256 | 8,433 | 8,571 | 3.92 | 5.9; 1,836 | 502.5 | 357 | |
| | d0ba0a42 | 7,102 | 8,171 | 3.86 | 6.3; 2,030 | 500.9 | 397 | |
| | d0ba0a42 | 6,387 | 7,169 | 3.97 | 6.1; 1,309 | 500.1 | 321 | |
| `release` | 0a01534e | 49.0 | 58.4 | 4.66 | 6.0; 12.3 | 187.9 | | |
| `big-nodes`*, **failed** | 1bf12256 | 26,004 | 26,117 | 15.19 | 367; 950 | 71.8 | 883 | |
| `overload-300`*, `--quota 0.25` | 1bf12256 | 41,689 | 44,732 | 15.42 | | 33.5 | 278 | 44.7 |

- `big-nodes` had 252 reconnects in 9 million messages. It answered 165,000 a second, and was behind before its drain began. So was `busy-rooms`.
- `busy-rooms` and `audience` also ran once each at 0a01534e, where their main numbers and verdicts were cut from the record. The median delay of `audience` stayed at or under 30 ms in each 5 s.
- `audience`, `starved`, `shooter` and `giants` were not run at d0ba0a42.
- Short runs that compare single changes are in [the tempo's entry](tempo.md).

## Large fleets and lost nodes

Each row is one run, with `--snapshots folder --set protocol.commit_interval_us=2000`.

| workload | commit | result |
| --- | --- | --- |
| `failover` | 0a01534e | The worst wait was 1.49 s after the crash, and 3.32 s after the silence. |
| `zone-lost` | 0a01534e | The worst wait was 1.17 s. |
| the same, with `--change cluster.nodes=198 --change events.0.nodes=66` | 1bf12256 | The worst wait was 1.70 s, and no live node was taken for dead. |
| `zone-lost-in-a-drain` | 1bf12256 | **Failed.** The drains ended so soon that the lab found too few nodes to kill. 1e8bab76 mends the lab. |
| `restart-99` | 0a01534e | The worst wait was 5.04 s. |
| `storm` | 1bf12256 | 27,000 clients resumed with 27,000 dials. The worst wait was 1.03 s. |
| `quarter-200` | 0a01534e | The main number was 220 ms, and the drains took 2.7 s. etcd sent 1,090,057 watch events, and its reader's p99 rose from 2.3 to 136 ms. |
| | 1bf12256 | The main number was 44.6 ms, and the drains took 3.2 s. etcd sent 74,959 watch events, and its reader's p99 rose from 2.1 to 32.6 ms. |
| `cold-start-400` | 0a01534e | **Failed**, with three live nodes taken for dead. It started in 15.0 s, with 5,900,172 watch events. |
| | 1bf12256 | It started in 5.8 s, with 313,427 watch events. The last shard arrived after 20.7 s. It ran with `--change warmup_s=1 --change duration_s=1`. |
| `fleet-1000` | 0a01534e | **Cut off** after 240 s, without a report. Starting took 43 s, seeding 22 s and logging in 86 s. `decant status` took 0.67 and 0.45 s. The median node used 1.3% of a core in the warm-up. |
| | 1bf12256 | **Cut off** after 260 s, without a report. Starting took 11 s, seeding 45 s and logging in 31 s. `decant status` took 1.8 and 0.5 s. The median node used 2.4% of a core in the warm-up. |

Both runs of `fleet-1000` were profiled for a few seconds. In each, nodes logged over 1,500 times that the directory hadn't answered in time.
The second had got as far as logging its clients out when its time limit ended it, so give this workload more than five minutes.

## Data, jobs and calls

`times_of_bulk_work` ran once, at 1bf12256, and the benchmarks have all its figures.

## 4043d134 and 6cfe74cc in turn

The rows are in the order of the runs, and all passed every check. Each commit ran under its own lab. The later lab gives a killed node's clients more generators, and raises the workers' priority where nodes
outnumber cores, which is part of any gain in the fleets and in failover. Those marked * had `--snapshots folder --set protocol.commit_interval_us=2000`.
The last column is how long the machine's virtual cores waited for the host's, in all. Some runs share one reading.

| workload | commit | main number, ms | worst wait, ms | drain, s | quiet median; p99, ms | CPU for a message, µs | node, MB | wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `drain-one` | 4043d134 | 39.8 | 43.9 | 3.84 | 6.2; 12.7 | 183.6 | 305 | 5.8 |
| | 6cfe74cc | 44.4 | 49.1 | 3.95 | 5.6; 14.7 | 185.3 | 301 | 3.6 |
| | 4043d134 | 68.7 | 74.6 | 3.76 | 6.1; 15.2 | 176.9 | 294 | 3.3 |
| | 6cfe74cc | 36.7 | 40.3 | 3.86 | 5.3; 12.2 | 176.4 | 315 | 1.0 |
| | 4043d134 | 31.5 | 36.4 | 3.92 | 5.7; 11.7 | 173.8 | 301 | 0.9 |
| | 6cfe74cc | 38.7 | 46.2 | 3.79 | 5.2; 12.8 | 173.7 | 301 | 1.0 |
| `busy-rooms` | 4043d134 | 8,997 | 9,180 | 4.01 | 6.2; 1,650 | 516.1 | 373 | 1.3 |
| | 6cfe74cc | 165.0 | 170.0 | 3.78 | 4.8; 32.8 | 470.7 | 327 | 1.7, with the next |
| | 6cfe74cc | 96.0 | 107.1 | 3.77 | 4.9; 37.6 | 475.7 | 314 | |
| | 6cfe74cc | 105.7 | 126.3 | 3.82 | 4.9; 34.4 | 467.1 | 326 | 0.6 |
| `shooter` | 4043d134 | 161.9 | 221.7 | 3.51 | 12.8; 71.6 | 227.8 | 125 | **325** |
| | 6cfe74cc | 27.7 | 37.5 | 1.95 | 1.9; 9.4 | 191.0 | 126 | 30, with the next |
| | 6cfe74cc | 32.6 | 44.5 | 1.97 | 2.0; 9.8 | 195.6 | 127 | |
| `heavy-state` | 4043d134 | 46.1 | 51.0 | 3.03 | 5.1; 11.7 | 293.0 | 1,008 | 0.9 |
| | 6cfe74cc | 33.0 | 38.4 | 3.66 | 4.2; 11.6 | 285.6 | 948 | 1.1 |
| `quarter-200`* | 4043d134 | 32.3 | 33.3 | 3.24 | 2.1; 6.0 | 17,906 | 48 | 4.1, with the next |
| `cold-start-400`* | 4043d134 | | | | 2.7; 84.2 | 25,794 | 53 | |
| `quarter-200`* | 6cfe74cc | 65.4 | 65.4 | 3.22 | 2.4; 6.4 | 18,594 | 53 | 7.9, with the next |
| `cold-start-400`* | 6cfe74cc | | | | 2.6; 7.4 | 25,010 | 61 | |
| `failover`* | 6cfe74cc | | | | 2.4; 5.6 | 1,155 | 299 | 0.7, with the next |
| | 6cfe74cc | | | | 2.4; 5.9 | 1,144 | 294 | |
| `audience` | 6cfe74cc | 106.7 | 133.4 | 3.72 | 17.1; 42.9 | 457.8 | 244 | 26, with the next two |
| `giants` | 6cfe74cc | 19.0 | 20.7 | 4.54 | 1.5; 4.2 | 1,972 | 1,720 | |
| `release` | 6cfe74cc | 127.4 | 140.5 | 4.72 | 6.2; 18.2 | 197.5 | 310 | |

- Before the drain of `drain-one`, the p99 of the players' worst waits was 22, 37 and 18 ms at 4043d134, and 48, 33 and 30 ms at 6cfe74cc.
- After the kill in `heavy-state`, the worst wait was 1.22 s at 4043d134 and 1.34 s at 6cfe74cc.
- In `failover`, the worst waits were 649 and 645 ms after the crash, and 2,945 and 2,359 ms after the silence.
- `quarter-200` started in 7.4 s and had 86,592 watch events at 4043d134. At 6cfe74cc those were 9.4 s and 49,300.
- `cold-start-400` started in 22.0 s and had 567,641 watch events at 4043d134. At 6cfe74cc those were 20.8 s and 1,312,081. So its start was already slower at 4043d134 than the 5.8 s of 1bf12256.
- `release` had 49 ms at 0a01534e. One run doesn't show whether the code or the host made it worse.
- There was no time for `rolling-50`.

## Between those two commits

Most of these runs were shortened or profiled, and many had a folder as the store. "About" a commit means that commit with switches for trials. Each commit had a machine of its own.
At about 8daf2545 the host took 1.2 to 2.8 cores away throughout. An empty cell wasn't recorded, or doesn't apply.

| workload | commit | main number, ms | quiet median; p99, ms | CPU for a message, µs | notes |
| --- | --- | --- | --- | --- | --- |
| `drain-one` | e381b4aa | 71 | 5.7; 12 | 171 | |
| | e381b4aa | 25 | | | a short run |
| | e381b4aa | 27 | 5.6; 11.5 | 168 | a short run, with huge pages |
| | about 1ff13a47 | 42 | 5.8; 12.1 | 179 | whole |
| | about 1ff13a47 | | 5.8, 4.9, 5.4; 12.2, 10.5, 11.2 | 175, 171, 165 | three runs of its quiet part, the last with huge pages |
| | cf78d128 | 43 | 6.1; 12 | 197 | |
| | about 118957e2 | 31, 41, 22, 23 | 4.0; 8 | 168, 161, 160, 164 | data in memory: as it was, with the old attaching, with the old pace, and with both |
| | about 118957e2 | | 5.2; 10.9 | 174 | its quiet part |
| `shooter` | 4043d134 | 41 | 3.7; 17.7 | 272 | whole |
| | e381b4aa | 13, 49 | 1.9; 10 | 208, 195 | |
| | about 1ff13a47 | | 2.4, 2.2; 12, 10 | 233, 233 | its quiet part |
| | about 118957e2 | 28, 43, 14 | 2.0, 1.9, 1.9 | 202, 207, 208 | |
| `busy-rooms` | e381b4aa | 7,146 | 6.0; 1,388 | 502 | |
| | about 1ff13a47 | 3,873 | a p99 of 1,021 | 518 | |
| | about 118957e2 | 146 | 4.9; 38 | 482 | |
| | about 8daf2545 | 4,325 | a p99 of 1,423 | 488 | whole |
| `giants` | about 118957e2 | 26 | | | |
| `big-nodes` | e381b4aa | 21,327 | 161; 371 | 74 | **Failed**, with 154 reconnects and a missed deadline. |
| | cf78d128 | 13,671 | 124; 306 | 71 | a drain of 10.7 s |
| | cf78d128 | 9,451 | 113; 278 | 72 | a drain of 10.8 s |
| | about 118957e2 | 18,985 | 154; 354 | | a drain of 12.2 s |
| `big-nodes`, with no drain | e381b4aa | | 138; 314 | 74 | |
| | about 1ff13a47 | | 145; 416 | 72 | |
| | about 8daf2545 | | 516, 138, 31; 4,437, 388, 89 | | data in memory; 150,000 a second; 100,000. With 16 times the links' budgets, the medians were 138 and 168. |
| `one-node` | e381b4aa | | 7.5, 62, 312; 20, 110, 653 | 78, 51, 24 | 64,000, 128,000 and 195,000 a second |
| | about 1ff13a47 | | a p99 of 1,525 | | 200,000 |
| | cf78d128 | | 21; 39 | 60 | 200,000 |
| | about 118957e2 | | 13; 30 | | 160,000 |
| | about 118957e2 | | 19; 34 | 59 | 200,000 |
| `one-room` | about 1ff13a47 | | 5.4, 19; 12, 35 | 73, 59 | 80,000 and 120,000 a second |
| | about 118957e2 | | 5.8; 14 | 51 | 120,000 |
| | about 8daf2545 | | a p99 of 31 | | 120,000 |
| `sick-node` | 4043d134 | 190 | | | The worst wait in the fault was 23.4 s. |
| `directory-outage` | 4043d134 | 167 | | | on a noisy host |
| `failover`, with `--idle-ping-ms 2000` | about 1ff13a47 | | | | The worst wait was 628 ms after the crash, and 2,566 after the silence. |
| `zone-lost-in-a-drain` | about 1ff13a47 | | | | The worst wait was 1,131 ms. Nothing shows that a drain was still under way. |
| `double-without-doors` | 4043d134 | | | 1,611 | The least share was 1.0 at the end. |
| | about 1ff13a47 | | | | It was 0.98 at 17 s. The generators lagged by 26 ms. |
| `quarter-200` | about 8daf2545 | 63 | | | a start of 8.9 s, drains of 3.3 s and 125,500 watch events |
| `cold-start-400` | about 8daf2545 | | | | a start of 22.5 s, and 1,452,045 watch events |
| `rolling-50` | 4043d134 | 52,519 | 48; 186 | 340 | whole, with drains of up to 26.6 s |
| `fleet-200` | 4043d134 | | | | **Cut off** after 480 s without a report. Its drains had timed out. |
| | cf78d128 | 13,789 | 144; 656 | 407 | Drains took up to 34 s, and the move's main number was 17,179. |

`fleet-1000` ran four times, and **never passed**. [The large fleets' entry](large-fleets.md#on-32-quiet-cores) has those runs, and four of `fleet-200` on a tenth of its clients.

Three more runs were of 11f2fda5, which copies bursts less often. All passed their checks. The host was short of cores, so they don't show whether that change costs anything.

| workload | main number, ms | quiet median; p99, ms | CPU, µs | seconds that the cores waited for the host |
| --- | --- | --- | --- | --- |
| `release` | 303 | 8.9; 57 | 206 | 454 |
| | 61 | 6.5; 16 | 205 | 80 |
| `busy-rooms` | 2,982 | 7.8; 653 | 500 | 129 |
