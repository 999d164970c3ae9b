# HAProxy goes on dialling a frozen node

**Found by** a tester, a model; the case `haproxy-dials-a-frozen-node`. **It is open.**

**How it shows.** One of four nodes is frozen. A quarter of its clients need up to 13.6 s to resume.

**The cause.** The node's kernel accepts connections, so HAProxy sees no refusal. Its checks need three timeouts of 2 s, with 2 s between them. Until then a dial can go to the frozen node, which costs 3 s, and the next as much again.

**What was tried,** each in one run of the case with `end-tls.cfg`:

| checks | clients that waited over 6 s | the longest wait |
| --- | --- | --- |
| `inter 2s fall 3`, as in `deploy` | 8 of 30 | 13.6 s |
| `inter 2s fastinter 200ms fall 3` | 8 of 30 | 12.9 s |
| `inter 1s fastinter 100ms fall 2` | 0 of 30 | 5.2 s |

**Why the last wasn't taken.** It works because a check then has 1 s, and from outside a frozen node looks like a starved one. If all nodes need over a second, HAProxy has no server left, and lets nobody in for as long as the overload lasts.
That [has happened](balancer-kept-everybody-out.md) for another reason, and is worse than this wait. It wasn't run on starved nodes. A cluster whose nodes have cores to spare can use those settings.

**Not tried.** A second, patient entry for each node as a `backup`. It would keep the cluster open, but send all logins to whichever node is quick for a moment.
