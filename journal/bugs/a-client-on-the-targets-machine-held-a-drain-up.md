# A client on the target's own machine held a drain up

**Found by** the tester of the server's side of connections, a model; edge-8.

**How it showed.** A backend ran beside the node that its door moved to. The drain never ended, and the connection hung once the old node was off.

**The cause.** A machine doesn't hear its own ARP, and the doors' rules take only packets from the interface. So the backend went on sending to the old node.

**The fix.** When a door is announced, each of its clients that has one of the machine's own addresses gets a rule that sends its packets by the door's route, until the door closes (`edge/src/doors/worker.rs`). The machine also forgets the old node's hardware address.
At first only sockets that had moved got a rule, and nothing was forgotten. A tester of the fixes, a model, showed that calls from that machine then still held the drain up; mended-orders-8. Those now fail at that door, as at any that is announced there.

**What failed.** A route for all of the machine's packets to the door would outlast a crash, and cut its programs off from that door for good. A rule that is left behind concerns one port. Our first version removed the rule when the door began to leave.
The client then sent to the owner before, which was the new target and had no socket yet, and was reset.

**The test.** `a_client_on_the_targets_own_machine_goes_on_there_and_after_the_next_move` and `the_targets_own_machine_keeps_a_connection_from_during_the_move_and_forgets_the_source`, in `edge/tests/edge/moves.rs`.

**The cost.** No tap sees such a client's packets, so they are dropped while the door leaves that machine again, and TCP repeats them afterwards.
