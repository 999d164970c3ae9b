# Real-time play

A small game with 30 Hz matches was written on Decant as a new user would, and three things stood in its way. A client that had lost
its network looked present for 121 s. When it came back it was sent 316 old positions. And a handler that needed another actor's word
could not answer its own asker. Where no figure is given below, an option was turned down on paper.

## Presence

A closed connection and a dead node were already reported. What was missing is a client that just falls silent.

| option | why not |
| --- | --- |
| TCP's keep-alive | The kernel answers for a frozen process, and a proxy for a dead client. It also closes the connection, which a plain client can't resume. |
| The client libraries ping more often | A plain WebSocket has no library, and a background tab's timers are slowed. |
| The gateway keeps the time of each client's last frame | It can't tell a silent client from a socket that isn't being read, as during a move or when the client is over its limits. |

So the edge listens, and sends WebSocket's own ping, which browsers and libraries answer unasked. It looks at a watched connection once a
second, pings at the second look without input, and reports silence at the fifth. A client that sends once a second is never pinged.
Looks are counted, and not time, so a stall of the node is never taken for silence; and a connection that is paused or moving starts again from zero.

Only a kind with `PRESENCE` is watched. The actor says so when it answers an attach, so the gateway needs to know nothing of the game.
With 4,000 idle connections to one node, the node's CPU time for each connection and second was this (a debug build at `opt-level = 1`,
no TLS, a busy machine, two runs of 12 s):

| actors | µs |
| --- | --- |
| without `PRESENCE` | 4.0 and 4.0 |
| with it | 17.7 and 17.5 |

**Silence is a state, not an event.** A gateway attaches again whenever its actor moves, and every 40 s, and an attach used to mean that the
client was back. So every attach now says whether the client is silent. That also repeats the news until it arrives, and for each new
owner. Each change raises the holder's epoch, so an old attach that is late can't undo a newer one.

**A handover is no drop.** A client that was asked to hand over and then closes is usually on another node, so its actors are told nothing.
But it may have died just then. Four seconds later the gateway reports it as away, under its old epoch, which an actor ignores if it knows a newer one.

In Chromium, a player whose whole browser was stopped was shown as away after 5.3 s, and as back 0.2 s after it was let go, on the same socket.

## Only the newest matters

Deliveries are numbered without gaps, and the client libraries check that. We wanted to leave them unchanged, and found no good way.

| option | why not |
| --- | --- |
| Give such messages no number while the client is away or slow | The switch must be logged, and all that was numbered before it must still be sent. At 30 Hz and 5 s of silence that is 150 positions. Each member would also need its own holes in the shared feed. |
| Number again when the client resumes | Deliveries with the old numbers may still be on their way to the same node, and would be taken for others. |
| Send them outside the numbering | They would lose their order among the rest, such as a position that overtakes "this player has left". |
| Let the libraries accept any gap | It would give up the check that finds lost deliveries. |

So a replaced delivery keeps its number and loses its content, and the door sends a `skip` frame in its place. That took a few lines in each
library. Replacing is only forgetting, so it needs no record in the log, and a number means the same on every node at every time.
The feed holds one broadcast for each key. A session's own pushes carry their numbers, so that those between them can go.

What has been written to a socket can't be taken back. A client that stays connected first gets what its buffers held, which is up to five
seconds' worth if it fell silent. One that resumes on a new connection gets one position. In Chromium, 316 steps that were made while a
player was away reached it as one.

These messages don't count towards a session's limit. They do count towards the actor's 64 MiB, since a game that keeps making up keys
must not fill its node. A session that was closed gets no later broadcast, so if it is behind it can miss the last one of a key.

## Answering later

A future can't move to another node, so the asker is a value: an `Asker<M>` that can lie in the state, in the `then` of an ask, or in the message
of a timer or an effect. It holds only a random number. Who asked is in the runtime's part of the actor, which is what makes the answer come once, lets
`cx.end()` fail those who wait, and keeps a game from answering on another actor's behalf.

A call such as `cx.defer()` in an ordinary handler would have left it to return a reply that nobody sees. So there is a second trait,
`HandleLater`, and every `Handle` is one that answers at once.

An asker can be lost: the handler that should answer may panic. So an ask fails after a minute, or the `PATIENCE` that its handler names.
The deadline lies among the timers, so it moves with the actor, and wakes it from sleep.

All three libraries had assumed that answers come in order, and would have left a channel while an earlier ask still waited. They now keep the set of open asks.
