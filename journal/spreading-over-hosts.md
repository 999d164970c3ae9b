# Spreading shards and limits over a node's hosts

A node has [several hosts](partitioned-hosts.md), and each has whole shards. That left two problems. A founder, or a lone node, had one shard and so used one host.
And each host had the whole of many limits that are promised for the node.

## Shards

**A shard never changes its host. Instead, shards are cut before they move.** Three rules do that:

- A founder begins with one shard for each host.
- A piece that moves is a *grain*, a quarter of a host's fair share (`cluster/shares.rs`). It is a host's whole share only where it will fill an empty host: from a founder, and after a restart. There is no grain while every node has one host.
- A node gives from its fullest host, and puts an arrival on its emptiest. For a busy shard, that is the host with the least CPU time.

| option | |
| --- | --- |
| A move between hosts | **Not built.** It would also even out hot actors later, and need nothing of the sender. But it is a second protocol that can lose an actor. It must pass slots, rows, alarms and held outputs between two checkpoints, and hold the mail meanwhile. |
| The ordinary handoff, with the node as its own target | Not built. Both ends share one log, so the source's `Clear` would erase what the target has logged. |
| Always a host's whole share | Not built. Five givers make five pieces for four hosts, and one host then has 60% more than the mean. |
| Always grains | Built first. Sixteen nodes with four hosts, which started one by one beside a slow directory, made 19,464 offers. With one host the story allows 800. |
| Whole shares where they fit, and otherwise grains | Kept. That story has 5,050 offers. In `scenes/hosts.rs`, no host has over a third more than its node's mean after a founding, a join, a drain, a death or a restart. |

A shard used to follow its neighbour, to be merged with it, unless that host had two move units more than another. With eight hosts, two units are a host's whole share. Now only a shard that is smaller than a grain does so.

**What it costs.** A drain of a node with few actors now has as many moves as that of a loaded one: sixteen, or 32 if the targets have eight hosts. A starved founder with four hosts and all ids emptied itself in 15 s, where the story allows 8. That is [mended](#the-ten-traced).

**What it doesn't do.** Actors that turn hot on one host stay together. A node of version 19 knows no grain, so what it gives during an upgrade can fill one host.
`host_shares` in a node's status shows uneven hosts, and a drain of the node mends that. The piece of a group that version 19 has cut reaches its neighbour's host by way of another node, so on a lone node it may stay apart.

## Limits

`host/commons.rs` lists them. Hosts have threads, so no lock may be common to all messages.

| limit | how it is shared |
| --- | --- |
| Idle actors, tombstones, the lines for memory, reads of the store, held deliveries, the slow and bulk workers | A host may use what the others leave, and always an equal part. So it never waits for another host, and needs no wake-up. A fixed part would have left a lone hot room an eighth. |
| The budget of memory, `max_actors`, `max_state_bytes`, waiting mail | Each host adds the others' sums to its own. Those are a pass old. |
| What is retained for clients, and the laggards | One ledger behind a lock, which only an actor beyond its allowance takes. The largest actor of the node sheds, whichever host it is on. |
| A player's sessions and quotas | Each host adds up the last sweeps of all. That is exact, and costs each host what it cost the one. |
| A player's rates | Up to 32 locks, by the subject. A player's four buckets are now one entry, so a message takes one look-up and not three. |

## The stories with four hosts

`STORY_HOSTS=4` failed 23 of the simulator's 814 tests at first, with three seeds each. Six failed for limits that each host had whole.
Two found a bug of the first rule above: a proxy ran a founder's write only if that had one shard, so a founder without the directory never learnt that it had won.

Once hosts had threads, 10 of 828 failed, with one seed each. One was a group that stayed cut, which is mended. In another, the simulated player's dials reached no node. The other eight pin figures of one host:

| story | with four hosts |
| --- | --- |
| Three of `planning`, and one each of `stops` and `sickness` | They count or time moves, of which there are more. |
| A burst of idle actors, with `max_idle_bytes` at 0 | Each host keeps its last idle actor. |
| Small turns that run together | A host that has lately run no turn doesn't wait for the next batch. |
| The backlog of an owner with one worker | 331 messages waited at the owner, and the story allows 200. We blamed the quick lane, wrongly. |

### The ten, traced

At 583319b2 ten of 847 failed with four hosts, with two seeds each. One was a fault of the product. The other nine stories are unchanged, so they still fail with `STORY_HOSTS=4`.

| story | with four hosts | cause |
| --- | --- | --- |
| A starved node empties itself | 14.9 s, where 8 are allowed | Each move costs the pace up to a move unit, and the pace of a node whose pressure never falls is its plan's: sixteen units in 15 s. One host made five moves, and four made sixteen. **Mended:** a sick node's usual two moves follow each other at once, and only its bytes are paced. The story now runs with one host and with four, and passes with eight. |
| Three of `planning`, one of `stops` | 140, 156 and 108 moves, and 3,019 offers | Each host gets a shard of its own. All four are within four times their limits, and the first is exactly four times its count. |
| Matches that come and go | 243 shards after four rounds, where 240 are allowed | Neighbours on two hosts aren't merged. After twelve rounds there were 282, and the last four had added 15. One host levels off at about 185. |
| A burst of idle actors | None sleeps early | Each host keeps its last idle actor, and the one that is visited twice becomes a regular. |
| Small turns that run together | One runs alone | Its host had run no turn for 10 s, so it took the log for idle. |
| The backlog of an owner with one worker | 331 messages | Each host may have one visit out, and the simulator's workers never queue. So the node ran 155 turns a second in place of 60, caught up every 3 s, and its channels widened again. A real node has more workers than hosts. |
| A busy match that has ended | No answer in 20 s | The new player's first three dials all drew the machine without power. One of 44 other seeds fails too. |

Two other mends of the first were dropped. To plan a sick node's drain as an overloaded one's would make its floor fall with what is left, and so take longer. To charge less for a light shard would change every drain.

**A node under a quota.** In the audit, a node with six hosts and a tenth of a core missed its drain's deadline. We drained one of four real nodes, with 750 rooms and 250 clients each, under a quota that began with the drain. The machine was crowded.

| cores of the quota | one host, 12 moves | six hosts, 18 moves |
| --- | --- | --- |
| 0.06 | 21 s, 34 s | 40 s, 40 s |
| 0.04 | over 60 s, with 18 moves called off | 48 s; over 60 s |

So more hosts cost more moves, each of which waits for the plan's pace. But the point at which moves are called off is about the same. In both runs that passed 60 s, the thread for huge pages had 5 to 8% of the node's time.

## What wasn't worth it

- **Encoding and decoding mail on the hosts' threads.** In one profile on a crowded machine, the loop of `one-node` took 2.5 of a message's 54 µs, at 40,000 a second on four cores. With three nodes it took 13%, and the codec about an eighth of that.
- **One meter for all four timings of commits.** `Pressure` caps each commit, `CommitInterval` takes a tick's mean, `Meter` a round's, and `Overload` looks for a standing queue. They share one call already, and a common reading would save hardly a line.
