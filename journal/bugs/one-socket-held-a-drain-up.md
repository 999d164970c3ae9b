# One socket that its target couldn't restore held a drain up without end

**Found by** a tester, a model; sockets-6.

**How it showed.** The other nodes had a blackhole route to one plain client. Its socket was frozen and taken back ten times a second. A drain of 20 s had not ended after 40 s, and named nobody.

**The cause.** When no target takes a door's sockets, the drain only asked clients to hand over. It waits for more room in that case, and took every refusal for a lack of room.

**The fix.** The source tells a lack of room from any other refusal. After another refusal, or if the node will be killed, the drain's last call closes and names the clients that are left.
A refused batch is halved, and is one socket before a move's first release, so that a bad socket keeps no other behind.

**The test.** The story `a_drain_closes_and_names_a_socket_that_no_target_can_restore_and_moves_the_others`.

**The cost.** Such a drain takes until its deadline. If the targets can restore no socket at all, it then closes all its plain clients, where it used to wait. The source knows a lack of room by the words of the refusal, which the release before has too.
