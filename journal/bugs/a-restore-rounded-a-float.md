# `decant actor restore` rounded a value after a rollback

**Found by** the tester of the operator's tools, a model; tools-6.

**How it showed.** 16777217.25 came back as 16777218, through a build whose field was an `f32`.

**The cause.** A backup's state was read as leniently as an operator's.

**The fix.** It must first load as a saved state does. Its timers keep their bodies as they are.

**The test.** `a_backups_state_gets_none_of_an_imports_leniency`.

**The cost.** The state is read once more.
