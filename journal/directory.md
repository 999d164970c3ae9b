# Trusting etcd as little as possible

**Problem.** Debian's etcd 3.4.23 has known bugs that drop watch events and give stale reads after a pause. And any
etcd can be restored from a backup, after which a generation would go back. The protocol must see none of this.

## One counter

Every transaction also puts the key `_count`, so that key's version counts them with no holes. That one number shows:

| fault | how it shows |
| --- | --- |
| a watch skipped a transaction | the next count isn't the last plus one |
| it dropped part of one | the key's value lists what the transaction wrote |
| it is stuck, or skipped the last | the probe, or an outcome, has a higher count for 500 ms |
| a snapshot is stale | its count is lower than one already seen |
| etcd went back | the same, confirmed by a conditional write |

Not chosen, by reasoning rather than measurement:
- *etcd's revision.* It also rises for other prefixes, so a hole means nothing.
- *Progress notifications.* They come from the very watch that is in doubt.
- *Checking for a restore only in the probe.* Between two probes a stale claim could win on the backup. So the check
  is two more compares in every transaction.

The cost is one more put and one more event in each transaction. That was not measured apart.

## The way back

Raising all generations by a large step, as etcd's own `--bump-revision` does for revisions, would keep generations
rising. But the records also say who owns a shard and where each log's copies are, and old answers to those lose data.
So `decant directory recover` rebuilds the directory from the nodes.

The first plan was to take the newest node's view. That misses a claim that won, and was acted on, before any watch
delivered it. So each node also keeps its outcomes until its watch passes them, and the command merges those in.

## Members and outages

The client library's balancer spreads requests over all members, paused ones too. We keep a connection to each, write
to the leader, and put the watch on a random member. A probe every 400 ms asks the others if the leader takes 200 ms.

From `crates/directory/examples/idle_nodes.rs`, with three members on loopback. All drivers share one process. The machine had 32 cores
and a load of 70 to 130 from other work, so these are single, noisy runs, and the swaps' times are far too high.

| nodes | etcd's idle cores | swap p50 / p99, ms | all paused: noticed after, ms | follower paused |
| --- | --- | --- | --- | --- |
| 1 | 0.04 | 4.3 / 13 | 922 | unnoticed |
| 200 | 0.27 | 12 / 69 | 699 to 1,111 | unnoticed |
| 1,000 | 1.12 | 27 / 145 | 694 to 1,111 | unnoticed |

Killing the leader counts as an outage for most nodes, since the election takes etcd a second or more. With 1,000 nodes
all had it back after 1.9 s.

**A wrong guess.** At first a failed watch tried again every 100 ms, and woke the probe each time. With 1,000 drivers on
one starved thread that fed on itself: no swap of five got an answer, and there were 2,057 false outages. On eight threads
there were 15, and a new leader took 4.9 s to be found. Now only the probe knocks while etcd is silent, at random gaps.
The run above had no false outage, but the machine's load had also halved, so the two can't be told apart.

**What would give out first.** The probes cost etcd about a millisecond of CPU a second for each node. Well past 1,000
nodes they should be slower on idle nodes, or be replaced by asking a peer.
