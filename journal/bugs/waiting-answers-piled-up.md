# Answers that waited for room piled up, and halted their actor

**Found by** a tester of the fixes, a model; mended-turns-2.

**How it showed.** A timer asked for 1 MB every 60 ms, and each answer went on to a slow archive. After 40 s the node had 2 GB, and the actor halted.

**The cause.** [The wait for a backlog](a-backlog-stopped-timers-for-good.md) brought this. I had left waiting answers out of what makes their sender backlogged, so that none waits for itself. That was the only brake on a timer's asks.

**The fix.** They count again, for every turn but those of answers and returned letters. What this holds up goes on one input in a visit, since a timer's saved-up firings would else all ask before the first answer has come.

**The test.** `a_timer_asks_for_no_more_while_its_answers_wait_and_then_catches_up` in `kit/backlogs.rs`.

**What stays.** Nothing brakes a timer whose effects' results wait, as nothing did while they were parked for good.
