# A door stayed dead if its source died while its target lacked the directory

**How it showed.** A draining node offered a door to a node that was cut from the directory, and then died. Nobody served that address for as long as the cut lasted,
though all other nodes reached the directory.

**Cause.** The record named a live owner, so no other node could claim the door. That owner had seen neither the record nor the death.

**Fix.** If such a record stands for longer than `claim_timeout`, a few random nodes tell its owner of the move and of the death, and go on doing so. The owner opens the door
if it hasn't, stops listening to the source, and takes the address. That is safe because the teller's view shows the source dead and the record unchanged, so only the owner can
write it next. It announces the move's own generation, so a later claim by another node still outranks it. It writes the record when it reaches the directory again.
Letting another node claim the door would have cost the sockets that had moved, and two nodes could have answered ARP for it.

**Tests.** `a_door_is_served_though_its_source_dies_and_its_target_has_never_seen_the_record` and `moved_sockets_go_on_though_their_source_dies_and_their_target_lacks_the_directory`,
in `sim/src/scenes/cuts.rs`. Both fail without the fix.

**What failed on the way.** Nothing.

**What is left.** If no node reaches the directory, no death is declared, and the door's moved connections stall. `known_issue_moved_sockets_stall_if_their_source_dies_in_an_outage_of_the_directory` shows that.
No fix was built, since none is safe. The target would have to take the address from a source that is only silent. It can't tell a dead source from one that is cut off from it and its neighbours, and
still serves the sockets that haven't moved. Those would get resets, or hang if the target dropped their packets, so clients of a live node would pay for those of a dead one.

Without an outage nothing is left. A test had seemed to show that 76 of 88 moved clients reconnect then. It took every client at the target for a moved one, some time after
the kill. With a wait of 0.4 s there, it gave those very numbers, and all 76 had resumed by then: they were a quarter of the source's own, at the target's other doors. The batch of 12 that had moved
kept its connections, in each of nine runs.

**Cost.** One more message in the peer protocol, of which about thirty a second go to such an owner until it has written the record.

**Second reading.** Read only, apart from its stories. The news of the death counts only for that very move, and the target announces a generation that any later claim outranks. I found no fault.
The account of the 76 clients was not run again. It fits the numbers, and the test that gave them is not in the repository.

**A second look, as known-20.** Could the target take the address after 10 s of silence, by when the libraries have left the source? A move that has released a batch can't be undone, so the record would allow it. But a target on the small side of a partition
sees just the same: no directory, and no source. If its log's replicas are on its side it keeps its lease, and would take the address from a source that has been given the door back. That turns one fault into resets, to spare players a wait in two. It stays open.
