# A node without the directory never found an actor that had left a drained node

**How it showed.** A gateway and its three watchers lost the directory, as a zone might. Another node was drained and switched off. Messages to its former
actors waited for as long as the cut lasted, though those actors ran on nodes that could be reached.

**Cause.** A node asks where a silent actor is, but it asked only a node that pings it. Those are its three watchers, and each answers from its own routes.

**Fix.** While the directory is unreachable, each lookup also goes to three members that are drawn from the old view. Lookups are repeated, so any node that
knows the new route is asked in the end. A lookup no longer needs a watcher at all.

**Tests.** `a_node_without_the_directory_finds_a_moved_actor_though_its_watchers_lack_it_too`, in `sim/src/scenes/bystanders.rs`. Without the fix its player waits for
all of the 30 s that the story looks.

**What failed on the way.** The story as it was first written passed without the fix. Its player had joined before the drain, and a new owner now asks late gateways to attach,
which brings a redirect while the old owner still runs. So the player now joins after the switch-off.

**Cost.** Four messages for each lookup in an outage, and so at most 1,280 a second for a node whose mail gets no answer. No format changes.

**Second reading.** It held, in three more trial stories. The gateway found an actor that had gone to a node which it had never heard of, in half a second, and one that was recovered after a death, in 2 s.
With 8 of 12 nodes cut off, most players waited half a second, and one in ten waited 12 s, since lookups come only with resends.
