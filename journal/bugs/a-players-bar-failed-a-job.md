# A bar on the player who had started a job fails it at other actors

**This is open. Found by** the tester of the operator's tools, a model, by reading.

**How it showed.** A player was barred from the handler `credit`. Its turn at a guild then started a job of `credit`. All 303 letters failed as barred, in both runs. If another player started the job, all were done. That breaks promise 22.

**Cause.** What a turn starts counts as its player's for eight steps. A job's first letters are within those, and a barred player's letters go back as `denied`. The parts' timers and effects counted against that player too.

**A fix that was taken back.** What a turn of `decant.jobs/all` starts was made no player's. The tester of that fix, a model, then had a barred player put its bad input into a job (ties-3).
One ask caused 844 quarantines, and each node turned the handler off for all but players. Another player's sound job reached none of 1,200 actors. That is worse than a job that fails and says so.

**What could mend it.** To count all parts of a job as one sender, whose hangs stop only that job. The fix could then return.

**The test.** `known_issue_a_players_bar_stops_no_job`.
