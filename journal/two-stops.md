# Two stops in a handoff

*Exports went with replay: see [patches](patches.md).*

*Partly superseded by [one remedy for slow actors](slow-actors.md). The two stops remain. Exports are now used only where a replay isn't possible, and no worker
reads an image in advance. A shard for each slow actor, which the table calls not built, was built later and has been deleted again.*

**The problem.** A shard mixes all kinds of actors, and it stopped as one. Whatever the target still had to do for the slowest of them, all the others
waited for. The nodes' own records of stalls showed it: "a shard was fenced" for up to 1,001 ms in `stampede`, while the target replayed the turns of
overloaded rooms, and for 71 to 76 ms in `release`, while one room of 4 MB was saved and loaded. In `stampede`, two or three moves of each drain were also
given up after 4 s, because the target never caught up.

**The options.**

| option | verdict |
| --- | --- |
| Move each slow actor in a shard of its own | Not built. It takes a record in the directory for each, and an actor can become slow after the split. |
| Log a replayed actor's changes of state during a move, as for a saved kind | Rejected before it was built. A replayed actor's snapshot is not in the log, so a recovery would apply the change to an older state. Logging whole states instead would write the shard a second time. |
| Stop the slow actors first, and the rest when the target has caught up with those | **Chosen.** |
| Send the target *exports*, changes of state that only it gets, after each visit | **Chosen**, between versions, and for any actor whose turn costs more than four saves. The source keeps a mirror of what the target has. An actor that is slow to save is exported once, at the first stop. |

**Figures**, three runs of each in turn on 32 virtual cores. Both changes were made together.

| | one stop (111c3f2) | two stops, with exports |
| --- | --- | --- |
| `stampede`: drain, s | 10.6, 10.2, 10.3 | 3.6, 3.6, 5.1 |
| moves given up | 3, 2, 2 | 0, 0, 1 |
| longest fence, ms | 1,001, 60, 37 | 31, 19, 62 |
| main number, ms | 968, 98, 136 | 189, 184, 194 |
| `release`: longest fence, ms | 74, 71, 76 | 12, 14, 17 |
| main number, ms | 86, 80, 81 | 78, 100, 111 |

The shard's pause shrank, but the main number did not, for two different reasons.

**In `release` the main number is the large room's own pause.** Its hundred players are over 1% of those who are measured. Another version may not replay
its turns, so it must be saved and loaded while it stands still, and the first stop adds a round trip to that. The source also read the room's whole log
inside the pause, to build the mirror; a worker now does that in advance. In the two runs after that change, on a busy host, the room waited 68 and 93 ms for its
target. We see no way to 75 ms that doesn't need the game to save or load in parts.

**In `stampede` it was not the handoff at all.** Our first guess was that innocent actors were stopped early, because one preempted turn made them look slow. Asking
for two slow visits changed nothing: 188 ms. Then we printed the slowest messages. Single rooms had waited up to 537 ms, some of them on other nodes and one before
the drain, while no pause was over 41 ms. Our explanation is that the scheduler charged each visit its wall time, and with a hundred backlogs in a lane a virtual millisecond lasts about
25 real ones. So a quiet room whose thread had waited 20 ms for a core would go to the back for half a second. An actor can now save up 32 ms that it did not use. A unit test
shows the order, but **the gain is not measured**: [the runs after it](earlier-benchmarks.md#on-a-slower-machine) were on a slower machine. There the main number was 257 to 579 ms, and slow actors
waited up to 377 ms at the first stop, so our first guess may hold on such a machine.

**What we broke on the way.**

- An export waited for the log's lease as a turn does, so a drain without the object store hung behind a full log. Four of 3,000 seeds found it.
- A move gives up a turn that takes over a second. The first stop then let the actor begin it again, for ever, and did the same to a long export. The test that drains
  250 MB found it. Each of these has a story in the simulator and a mutant.
- The first version waited again whenever any visit ran long. On a starved node there is always one, so the chunk to wait for is now chosen once.
