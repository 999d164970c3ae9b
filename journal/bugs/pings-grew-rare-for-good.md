# Pings grew rare for good if a client answered only the last of several

**Found by** a reader of 7b0c455f, a model.

**How it showed.** A plain client answered only the last ping of each download, as RFC 6455 allows. Its downloads of 240 KB came with 30, 7, 2 and then 1 ping. When it read one at 30 KB a second from a proxy's buffer, its actor got a false `on_away`.
A client that answered each ping always had 30, and no absence. No absence is missed this way, since the ping after a quiet second doesn't go by the count.

**Cause.** Each pong took one off the count of unanswered pings, and the gaps double while that is over 32.

**Fix.** A ping that follows an unanswered one has a number, and its pong answers all before it. A ping that stands alone is empty as before.

**Test.** `a_client_that_answers_only_the_last_of_several_pings_gets_no_fewer`.

**Cost.** A byte in such pings, and one in a moving socket's state. [One long burst](fewer-pings-made-readers-look-away.md) still has too few pings.

## A close after a move

The count of the pings between a connection's output didn't move with its socket. Presence doesn't use it. It lets a closed connection stay while its client still sends pongs, since a pong for a closed socket resets it.
So a slow reader that was closed soon after a move could lose its last output. The count now begins at that of the unanswered pings, which does move.
The test is `a_listener_that_is_closed_after_a_move_reads_all_that_is_behind_earlier_pings`. This half wasn't tried with whole nodes.
