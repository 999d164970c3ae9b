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
| Racing dials, one each 0.4 s | Getting past a dead door quickly | One dial. It has 1 s if there is another door to try, and each timeout gives the next half as much again. |
| Unasked pongs, each 400 ms | Keeping the clients of a node that can't read their pings | The probe keeps them. `behind` spares them the dial: six frames in the first minute, where there were 150. |
| A ping after each 0.7 s of silence, however many were unanswered | | One at a time. |
| Hanging up the old connection at a handover's `welcome` | Having one source of deliveries | Both carry messages until `resumed`. Deliveries have numbers, so two sources do no harm. |
| The gateway's list of replaced connections | Not closing the old connection of a handover to the same node before its client had the `welcome` | A `resume` comes after the `welcome`. |

A handover's messages go on both connections, and not on the old one alone. Otherwise the new door would have to be sent all that is unacknowledged at the moment of the change.
