# Beside Pekko and Restate, with durable state

[The first comparison](throughput.md#beside-pekko) was one run of Pekko without persistence, timed by a different program than Decant. It set a
system that keeps everything against one that keeps nothing. [docs/peers.md](../docs/peers.md) has the new comparison; this is how it got its shape.
Up to [the first published runs](#the-first-published-runs), every trial here ran on eight cores of a machine whose load average was between 80 and 315, so the figures explain decisions and nothing more.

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
| 145 | All three kept up. These were the first published runs. |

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

## The first published runs

Decant was at 4896ce5. There were 500 players and 145 messages a second, and servers and players shared eight cores of a busy machine.

| each run | Decant | Pekko | Restate |
| --- | --- | --- | --- |
| quiet: median delay, ms | 6.4 / 3.9 / 3.7 | 10 / 10 / 8.4 | 70 / 22 / 37 |
| quiet: p99 delay, ms | 35 / 8.7 / 9.8 | 29 / 41 / 15 | 264 / 69 / 111 |
| quiet: the main number's control, ms | 60 / 15 / 41 | 81 / 81 / 18 | 324 / 93 / 166 |
| **removal: main number, ms** | 70 / 13 / 47 | 541 / 324 / 234 | 3,748 / 4,900 / 3,227 |
| removal: worst delay, ms | 70 / 13 / 47 | 541 / 415 / 234 | 3,748 / 4,900 / 4,461 |
| removal: until the node is off, s | 0.7 / 0.7 / 0.8 | 2.1 / 2.2 / 1.9 | 24 / 23 / 23 |
| removal: players who reconnected | 0 / 0 / 0 | 99 / 99 / 99 | 100 / 100 / 100 |
| **kill: worst delay, ms** | 1,700 / 1,621 / 1,719 | 19,610 / 20,139 / 19,738 | 4,319 / 3,797 / 3,191 |
| kill: players who reconnected | 125 / 125 / 125 | 107 / 107 / 107 | 125 / 125 / 125 |
| lost, repeated or reordered | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| never answered | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| CPU for a message, µs | 5,495 / 3,343 / 3,542 | 8,391 / 8,501 / 9,070 | 29,624 / 26,692 / 27,258 |

| beside each run | Decant | Pekko | Restate |
| --- | --- | --- | --- |
| the machine's load average | 85 / 53 / 50 | 51 / 64 / 46 | 150 / 62 / 80 |
| steal time, % | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| the latest that a message was sent, in the removal, ms | 36 / 9.4 / 20 | 12 / 9.9 / 10 | 250 / 38 / 15 |

## Top rates, on a quiet machine

Those runs said nothing about load. At ten times that load, Pekko's quiet delay was as low as Decant's, and a kill cost Restate 2.1 s against Decant's 1.7.
At thirty times the rig failed by itself, and Pekko left messages unanswered. We changed these things together, so none has a gain of its own to show:

- **The rig's own faults.** The players' ids ran into the warmers', and all players were one subject, which may have 4,096 connections.
- **One process played everyone,** on the servers' cores. Now there is one on each core of the other half of the machine.
- **A higher load made the probes faster,** up to 60 messages a second. With one message in flight, a peer then fell behind whenever an answer took over 17 ms. Probes now keep to five a second.
- **Our retries could swamp Pekko.** A node gave an ask up after 200 ms and asked again, so a cluster that was slower than that could finish no request. The timeouts now grow.
  We also lengthened the journal's queue. Both come from reading the harness: we didn't reproduce the unanswered messages, and have seen none since.

| one run each | Decant | Pekko | Restate |
| --- | --- | --- | --- |
| flat out, on 10 cores of a machine with a load average of over 100 | 18,500 | 14,830 | 1,850 |
| carried there | 3,857 | 6,968 | none |
| flat out, on 16 quiet cores, with Decant at bc32ce5e | 183,000 | 69,940 | 6,879 |
| carried there | 164,700 | 38,660 | 2,747 |
| the p99 of each try there, ms | 26 | 892, 565, 318, 139 | 4,129, 4,076, 4,200, 1,441, 324, 206 |

The busy machine gave another order than the quiet one, so its figures are good only for rehearsing. We had suspected that one of the processes of Restate's service got
most of the calls. That was wrong: the six used 27 to 41 s of CPU time each. The load for a removal and a kill is Restate's carried rate, rounded down to 2,500.

## Is the setup fair to Restate?

Its changelog for 1.2 gives 23,131 requests a second on three nodes, with a p99 of 40 ms. We measure about 7,000. Its servers and its service fill our 16 cores, so we looked for a setting that wastes them.
Each of these is one run, flat out.

| change | answers a second |
| --- | --- |
| none | 6,656 |
| 4 threads for each server, in place of 16 | 7,783 |
| that, and 5 partitions in place of 24 | 6,222 |
| that, and 10 partitions | 7,425 |
| 4 threads, 10,000 invocations at once, and 8 GiB for RocksDB | 7,265 |
| 4 threads, and no idempotency keys | 6,469 |

We kept the four threads. The three full runs then gave 6,550, 7,169 and 7,460, so that gain is 8% at most, and within the spread. We had expected the idempotency keys to cost much, and they cost nothing that shows.
The published figure is 7,700 for each of its nodes, which is about what our one machine gives. We did not confirm the size of those nodes.

## After the redesign

| medians | at bc32ce5e and a0b3bcc4, one run | at 583319b2, three runs |
| --- | --- | --- |
| flat out: answers a second; CPU time for a message | 183,000; 52 µs | 167,800; 74 µs |
| at 2,500 a second: median; p99 | 2.0; 3.4 ms | 3.0; 4.8 ms |
| CPU time for a message there | 958 µs | 781 µs |
| a removal's main number | 5.8 ms | 7.9 ms |

**Decant got slower here.** Pekko's median stayed at about 3 ms, so the machine is not the cause. A light message is cheaper and waits a millisecond longer, and at the top rate a message costs 40% more. These runs don't say which change did that.
