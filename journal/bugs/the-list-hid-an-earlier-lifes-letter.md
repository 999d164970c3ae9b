# `decant parked` hid that a letter was an earlier life's

**Found by** the tester of actors, a model; actors-10.

**How it showed.** The list still asked for a handler that would never get the letter, and a retry gave it to the next actor at that address.

**Cause.** The letter kept its old reason when its sender ended.

**Fix.** The list says so wherever that holds.

**Test.** `the_list_says_that_a_parked_letter_is_an_earlier_lifes`, a story.

**Not chosen.** Demanding `--id` for such a retry would change what a logged order means.

**It was chosen later.** An order that was logged and not yet carried out then only leaves such a letter parked, which is the safe side. A retry of all now passes over them.
The test is `a_letter_of_an_earlier_life_is_retried_only_by_its_id`. An operator who wants many of them run needs a command for each.
