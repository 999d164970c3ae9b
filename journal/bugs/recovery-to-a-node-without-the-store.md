# A recovery gave actors to a node that had just lost the object store

**How it showed.** In an audit, one node was cut from the store, and its neighbour died 4 s later. Another coordinator rightly stood in, and then gave three shards to
the node that was cut off. Their actors waited 7 s, until the store was back, and all others 2.4 s.

**The cause.** The placer passes over a node that is sick, and a node is called that only after it has lacked the store for some 9 s. A target takes a dead node's actors
as pointers into the store, and claims them before it has read any.

**The first fix** had a target decline if its own requests had gone unanswered for a second longer than the coordinator's. But an idle node asks the store only every 30 s, and one that
hadn't noticed its loss still took shards. That was a known issue.

**The fix.** A target *probes* the store when it takes a recovery's offer, by reading an object that never exists, and claims only once some read has been answered. If that takes 2 s, it
renounces. One whose store has been silent for a second declines at once. The coordinator probes too. Once its own probe has taken a second, the trouble is everybody's,
and no more offers of that recovery ask for the store.

**The tests.** In `sim/src/scenes/neighbours.rs`, `a_recovery_gives_no_actor_to_a_node_that_has_just_lost_the_store` and `nor_to_one_that_has_not_noticed_its_loss_of_the_store`, which was the
known issue, failed before. `an_outage_of_the_whole_store_that_begins_in_a_recovery…` and `a_recovery_ends_though_the_store_takes_seconds_for_all` show the other side. The audit's episode was not run again.

**What failed on the way.** On paper, the coordinator first went by the age of its present probe. With a store that takes 3 s for all, each round of offers could then come just after a new probe had begun, and none would ever pass.
And at first only the coordinator gave a waiting target up. The next sweep found a target that had missed that, kept its arrivals for good, and so could never be drained.
`a_target_that_waits_for_the_store_gives_its_shards_up_by_itself` failed before that was mended.

**What is left.** A node that loses the store after its claim is like any other that loses it with sleepers.

**What it costs.** Each recovered shard opens after a read of the store, which goes along with the target's commit. It opens 2 s later if its first target lacks the store, and up to 4 s later if the store
fails or turns slow for all just then.

**What a tester of this fix found.** On a mount whose reads fail and whose lookups work, "missing" passed for an answer, and recovered actors waited 20 s there. The probe now reads the node's own last challenge, which exists.
`nor_to_one_that_can_only_tell_which_objects_are_missing` failed before. A path that drops only large packets would still pass it.
