# A link broke if its receiver left it unread for 2 s

**Found by** the audit, under starvation; a part of known-27.

**The cause.** `TCP_USER_TIMEOUT` ends a connection after a cut, and also if the window stays shut for as long.

**The fix.** A link's timeout is 8 s. Twice a second the node asks the kernel which links are retransmitting, and gives those the 2 s. The kernel counts from the first loss, so a cut is noticed as soon as before.

**The test.** `a_link_lasts_though_its_receiver_leaves_it_unread_for_seconds`, which only reported before.

**The cost.** All that a link may hold a letter for is fixed, so its slow lane's time between looks falls from 17.75 to 14.75 s. That is why the timeout isn't longer.

**What is left.** A starved node's moving sockets can still stay frozen for 10 s. No shorter limit was tried. The limit also decides whether a batch gets through at all, and a starved source needs several passes
to thaw one, so a change needs runs of `starved.toml` on a quiet machine.
