# The frames of a large drain, and why fewer of them calmed no player

## The problem

`fleet-200` takes 21 cores before its drain and 24 in it, though the moves should cost only 37 CPU seconds. We guessed that one hidden cost makes the difference, and counted every frame between nodes by its kind.
**That guess was wrong.** We removed over a quarter of the drain's frames, and players waited as long as before. The goals of 0.3 s and 15 s are still missed.

A profile shows little here. On full cores all work only shifts, and a slice hides the cost of a frame, since its few links share their packets. [The counters](attempts/frames-by-kind.patch) showed much more.

## What a drain sends

These are short runs of `fleet-200` on 32 quiet cores: 100,000 sleeping players, a warm-up of 8 s, only the drain, and no last checks. No connection broke. Each column is one run.
The last two also have the commit interval that doubles while a loop waits for a core.

| | before | five changes | those without the larger batches | five changes, doubled interval | the same again |
| --- | --- | --- | --- | --- | --- |
| **Main number, s** | 2.7 | 3.3 | 3.1 | 1.7 | 0.86 |
| Bystanders' p99, s | 1.3 | 1.5 | 1.3 | 0.51 | 0.40 |
| **Slowest drain, s** | 23.2 | 23.9 | 25.0 | 19.4 | 17.9 |
| Half of the actors gone; of the connections, s | 12; 18 | 11; 19 | 10; 18 | 10; 14 | 9; 13 |
| A quiet message: median; p99, ms | 94; 192 | 94; 259 | 89; 199 | 156; 294 | 155; 295 |
| The nodes' cores: before; in the drain | 20; 24 | 20; 24 | 20; 24 | 16; 22 | 16; 22 |
| Thousands of further frames: attaches and their answers | 643 | 537 | 503 | 483 | 461 |
| Announcements and their answers | 280 | under 10 | under 10 | under 10 | under 10 |
| Lookups and redirects | 84 | 23 | 23 | 12 | 11 |
| Letters sent again, and their confirmations | 158 | 168 | 148 | 135 | 139 |
| Doors; relays; digests | 100; 88; 76 | 93; 95; 82 | 100; 97; 81 | 77; 82; 83 | 74; 74; 68 |
| Offers that were declined, of all | 1,391 of 1,634 | 704 of 948 | 669 of 926 | 940 of 1,193 | 941 of 1,183 |
| Batches for a door; their median hold, ms | 19; 92 | 9; 133 | 21; 79 | 9; 93 | 9; 78 |

## The changes

Each has its own count above. None has a gain of its own in the main number.

| change | why the old way cost so much | its own gain |
| --- | --- | --- |
| A drained node's end asks no caller. | In a late fleet most nodes are callers of most others, so each end cost three frames for each pair. An actor that still misses a client asks all members anyway. | 280,000 frames, at the drain's end |
| A handoff's digest has 4 s for its answer, as a refresh's has. An announcement hurries only the channels to its sender. | Idle channels attached within half a second, which is about a late fleet's round trip. | 50,000 to 70,000 attaches, and as many answers |
| Lookups only without the directory | A late node asked a watcher 40 times a second, though its watchers hear anyway which shards it waits for. | 60,000 frames |
| A batch of sockets has what the top pace brings in a hold. | Only the attaches of one batch share their packets to an owner. | Half as many batches, and no time. We didn't count the packets, nor run the doubled interval without it. |
| Drains deal the targets among them. | No view shows a shard on its way. | With 40 light nodes, 0 declines of 30 offers in place of 18 of 48. In the fleet, half as many. |

## What failed

- **Other slices for the scheduler.** The longest stalls are the clients' thread's: 300 to 660 ms without a core. The lab weighs it by its need, which is a quarter of its loop's. We changed the slices of 28 crowded nodes
  every 5 s from outside, five times for each variant. The median wait was 132 ms as it is, 172 with 0.4 ms for that thread, and 224 with 0.1 ms. In a second run it was 141 as it is, and 144 with 10 ms for both threads. `SCHED_BATCH` had 131, which is within the noise.
- **Batches were not why the connections are last.** With half as many they left no sooner.
- **80 light nodes on five busy cores** were too many, before any change: the generator lagged by 4 s, and 14 clients reconnected.

## What is left

The drain's work is spread widely, and the fleet has only about three cores to spare for it. So the quiet cost decides the waits, as the doubled interval shows.

- **Attaches after a socket's move** are 380,000 of the frames, and each has a visit. One frame for each owner and batch, taken in place, would save most of that. It needs a new message.
- **Declined offers.** A drain cuts its shards for the emptiest node of all, so we take it that its last part fits none of its own targets and is offered all round.
  [A patch](attempts/cut-for-own-targets.patch) cuts for those instead. It has never been run, and the simulator's quick fleet declines too little to show a gain.
- **Each node redials one that was switched off,** with a new TLS key each time, until its view shows the death. From 40 nodes we estimate 4 CPU seconds in the fleet.
- **The roll call** after drained nodes' ends reads all sessions once a second, and each end makes the sweep look at all actors again.
