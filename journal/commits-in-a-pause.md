# The commits that a moved player waits for

**The problem.** `third-of-the-fleet` had a main number of 43 to 48 ms, `drain-one` 21, and `busy-rooms` 52 to 65. The goals are 25, 10 and 40.
[Earlier traces](checkpoints-in-step.md) had looked for stalls. This time we counted the commits and beats on a moved player's path, and the CPU time of long steps.

The machine was crowded, and a message took three to four times its usual CPU time. So its delays say little, and **no change here has been timed on the real workloads by itself.**
Two things still worked. With a commit interval of 40 or 50 ms, in the lab or in a story, each commit on a path shows whatever the noise. And a profile shows how long a thread ran without a break.

## What was changed

Each figure is from the change's story, whose commit interval is 50 ms, without the change and with it. At the usual 2 ms, a beat and its commit take about 3 ms.

| who waited | for what | without | with |
| --- | --- | --- | --- |
| The players of a slow actor, which stops before the rest of its shard | The target's commit of its last turns. If a shard has one, its source now sends an empty chunk. The target answers that as soon as it has followed all before it. | a pause of over 37 ms | under that; one commit less |
| A message that was queued behind the fence | The next beat, if its turn came back after the log's grace | 49 ms from the opening to the answer | under 25 |
| A client whose socket has moved, or that has resumed | The commit of the entry that names its new holder, before it got what it had missed | one commit | none |
| A letter within a group, on a late node | The next beat, as [was guessed](members.md) | 53 ms | under 25 |
| Everybody at a shard's opening | An attach and a visit for each idle channel whose client had ever changed nodes | 110 frames for 100 clients | under 40 |

- **The first matters most for hot rooms.** In ten moves of one room of `busy-rooms`, its slow actor waited 5 to 19 ms before the fence, and the fence took 3 to 12.
  The source still waits for the commit if over 1 MB lacks one, since the whole shard would otherwise wait for that behind the fence.
- **The last was a wrong belief,** that a log lacks a session's later holders. It has always had them. After one roll, nearly all channels of a cluster are of that sort.
  **That change [was taken out again](attempts/digests-for-moved-channels.patch).** With it, the test kit's `timers_answers_results_returns_and_leaves_go_on_by_themselves` failed each time: inputs that waited for a backlogged receiver didn't go on after a move.
  The cause was not traced. It may be only the kit's leaping clock, or an attach may have been what woke the actor.
- **Huge pages now take a fiftieth of a core at most.** A collapse took up to 9 ms, and one came every 20 ms while a target's heap grew. That thread was among the three busiest in 3 of the 16 fullest periods of 20 ms.
- **A drain by handovers** walks all connections in each tick. Looking for seats was 36 of that walk's 61 ms in one drain, and is now skipped where there are none.

All of them together ran in turn with 583319b2, on five cores of that machine. Every check passed.

| main number, ms | before | after | the quiet time's, in all six |
| --- | --- | --- | --- |
| One hot room of 4 MB moves eight times, at an interval of 20 ms | 149, 127, 135 | 122, 85, 80 | 63 to 73 |
| Two of five light nodes drain with their sockets, at 40 ms | 162, 158, 167 | 170, 162, 152 | 126 to 134 |

**So a hot room gains about two intervals, and an ordinary drain shows no gain.** Its worst waits are still one interval over the quiet time's. Probably a message that a freeze or a fence holds up misses its beat on some later leg of its way.

## Wrong guesses

- **Some step of a move holds the loop for long.** The longest took 1.5 ms of CPU time, even on that machine. The long ones were a batch of sockets, with up to 7 ms, and a checkpoint's packing, with 16 ms on a worker.
- **Handshakes are most of a handover.** TLS was an eighth of the clients' threads during the handovers. The rest is flat: passes, wake-ups, attaches and their commits.
- **A handover makes its own player wait.** It doesn't, since both connections carry messages. With an interval of 40 ms, the worst wait of a client that handed over behind HAProxy was 157 ms, against 153 before the drain.

## Not built

| option | why not |
| --- | --- |
| Claiming while the target follows the last turns | It saves one or two passes, and the target would have to renounce a claim that has won. |
| Reporting every chunk before its commit | It needs no empty chunk, but costs a frame for each chunk of each move. |
| An empty chunk in every move | Only slow actors gain by it. It also shifted the draws of three stories, which fail in 1 to 3 seeds of 60 with it or without. |
| Sending the answer to an attach before its commit too | Gateways and the roll call take that answer as proof that the log has the holder. |

## What is left

- **The directory's claim** is now most of a pause, with 3 to 5 ms.
- **`third-of-the-fleet` has a quota of CPU time,** in periods of 20 ms, and the nodes that stay take half as much load again. We think that most of its main number is those nodes being stopped for the rest of a period,
  up to four times on one message's way. That is not measured. The test would be `nr_throttled` of their control groups, beside the worst waits. If it holds, only less CPU time in a drain helps, and a cheaper quiet time lowers the quota too.
