# Two hundred machines, in three zones

*Partly superseded. [Later runs of 18 nodes](a-few-dozen-machines.md) bore the full density, and lost a zone with a worst wait of about 6 s.*

## The question

On one machine of 32 cores, `fleet-200` runs out of CPU and its players wait 14 s. The [one earlier run on 200 machines](lab-across-machines.md#what-two-hundred-machines-found)
failed, with 4,172 reconnects. So only more machines can answer this:

**With cores and disks of their own, do 200 nodes keep a roll and 50 drains at once within 1.5 times their control, and survive the loss of a zone's power, with no other reconnect?**

**They survive it, but the ratio is missed.** The last run passed every check, with no other reconnect. Its roll had 2.5 times its control, and its 50 drains 3.0 times.
The run before it, on quieter machines, stayed under its controls until the fault, but failed for three clients that found no door. At six times the messages, the same machines were overloaded, and the run failed.

## The machines and the load

Each node had a VM of its own. A VM's traffic goes through a tunnel with one thread, so several nodes on one VM would have had less network each. The store's members, etcd,
the clients and the director had 56 more. The VMs' speeds vary by up to a factor of two, and their hosts take cores away. No delay was added between zones.
The zone was first cut off and then lost its power, so nothing answered for it. All runs together took 854 core-hours.

`machines-200-zones.toml` has the players of `fleet-200`. That is **5,000 actors, 2,000 streams and 300 messages a second for each node**, with the libraries' own pings.
Such a node's VM already sends and receives 18,000 packets a second, and one with a hot room 40,000. `machines-200.toml` has eight times the messages, and wasn't tried again.

## Every run

| run | nodes, and the cores of each | code | outcome |
| --- | --- | --- | --- |
| 1 | 12 of 2 | 06a217cc | It never started. Garage 2.2.0 refuses the lab's key, so use the version that the lab's page names. |
| 2 | 12 of 2 | 06a217cc | Passed. Three drains at once took 7.7 s, with a main number of 122 ms against 47. The zone's worst wait was 10.7 s. |
| 3 | 200 of 3 | 06a217cc | It never started. Garage's members missed each other for two minutes, and one then had an empty layout. |
| 4 | 200 of 3 | 06a217cc | **Stopped** after 350 s of traffic, without a report. One drain took 3.7 s, five at once 12 to 18 s, and fifty 55 s. So the zone died amid the drains, and the store then lost its quorums. |
| 5 | 12 of 2 | with a window for each destination, and the store's new timeout | Passed. The drains took 5.2 s, with a main number of 519 ms against 138, which came 9 s after their end. The zone's worst wait was 10.4 s. |
| 6 | 200 of 3 | also with doors in other zones; about 2b70a059 | **Failed**, with 7 unanswered of 13.7 million messages, and one state that differed. It had no other reconnect and no false death. |
| 7 | 200 of 4 | with all that follows; about 1108e8f5 | **Passed**, with 13.7 million messages and 496,042 states checked. |
| 8 | the same machines | the same, with `machines-200-lighter.toml` | See [below](#the-earlier-run-repeated). |

"About" a commit means these changes on a somewhat older base. The runs of 12 had the same load for each node, and one hot room.

| | run 6 | run 7 |
| --- | --- | --- |
| cores that the median VM lost to its host; VMs that lost over one | 0.12; 9 | 0.42; 32 |
| quiet median; p99 | 11; 197 ms | 17; 148 ms |
| the hot room's node: main number (control); drain | 216 (496) ms; 3.3 s | 345 (481) ms; 4.3 s |
| the roll: main number (control) | 151 (387) ms | 940 (381) ms |
| its usual and its slowest drain | 3.4; 26 s | 5.7; 15 s |
| 50 at once: main number (control) | 2,895 (393) ms | 1,497 (493, and later 307) ms |
| their usual and their slowest drain | 7.1; 36 s | 10.5; 19 s |
| the zone: until the p99 was under 0.5 s; the worst wait | 7; 31 s | 9; 38 s |
| nodes that emptied themselves as sick | none | 46 times |

- In run 6 the slowest of the 50 drains was so late that its window took in the zone's loss. Before that, no delay during the roll or the 50 drains was over 262 ms.
- The controls of run 6 flatter it, because its first minute was its noisiest. Between its roll and its 50 drains, the worst delay was 212 ms. So run 7 got a later control too, but its roll lasted until then.
- The room whose state differed in run 6 is the one that a stranded client's unanswered message was for.
- In run 7, some nodes had emptied themselves before their order came. The two peaks that set its main numbers came with commits of 0.4 to 0.8 s, on nodes that lost 0.7 to 1.9 cores to their hosts.
  One run can't tell their part from the drains'.
- In both, the timers that were latest after the zone's loss were all on nodes that used one member of the store. We take its slowness for the cause of the worst waits.

## What they showed, and what was mended

**All drains shared 32 open handovers.** A handover took about 50 ms, so five drains had 140 a second each, and fifty fell to their deadline's floor. That limit was meant for a balancer, or for
the few empty nodes that every drain names first. It now holds for each drain and each destination, and such a drain asks 32 nodes for their loads in place of 8.
From run 4 to run 6, five drains fell from 15 to 3.4 s, and fifty from 55 to 7.1 s. A larger shared window wasn't tried, since it would let the drains overwhelm empty nodes again.

**The pressure could stay high for good.** Two drains of run 6 fell from hundreds of clients a second to 39 just as their last shard left. A node measured its pressure only when its log committed,
and a drain closes that log. The pressure now falls without commits. Run 7 had no drain over 19 s. Our first guess was the store, since both nodes used slow members.

**Clients dialled the dead zone.** A third of the doors that a node named were in its own zone, and each silent door doubled the next dial's time. With 8,000 clients to resume, that cost 10 s.
A node now names doors in other zones first. In run 6, all but 172 of the zone's 133,000 clients had a new connection within 6 s.

**The rest had lost that list, or never had one.** A `handover` replaced the doors of the `welcome`, and returning nodes were inviting clients just then. We infer from the times of their dials that their targets died too.
One of them, and two new logins, were still dialling after 90 s. The three libraries now keep both lists, and doors that don't open in 3 s count only once in a round. Run 7 stranded nobody.
These two changes weren't measured apart. Shorter dials still double each time, or an overloaded cluster would get many more of them.

**The lab's store.** In run 4, Garage had 18 members and 1 s for any request. Slow members missed that even before the fault, and after it two replicas had no slack.
Now it has its default, and the kernel ends its links to silent machines after 1.5 s. It also got 42 members, of which 28 shared their VMs with clients. So runs 6 and 7 had a better store than run 4.
On the busy hosts of run 7, that timeout also ended 75 links to live members.

**Mended later, and tested only in the simulator.** Nodes whose uploads failed, and their neighbours, proved the store every 2 s in place of 30. Over half of the requests that failed in run 4 were such proofs, so they fed an overload.
A proven node now writes and reads one object instead. A read that has taken 500 ms also goes to a neighbour. [A second read by the node itself](attempts/hedge-on-another-connection.patch) was not kept, since it may reach the same member.
That first went too far: a bucket that came back from an outage as a copy was used for up to 30 s, where a proof had followed at once. So a node that the store has itself refused for 2 s proves it again. Its neighbours don't.
A slow member of the store still makes its nodes empty themselves, which is more work for it.

## The earlier run, repeated

Run 8 was `machines-200-lighter.toml` as before, with 12,000 actors, 5,000 streams and about 1,750 messages a second for each node. 43% of the clients ran beside the nodes, the store had 42 members, and one node lost power at 150 s.
The VMs were 84% busy at the median, with 60,000 packets a second each way. Nodes emptied themselves 81 times in the first five minutes.

**Most drains took 40 to 56 s**, which is their deadline's floor, and the slowest 78 s. The earlier run's took 3 to 19 s, at fixed rates and on other machines. So the roll lasted until 590 s, and
overlapped the fault and the 50 drains. We didn't find out whether the pressure or the window of handovers held them back.

**It failed, and its delays were far worse than the earlier run's.** Its 5.4 GB of records were too much for the director's 16 GB of memory, so we merged the clients by quarters.
Three were done when the machines' time was up. **The fourth quarter and the actors' final states were not checked.**

| | first | second | third |
| --- | --- | --- | --- |
| messages, with none lost, repeated, reordered or unanswered | 54,272,489 | 53,845,467 | 53,792,724 |
| reconnects | 8 | 13 | 10 |
| main number | 155 s | 156 s | 170 s |
| the control of 50 at once | 75 s | 67 s | not recorded |

The earlier run had 4,172 reconnects and a false death, and this one had no false death. But it was overloaded before its first event: the quiet median was 50 ms and the p99 1.6 s, where the earlier run had 31 and 157 ms.
One commit took 92 s, on a node that often lost over two of its four cores to its host. We can't tell how much of that is the machines and how much the code.
The node that lost power had begun to empty itself 87 s before, so that fault showed little.

## A zone that is lost in a drain

Since 1e8bab76, `zone-lost-in-a-drain` could pass although all its drains had ended. Its fault now lands while a move is parked, 1 s after the drains' orders and not 3 s, and all 16 nodes of the zone must still run.
