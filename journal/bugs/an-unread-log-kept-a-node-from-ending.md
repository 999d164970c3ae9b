# A node whose log wasn't read hung at its restart

**Found by** the tester of what lies outside Decant, a model; outside-7.

**How it showed.** The reader of a node's output had stalled. The node was declared dead, and neither restarted nor obeyed SIGTERM.

**The cause.** The library that writes the log reports a full queue by `println!`, into the same pipe. The last error was printed in the same way.

**The fix.** Both are written by another thread, which the process waits two seconds for.

**The test.** `a_process_ends_though_nobody_reads_its_log`.

**What it costs.** A reader that stalls for longer misses the last lines.
