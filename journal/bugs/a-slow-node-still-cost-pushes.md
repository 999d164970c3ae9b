# A reader was closed, and lost pushes, because its node stayed slow

**Found by** a tester, a model; suspects-10, earlier K5.

**How it showed.** A room broadcast 3.5 MB/s, and the reader's node ran for 10 ms in each second. A plain reader got `too_slow` after about a minute, and a library after 10 s on nodes of 200 MiB.

**The cause.** [Arrears](closed-for-a-slow-node.md) could be only three times the retention, and no actor ever waited.

**The fix.** The actor [waits for the late node](../waiting-for-late-nodes.md) before arrears close a reader.

**The tests.** The stories `a_reader_outlasts_a_node_that_is_late_by_many_times_what_its_actor_retains`, which was expected to fail before; `rooms_whose_arrears_would_fill_their_node_together_wait_and_close_no_reader`; and
`no_room_waits_for_a_client_that_does_not_read_though_its_node_is_late`, which guards the other side.

**The cost.** A node that stays late can now hold up each room in which it has a reader, once that room retains twice `retention_bytes` or arrears fill half of its node's pool. No format changes.
