# Sharing an overloaded node

**Problem.** Two measurements at b810d9e1. In `starved-rooms.toml`, 800 equal rooms had a median wait of 1 s, and some waited 22 s. And a daily reset
of 200,000 players made three live rooms wait for 4 to 48 s, while the status said "problems none".

**Cause.** Lanes used start-time fair queuing, whose clock is the start of the last visit. Three things went wrong. The last two were found by reading.

- A visit was charged its wall time. One that lost its core for 75 ms was then behind thousands of visits of 20 µs for each other actor. An earlier trial
  that only charged CPU time cut the worst wait from 24.5 to 13.5 s.
- Savings were given by starting a quiet actor 32 ms *before* the clock. When the queue ran empty for a moment, the clock jumped to the dearest actor. All
  others were then 32 ms ahead of it, which is 1,600 cheap visits each.
- Each woken actor also began 32 ms before the clock, and never advanced it. A stream of them so starved any room that had used some time.

**What we do.**

- Actors whose last visit took under half a millisecond of CPU time run first come, first served. Among those, a fair order gains nothing.
- The others keep the fair queuing, by CPU time, where 32 ms are a few rounds. Each of their visits now advances the clock by an equal share.
- Actors that no client waits for have queues of their own, with a ninth of the time when both kinds wait. At most 16 of their visits are out at once,
  since their cost is mostly on the event loop, where priorities can't help.
- The queues share time by stride scheduling, so each makes progress whatever the others hold.

**A wrong guess.** We first called an actor modest while it was within 32 ms of an equal share. But a hundred equal actors with backlogs all have exactly that share, so
a quiet actor waited behind all hundred. The lane's unit test showed it.

A client waits for an actor that has an open session, a client's mail, or a letter that a player has set off. We chose that over a priority that
the game declares, which every game would forget until its first incident.

**Overload** is a standing queue, as in CoDel: waits of 250 ms or more that follow each other for 2 s. The waits are those in the lanes, and that of
mail which the loop has put off. A stall or a recovery makes one long wait, and so doesn't count. Actors with long visits show in the status but refuse no login,
or a few players with slow turns could keep everybody out.

**Measured,** one run each on 32 quiet cores, together with the new states and before the new flow control. The parts were not timed apart.
`starved-rooms` had a median wait of 0.36 s and a worst of 1.3 s, which is 3.7 times the median where the goal is 3. During a reset of 200,000 sleeping players, the matches' p99
was 17 ms, and 3.5 ms when quiet. That rig is new, and was not run at b810d9e1. `overload-300` named its overload, but its drain still took 27 s: shards stay fenced for up to 1.6 s there.
