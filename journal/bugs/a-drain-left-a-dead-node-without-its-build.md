# The last node of a build said "safe" while a dead one needed it

**How it showed.** A tester of the operator's tools killed one of the last two old nodes of a roll, and drained the other half a second later. That was safe after 2 s. Some 20 replayed actors of the dead node then waited for a build
that no node ran.

**The cause.** A recovery chose only among active nodes, and a drain didn't ask whether anybody needed its build.

**The fix.** If no active node has a dead node's build, its shards go to the draining ones that do, and those hand them on as states. Such a drain isn't safe while that dead node has shards. The death may not have been declared yet, so a
drain that leaves one node of its build lasts two failure timeouts at least. By then that node has been given up, or has learnt that it is the last and saves its actors.

**What failed on the way.** One seed in thirty still left the actor waiting. We first blamed old refusals, wrongly. The draining node had handed the actor on before it had loaded its image, as a pointer with turns that the target couldn't
replay. Any drain just after a recovery could do that. A move to another build now waits up to 5 s for such images, unless the store is down.

**What a tester of this fix found.** A draining node without the store or the directory now held up all of the dead node's actors for 12 to 14 s. It is passed over if it is sick, has failed once, or has been busy for a second without taking
anything. That waits for 10 s after an outage of the store, whose end it may not have noticed. `a_recovery_does_not_wait_for_a_draining_node_of_its_build_that_is_in_trouble` failed before.

That passing over was [a bug of its own](a-hiccup-left-actors-without-their-build.md), since nothing brought the actors back that needed this node.

The same tester killed the other old node just as it had claimed a shard from the draining one. A move's source can't take that shard in a recovery, so it went to another build. The recovery now settles such a move first, if
the dead log has the shard and its source is the only heir (`the_last_node_of_a_build_recovers_what_it_has_just_handed_to_the_dead_one`, which failed before).

**The tests.** `the_last_node_of_a_build_recovers_a_dead_one_before_its_drain_is_safe` and `an_actor_that_has_just_been_recovered_moves_to_another_build_as_a_state`. Both failed before.

**The cost.** The drain of a roll's last old node but one takes 3 s at least. One that meets such a death also has that node's actors to move, and waits for as long as its recovery does, even in a game without replayed kinds.

**What is left.** A node whose pongs had been slow is waited for longer, so its death may be declared only after the drain has ended. And a drain doesn't wait for a store that fails between the recovery and the load.
