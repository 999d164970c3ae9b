# Starvation

## The problem

`starved.toml` gives each node 0.3 of the CPU time that it took in the warm-up, which is about 0.2 cores. At e0fdf6fe its drain missed the deadline in one of two runs. In a profile of such a node the clients'
thread had 41% of the time, the loop 45%, and the workers none. A timer was 61 s late.

Turns get cheaper as they queue, since they run in batches. But four costs stay the same, or grow, while the CPU time shrinks. Together they took all of it. Commits then outlasted the lease, so no turn ran,
and everybody waited, which raised those costs again.

## What was chosen

| | the cost | the mend |
| --- | --- | --- |
| budget | The time for bulk work ran from before the tick and the visits, and was over when that began. A move applied one record in a pass. | Bulk work gets a quarter as long as the pass has taken before it. |
| pings | A client that waits pings every 0.7 s. That is 3,500 reads and writes a second at each node. | A starved node sends `behind` after its `pong`, which the libraries already honour. |
| detours | Each resend raises a doubt. The answers through a third node came during the next doubt, began a detour, and had all mail sent again. | An answer within the head start doesn't count, and a late node's head start is longer. |
| looks | Each pass had a tick, and each tick looked at every channel and stream that waited. | A starved node looks in every third tick. |

A node is *starved* while it is overloaded, and its loop comes round a tick late although it uses under 0.6 of a core. Its slow commits then count as overload too, since a node without a lease has no waits in its lanes.

The price is that the clients of a starved node notice its silent death up to 16 s later. So a node that is overloaded on cores of its own doesn't say `behind` for that.

## What each gains

These are single runs of `starved.toml --quota 0.2`, ten at once on 32 quiet cores, with a switch for each mend. The players send 10,000 messages a second. Answers are counted after the drain.

| mends | drain, s | answers a second | largest node, MB |
| --- | --- | --- | --- |
| none | 71 | 775 | 478 |
| budget | 34 | 1,124 | 449 |
| pings | 42 | 2,414 | 441 |
| both | 34 | 2,052 | 434 |
| both, and detours | 22 | 6,544 | 312 |
| both, and looks | 22 | 4,954 | 342 |

In three shorter runs on twelve other cores, all four had 11,222 answers a second, with 10,183 without the detours' mend, and 9,768 without that of the looks. Those three also had the drain that stays in a hurry.
The budget alone took the drain of `overload-300.toml` from 13.0 to 9.8 s.

The trial looked in every fifth tick, and counted that as one. That would have put off the word that mail waits, on which an owner relies before it takes a client for away. So the kept code looks
in the ticks that send this word, and counts the ticks between.

## Before and after

These ran at the same time on 32 cores, and the load generators lagged by up to 1.4 s. The new build still had the drain that stays in a hurry. `starved` took its own quota, which varied from 0.13 to 0.24 cores.

| | e0fdf6fe | with the mends |
| --- | --- | --- |
| `starved`: checks | two of three runs **failed** | three passed |
| its drain, s | 31, 37, 84 | 19, 22, 22 |
| its answers a second | 1,709, 1,680, 1,014 | 8,607, 6,137, 3,361 |
| `overload-300`: drain, s | 11.7, 10.3 | 7.1, 7.9, 8.3 |
| `starved-rooms`: the worst wait, in medians | 4.8 | 5.4 |
| `starved-uploads`, `slow-owner` | | passed |

The old build's drain in `overload-300` was within its 15 s here too, so the 16.6 s of a0b3bcc4 may have been a bad run.

A fourth run of `starved` with the mends, at `--quota 0.12`, **failed** a check although it drained in 31 s. Its report was not kept, so which check is unknown. Three more at that quota passed, on a loaded machine
and with the trial's switches. So did one at 0.1 cores, which drained in 41 s, and one at 0.07, in 78 s.

## The failed run at 0.12 cores

We ran it six more times, with reports, on a shared machine.

| where | the generators' lag, p99 | reconnects |
| --- | --- | --- |
| 20 busy cores | 0.2 s, 0.2 s | 0, 0 |
| the same at a load of over 150, with trial waits before a dial | 1.3 s, 1.0 s | **18, 477** |
| two cores, and so one generator | 5.8 s, 8.5 s | **1,872, 1,472** |

No other check failed. A report keeps five examples. One of the twenty was a login that was closed before its welcome. The others came 6 to 9 s after the squeeze's end, with "this client hardly uses its credit".
The nodes then work off 100 s of backlog, and a generator that lacks CPU time falls behind with its sockets.

In the last two runs each client noted when it read its `credit`. In all nine examples it read that together with the error, and its generator had not emptied its sockets since the squeeze's end, 6 s before.
So the node did what the limit on credit says, and the fault is the lab's. The reported lag hides some of it, since it times only what a generator sends.
Six more ran beside two others on 32 cores, much as the first run had. Three **failed** in this way, with 79, 104 and 340 reconnects, the first of them at a reported lag of only 0.3 s.
So this is likely what failed the first run too. Nothing was changed.

## Testing the pings

`e2e/tests/clients/starved.rs` starves one node by pausing it, under asks to 3,000 actors. A proxy sees the Rust, TypeScript and C# libraries go from 2 s between pings to 8 s, and back after the recovery.
A plain client gets only pongs, and nobody reconnects. Three cases of `heartbeats.script` have the libraries' side. All of that worked as it was.

The first tries used a quota, and found that a node can be starved without knowing it. These are single runs of 60 s, with a test build:

| nodes | load | cores for each | `behind` after a pong |
| --- | --- | --- | --- |
| one | 1,600 asks a second at 20 actors | 0.005, 0.01, 0.02 | never |
| three | the same | 0.02 | on some nodes; at 0.04 on none |
| one | 1,000 or 3,000 actors | 0.01, 0.02 | never |
| one with `cores = 1` | 3,000 actors | 0.005, 0.01, 0.02 | never at the first; waits of 8 s after 60 and 28 s at the others |

Where a single node never said it, its status named no problem, or didn't come. The cause is untraced. By reading, a wait in a lane is noted only when a visit begins, and a wait at the workers never is.
Slow commits count only while they overlap.

## What lost

- **Fewer threads.** A quota lets only one or two cores run in each period, so we woke one worker, and one thread for the sockets. Beside the first two mends that took the answers from 2,052 to 5,016 a second,
  and the dials from 4,322 to 12,335. Beside all four it had 9,347 answers and 10,310 dials. The shorter run without it had 11,222 and 2,281.
- **Running cheap turns on the loop,** and **reading the clients four times a second.** With all else they had 9,029 and 9,170 answers a second, against 9,347.
- **[A drain that stays in a hurry](attempts/drain-stays-hurried.patch)** once its node has been overloaded. `overload-300` drained in 9.0, 10.7 and 9.7 s with it, and in 10.1, 9.3 and 12.1 s without.
  `starved` at 0.17 cores took 18 and 19 s with it, and 16 and 27 s without. That is within the noise.

## What is left

**`starved-rooms.toml` still misses its three times the median.** With `--quota 0.25` its nodes now keep up, at 11,900 answers a second, and none is starved. Eight runs on quiet cores had medians of 0.15 to 0.2 s, and worst
waits of 3.4 to 4.9 times that. The waits are those of threads for the quota's next period. So the ratio rises as a node gets quicker: with a median of 0.1 s it was 5.2.

With `--quota 0.13` the nodes are overloaded, and the ratio is 6, with the mends and without. The likely cause is [the narrowing](flight.md): three messages in a round trip of 2 s is just what a player sends there, so one
who sends a few more has a backlog of its own. Over half of the visits then run no turn, which lengthens that round trip.

A node that takes in a door's sockets answers no ping for seconds. At 0.17 cores most clients therefore dial a spare once.

**Flow control has lost no lines.** A reading of the gateway's credit, the edge's room, the links' queues and the actors' pools found nothing dead. The nearest to a double are the two lines before an actor: its node's,
for the pool of mail, and its mailbox's. Only the second knows a player who has nothing queued, and lets that one's message pass a flood. Merging them would save some forty lines, and cost such a player a round trip.
