# `--check-shapes` admitted a build that the cluster refused

**Found by** the tester of a studio's plain use, a model; field-6.

**How it showed.** Release 3 reverted a raised `VERSION`. The check passed it, and the drained node then exited with 2.

**The cause.** The file had only shapes, and a shape that was once admitted always passes. A node also looks at which releases have actors.

**The fix.** `decant shapes` and `--shapes` print those too, and the check applies the node's own `unreadable_kind`.

**The test.** `a_check_refuses_a_build_that_has_lowered_a_states_version`.

**What it costs.** The check doesn't know a node's exceptions for a roll that is under way, so it also refuses the old build then.
