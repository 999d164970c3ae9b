# Backups, and going on when a log is lost

Until now a cluster had no way back from a lost object store, or from two lost disks of one log. Both need the same thing: actors that
go on from an earlier state, while the world around them remembers a later one.

## The cut

Copying the store gives each node's last checkpoint, and those are seconds apart. A coin that went from one node to another in between
is then in both places, or in neither. A letter stays in its sender's ledger until it is acknowledged, so a cut is right if it has no
letter, and no acknowledgement, from a turn that it lacks.

| option | why not, or why |
| --- | --- |
| Stop every node, and then checkpoint | Every player waits for the slowest node. |
| A marker on each link (Chandy and Lamport) | Mail may fall behind other traffic, and a link that resets loses its marker. |
| A tag on letters, and a checkpoint as each node's cut | A node may be in the middle of an upload when a tagged letter comes, and would have to hold the letter until that ends. |
| **A tag on every message, and the last committed batch as the cut** | Chosen. |

Only the last was built. A node lets nothing out before it is committed, so "all that is committed now" is a cut that can be taken at any
instant, by noting one number. The node then reads its own log up to there with the code of a recovery. The tag is one byte on each
message between nodes. It is on all of them, so that a move can't carry a later turn into an earlier cut either.

**Shards in a move.** The first idea was to take each shard from the log with the highest `Hold`. That is wrong twice. A source whose move
was undone goes on at a higher generation without logging it, so a target's stale `Hold` would win. And an old source that hasn't yet let
go would stand in for a shard that has moved twice. So each node reports the generations that it has in memory, and also the last at
which it let each range go. If the highest report for a range is a letting go, or the nodes disagree about the members, the attempt fails
and the command begins again. Drains are not held up.

**What is written.** Each node packs its actors anew, straight into the backup, in batches of 4,096 actors or 16 MiB. Copying the store's
objects as they are would be cheaper, but they hold garbage, and turns that only one version of the game can replay.

**The restore.** The nodes copy the objects into the new store, and the founder logs a pointer for each actor. Its generation is the time in
microseconds. The backup's highest generation plus one would not do, since the old cluster ran on after the cut.

With 201,720 actors on four nodes, nearly all asleep, three backups of 42 MiB to a folder took 1.2, 1.5 and 1.2 s. A probe's longest round
trip was 79, 78 and 65 ms during them, and 34, 21 and 31 ms in the second before each; its median about doubled. A new cluster had settled
4.0 s after its start. This was a debug build on a machine with more runnable threads than cores, so it shows only that nobody waits for
the backup's end. Gigabytes of state were not tried.

## Going on from an earlier state

An image that is handed on after a restore or a salvage ends with one entry, `Interrupted`. The actor's next visit then does three things.

- **Sessions** lose their bindings, and each gets a leave. Without this a client sends message 11 to an actor that waits for message 9, for
  ever. Sleepers have no sessions, so they needn't wake.
- **Streams of letters** jump to a number that none has had, the time in microseconds. A receiver that had run letters 2 to 51 would take
  the new 2, 3 and 4 for repeats. Opening a new stream would let new letters overtake old ones, so the jump comes after the last old letter
  is acknowledged. Receivers already skip forward to a letter's `acked`.
- **Repeating timers** skip the firings that they missed. A room that ticks at 20 Hz would otherwise owe 1.7 million after a day.

For a salvage from the store alone, each index now begins with a copy of its `Checkpoint` record, which names the earlier indexes and the
shards. An index counted only if the store had every object that it names, since it may have been uploaded before them. [That was too strict.](bugs/one-lost-object-cost-a-salvage-its-checkpoint.md)

## What the tests catch

Each rule was switched off in turn, and tests of real clusters were run.

| without | result |
| --- | --- |
| the interruption | Players hang, after a restore and after a salvage. |
| the twin's snapshot | Players hang, since the restored cluster runs a newer game. |
| keeping the log and its objects from the cut on | The collector deletes an index, and the backup fails. |
| the tag | The test that orders a cut on one node only fails. **The tests that count coins pass**, probably because on one machine the orders reach all nodes before a letter can be committed at both ends. |
| the jump | **At first nothing failed**, because the trades still under way used up the repeated numbers before the test looked. A test with one pair of traders and a frozen store now fails. |

One test expected a salvage to find nothing of an actor that had just moved, and once it found an older state instead. The actor had moved to
the founder, whose only index was from when it had every shard. That state was true at the time that the command printed, so the test was wrong.
It now moves the actor to a node that never had a shard.

## Left open

- A shard that came to a node after its last checkpoint is lost if all three copies of the log are. Its last owner's indexes may still be in
  the store, and a salvage doesn't look there.
- A shard whose arrival ends just after a checkpoint is missing from the index until something changes on its node. A salvage from the store
  alone then asks for `--start-empty`, though it uses whatever the index has.
- The founder of a restored cluster holds every actor's pointer until balancing has spread them, about 30 bytes each.
- Neither the simulator nor the model salvages a log.
