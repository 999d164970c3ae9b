# A client that read everything was closed as too slow for a burst of asks

**How it showed.** A tester of the libraries had a player ask 2,000 times at once, for answers of 3 KB. With no fault its channel was closed as `too_slow`, and hundreds of asks that had run got no answer.

**The cause.** The asks were over the player's rate, so its node stopped reading it for three seconds and passed them on meanwhile. The confirmations of their answers lay in the socket.

**The fix.** The gateway keeps an estimate of what a connection has yet to confirm. While that is over an eighth of a session's limit, the rate no longer pauses the connection. Its messages still wait for their turn, but in the gateway,
and its window and the pool of input still bound them. A library stays within that window, so its confirmations are reached.

**What was not done.** To excuse whatever is written during such a pause would let any player keep 64 MB at an actor, by sending too fast and confirming nothing.

**The tests.** `a_client_that_reads_is_not_closed_for_asking_faster_than_its_rate` fails without the fix. It replaces a story of the day before, which demanded the close of a reader that was over its rate, and so this very bug.
`a_client_that_does_not_read_earns_no_excuse_by_asking_faster_than_its_rate` holds what was right in that, and `a_burst_of_asks_beyond_the_rate_of_messages_gets_all_its_answers` plays it on a real node.

**What was left.** The rate of *bytes* paused a connection in the same way. That has [since been mended](closed-behind-the-rate-of-bytes.md).

**The cost.** Two additions for each delivery, and a division for each confirmation. A player who is over its rate and owes confirmations can have its whole window in the pool of input, as one could before with one large WebSocket message.
