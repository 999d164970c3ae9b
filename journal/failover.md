# What a dead node's clients wait for

**The problem.** In `failover.toml` a crash cost 1.5 s and a silence 3.3 s, though [the shards were open](deaths.md) after 0.7 s and 1.8 s. We guessed that clients didn't know where to go. They do: 11,059 resumes took 11,085 dials, and none failed.

## Silence

The dead node's doors are served again 0.1 s after its death is declared, and their new owner resets any packet of an old connection. But a client that only listened sent none for 3 s.

| option | verdict |
| --- | --- |
| The new owner sends each old client a stray ACK, whose answer it resets, as CTDB does | Not built. Every door's list of clients would have to be kept on other nodes. The packet has no valid sequence number, so we expect many home routers to drop it. It does nothing behind a load balancer. |
| A second connection for each client, to hear of deaths | Rejected. It doubles every node's sockets. |
| Less patience after a ping | Rejected. Each hiccup of a second would bring a dial from every client. |
| **An idle ping after 2 s** | Chosen. An idle client pings half as often again. A ping closes nothing, so a slow node still keeps its clients. |

## The lab's own share

Two generators made all 5,000 handshakes of a dead node's clients, and lagged by 367 ms at p99. By the lab's own rule such a run doesn't count for its times. Now a kill or a cut gets a generator for each 500 such clients, and the lag was 7 ms.
Figures from before and after that can't be compared.

One run each, on a busy machine. The two changes weren't timed apart.

| worst wait, s | 2 generators, ping after 3 s | 10 generators, ping after 2 s |
| --- | --- | --- |
| silence | 3.42 | 2.48 |
| crash | 1.46, where the process took 0.19 s to end | 1.76, where it took 0.42 s |

## Doors that are gone

Without doors, after a quarter of 99 nodes had been drained and a zone killed, a few clients took 3 to 9 s to resume. Half of their addresses refused at once, and the pause doubled after each.

| option | verdict |
| --- | --- |
| No pause within a round, and all configured doors in each | Rejected. While a whole cluster is down, each client would dial hundreds of addresses every 2 s. |
| **The pause doubles once for a round of refusals** | Chosen. The first round of nine doors pauses for under 0.2 s in all, where it took 3 to 6 s. A dial that opens or runs out of time still doubles it, since those cost a door work. |

## The simulator's seed 873202077

It fails with a wait of 3.003 s, and that is no failover. One client has seven channels with a backlog, and their actor has a mailbox of 2 KiB and a pool of one byte. The late message never left its client: the window was full, and its
channel waited in line for credit. The checker takes only the channel for the bottleneck in that plan, where the connection is one too. Nothing was changed.

## A story that depended on its draws

With the new ping, seed 4 of `they_go_on_once_that_node_is_killed` failed. Its actor was back after 1.4 s. But the simulator's balancer has no health checks, and 15 s later it sent a new player to the dead machine three times running, which
takes 21 s of the 20 allowed. The story now seats its player at a live node, with the same limit and seeds.
