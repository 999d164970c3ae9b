# An excuse for unread confirmations had no end

**How it showed.** Two testers of recent fixes had players read everything, confirm nothing and send over a rate. While the pool of input was half full, through backends or through three such accounts, they were
not closed at 27 to 31 MB, where the limit is 4 MiB. One account with 16 actors kept 88 MB, and six accounts grew a node to 540 MB.

**The cause.** A gateway that [can't read a client at once](closed-behind-the-rate-of-bytes.md) says that its confirmations may lie unread. The actor then spares all that was written, at every question anew.
But the gateway was reading those clients all the time, at their rates.

**The fix.** A client confirms as it reads, and acknowledgements reach it in order with deliveries. So at most one window of its messages lies between a delivery and the confirmation. Each channel now notes how far
its connection had been read when a confirmation became due. Once a further window has been read without it, the excuse is over, except in a handover.

**What was rejected.** A cap in bytes would apply to each session, so 16 actors would keep 16 of them. A cap in time would close an honest client whose node doesn't read it at all, or whose connections share one rate.

**The tests.** `a_confirmation_is_not_excused_as_unread_once_a_whole_window_of_messages_has_been_read`, in the gateway, and `a_window_counts_only_from_the_delivery_that_makes_a_confirmation_due`.
In the testers' cases the players are now closed at 4 to 8.5 MB, and the account with 16 actors after 23 MB in all, as it was before the excuse.

**The cost.** 24 bytes for each channel, and a few additions for each message and delivery. A client that ignores its `window` is excused only for that many messages.

**What is left,** by reading. A connection that is read very little keeps the excuse for long, as when its subject's other connections use up the rate. An honest one looks the same. It is a known issue:
`known_issue_a_confirmation_is_not_excused_for_long_on_a_connection_that_is_read_little`.
A move of the socket, or a new connection, begins the count again.

**A second look** found no safe fix, on paper. Counting what is read of all the subject's connections would close an honest player whose other device uses up the rate. A cap in time that spares such a player is longer than the 16 s in which
its rate of deliveries fills an actor's 64 MB. And postponing its messages would leave its confirmations unread for longer still.
