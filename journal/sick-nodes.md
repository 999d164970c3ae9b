# Sick nodes, and one placer

## The problem

A node with 50 ms of delay and 2% of loss was alive, so nothing happened: status said "problems none", and the next drain gave it more.
In the lab's `sick-node.toml`, which delays both directions, it was worse. Its peers gave it up 9 s after the fault began, and 3,119 clients reconnected.

## Who decides

| option | |
| --- | --- |
| Watchers vote on a node, as they do on a death | Not built. They can't see its disk, and a vote needs messages and timers of its own. |
| Times in the directory, compared by all | Not built. They change every second, and every node watches every write. |
| Fixed limits on the times | Not built. A slow network for everyone would make everyone sick. |
| **Each node compares itself with the three that it pings** | Chosen. Their figures come with their pongs, so it takes no message. The verdict is one field of the node's standing, which the writes that choose a replica or a door's target already depend on. |

A node's round trip is that to its *quickest* neighbour, so one sick neighbour doesn't count against it. A commit time is reported and never
judged, because it may be a replica's fault. A slow node whose loop is late, and that has more mail than its peers or a hot actor, is named and
doesn't empty itself: its actors would take the slowness along. Lateness is part of that rule so that a busy node with a bad cable does empty itself.
More mail is no excuse for a loop that gets under half of the CPU time of its peers' loops: the audit starved a node that happened to have more, and it stayed.

## A drain that doesn't end

Self-emptying is an ordinary drain whose node keeps its log open. Letting it end was considered and dropped: a drained node neither pings nor
syncs, so it can't tell that it is well again, and it would say "safe to switch off" to an operator and then come back. The cap is kept by one
key that each emptying node swaps, so two can't both act on the same count.

## What the lab showed

Each row is one run of `sick-node.toml`, or of its first minute, on a machine that was busy with other work.

| | reconnects | false deaths | empty after |
| --- | --- | --- | --- |
| before | 3,119 | 1 | never |
| + naming, self-emptying, a timeout from round trips, parts of messages as signs of life, BBR | 0 | 0 | about 90 s for 14 shards |
| + the drain's pacer, whose fence allows for slow commits | 0 | 0 | about 42 s |
| + a third of the usual time, and more patience with replicas if the writer is slow itself | 0 | 0 | 40.8 s |

- **Reno carries about 125 KB a second** at that loss and delay, far less than the node's log. Batches grew until one took 9 s, in which no whole
  message arrived. So bytes now count as a sign of life, and a sick node's links use BBR. Healthy links keep Reno, for the [reason found earlier](stalls.md).
- **The sick node blamed its replicas.** It replaced them three times in 6 s, and sent its open batches anew each time.
- **Still bad:** the node's players wait for over 20 s at the start. The likely cause is that BBR inherits the connection's least round trip from before
  the fault, and keeps it for 10 s. Dialling the backed-up links anew was tried, twice, on a machine that was too busy to count for times. The longest commit
  fell from 9 s to 3.5 s and the worst wait to 18 s, and the node was empty no sooner (43 s). It wasn't kept, since it breaks links just when they are hardest to make.
- **With 20% lost in each direction** the node is named and not given up, but isn't empty within a minute, and 5 of 6,000 clients left a connection that had
  been silent for 8 s or more.
- **Starved nodes stay alive:** there was no false death in `starved.toml` with a share of 0.2, nor in `slow-owner.toml` with 0.04 cores.

## What went, and what took its place

| removed | what it was for | now |
| --- | --- | --- |
| The stretch of the failure timeout by the loops' waits, to four times at most | Not giving up an overloaded node | The measured round trip, which includes those waits and the network too, to ten times at most |
| `Targets`' refusers, one list for drains and one for each recovery | Not offering a shard again at once | `Peers`, by node and cargo |
| The refusers of heavy actors | Trying the next best node | The same, for a minute |
| The doors' avoided nodes | Passing over a node that failed to take a door | The same |
| The log's shunned replicas | Not going back to a slow replica | The same |
| The surveys of drains, of recoveries, and the doors' inquiry | Learning others' loads | `placer::survey` and `placer::ask` |
| Trading doors with a neighbour | Evening out connections after a crash | Nothing, where there are doors |

## One placer

`placer::takers` is the one answer to who may be given something, so sickness needed one rule there and not five. Replicas are still ranked in
`log/choice.rs`, by the same memory and health, because they follow the ring and the zones and not the load. Doors still follow one plan that all nodes work out alike.

Door trading had its own polls, four timers and a rule of gain, for a difference that costs no player anything and that new logins wear down. A drain and
a join still choose doors by their sizes.
