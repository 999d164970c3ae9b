# A recovery gave actors to a node that had just lost the object store

**How it showed.** In an audit, one node was cut from the store, and its neighbour died 4 s later. Another coordinator rightly stood in, and then gave three shards to
the node that was cut off. Their actors waited 7 s, until the store was back, and all others 2.4 s.

**The cause.** The placer passes over a node that is sick, and a node is called that only after it has lacked the store for some 9 s. A target takes a dead node's actors
as pointers into the store, and claims them before it has read any.

**The fix.** An offer says when the store last answered its sender. A target declines a recovery's offer if its own requests had by then gone without any answer for a second.
The coordinator passes it over, as after any failure. In an outage of the whole store nobody declines, and the coordinator never declines its own offer.

**The test.** `a_recovery_gives_no_actor_to_a_node_that_has_just_lost_the_store`, in `sim/src/scenes/neighbours.rs`. It failed before. The audit's episode was not run again.

**What failed on the way.** Nothing.

**What is left.** A node that has asked the store nothing since it lost it doesn't know, and takes shards. Their actors wait until it has emptied itself.
An idle node asks every 30 s, and one with turns every 4 s. `known_issue_a_recovery_gives_actors_to_a_node_that_has_not_noticed_its_loss_of_the_store` shows it.

**What it costs.** A field in each offer. A node whose only request is an upload of over a second is passed over for 2 s.
