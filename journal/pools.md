# Pools: a shard for each awake group

## The problem

A studio could not put its matches on large machines. An actor's id is a hash of its address, and a shard is a range of ids, so every shard has all kinds mixed.
The kinds that need a pool already exist, with sleepers in the object store under their ids. An actor whose id changes starts empty.

## The options

| option | existing kinds | cost for an actor | what can go wrong |
| --- | --- | --- | --- |
| A range of ids for each pool | No | None | The id depends on a table of kinds. A gateway, a restored cluster or an export with another table makes a second, empty actor. A rollback needs the table too. |
| The same, with the pool in the kind's name | No | None | Nothing, but a kind can never get or lose a pool. |
| That range, and a migration of ids | Yes | None afterwards | Every pack, catalog row, log entry and letter under way names ids. A move that renames is a second handoff, and so is its rollback. |
| Shards of a range and a set of kinds | Yes | None | Receipts, digests and catalog rows have an id and no kind. It changes routing, the handoff, checkpoints and backups. |
| An owner that lends single actors to other nodes | Yes | A redirect | A second protocol of ownership, with its own recovery. |
| **A shard for each awake group** | Yes | Two records in the directory, and two moves in each time awake | It is limited in number. A wrong decision costs a move. |

Only the last was built, so the others have no numbers. It is what the balancer already does for a heavy actor. It adds no message, no stored field and no step of the handoff, so it can't lose an actor, and a rollback only has to merge shards.
Groups are the way past its limits, since a group takes one shard. If a game needs more than 16,000 groups in pools, the second option can be added for new kinds: hash them into a fixed number of groups, and place those as here.

## Decisions

- **A pool's nodes are dedicated.** Otherwise the numerous kinds, which can't name a pool, could never be kept off the matches' machines. Such a node is a canary whose share is 0, which reuses the code that sheds a share.
- **The newest release decides for all.** With each node's own preferences, an old node would send back what a new one sends. For the same reason pools wait for version 20.
- **A drain and a recovery go by the directory alone.** A shard of one group on a pool's node belongs to that pool. So a coordinator needn't read any address.
- **The sweep finds the groups.** It passes all awake actors anyway, and an actor that ends within one sweep is never moved. A game without pools pays one test of an empty map for each actor in a sweep.
- **Moves of groups don't unsettle the cluster.** They never end in a game with matches, and a roll would wait for ever.

## What many small shards showed

- The ids between two groups are a shard too, and a drain scatters those. Their ends would have stayed for ever, so a node with over 32 tiny shards now gives them to their neighbours, and up to 31 merge at once.
- Groups came back from a pool in waves, half of them in each 20 s. The guess was slow merging. In fact a node offered 16 at once to neighbours that take two, and a declined shard had to become stale anew.
- A node remembered each range that had left it, for backups, which would have been one entry for each match ever played. Neighbouring entries are now joined.
- A sweep of 1,002 seeds with pools failed six. In five, a group whose pool had no node stayed for ever on a node of another pool. In the sixth, an actor with a parked input went back and forth:
  it slept, was sent home, woke there to retry that input, and was sent to its pool. Such a sleeper now stays.

## Measured

Seven nodes of a debug build on three cores, three of them in the pool, one run each. The actors were idle, beside the cluster tests' usual crowd.

| groups | all in the pool after the last was made | drain of a pool's node | drain of another node | from the kill of a pool's node until all have a new owner |
| --- | --- | --- | --- | --- |
| 100 | 5.3 s | 0.7 s | 1.2 s | 1.2 s |
| 2,400 | 5.8 s | 10.1 s | 5.2 s | 2.3 s |

A drain is bounded by the two arrivals that a target takes at once. Moving many shards in one handoff would mend that, and wasn't tried. The players' delays weren't measured.

A second trial killed a node with 1,000 groups, beside one empty node of its pool. Three recoveries took 8.0, 3.9 and 4.2 s, since one target takes eight shards at once. So a recovery now uses all nodes after its first second.
