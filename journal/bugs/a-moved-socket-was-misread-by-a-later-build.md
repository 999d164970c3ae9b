# A socket that moved to a later build went dead

**Found by** the tester of the fixes of clocks and pings, a model; ties-1. [The fix of pings](pings-grew-rare-for-good.md) had caused it.

**How it showed.** A node from before that fix drained to nodes from after it, and said that it was safe to switch off. Its clients got no more answers, and no close. The other way round, the drain was blocked.

**The cause.** The fix added a field to a moving socket's image, which peers read by position. Both builds spoke peer protocol 16. Neither was a release.

**The fix.** The protocol is 17, so such builds refuse each other.

**What is left.** The test that pins the peers' messages takes that image for bytes, so it won't notice the next change either. Only a comment says so. The tester's case wasn't rerun.

**The cost.** None beyond the stop of all nodes that the upgrade from 9b4b1d2f needs anyway.
