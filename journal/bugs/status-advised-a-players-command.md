# Status told the operator to run a command that a player wrote

**Found by** the tester of access, a model; access-8.

**How it showed.** The advice was ``decant quarantine lift room/7; echo chosen by a player``.

**Cause.** Five places put an actor's name into a command as it was.

**Fix.** All of them quote it for a shell.

**Test.** `advice_runs_nothing_that_a_player_wrote`.
