# Other games

Decant was tuned on a few workloads, so it might work only for games like those. We wrote ten others, which differ in the cost of a turn,
the size and shape of states, the size of rooms, and how quickly rooms and players come and go. Each has five to eight drains, with faults among them.
Each was run once, and none was changed afterwards. A pass is the lab's verdict, with every drain under 25 s.

```sh
target/release/decant-lab run workloads/other-games/chess.toml --report out.json
```

## First tries

They are in the order in which they ran. The last two were written and run after the fixes below, and the others ran on the code before them.

| workload | verdict | errors | reconnects | false deaths | drains | slowest drain | main number | the same before any event | load average at start and end |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [chess](../workloads/other-games/chess.toml) | **failed** | 0 | 1,454 | 0 | 4 | 90.0 s | 154.3 s | 8.2 s | 76, 63 |
| [sandbox](../workloads/other-games/sandbox.toml) | passed | 0 | 0 | 0 | 5 | 8.0 s | 3.4 s | 0.6 s | 63, 66 |
| [quiz](../workloads/other-games/quiz.toml) | passed | 0 | 0 | 0 | 6 | 4.1 s | 3.0 s | 0.7 s | 66, 38 |
| [fighters](../workloads/other-games/fighters.toml) | passed | 0 | 0 | 0 | 7 | 1.3 s | 2.5 s | 0.3 s | 38, 55 |
| [empires](../workloads/other-games/empires.toml) | **failed** | 0 | 5 | 0 | 5 | 5.2 s | 15.7 s | 0.5 s | 55, 63 |
| [drawing](../workloads/other-games/drawing.toml) | passed | 0 | 0 | 0 | 6 | 6.9 s | 5.6 s | 3.8 s | 63, 76 |
| [market](../workloads/other-games/market.toml) | passed | 0 | 0 | 0 | 5 | 18.4 s | 13.0 s | 1.2 s | 76, 54 |
| [royale](../workloads/other-games/royale.toml) | passed | 0 | 0 | 0 | 7 | 6.2 s | 6.2 s | 4.5 s | 54, 49 |
| [editor](../workloads/other-games/editor.toml) | passed | 0 | 0 | 0 | 6 | 1.6 s | 2.8 s | 0.1 s | 54, 49 |
| [cards](../workloads/other-games/cards.toml) | passed | 0 | 0 | 0 | 8 | 7.1 s | 3.2 s | 0.4 s | 49, 61 |

Eight of ten passed: three in a row, and later five in a row. No run lost, repeated or reordered a message, or ended with a wrong state.

**The delays are no benchmark.** The machine has 32 cores, and compilers and other clusters ran on it meanwhile. The main number also includes the faults that fall
into a drain's window. The nodes' folders were in memory, so a sync cost nothing.

## Chess: a move that never got to its fence

The cluster was overloaded from the start: the median delay was 7 s before any event. The five reconnects that the report lists came before the first event too,
when nodes closed connections that they had not yet welcomed. We didn't trace the rest. But overload alone doesn't explain the drain. It had moved all but one shard after 20 s.
That shard's move stayed at `sending` for 145 s, and ended when the clients logged out. Its target had 84,000 messages waiting, and another node had none.

The source waited until the target had followed the last image that it had sent. But each actor that is made or woken during a move adds an image, and so does
each large turn. If those come more often than the target's lag, that moment never comes. The deadline that calls a slow move off started only at that
moment, so it didn't help. The logs don't show a target's lag, so we found this by reading the code, and then reproduced the stall in the simulator with large turns.
Now the source waits only for the first pass through the images. After that the target's lag decides, and the deadline runs.

The first test that we wrote for it still failed after that fix, and so showed a second way to stall. If an actor writes faster than the link carries, the source never
runs out of things to send. Now it fences when its backlog hasn't shrunk for 4 s. The players then wait for the backlog, which would only have grown.
Both tests are in `testing/sim/src/scenes/handoff.rs`, and each fails without its fix.

With both fixes the same workload passed, with a slowest drain of 3.4 s and no reconnects. That proves little, because the machine was less busy
(a load average of 44 and 54), and the cluster was not overloaded.

## Empires: five silent connections, cause unknown

Every node was killed at 36.0 s, and all were running again at 38.2 s. At 39.62 s, within 8 ms, five clients were welcomed, at three doors of two nodes.
They heard nothing more, not even the answer to a ping, and gave up at 44.40 s. The other 3,000 clients had no such break.

None of the three doors moved in that time, and neither node restarted or logged a warning. Both were recovering actors. At least one of them was also moving other doors away.
The load generators were late by 1.2 s at the 99th percentile. So a starved generator, lost packets and a door that didn't read are all possible, and the logs can't tell them apart.
This is open, and the workload has not been run again. A capture of the packets of such a connection would settle it.

In the same run, the worst delay around the restart was 15.9 s.
