# A drain failed the logins of far players

**Found by** a tester, a model; the case `a-drain-fails-far-logins`.

**How it showed.** Behind `pass-tls.cfg`, with a round trip of 200 ms and a deadline of 30 s, a few logins in each drain got "this node is starting or leaving".

**The cause.** A node counted only the clients that had said hello. It was empty as soon as it refused new connections, while the last ones were still in their TLS handshakes. It did wait a second for those, but only to refuse them.
A balancer tries no other node once it has connected.

**The fix.** A node that sends its clients elsewhere closes its entrance first, and is empty only after that. Whoever says hello meanwhile is served, and then asked to hand over.

**What was rejected.** Serving them after the node is written as drained: others rely on that standing. Doing the same on a cluster's last node: it would open again for each such client, and might never stop.

**The tests.** `a_drain_is_not_over_for_a_client_that_says_hello_while_the_entrance_closes`, and the case.

**The cost.** Such a client, if it is plain, holds the drain like any other that has logged in. A handshake that lasts over a second longer than all else on the node still fails.

**What a tester of the fixes found,** a model, as again-clients-3. The last plain client is cut an eighth before the deadline, and only then begins the second for the last handshakes. With one silent connection a drain of 5 s so takes 5.4 s.
That is older than this fix, which adds a way into it: a plain client that is welcomed in that second is cut at the deadline too, and the second begins anew. One such client also makes a default drain take 85 s.
The missed deadline [was mended later](a-stranger-made-a-short-drain-late.md).
