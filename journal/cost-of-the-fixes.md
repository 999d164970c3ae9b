# What the mended bugs cost

*The checks that cost this are gone, with replay. See [a closed data model](closed-data.md).*

These runs were made in turn with d22bcac, on a quiet machine of 32 virtual cores. `drain-one` had `--snapshots folder`. All passed every check,
with no reconnect. Each has [the fixes](bugs/README.md) up to its commit.

| workload | commit | main number, ms | drain, s | largest node, MB | CPU time of the whole run, s |
| --- | --- | --- | --- | --- | --- |
| `drain-one` | d22bcac | 24.0, 19.1, 19.1 | 3.7, 3.9, 3.7 | 360, 354, 360 | 846, 851, 835 |
| | 2f29ce2 | 22.2, 31.3, 22.1 | 3.8, 3.8, 3.8 | 363, 369, 364 | 863, 846, 873 |
| `heavy-state` | d22bcac | 73.7, 24.3, 28.5 | 2.5, 3.1, 2.6 | 1,313, 1,040, 1,351 | 1,370, 1,313, 1,325 |
| | d413130 | 20.8, 30.2, 69.2 | 2.5, 2.6, 3.1 | 1,281, 1,290, 1,350 | 1,343, 1,394, 1,331 |

By the medians, `drain-one` takes 2% more CPU time and its players wait 3 ms longer. `heavy-state` is within the spread of its runs. Neither
workload has large saved states of many small records, whose saves now [take up to 14 times as long](bugs/values-that-do-not-come-back.md).

Those are from before [replayed states were checked](bugs/a-replay-was-not-checked.md). The following runs of `drain-one` have that, and the many smaller fixes that came with it.

| commit | main number, ms | quiet p99, ms | drain, s | CPU for a message, µs | memory of a node, MB |
| --- | --- | --- | --- | --- | --- |
| d22bcac | 23.3, 17.7, 23.3 | 10.8, 10.8, 10.9 | 3.7, 3.7, 3.7 | 157, 153, 159 | 351, 352, 350 |
| 8c49b20 | 39.3, 34.9, 56.1 | 19.6, 18.2, 21.5 | 4.0, 3.8, 4.0 | 270, 264, 271 | 393, 396, 386 |
| d22bcac | 24.4, 23.5, 24.3 | 10.8, 10.7, 11.1 | 3.7, 3.6, 3.8 | 156, 153, 154 | 370, 360, 363 |
| e929250 | 55.1, 63.3, 50.1 | 25.3, 25.5, 22.1 | 4.1, 4.2, 4.1 | 279, 281, 280 | 400, 412, 396 |
| d22bcac | 25.1, 21.5, 21.1 | 10.4, 10.6, 11.1 | 3.8, 3.8, 3.7 | 153, 154, 156 | 370, 358, 364 |
| 4a73974 | 45.6, 45.3, 46.7 | 19.7, 18.8, 19.3 | 3.9, 3.9, 3.9 | 272, 271, 268 | 416, 405, 392 |

So with all fixes a message costs 76% more CPU time, and players wait about twice as long. We take the check for most of that, since each visit of a replayed actor now walks its whole state, but no run has timed it alone.

**Large replayed states pay far more.** The halls and worlds of `heavy-state` are replayed, and have up to 48 MB each. The two series ran in turn with d22bcac, each on a machine of its own.

| commit | verdict | main number, ms | quiet p99, ms | drain, s | worst wait after the kill, s | CPU for a message, µs |
| --- | --- | --- | --- | --- | --- | --- |
| d22bcac | passed | 22, 29, 28 | 13, 11, 11 | 2.6, 3.0, 3.1 | 2.4, 2.4, 2.6 | 266, 270, 267 |
| 2498c29 | **failed** each time | 6,751, 6,797, 6,283 | 3,999, 3,627, 4,280 | 12.8, 12.2, 13.2 | 15.3, 15.1, 18.4 | 996, 1,116, 1,102 |
| d22bcac | passed | 29, 27, 39 | 12, 12, 11 | 2.5, 2.5, 2.6 | 2.4, 2.5, 2.5 | 264, 259, 269 |
| 92e7962 | passed | 6,064, 3,299, 3,078 | 847, 763, 810 | 12.5, 6.6, 6.6 | 7.9, 6.9, 8.0 | 1,076, 1,107, 1,106 |

The failures were [a bug in the check](bugs/one-untagged-enum-slowed-every-check.md). With that mended, a message still costs four times the CPU time, and the nodes take 23 cores where they took 5. Players wait for seconds in the
drain, and for longer after the kill than the 5 s that [promise 8](../docs/guarantees.md) gives. Keep busy states small.

The following runs were each alone on a machine of 32 virtual cores, which they nearly fill, with `--snapshots folder`. All passed every check, and no client reconnected.

| workload | commit | slowest drain, s | longest wait of an affected player, s |
| --- | --- | --- | --- |
| `fleet-200` | d6dc2fb | 56, 55 | 58, 2.6 |
| | 2498c29 | 55, 55, 55 | 17, 56, 39 |
| `rolling-50` | 2498c29 | 22 | 1.2 |
