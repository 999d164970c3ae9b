# Reaching an actor's data

An operator could not see, cure or delete an actor. A halted one stayed so for good, and nothing said when an ended one's data was gone.

## Looking

`show` reads the actor's image, and never the actor. Sending it a visit would have been less code, but that wakes a sleeper, needs the
game to load the state, and waits behind a turn that hangs. The price is that a replayed kind's last turns run once more, on a copy.

`list` walks the ids of the whole cluster in order, and asks each shard's owner for up to 500 actors at a time. Asking each node for all
of its own would miss or repeat the actors that move meanwhile. The catalog has no addresses, since a sleeper may cost only about 30
bytes, so the list reads the first 273 bytes of each sleeper's image. A test lists 20,000 sleepers over and over during a drain.

## Changing

A remedy stays in the actor's slot until a visit has logged it. As a chore it was lost whenever its visit was given up. Every answer
waits for the log's next batch, also "no such actor", because a deposed node must not answer for an actor.

An actor whose object is missing has no ledger in which to log its end, so a reset removes its row of the catalog. Its senders get going
with no help: a receiver takes up an unknown stream of letters at the first one that its sender has no acknowledgement for.

## Erasing

We thought that replacing segments every hour and compacting old objects was enough. Reading the code showed three places where an ended
actor's bytes stayed for ever:

| where | why | now |
| --- | --- | --- |
| Its image | The end is only one more entry. If the actor started again, it could fall asleep with its old life still in front. | An actor that has ended gets a new snapshot at the next sweep, and can't sleep before. |
| Its closed sessions | They keep what their clients haven't read, and go to sleep with a new life. | `delete` empties them. |
| The log's files | A free file is reused rather than deleted, and a quiet or drained node never overwrites it. | A file is deleted once it is free and older than a quarter of `erase_within`. |

Zeroing each file when it becomes free would erase sooner, but would write every byte of the log twice.

The test searches every file of every node and of the store for the bytes, first to see that it can find them. It found a fourth
place: a drained node has closed its log and makes no more checkpoints, so it went on telling the collector that its recovery might need the
objects that it had last used. It now lets go of them all.

## The test kit and the clock

The kit ran each turn twice and compared the results. A handler that reads the system's clock to the day passed that in 10 of 10 runs.
A `clock_gettime` of our own would be linked into every node too. So the kit, when it first runs a turn, points the test program's own link
to that function at a counter. That works only on Linux with glibc; `examples/arcade/clippy.toml` forbids the clock everywhere.

## A twin that falls behind

On a crowded machine, a panic made 1,720 turns of a millisecond run again and a crash 2,520, where the test allows 1,500. No snapshot was
asked for while a twin was at work, however long it took. And one save that was slowed by chance gave an actor a twin for good, since it never
timed a save again. Now an actor that gets too far ahead of its twin is saved itself. We found these two by reading, and did not trace the
failed runs.
