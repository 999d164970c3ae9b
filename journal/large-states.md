# The worst waits beside large and busy states

## The problem

`heavy-state` had main numbers of 52, 74 and 84 ms against a goal of 30, and `busy-rooms` 51 to 77 ms against 40.

## A snapshot was read back

The codec reads a state back and compares it if any value in it was written as displayed text, since a leap second may come back as another time.
The runtime's ids were written that way too. So a room that kept one `SessionId` loaded a second copy of its whole state for each snapshot, and cloned its
standard collections for each patch with a new id. An id now writes its digits as a plain string, which gives the same bytes.

| a snapshot of 960,000 records and one id, three times in turn on a busy machine | CPU time, ms | new memory, MB |
| --- | --- | --- |
| the id is displayed | 249, 246, 336 | 114 |
| it is a string | 48, 52, 78 | 47 |

A state with a `chrono` time still paid that. But each part of a logged state was checked when its patch was written, so the snapshot of one is no longer read back. That of a
real-time actor's unsaved turns still is. With a displayed value in place of the id, the same snapshot went from 179, 183 and 182 ms to 37, 36 and 39, and from 114 MB to 47.
No workload keeps such a time. A patch that sets one is still applied to a clone and compared.

## What `heavy-state` waits for now

One run on 32 quiet cores, cut to 26 s and without the kill, had the ids' change and traced the scheduler and the disk. Its main number was 28 ms.
Two such runs without tracing, on fresh seeds, had 21.7 and 19.8 ms, at 302 and 304 µs a message. They had other changes too, and the older figures are from whole runs on other days.

**We had guessed that large uploads and log writes stall the disk. The trace shows none that did.** In 14 s the disk went four times for over 4 ms without finishing a request. The longest, 9 ms, followed the discard of
a deleted log file. Two, of 5 and 7 ms, followed the writeback of 8 MB of the page cache. So uploads were not paced. But one untraced run had a sync of 55 ms before its drain, whose cause we don't know. A little later it would have set the main number.

Four of the five worst waits, of 23 to 34 ms, overlapped a load on a bulk worker, or else only short things: a fence of 6 or 7 ms, commits of 4 to 8, and waits of 4 ms for a core behind the S3 server or a bulk worker. In the worst, the loop also slept for
5 ms until a quick worker woke it, probably on a lock. The fifth was that discard.

Its CPU time goes to the message's path. In a busy profile, a blob's copies, the comparison of a room's members and the appending to images took 1% or less each.

## What `busy-rooms` waits for

Its two busiest rooms get a message every 200 µs, and their handler takes 110. The main number follows from what the rest of a turn costs on that day's cores.

| one run for each figure | CPU time of a turn, µs | main number, ms |
| --- | --- | --- |
| 12 cores, files in memory, and a tenth or less of the other load | 156, and 158 to 161 | 35, 32 |
| all of it on 32 cores, on a host that took a core away | 187 to 189 | 1,661 |
| the same, whole, on a host that took nine cores away | not traced | 73,725 |

In the last two, the rooms were behind before any drain. No run on 32 quiet cores was had. In a loop of its own, a turn's changes to the data take 16 to 23 µs, and took up to 47 on a busy machine. So we believe that most of the difference is the core's other hardware thread.
None of these gives such a room the tenth of a core that it lacks:

| option | figures | verdict |
| --- | --- | --- |
| Uploads at the bulk workers' priority, slow workers at the loop's, or short slices for those | Switched every 1.3 s, seven times each, on 12 cores. A turn's wall time was 174 to 176 µs in all, and the p99 of its wait 18 to 25 ms, against 20. | No gain. |
| [Deeper prefetching](attempts/leaf-by-leaf.patch) again, now with 24 states that no cache holds | The copy took 15 and 18 µs, against 14 and 18. | No gain. |
| Writing changes back into the old leaves, so that a state keeps its layout | Not built. A loop that only undoes its turns has that layout, and gains 4 to 6 µs, before any cost of writing back. | Too little. |
| A shorter path in the iterator, and more inlining in the codec | 1 µs less for the copy, and nothing for the patch. | Not kept. |
| [The target logs the turns that it follows in batches of 256 KB](attempts/paced-following.patch), as it does images | Below. | Not kept yet. |

While a busy room's image goes out, 3 MB of its turns gather, which the target then logs a megabyte at a time. These are 40 moves of such a room in one run on 12 cores, with the pacing switched on for every other one.

| median and worst of 20 moves, ms | as it is | paced |
| --- | --- | --- |
| the target's longest commit | 6.5; 12 | 3.5; 7 |
| the worst delay of any player | 21; 40 | 18.5; 26 |
| the move's time | 129; 249 | 167; 246 |

That is a gain. But a log that cuts fewer than 120 batches a second could then never follow this room's 30 MB a second, and a drain would stop the room for seconds. The pacing needs a way to yield when it
falls behind, and a run with slow commits. Neither was made.

What is left is to write the patch on a second core. Comparing, writing and freeing are about 27 of the 188 µs.
