# Saved or replayed

*Superseded by [patches](patches.md).*

## The problem

At first every actor was recovered by running its logged turns again. That is cheap, and it changed acknowledged state in silence:

- **A release changed the past.** Version 2 of a game raised a price from 10 to 30. The last node of version 1 crashed, version 2 replayed its
  turns, and 103 players who had 970 coins had 910. `decant status` said "problems none", because only outputs were compared.
- **Ordinary Rust did too.** A game used `rand`, `HashMap` and `SystemTime`. Its drains passed. After a kill, 49 of 200 players had another
  balance, and 30 were halted for good. The test kit missed the clock in 10 runs of 11.

Both show only after a crash, and so never in staging. A rule that a new user breaks without noticing is the wrong default.

## The decision

**By default the state is saved after each turn, and the log gets the bytes that changed.** Recovery and moves then run no handler, any Rust is
safe, and versions meet only in `migrate`. A kind can choose replay with `const REPLAY: bool = true`, and a turn is then only replayed by the
version of the game that ran it. An actor whose saves are dear is named in a warning. It never switches by itself, which would bring the trap back.

**Outputs are logged for both kinds.** A replayed turn could log only its input. But the runtime's own part of an actor, which is its sessions,
letters, timers and effects, would then need the game to be rebuilt. With the outputs in the log it never does. So one piece of code restores
both kinds, an actor that waits for an old version still has its true sessions and letters, and a replay that gives other outputs is caught by comparing.

**Turns share a save when saves are dear.** After a turn, the messages that already wait go on running for as long as the last save took, and
then all are saved at once (`core/src/actor/run.rs`). Nothing waits for more to come, and no output leaves before the commit anyway. If
the save or a turn of the group fails, its turns run again one by one, so that only the one at fault fails. Nobody has seen the first attempt.

## What it costs

`cargo bench -p decant-harness --bench saved_or_replayed` starts three nodes and sends 1,500 asks a second for 8 s, either to 50 actors at 30 Hz or
to one actor in bursts of 50. Each turn changes 8 bytes. A blob is one string of bytes, and the structs are units of six fields and about 64 bytes.

CPU time is that of all three nodes, with TLS, the log's replicas and the checkpoints, which is most of it at this low rate. The machine was
shared and overloaded, with a load of 50 to 90 on 32 cores, so both runs are shown, and differences under about 50 µs mean nothing.

| actors | state | saved: CPU µs a turn | replayed: CPU µs a turn | saved: log bytes a turn | replayed: log bytes a turn |
| --- | --- | --- | --- | --- | --- |
| 50 | 1 KB, blob | 110 and 97 | 130 and 83 | 85 | 84 |
| 50 | 16 KB, blob | 159 and 116 | 142 and 85 | 85 | 84 |
| 50 | 256 KB, blob | 434 and 325 | 114 and 104 | 88 | 84 |
| 50 | 1 KB, structs | 161 and 115 | 122 and 110 | 88 | 84 |
| 50 | 16 KB, structs | 190 and 178 | 136 and 108 | 88 | 84 |
| 50 | 256 KB, structs | 700 and 693 | 149 and 120 | 91 | 84 |
| 1 | 1 KB, blob | 115 and 108 | 122 and 81 | 65 | 64 |
| 1 | 16 KB, blob | 93 and 96 | 102 and 90 | 62 | 64 |
| 1 | 256 KB, blob | 104 and 114 | 84 and 109 | 61 | 64 |
| 1 | 1 KB, structs | 76 and 80 | 97 and 95 | 63 | 64 |
| 1 | 16 KB, structs | 71 and 98 | 86 and 89 | 61 | 64 |
| 1 | 256 KB, structs | 103 and 139 | 87 and 103 | 63 | 64 |

- At 1 KB, and for a blob of 16 KB, the two can't be told apart. For 16 KB of structs a save adds 54 to 70 µs.
- At 256 KB it adds 220 to 320 µs for a blob and about 560 for structs. At 30 turns a second that is 1.7% of a core for each actor.
- The log doesn't grow with the state, because it gets only what changed. A turn that changes all of a state logs all of it; that was not measured.
- An actor whose messages come in bursts pays almost nothing even at 256 KB, since they share their saves.

So replay is worth its rule only for a state of some tens of kilobytes that takes many turns a second, or one that changes throughout in each turn.

## The test kit

A saved kind runs each turn once, and is then saved and loaded as if it had moved. Saving it again must give the same bytes, in any order,
since a `HashMap` keeps none. A field that isn't saved is lost at once, which the test sees if it looks. Running such a turn twice would catch
that without an assertion, but can't tell it from a handler that is allowed to be random.

A replayed kind runs each turn twice, and the results are compared. That misses a clock whenever both runs see the same millisecond, and
always if the handler keeps only seconds or days. Waiting between the runs mends only the first. A shifted clock would miss a comparison
with a far deadline. So the kit notices the reading itself: it points the test program's link to `clock_gettime` at a function that takes note
(`crates/testing/src/clock.rs`). A symbol of our own would have done that in every real node too. This needs Linux and a program that is linked
dynamically; elsewhere the kit waits a millisecond. The example's `clippy.toml` also covers handlers that no test reaches.

These times are from before [each save was read back](bugs/values-that-do-not-come-back.md). A save now also costs a load.
And `REPLAY` now [takes effect only for a large state](bugs/small-states-were-replayed.md), and [that state is checked](bugs/a-replay-was-not-checked.md) before each acknowledgement.
