# A letter came back to the handler of another type

**Found by** the tester of what actors do to each other, a model; actors-1.

**How it showed.** A bank and a guild each had a message called `add`. A hero that took the bank's back, to refund it, was refunded 500 coins for fame that it had sent to a guild.

**The cause.** Handlers were found by name alone. That also held for answers, timers, effects, and a tell of a type that its receiver has a handler for and doesn't list.

**The fix.** The game notes the type that each kind, and each effect, lists under each name (`namesakes.rs`). A letter that comes back is parked if its receiver means another type than the
sender's handler does. A turn that would send a message to a namesake's handler panics, as one does that sets a timer which isn't listed.

**What was given up on paper.** To refuse namesakes at the start would lock out the games that have them, since a name must stay. To park whatever comes back from a kind that doesn't list
the name would end the refund of a letter that a rollback has made unknown, in games that have no namesake.

**What is left.** For that reason the name still decides if a release drops the message from its receiver while such letters are on their way back. Only a type's mark in each stored letter could tell.

**The tests.** `kit/namesakes.rs`. One older test made a bad letter from a namesake. It now sends a type that isn't listed.

**The cost.** One lookup in a small map for each letter and effect.

**The rest was mended later.** A type has no identity that lasts from one release to the next, so a type's mark wouldn't have done either. One bit does: whether the build that sent the letter had another type of
that name. Such a letter runs the handler only if its receiver still lists the handler's type, and is parked otherwise. Games without namesakes keep their refunds after a rollback.
The bit is a new sort of output, in format 13, and travels as the complement of the sender's life, so no stored letter changes its layout. One that an earlier version has sent lacks it.
The test is `nor_if_it_comes_back_only_after_that_release`.
