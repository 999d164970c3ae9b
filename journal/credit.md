# Credit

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
