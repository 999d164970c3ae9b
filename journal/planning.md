# Planning a founding and a large drain

## The problem

400 nodes that started together hadn't settled after four minutes. A quarter of 200 nearly empty nodes took 13 s to leave, with a main number of 3.2 s.
A fleet that doubled without doors had given its new half 27% of the clients after a minute, and called itself settled.
The proposal was one elected planner, as Shard Manager has. We first mended the leaderless plans, then built the planner, and compared them.

## The mends

The counts are from `decant-sim scale 200`, with four doors for each node, and one seed.

| cause | mend | before | after |
| --- | --- | --- | --- |
| All drains shared the pace of one, so five at once each took five times as long. | They begin so, and then double their pace about twice a second, until each target takes in what a lone drain gives. Pressure halves it in a tick. | a roll of 50, five at once: 52 s | 12 s |
| Every node was cut into 16 shards, however few actors it had. | A shard of under 512 actors is only cut until some node lacks that much. | that roll: 776,000 watch events | 346,000, with 211 moves |
| | | a quarter: 12 moves for each node, by the old rule | 3, which is one for each target; 1 offer of 151 declined |
| A drain asked every node for its load each second. | It asks the 32 that lack most, or as few as 8 if many drain. They stand for all when it judges the room for clients. | that roll: 1,627,000 messages | 454,000, in a quarter of the time |
| A founder split one piece off at a time, and moved two at once. | One split cuts 64 pieces, and 16 shards with nobody awake move at once. | a founding: 2.2 s | 1.6 s |
| Each 700 ms another node tried an unclaimed door, also while the directory was merely behind. | The time counts from the last claim that landed, and a node has one set of claims open. | | |
| Every node planned all doors in each tick while any door moved. | Only a node that may have to give or claim one does. | that roll: 116 s of CPU | 28 s |

The mends were measured together. Each row names the figure that it should have changed most. Transactions were batched at the same time, so the count of writes says nothing here.

**Limits for each target.** An offer now says how large its target's share may become, and the target checks that against the shards that it really holds. It used to compare its view with
the giver's surplus, so late views could overfill it. That is how the only node of a newer release got 0.189 in place of 0.167, which it could never give back. The cluster then never settled for another
reason: one node saw a surplus of 10⁻¹⁶ at an older node, which saw none itself. A unit test shows that second half; that it is what the audit met is inferred.

**Founders.** The node with the nth lowest id founds after n² seconds. The write was always conditional, so two founders cost only time. `testing/model/src/founding.rs` checks that.

**Clients.** Six new nodes invited at the same moment, and a giver heard only the first of them, at an eighth of the pace, once in ten seconds. Now a node invites 400 a second until it has the mean, a giver keeps a list for
each, and the inviter says so in its standing. `decant roll` ignores that, since its next drain fills the node anyway, and each client would otherwise change nodes twice.

**Overload.** An overloaded node's gentle pace falls to its least, so its drain went at the floor, which plans for 45 s. Now such a node plans for 6 s, times the number of drains, so that a fleet which its own drains
overload doesn't speed up further. In a shortened `overload-300` on a busy machine, one run each:

| | drain, s | a batch of sockets is held for, s |
| --- | --- | --- |
| as it was | 35, when the overload ended | 0.08 |
| planned for 12 s | 33 | 1.1 |
| the backlog [kept at the gateways](flow-control.md), without the hurry | 21 to 25 | |
| **that, and planned for 6 s** | **14.8** | 0.4 to 0.8 |

We dropped the hurry after the second row, wrongly: the moves' messages then waited behind seconds of mail, which hid its gain. It did nothing for a shortened `starved`, whose drain ended with its squeeze, after 52 s and without a reconnect.

## On real nodes

These are single runs on 32 quiet cores, with a folder as the store. They include that day's other work on the directory and on links, so they don't show the mends' own gain.

| workload | before, on ten busy cores | at 0a01534e | what the logs showed |
| --- | --- | --- | --- |
| `cold-start-400` | didn't settle | 15.0 s, with 3 false deaths | 953 moves, where 399 would do. The founder began with a tenth of the logs still to open, and we take that for the cause. Shards and doors now wait four times as long while a member has no log, which takes a story of 40 nodes from 71 moves to 39. |
| `quarter-200` | 3.2 s; drains of 13 s | 220 ms; drains of 2.7 s | 150 moves. Reads of etcd took 136 ms at p99. We had halved the stagger of the drains' starts, and put it back, since the drains have time to spare. |
| `fleet-1000` | never run | starts in 43 s | |

On a busy machine, `double-without-doors` had given its emptiest node 95% of the mean number of clients after 15 s.

## The elected planner

[The attempt](attempts/elected-planner.patch) has the lowest id ask all nodes for their loads, line up what leaves beside what is lacking, and send each drain its pieces.
In the simulator 24 of 96 nodes leave, after a growth that has left the shards uneven. There are 72 targets, so 72 moves are the least. Each cell has three seeds.

| the planner, or else the same node | design | all safe after, s | moves | declined | transactions |
| --- | --- | --- | --- | --- | --- |
| is well | **leaderless** | 1.8, 1.9, 1.9 | 74, 73, 75 | 0, 2, 2 | 292 to 302 |
| | elected | 2.1, 2.0, 2.0 | 97, 76, 79 | 0 | 322 to 395 |
| stalls for 1 s | **leaderless** | 1.9, 2.0, 2.2 | 74, 73, 75 | 4, 4, 1 | 293 to 302 |
| | elected | 2.2, 2.2, 2.3 | 97, 76, 79 | 0 | 322 to 395 |
| dies | **leaderless** | 3.3, 2.6, 3.0 | 76, 85, 81 | 1, 2, 3 | 321 to 339 |
| | elected | 2.6, 3.5, 3.3 | 87, 89, 86 | 1, 1, 0 | 366 to 382 |

The leaderless drains are within 4% of the least, so a planner has nothing to win but a few declined offers, of a round trip each. The attempt's extra moves are its own fault, since its cuts ignore the shards' ends.
It also adds 130 lines and removes none: a drain whose planners are silent, or whose target refuses, still needs all of the old way. So no node leads.

**Not built: writing the whole map at the founding.** A record may name an owner only once that node's log holds the shard, so each node would have to be asked anyway. etcd takes 128 keys in a transaction. And a
cluster is founded by its first three nodes, so most of a large one would come too late for the map. Making ordinary growth quick serves those too.

## What failed, and wrong guesses

- **Cutting a light shard for whichever target was picked.** If the nodes with room were refusing just then, it was cut into units for the full ones. A split also forgets how late the shard's targets were, so a drain
  among very slow nodes no longer ended in time. Now the size follows the largest lack, whoever has it.
- **Waiting for a target that has room** made a drain ask two busy nodes for ever. After a second of refusals any node will do.
- **A letter that ran twice in seed 420** was the simulator's. Its cut link broke only by chance, and had held the letter for twice the session timeout. It now breaks at that timeout; a real one does so far sooner.
