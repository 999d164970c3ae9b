# A measure of the process handed out room that was promised

**Found by** a tester, a model; limits-1.

**How it showed.** Clients joined 5,000 sleepers of 200 KB at once, and three nodes of 512 MiB took up to 775 MiB.

**The cause.** Each measure set the budget to what was counted plus what was free. The count had the actors that were yet to be fetched, and the measure didn't, so the same free memory was given out again and again.

**The fix.** What is free is added only to actors that had had a visit by the measure before. An image that arrives when those alone fill the budget is dropped, and waits in line again. A host tells the others of each admission at once. [The design](../lasting-memory.md) has the options.

**The test.** `a_measure_of_the_process_hands_out_no_room_that_is_promised` in `scenes/budget.rs`.

**The cost.** Near its limit, a growing node's budget is too small for one measure, which is 50 ms or more. A dropped image is read twice.
