# Status hid an actor that was far behind

**Found by** the tester of stress, a model, in a run with one lobby among 70,000 players.

**How it showed.** Messages were unanswered after four minutes, and status said "0 messages waiting" and "problems none".

**The cause.** The count left out the mailbox of an actor that is with a worker, and such an actor always is. And overload was measured only as the wait for a worker, which that actor gets at once.

**The fix.** The count has what each actor's last visit has left. An actor that has run for ten seconds without catching up is a problem, by its name.
A roll doesn't stop for that, since any player with a slow handler could cause it.

**Why such a backlog ends.** A letter that finds no room stays with its writer. The receiver calls writers back as its mailbox empties, and a writer that isn't called probes by itself.
So the actor has work for as long as any is left, and gains on it once less comes than one core can run.

**The test.** `an_actor_that_many_overload_is_named_and_works_its_backlog_off`, a story.

**On real nodes** only the naming was seen. One lobby with 5,000 members ran once, on a machine whose load was about five times its cores. Status named the lobby, and counted 84,619 waiting messages.
That run failed, since the backlog had not ended three minutes after the load. The mailbox was still full then, so the lobby lacked CPU time and not mail. The run with 70,000 was not repeated.
