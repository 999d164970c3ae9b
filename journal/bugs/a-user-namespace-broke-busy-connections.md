# In a user namespace, a drain broke busy connections

**Found by** the tester of the server's side of connections, a model; edge-9.

**How it showed.** All 20 busy players were reset, and the drain said that it was safe to switch off.

**The cause.** Restoring a queue forced its buffer's size, which no user namespace may do.

**The fix.** The plain option is the fallback. That has a limit, so where sizes can't be forced, a door's sockets get half of that limit from the start. No socket then has more in flight than can be restored.

**What was rejected.** To freeze no socket that is too full would close a long download after 7 s.

**The test.** `full_buffers_move_in_a_user_namespace_too`, in `edge/tests/edge/moves.rs`.

**The cost.** In a user namespace, `net.core.wmem_max` bounds what one connection has in flight. A target with a lower limit than its source can still lose a very fast download.
