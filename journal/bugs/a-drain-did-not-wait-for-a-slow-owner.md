# The last node of a build was called safe while another node still loaded its actors

**How it showed.** The author of [an earlier fix](a-hiccup-left-actors-without-their-build.md) saw it by reading, and a story showed it. One of a roll's last two old nodes dies, and the recovery passes the other over, which drains and is in trouble for a moment.
The new owner takes 4 s to load a replayed actor. By then the only node that could replay it has said that it is safe to switch off, and the actor waits for an operator.

**The cause.** That node took 3 s without an offer to mean that none would come. The same mistake was made for an owner that can't read the store, one that can't send the actor for want of the directory, and one that dies while it loads.

**The fix.** An owner now says so in each tick, to each draining node that is the last of another build (`placement/waiting.rs`). It names an actor that was awake elsewhere and is still not loaded a second after its shard came, or else the one that has
waited longest for that build. The drain waits for 3 s after each such word, and its status names the owner. The 30 s after which it gives up don't run while the named actor has never been offered.

**What failed on the way.** An owner that dies says nothing, and its own recovery can take longer than 3 s. So a drain that waits goes on doing so while any dead node has shards. The first story of that killed the draining node by mistake, and the second its own player's node.

**What a tester of this fix found.** In an outage of the store, a canary's drain never ended if somebody had asked for one of its sleepers. That moves as an awake actor does, and its new owner couldn't load it. Only a death leaves an actor waiting for a build, so a node now heeds such
word only if the last others of its build that had shards were dead, or it lacked the directory then (`the_last_node_of_a_build_drains_in_an_outage_of_the_store_if_none_has_died`, which failed before).

A second tester showed that one crash then marked a node for life, so that any later outage held its drain. A death now counts for 30 s (`so_it_does_long_after_it_has_crashed`). A wait that has begun by then still has no limit.
A drain that begins later is called safe though such an actor is still unloaded (`known_issue_that_node_waits_though_its_drain_begins_long_after_the_recovery`). To mend both, a pointer would have to say whether its image has turns to replay, which was not built.

That tester also had the store refuse reads of images for 45 s, while it served all else. After 10 s an owner blamed the object and stopped telling, and some twenty actors were left waiting. It now goes on
(`that_node_waits_for_an_owner_whose_reads_keep_failing`, which failed before). So an object that stays unreadable holds such a drain, until it is mended or its actors are reset. That story showed one more way: the last node got the actor itself, couldn't load it, handed it on, and was done before the next owner spoke. It now
tells itself of its own unloaded actors. In one of the tester's eight runs with a store that was merely slow, three actors were left too. That may be the same, and was not traced.

**What was turned down.** The draining node could ask every member instead. Then any node that it can't reach would hold up every roll's last drain.

**The tests.** In `sim/src/scenes/releases.rs`: `that_node_waits_for_an_owner_that_is_slow_to_load_such_an_actor`, which was the expected failure, `…that_lacks_the_store_or_the_directory_for_long` and
`that_node_waits_for_the_next_owner_if_the_first_dies_while_it_loads`. Each failed before.

**The cost.** Until an actor is loaded, nobody knows which build it needs. So after such a death a drain also waits for actors that turn out not to need it, for as long as their owner can't read the store. While it lasts, every other
node looks through its awake actors ten times a second. The peer protocol has a new message, and version 9.
