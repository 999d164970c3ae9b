# A link broke if its receiver left it unread for 2 s

**Found by** the audit, under starvation; a part of known-27.

**The cause.** `TCP_USER_TIMEOUT` ends a connection after a cut, and also if the window stays shut for as long.

**The fix.** A link's timeout is 8 s. Twice a second the node asks the kernel which links are retransmitting, and gives those the 2 s. The kernel counts from the first loss, so a cut is noticed as soon as before.

**The test.** `a_link_lasts_though_its_receiver_leaves_it_unread_for_seconds`, which only reported before.

**The cost.** All that a link may hold a letter for is fixed, so its slow lane's time between looks falls from 17.75 to 14.75 s. That is why the timeout isn't longer.

**What is left.** A starved node's moving sockets can still stay frozen for 10 s. No shorter limit was tried. The limit also decides whether a batch gets through at all, and a starved source needs several passes
to thaw one, so a change needs runs of `starved.toml` on a quiet machine.

A second reading found no gain in one. A batch stays frozen for long only if its round trip is that long. Taken back sooner, it is frozen again as soon as the target answers a ping, so the same players wait twice, or for ever.
A source without CPU time can't keep any limit. The libraries don't give up meanwhile, since a node answers no probe for a socket that it is moving. `known_issue_a_batch_is_thawed_within_five_seconds_however_slow_the_last_ones_were` shows the wait.
