# A node that restarted itself could die of SIGPIPE

**How it showed.** A node logged "restarting, because its peers declared it dead", and was then killed by signal 13. It happened by itself in
`faults_in_moves`, and could fail any test with a pause or a cut. systemd takes SIGPIPE for a clean exit, so it would have left the node down.

**Cause.** `Command::exec` makes SIGPIPE fatal again before it calls `execvp`, while all other threads still run. After a pause, many of their
sockets have lost their peers.

**Fix.** The node calls `execve` itself, so the signal stays ignored until the process is replaced. Resetting the signal in `pre_exec` would have
left a gap. The systemd unit also restarts after that signal.

**Test.** `a_node_that_was_given_up_restarts_though_callers_hang_up_on_its_admin_port`, in `e2e/tests/node/membership.rs`. Without the fix it
fails with "n2 exited by itself (signal: 13 (SIGPIPE))". It must not ask for `/readyz`, which waits for the busy event loop and so hid the bug.

**Cost.** None.

**Second reading.** With the old way of restarting put back, the test passed every time. The admin port had since begun to answer a stranger only once, but a
token didn't bring the failure back either. The test now also sends the signal outright while the node restarts. It then failed three times of three without the
fix, and passed as often with it.
