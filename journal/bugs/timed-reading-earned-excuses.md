# A client that timed its reading was never to blame

**How it showed.** By reading, and then in the simulator. A client read only while its backlog grew, which is when its actor [asks who is slow](closed-for-a-slow-node.md).
It was never closed, and so could make actors keep far more for it than its own limits allow.

**Cause.** The gateway answered by how the socket looked at that instant. An empty one meant that the node was slow, and the actor then excused all that was undelivered.

**Fix.** A check of the output now also says for how long the client's window was shut since the last, which Linux counts for each socket. A subject that was shut for
over half of the time is to blame until it has been open for as long again, or for some 16 s at most (`note_shut` in `gateway/credit.rs`). That goes by the subject, so a new
connection doesn't help. The kernel's count doesn't grow while only the node is slow to write. Excuses that a client already has are not taken back.

**Test.** The story `a_client_that_times_its_reading_collects_no_excuses`. The edge's `a_check_says_for_how_long_a_client_has_not_read` shows the kernel's count.

**On the way.** Looking only at the time since the last question would have been shorter. But a client that makes its actor ask twice in quick succession needs to read only between the two.

**Not covered.** A client's first burst at each gateway is still excused, since it has yet to be slow there (`known_issue_a_client_that_reads_only_during_one_burst_keeps_no_excuses`).
Taking excuses back would also close an honest slow client after a stall of its node. By reading, a client that delays its TCP acknowledgements,
and keeps its window open, is only seen at the instant of a question. Other systems than Linux have no such count.

**Cost.** One more system call for each check. An honest client that has just finished a long download isn't excused for some seconds, should its node turn slow just then.

**Second reading.** The fix changed no older test. But what is left of the bug let [one client stop a room](one-burst-stopped-a-room.md).

**An attempt at the first burst.** A client that was named as slow for three sweeps lost its excuses, as one that is stuck does. The known issue's story then passed. But a second story had an honest client on a slow link,
whose node had been a second late with a burst. It caught up before, and was now closed. Sparing those who keep a least rate was given up on paper: at 32 KB a second a hoarder keeps 64 MB for half an hour, and can then ask for more. It was taken out.
