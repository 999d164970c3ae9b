# A record for each shard, or for each actor

The obvious design swaps one record for each actor, which makes 600,000 swaps in a rolling drain. We keep one record for a
range of hashed ids. This is what the other choice would cost the directory.

**Method.** Real etcd (3 members, the lab's batch limit), the production directory driver, 84 watchers as in
`rolling-50.toml`, 10 transactions in flight and no pause between them. Each record is claimed and then settled. An outside
reader makes a linearizable read every 5 ms. No actors ran; only the directory's side was replayed. The code is
[attempts/record-per-actor.patch](attempts/record-per-actor.patch). Each case ran once, on a machine with a load of 80 on
32 cores, so trust the counts, and the times only to a factor of two or so.

| for one drained node of 12,000 actors | 16 shards | actors, 100 in a transaction | actors, one by one |
| --- | --- | --- | --- |
| transactions | 32 | 240 | 24,000 |
| watch events | 2,688 | 2,016,000 | 2,016,000 |
| time | 0.09 s | 4.3 s | 41 s |
| CPU of all clients | 0.03 s | 4.8 s | 29 s |
| the reader's p99 meanwhile (quiet: 10 to 13 ms) | 91 ms | 392 ms | 51 ms |
| time for 50 nodes | 4.6 s | 215 s, extrapolated | 34 min, extrapolated |

The first column is a fiftieth of a run of 50 nodes. The reader suffers in every column, because each keeps etcd busy
without a break; what differs is for how long. A real drain spaces its 32 transactions by the time that copying takes.

Fed to a real node, the map of 84 nodes is:

| | records | to read at each start | in each node | CPU to load |
| --- | --- | --- | --- | --- |
| shards | 1,344 | 0.3 MB | 1.5 MB | under 0.01 s |
| actors | 1,008,000 | 192 MB | 285 MB | 2.9 s |

**Why shards.** With a record for each actor no node could hold or watch the whole map, so it would need a cache and lookups.
Then a first message waits for the directory, and no actor can start during an outage, which [promise 6](../docs/guarantees.md) forbids.

**What shards cost.**

- About 750 actors are fenced together, and one that can't be moved holds up the rest.
- Placement evens out ids, not load. A hot or a named actor is first split into a shard of its own: one more write.
- Splits and merges are more protocol. The [model](model.md) found a rule that only they need.

**A wrong turn.** The first version wrote to etcd directly. The watchers took those writes for lost events, as they should,
and reloaded 6,138 times. Nothing but Decant may write under its prefix.
