# A starved node took detours, and drowned in mail that was sent again

**How it showed.** The audit's `starved` episodes began to fail while other bugs were being mended. A node with an eighth of its CPU time took 1.1 to 2.8 s
to give its status, against 0.2 to 1.3 s before, and its drain did not end. The admin port's new thread was suspected first, but `/healthz` took 0.1 to 0.8 s.
The event loop was busy reading mail, and the node warned that it couldn't reach four of its five peers.

**Cause.** [Detours](two-nodes-cut.md) were new. A peer whose mail got no answer knocked over the link, and then through a third node. The slow node
read both knocks, and took a detour for the second. It also read its own two answers in any order. The next answer over the link ended the detour. Each of
these changes had all unacknowledged mail sent again, which made the node slower still.

**Fix.** A knock says whether its sender has taken a detour, and only then does its receiver take one. The sender takes one after two answers that are 150 ms
apart, with none over the link. It begins to knock that way 200 ms sooner, so a real cut is bridged as fast as before.

**Test.** The story `a_node_that_is_only_slow_takes_no_detour_and_is_reached_by_none` fails without the fix. With it the audit's `starved` episodes meet their
times again, and the drain takes 28 s.

**Cost.** The peers' layout changes.

**Second reading.** A trial story gave a node 600 ms on each link, resends, and passes of 100 to 700 ms. One of its 50 runs took a detour, for half a second, and that was with the slowest passes.
By reading, a link that is itself seconds behind, while others are not, still starts and ends detours in turn. The simulator's links have no bandwidth, so that was not tried.
