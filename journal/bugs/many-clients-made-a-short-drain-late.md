# Several plain clients made a short drain late

**Found by** a tester of the fixes, a model; detours-3.

**How it showed.** With 8 plain clients and one silent connection, a drain within 2 s took 3.1 s, and one within 3 s took 4 s.

**The cause.** The last call lasts an eighth of the deadline, but closed the clients over four ticks of 100 ms. So under 3.2 s it ended late, and a drain that is late [waits its whole second](a-stranger-made-a-short-drain-late.md) for handshakes and goodbyes.

**The fix.** The clients are closed over as many ticks as fit into half of the last call, from one to four.

**The tests.** `a_short_last_call_closes_the_clients_in_fewer_ticks`, and the case `many-clients-make-a-short-drain-late`.

**The cost.** With a deadline under 6.4 s, the clients that are cut come back closer together.

**What is still open.** Under 0.8 s the last call is shorter than a tick, so it may begin after the deadline: a drain within 200 ms took 1.2 s. The case is `a-very-short-drain-is-late`. A shorter wait for a drain that is late wasn't tried. It would still be late, and its goodbyes might not get out.
