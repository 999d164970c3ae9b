# Mail between two nodes that had lost only each other waited for ever

**How it showed.** Two nodes could not reach each other, and all others reached both. Messages and letters between them waited, until sessions expired.
No status said so. If the cut came during a door's move, the drain never ended, and every player whose socket had moved reconnected.

**Cause.** Other nodes vouch for both, so neither is given up, which is right. But mail and a door's packets had no way but the one link.

**Fix.** A node whose mail gets no answer knocks over the link, and 400 ms later also through a random third node. If that answers twice and the link doesn't, mail, redirects and the messages
of doors take this detour, both ways, until a knock over the link is answered. Each change of the way has unacknowledged mail sent again, as a new link does.
That a slow node took detours too is [another bug](a-starved-node-took-detours.md). Mail may already be lost, repeated and overtaken. A door's messages could not be
overtaken before, so a target now ignores a batch that is older than one it has had. Status warns of each detour, and has a problem if mail has found no way for 10 s.

**Tests.** In `sim/src/scenes/cuts.rs`: a cut of 150 s both ways and each way alone, a client that only listens, a door's move in which any reconnect fails the story,
and the status. Each fails without the fix. The seeds' cuts of up to 6 s take detours too.

**What failed on the way.** On real processes nobody reconnected, but the drain still hung: the source confirms a move by connecting to the door, which the cut prevents. The simulator's
probes went through any cut, and now they don't. With a detour to the target, it is enough that the probe doesn't come back to the source. A firewall at that target then goes unnoticed.
`a_damaged_index_holds_up_no_actor` failed in one seed, since the random numbers had shifted and its player dialled the dead machine three times
in a row. The actors had been recovered in time. Its players now dial a live node.

**Cost.** One look into a small table for each message between nodes. A knock and its answer about once a second to a peer that is sent mail and says nothing.
Mail on a detour crosses two links, each of which may hold it for three eighths of `session_timeout`. The peer protocol has new messages.
Logs, handoffs and the garbage collector take no detour.

**Second reading of lost and late mail.** Only one end of a detour has each of its links, and neither sent anything again when one was made anew. A client that only listened then missed
a delivery until the next one, or for up to 40 s. That end now tells the other (`a_client_that_only_listens_misses_nothing_when_a_link_of_its_detour_is_made_again`).
By the numbers, a letter could be held for half of `session_timeout` in a log and for three eighths on each of two links, and so come when its stream was forgotten, and run twice.
While a node has a detour, its log now holds a letter for an eighth at most (`a_letter_may_wait_less_if_it_may_have_two_links_before_it`). Both tests failed before.
Mail that a move sends on has further links, as it had before there were detours. I only read what overtaken messages do to a door's move, and found no harm: each names the last release, and batches have rising numbers.
