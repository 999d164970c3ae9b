# Patches in place of replay

## The problem

A turn cost as much as its whole state. A saved kind wrote and compared all of it, and a replayed kind walked all of it to see that it could be
saved. Five changed records of a 48 MB state took 618 ms the first way, and 191 ms the second. In a drain of `heavy-state` players waited 5.3 s,
and in one of `busy-rooms` 69 s. `giants` could not be seeded.

Replay had also grown a mechanism for each of its weaknesses: groups and shared checks to spread the cost of a check, twins for snapshots, undo
points for panics, digests to notice a handler that isn't deterministic, exports and mirrors for other builds, and a draining node that stayed to
replay for its dead siblings.

## The options

These are µs of CPU time for five changed records, in a prototype outside any node. The machine was busy, so only large ratios count.

| option | 64 KB | 48 MB | verdict |
| --- | ---: | ---: | --- |
| Save, and compare the bytes | 810 | 618,000 | The old default. |
| Check, and log the input | 360 | 191,000 | The old replay. |
| Check only now and then | | | Not built. It acknowledges what may not come back. |
| Track each change, with an undo log | 1.5 | 12 | It logged nothing after `mem::swap`, and could not undo a replaced map. |
| Compare with a clone, in standard collections | 35 | 66,000 | Kept, for small states. |
| Compare with a clone, in copy-on-write trees | 4.7 | 22 | Chosen. |

The clone, or *shadow*, does more than make the patch. It undoes a panic, it is the snapshot that another thread writes, and it lets a real-time
kind undo one turn without running the others again. [The data model](closed-data.md) makes sure that a patch loses nothing.

## Decisions in the protocol

- **The protocol never looks into a state or a patch.** The game writes, applies and folds them.
- **A hash is chained through the logged bytes.** The old delta had a checksum of its result, which costs by the state's size. The chain costs by the
  patch's. It finds a patch that is lost, repeated or from another history, but not one that was written wrongly. The simulator and the test kit
  look for those after each turn.
- **A migrated state is in no snapshot until a turn has logged it whole.** Snapshots aren't logged. So the log and the image would otherwise have
  different bases for the same patches, under the same hash. For the same reason a state from format 8 is logged whole once.
- **Loading applies the patches, and folds them only if that fails.** Folding 10,000 patches into 48 MB took 650 ms in the prototype. But an older
  build may be unable to read a state on the way, though it can read the last one.
- **A snapshot of up to 64 KB is written in its visit.** A job of its own would cost about as much as that, for each of many small actors.
- **In a rollback the drain hands over actors that the older build can't load.** Refusing their shards is what put all 200,000 actors of a trial
  on the last new node. While a newer node is active they go there one by one, and their clients only wait. After that their clients are told.
- **A recovery still prefers nodes of the dead node's build.** Nothing depends on that any more, but that build is sure to read every state.

## The first runs

One run each, on 32 quiet cores. They include a new scheduler, and none of the changes of the next section.

| workload | before | with patches |
| --- | --- | --- |
| `heavy-state` | 5.3 s; 5.9 s after the kill; 1,108 µs a message | 88 ms, with a sync of 46 ms in the run; 2.4 s; 317 µs |
| `release` | 486 ms | 53 ms |
| `giants` | not seeded | 68 and 17 ms, with a sync of 63 ms in the run |
| `drain-one` | 269 µs a message | 198 µs |
| `busy-rooms` | 69 s | 66 s |

## Why `busy-rooms` did not recover

Two of its rooms run 5,000 turns a second, each with 110 µs of handler and 328 changed records. Copying, comparing and dropping those takes 63 µs, so such a
room needs 86% of a core before the runtime does anything, and logs 55 MB a second. This is the case in which a replay without a check was cheaper.

| change | gain |
| --- | --- |
| A worker gets its allocator's cache after 256 calls, and not 256 jobs. A bulk worker has it at once. | The allocator's part of such a turn fell from about 41 to 13 µs, in profiles on a busy machine. |
| A cache of 1,024 blocks for each small size | None. Not kept. |
| A visit's entries of up to 1 MB go to the log at once, and not 256 KB with each batch. | Not timed alone. It spares up to 2 ms of idling after each visit. |
| The slice of an actor that stays behind grows from 4 to 8 ms. | Not timed alone. At 12 ms a story's image outgrew its bound between two snapshots. |

All of them together, with slices of 12 ms, took the main number from 66 to 46 s, in one run each on quiet cores. The goal of 40 ms is missed. Only the two
rooms' players waited, and they were 15 s behind before the drain began. The run wrote 21.5 GB, with commits of up to 96 ms. A turn is just over its 200 µs.

These had not been tried then. [Groups](groups.md) says what became of them.

- **One patch for several turns.** It spares little here, since each turn changes other records, and an undo still needs each turn's clone.
- **Comparing and dropping on another thread,** from each turn's frozen clone. That would take 33 of the 63 µs off the actor's core, and is the most promising.
  A turn whose state can't be written would then have to take back the turns behind it.
- **Naming a record's fields once in a patch.** Only 4 of its 11 KB are changed values. The log needs that as much as the core needs the last.

## What it costs

- A kind that changes most of a large state in each turn logs far more than its inputs were. Such a kind must be real-time.
- Each turn has its own patch, so a standard collection of 4 MB allows only about 190 turns a second. Groups used to hide that, and [do so again](groups.md).
- A hand-written `migrate` still pauses by the state's size.

## What went wrong on the way

- To keep patches as slices of the image, each buffer of an image was read by itself. That assumed that buffers end between entries. A recovery cuts
  a long tail anywhere, as a story showed at once. Buffers are now joined from the first such cut on.
- A target that could not load one state stayed halted, though the next patch had made it readable. It now tries again.
- A warm target was not enough for `giants`: on a busy machine its players still waited 5.0 s. The source took a backlog that had not shrunk by a
  quarter in 4 s, or a target 4 s behind, for actors that write too fast, and stopped them. One large image does both. Now the backlog only has to
  shrink by more than the actors add, and the time that a target spends on one large image is excused.
- A story allowed 70 to 81 letters in a pool whose rule gives exactly 82. Its count of refusals was made inside the handler, which replays ran again.
- Two stories that fill a disk had relied on half of their actors logging no state. With all of them logging 10 KB, a recovery overran a disk of
  300 KB in 81 of 100 draws. They now log as many bytes as before. A game that logged small inputs and now logs large patches needs more disk.
