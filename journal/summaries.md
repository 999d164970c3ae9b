# A move that sends no history

## The problem

In `outrun-move` a room of 20 MB logs 100 MB a second. Its two moves took 8.6 and 11.2 s, and the main number was 15 s. Every turn queued behind the image, and the target logged those no faster than they came.
The source watched that backlog for 4 s at a time before it stopped the room, and the players then waited for all of it. A moving actor got no snapshot, so its image grew to 1 GB.

## The options

| option | figures | verdict |
| --- | --- | --- |
| Larger batches at the target | 4.9 s were left. | Too little, and no bound. |
| Stop the actor, and send a new snapshot | Not built. It needs no new entry, and would do as well in this workload, whose turns write everywhere. But a large world with a small busy part would pause for all of its size. | Only where no patch can be made, as after an actor has ended. |
| Keep each turn's record, and drop only its patch | Not built. Answers and pushes can be as large as patches, and the loop would have to read every entry. | |
| **Rounds, with a summary in place of entries that outweigh their actor** | Below. | Chosen. |

`log/rounds.rs` describes the rounds. A *summary* is one new entry, with the runtime state and a patch between two frozen states. A bulk worker writes it while the actor goes on.

## What the first version got wrong

The first version dropped an actor's entries at 4 MB, sent the kept ones as one payload, and stopped the actor if a round *sent* nearly as much as the last. These are three runs each on 32 quiet cores, with fresh seeds. `busy-rooms` was cut to 28 s.

| workload | moves of the hot room, s | its fences, ms | main number, ms |
| --- | --- | --- | --- |
| `outrun-move` | 0.85 to 1.44 | 204 to 291 | 308, 272, 301 |
| `busy-rooms` | 0.5 to 0.6 | 58 to 82 | 190, 111, 88 |

The fences of `busy-rooms` had been [8 ms](interims.md#interims). That room logs 30 MB a second, which a target can follow. But the target receives, logs and applies entries at the same time, and a single payload only step by step.
So we believe that the rounds were as slow as the room, and looked as if they could never end. Three things changed for that:

- Entries are kept until they weigh four times what a summary may, which is up to 16 MB.
- Kept entries go out as many payloads.
- Rounds are compared by what the actors *wrote* during each. A small summary, followed by entries, had looked like growth.

The target also gives the large entries of a move 512 KB of a batch, and not 256. The simulator has a story for the first.

With all four, two shortened runs of each workload on 32 quiet cores gave these figures.

| workload | moves of the hot room, s | its fences, ms | main number, ms |
| --- | --- | --- | --- |
| `outrun-move` | 2.0 and 1.2; 1.1 and 0.9 | 127 to 142 | 183; 149 |
| `busy-rooms` | | no fence of any shard over 18, and one wait of 24 for the target | 78; 95 |

The 95 followed a commit of 63 ms on two nodes at once, after the drains. In the second runs, the loop left its dearer quick turns to the workers while any worker had a job, since we suspected that those turns kept
a busy room waiting for the loop. The quiet p99 of `busy-rooms` fell from 33 to 24 ms, a message cost 2% more, and the worst delays stayed. One pair shows no gain, so that was not kept.

## Other decisions

- **A round ends when the target has followed it,** and not when it has been sent. The target logs a large payload only after its last piece, so the next round would be blamed for that time.
- **Small turns count too.** They go out at once, and used to pile up without a bound at a target that was slow to load. In a story, the target logged 10.2 MB for a state of 70 KB, and now logs 0.6.
- **A moving actor gets snapshots.** We had thought that the target would no longer agree with its source. But a snapshot leaves the hash of the patches as it is, and a node forgets no object while any of its shards is in a move.
  In a story, the image had 10.5 MB after 4 s, and now has about 3.
- **A stalled copy still fences the whole shard.** Stopping only the heavy writers would spare their neighbours, but the limit of 5 s on a pause counts from the fence.
- **The rule for a drain's target that lags by seconds stays.** A starved target can fall far behind with few bytes.

The timing of the backlog is gone, with its peak and its rules for bursts.

With the usual draws, 1,000 seeds of the simulator made only 23 summaries. A quarter of the seeds now begin rounds at once, and 1,000 make about 250.

## What a tester found

Somebody who had not written it tried it in 1,900 random stories of the simulator, which made about 2,450 summaries. Each had timers, letters, effects or endings during the move, and then a crash, a pause,
a cut, a second move, a drain, a backup or an outage. Nine runs of the lab made about 80 summaries on real processes, with kills at four phases, a restart of all nodes, a release and a real-time room.
None lost a turn or gave a wrong answer. The one find was that a summary could outweigh its actor: a list of 4 MB that had grown at two places gave a patch of 32 MB, where the two turns had logged 22 bytes.
The image is now sent again in that case. A reset, an import and a stale store were not aimed at an actor in rounds.

## What `busy-rooms` still waits for

Its two busiest rooms were up to 30 to 60 ms behind for seconds on end outside any drain, with a quiet p99 of 27 to 42 ms. They have about 3% of a core to spare, so no move can bring the main number to 40 ms. Only a
[cheaper turn](large-states.md#what-busy-rooms-waits-for) can. Commits of over 10 ms came a few times in each drain.

Placement adds a guessed 100 µs to each turn. That was left alone: a message costs about 460 µs in this workload, and the worst waits were all at those two rooms, which have a worker each wherever they are.

## What is left

A state that is rewritten everywhere pauses for most of its size. The target takes in such a summary whole before it logs any of it. Logging the pieces as they come would overlap the two, but a checkpoint's cut makes a payload begin again.
