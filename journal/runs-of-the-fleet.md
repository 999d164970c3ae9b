# Runs of the fleet

These are the runs behind the [current figures](../docs/benchmarks.md#current-figures), with those that failed, were cut off or have been superseded.
All had a machine of 32 virtual cores (AMD EPYC) to themselves, on a shared host, and each workload's own seed. Only 71aa5b0e and d0ba0a42 ran in turn on the same machine.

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
