# A new letter that creates its receiver went back in a roll

**Found by** the tester of services, a model; services-13.

**How it showed.** A release added a letter, and named it in `Create::OnlyBy`. Old nodes sent 40 of 40 back as "no such actor", where any other new letter is parked until the roll arrives.

**The cause.** A build took a name that it didn't know for one that creates nothing.

**The fix.** Such a letter fails as unknown, and is parked.

**What stays.** If a release lets a message create that the old build knows already, the old nodes still send it back. Nothing tells them of the change.

**The test.** `a_new_letter_that_creates_its_receiver_waits_for_its_release` in `kit/releases.rs`.
