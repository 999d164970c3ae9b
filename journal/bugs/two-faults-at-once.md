# Two bad pointers at once ended a process for good

**How it showed.** In [an attack](../attack-by-detours.md), a thousand accounts each set a timer that follows a bad pointer. One node died without a word or a quarantine.
The next one died while it restarted itself. Both stayed down, since the tests have no supervisor.

**The cause.** The node's handler of faults first calls the one that was there before, which is the standard library's. That gives up any fault but an overflow by resetting the
signal, and the node then took the signal back. A second thread that faulted in between met no handler, and the kernel ended the process.
Timers that are due together run on all workers at once, so that is likely.

**The fix.** The standard library's handler is called only for a fault at the end of the stack, where it names the overflow and resets nothing (`workers/aborts.rs`).

**The test.** `many_threads_that_crash_at_once_cost_one_restart`, in `attacks/crashes.rs`. Without the fix it failed in two runs of three, and with it in none of thirteen.
The attack, run three more times, ended no process.

**What is left.** A handler that the game has installed before the node starts must still be called, since it may deal with the fault. It is told from the standard library's by its signals and flags.
If it passes a fault on to that one, the gap is back. So it is on processors other than x86-64 and AArch64.

**What it costs.** Nothing.
