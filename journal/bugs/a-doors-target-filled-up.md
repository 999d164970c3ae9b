# Plain clients held a drain up once their door's target had filled up

**Found by** a reader of the documents, a model; known-41 and weakened-13.

**How it showed.** A door had begun to move, and logins at the target's other doors took its room. The move can't be undone by then, and a plain client can't hand over, so the drain waited.

**The cause.** The target named its room once, when the door opened there, and kept none.

**The fix.** Each batch says how many players follow it. The target restores it only if those fit too, and keeps their room from other clients and other doors. So a door that doesn't fit is refused with its first batch, when the move can still be undone.

**What was rejected.** Letting the rest of a door exceed `limits.connections`: that limit stands for files and memory. Moving a door on to a third node in mid-move: its packets would have to pass through two nodes.

**The tests.** `plain_clients_hold_up_no_drain_though_logins_fill_their_doors_target`, and the edge's `the_room_that_is_kept_for_the_rest_of_a_door_goes_to_no_other_client`.

**The cost.** A node that is nearly full refuses logins for the seconds of a door's arrival, before its `/readyz` fails. A batch's message has one more number.

**What is left.** A door is never split. If no single node has room for it, or its target refuses sockets for another reason than their number, plain clients still hold the drain. The only other way is to close them.
The story `known_issue_plain_clients_hold_up_no_drain_though_their_doors_target_fills_up` has such a target.
