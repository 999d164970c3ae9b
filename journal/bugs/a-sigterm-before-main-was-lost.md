# Process 1 lost a SIGTERM that came before the game had started its node

**Found by** a tester of the fixes, a model, as what was left of [outside-9](a-process-missed-its-sigterm.md).

**How it showed.** A game that loads its maps for 2 s got SIGTERM meanwhile. As process 1 of a container it then joined and ran on, until it was killed.

**The cause.** The kernel drops a signal for process 1 that has no handler, and the node could set one only once `main` had called it.

**The fix.** The handler is set before `main`, from `.init_array`. It ends the process only while it is still the handler in force, which it asks the kernel. So process 1 behaves as any other does.
That replaces the flag by which the node said that it obeys stops, and the node no longer replaces a handler that the game has set.

**A wrong guess.** This was thought impossible, since Tokio's handlers call the one that they replace. Every program with a handler of its own would then have ended at once.

**The tests.** `process_1_ends_at_a_stop_before_its_node_has_started`, `process_1_leaves_a_stop_to_a_handler_of_its_own`, and the case `a-sigterm-before-the-node-starts`.

**The cost.** Any program that links the node ends at SIGTERM and SIGINT as process 1, unless it handles them. The command `decant` is one.

**What is left.** The moment in which the system's loader runs, before any code of the program does.
