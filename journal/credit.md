# Credit

*Partly superseded by [flow control](flow-control.md).*

## The problem

One account, within every limit, took a node from 40 MB to 3.6 GB with a single resume of 64 channels, and four such resumes took a cluster down.
Its socket grew to 82 MB, broke a link between nodes at each try to move it, and blocked a drain for good. It could also have actors keep 700 MB
of deferred asks, and create 376,000 actors in 30 s through a handler.

Only input was metered, and only in bytes. Output was *stopped*: the thread of the sockets said "congested" once a write had left 64 KB over. That
signal comes after the damage, and comes later the more damage there is, because the thread is busy with it. Meanwhile each of 64 channels asked its actor for
256 KB, again and again.

## What was chosen

Work is paid for before it is queued, in `gateway/credit.rs`, and what can't be paid for waits where it already is.

| what | paid from | waits |
| --- | --- | --- |
| a delivery | the connection's credit, which comes back when the socket has taken it; and the subject's rate | at its actor, which keeps it until it is confirmed anyway |
| a resend | the same, set aside *before* the actor is asked | at its actor |
| a message, a join, a resume | the subject's rate; and the connection's share of the node's pool | in the socket, which isn't read |

An attach that nobody has paid for brings at most 16 KB. That covers what a client misses in a move, so a drain needs no second round trip.

What actors keep is bounded at their owner (`host/hoards.rs`), since a subject's sessions may come through any number of gateways, and a gateway
sees nothing of a session that is away.

A slow node must not be sent more than it can hold, by any number of gateways. So each gateway has a part of a pool for every owner, and tells the libraries to narrow the
windows of the channels to one that is behind (`gateway/window.rs`). On `slow-owner.toml`, on VMs of 8 cores, the largest node had:

| design | MB |
| --- | --- |
| no windows | 1,379 |
| windows that open fully at the first acknowledgement | 736 |
| windows that double once a tick | 617, 668, 686 |
| and only a window of bytes for a slow replica, whose link's queue had held 284 MB in a heap profile | 603 to 715 in six runs |
| and the edge's bounds, below | 520 to 564 in seven runs |
| and one pool for all actors, and a writer that asks a silent receiver what it lacks in place of sending all again | 410 to 472 in five runs |

The replica's window didn't lower the peak, which is another node's. It stays because nothing else bounds that queue. While the slow node is starved it has at most 340 MB.
Its peak comes in the two seconds after it gets its CPU back, and takes in all that waited: 94 MB in its links' queues, 59 from clients, 53 from peers and 64 of letters.

## Options that lost

- **A fixed window for each connection.** Small enough for 18,000 connections, it starves a backend; large enough for that, it bounds nothing. So
  connections share a pool by dynamic thresholds (Choudhury and Hahne, 1998): each may take as much as is still free. It needs no list of who is
  busy, and n greedy clients leave 1/(n+1) of the pool.
- **Counting messages where bytes are counted**, on the sockets' thread. That can only stop reading *after* a WebSocket message, which may hold
  16,384 frames, and a connection that hangs up is read to its end. So 13 logins a second each carried thousands of messages past the limit.
- **Failing an ask beyond a number of deferred ones.** Nobody knows before its turn whether an ask will be deferred, so this would fail the very
  ask that releases the others. A deferred ask now counts as 1 KB of what is kept, and goes with its session.
- **Charging a subject for pushes that it had no room for.** A slow phone in a busy room would be charged twice for each, and never catch up. Only
  answers are charged unread, since the subject caused those.

## Wrong guesses

- `kept_bytes` began at 16 MiB. A node then grew by 134 MB under pushes whose keys never repeat: each is also in an image, in the log and in a checkpoint.
- At first each session was charged for the broadcasts that it lacked. But an actor keeps those once, and an old test with 32 sessions in one hall said so.
- Thresholds alone don't keep a pool from emptying, because one delivery may be larger than what is free. Some hundred accounts that read nothing
  then keep every large answer from everybody. So while the pool is empty, a client that has read nothing for 5 s is closed.

## A second attack, with a thousand accounts

Somebody who hadn't written the above attacked it with one connection for each of a thousand accounts. Credit bounded what the protocol knew of,
but not what came before it or after it. `attacks/buffers.rs` has each attack. The figures are the growth of the worst node, in MB.

| attack | before | cause | remedy |
| --- | --- | --- | --- |
| a large message that is never finished | 1,119 | the edge gathered 1 MB for anyone | 16 permits to gather more than 20 KB |
| a whole one, to a slow actor | 1,119 | a pause comes only after the message | no permit while the pool of input is empty |
| a small tell in a large message | 1,101 | its body shared the message's buffer | bodies and leftovers are copied |
| 2,500 tells at once | 1,071 | the same late pause, and a tell takes over three times its weight | that is counted, and a burst beyond the pool waits as the bytes that it came in |
| pings whose pongs are never read | 647 | 2 MB of unpaid output for each connection | the edge bounds all waiting output together |
| deliveries that JSON makes six times as long | 180 | credit counts the binary size | the same |
| messages left in a mailbox by closed connections | 306 | a window ends with its connection | a mailbox takes 4 MB from players |
| a door whose sockets are all full | 1,195 | all of these; and a batch didn't count the kernel's queues | a permit that moves away isn't given back |

With all remedies, no node grew by over 85 MB. The last 35 were in the allocator's caches of the threads that write, which now keep only small blocks.
At first a full mailbox dropped messages silently, and the simulator showed players waiting 3 s for a resend. It now calls their gateways back.

That still let the nearest gateway take all the room, both in the mailbox and in the queue that fills while the actor is on a worker. With room for 200 bytes, 14 of the
simulator's seeds show it. These are the longest times in which a waiting channel had nothing acknowledged, and the longest waits of a message:

| | no progress, s | wait, s |
|---|---|---|
| as it was | 14.8 | 29.5 |
| inquiries and attaches take no room from messages | 10.5 | 26.3 |
| room is set aside for those that have waited longest | 1.5 | 16.1 |
| both | 0.7 | 4.8 |

The wait that is left is a backlog: two messages in a round trip are fewer than the players send. So for such plans the simulator bounds the time without progress.
The line was first kept in the order of arrival, which a move forgot: an actor that moved six times in 3 s starved a player again. Now it goes by when each session was last served.

At first a burst beyond the pool closed its connection. But an honest client that has waited for a slow node sends just such a burst, and `slow-owner.toml` had 5 reconnects.
Once those connections stayed, 2,500 tells from each grew the node by 135 to 152 MB. An allowance counted only its messages' weight, and so held 82 empty
tells that took about 700 bytes each. Counting their bookkeeping there too gave 96 MB, and counting 512 bytes for it in place of 256 gave 72.

Large messages wait for a permit, where the other choice was to close whoever holds the oldest or the largest one. That would close honest
players whenever enough of them upload at once. The price is that n accounts that stall can delay other players' large messages by n/16 times 5 s.

A broadcast has a receipt for each member until it is sent, so one player's burst of chat to 1,000 members grew their owner by 115 MB. Counting the receipts that wait for
a commit left 118 MB: they then wait on the link, since an owner makes them faster than a gateway takes them. Now the player pays for them at the actor (`actor/fan_out.rs`).

## One bound for all of a node's actors

Mailboxes, letters and hoards were each bounded for one actor or subject. Closed connections that left 1 MB each at a hundred slow actors grew a node by 430 MB,
and now by 75 to 93 with a pool of 32 MB; it has since been halved. They use the same pools as connections (`pool.rs`), and differ only in what happens to those who find no room.

| what | pool | who finds no room |
| --- | --- | --- |
| messages and letters that wait for a turn (`host/actors/credit.rs`) | 16 MB | is dropped, waits at its gateway or its writer, and is called back |
| unacknowledged letters | 16 times `letter_backlog_bytes` | is told that the receiver is backlogged, before it writes |
| unread deliveries and open asks (`host/hoards.rs`) | 32 times a player's `kept_bytes` | is closed as too slow |

- **No turn waits for room,** and an acknowledgement needs none. So mailboxes empty by themselves, and two full nodes can't block each other. Holding a writer's turns
  until its letters have room would pass the backlog on to its clients, but would stop them for good when the receiver is halted.
- **A message may be larger than what is free.** So an actor that holds nothing may overdraw the pool, up to twice its size. An actor that waits for the object store may not,
  or an outage would fill the pool and keep large messages from the awake ones.
- **Messages, letters and postponed messages count apart.** Otherwise one player in debt, or a flood of clients, would keep all other mail from an actor.
- **Only those for whom there is room are called back.** A writer that is called sends its whole window, so calling all would multiply the work when there is least room.

The simulator gives a quarter of its seeds a pool of 1 byte to 4 KB. That found a livelock at once: an actor that was crowded out went back to sleep between calling for
a letter and getting it, and turned it away again, for ever. Now it stays awake while anybody is in its line.

One seed then had waits of seconds, and we guessed that busy actors took all room as soon as it was free. Letting each actor in turn overdraw the pool left 7 failures in 40 runs, of 11, and was dropped.
A trace showed every session served within 0.6 s. The backlog had filled the gateway's pool of input too, so a socket wasn't read, and the judge had blamed the actor. It now excuses that only while the socket is really paused.

One thing still grows with the number of accounts: nobody pays for a broadcast that a letter causes, such as chat that a player's own actor passes on to a room.
