# An actor waits for a late node, and never for a slow client

This supersedes the end of [closed for a slow node](bugs/closed-for-a-slow-node.md).

## The problem

A reader on a node that stayed slow lost pushes once its actor retained three times `retention_bytes`. A fault may cost time, but no data. An actor with no more room can drop, spill or wait.

## The options

**Spill arrears to the object store.** Not built. They would have to move with the actor, be recovered, backed up, collected and erased, all in a new stored format. And the store may be the very thing that is down.

**Wait whenever the holder is late.** Not built. A client that reads nothing, behind a node that is 200 ms away, would stop its room for good.

**Wait while the client keeps up with its node.** Chosen (`actor/clients/arrears.rs`). A gateway fetches 128 KiB for a channel that is behind in each of its round trips, and the echoes already measure those.
A client that confirms as much in every eight of them is *awaited*. For an awaited client the actor runs no turn once it retains twice `retention_bytes`, or once arrears fill half of its node's pool.
It still takes mail, so confirmations and handovers go on, and it still runs news of presence. A node that stands still has a growing round trip, so its readers stay awaited until it is declared dead, and for 30 s at most. Without etcd it is 3 s.

## What failed

The case has a room that broadcasts 3.5 MB/s by a timer, and a reader whose node runs for 10 ms in each second. That node still delivered 190 to 380 KB/s.

| version | a library, nodes of 200 MiB, 30 s | a plain reader, default nodes, 120 s |
| --- | --- | --- |
| before | closed after 10 s | closed after about a minute |
| only waiting | closed, with 1,103 of 5,060 | all 15,900 |
| with the two rules below | all, about 8,350, in three runs of three | all 14,840 |

**The wait made a burst.** The sick node handed the library over, so nobody was late any more. The timer's missed firings then ran at once, and outran the reader. They would have outrun every other listener too.
So an actor now *catches up* for as long again as it has waited. In that time it waits for any reader that confirms 128 KiB in 1.2 s. Such waits don't lengthen the time.

**Rooms filled the pool together.** In the simulator, eight rooms went on when the node's hold ended, and one reader was closed before their reports came back, in three seeds of six. A visit now ends at each look that finds arrears.

**The wait had no end in an outage of etcd,** where [nobody is declared dead](bugs/a-room-waited-for-a-dead-node.md). One bound of 3 s for all cases would have closed the readers of a living node whose mail is 12 s late.

**The time to catch up [didn't move with the actor](bugs/a-room-moved-while-it-waited.md).** Sending it along would have needed a new format, and wouldn't outlast a crash. Catching up whenever timers are overdue
would let a slow client keep them overdue, and so hold its room for good. So a new owner grants the time once, and more only while the actor gains on its timers.

## What is left

- A node that delivers a client less than 128 KiB in eight round trips looks like a slow client. So does one whose mail is quick while only its clients' threads are starved.
- A client that keeps just that pace behind a late node slows its room to it, for as long as the node is late.
- If the time to catch up ends and the actor hasn't gained on its timers, the rest comes at once. It closes readers only if it is over `retention_bytes`.
- A dead node's readers are away, and no actor waits for those.
