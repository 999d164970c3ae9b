# A roll lost its cluster if the nodes came back at new addresses

**How it showed.** A tester of the operator's tools rolled five nodes, each of which came back at a new IP address, as a replaced machine does. Once the last was drained, the roll stopped with "no answer", and left it cordoned.

**The cause.** The command asked only the addresses that it had found at its start. And one failed look ended it, where other trouble gets 10 s to pass.

**The fix.** Each look at the fleet renews the addresses, and one that fails counts as passing trouble.

**The test** is `a_roll_follows_nodes_that_come_back_at_new_addresses`.
