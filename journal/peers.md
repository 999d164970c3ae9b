# Beside Pekko and Restate, with durable state

[The first comparison](throughput.md#beside-pekko) was one run of Pekko without persistence, timed by a different program than Decant. It set a
system that keeps everything against one that keeps nothing. [docs/peers.md](../docs/peers.md) has the new comparison; this is how it got its shape.
Every trial here ran on eight cores of a machine whose load average was between 80 and 315, so the figures explain decisions and nothing more.

## One program for all three

The lab speaks only Decant's protocol, and a driver for each peer would have meant three definitions of a delay. So one small program holds the
schedule, the record and the checks. A system supplies only a way to start, to connect a player and to remove a node. Decant is driven through its
TypeScript library, so that it has no faster client than the others.

Neither peer orders a client's overlapping requests once they are retried. Pekko's add-on for reliable delivery orders messages between actors, but
can still repeat them. We chose what a game would write first: one message in flight for each player, a number in each, and retries. The wait behind an
earlier message counts as delay. That doesn't change a stall's worst delay, which is its first message's.

## The load fell from 1,500 messages a second to 145

| messages a second | what happened |
| --- | --- |
| 1,490, on six nodes | Pekko, warmed for 15 s, fell behind, with a median of 19 s. Restate used all eight cores, and we stopped the run. Decant's median was 14 ms. |
| 490 | Pekko kept up, with a median of 10 ms. Restate's removal didn't finish, because we trimmed its logs only once. |
| 290 | Restate fell behind before the removal, with a median of 1.1 s, and never caught up. Decant's median was 4.6 ms and Pekko's 18. |
| 145 | All three kept up. These are the published runs. |

We dropped the round at 290 as a whole. Its main numbers were 237 ms for Decant, 889 ms for Pekko, and 35 s of backlog for Restate. Decant's came from a
stall more than 5 s after its drain had ended, whose cause we didn't find.

Our first guess was that Restate waited for the disk, since it syncs several times for a call. That was wrong: with 100 calls in flight it
answered 352 a second on the disk and 392 on a tmpfs, and was short of CPU on both. We had also cut its thread pool to two, to suit the shared cores. With
the default of eight it answered 516 a second, so the cut was undone. Eight partitions in place of 24 nearly doubled its rate in one pair of trials at
ordinary priority, 324 against 169. We kept the default, because with so few a removed node may lead none.

## A JVM needs minutes to warm up

Six JVMs on eight busy cores answered 230 messages a second at first, and 2,400 after 110 s. After 255,000 messages, the compiler of the one
node that we looked at used 1% of a core. Pekko's main number at 490 messages a second was 1,302 ms after 77,000 messages and 855 ms after 255,000. So its warm-up is
counted in messages and not in seconds. It also stops and recovers entities, and removes a spare node, because a handoff runs code that ordinary
messages never reach.

## Smaller things

- **`nice` alone did nothing.** Where Linux groups processes by session, it shares the cores between the sessions first. A run therefore starts a session of
  its own and gives its niceness to that too, and to each process of PostgreSQL, which start their own.
- **A count of zero reconnects was too good.** In one trial Pekko's kill broke no connection. The players had started before that node listened, and had
  avoided it ever since. They now wait for every node.
- **Restate's removal has to be repeated in part.** One `snapshots create --trim-log` left the node in an old log, so the harness repeats that step until the node is gone.
- **`pekko-persistence-jdbc` is at 1.1.1**, the newest that we could get. Later releases exist.
