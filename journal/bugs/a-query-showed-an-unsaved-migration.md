# A query showed the tags of a migrated state that was never saved

**Found by** a tester, a model; studio-2.

**How it showed.** A `migrate` drew a cohort, which was a tag. A complete query found 44 of 100 sleepers, and 23 of those woke in the other cohort.

**The cause.** A label came from a migrated copy, which was then dropped. An awake actor without a turn did the same, and even kept its tags when it was loaded anew.

**The fix.** The image keeps that migrated state beside the saved one, and the label counts only once that is committed or stored. Each load still runs `migrate`, and takes the kept state only if the new one has other tags.

**Options.** To save the migrated state is simplest, but ends the rollback of every sleeper, and makes a faulty `migrate` final for all of them. To migrate several times and compare misses a rare draw, and one that goes by the date.
To call such queries incomplete would leave them so until the last dormant account has had a turn. To use the kept state always would keep a mended `migrate` out.

**The test.** `an_actor_keeps_the_tags_that_a_query_has_shown_of_its_migrated_state`. `tags_of_a_migrated_state_keep_no_mended_migration_out` and `a_sleeper_gets_the_tags_of_a_release_and_of_its_rollback_without_waking` guard against the other options' faults.

**The cost.** A new entry and a new field of the runtime state, in version 21. A raised `VERSION` of a tagged kind uploads each sleeper once, at about twice its size until its next turn. An awake actor without a turn logs its migrated state after each move.
At version 20 such actors get no label. Labels that 1c7ef61c has made of a migrated state are trusted until the kind's next change.
