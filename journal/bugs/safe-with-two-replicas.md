# A drain said "safe" while a log had two replicas

**How it showed.** It was found by reading, and then shown in the simulator. A node can't reach the directory, and one of its replicas
drains. That replica proposes a successor, which the writer can't reach either. The drain ended as safe, and the log went on with two
replicas until a cut healed.

**The cause.** The writer took any successor that it had ever had a link to, and dropped the old segment after its next checkpoint. From
then on no node ran its writes to the directory, so it couldn't replace the silent replica.

**The fix.** Without the directory, a writer drops the old segment only once every new replica has stored a batch. So the draining node
stays, and goes on making offers. After 3 s the writer counts the silent replica as slow, answers an offer of it with `Avoid`, and takes the
next. If no node is left, the drain waits and names the writer.

**The test.** The story `a_writer_without_the_directory_has_three_replicas_once_a_drain_is_safe`. The mutant is `bug-safe-with-two-replicas`.

**What it costs.** Such a drain takes some seconds longer, or waits for a cut to heal. The peer protocol has one more message.

**Second reading.** A writer that has the directory had the same bug: it replaces a silent replica after 3 s, and the drain was safe before that.
The story `so_has_a_writer_with_the_directory` showed it. Such a writer now keeps a draining node's segment until it has reached every new
replica. At first that wait ended after 12 s, so that the log was still trimmed if no replica could be found.

**The rest of it.** After those 12 s the drain was safe with two copies again, and a writer that tried its candidates one by one needed up to 6 s for each. Now the wait
has no end. A log that has wanted another replica for 3 s pings all active nodes, and chooses only among those that answer. If none does, it returns to the draining
node. It then has three copies and is trimmed as usual, and the drain waits and names it. A draining node is let go after 45 s only if it has itself just failed
to store that log: it gives no copy then, and two such nodes could keep a log from ever being trimmed. The stories are
`a_writer_finds_the_one_substitute_that_it_reaches_before_a_drain_is_safe` and `a_drain_waits_and_says_why_while_a_writer_reaches_no_substitute`, and both failed before.
It costs a ping to every node each 3 s from such a writer. While it looks for a substitute, the log's newest batches have two copies, as after any replica's failure.

**Second reading of the rest.** One draining node that the writer can't reach is never let go: the log returns to it, and is trimmed. The 45 s matter only if the log goes back and forth between two.
`a_log_is_trimmed_though_its_writer_reaches_neither_of_two_draining_nodes` now shows that, and fails without that limit. The last of the two keeps waiting, so the log's third copy has a place once the cut heals.

**After a restart.** A tester twice saw a draining node that was killed and restarted say "safe" while a writer's new replica was one that it couldn't reach. The wait went by the id of the
run that the log named, which was dead. It now goes by the node's name, and holds for any replica that has restarted, since a killed node comes back active until it is told to drain again.
`so_it_does_though_the_draining_node_is_restarted` failed before. A writer that drops the segment while the node is still down has lost a replica in the usual way, and that node's drain doesn't wait for it.
