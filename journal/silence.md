# What a client does about silence

A client hung up after 2.2 s of silence, and then raced up to three dials ([the earlier design](client-reconnects.md)). That is right for a dead node, and makes every other
silence worse. With CPU quotas on HAProxy or on the nodes we saw this:

- A hiccup of 3 s in HAProxy dropped 4,335 of 5,000 clients.
- A drain through a busy HAProxy made 101,334 dials for 2,500 clients, and never ended. Once, sessions expired meanwhile.
- At 150% load, the pongs that a node sent unasked to keep its clients stretched a pass to 1 s. A drain still had 2,073 reconnects.
- After a loss of power, a client that only listened waited 31.5 s.
- With clients 60 ms away, a handover raised the worst delay from 88 to 145 ms, because the answers on their way were thrown away.

## Dead, slow or cut off

A client can't tell these apart by itself. We weighed four ways.

| way | a slow node | a broken path, as when a phone changes its network |
| --- | --- | --- |
| Dial beside, and keep whichever connection speaks first. Tried: it mends the hiccup. | It loses its clients to any healthy node, which always answers first. | Left at once. |
| The node tells all clients to expect 20 s of silence. Tried: no reconnect at 150% load. | Kept, if it has time to say so. | Hidden for those 20 s, and so is a death. |
| The new node says whether the old one is still a member. Not built. | Kept. | Left only after a silence longer than any slowness, so a minute or more. |
| **The new node has the old one write to the silent connection, and says when it has.** | Kept: it is as late with one as with the other. | Left 3 s later. |

The last has no timer that must outlast a slow node, and the nodes keep nothing for it. Its 3 s let TCP resend a lost packet four times. A slow balancer delays the dial too, so twice
the dial's time is added. It goes by the node's name, so a node that was replaced under the same name, with no reset, costs those 3 s as well.

It needed one more change: a `hello` closed the session's older connection on the same node, which behind a balancer may be any. Now only a `join` or `resume` does.

## What went, and what took its place

| what went | what it was for | now |
| --- | --- | --- |
| Hanging up after an unanswered ping | Leaving a dead node | A dial beside it, and a `probe`. |
| Racing dials, one each 0.4 s | Getting past a dead door quickly | One dial. It has 1 s if there is another door to try, and each timeout gives the next twice as much. |
| Unasked pongs, each 400 ms | Keeping the clients of a node that can't read their pings | The probe keeps them. `behind` spares them the dial: six frames in the first minute, where there were 150. |
| A ping after each 0.7 s of silence, however many were unanswered | | One at a time. |
| Hanging up the old connection at a handover's `welcome` | Having one source of deliveries | Both carry messages until `resumed`. Deliveries have numbers, so two sources do no harm. |
| The gateway's list of replaced connections | Not closing the old connection of a handover to the same node before its client had the `welcome` | A `resume` comes after the `welcome`. |

A handover's messages go on both connections, and not on the old one alone. Otherwise the new door would have to be sent all that is unacknowledged at the moment of the change.

## What it came to

These ran on a busy machine, so they show counts and not times. `starved-balancer.toml` has 5,000 clients, a hiccup of 3 s, and a drain of 1,250 of them through an HAProxy with 90% of the CPU time that it needs.

| | reconnects | dials | drain |
| --- | --- | --- | --- |
| These clients, all asked to hand over within 2 s | 0 | 17,600 | over 90 s |
| The same, asked only as fast as handovers end | 0 | 4,879 | 35 s |

The hiccup cost two dials for three clients. The first row shows that no client can make up for being asked too fast: HAProxy had time for about 75 handshakes a second, and spent it on dials that had been given up.

With a node paused, which sends no reset, clients of all three libraries that only listened were back after 4.5 s. They left a broken path after 5.5 s. A client that is idle now costs a ping, a pong and
an acknowledgement every 3 s, and not every 30 s: 5,000 packets a second for a node with 5,000 of them, by arithmetic. One that sends or hears anything in 3 s costs nothing more.

## A node dies behind that balancer

We then killed one of five nodes during that drain, and everything collapsed: 24,553 dials, 11,749 reconnects, and 41 expired sessions. There were two causes.

**HAProxy's health checks used TLS.** It runs handshakes one at a time, so theirs queued behind a thousand clients' and timed out. All nodes were marked down, and each dial got a full handshake and a 503.
No client can mend that. With gentler dials there were still 8,413 reconnects, and 5,010 if HAProxy also accepted only one connection in a pass. With checks that need no handshake there were none. So the admin port now answers
health checks in plain HTTP too.

**An idle session lost up to a third of its timeout.** Its gateway speaks for it every 40 s, and an actor counted its absence from the last such word. Now it counts from when it learns that the client is gone.

With those mended, we tried how fast a dial's time limit should grow, one run each:

| growth | dials | the longest wait of a client | time to get past two dead nodes behind a balancer |
| --- | --- | --- | --- |
| 1.5 | 9,774 | 47 s | 7.5 s |
| **2** | 7,752 | 30 s | 9 s |
| 3 | 6,780 | 22 s | 12 s |
| 3, and a rest after each timeout (health checks by TCP alone) | 6,021 | not noted | up to 25 s |

A client can't tell a queue from a dial that the balancer sent to a dead node. The last row failed in the simulator, where that happened twice in a row. So only a dial that was *refused* slowly earns a rest.
