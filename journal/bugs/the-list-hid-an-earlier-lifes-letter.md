# `decant parked` hid that a letter was an earlier life's

**Found by** the tester of actors, a model; actors-10.

**How it showed.** The list still asked for a handler that would never get the letter, and a retry gave it to the next actor at that address.

**Cause.** The letter kept its old reason when its sender ended.

**Fix.** The list says so wherever that holds.

**Test.** `the_list_says_that_a_parked_letter_is_an_earlier_lifes`, a story.

**Not chosen.** Demanding `--id` for such a retry would change what a logged order means.

**The rest was mended later.** A retry now passes over such letters, unless it has `--earlier-lives`. It is logged as a new entry, so old orders keep their meaning.
Demanding an id was built first. But the command's `retry` has no `--id`, and four stories showed that giving many such letters to a later life is a real use.
The test is `a_plain_retry_gives_no_letter_to_a_later_life`.
