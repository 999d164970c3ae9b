# Three versions in turn, and the lab's share of the gain

**The problem.** Between 06a217cc and 3d5ad915 both the runtime and the lab changed. Since 05d0f73a the lab's object store no longer outranks the nodes in small runs.
A plain comparison would credit the runtime with that.

**What we did.** The older side got that one change to the lab, and ran in turn with 3d5ad915 and with the release, b810d9e1, which kept its own lab.
The machine had 32 virtual cores (AMD EPYC), of which the host took under 0.1. Each run had its workload's own seed, and passed every check.

| workload | figure | b810d9e1 | 06a217cc with the newer lab | 3d5ad915 |
| --- | --- | --- | --- | --- |
| `drain-one` | main number, ms | 49.8, 55.5, 45.0 | 20.2, 26.3, 19.9 | 18.2, 19.9, 21.4 |
| | quiet median, ms | 9.0, 10.0, 9.3 | 5.1, 5.5, 5.0 | 4.9, 4.8, 5.0 |
| | CPU for a message, µs | 269, 274, 271 | 173, 184, 172 | 167, 165, 169 |
| | drain, s | 3.8, 4.0, 4.0 | 3.6, 3.8, 3.7 | 3.8, 3.7, 3.8 |
| | largest node, MB | 395, 405, 410 | 307, 310, 305 | 309, 309, 304 |
| `busy-rooms` | main number, ms | | 112 | 77, 51, 76 |
| | quiet p99, ms | | 28 | 26, 21, 22 |

**Since 06a217cc, the fall of `drain-one`'s main number from about 40 ms to 20 is the lab's.** The runtime's part is within the spread.
The runtime did save about 3% of a message's CPU time, and `busy-rooms` gained. Against the release, the median main number fell by 60% and the CPU time by 38%.

## 06a217cc with its own lab

These ran once each, on another quiet machine of that kind, and passed.

| workload | main number, ms | drain, s | quiet median, ms | quiet p99, ms | CPU for a message, µs | main number of 3d5ad915, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `drain-one` | 43.8 | 3.9 | 5.4 | 13.2 | 182 | above |
| `busy-rooms` | 96.1 | 4.0 | 4.8 | 32.1 | 479 | above |
| `release` | 52.4 | 4.7 | 5.4 | 12.6 | 187 | 29.5 |
| `heavy-state` | 39.4 | 3.6 | 4.2 | 12.5 | 298 | 51.7 |
| `shooter` | 28.8 | 2.0 | 2.0 | 10.0 | 195 | 17.3 |

`heavy-state` was **worse** at 3d5ad915. One run of each can't tell a regression from its spread.

## `starved` failed

At 62632347 its drain had not ended after the limit of 90 s. At b911e916 it took 65 s. The cause is not known, and the run's report was not kept.
Unlike the page's other runs, it shared the machine: `slow-owner` started 15 s after it, and then `starved-uploads`.
Both of those passed, with largest nodes of 377 and 90 MB.

## A busy host

Trial builds also ran while the host took 4 to 5 cores away. They passed every check, but `drain-one` had main numbers of 0.8 and 1.2 s while it was traced,
and a shortened `busy-rooms` had 13 and 21 s. These workloads leave the machine little to spare.

[The results](../testing/figures/results.txt) have every run of `decant-lab figures` on these machines, also those of commits that [the page](../docs/benchmarks.md) no longer shows.

## Later runs, beside 06a217cc

These are not in the tables of the benchmarks.

| workload | the new code | 06a217cc |
| --- | --- | --- |
| `heavy-state`: main number | 73.6 ms on a noisy host, and 84.2 | 21.4 ms on a noisy host, and 99.4; both with the lab's fix |
| `starved`, one pair side by side: the drain; answers a second after it | passed: 49 s; 2,965 | passed: 36 s; 5,683 |

So `starved` may have got worse, and we don't know why. `heavy-state` varies too much to tell. One trial of `big-nodes`, with throwaway switches, missed its deadline and had 10,045 reconnects.
