# Three kinds of connection that no fix can keep

The brief says that no client reconnects. These three do, each has a test that is expected to fail, and this is why they stay.

**A connection ends with its node** (`known_issue_a_connection_ends_with_its_node`). A TCP connection is its sequence numbers, its unacknowledged bytes and its TLS keys and counters. They are in the dead machine's kernel and
process. To go on elsewhere, another node would need a copy that is never behind what the client has seen. So each segment and each TCP acknowledgement would have to wait for a commit, in a TCP stack of our own, since
the kernel acknowledges by itself. A copy that is behind is worse than none: it would use a TLS record's number twice, which gives the key away. And where addresses can't move, no packet would reach that node anyway.
That is a different product, and not a fix. The brief asks it of moves, and there it holds. The libraries resume and lose nothing.

**A drain closes a plain client whose socket can't move** (`known_issue_a_drain_closes_a_plain_client_whose_socket_cannot_move`). Its packets go to an address that stays with the machine, and the drain's purpose is to switch that
machine off. After that nothing can answer them. Passing its bytes on to another node needs the old machine too. Only the client can open another connection, and a plain one by definition doesn't. So either the client is closed or
the drain never ends, and the brief gives a drain 90 s. The node waits until just before the deadline, and names those that it closes.

**A path that is silent for over 5 s costs a reconnect** (`known_issue_a_path_that_is_silent_for_seconds_costs_a_reconnect`). At the moment of the decision, a path that will speak again in a second and one that never will have shown
both ends exactly the same: nothing, while a second path works. So any library either leaves the first or stays on the second. A longer wait only moves the line, and promise 8 has a client back within 6 s. In that test
the old path stays silent until the client has made progress, which it can make only on a new connection. A game that would rather wait raises `patience`. The change itself loses nothing, and the game sees a delay.

**What could be told apart has been.** A [slow node](slow-clients-thread.md), a [long download](long-downloads.md) and a [proxy's buffer](a-proxy-hid-a-download.md) each looked like such a silence, and no longer do.
