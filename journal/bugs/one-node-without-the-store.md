# One node without the object store stopped the actors of others

**How it showed.** A node had lost its mount of the store, which worked for all others. When its neighbour died, it was the coordinator, and
the recovery waited for ever. Drains also went on giving it actors, which then couldn't wake, or stopped at its log's limit.

**The causes.** Only a lack of the directory had a coordinator passed over. And trouble with the store was no sign of sickness, since in an
outage every node has it.

**The fix.**
- A coordinator says in its pongs when it is *hindered*: it waits for the store, for a replica that runs, for reads, or has no target
  that takes a shard. The next node on the ring then stands in. It steps down again if the first gets on before it has read the log.
- A node is sick if the store has refused its uploads for 5 s and has taken its neighbours' since. It is then given nothing, and empties
  itself. Idle nodes upload nothing, so a node in trouble has itself and its neighbours repeat their proofs every 2 s.

**The tests.** The stories in `scenes/neighbours.rs`, one of which demands that an outage of the whole store makes nobody sick. The mutants
are `bug-nobody-stands-in` and `bug-no-store-is-no-sickness`.

**What is left.** An idle node notices its loss only at its next proof, within 30 s. Sleepers that it was given meanwhile wait until it has
emptied itself, which it doesn't do if the rest lack room.

**What it costs.** In an outage of the whole store, up to four nodes begin each recovery and report it. The peer protocol has new fields.

**Second reading.** Two coordinators at once were read against each other, a salvage and the collector, and 150 dense storms with cuts of the
store and of links broke no promise. A node that can write and not read kept its sleepers for ever. The failed reads of its proofs now make it
sick too: see `a_node_that_can_write_to_the_store_and_not_read_it_gives_up_its_sleepers`, which failed before, and
`a_store_that_lets_nobody_read_makes_no_node_sick`.

**Three nodes.** One of three kept its sleepers, since it didn't empty itself if that left too few nodes for three replicas. But such a node keeps its log open,
and is still chosen as a replica where no other will do. So one that lacks the store now needs only one well peer. The story is
`one_of_three_nodes_gives_up_its_sleepers_if_it_cannot_reach_the_store`, which failed before. The two others then carry all actors and clients.
Such a node also stayed if the others were 70% full. They may now be filled to their limits for it, and may be slower for that. Beyond those limits it keeps its
sleepers, which [a later fix](sleepers-stayed-on-a-node-without-the-store.md) lets wake where they are.

**Tried for that.** Without the check of the others' capacity, that story's sleeper answers. But the node would then shed its awake actors and its clients too, and a drain gives a shard to the least
busy node however little CPU time that has left. So one node's trouble could overload all, and the change was not kept. Moving only shards without awake actors would be safe, but a busy node has few. What would help is to split off
and move each sleeper that mail waits for, at two more records in the directory for each. That was not built.

**A node that lacks the directory too.** It can move nothing, so only its death frees its actors. Its watchers could declare that. But its awake actors still run and its clients are connected, which is promised while the directory is away, and
it couldn't start again. Two such nodes that share a log would leave each other unrecoverable. So that choice stays the operator's, and nothing was built.
