# Overload

*Partly superseded. Overload no longer makes clients reconnect: they [stay with a slow node](silence.md). A node's memory is bounded [as a whole](credit.md), and the wait for a slow node [follows its round trips](sick-nodes.md).*

Twice `drain-one.toml` collapsed on a machine that was starved of CPU, with `lost` and `state_errors` beside millions of
`unanswered`. Was anything lost, and would the cluster have come back?

## What the checker had counted

A generator stops waiting after 30 s without progress. It then counted an acknowledged play with no answer as lost, though a
play that is relayed is acknowledged by the player's actor and may still wait in its outbox. And the audit of states compares
each actor with *all* that was sent to it, so any message that has yet to run is a state error. So neither count means a loss
while `unanswered` isn't zero. Nor does that show that there was none: for that a run must be allowed to catch up.

## The runs

Six nodes, 8,000 players at 0.2 messages a second, 800 rooms, and a drain and a kill inside a surge. Other work kept the 32 cores
at a load of 60 to 210, so the times show only what is or isn't stuck. Each row is one run, with the fixes of the rows above it.

| code | surge | what happened |
| --- | --- | --- |
| as it was | ×60 for 7 s, nodes on one busy core | Not done when it was stopped at 150 s. 25 of 43 accepted moves were given up. |
| + rationed resends, a share for turns | the same, more cores after about 35 s | Caught up after 66 s: 789,008 acknowledged, no error but 13,630 reconnects. 58 of 83 moves given up. |
| the same | ×300 for 3 s | The drain took 89.8 s. |
| + lanes, patient moves | the same | The draining node was given up for dead, and the cluster never recovered: see below. |
| + patient watchers, short reads, clients on their own thread | the same | Drained in 21 s, caught up after 35 s: 1,524,961 acknowledged, no error but 6,513 reconnects, no false death, 566 MB on the largest node. |

No run that caught up had anything lost, repeated, reordered or misrouted, or a wrong state, timer or owner. But overload did
feed itself, in these ways.

- **Commits queued behind mail.** A link was one queue. With seconds of mail in it no lease held and no turn ran: every node said
  that its log doesn't commit, and the nodes burnt four cores while clients got next to nothing. Now mail has a slow lane at the
  sender, which all else overtakes. The simulator's links reorder in the same way. Mail that is overtaken for 30 to 60 s breaks
  its link, since a very late letter could run twice.
- **Turns had 500 µs of a pass, however long its reading took.** After 50 ms behind they now get three times the rest of the pass.
  Reading from players ends after 5 ms.
- **Every waiting channel and stream resent on a timer.** Now about 160 a second do, on each node, picked at random. Resending
  for a new route or link is not rationed, and that is what recovery relies on.
- **A move was given up after 2 s of silence, and begun again.** After one such loss, or under strain, it gets 8 s.
- **A false death is not only a matter of time.** The node restarts, so its own copy of its log is no longer proof. If another of
  its keepers is killed for good at about that time, its actors wait for an operator to start that one, as promise 9 says. The
  collapsed run with the blocked drain, in which nodes were given up 21 times, showed the same message. Now a node whose tick is
  300 ms late, or that has been behind for 1 s, says so in its pongs, and gets four timeouts; and it gives as many to others.
  That found a real death only after 6 s, and the audit caught it doing so after a mere burst. So it is two timeouts now.

The fixes were not measured one by one, so some may add little. `testing/lab/tests/overload.rs` is a small run of the same kind.

## What is left

- Clients still reconnect when a starved node, or a starved client, misses a ping. In the last run the generators lagged by 6 s.
- Memory is bounded for each connection, by its window, and not for each node. A client that keeps opening new sessions to an
  actor that is stuck can leave a window of messages in its mailbox each time.
- A node that is starved outright for over 3 s is still given up.
