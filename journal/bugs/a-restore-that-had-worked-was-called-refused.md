# A restore that had worked was called refused

**Found by** the tester of the operator's tools, a model; steward-1.

**How it showed.** While its kind's loads were closed, `decant actor restore` replaced an actor's state, said that it "is as it was", and exited with 5. `import --replace` did the same.

**The cause.** The actor's overdue timer needed a load in the same visit, which halted it. Any remedy whose actor was halted afterwards was answered with `still_stopped`, and a refusal says that nothing has changed.

**The fix.** Only a resume and a retry fail for that, since they are orders to run. Any other remedy has succeeded once it was applied. Status names the halted actor.

**A wrong guess.** The first test quarantined the loads of just that actor. The import itself is refused then, and rightly says so.

**The test.** `a_restore_succeeds_though_its_actor_then_waits_since_loads_are_closed`.

**The cost.** None.
