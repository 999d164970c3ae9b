# A node that lost its large packets got a door back after each death

**Found by** a tester, a model; the case `a-wrong-mtu-gets-doors-back`.

**How it showed.** The node was declared dead every 25 s, and some players waited for over 5 s each time.

**The cause.** Joining and opening a log take only small packets. So each new run looked sound until it had work, and then its links stuck.

**The fix.** Each link's hello is padded to 9 KB, which fills a jumbo frame. Over such a path no link comes up, so the fault is a clean cut: the node opens no log, and is given nothing. It goes on restarting until the path is mended.

**The test.** `no_link_comes_up_until_a_hello_of_jumbo_size_has_passed`, and the case's script, `testing/cases/books/mtu.py`.

**The cost.** 18 KB for each new link. A cluster whose MTU is wrong everywhere doesn't start.
