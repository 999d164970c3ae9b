# A backup warned of only ten halted actors for each node

**How it showed.** The check of the promises found it. With 16 halted actors on one node, `decant backup` named ten, and its list looked complete. All 16 were halted after a restore.

**Fix.** Each part counts those that it doesn't name, and the command prints their number. Guarantee 14 now also says that a running actor is among them if its
replay fails, which a replayed kind that isn't deterministic brings about. The command had always warned of those.

**Test.** `a_backup_counts_the_actors_that_it_could_not_replay_and_does_not_name`.
