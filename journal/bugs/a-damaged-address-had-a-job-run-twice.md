# One damaged bit had a job run twice at a sound actor

**Found by** the tester of calls, jobs and imports, a model; services-5.

**How it showed.** A bit flipped in the stored address of player/42. Then player/43 got a gift twice, and the job exited with 0.

**Cause.** A list reads only the start of a sleeper's image, which has no checksum, and believed the address there.

**Fix.** The address must hash to the actor's id. Otherwise the actor counts as unreadable.

**Test.** `a_sleeper_whose_stored_address_is_damaged_passes_for_no_other_actor`.
