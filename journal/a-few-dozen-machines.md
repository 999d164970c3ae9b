# A few dozen machines, at the customer's density

## The questions

[The runs on 200 machines](two-hundred-machines.md) left two questions open. One machine can't answer them: its nodes share cores and a disk, its store isn't replicated,
and a process that is killed there refuses connections, where a machine without power says nothing.

1. **Do nodes with 12,000 actors, 5,000 streams and 1,750 messages a second each bear a third of them leaving at once, in three zones 1 ms apart?**
   The goal is that every check passes, that they are off in 10 s, and that the main number is at most 1.5 times the control. Last time they were overloaded.
2. **How long do players wait when a zone loses power, with its members of etcd and the store?** The goal is 5 s. Last time it was 38 s.

Both depend on each node's load more than on the number of nodes. With 18 nodes, a zone has six, which is enough for a recovery to take the path of many deaths.
`machines-third.toml` and `machines-zone-lost.toml` are the workloads.

**Both goals are near, and neither is met.** Every one of 16 runs passed every check. In the last round the drains took 10.5 to 13.2 s, with 1.0 to 2.5 times the control, and the worst wait after a zone's loss was 4.7 to 5.9 s.

## The machines

43 VMs: 18 of six cores for the nodes, which were told of four; nine of four cores for Garage; three for etcd; twelve for the clients; and the director's. All runs together took 174 core-hours.
A VM's traffic goes through a tunnel on its own cores, and no round trip is under 2 ms, which is the one between zones too. The hosts took up to 3.5 of a VM's six cores away, and their processors differ by up to a factor of two.
The clients had the library's own timings. A zone was first cut off and then lost its power, so nothing answered for it.

**Each round had other machines, so the rounds can't be compared closely,** and no change was timed alone.

## Every run

Each had 1.7 to 2.1 million messages, and checked about 218,000 states. No live node was taken for dead, and only a lost zone's clients reconnected.
583319b2 is from before the changes below. 95dc6524 has them all, and da3441f3 lacks the rule for elections. Both also have other work on drains and handovers.

| code | seed | main number, ms | control, ms | actors gone, s | safe, s |
| --- | --- | --- | --- | --- | --- |
| 583319b2 | 101 | 126 | 131 | 4.1 | 8.2 |
| 95dc6524 | 202 | 89 | 428 | 4.1 | 7.9 |
| | 204 | 184 | 271 | 6.7 | 10.5 |
| | 206 | 413 | 356 | 3.9 | 9.1 |
| da3441f3 | 302 | 163 | 135 | 4.3 | 10.5 |
| | 304 | 164 | 172 | 5.1 | 13.2 |
| | 306 | 362 | 148 | 5.9 | 12.7 |

The handovers set every drain's time. We didn't find out why the last round's were slower. Its generators lagged by 7 to 8 ms at p99, and those of the earlier drains by 2 to 5.
The controls vary threefold, so a single ratio says little.

| code | seed | etcd's leader lost | deaths declared, s | last shard open, s | worst wait, s | slowest login, s |
| --- | --- | --- | --- | --- | --- | --- |
| 583319b2 | 102 | no | 1.6 to 1.7 | 2.9 | 5.06 | 27 |
| | 103 | yes | 2.9 to 3.0 | 4.5 | 5.70 | 21 |
| | 104 | yes | 1.8 to 3.2 | 3.7 | 5.14 | 21 |
| 95dc6524 | 201 | yes | 1.6 to 1.7 | 2.8 | 4.42 | 15 |
| | 203 | yes | 1.7 to 2.0 | 3.3 | 4.59 | 21 |
| | 205 | no | 1.7 to 2.0 | 3.5 | 6.38 | 15 |
| da3441f3 | 301 | yes | 3.4 | 4.0 | 5.35 | 21 |
| | 303 | yes | 2.7 to 2.8 | 3.5 | 4.65 | 21 |
| | 305 | no | 1.7 to 1.8 | 3.7 | 5.92 | 15 |

The times count from the order to cut the zone off, which took about 0.2 s to act. In run 102 we didn't look for the leader, but no node reported an outage.
In run 205 a node that had lost 2.8 cores to its host emptied itself as sick, 15 s after the fault.

## What was mended

**A message put its client's ping off.** In run 102 the last clients came after 4.7 s. A listener dials 3.5 s after the door last spoke. But one that sent a message began to count anew,
so a message after 2.7 s of silence made that 4.9 s. Among 30,000 clients some always do. Such a message now leaves the listener's times as they are, in all three libraries.
Pinging at once was the other way. It would have added a ping to each message that follows two seconds of quiet.

**A watch could stay on the dead member of etcd.** It was given up only 0.5 s after a probe had shown that it lacked a change, and the first changes that it lacked were the deaths.
In run 103 two recoveries began 0.6 s after their deaths, which we take for that. A quiet watch now asks its member for its status, and leaves if the next member answers first.
A plain deadline would have ended the watches of starved nodes too. A node also asks etcd again after 50 ms at first, in place of 400.

**No neighbour read an index.** In run 102 one coordinator began 1.1 s late, while reads of the store hung. An index's read is now hedged like an image's. Its size isn't known, so the first short piece ends it.

## What was taken back

**An election costs a second timeout.** [An outage of etcd doesn't count](bugs/the-end-of-an-outage-killed-sound-nodes.md) towards a silence, since the watcher may have been cut off itself.
We let it count if it lasted at most 3 s, the watcher's own log committed throughout, and another watcher agreed. The deaths were then declared about a second sooner, as runs 201 and 203 show.

The guess was that a log which commits shows its node to be on the larger side. It doesn't: the smaller side may hold its own replicas. A second reader, a model, cut five neighbours of 15 nodes off for 2.8 s in the simulator,
with etcd out for 2 to 2.4 s. Four sound nodes were declared dead in each of ten seeds, and none without the rule. That breaks promise 6. Our own story had cut every link, so no log committed in it.
[The patch](attempts/election-counts-as-silence.patch) is kept.

## What is left

- **The store sets the worst waits.** Each new owner reads 20 to 50 MB, and a player waits for the slowest read of its actor. Garage's members gave up their links to the dead only after 2 to 4.5 s, since an idle link isn't timed.
  In runs 205 and 305 reads also took over a second on average at some nodes, and a member lost over a core to its host. Hedges carry only 1 MB at a time. Nothing is read before a shard opens.
- **Logins are in no worst wait.** A new player who is given the addresses of machines without power loses 3 s or more at each. The lab gives each nearly all addresses, and drops the dead ones only after 3 s.
  We infer that cause from the times, which are all multiples of 3 s.
- **Deaths that are declared one by one** give a dead node several coordinators, and the first three are spread as if they were alone. Run 104 made 139 offers where run 102 made 18, and balancing then moved 14 shards.
