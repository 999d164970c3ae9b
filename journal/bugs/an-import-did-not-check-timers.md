# An import didn't check timers

**Found by** the tester of calls, jobs and imports, a model; services-12.

**How it showed.** Of two timers with one id, one was lost. An unknown message, an unreadable body and a period of 0 were taken.

**Cause.** A turn's timers are checked by their types, and an import went round those.

**Fix.** Each timer's message is checked as its firing would check it. Equal ids and a period of 0 are refused. An export writes the period that a timer really has, which is at least a millisecond.

**Test.** `an_import_checks_timers_and_keeps_the_beat_of_an_overdue_tick`.

**The fix refused sound backups,** as found by a tester of the fix, a model; mended-store-2. After a rollback an actor may have a timer that the build lacks. A restore now keeps it: `an_actor_is_restored_with_a_timer_that_the_build_does_not_know`.

**A missing `Option` became `None`,** since serde allows that. An import now refuses a state that lacks any field which saving it would write: `an_imported_state_may_lack_only_added_fields`. That reads each state twice more.
