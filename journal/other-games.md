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

The run was overloaded from the start: the median delay was 7 s before any event. The five reconnects that the report lists came before the first event too,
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

The overload was mostly the lab's own. Its one load generator was starved, and sent 8.0 s late at the 99th percentile. A node closes a connection that says no hello within 5 s, which
fits the five listed reconnects. The others can't be traced any more, but a generator that far behind also had the fault that is described next. With that mended, a third run passed at a
load average of 85, with a generator 1.2 s late, no reconnects, and a slowest drain of 3.3 s.

## Empires: the lab's clients left an answer unread

Every node was killed at 36.0 s, and all were running again at 38.2 s. At 39.62 s, within 8 ms, five clients were welcomed, at three doors of two nodes.
They heard nothing more, not even the answer to a ping, and gave up at 44.40 s. None of the doors moved in that time. We suspected a door that didn't read, and lost packets.

All five belonged to the same generator. So we ran a smaller copy of the workload with four restarts, and had each client that gave up print the kernel's view of its socket. Two did,
and both had unread bytes. One had sent its ping 1,540 ms earlier, and **the answer had come 12 ms after the ping**. The generator was seconds behind with 1,500 new TLS connections.
It took its sockets in the order in which they became ready, and ran its timers between them. The client library's session requires its driver to hand in what has arrived before it reports
a timeout, and the lab's driver didn't. Now it does. The same four restarts then passed, with a generator that was as late as before (3.2 s at the 99th percentile, against 2.8 s).

## Empires again: a drain behind its targets' backlogs

Two further runs, on a machine with a load average of 68 to 177, failed differently. The nodes got too few cores for the game, and a drain took over 90 s.
Moves to a node that had just started mostly took under 3 s. Moves to the overloaded nodes were called off after up to 26 s, again and again.

A target rebuilds each arriving actor on its workers, which are shared fairly. Among thousands of actors that all have a backlog, a fair share comes once in several seconds, and a move needs it several times.
Now arriving actors get every second visit to a worker.

| | before | after |
| --- | --- | --- |
| In the simulator, a move to a node where 80 actors have a backlog (`scenes/handoff.rs`) | 1.62 s | 0.07 s |
| A drain among four real nodes with `cores = 1`, whose 4,000 rooms have timers that need 5 cores | 58.8 s | 4.8 s |

The two real runs were made at the same time, on a busy machine. `empires` then passed with a slowest drain of 1.9 s, but its nodes were not starved in that run.

**Still open.** The first of the two starved runs also had 126 reconnects. Nearly all were at doors that were moving while batches of sockets were held for 0.5 to 1.6 s, and their pings
were not even acknowledged by TCP. Each step of a batch waits for an event loop, and a client gives up after 2.2 s of silence. So a node that is starved that badly can lose clients while a door moves.

*Superseded: a client no longer [gives up on silence](silence.md), so a starved node keeps its clients.*

## Three more games

They were written after the fixes above, and ran on a machine with a load average of 79 to 132.

| workload | first try | drains | slowest drain | second try |
| --- | --- | --- | --- | --- |
| [words](../workloads/other-games/words.toml) | **no verdict**: we stopped it after 118 s, while the lab checked the states | 6 | 5.7 s | passed; slowest drain 2.0 s |
| [racing](../workloads/other-games/racing.toml) | **no verdict**: we stopped it after 118 s, while clients still waited for answers | 5 | 4.2 s | passed; slowest drain 2.6 s |
| [raids](../workloads/other-games/raids.toml) | passed | 6 | 4.1 s | |

The limit of 118 s was our own, and shorter than the lab's. We don't know why the clients of `racing` waited so long; in the second try the last answers took 2.7 s.
