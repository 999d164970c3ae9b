# Letters ran again after an operator had given a lost image up

**Found by** the recorder, a model; record-6.

**How it showed.** A sleeper's object was missing when it was deleted. When a writer of it was later recovered or moved, letters that had run long before ran again, and created the actor anew. `reset` and `import --replace` did the same.

**The cause.** Acknowledgements aren't logged, so a rebuilt writer sends again all since its last snapshot, and relies on the receiver's counters. Those were given up with the image.

**The fix.** The blank actor that takes the image's place knows when its counters were lost. Each later copy of a letter says when its stream began, and whether it came with its writer's image.
The blank actor parks a tell or an ask that may have run, as after a salvage. That is one of a stream from before the loss, if its writer was rebuilt or the lost actor was awake. A letter that has only waited for a lost sleeper runs as before.
If the operator knows only the id, the blank actor has a made-up address until mail brings the true one.

**What else was weighed.**

| option | why not |
| --- | --- |
| Log acknowledgements in each sweep | It costs every writer an entry, and leaves a window of a sweep. A writer that was rebuilt before the order has forgotten them anyway. |
| Refuse a deletion while the object is missing | No fault may prevent a deletion, and `reset` would keep the bug. |
| Park every letter that is older than the order | Each letter that waits for a lost sleeper would need an operator, though it surely hasn't run. |
| Go by the time in the object's name | That is one machine's wall clock. |
| Drop the doubtful letters, or send them back | One that hasn't run would be lost. One that has run would be paid back too. |

**The tests.** `scenes/lost_counters.rs`, where six letters of three ran before the fix, and two tests of lost images in `actor/tests.rs`.

**A wrong first try** remembered the loss for a day, for longer while a node was dead, and for another day after a restore. A writer that stayed halted for longer still repeated its letters.
The loss is now never forgotten, which needs no clock. `the_tombstone_of_a_lost_image_sleeps_and_outlasts_any_halt_of_its_writers` shows that.

**What is left.** A writer can still repeat a letter whose acknowledgement a broken link has lost, if its receiver falls asleep and is given up before the writer's next try, which is due within seconds.

**The cost.** Version 21: five bytes in a later copy of a letter, and a field in the blank actor. Each outlet has 16 more bytes of memory. The tombstone stays for good, with its address, as after a deletion for good. An operator must discard or retry the parked letters.
