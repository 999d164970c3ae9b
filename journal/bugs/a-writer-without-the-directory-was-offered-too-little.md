# A writer without the directory was offered replicas only if two other nodes were active

**How it showed.** A tester of the fixes for [such writers](a-writer-without-the-directory-kept-dead-replicas.md) found two waits on real nodes. Of three nodes one was off and another restarted, and the writer's actors
stopped until the first was back. And a drain didn't end where the only substitute had emptied itself.

**Cause.** A proxy chose more strictly than a writer does for itself: only active nodes, and only a whole set.

**Fix.** It also offers a node that empties itself, and a bare majority unless a draining node keeps any of that log. The writer takes a short set only if that is more than it has alive, and takes a larger one when that comes.

**Tests.** `a_writer_without_the_directory_goes_on_with_two_of_three_nodes` and `a_node_that_has_emptied_itself_is_offered_to_a_writer_without_the_directory`. Both failed before.

**Beside a draining node.** The fix's author noted that such a writer still waited if it could be offered only two nodes while a draining node kept its log. That node is now offered too, as the last resort, so the drain stays
unsafe and the actors go on. No other draining node is. `a_writer_without_the_directory_goes_on_beside_one_active_node_and_a_draining_one` failed before.

**What a tester of this fix found.** On three real nodes, an emptied node now offered itself while it still named itself as unwanted. So the writer opened a segment on the same three twice a second. A replica that
is in the choice now gives no cause to take it (`a_writer_without_the_directory_does_not_replace_an_emptied_replica_with_itself`).
