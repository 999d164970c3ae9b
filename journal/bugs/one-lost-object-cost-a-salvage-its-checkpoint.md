# One lost object cost a salvage its whole checkpoint

**How it showed.** A tester of the operator's tools deleted the object of one sleeper, and later all three disks of its node's log. The salvage said that nothing was left, and with `--start-empty` 208 actors started
empty whose newest states were in the store.

**The cause.** An index counted only if the store had every object that it names. That was meant for a checkpoint whose upload was cut short.

**The fix.** Only the packs of the index's own checkpoint can be missing for that reason, so only those are demanded. And if no index has all of its own, and nothing is left of the log, the newest that can be read is taken.
The actors of a missing object then halt, as after any recovery.

**The cost.** Such an actor used to go back to an older checkpoint with all the others, if there was one. It now needs its object back, or a reset.

**The tests** are the stories `a_salvage_takes_a_checkpoint_though_an_older_object_that_it_names_is_lost` and `a_salvage_takes_a_checkpoint_that_lacks_a_pack_of_its_own_rather_than_nothing`.
