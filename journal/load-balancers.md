# Behind a load balancer

*Partly superseded. A draining node now [refuses connections](deadlines.md), and no longer waits for logins to stop.*

Most studios run behind a load balancer, where no socket can move. The first version could be set up that way, with the one URL
as every node's `clients.url`, but a drain through HAProxy then broke 2 of 100 connections.

## What went wrong

A balancer learns of a drain from its health checks, seconds late. Until then it sends the draining node new connections. If it
picks the node with the fewest, as is usual for WebSockets, it sends that node nearly all of them.

- **A handover came back to the node that it was leaving.** The node closed the old connection at once, and that news could reach the
  client before its welcome. With that behaviour put back, the test with slow health checks loses 83 connections among 40 clients.
- **A node that had emptied refused logins**, and was called safe while the balancer still used it. With that put back, the test of
  SIGTERM fails at a refused login.

## What we chose

| option | verdict |
| --- | --- |
| Stop listening when the drain begins | Not built. HAProxy would try another node, but a balancer that only passes packets gives the client the reset. |
| Refuse a handover that comes back | Not built. A client whose old connection has died, behind a balancer that always picks the same node for it, would be locked out. |
| Serve it, leave the old connection for the client to close, and ask again | Chosen. It is right under any balancer, and no client library had to change. |
| Wait a set time before the first handover | Chosen as `balancer.notice_ms`. A node can't see how many failed checks its balancer waits for. |
| Stay unsafe until no client has come for 3 s | Chosen too, for a time that is set too short. It only helps while clients keep coming. |

The client's address is taken only from listed proxies. From those the PROXY header is required, since a node that guessed would let
clients write it themselves.

## What it costs

[The benchmarks](first-design-benchmarks.md#through-haproxy) have every run. The goal was a main number within twice that of doors, and it was
met in only 5 of 11 pairs.

The first runs had stalls of 70 to 105 ms, 3 to 5 s after the node was switched off. We guessed that they were log trims, which a
longer drain's window would take in. That was wrong, or not the whole cause: with trims put off, one run of three still had 130 ms at
the same time. Three runs with doors that lasted as long had none. We haven't found the cause.

The seconds in which clients handed over, at 500 a second, looked like those before and after. So we doubled the rate, and the drain
went from 17 s to 12. The runs after that were on a busier host, so they don't show whether the main number gained.

## The doctor

`decant doctor` makes a connection one step at a time, because the step that fails says what to change. It has the nodes try etcd
and the object store themselves, since the operator's machine may reach what a node can't. Its test of clocks first used libfaketime,
under which a node hung at its start. It now preloads a few lines of C.
