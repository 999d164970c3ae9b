# One public address

## The problem

Doors need about four addresses for each node, and a network without source checks. A cloud gives a studio one address. There each drain
closed the plain WebSockets, and an eviction on Kubernetes took 88 s and cut its ten plain clients.

## What was tried

A prototype put the unchanged doors into a VXLAN tunnel, with a script for the rules and etcd for the routes. It replaced four nodes under 100 Go clients, five
times for each row, on two shared cores.

| the address is | broken or hung | slowest answer in a drain, ms | CPU for a packet in and one out |
| --- | --- | --- | --- |
| many doors, as before | 0 | 10 to 51 | 21 µs |
| shared by all nodes, by ECMP | 0 | 15 to 83 | 36 µs |
| held by a forwarder | 0 | 14 to 106 | 52 µs |
| held, behind HAProxy | 0 | 13 to 115 | 60 µs for HAProxy alone |
| shared, behind a balancer that pins flows (one run) | all 100, though each drain said "safe" | | |

The held front costs more than the shared one, but asks least of the network, so it came first.

## Decisions

- **A door stays a door.** Its announcement is a report to the forwarders, and its probe a question to them. The rest of `doors/` is unchanged.
- **Reports are whole, and repeated.** A forwarder keeps the highest generation that a node or the directory has shown it. So a lost message or a late forwarder needs no case of its own.
- **Forwarders are no members.** Members are chosen as replicas, watchers and coordinators, and each such choice would have needed an exception. One record lists
  the forwarders, and copies of it travel with the reports.
- **The nodes judge a forwarder.** Of two forwarders that lose each other, neither can tell which is cut off, and the wrong one would take the address.
  The same reports give the holder a lease, so one that was frozen doesn't run its hook when it wakes. AWS knows no generations, and would obey it.
- **The nodes copy replies during a move.** Without copies the prototype's move cost 1,493 ms, against 14 to 23. It had the old holder make them, which
  needs a hook that returns only after the cloud has switched. AWS's call is asynchronous. With the nodes copying, the old holder just waits until its packets cease.
- **`nft` is a program that we run,** while routes go by netlink. Rules change only with the members, and routes with every door. Each second a machine asks
  the kernel for the rules' generation, and starts `nft` only if that has changed.
- **The tunnel's MTU is a setting,** since a connection that moves keeps the size of its segments. All machines need the same.

## The shared front

It has the same routes and rules, on every node. Reports from all to all would cost 400 nodes half a million messages a second. So a node speaks only when it
needs something of the others: a new one until all take its packets, and a door's source until all have the new route. The prototype's one disaster, the
balancer that pins flows, is caught as a forwarder catches a slow cloud: the machine listens until the address's packets cease.

## What failed

- A forwarder that was stopped while it took the address wrote itself out of the record and ran its hook, in the same tick. It was then called safe while the cloud moved
  the address to it. A story found that with its seventh seed. One that is told to go now begins no announcement while it has a source.
- Seed 105 failed on the day that random seeds got fronts. A late call of the old holder took the address back from a new one that had been told to stop. That one never called again,
  so both waited for ever. Now a holder repeats its call unless it can still hand the address back. The model missed it: with three forwarders, of which one must stay, that order can't arise.
- A drain broke connections while no forwarder held the address. Replies had a blackhole for a route, and without a route a frozen socket can be restored
  neither at its target nor at its source. Replies now always have a route.
- `nft` 1.0.6 can't list two tables in one script.
- The first tests hung whenever a forwarder went. Their clients ran on the router, and had taken their source address from that forwarder's cable.

## Checked by someone else

The steps of [the operator's page](../docs/fronts.md) were followed with its own commands and files, in nine network namespaces, and with a folder in place of the bucket. `decant doctor` found no fault,
before and after the holder's restart and a drain.

In one further run, etcd was killed and the holder lost power while a door's sockets were frozen in a drain. The node wasn't called safe until etcd was back, and no stock client lost its connection.
That took over a minute, so it is not among the tests.

## Measured

The lab drained one of four nodes under 3,000 players, three times each in turn, with a development build on a machine that other work overloaded.
All runs passed, with no handover and no reconnect.

| | the nodes' CPU for a message, µs | main number, ms |
| --- | --- | --- |
| doors | 101, 93, 96 | 3,593, 1,522, 937 |
| a front | 127, 84, 202 | 748, 3,550, 224 |

Both columns vary with the machine's load too much to say what a front costs.

On 32 quiet cores, `drain-one` ran with doors and with a front in turn. All runs passed, with no reconnect.

| | main number, ms | the nodes' cost of a message, µs | cores of the generators |
| --- | --- | --- | --- |
| doors | 35, 46, 57 | 193, 198, 197 | 4.5 to 4.6 |
| `front` | 90, 56, 52 | 231, 231, 230 | 6.2 |
| doors, a few commits earlier | 83, 46, 39 | 200, 188, 185 | 4.4 to 4.7 |
| `arp-front`, beside those | 61, 88, 65 | 220, 226, 217 | 6.0 to 6.2 |
| `front`, beside the first of those | 62 | 228 | 6.3 |

So the medians' main number is 1.2 or 1.4 times that of doors. No change brought that about: an earlier 1.9 was one pair of runs, and runs vary twofold. The cost is 34 µs more, where the goal is 20.

A profile of 4,000 clients on a busy machine shows where it goes. On one machine a `send` carries its packet through every hop before it returns, so the node pays for the forwarder and the router.

| samples of the nodes' threads for clients | doors | `front` |
| --- | --- | --- |
| in `tcp_sendmsg` | 3,845 | 9,496 |
| of those, after the packet has left the node | 2,747 | 7,953 |
| the rest: the node's own work | 1,098 | 1,543 |

Nine tenths of the increase is other machines' work. The guess that the lab's router makes up half of it was wrong: without the router, `arp-front` costs 32 µs more.
Two ways were not tried. Merging the guard's chains into the others would spare a reply 4 of its 12 chains, and by the profile 3 µs at most. Steering the forwarder's packets to another
core would meet the goal on paper, but would also stop charging the node for the clients' kernels, which a run with doors pays for. A real cut needs a path around the forwarder's IP stack, such as BPF.

With 1,600 doors on four nodes and no clients, a drain moved 400 doors in 34 s. With 64, it moved 16 in 1.7 s. In both runs, nodes and forwarders had only the three capabilities, and no root.

## Where the cost goes

Once doors had come down to 20 ms, the front still had 56. These runs of `drain-one` were made in turn on 32 quiet cores. The first of each pair and the
last run were shortened to 21 s, and profiled for 2 s after their drain. The nodes' cost is the lab's usual figure, with etcd and the store.

| | main number, ms | the same outside the drain | nodes, µs a message | generators, µs a message |
| --- | --- | --- | --- | --- |
| doors | 22, 31 | 15, 19 | 179, 177 | 75, 75 |
| a front | 46, 42 | 57, 35 | 234, 231 | 106, 105 |
| a front, after the cuts below | 35 | 37 | 223 | 102 |

**So the goal of 20 µs is missed: a front costs 45 more, and 72 with the generators' part.** That part is real work too, since a generator's `send`
carries its message through the forwarder and the node's tunnel. The main number is 1.1 to 1.6 times that of doors, in one run.

A message takes 2.4 packets from clients and 1.5 to them, with a front as with doors. About half of the clients' are bare ACKs. A client that is mostly idle
acknowledges at once, inside the node's `send`, so the node pays for both ways of each reply.

| the nodes' threads for sockets, µs a message | doors | a front | after the cuts |
| --- | --- | --- | --- |
| netfilter, with the lab router's source check | 1.1 | 13.2 | 10.6 |
| route lookups | under 0.5 | 9.3 | 9.4 |
| queues, veths, the bridge and forwarding | 7.1 | 17.9 | 16.7 |
| into the tunnel, and its queue on the way out | 0 | 8.8 | 9.1 |
| TCP at both ends | 14.5 | 17.0 | 17.7 |
| all else | 19.0 | 25.0 | 24.6 |

No function stands out: a packet passes through four IP stacks in place of two, and through two of them twice. Bridge netfilter is off in the lab, and
the front's packets are not tracked.

**The drain doesn't set the main number.** No kernel counted a retransmission timeout or a drop from its backlog, and players' worst delays are about as long outside
the drain. The likely cause is that a node's sockets take 0.68 cores in place of 0.32, since their thread does the other machines' work too. That is inferred, and not shown.

### What each cut gains

A script built each variant's namespaces side by side, and timed the `send` of one reply with its ACK, in random turns. These are medians of 6,000
on a busy machine. Doors took 17.2 µs, and the front 54.5 and 55.0.

| change | µs saved | |
| --- | --- | --- |
| Fewer chains | 2.5 | Kept. The trial also exempted strangers' packets from tracking, which the product doesn't. |
| VXLAN-GPE, with no Ethernet frame and no chain to rewrite it | 1.3 to 1.6 | Kept. |
| `accept_local` on the tunnel, which spares a lookup while `rp_filter` is off | 1.4 | Kept, though the lab's one profile doesn't show it. |
| No GRO on the tunnel | 2.2 | A real forwarder needs GRO for large answers. |
| The doors' routes in the main table | 1.9, or 1.1 beside `accept_local` | Another program's rule could hide them. |
| No chain at the input hook | 1.9 | Only there does the guard see exactly what the tunnel's socket gets. |
| No chains at the output hook | 1.4 | A firewall would track the tunnel. |
| No tap for ICMP | 0.2 | |
| Forwarding replies at ingress, with nftables' `fwd` | none | In a shorter run. It was the first guess for a large gain. |
| Direct return, on one segment | about 12 of 27 | In that run too. The benchmark's router forbids it, as most clouds do, and a shared front has it already. |

Of the front's 38 µs, the lab's router takes 5, and one more machine that only routes takes 8. Leaving the router out would not meet the goal, so the lab
counts as before. The tunnel and its rules take 25. BPF might spare much of that, but needs a fourth capability, and was not tried.

GPE also ended a cost that the lab can't show, since its clients have 32 addresses. The old device made a neighbour entry for each client's address: 100 for 100,
where there is now one. By default the kernel's table holds 1,024.
