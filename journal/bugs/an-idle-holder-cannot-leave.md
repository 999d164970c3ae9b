# An idle holder can't leave if no forwarder's packet reaches the front

**Found by** a tester of the fixes, a model; mended-store-10. **It is open.**

**How it shows.** The front has no clients, and the router doesn't turn the forwarders' own packets back to it. The holder waits until its deadline, and exits with 7.

**Why it stays.** No packet for the address then comes to either forwarder, whether or not the address has moved. A hook may return before it has, and with a BGP session that is down it never does.
The two cases look the same from inside, and taking the silence for proof is [the bug that this wait mended](a-holder-left-the-address-to-nobody.md). One connection from outside, as by `decant doctor`, ends the wait, and the forwarder's obstacle leads to that advice.
A setting by which a hook promises that it waits would end it too, and was not built.

**The test.** The case `an-idle-holder-cannot-leave`, which is expected to fail.

**A second look.** A node could knock at the address in the forwarder's place, but it is behind the same router. Leaving after some time without a packet is just what `a_forwarder_does_not_take_its_players_silence_for_the_move_of_the_address`
forbids: there the old holder sees the same silence, and is still needed. No player is harmed while it stays, and one that comes ends the wait. No fix was built.
