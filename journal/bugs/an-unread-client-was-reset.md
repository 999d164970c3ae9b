# A client that read little for 90 s was reset

**Found by** the tester of the clients, a model; players-3. It broke G24c and D10.

**How it showed.** A plain client watched a view of 400 KB, and read nothing, or 1,000 bytes a second. After 91 to 103 s it got a TCP reset and no reason, though its machine answered all along.

**The cause.** Clients' sockets had a `TCP_USER_TIMEOUT` of 90 s, which Linux also applies to a window that stays closed. [Links](an-unread-link-broke.md) had the same fault.

**The fix** is in `edge/src/connection/table/timeout.rs`, and runs in the keepalive's look, every 12 s.

- A player's socket has the timeout only while it is retransmitting. The kernel counts from the first loss, so a cut is noticed as soon as before.
- The table drops a player that has left two probes unanswered, and from whose machine nothing has come for 90 s. `TCP_RTO_MAX_MS` has the kernel probe at least every 30 s.
- Calls and strangers keep the timeout, and a socket gets it back as it leaves the table. A moved socket begins as a new one does.

A client that holds output which others need is still closed by the gateway, with a reason.

**What was given up on paper.** To set the timeout again for an unanswered probe is wrong: the kernel counts from when the window closed, so a look that met a probe on its way would end a healthy connection.
To judge lost packets by silence too would keep a connection for many minutes whose client is heard but gets nothing, as behind a path that drops large packets.

**The tests** are in that file, with a timeout of 3 s. `a_player_that_reads_nothing_outlasts_the_timeout_and_catches_up` fails without the fix.
The three that demand a drop, of a silent machine behind a closed window, of one during output, and of an unread call, each fail without their part of the rule.

The tester's script now keeps all three clients. On real nodes, a client whose kernel dropped every packet was given up after 74 to 90 s behind a closed window, after 91 s during output, and after 94 and 114 s when idle.
An idle one's 90 s count from its next ping, as before. All of this ran on one kernel, which has `TCP_RTO_MAX_MS`, and with no socket that moved.

**The cost.** Three system calls for each player every 12 s, and three more in its life. Linux before 6.15 lets the pause between probes grow to two minutes. There, by the kernel's rules, a machine that falls silent behind
a window that has long been closed is dropped after up to about four minutes. Presence doesn't wait for that.
