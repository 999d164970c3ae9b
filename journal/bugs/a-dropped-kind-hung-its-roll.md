# A release that dropped a kind hung its roll

**How it showed.** A release lacked a kind whose actors were awake. `decant roll` waited in vain after its first node, over a hundred
moves were aborted, and status said "problems none". With only one such actor, the last old node couldn't drain.

**The cause.** A later version may drop a kind, so the new node counted as one that can take any shard, and the cluster as unbalanced until
it had its share. But it refused each shard with an actor that it couldn't load.

**The fix.** Balancing now gives only to nodes that have all of the giver's kinds, and only those count when a cluster asks whether it has settled.
A target takes the actors of a kind that it lacks if their source is draining. They wait there, and go back to an old node as long as one is
active. After the last old node they go on waiting, and are named, until they are deleted or a build has their kind again.

**The test.** `a_release_that_drops_a_kind_rolls_and_its_actors_run_until_the_last_old_node_leaves` failed before, as the cluster didn't settle.
It also brings the old build back, and finds every purse as it was.

**What failed on the way.** It would be simpler to let such actors arrive by any move, and never send them back. That was not done, since it
breaks the promise that a waiting actor goes on by itself once a node can run it, and stops actors at the first node of a mistaken release.

**What it costs.** In such a roll the new nodes get actors only from drains, and the old ones keep the shards around the dropped kind's awake
actors, so they grow fuller. A canary of such a release is given no share: at first it still was, and the test showed that it never settled.
`decant roll` stops when the last old node has drained, and names the actors, unless it has `--despite halted`.

**Second reading.** The fix had brought a new fault. If a release added a kind and kept the game's version, the old nodes took its actors from a drain
as if they had dropped the kind, and stopped them. Only a higher version now does that, and otherwise the drain is blocked and names the actor.
`a_drain_stops_no_actor_of_a_kind_that_was_added_under_the_same_version` failed before.
