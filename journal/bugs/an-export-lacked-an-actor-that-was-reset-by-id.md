# An export lacked an actor whose lost image had been given up by its id

**Found by** a tester, a model; f1-1 and f1-2. Both came from [the blank actor](letters-ran-again-after-a-lost-image-was-given-up.md), and were in no release.

**How it showed.** A lost actor was reset by its id, and started anew. An export left it out until its next snapshot, and exited with 0. And one that got no mail for a day kept its made-up address for good.

**The causes.** An export chose actors by the address in their snapshots, and the true one was only in the entries. And an actor learnt its address only while it remembered the loss.

**The fix.** An export reads the whole image if its snapshot has a made-up address. The loss is never forgotten.

**The tests.** `an_export_has_an_actor_that_has_learnt_its_address_since_its_snapshot`, and `the_tombstone_of_a_lost_image_sleeps_and_outlasts_any_halt_of_its_writers`.

**The cost.** None.
