# An imported tick lost its beat

**Found by** the tester of calls, jobs and imports, a model; services-15.

**How it showed.** An overdue hourly tick was 30 minutes off for good, and counted no missed firing.

**Cause.** A turn can set a timer only for a later time, so the import set it for now.

**Fix.** A new entry of format 12 puts such a tick back to when it was due.

**Test.** `an_import_checks_timers_and_keeps_the_beat_of_an_overdue_tick`.
