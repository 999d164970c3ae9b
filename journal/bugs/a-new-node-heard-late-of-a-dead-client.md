# An actor on a new node heard late of a dead client

**Found by** the recorder, a model; record-5.

**How it showed.** A client's node died, and its actor came to a node that had started after the directory had forgotten the dead one. `on_away` came after 7 to 11 s.

**The cause.** The roll call after an arrival passed over an actor whose client's node was merely unlisted, and over one that was yet to be fetched. Only the next sweep looked at those.

**The fix.** A roll call takes both in, by the sweep's own rule: a node that the view doesn't list has died, once that view shows the actor's arrival.

**The test.** `a_new_node_tells_its_actors_of_a_client_whose_node_it_has_never_known`, which took 3.8 s before the fix.

**The cost.** None.
