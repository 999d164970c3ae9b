# A player was closed for asking for more at once than is kept for it

**How it showed.** It was a known issue, with a story. A player who read at once was closed as `too_slow`, and lost the answers of asks that had run, if those came to over 8 MiB.

**The cause.** An actor ran every ask that had come, however much of their answers was unconfirmed, and its node then closed the session for its subject's `kept_bytes`.

**The fix.** A player's ask is postponed, as one over a rate is, while its session has three quarters of that in unconfirmed answers. A group of turns ends before it could pass that unseen. The wait lasts only while the client
confirms something every 3 s, since its confirmations may lie unread behind those very asks. After that the asks run, and all is as before. Backends never wait.

**On the way.** Five eighths would have left room for an answer of 3 MB. But a client that confirms nothing then stops closer to its session's limit, and was found to be over it later. One timer for this wait and for
that limit would have closed such a client as early as before, and also an honest one whose first answer takes a little over 3 s.

**The tests.** The story `a_player_has_time_to_read_more_answers_than_are_kept_for_it` was expected to fail, and the one after it has a client that confirms nothing. In `hazards/large_answers.rs` the Rust library asks for 36 MB within 3 s, and the
actor moves meanwhile.

**The cost.** On the message path, one more look at the session for each ask, and about 50 bytes for each session. A client that asks for over 6 MiB and confirms nothing is closed up to 3 s later, with less kept for it.

**What is left.** Each actor knows only of its own answers (`known_issue_a_player_has_time_to_read_more_answers_of_several_actors_than_are_kept_for_it`). An answer of over 2 MiB may not fit the last quarter, and one that a later turn gives can't wait.
