# One patch for several turns

## The problem

With [patches](patches.md), each turn compared the state's standard collections whole. Three cases fell behind for that.

- `audience` went from 105 ms to 72 s. Its stage runs 4,900 turns a second, and keeps its 8,000 members in a `BTreeMap`. One comparison takes 50 µs with
  warm caches, and several times that on a worker that has just got the actor. The first guesses were the scheduler, the new retention, and a slice that
  began before the mail was taken in. In the profile of a cut-down copy, the largest cost of the stage's workers was that map.
- The brief's hot room ran under 700 turns a second if its 4 MB were a `Vec`.
- In `one-node`, a quarter of the node compared rooms of 220 records.

## The options

| option | verdict |
| --- | --- |
| Tell users to use `Map` | It was the state of things. A game that b810d9e1 served well fell a minute behind. |
| Log each turn at once, and only put off the patch | A panic then needs the state between two turns, which nothing has. Handlers can't be run again to the same result. |
| The same, and discard the whole visit after a panic | Each panic would cost a restore, and a new attach of every session. |
| Run the handlers, save once, and only then log the turns | Chosen. An undo costs only running some handlers again, of which nobody has seen anything. |

## Decisions

- **A group begins only where it pays:** if the last save's time, times the waiting messages, is 20 µs or more. The first version grouped whenever a
  message waited. But a save that hangs or aborts among several players names none of them, and a small actor has no reason to give that up.
- **Such a save is laid to `(drop)`,** which is the only game code that it can run, and whose quarantine stops no turn. An actor with any quarantine runs no
  groups, so the second time names a handler and a player. At a busy actor that costs one more hang or restart than before.
- **The order of inputs stays as it was.** A timer or a join ends the group and runs next. A group that took only messages would let one timer run per group.
- **Limits stay exact where a turn would fail.** A group ends well before its letters, timers and effects could fill what is left for them. Limits on
  deliveries see a group's 64 KB late.
- **After an undo the groups shrink, and then double.** After a panic the turns before it run as one group. An unwritable state names no turn, so its group is halved.
  Running all of them one by one, as b810d9e1 did, takes 2.5 s for 500 turns of 5 ms. A player's turns that run twice count twice against its rate.
- **A group lasts twice as long as its save, and at least 100 µs.** At first it lasted the whole slice. In `busy-rooms` 40 turns then
  copy 1.7 MB, which is more than a core's cache, and share only a tenth of their patches' bytes. That change was made from a profile, and not timed alone.
  Going from 250 to 100 µs, and reserving a visit's entries by its last patch, took such a turn's cost beside its handler from 96 and 89 µs to 73 and 84, in turn on a busy machine.

The simulator writes a patch after each turn within a group too, and checks its fold and a follower of it, though the runtime logs none of that.

## What `busy-rooms` costs

In a loop of its own, a turn's 328 records take 9 µs to copy, 8 to compare and write, and 3 to drop. In a node they took 63 to 110 µs. A cache miss costs
0.26 µs on this machine, and the room came to another worker for each visit. So the rest is probably waiting for memory, and these were not built:

- **Comparing on another thread** would move 11 µs of work, and would take each copied record through two cores' caches.
- **Naming a record's fields once** would bring a record from 33 bytes to 19, or to 24 in a form that nests and is simple to read. The values alone are 14. It
  would add a stored form for good, and work on the actor's own core.

[Rows do name their fields once now](turn-costs.md).

## The path of a visit

These are from a profile of `drain-one` on two nodes, in which visits took 31 of 109 µs a message, mostly in cache misses. None was timed alone in a cluster.

| change | its part before |
| --- | --- |
| A thread's CPU clock is read once in 200 µs, and not twice a visit. | 2.4 µs |
| An actor notes once whether its kind is real-time or watches presence. | 0.7 µs |
| A session keeps the hash of its subject. | 0.5 µs |
| A visit's entries begin with room for a turn. | 0.5 µs |
| Bytes are compared once, by blocks of 256. | 0.7 µs, and 6% of the worker in `one-room` |
| The search for a reserved key is built once. | 2% of the worker in `one-room` |
| A visit shares one counted reference with the node's limits on players, and not six. | Not seen alone |
| Sorted maps are compared in a tighter loop. | 32 to 22 µs for 8,000 members, in a loop of its own |
| A broadcast becomes JSON once. Its binary body always was shared. | Not measured, since the lab's clients are binary |

Comparing short strings without a call saved 1 of 7 µs on a cold room, but only for names of 8 to 16 bytes. It was not kept.
