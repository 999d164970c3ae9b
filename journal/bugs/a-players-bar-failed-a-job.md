# A bar on the player who had started a job failed it at other actors

**Found by** the tester of the operator's tools, a model, by reading.

**How it showed.** A player was barred from the handler `credit`. Its turn at a guild then started a job of `credit`. All 303 letters failed as barred, in both runs. If another player started the job, all were done. That breaks promise 22.

**Cause.** What a turn starts counts as its player's for eight steps. A job's first letters are within those, and a barred player's letters go back as `denied`. The parts' timers and effects counted against that player too.

**Fix.** What a turn of `decant.jobs/all` starts is no player's.

**Test.** `a_job_is_not_its_players`.

**Cost.** A player whose input makes a job's message hang is no longer barred for its first letters. It never was for the later ones, nor for a schedule's later runs.
