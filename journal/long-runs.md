# Long runs

## With the object store and workers

| check | result |
| --- | --- |
| Simulator | Of 100,000 seeds at d10f2e9, four failed, all on the same mistake of the checker. It took a wait for an old version as a fault, though that version's node had been given up while it was paused or cut off. The corrected check was reviewed by someone else, and those four seeds pass it. |
| Mutants | All 53 were caught at c49fa3d. |
| An hour of random faults, twice | Seeds 20271 and 20272 passed at c35fd38, side by side on a busy machine and with their files in memory: 122 and 117 faults, 16.4 million messages each, no error, and no wait over 3.5 s. Memory, disks and objects stayed level. An earlier pair was stopped after ten minutes, to take in two fixes. |

All runs below are from before state moved to the object store and turns to workers.

## Counts

| check | size | found |
| --- | --- | --- |
| [Model](model.md), exhaustive | 2,124,568 states; 22 weakened rules, each caught | 3 rules of the design |
| [Simulator](simulator.md) | 100,000 seeds at bda0a2a and 100,000 others at 986760a, each with 270 million messages checked; 17 removed rules, each caught at bda0a2a | 11 bugs |
| Faults in moves, real processes | 54 cases | |
| [Audit](audit.md) | Over 30 million acknowledged messages and 1,300 faults; at 986760a two whole runs passed with doors and two without, with 4.1 million and 187; a fifth failed on a race in its own probe | 10 bugs |
| [Separate machines](separate-machines.md) | Power loss on one and on all, destroyed nodes, slow and full disks, 1% loss, clock skew: 5.3 million messages | 1 bug |
| An hour of random faults | Twelve runs: 1,473 faults, 1,505 drains, 197 million acknowledged messages | [see below](#the-hour-of-random-faults) |
| Fuzzing the client protocol | 20 million inputs; and 100,000 for WebSocket frames | |
| Fuzzing the peer protocol | 28.9 million inputs, 20.5 million of which decoded | 2 bugs |
| Fuzzing log recovery | 11,700 damaged folders | |

The fuzzers mutate by seed and are not guided by coverage. Each bug is fixed, and has its line in [bugs.md](bugs.md).

## The hour of random faults

`decant-lab soak --minutes 60 --seed N`. These are all its runs. Each had 16.4 million acknowledged messages, and lost, repeated and
reordered none. Memory and disk are the means of the second and the last quarter, in MB; 15% more is allowed.

| commit | seed | faults, drains | reconnects that no fault excuses | all nodes' memory | the first node's | disks | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9090ed6, on a crowded machine | | 125, 114 | 313 | level | 93, 109 | level | **failed** |
| f7b2ceb | 7 | 119, 120 | 0 | 454, 463 | 100, 109 | 2,086, 1,972 | passed |
| f7b2ceb | 6212 | 135, 122 | 0 | 473, 458 | 103, 110 | 2,070, 1,901 | passed |
| f7b2ceb with a heap profiler | 7 | 119, 120 | 0 | 473, 477 | 106, 110 | 2,127, 1,964 | passed |
| d5bc6ad, tombstones counted, two allocators | 7 | 119, 120 | 0 | 440, 458 | 101, 112 | 2,125, 1,981 | passed |
| d5bc6ad, tombstones counted, glibc's allocator | 7 | 119, 120 | 0 | 412, 422 | 102, 106 | 2,062, 1,908 | passed |
| 6db2c39 | 7 | 119, 120 | 0 | 432, 439 | 100, 112 | 2,069, 1,916 | passed |
| 6db2c39 | 9127 | 128, 143 | 0 | 444, 436 | 111, 111 | 1,971, 1,856 | passed |
| 6db2c39, memory given back after 30 s | 7 | 119, 120 | 0 | 364, 369 | 70, 74 | 2,151, 2,032 | passed |
| the same | 9127 | 128, 143 | 0 | 374, 374 | 77, 79 | 1,905, 1,883 | passed |
| bda0a2a | 7 | 119, 120 | 0 | 410, 415 | **80, 92** | 2,134, 1,979 | **failed** |
| bda0a2a | 5381 | 124, 143 | 0 | 411, 413 | 84, 89 | 1,995, 1,931 | passed |

All but the first had a virtual machine of 6 or 8 cores to itself, and no message waited over 3.2 s. One more was stopped after three
minutes, as its profiler was broken. The limits were not changed, though from 6db2c39 on etcd runs at a higher priority, and at bda0a2a a
cut from the directory excuses no reconnect. The reconnects that the first run lists are from a moment when the whole machine was suspended.

The first node is never restarted, and in the last failed run it gained 15.2%. A heap profile found no leak: that node collects the clients
of nodes that die, and keeps the pages of its busiest moments ([memory](memory.md#a-node-that-never-restarts)). So unused
memory now goes back after 30 s, not five minutes. With that, the same seed gained 6% at 6db2c39, but **no hour has been run since the
change**, and none has lasted longer.
