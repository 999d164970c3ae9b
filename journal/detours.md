# Any message can go through a third node

## The problem

While two zones had lost only each other, one death in five was never recovered, and with a death soon after the cut sound nodes were declared dead too. A tester found both on real nodes.

Only some messages took [a detour](bugs/two-nodes-cut.md), and only mail looked for one. A recovery's seals and reads took none, so a coordinator in a cut zone heard one replica. A log took a detour only if mail had found it.
Each new case had added a variant to `Freight`, which copied twelve variants of `Traffic`.

## What was chosen

- **Each message names its way,** in two bytes if that is direct. `Context::send` sends everything by the detour, except what is there to try one way: pings and knocks. Any of these messages has the link checked if nothing comes back.
- **Ways are numbered,** and a receiver drops what an earlier way brings late. So a change of the way is a new link for every part, and no protocol has to bear reordering. Without that, each of about twenty sorts of traffic would need its own argument.
- **A watcher's question through others is a knock,** and the answer says whether the node's log commits.
- **A detour is found in about 1 s,** where it took 1.5 s or more. A recovery can need two in turn, one for the seal and one from a gateway to the new owner. TCP has sent a lost packet again twice after 0.41 s, so the kernel is asked after 0.5 s.
  Each round of knocks tries a node of a third zone, which a random node is only one time in three.

| way through a third node | now |
| --- | --- |
| detours of mail, logs and balancing moves, each with its own rule | one rule |
| the watchers' inquiries | knocks |
| the log's proxy; reading the store through a neighbour | They stay. They reach etcd and the store, and no node. Their own messages take detours. |
| the admin API's detours | They stay. They are HTTP between admin ports, and work while a node's loop stands still. |

## What failed on the way

Both came from the story in which a node dies at the very moment of the cut.

- **A log needed longer for its detour than its watchers waited.** One replica had died and the other was across the cut, so the node answered that it didn't work, and was declared dead after 1.6 s. Such a node now gets two timeouts, as a frozen one does.
- **All witnesses of the third zone were the node that had died.** Neighbours on the ring share their replicas. Behind a firewall that refuses dials, two sound nodes were gone within a moment. A watcher whose packets are lost now also asks two nodes of a third zone.

The simulator's new fault found a third flaw, in one of 600 seeds. A node whose measured neighbours were all across the cut took their missing pongs for its own slowness, and emptied itself. Such links no longer count in its checkup.

Three older stories used a cut to stand for a slow link or a lost message. A detour now gets round those cuts, so two of the stories slow the link, and one drops the detoured move.

We did not let pings take detours. A node that reaches only a draining one can't commit, and must be replaced though its pongs would arrive.

## Figures

| | before | now |
| --- | --- | --- |
| 12 real nodes; the death that has most coordinators in the cut zones, 4 or 6 s after the cut | not recovered in 6 of 6, among 15 nodes | 1.4 to 2.2 s in 6 |
| a random death at the moment of the cut | | 1.6 to 2.2 s in 4 |
| players' longest wait from the cut alone | about 2 s | 1.0 s |
| 15 simulated nodes, 100 seeds, half of them with the death at the moment of the cut | | 1.4 to 4.2 s |

No sound node was declared dead in any of these.

A tester, a model, had cuts flap under constant moves, drains and kills of the third node. Nothing was lost, repeated or reordered in 660,000 answers and 130,000 letters.
**One wait was 5.47 s,** after a one-way cut and the death of the third zone's node, on cores so overloaded that the test itself ran 1 s late. Three other such deaths took 2.7 to 4.1 s.
It was not traced. By reading, an offer of a shard that is lost before its detour is found costs 2 s, since no offer is repeated on a new way.

## What it costs, and what is left

- A move that is under way when its way changes is called off and tried again, as after a broken link. That now takes a cut of 1 s, where a link breaks after 2 s.
- The kernel is asked about more links, since any message counts, and sooner.
- Each detour is tried five times a second from both ends, for as long as the cut lasts.
- **A client whose node can't be heard at all is still in doubt only after a minute.** A cut between two nodes doesn't cause that, since a detour is found. It takes mail that is stuck, or a lost node that nobody can declare dead.
  The actor's node would have to send an `Echo` every two seconds to each node that holds a client of a kind with `PRESENCE`. That needs no new message, but it is traffic between all pairs of an idle fleet, and a late fleet would doubt all its players at once.
