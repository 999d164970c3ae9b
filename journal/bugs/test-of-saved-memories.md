# A test waited in vain for a node to save its memory

**How it showed.** `nodes_that_restarted_after_the_loss_remember_enough` failed once, with "n1 has not saved its memory". It destroys etcd, and
waits until each node's file is newer than the moment before that.

**Cause.** The failed run left no logs, so this is by reading. A node saves its memory once, when an outage begins, and the test had two ways to miss that.
A file's time is that of the kernel's last tick, which was measured at up to 6.5 ms before the clock, and a node that notices the loss at once can save within that.
And a node that was already in a short outage had saved before the test looked at the clock.

**Fix.** The test first sees that every node reaches the directory, and lets 20 ms pass between its reading of the clock and the loss. It demands
what it did before.

**Cost.** None.

**Second reading.** Read only. The test still demands a file that is newer than the loss of each node. Only an outage that began by chance in those 20 ms could make it pass on an earlier save.
