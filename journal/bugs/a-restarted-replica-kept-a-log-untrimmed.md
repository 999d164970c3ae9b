# A log stayed untrimmed for a restarted replica that its writer couldn't reach

**How it showed.** A tester of the fix for [safe drains](safe-with-two-replicas.md) saw it by reading, and a story then showed it. A replica restarted behind a cut, and the only substitute stored nothing. The writer
kept its old segment for good, so it opened no further one, and its log grew without end.

**The cause.** A node that has restarted may be about to drain, so its copy is kept until the new replicas have theirs. After 45 s it is let go if it has failed to store the log. But a node without a link is never tried, and so never fails.

**The fix.** A node without a link is let go after that time too.

**The test.** `a_log_is_trimmed_though_its_writer_reaches_neither_a_restarted_replica_nor_a_substitute`, which kept two segments before.
