# The loss of a build's only node left its replayed actors waiting

**How it showed.** A canary was killed, and its replayed actors gave no answer until an operator started that build again. The same held
for the first and the last node of every roll.

**The cause.** Only the build that ran a turn may replay it, and the node went on logging turns for a replay though no other node could
have done one.

**The fix.** While all other active nodes are of other builds, a node saves its replayed actors after each turn. When that begins it logs
the whole state of each actor that has turns to replay, and of each that arrives with some. It ends when a second node of its build is active.
Real-time kinds go on running ahead, since they log states and not turns.

**The tests.** The story `the_loss_of_the_last_node_of_a_build_leaves_no_actor_waiting` fails without the fix, and
`a_node_logs_turns_for_a_replay_again_once_another_has_its_build` guards the way back.
`a_replayed_actor_goes_on_when_the_last_node_of_its_version_crashes` plays it on real processes.

**What failed on the way.** Five cluster tests killed a last node in order to make an actor wait. They now kill the last two at once. Those
share a zone, so that no log loses two replicas. Killing any two and starting one again was tried first, and left their lists of actors short.

**What is left.** If the last two nodes of a build die together, or the last dies before it has learnt that it is the last, its [large](small-states-were-replayed.md) actors still wait.
No fix is possible for those while they are replayed. What their last turns did to the state is then known only to the program that ran them, and no live
node has that program. Another program may give another state, which only an operator may accept. Logging the state is what a kind without `REPLAY` does.
Saving on the last two nodes of a build would only move the edge to three, and all nodes can die at once.

**What it costs.** On such a node a replayed kind is as slow as a saved one, so a large and busy room answers later, and the log gets
each replayed actor's whole state once. This was not measured.

**Second reading.** The five changed tests demand what they did. But they killed their pair once the newest segment of each log was apart, and a
recovery needs the older ones too; they also waited no longer than a slow replica is passed over. Both were found by reading, and are mended. A sixth
test had stopped meeting turns that wait, and `replayed_actors_of_a_changed_kind_wait_for_the_release_that_crashed_with_their_turns` does that again.
`known_issue_a_large_replayed_actor_waits_if_the_last_two_nodes_of_its_build_die_together` shows what is left.
