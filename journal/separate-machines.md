# Separate machines

*Partly superseded. These runs are of the [first design](first-design-benchmarks.md). [The lab across machines](lab-across-machines.md) has later ones.*

**The problem.** On one machine a killed process keeps its page cache, all clocks agree, and nodes share their cores. So
a missing sync, a wrong clock and growth with nodes can't be seen there.

All of this ran on VMs with TLS and etcd, about 1 ms apart (a TCP connect took 1.2 ms). Their speeds vary by up to a factor
of two. Their traffic goes through tunnels that run on their own cores and cost about as much CPU as the node does, so
**the delays are not Decant's on a real network**. Addresses couldn't move, so drains used the client handover.

## Faults

On 6 VMs of 2 cores, with 72,000 idle actors or more, 3 etcd members on VMs of 1 core, and the
[audit](../testing/audit/README.md#separate-machines) sending 2,400 messages a second from a VM of 4 cores:

```sh
python3 -m audit etcd --host e1 --etcd e1,e2,e3 --data /data/etcd                      # on each of three
python3 -m audit node --host h1 --etcd e1,e2,e3 --data /data/decant --credentials keys  # on each of six
python3 -m audit drive --doors wss://h1:7443,... --credentials keys --seconds 65 --seed 1 --workers 3 \
    --idle-actors 72000 --max-delay 5
for n in h1 h2 h3 h4 h5 h6; do decant drain $n; decant uncordon $n; sleep 0.5; done    # repeated, during the faults
```

A power loss kills the programs without closing their connections, and drops all unsynced writes. Disks were filled with
`fallocate`, and clocks set with `date -s`. The builds were `70088f1` or a few commits from it.

| fault | drains | messages checked | worst delay | result |
| --- | --- | --- | --- | --- |
| power loss on one node, 5 times, once as a drain began | 1 | 200,377 | 2.4 s | passed |
| power loss on all nodes and etcd members within 1 s, 4 times, for 2 to 4 s | 20 | 162,454 | 5.9 s, no bound | passed |
| two nodes destroyed, 20 s apart | 41 | 112,728 | 3.2 s | passed |
| one disk at 20 operations a second (0.4 s a sync), then all at 200 | 37 | 162,434 | 0.3 s | passed |
| a full disk, twice, on nodes that had spare files and never noticed | 30 | 163,186 | 0.2 s | proves little |
| a full disk on a new node, which drained itself within 3 s | 37 | 150,548 | 1.2 s | passed |
| 1% of all packets lost, and a power loss | 18 | 162,656 | 1.6 s | passed |
| clocks of four nodes off by ±1 h and ±20 s, and of an etcd member by 1 h, then set right | 21 | 138,081 | 1.2 s | **failed** |
| the same after the fix | 22 | 137,478 | 1.2 s | passed |

**The bug.** 1,603 alarms never rang. An actor's time never goes back, so one turn on the node that was an hour ahead
stopped its timers for an hour, on any node. The simulator's jumps are at most 5 s, and it waited them out. Three ways out:

- Let the time go back. Games would have to cope with that.
- Raise a node's clock to that of its actors. One wrong clock would spread to every actor.
- Chosen: an actor that is ahead goes on by the monotonic clock at 15/16 speed, so that the wall clock catches up. A timer
  is then about 7% late, and a move can add the time since the actor's last turn.

**All together**, on 50 VMs of 2 cores with 600,000 idle actors and 50,000 messages a second, on `a9d6cc5`: two clocks off
by an hour, a full disk, a slow disk, 1% loss, four drains and a power loss on one node, and last a power loss everywhere.
It passed, with 4,171,751 messages checked and no bound on time set. The single power loss cost 2.0 s, and the one everywhere
8.3 s. So did the first faults, probably because the node that was ahead had an hour of ticks to fire at once.

## Growth with nodes

On 10, 25 and 50 VMs of 2 cores, with a load VM of 4 cores for each node. The Python audit is too slow for this, so
`decant-lab push` was written. Each load has 500 connections and 12,000 actors of 1 KB, and checks every answer and final
state. Connections are spread evenly, so nearly every message crosses to another node.

```sh
decant credentials keys --door h1 --door ADDRESS_OF_H1 ...
python3 -m audit node --host h1 --name n1 --etcd e1,e2,e3 --data /data/decant --credentials keys \
    --program target/release/decant-lab
decant-lab push --doors wss://h1:7443,... --credentials keys --start-at TIME --seconds 5 \
    --rates 1000,3000,6000,12000,20000,30000,60000,60000
```

Saturation is the answers a second in the last step, which offers more than a node takes. Answers then wait for seconds.
The load VMs used 1.6 cores of 4 on average, and the busiest 2.5. The clusters of 10 and 25 had one etcd member.

| nodes | saturation on `65419db` | for a node | of linear | saturation on `9b921f8` with the clock fix | of linear |
| --- | --- | --- | --- | --- | --- |
| 10 | 480,127 and 477,905 | 47,900 | | 399,610 and 406,996 | |
| 25 | 1,135,806 | 45,400 | 95% | 891,660 | 88% |
| 50 | 2,176,332 | 43,500 | 91% | 1,789,764 | 89% |

No run had an error. One more run of 25 is left out, because a load missed the start (945,105), and so is a trial of 10 with
load VMs of 2 cores, which were as busy as the nodes (326,884).

**Under a tight p99 it is not linear.** The p50 and p99 in ms of the median load, on `65419db`:

| messages a second for a node | 10 nodes, two runs | 25 nodes | 50 nodes | a node's CPU for a message, at 50 |
| --- | --- | --- | --- | --- |
| 1,000 | 6 / 11, 7 / 15 | 6 / 11 | 7 / 15 | 232 µs |
| 3,000 | 9 / 29, 10 / 32 | 10 / 38 | 16 / 67 | 91 µs |
| 6,000 | 14 / 51, 16 / 51 | 22 / 78 | 47 / 151 | 52 µs |
| 12,000 | 40 / 133, 48 / 144 | 57 / 258 | 126 / 433 | 33 µs |
| 20,000 | 106 / 394, 179 / 1,433 | 145 / 1,272 | 418 / 2,672 | 25 µs |

So under a p99 of 100 ms, a node of 50 takes about half of what a node of 10 does. From 3,000 a second on, the VMs' busy and
stolen time is near its ceiling, with the node at 0.3 to 0.6 of a core, and more load only makes batches larger. The likely
cause is that with more peers fewer messages share a packet, and a tunnel charges by the packet. That was not tested.

## A roll with one machine lost

On the same 50 VMs of 2 cores. Every 7 s five nodes were drained, killed, emptied of their data and started again, until
all 50 had been. As the fifth batch drained, a node that had been rolled lost its network and its power for good.

| load | messages a second | messages checked | wrong | longest drain | worst delay at the loss | worst of all |
| --- | --- | --- | --- | --- | --- | --- |
| the audit, 600,000 idle actors, `65419db` | 50,000 | 5,287,283 | 0 | 2.1 s | 2.6 s | 3.1 s |
| `push`, 600,000 actors, `65419db` | 300,000 | 25,200,922 | 0 | 16.8 s | 4.9 s | **6.0 s** |
| `push`, 600,000 actors, `9b921f8` | 300,000 | 25,201,187 | 0 | 21.3 s | **6.2 s** | **13.8 s** |

No other node was given up. In the second run 293 connections broke, and the lost node was last seen with 291. The `push`
runs also moved 600,000 ended actors that the run before had left, so the lost node had 26,000.

At 300,000 a second the VMs are full, and the 5 s were missed. In the last run, reading the dead log took 3 s; after the
[changes for overload](overload.md) it took 1.7 s. The worst delays came later, and not from the loss: handovers pile
connections on the nodes that are rolled last (1,100 to 1,700 where all began with 500), and those fall behind. Nothing hands
connections back to a node that has returned. **That is not fixed.** The audit's 3.1 s came before the loss, and is not explained.

Balancing also wasted offers while nodes returned: 7,096 of 7,909 were declined as busy in the second half of one roll. Givers now
[back off](balancing.md#declined-offers); that was not run on these machines.

## Reading before the beat

Two sets of 10 VMs of 2 cores each ran with both values of `protocol.read_lead_us`, on `9b921f8`. Their clocks weren't
brought to agree within a beat.

| messages a second for a node | p50, 700 | p50, 0 | p99, 700 | p99, 0 | CPU, 700 | CPU, 0 |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 6.4, 6.4 ms | 6.1, 6.1 ms | 13, 11 ms | 19, 14 ms | 226, 226 µs | 234, 230 µs |
| 3,000 | 8.9, 9.0 ms | 9.7, 8.6 ms | 29, 30 ms | 43, 34 ms | 94, 94 µs | 97, 96 µs |
| 6,000 | 16, 15 ms | 23, 17 ms | 62, 80 ms | 76, 57 ms | 55, 54 µs | 54, 54 µs |

Reading ahead, by 700 µs then and by two fifths of the beat now, costs 0.3 ms at the median under light load, saves 2 to 3% of CPU
there, and has the lower p99. It stays the default.
