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
- A drain broke connections while no forwarder held the address. Replies had a blackhole for a route, and without a route a frozen socket can be restored
  neither at its target nor at its source. Replies now always have a route.
- `nft` 1.0.6 can't list two tables in one script.
- The first tests hung whenever a forwarder went. Their clients ran on the router, and had taken their source address from that forwarder's cable.

## Measured

The lab drained one of four nodes under 3,000 players, three times each in turn, with a development build on a machine that other work overloaded.
All runs passed, with no handover and no reconnect.

| | the nodes' CPU for a message, µs | main number, ms |
| --- | --- | --- |
| doors | 101, 93, 96 | 3,593, 1,522, 937 |
| a front | 127, 84, 202 | 748, 3,550, 224 |

Both columns vary with the machine's load too much to say what a front costs. A comparison on quiet cores is still to be made.

With 1,600 doors on four nodes and no clients, a drain moved 400 doors in 34 s. With 64, it moved 16 in 1.7 s. In both runs, nodes and forwarders had only the three capabilities, and no root.
