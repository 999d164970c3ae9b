# Lateness causes no work

## The problem

`fleet-200` fills its machine, and then made more work of being late. On 35 late nodes, knocks, calls (`Waiting`), echoes and `Behind` came to between 5,000 and 19,000 frames a second,
beside 10,000 clients' messages. Their bound grew with the square of the nodes. When 400 idle nodes started on 11 cores, 95% of all pairs had a link after 110 s, and the machine ran out of threads.

## What was chosen

| the work | before | now |
| --- | --- | --- |
| knocks | At each resend, and whenever a peer said nothing for 0.8 s after any mail. That includes deliveries, which need no answer. | The kernel is asked first. A knock goes only if TCP loses packets, or if a peer that owes an answer has said nothing at all for 1.8 s. The second rule is for a proxy between nodes. |
| calls and echoes | Three frames with each owner every 300 ms, while any mail waited. | Only while an attach waits that names a new holder, and every 2 s for one shard. The actor's log already names the node where a client joined. |
| `Behind` and narrowing | Whenever an owner's work had waited for 250 ms. | Only if its mailboxes also hold about 3,000 messages, or its driver puts mail off. |
| resends | From 0.5 s on, and 160 a second, which is half of a light node's own traffic. | On a late node from up to 2 s on, and down to 40 a second. |
| proxies, detours, new replicas | A random node in each tick, and so a new link. | One of 16 contacts, in a cluster of over 64 nodes. |
| changing relays | After 300 ms. | After up to 1.2 s on a late node. |
| renewals of the lease while commits are slow | In each tick. | For an idle log, as often as its empty batches. |
| links | Open for good. | Closed after an idle minute, in a cluster of over 64 nodes. |
| threads of a folder store | Up to 64 more every 3 s, while writes were late and were repeated. | 16 for small writes, and 16 more every 15 s while those hang. |

**No header on a link's writes was built.** The plan was that one would replace calls, echoes and `Behind`. But a header needs a write, and the case that presence must survive is a holder whose only mail for an owner is stuck.
So a frame of its own would have stayed. Asking which mail needs a call removed nearly all calls without a new mechanism, and the echoes and their simulated faults are as they were.

**A link closes without a word.** Only the acceptor closes, since it knows that the other end can dial. An end that has used the link in the last half minute takes the close for a break, dials again, and both send again.
A frame that says goodbye would have had the same race, and needed the same rule.

## Why a starved node lost its connections

Twelve nodes had `fleet-200`'s load for each node, and three were drained. An even squeeze cost no connection, even at a third of the CPU time that they needed. With five nodes at 0.02 cores, which is a fifth of it, two causes showed.

- **A false death, with 2,089 reconnects.** A pass handles all that has come during the last one, and writes to its links only at its end. So passes grew to over 11 s, and the watchers heard nothing for their longest 15 s.
  Now a pass that takes events in for over 0.7 s writes meanwhile. A node that sends anything gets six times as long.
- **One client gave up after 45 s of silence,** at a door whose packets waited at its starved source. That limit stays.

The failed runs of `fleet-200` had 1,754, 238, 42 and 1 reconnects, and a node there has 2,000 connections. So these may be their causes too. Their examples were not kept.

Three smaller changes take work from such a node. The probes of one client that it finds in one pass cause one write. It tells clients to wait for as long as two passes take, and goes on answering pings from the clients' thread for as long as its peers would wait.
And by reading, a probed connection was closed as quiet although its packets waited in the node's own moving door.

These are single runs of test builds, on six cores of a machine with a load of over 100. So they show no gain in time, and each change's own gain is unmeasured.

| workload | code | main number, s | dials | reconnects |
| --- | --- | --- | --- | --- |
| 12 nodes, five at 0.02 cores for 60 s | the table's changes | 70 | 50,559 | **1** |
| | and pings answered for longer | 70 | 50,992 | **2,089**, by a false death |
| | all | 72 | 43,634 | 0 |
| 16 nodes at 0.08 cores for 30 s, both at the same time, with generators that lagged by over 2 s | before | 40 | 5,496 | 0 |
| | all | 36 | 4,206 | 0 |
| `overload-300` with `--quota 0.25`, both at the same time | before: a drain of 9.4 s, 222 MB | 58 | 1 | 0 |
| | all: 10.5 s, 233 MB | 65 | 46 | 0 |
| `starved` with `--quota 0.2`, both at the same time | before: a drain of 16.0 s, 293 MB | 120 | 62 | 0 |
| | all: 15.2 s, 297 MB | 119 | 398 | 0 |

Two runs **failed** while the machine had a load of 200, and the old code did not run beside them. `starved` then took a quota of only 0.069 cores, missed its drain's deadline, and had 11 clients give up after a minute of silence.
`failover` had 487 reconnects at the node that had been cut off, whose clients had not got away before it restarted. At a load of about 100 it passed twice, with worst waits of 23 s and, after a shorter warm-up, 5.8 s. The old code had 7.2 s.
Neither `fleet-200` nor 400 idle nodes have run with these changes. The cause of the folder store's threads is from reading the code.

## Wrong guesses

- That the dials of a starved node's clients came from pings which the clients' thread left to a late loop. Mending only that left the dials at 51,000. At a fifth of its CPU time that thread can't even write its deliveries.

## What is left

- **A starved node can still cost a connection,** if it can't write to that for 45 s. It takes a fifth or less of the CPU time that the node needs.
- **A client that waits pings every 0.7 s,** unless its own node is starved. With waits of 2 s that is three pings for each message. The libraries could double that pause up to the idle one, which is a change of the documented protocol in four places.
- **After `flowing` a client probes every 0.5 s,** and a door whose packets are late answers that to all its waiting clients.
- **Writes to links are no cheaper.** With 200 nodes a link carries about 1.5 messages a second each way, so there is nothing to batch, and TCP's acknowledgement is due before the answer. Only fewer hops or fewer links help.
