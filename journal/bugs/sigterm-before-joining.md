# SIGTERM exited with 0 before a node had joined

**How it showed.** By reading, and then in a test. A node was restarted while the directory was down, and got SIGTERM. It logged "there is
nothing to drain" and exited with 0, which says that its machine can be switched off. Its disk still had replicas of three logs.

**Cause.** A node that has not joined refuses a drain as "not ready", and that was taken to mean that nothing depends on it.

**Fix.** Only a node that began with no replica on its disk exits at once. Any other waits until it has joined and drained, and names that as
its obstacle. A second signal ends it with 1, as in any blocked drain.

The runbook also had an operator copy a data folder after a SIGKILL, which systemd answers by starting the node again. It now says how to keep
the node down. That was not run under systemd.

**Test.** `sigterm_does_not_call_a_node_safe_that_keeps_replicas_and_has_yet_to_join`, in `e2e/tests/node/stopping.rs`.

**Cost.** Such a node takes until its supervisor's SIGKILL to stop, if the directory stays down.

**Second reading.** It was read together with an inherited cordon, which can't be safe before the join. Its test was run. Nothing was found.
