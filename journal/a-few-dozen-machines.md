# A few dozen machines, at the customer's density

## The questions

[The runs on 200 machines](two-hundred-machines.md) left two questions open. One machine can't answer them: its nodes share cores and a disk, its store isn't replicated,
and a process that is killed there refuses connections, where a machine without power says nothing.

1. **Do nodes with 12,000 actors, 5,000 streams and 1,750 messages a second each bear a third of them leaving at once, in three zones 1 ms apart?**
   The goal is that every check passes, that they are off in 10 s, and that the main number is at most 1.5 times the control. Last time they were overloaded.
2. **How long do players wait when a zone loses power, with its members of etcd and the store?** The goal is 5 s. Last time it was 38 s.

Both depend on each node's load more than on the number of nodes. With 18 nodes, a zone has six, which is enough for a recovery to take the path of many deaths.
`machines-third.toml` and `machines-zone-lost.toml` are the workloads.

## The machines

43 VMs: 18 of six cores for the nodes, which were told of four; nine of four cores for Garage; three for etcd; twelve for the clients; and the director's.
A VM's traffic goes through a tunnel on its own cores, and no round trip is under 2 ms, which is the one between zones too. The hosts took up to 3.5 of a VM's six cores away, and their processors differ by up to a factor of two.
The clients had the library's own timings. A zone was first cut off and then lost its power, so nothing answered for it.

## The first round

All at 583319b2. Every run passed every check, with 1.7 to 2.1 million messages.

| seed | what happened | outcome |
| --- | --- | --- |
| 101 | Six nodes drained at once. | Main number 126 ms, against 131 ms. The actors were gone after 4.1 s, and the connections after 8.2 s. |
| 102 | A zone was lost, without etcd's leader. | The worst wait was 5.06 s. |
| 103 | A zone was lost, with the leader. | 5.70 s |
| 104 | The same. | 5.14 s |

We had expected the store to set the worst waits again. It held reads up for one to two seconds, until its members had given up their links to the dead. But two other causes were larger.

## What the waits were made of

**A message put its client's ping off.** In run 102 all shards were open after 2.9 s, yet the last clients came after 4.7 s. A listener dials 3.5 s after the door last spoke. But one that sent a message began to count anew,
so a message after 2.7 s of silence made that 4.9 s. Among 30,000 clients some always do. Such a message now leaves the listener's times as they are, in all three libraries.
Pinging at once was the other way. It would have added a ping to each message that follows two seconds of quiet.

**An election cost a second timeout.** In run 103 etcd had a leader again after about 1.4 s, and the deaths were declared after 2.9 s. [An outage doesn't count](bugs/the-end-of-an-outage-killed-sound-nodes.md) towards a silence,
since the watcher may have been cut off itself. Now it does count if it lasted at most 3 s, the watcher's own log committed throughout, and another watcher agrees.
Counting longer outages too would give up nodes whose links return a moment after etcd. A node also asks etcd again after 50 ms at first, in place of 400.

**A third of the watches were on the dead member.** A watch was given up only 0.5 s after a probe had shown that it lacked a change, and the first changes that it lacked were the deaths.
In run 103 two recoveries began 0.6 s after their deaths, which we take for that. A quiet watch now asks its member for its status, and leaves if the next member answers first.
A plain deadline would have ended the watches of starved nodes too. HTTP/2's pings won't do, since etcd allows one in 5 s.

**No neighbour read an index.** In run 102 one coordinator began 1.1 s late, with reads of the store that hung meanwhile. An index's read is now hedged like an image's. Its size isn't known, so the first short piece ends it.

**Left alone.** Deaths that are declared one by one give a dead node two or three coordinators, and the first three are spread as if they were alone. Run 104 made 139 offers where run 102 made 18, and balancing then moved 14 shards.
