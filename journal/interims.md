# A busy actor's long visits

## The problem

`busy-rooms` had a main number of 96 to 165 ms against a goal of 40, and 3 to 4 s on a host that was short of cores. We suspected a late change. But on quiet
cores 06a217cc had 96 ms, and `release` 52 ms, so there was no regression.

*Quiet* figures below are single runs on 32 otherwise idle virtual cores, cut to 26 s with both drains, and with a trace of each visit of the two busiest rooms.
*Busy* ones had little but those rooms, on a machine with a load of 50 to 170.

## What the trace showed

- **Such a room has 3% of a core to spare.** Of the 200 µs between two messages, a turn took 182 of CPU time, of which 110 are its handler. It waited 7 for its core, and 5 for the loop.
  So a backlog lasts some thirty times as long as the stall that caused it, and a room that gets a few percent less of its core falls behind for good.
- **A visit's first message waited for its last.** Visits lasted up to 24 ms, and nothing was logged before their end.
- **A move stopped the room for 17 and 33 ms.** The last visit's entries, about 500 and 750 KB, left only after it had ended. Being over 64 KB, they went in paced pieces. The target then applied them for 6 and 13 ms.
- **The target lost more ground.** Its slices began at 1 ms and grew by 1 ms with each visit. In its first 35 ms the backlog didn't shrink.

## The options

| option | figures | verdict |
| --- | --- | --- |
| As it was | Quiet: a main number of 149 ms, and a p99 of 49 ms outside the drains. | |
| Slices of 8 ms at most, and workers at the loop's priority | Quiet: 397 and 227 ms. A turn still waited 6 µs for its core. | Worse. |
| A slow job is handed over at once, and its worker spins for the next ([patch](attempts/spinning-workers.patch)) | Quiet, with huge pages too: 84 and 25 ms. The gap between two visits fell only from about 0.3 to 0.2 ms. A turn took 177 µs, which we lay to the huge pages. | Not kept. Spinning took 7% of those workers' CPU time. |
| Deeper prefetching of a range, and comparing leaf by leaf ([patch](attempts/leaf-by-leaf.patch)) | In a loop of its own: 17, 23 and 24 µs for a turn's 328 records, against 15, 16 and 22. Fetching the whole range level by level gained nothing either. | Not kept. |
| A visit that also takes new mail | Not built. A stall's backlog would wait just as long. | |
| **Interims** | Below. | Chosen. |

## Interims

A visit in the slow lane hands in its finished turns about once a millisecond (`crates/core/src/actor/interim.rs`). The host logs them and holds their outputs for the commit, as at a
visit's end. [We had thought](turn-costs.md#what-failed-or-wasnt-built) that credit, resends, snapshots and the fence forbid this. They forbid only taking mail. All of them still wait for the actor to come home.

- **An interim is one piece of the log at most,** so it is never queued, and can't be overtaken. [It may now have 1 MB.](wide-turns.md) Once more has gathered, the rest goes with the visit's end.
- **Some visits have none:** those of an actor that runs ahead, has ended or has yet to start, and those with a remedy or an effect.
- **It doesn't wake the loop.** A wake-up is a system call on a core with nothing to spare, and the loop of such an actor makes a pass for its mail anyway.
- **An actor that is behind gets its longest slice at once,** since a long visit no longer holds answers back.

Busy, two runs each in turn: the median outside the drains was 12 and 17 ms with interims, and 49 and 50 ms without. The rooms got about two thirds of their cores,
and fell behind in all four: by 7.1 and 7.8 s with interims, and by 6.3 and 3.1 s without. A turn took 154 to 159 µs with them, and 152 to 157 without.

On the 32 cores, the two moves of the drains then stopped the room for 8 ms each. Its players' worst delays in those moves were 46 and 60 ms, where they had been 124 and 154.
A third move had 17 and 91 ms. The p99 outside the drains stayed at 49 ms. Later in that run the host took cores away, 2.1 on average, and the main number was 866 ms.
The next two runs, one without interims and one with spinning workers too, lost 4.7 cores and had 13 and 21 s. So no quiet pair of runs shows what interims do to the main number.
The lab's object store had also lost its high priority since the first run, which may be part of the gain in the moves.

A second reader found a flaw in the first version. A real-time actor that catches up as its visit begins could send interims. If that visit then hung, the host's old copy of its
unsaved turns was taken up over acknowledged ones. Such a visit now has none.

A third reader found another. An actor that started within a long visit counted as a tombstone until that ended, though interims had acknowledged its first turns.
Lists left it out meanwhile, so a job could pass over it. A tombstone's visit now has none either.

## What is left

A turn's 72 µs beside its handler are spread thin. Its changes to the data take 15 to 25 µs in a loop of their own, and we couldn't account for all of the rest.
Only comparing on a second core would take much of that away.
