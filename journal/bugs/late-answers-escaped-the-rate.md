# Answers that later turns gave escaped a player's rate

**Found by** reading, as what was left of [a fix](hang-ups-escaped-the-rate-of-answers.md).

**How it showed.** In the simulator an account had an answer of 1 MB made through each of four gateways, at a rate that allows two.

**The cause.** An actor's node counted only the answer that a turn gave to its own input. A gateway counts only for a connection that it still has.

**The fix.** Each turn's answers to deferred asks are charged as it is booked (`actor/late_answers.rs`). A session's player pays. A deferred call is known only by its desk, so that has a rate, and its player's calls wait while it is over it.
An ask is forgotten with its session. Its answer then has no payer, and is emptied before the log gets it.

**What was rejected.** Charging the player whose input the answering turn has: in a matchmaker that is another player. Keeping the subject with each deferred ask: that changes the stored format.

**The tests.** `an_account_is_held_to_its_rate_of_answers_though_later_turns_give_them`, a story, and `a_desk_pays_for_a_late_answer_and_one_that_nobody_waits_for_is_emptied`. The simulator has no desks, so no test has a call that waits.

**The cost.** A player's deferred calls have a rate beside its other answers. A backend's desk that is over it is counted among the refusals in the metrics, though none of its calls waits.
