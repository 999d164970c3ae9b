# Confirmations that a node left unread filled an actor, which closed their clients

**How it showed.** The author of [an earlier fix](closed-for-unread-confirmations.md) showed it in the simulator, and it was a known issue. While a node's pool of input was empty, a room that sent much closed its listeners as too slow.

**The cause.** A connection with over 8 KB of messages waiting was then not read at all, even if nothing but confirmations followed. A session's own limit excuses that. But an actor's memory is finite, so its limit of 64 MB doesn't.

**The fix.** The node reads them. A connection with over 16 KB unconfirmed is *read on*, unless it is over a limit of its own. Its messages wait as they came, in the overflow, and what each frame confirms counts at once.
The overflow may have 8 KB, and a quarter of what is left of a reserve that is as large as the pool.

**The tests.** In the simulator, `confirmations_are_read_though_a_node_has_no_room_for_messages` was the known issue, and `confirmations_are_reached_behind_messages_that_the_pool_of_input_has_no_room_for` uses the reserve.
Both fail without the fix. The listener of `a_client_is_not_closed_for_confirmations_that_its_node_leaves_unread` now sends a second message, so that it is still left unread.
The simulator now reads a socket as soon as it is resumed, as a node does, and not with its next retransmission.

**What is left.** A client whose messages don't fit the reserve is paused as before (`known_issue_confirmations_behind_more_messages_than_the_reserve_holds_do_not_fill_an_actor`). So is one whose large message waits for a permit.
The node can't keep those messages, and can't drop them either, since a client sends them again only on a new connection. The actor could wait instead. But then accounts that keep a node's pool empty could stop any room
that they are in, for seconds at a time. And a held actor acknowledges nothing, which may be why the pool is empty.

**The cost.** A node can hold 16 MB more of its clients' messages, and 8 KB more for each connection.
