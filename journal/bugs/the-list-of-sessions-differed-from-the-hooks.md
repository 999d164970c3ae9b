# `cx.sessions()` differed from the hooks, in `on_start` and after a restore

**Found by** the recorder and the studio's tester, both models; record-2 and studio-7.

**How it showed.** `on_start` was shown the session whose join had started the actor, so a game seated that player twice. After a restore, the first `on_leave` listed the others as away, with no `on_away`.

**The causes.** The list is made for a turn, and `on_start` runs within the turn of a join. And an interruption set each session's presence, and with it what the game was taken to believe.

**The fix.** `on_start` isn't shown its turn's session. An interruption keeps the game's belief, and those sessions get no further hook but `on_leave`.

**The tests.** `the_session_that_starts_an_actor_is_not_listed_in_on_start`, and `after_a_restore_sessions_are_listed_as_the_last_hooks_have_told`.

**The cost.** None.
