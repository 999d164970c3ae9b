# A client was closed for confirmations that its node hadn't read, or that it had had no time for

**How it showed.** After [the first fix](closed-for-a-slow-node.md), `slow-gateway.toml` still closed two clients at 4 MB, in one run on a busy machine. A second reader of that fix found most of these ways, and
a third reader the one by a permit. Each is shown by a test. It isn't known which of them, if any, that run took.

**The cause.** All that had been written and wasn't confirmed counted against the client, from the moment of its writing.

- A node goes on writing to a client that it doesn't read, and the confirmations lie in the socket. That is so while its pool of input is empty, while its thread for clients is behind, and while a large message waits for a permit.
- A node that catches up fills the buffers of a fast link with megabytes before the client has seen any. The excuse for them ended as they were written.

**The fix.** The gateway's answer says whether it keeps the client's input waiting. If so, all that is written is the node's doing too. The most that was the node's doing in this sweep and the last is the session's *grace*
(`actor/blame.rs`), which counts neither for its own limit nor for its subject's. A pause that the client has earned gives none: for its rates, its window, or what its other connections hold.

**What failed on the way.** The edge first took any input that lasted for two rounds as its own backlog. But no rate limits WebSocket's control frames, so a flood of pongs would have earned a grace for good.
A round in which a connection had 32 turns no longer counts. And a session that only its grace saved was asked about again after each answer. An open question excuses, so it held its room for 8 s,
which `a_client_that_reads_only_during_one_burst_holds_up_no_room` showed. It is now asked about as its backlog grows, and at each sweep.

**The tests.** These fail without their parts of the fix: `a_client_is_not_closed_for_confirmations_that_its_node_leaves_unread` in the simulator, `a_client_has_a_whole_sweep_to_confirm_what_its_node_writes_at_last` in core, and
`a_check_says_that_the_edge_is_behind_with_a_client_whose_large_message_has_to_wait` and `a_flood_of_control_frames_does_not_pass_for_an_edge_that_is_behind` at the edge.
A pause for the client's rate of messages [turned out to be no fault of its own either](a-burst-of-asks-was-too-slow.md).

**The first case.** `slow-gateway.toml` then passed three runs of three with no reconnect, on six cores of a very busy machine and with the optimised dev build. It had failed too rarely before for that to prove much.

**What is left.** The limit of a whole actor still counts these bytes, though most of them [are now read](unread-confirmations-filled-an-actor.md). Memory is finite, so the actor would have to wait.
But a held actor acknowledges nothing, which is one way in which a pool of input stays empty. It would stop its room until the hold ends, and then close the same clients.

**The cost.** A client that stops reading after its node was slow is closed up to 10 s later. Accounts that together keep a node's pool of input empty can read and not confirm, up to the limit of the actor and seven eighths of its node's pool.
The answer between nodes has one more field.
