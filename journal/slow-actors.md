# One remedy for slow actors

**The problem.** Five mechanisms spared a move from a slow actor. Each had gone in for one bad run, two of them together, and none had been measured alone.
Most could be switched off with every test of the core and the simulator passing.

| mechanism | what it was for |
| --- | --- |
| two stops | The slow actors of a shard stop first, so the others don't wait while the target catches up with them. |
| exports by choice | An actor whose turn cost more than four saves sent its state in place of its turns, even to its own version. |
| a head start | A worker read a large actor's image in advance, so that its one export was quicker. |
| a shard of its own, if slow to save | Between versions, such an actor was split off before it moved. |
| a shard of its own, if hot | An actor that takes a quarter of a core is split off in a drain. |

**Each switched off in turn**, with [this patch](attempts/slow-actor-switches.patch), on 32 virtual cores. These are main numbers in ms. The first run of each row had a busy host.

| switched off | `stampede` | `release` |
| --- | --- | --- |
| nothing | 138, 108, 90 | 96, 77, 105 |
| two stops | 471, 105, 82 | 96, 100, 100 |
| exports by choice | 135, 70, 102 | can't apply |
| the head start | can't apply | 134, 103, 97 |
| a shard, if slow to save | can't apply | 74, 111, 130 |
| a shard, if hot | 177, 131, 122 | not run |

The last row looks like a loss in three runs of three. But its runs wrote to the directory as often as the others, so that mechanism split nothing off in any of them.
The row therefore shows the noise, about 30 ms, and no other difference is larger but the 471. `hard-to-move` showed none either, on six VMs of 8 cores:
its replayed room of 32 MB waited 9 to 66 ms, and its saved one 74 to 257, whatever was off.

**The main number hides a slow actor's neighbours**, who are under 1% of the players. So we made the cases harder, and timed them apart, once on each of those VMs.
Four rooms of 8 MB, twice the size of `release`'s, went through an upgrade among 2,000 other players:

| switched off | the large rooms' players, ms | the others, ms |
| --- | --- | --- |
| nothing | 538, 162, 206, 280, 256, 60 | 120, 28, 40, 101, 62, 8 |
| the head start | 161, 126, 317, 503, 281, 118 | 76, 36, 74, 124, 134, 23 |
| a shard, if slow to save | 280, 141, 188, 292, 203, 128 | 92, 27, 45, 96, 50, 15 |
| that, and two stops | 288, 142, 361, 239, 338, 123 | **242, 114, 318, 171, 153, 42** |

A replayed room that takes 88% of a core moved in 0.02 to 0.06 s with exports by choice, and in 0.08 to 0.75 s without. Its players waited 4,926, 68, 125, 1,112, 2,256 and 49 ms with
them, and 12,023, 87, 91, 827, 1,582 and 50 without. The long waits are on VMs that couldn't keep up with the room at all.

**What was chosen.** The two stops are the one remedy. They protect the neighbours on every VM, and they need no record in the directory and no guess at which actor will be slow.
The head start, exports by choice and the shard for a slow save are deleted.

Two things stay that aren't remedies. Exports are the only way to move a replayed actor to another version, or to a target whose replay has failed. And a hot actor
is split off so that two of them can go to different nodes, which is placement.

**A wrong guess.** The simulator's new story of a slow neighbour at first passed without the two stops, because its actor had been measured as hot and moved alone. Then it failed with them:
the neighbour's own turns took 3 ms now and then, so it was stopped early too, and waited 906 ms. That is a real limit. An actor counts as slow after two turns of over 2 ms,
and then waits as long as the slowest one in its shard.
