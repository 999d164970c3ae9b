# Exactly once, in order, and nothing left behind

## The problem

Forwarding races the direct path, so Pekko drops messages in a move and Orleans gives up order. And a drained node is about
to be off, so nothing may depend on its forwarding anyway. Counters fix both, but raise two questions of their own: who
resends for a browser that has none of our code, and when may a counter be forgotten?

## What we chose

**Senders resend, receivers take only the next number.** A sender that learns a route of a higher generation sends all that
is unacknowledged again. The source's forwarding during a move is only there to save a round trip; dropping it loses nothing.
That also let every queue be bounded by simply refusing more.

**The gateway is the client's stand-in.** It keeps a connection's unacknowledged messages and its count of deliveries, so a
plain WebSocket sees each message once and in order. We first meant to keep all of that in the actor, as the session's one
home. But then a repeat after a move reaches the client, and only a library can drop it.

**Acknowledgements are not logged.** Forgetting a delivery or a letter changes nothing that a turn can see, so replay may bring
them back and the next acknowledgement removes them again. This saves a log record for each acknowledgement. The price is that
whatever *does* follow from them has to be a logged turn of its own: ending a slow client's session, and closing a stream.

**Nothing about sessions travels inside the fence.** The plan was a last message with each session's holder and read mark. It
isn't needed: a gateway attaches again whenever a route changes, and a stale holder costs one round trip.

## Forgetting counters

| option | why not, or why |
| --- | --- |
| Keep them for ever | A lobby would grow by every player that ever passed. |
| Expire by age, and refuse a join that is older | A jump of the clock would run a message twice. |
| A *binding* drawn by the actor when it admits a channel (chosen for clients) | Messages carry it, and none is sent before it is known. After an expiry a resend has a binding that the actor doesn't know, and is refused. No clock is involved. It costs one round trip when joining. |
| The same for letters | It would put a round trip and a commit before the first letter between any two actors. |
| A goodbye letter, and a counter that lingers after it (chosen for letters) | No cost up front. It assumes that no letter stays on its way between two live nodes for longer than the session timeout; links break after seconds. |

Ages are counted in sweeps of the host and saved with the actor, so they survive moves and ignore the wall clock.

A deposed node doesn't know sessions that were opened after it, and would call them expired. So a refusal waits for a batch that
is proposed after the mail came: if that commits, the node was still the owner.

## Back-pressure without deadlock

An actor with over 1 MB of unacknowledged letters stops taking messages from clients, whose windows then fill. It can't also stop
taking letters, or two actors that flood each other would wait for ever. If it took them freely, the middle of a chain
A → B → C would grow without bound when C is slow. So it takes them as fast as its own letters leave, plus 16 KB a tick.

*Superseded: an actor is no longer slowed down for its letters. Each stream has a window, and `tell` and `ask` fail once too much waits for one receiver (`actor/letters.rs`).*
