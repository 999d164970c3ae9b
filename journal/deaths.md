# Noticing deaths, and recovering many at once

**The problem.** A crash cost 2.4 s, of which 1.6 s were a timeout. A lost zone cost 4 to 6 s among 99 nodes and 12 s among 198, because a quarter of the dead had lost
two of their three watchers. Each dead node was then cut into 16 shards, and each of those was announced to every member.

## Who notices

| option | verdict |
| --- | --- |
| Eight watchers for each node, as in Rapid | Not built. It takes 53 messages a second from an idle node, where three take 20. Two of eight also agree on a slow node sooner than two of three. |
| **Three, and more only until two are in other zones** | Chosen. Among 1,000 nodes in three zones that is under 3.4 for each node. |
| One change of membership for all the dead | Not built. The writes of one pass share a transaction anyway. A recovery waits one tick before it chooses targets, and only while it must wait for the lease too. |
| Shorter timeouts | Rejected. They are what gives a starved node up. |
| **A refused dial is evidence** | Chosen. No slow process causes one. Any eight nodes can second it, so it needs no zones. |

A firewall can refuse dials for a node that runs. So a refusal proves nothing, and the lease is waited for all the same. The simulator's zones are cut that way in half of the cases.

Watchers in other zones brought a new danger: a zone that is cut off, and still has the directory, can give up nodes of the other two. A watcher whose own log doesn't commit
now waits twice as long. With replicas in three zones, that is exactly the smaller side.

## Slow nodes

A node that fell to 3% of a core on a busy machine was still given up. A quota freezes all its threads at once, so no thread for heartbeats would help. But its kernel still acknowledges
the pings, and a watcher's own kernel knows that. Such a node now gets two timeouts. More would break the 5 s that are promised for a frozen node, which looks the same.
A watcher also waits longer while its own work does. Neither gain was measured alone.

## The lease

With deaths declared in milliseconds, the lease of 1.2 s was all that was left.

| option | verdict |
| --- | --- |
| A lease of 300 ms for all | Rejected. A node starts no turn while its commits take longer than its lease, and an idle one would sync four times as often. |
| **Half of it for a log that is busy and quick** | Chosen. Each append says what it asks for, and replicas remember that. |
| **Read and send the shards while it runs out** | Chosen. A replica answers a seal at once, with what is left of the lease. Only the last message of each handoff waits. |

The price: a sudden stall of all replicas now stops real-time turns after 0.6 s, and not 1.2 s.

## Who is asked when a shard arrives

An actor must not take a client for away whose attach from another node is late. Its node used to ask every member.

| option | verdict |
| --- | --- |
| One node asks all members for everybody | Not built. It still asks every member, and needs an election. |
| Wait 4 s, and then ask only nodes that have said that their mail waits | Built. The news of every dead node's clients came 4 s later, and a move began the wait anew. Two stories failed. |
| **The same without that wait** | Chosen. A node says so after 0.3 s, which is well within the second that a new shard waits anyway. |

This ended a known issue: a node that is behind with other mail no longer delays the news. But a node that can't be heard at all is no longer waited for, unless a holder has lost a client in a handover.

## Spreading the work

Coordinators that all pick the least loaded node pick the same one. So when over three nodes are dead, they deal the live ones out among them, and a restarted node coordinates and takes its own shards.
Having the watchers take turns at every death was rejected: it gains nothing for one death.

## What it came to

One run each at 0a01534e, on 32 quiet cores, with a folder as store and a commit interval of 2 ms. The earlier figures are from ten busy cores, so they flatter the change.

| worst wait, s | before | after | goal | where the time goes now |
| --- | --- | --- | --- | --- |
| `failover`, a crash | 2.4 | 1.49 | 1 | Shards were open 0.47 s after the death was declared. The rest is probably 5,000 clients' handshakes. |
| `failover`, silence | 4.7 | 3.32 | 2.5 | Shards were open 0.12 s after the death was declared. A client that only listens pings after 3 s. |
| `zone-lost`, 99 nodes | 3.6 to 5.9 | 1.17 | 2 | All 33 were declared dead within 0.08 s. The lease of an idle node is the rest. |
| `restart-99` | 10.2 | 5.04 | 6 | The nodes are down for 2 s. The last shard opened 2.2 s after the first start. |

[What the clients then waited for](failover.md) came next.
