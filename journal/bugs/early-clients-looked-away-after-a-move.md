# After a move, early clients were taken for away

**Found by** a tester of the fixes, a model; mended-turns-6.

**How it showed.** Fifty early joins took 0.7 s each, and the actor moved meanwhile. Twenty connected clients got `on_away`.

**The cause.** [The joins of early clients](early-clients-had-no-join-of-their-own.md) brought this. Their attaches were dropped, so the new owner never heard of their holders.

**The fix.** Such an attach counts as any other, and only gets no answer until the client is admitted.

**The test.** `an_early_session_notes_its_new_holder_and_sends_it_nothing` in `session.rs`.
