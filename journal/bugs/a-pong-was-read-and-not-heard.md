# A busy node could take a client for away that had answered its ping

**How it showed.** A second reader of [the new count of a silence](a-starved-node-noticed-silence-late.md) showed it with the edge alone.

**The cause.** The edge heard a client only when the kernel announced input. A connection that is already in line for a turn can be read after its pong has come and before that is announced, and then it never is.
The old count began anew at any such turn. The new one only gave the client two more seconds, and no second ping, so a client with nothing to say was reported as away.

**The fix.** Whatever is read after a ping begins the count anew, and so brings another ping.

**The test.** `a_pong_that_is_read_unannounced_counts`, in `edge/tests/edge/presence.rs`, fails without the fix.

**The cost.** A client that vanished while its input lay unread is reported 3 s after that is read, and not 2 s.
