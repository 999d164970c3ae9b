# Heartbeats

## The problem

A library must leave a dead node within 6 s, even if it only listens. So it pinged after 2 s of silence. Each ping took three packets, and a read and a write at the node.
At the customer's density that was about 37 µs, and pings were as many as messages.

## What was built

A `ping` asks the door to speak by itself whenever it has been silent for 2.5 s. A listener still dials 3.5 s after it last heard the door. Its own ping has moved from 2 to 2.75 s, and is rarely needed.

| case | before | now |
| --- | --- | --- |
| packets a second, for a client that only listens | 1.5 | 0.9 |
| for one that gets something every 2 s on average | 0.87 | 0.44 |
| for a quiet one whose actor watches its presence | 3.0 to 4.5 | 3.0 |
| reads at the node a second, for a listener | 0.5 | 0.05 |

These figures are arithmetic. A heartbeat goes in a pass that happens anyway, and an idle thread wakes at most ten times a second for heartbeats. A watched client's heartbeat shares the packet of its ping.

**The gain in CPU time is small.** `third-of-the-fleet` took 314 and 316 µs for a message with heartbeats, and 317 to 336 in earlier runs without them. Those runs were not in turn.
On a single machine the node's write also pays for delivering the packet and its acknowledgement, and that is most of the cost.

**What it costs.** A heartbeat may be 1 s late before its client dials a spare connection, where a pong could be 1.5 s late. A listener whose way *to* the node is broken behind a proxy notices that after up to 26 s, and not 3.5.
A client that waits for an answer notices it as early as before, because it ignores heartbeats.

That delay was weighed again, and stays. Noticing never made such a client leave: its probe has the node write a `pong`, and that arrives. The node ends the connection 60 s after the probe, and 7d97cce5's pages promise
no more. So a listener that sends nothing loses its connection after up to 86 s in place of 64, and gets all its deliveries meanwhile. Noticing after 3.5 s would take a packet from the client every 2.5 s, which is all that heartbeats save.
Counting the 60 s from the client's last byte would cost nothing, but would close a listener whose way has been broken for only 40 s.

Three quarters of the simulator's seeds send heartbeats.

## Options

| option | verdict |
| --- | --- |
| Heartbeats just before the ping at 2 s, with no new timing | Not built. There would be more of them than of pings, and the node would save almost nothing. |
| Heartbeats after 3 s, and a dial after 4.5 s | Not built. A listener would have only 1.5 s of its 6 s left for dials that fail. |
| Asking in the `hello` | Not built. The request would have to move with the socket. With a `ping`, a client simply asks again after `moved`. |
| Ending after 24 heartbeats, so that the client pings now and then | Written, and dropped on reading. A node closes a probed connection on which nothing comes for 60 s. With a long `idle` time, 24 heartbeats last ten minutes, and a healthy client would have been closed. |
| WebSocket's own ping with a heartbeat, once the client has been quiet for 20 s | Chosen in its place. Any client answers it, and heartbeats end if it doesn't. |
| Pinging a watched client after 1.75 s, and not 1 s | Not built. It would save two fifths of those pings, but a shorter stall of a phone's line would count as an absence. |

A node that is short of CPU time sends `behind` in place of a heartbeat, and goes back to pings. One whose event loop is stuck sends nothing.

## What else the clients' thread did

A profile of `fleet-200` gave that thread 12% of the machine, and 15% in the drain. Nearly half of that is `send`.

| cause | share of the machine | now |
| --- | --- | --- |
| Asking the kernel about each socket every 12 s | 0.3% | Only if its client has been quiet for 30 s. |
| Walking over all connections in each pass, while a moving door's packets are late | 0.2% in the drain | The door keeps one time, which a look at a connection reads. |
| Keeping a quiet connection open, after a period of 12 s without output | not separated | After 24 s without output. At that workload's rate, arithmetic gives two fifths fewer pings. |
| Freezing, restoring and waking sockets | 0.6% in the drain, or about 75 µs each | As it was. Most of it is the kernel's making and closing of a socket. |
| Handing a leaving door's packets to the kernel | 1.5% in the drain | As it was. It grows with the time that a door takes to move. |

The first three were not measured again.
