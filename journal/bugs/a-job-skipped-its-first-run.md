# A job that was to begin now skipped its first run

**Found by** the tester of calls, jobs and imports, a model; services-14.

**How it showed.** With `--every 1d --from NOW`, nothing ran until the next day.

**Cause.** That time had just passed when the order came.

**Fix.** A first run that was due in the last two minutes begins at once.

**Test.** `a_schedule_that_is_to_begin_now_has_its_first_run`.

**Not chosen.** Running for any time within the first period would start a daily reset in the afternoon, for an operator who only meant to shift it to four in the morning.
