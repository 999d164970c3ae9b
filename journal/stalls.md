# The rare bad drain

*Partly superseded. The causes stand. The fixed rates for sockets and copies have given way to [one pacer](deadlines.md).*

After [the beat](beat.md) a good drain cost 15 to 27 ms, but one run in three had a stall of 50 to 400 ms that we put down to the host.
The main number is near a maximum, so those runs are the result. Most of it was not the host.

All runs are of `drain-one.toml`, cut to a few seconds before the drain, on 32 virtual cores and fresh seeds. We found each cause by
logging every pass, sync and pause of over 6 ms, and at last each loop's passes, commits and core for every 100 ms. Averages and
profiles had shown none of them.

| step | main number, ms |
| --- | --- |
| before (f7b2ceb) | 187, 48, 21 |
| jemalloc and a reserve, with the logging | 38, 33, 181, 169, 82, 100, 103, 146, 49, 56, 82, 85 |
| + sockets at a steady rate | 68, 45, 139, 83, 31, 58 |
| + bulk work gives way to turns | 119, 30, 24, 16, 92, 102 |
| + the hottest shard first, and slow trims | 21, 39, 48, 36, 260, 114, 116 |
| + no node on the core of the disk's interrupts | 14.5, 22, 22, 17 |

The first two rows are from other machines than the rest, and the second row's was slow that day. So the rows show which stalls were
left, more than what each step is worth. [first-design-benchmarks.md](first-design-benchmarks.md) has the runs in turn.

## Sockets moved too fast

The long passes were on the *target's* thread for clients: 20 to 45 ms, nearly all of it CPU. A door's sockets came at 3,500 a second,
on top of a thread that was half full. Worse, a batch grew with the last three holds, which we had meant for a slow network. A queue at
the target lengthens the hold too, so the batches grew just when they should have shrunk.

Now a socket gets 600 µs, the size follows the shortest of 24 holds, and a hold that met a queue is followed by a rest as long. The
target also stays on the beat, since only the source has packets to steer. The price is time: 3.5 s for a drain, and not 2.

## The source was full

Then the slowest players were those of the hot room, *before* it had moved. Its node's loop is at 65% of a core when quiet, and copying
32 MB/s took it to 100%. The pace watched only commits, which stayed quick, and bulk work had every other pass.

Now bulk work drops to its floor as soon as a turn has waited 1 ms, gets one pass in four under overload, and tops out at 24 MB/s. The
hottest shard leaves first, which frees the loop for the rest.

Log trims had the same pace, and after a common start all eight nodes trim in the same second: 100 ms for everyone, long after the
drain but inside its window. Nobody waits for a routine trim, so it now goes at an eighth of the pace.

## The core with the interrupts

What was left came and went for no reason that we could find in the node: for half a second a loop did the same work at half the speed.
The column of core numbers gave it away. In three runs of three the loop was on core 31, which takes the interrupts of the one disk,
20,000 a second. A loop that is full never sleeps, so the scheduler never moves it off again. The lab now keeps its processes off that
core, and the runbook says the same. This gain is the lab's, and would have helped the baseline too.

## Fresh memory

A pointer chase and a fill, outside Decant:

| | small pages | huge pages |
| --- | --- | --- |
| a miss in 128 MB, ns | 393 | 195 |
| first touch, ms for each MB | 0.8 | **12** |

The guest gives free memory back to its host, and touching it again costs 12 ms for each MB. Huge pages always come from there, and
small ones do once the machine has been idle or is growing. So a 4 MB snapshot takes 3 ms or 50.

| three runs in turn, the same seeds | main number, ms | CPU for a message, µs |
| --- | --- | --- |
| mimalloc | 187, 48, 21 | 138, 145, 142 |
| jemalloc, keeping what is freed | 36, 74, 23 | 140, 143, 145 |
| + a reserve that another thread touches, and Reno for BBR | 14, (630), 15 | 140, (125), 141 |
| + the reserve in huge pages ([patch](attempts/huge-pages.patch)) | 40, (61), 48 | 136, (135), 132 |

The host took the cores away for minutes in the runs in brackets. Huge pages save 4% of the CPU and lose on the main number. We don't
know how the third row's gain divides between its two changes; only the links between nodes kept Reno.

Keeping all that is freed had a price: after a burst of 400,000 new actors, an idle one seemed to take 2.1 to 3.3 KB beyond its state.
So pages went back over five minutes, and now do over 30 s ([memory](memory.md#a-node-that-never-restarts)). With that the figure was
1.25 KB, against mimalloc's 1.0.

The reserve did harm with 200 nodes on one machine: its faults took 9 to 15% of all cores, in the middle of the drains. A low priority
didn't help, since it is the virtual core that waits. So a process of under 160 MB had none.

**Then we dropped it** ([patch](attempts/memory-reserve.patch)). With 84 larger nodes it took five cores as the first drains began: each target
used up a little of its reserve, and touched a whole new one. And it had never been measured alone, nor since the other causes were gone.

| in turn, the same seeds | with the reserve | without |
| --- | --- | --- |
| `drain-one.toml`: main number, ms | 17.9, 15.8, 13.4, 13.9, 14.0, 13.0 | 12.5, 13.6, 12.9, 12.3, 14.4, 17.2 |
| its largest node, MB | 292 to 311 | 268 to 281 |
| [the short roll](rolls.md): main number, ms | 269, 164, 158 | 232, 167, 165 |

One run without it had a stall of 113 ms before its drain, which we can't explain.

## What is left

Syncs of 8 to 35 ms, a few times a minute, on all nodes at once. All three copies of every log are on the one disk here, so no quorum
hides them. And the target of a hot room replays its backlog in a burst, which doubles that node's commit time for 0.3 s.
