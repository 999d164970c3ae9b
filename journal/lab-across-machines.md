# The lab across machines

*Partly superseded. The lab works as described. Its clients then [gave up on a slow node](silence.md), and handovers had fixed rates in place of [the pacer](deadlines.md).*

**The problem.** On one machine, 200 nodes share a disk and need a commit interval of 49 ms, so their delays say little about a fleet.
`decant-lab push` could load other machines, but knew no workload, no event and no main number.

**What was chosen.** Each machine starts its own part from the same files and seed, and the lab runs no command elsewhere. Three ways
of keeping the parts in step were weighed. Only the last was built.

| way | why not, or why |
| --- | --- |
| A timetable alone | No client may log in before every actor is seeded, and no actor may be checked before every client has left. Both waits would have to be sized for the worst case, on machines that are paid by the minute. |
| Notes in the cluster's etcd | It adds load to the service that is being measured, and stops working in the outages that workloads ask for. |
| A notice board on the director | One small TCP service also gives a common clock and gathers the records. |

A node's own machine kills it once it says that its drain is safe. The director may therefore never see that status, so it also counts the
switch-offs that each machine posts. Victims of faults are drawn from the seed, so each machine knows its own.

**Clocks.** A broadcast is sent on one machine and heard on another, and a timer's is stamped by a node's wall clock. A skew of tens of
milliseconds would be as large as the main number's target. So each part adopts the director's clock, and timers' stamps are corrected for
their node's machine. The first test of this could not fail: it looked for huge delays, but a stamp that is 1,000 s off falls outside the
timed span, and is never counted. It now counts the broadcasts that were timed.

**The rehearsal.** Ten virtual machines of 2 cores, joined by tunnels that use those cores: seven nodes, two loads, and one for the director
and the store. The three members of etcd shared the last three. One node's clock was set 2 s ahead. These are single runs, made before
snapshots moved to the object store. They show that the lab works, and their delays are no benchmark.

| run | what happened |
| --- | --- |
| 16,000 streams; five drains, four of them upgrades; a kill | The loads' machines were too small, and sent up to 8.4 s late (p99). Of 1,727,351 messages none was lost. The run **failed** with one reconnect: a new client was in its handshake with a drained node when that node was switched off. |
| 5,000 streams; two drains, with a loss of power on another node during them; the store down for 3 s | It failed with 935 reconnects, as it must when the lab doesn't know of a fault. Merged again with `--fault`, it had no error in 562,550 messages, and a worst delay of 2.65 s. |

The clocks were set within 3.3 ms in both. The first run's records took 38 MB.

**An overloaded run ends.** `stampede.toml` on one machine of 4 cores, which is far too few, ended after 207 s with a report: a drain of 46 s,
delays of up to 104 s, 7,314 reconnects, and no message lost.

## A store that survives a loss of power

SeaweedFS, as the lab starts it, neither syncs nor replicates. Garage has a setting for each, so the lab runs that across machines, and SeaweedFS's own
settings weren't tried. Garage cost several runs:

- It doesn't sync the file that lists its members. After a loss of power everywhere, it served nothing, and all actors waited. The lab now keeps a synced copy.
- It needed two minutes to give up on members without power, and reads that had asked them hung meanwhile. With zones, the lab now gives its requests 1 s.
- It reads a whole block of 1 MB for each actor that wakes, so checking 200,000 actors took 157 s on six members. Blocks of 128 KB made its writes too slow.

The nodes uploaded about 2 MB a second each, or 700 bytes for each message of 64 bytes. Most rooms change in every checkpoint. That was left as it is.

## What fifty machines found

**A drained node cut a handshake.** The first rehearsal's one reconnect was a client that reached a node as it was switched off. An empty node now hangs
up on new clients before it answers them, and waits up to a second for the handshakes under way before it calls itself safe.

**A move could stall a link for 5 s.** In two runs, a few players waited 4.8 to 5.7 s during a drain, and no node had recorded a stall. All of them had
their stream on a move's target and their actor on its source. That network carries packets of 60,000 bytes, and `ss` showed that after many small
messages a link's window had shrunk to 56,320. We infer that TCP then sent one packet for each probe, every 200 ms, with the players' mail behind the move. Links
now use segments of at most 16 KB. In the first 51 drains of the later run of 200, the worst delay was 2.0 s.

**An overloaded store stored nothing.** Each upload had 3 s and a second for each 4 MB. When 50 nodes together were too much for the store, all gave up
halfway and began again, and after 110 s without any traffic their uploads still failed. Uploads now get more time after others were late. That has a test, but the
overload wasn't repeated on machines.

A wrong guess came first. Reads timed out too after the loss of a zone, so each late request cost the node one of its connections to the store. The worst
delay rose from 34 s to 90 s. Probably those reads hung on dead members and not on load, and the few connections that were left hung with them. That was taken out.
Reads still have a fixed deadline, and a store that is too slow for it wastes much of its work.

**Left alone.** If two of a node's three watchers die with it, it is declared dead only in a second or third round. When a zone was lost, the last one took 5.6 s.
Clients that vanish without closing their connections hold a drain by handover until TCP gives them up, unless `clients.cut_after_ms` is set.

## What two hundred machines found

[The last section](#the-figures-of-those-runs) has the figures.

**Many drains overwhelmed the emptiest nodes.** A drain asks 2,000 clients a second to hand over, and named the emptiest node to each. Just after a roll, 50 drains all
named the same few nodes. Their commits took up to 4.8 s, one was taken for dead, and 4,172 clients gave their connections up. Now each drain names a node only for its own part of a
round, so that all together send it no more than one drain would. On 12 nodes, five drains at once had a main number of 82 ms before and 73 ms after, in one run each.
That shows no harm and little else. There was no second run of 200.

**The tunnels set the limit.** Each VM's tunnel is one thread. With 31,000 streams on a generator's machine, all of those threads were full, and with 19,000 a quarter
were. With 11,000 the run of 50 worked, so the other clients were put beside the nodes. On 200 machines the same share was too much at the full rate.
We didn't find out there whether the generators' tunnels or the nodes' gave out first.

## Every run

Nodes had VMs of 4 cores. Unless a row says otherwise, each had 12,000 actors, 5,000 streams and 2,500 messages a second or a little more, and the idle ping was 1 s.
Two more runs ended at their start, because the store wasn't ready.

| nodes | run | outcome |
| --- | --- | --- |
| 10 | Five drains. | Passed, with 2,582,748 messages. The quiet median was 17 ms. |
| 50 | 31,000 streams for each generator's machine. | Stopped: the tunnels were full. |
| 50 | 19,000 streams for each. | Stopped: three tunnels of 13 were full, and four drains took over 90 s. |
| 50 | 11,000 for each, and the rest beside the nodes; 43 drains and a loss of power. | Passed, with 19,015,993 messages. It showed the stalled link. |
| 50 | Three zones, and the loss of one. | Failed. No error in 9,498,640 messages, and a worst delay of 34 s, but the check of the states timed out. |
| 50 | The same, with fewer connections to a late store. | Failed, with a worst delay of 90 s. Clients gave up after 30 s without answers, so 29,359 messages count as unanswered and 7,906 as lost. The five examples of the latter were all sent through the player's own actor, which a goodbye to the room can overtake. The states weren't checked. |
| 50 | Three zones, 60% of the load, 25 drains, and then no power anywhere. | Failed: Garage lost its list of members. |
| 50 | The same, with that list kept. | Failed with 27 reconnects, and no other error in 7,791,093 messages. The roll's main number was 132 ms, and the worst delay after the fault 42 s. |
| 50 | Three zones, and a store with blocks of 128 KB. | Failed before its traffic: the store was overloaded. |
| 200 | Half a million messages a second. | Stopped, with drains of up to 45 s and one that hadn't ended. |
| 200 | 353,000 a second, and a ping of 5 s; 111 drains and a loss of power. | Failed with 4,172 reconnects, and no other error in 75,119,600 messages. |
| 12 | Three zones, and the loss of one. | Passed, with 2,564,265 messages. |
| 12 | Three zones, and no power anywhere. | Passed, with 2,051,997 messages. |
| 12 | One drain and then five at once, before and after drains shared their targets. | Both passed. |

## The figures of those runs

200 nodes ran on 200 VMs of 4 cores, with the default configuration, 2.4 million actors and a million streams. Clients handed over, and every
drained node was stopped. In 75 million messages none was lost, repeated or reordered, and all 1.2 million states that were checked were right.
**Every goal for delay was missed, the full rate could not be run, and the run failed**, with 4,172 reconnects besides the lost machine's. Those that the report shows came when 50 nodes drained at once.

The VMs' traffic goes through tunnels, each on one thread of its VM, which cost at least as much CPU as the node did. A round trip took 2 ms at least, the
VMs' speeds vary by up to a factor of two, and some lost over a core to their hosts. So **even the controls miss the goals several times over**, and
these are not Decant's delays on a real network. Compare each event with its control, which times the same kind of players while nothing happens.

At half a million messages a second with an idle ping of 1 s (`machines-200.toml`), the busiest tunnels were at 80 to 90% of their thread before
any event. Drains then took 9 to 45 s, the first had not ended after 75 s, and the run was stopped without a report. The run below
(`machines-200-lighter.toml`) had **353,000 messages a second and a ping of 5 s**, and ran once. etcd had three VMs. 51 more ran a replicated store and 56% of the
clients. The other clients ran beside the nodes, because those 51 tunnels couldn't carry them all.

![Delay over time on 200 separate machines](machines-200.svg)

| event | figure | goal | result | control | verdict |
| --- | --- | --- | --- | --- | --- |
| one drain, with a hot room | main number | 50 ms | 218 ms | 231 ms | **missed**, though no worse than the control |
| | drain | 5 s | 2.7 s | | met |
| a roll of 50 nodes, five at a time | main number | 50 ms | 768 ms | 239 ms, for 25 nodes | **missed** |
| | slowest drain | 10 s | 9.9 s | | met |
| 50 drains at once | main number | 100 ms | 5,898 ms | 301 ms | **missed** |
| | slowest drain | 15 s | 18.8 s | | **missed** |
| | an outside reader's p99 at etcd | 25 ms | 82 ms | 28 ms | **missed** |
| | reconnects; live nodes taken for dead | 0 | 4,172; 1 | | **missed** |
| a machine loses power during a further roll of 10 | worst delay | 3 s | 7.1 s | 0.4 s | **missed** |

Before the first event, the median delay was 31 ms and the p99 157 ms. A node used 0.55 cores and at most 428 MB, and a message cost 365 µs of CPU.
The machines' clocks were set only within 43 ms, which may add as much to a broadcast's delay.

The 50 drains sent their clients first to the few nodes that had just come back empty, and overwhelmed them. Drains that run together now share
each target's rate. [Later runs](two-hundred-machines.md) have that.

Smaller clusters ran at the same density, with the full rate and a ping of 1 s. Zones were 4 ms apart for a round trip. Each row is one run, and
[the table above](#every-run) has all the others.

| nodes | what happened | main number (control) | worst delay after the fault | verdict |
| --- | --- | --- | --- | --- |
| 10 | The node with the hot room was drained in 2.8 s. | 118 ms (80 ms) | | passed |
| 50 | The same took 2.7 s. | 232 ms (281 ms) | | passed |
| | A roll of 15, five at a time, with no drain over 7.7 s. | 325 ms (274 ms) | | |
| | 12 drains at once took 12.3 s. | 601 ms (280 ms) | | |
| | A machine lost power during another roll. | | 3.3 s | |
| 50 in three zones | The node with the hot room was drained in 4.5 s. Then a zone was lost, with its members of etcd and the store. | 183 ms (137 ms) | 34 s | **failed**: every message was answered, but the store was too slow to check the states in time |
| 50 in three zones, at 60% of the load | Nodes, etcd and the store all lost power for 6 s. | | 42 s | **failed**: every message and state was right, but 27 clients had to reconnect once more during the recovery |
| 12 in three zones | The node with the hot room was drained in 2.5 s. Then a zone was lost. | 109 ms (117 ms) | 8.1 s | passed |
| 12 in three zones | Nodes, etcd and the store all lost power for 5 s. | | 12.9 s | passed |

The two runs of 12 came after the fixes that the runs of 50 led to, and their store had four times as many members for each node. The faults were not repeated on 50.
