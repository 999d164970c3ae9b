# A starved node couldn't make its links again, and was declared dead

**How it showed.** A tester of the [fix for starved nodes](../audit.md#a-repeat-at-94233ae) drained a node with 0.03 cores, and reset its links six times. It was declared dead while its loop still worked, and 98 connections broke.

**The cause.** We had suspected that pings wait behind mail once the intake is full. But the same run with a log of the links showed that no link which was reset ever lasted again. A pass took 2 to 3 s. The node accepted two connections in a pass, read
them in the next, and read the hello in a third. By then its peers had given each dial up after 5 s, and dialled again. So it spent its passes on handshakes that nobody waited for, and after 15 s it had been silent to two watchers.

**The fix.** A handshake may take a minute. Meanwhile TCP's keepalive ends it within seconds if the other machine is gone. A new connection is read in the pass that accepts it, and a late pass accepts eight.

**The tests.** `a_node_whose_passes_take_four_seconds_gets_its_links_before_it_is_given_up` fails without the fix. `only_a_handshake_is_kept_alive_by_the_kernel` holds the other half.
In the first case, played again, each link was back within a pass or two, and the node wasn't declared dead.

**What stays.** That node had a thirtieth of the CPU time that it needed, and still missed its drain's deadline. Its peers' kernels also broke four links by themselves, since it left their windows shut for 2 s. Linux has one timeout
for that and for a cut. Each such break aborts the moves on that link.

**What the fix broke.** The minute also went to connections that never sent a thing, and the full suite failed on `connections_that_never_say_hello_are_closed_and_hold_up_nobody`.
Only a handshake that has begun gets the minute now. The test is unchanged.

**The cost.** A stranger at the peers' port keeps its place for 15 s, or a minute once it has begun a handshake, unless newer ones crowd it out. It was 5 s.
