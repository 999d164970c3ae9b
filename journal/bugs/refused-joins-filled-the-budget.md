# Refused sign-ups shut out the players of a full node

**Found by** a tester, a model.

**How it showed.** A node of 32 MiB was full of rows. After 2,300 refused joins, nearly no old player was answered for over two minutes.

**The cause.** A refusal is remembered for a session timeout, so that no later copy of the join is let in. A tombstone with one could not sleep, and such tombstones filled the twelfth that is left for awake actors. Joins that the game refuses did the same.

**The fix.** Such a tombstone sleeps when it is crowded out, as one with closed sessions does, and its refusals age by the sweeps that it has slept.

**The test.** `refused_joins_leave_their_room_to_a_sleeper_…` in `scenes/sleepers.rs`.

**The cost.** Each takes an upload, a fetch, and a row of 176 bytes until it is forgotten. Those rows go beyond the limit for rows, by as many as are refused in a session timeout.
