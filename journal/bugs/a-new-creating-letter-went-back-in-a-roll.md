# A new letter that creates its receiver went back in a roll

**Found by** the tester of services, a model; services-13.

**How it showed.** A release added a letter, and named it in `Create::OnlyBy`. Old nodes sent 40 of 40 back as "no such actor", where any other new letter is parked until the roll arrives.

**The cause.** A build took a name that it didn't know for one that creates nothing.

**The fix.** Such a letter fails as unknown, and is parked.

**What stays.** If a release lets a message create that the old build knows already, the old nodes still send it back. Nothing tells them of the change.

**The test.** `a_new_letter_that_creates_its_receiver_waits_for_its_release` in `kit/releases.rs`.

**That was mended later.** Each node's record now says which messages create its kinds. An old node parks a letter to a missing actor if an active node of a higher version would let it create that.
Parking every such letter during a roll would have been simpler, but would hold up the refunds for mistyped ids for as long as a canary runs. A client's message and a call still fail, and can be repeated.
The test is `so_does_an_old_letter_once_a_node_of_that_release_is_up`. It costs a few names in each node's record.

**That left the letter parked if another message then created the actor,** and its sender's later letters with it, as found by a tester of the fix, a model; tried-turns-2.
A creation now has the parked inputs tried again: `a_letter_that_was_parked_at_a_missing_actor_is_tried_once_that_is_created`.
