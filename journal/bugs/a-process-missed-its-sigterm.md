# A node in a container lost an early SIGTERM, and a forwarder outlived one

**Found by** the tester of the outside systems and a tester of the fixes, models; outside-9 and mended-store-8.

**The causes.** The kernel drops a signal for process 1 that has no handler, and a node made its handlers only after it had read its disk. A forwarder's last line went straight to a pipe that nobody read.

**The fixes.** Process 1 has a handler from its start on, which exits with 143 until the node can drain. So it ends as any other node does then, before it has joined. The signal stays blocked over a restart.
The alarm that ends a stuck abort has such a handler too. A forwarder waits only briefly for its last line, as a node does.

**What was rejected.** Keeping the signal until the node has started. A start that waits for its store could then not be stopped. Blocking it for all that time would also pass the mask on to hooks.

**The tests.** `process_1_ends_at_a_stop_that_came_while_it_restarted`, `a_forwarder_that_fails_ends_though_nobody_reads_its_log`, and the scripts `testing/cases/cells/first_process.py` and `testing/cases/fronts/cases.py unread_log`.

A signal in what the game's `main` does before it starts the node [was mended later](a-sigterm-before-main-was-lost.md).
