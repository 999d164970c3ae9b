# A seat's URL was a private address, or that of the actor's old node

**Found by** two testers, both models; sockets-2 and studio-8.

**How it showed.** After a roll that changed the list of doors, `cx.url_of` named doors by their private addresses, and kept sending players to doors that were to fall empty. And `decant move` printed the new node beside the old node's URL.

**The causes.** Without cells, a seat was any door that the directory gave the actor's node. A node knows the public names only of the doors that it lists.
And `decant where` took the node from the routes, but the URL from a copy of the view that is renewed once in a tick.

**The fix.** A node names seats only at doors that it lists. A location's URL follows from the same route as its node. The copy is renewed at once when a shard comes to the node, since that shard's turns name their own seats.
To renew it at each change of the directory would pass over all shards and doors, on every node, for each step of every move.

**The tests.** The stories `a_node_names_no_seat_at_a_door_that_it_does_not_list` and `the_answer_to_a_move_names_the_new_nodes_seat`.

**The cost.** An actor whose node has only unlisted doors has no seat. In a roll, two nodes may name different doors of the actor's node.
