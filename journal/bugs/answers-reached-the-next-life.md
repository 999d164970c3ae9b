# An answer for a deleted actor ran in the next one at its address

**How it showed.** A tester of the operator's tools had a hero ask a slow shop, deleted the hero, and joined its address again. In 60 of 60 cases the answer ran in the new hero, and its `Then`
brought the deleted data back. It was the same after a reset and after `cx.end()`.

**The cause.** An answer was dropped only while no actor was alive at its address. Nothing said which life had asked. A letter that came back was even given to the next life on purpose,
which was so refunded for what another had sent, though the runbook said that it stays parked.

**The fix.** An actor draws a `Life` at its start. Each tell and ask names it, and so does what comes back. An answer for another life is dropped. A letter that comes back for another life is
parked, and only an operator's `retry` gives it to the present one. A count of lives wouldn't do, since an ended actor is forgotten within minutes, and an answer can take hours.

**The tests.** `neither_an_answer_nor_a_letter_that_comes_back_reaches_the_next_life_of_an_actor` in the test kit. The simulator's judge had excused any answer to an actor that had ended. It now
demands that an answer runs in the life that asked, and accepts a parked letter that has come back to an earlier life. A second reader noted that it still let such a letter run in a later life. It now
forbids that unless the operator has ordered a retry there, and 2 of 39 seeds catch the mutant `bug-letter-comes-back-to-a-later-life`.

**What it costs.** Four bytes for each letter and each actor, in the log and between nodes. A letter that comes back to an ended actor now waits for an operator even if its address is used again.
