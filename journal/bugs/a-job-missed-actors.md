# A job missed actors, and once exited with 0

**Found by** a tester, a model; suspects-7, K12.

**How it showed.** After a reset of the jobs' actor, an order with `["b", "a"]` followed one with `["a", "b"]`, and reached nobody. And after a salvage in a run, about 2,000 of 15,000 players that had lost nothing never got the message.

**Causes.** A run's id follows from a digest of its message, which took every list for a set. And [lost parts were only counted](a-job-never-ran-again-after-a-salvage.md).

**Fix.** The digest follows the message's shape, in which only sets and maps have no order. The jobs' actor keeps an account of each open part, and calls the roll every 3 s. A part that is gone begins again under its id, and the actors that have had the message know that id.

**When a part may begin again.** Receivers forget an id after `session_timeout`, unless a salvage could repeat it or has come. So beginning again is safe only if a salvage lost the part, if it had run for under a quarter of that time, and within 18 hours of the run's start.
Otherwise the run counts as failed, as before: to miss an actor and say so is better than to pay it twice. A part that has run longer is in a checkpoint, unless the store was down, and goes on from there by itself.

**Not chosen.** Beginning again whenever a part is gone pays twice after an operator's reset of a part, and after the jobs' actor has lost a long part's last report. A cursor in each report would still have to cover the letters under way, which a halted actor holds for hours.

**Tests.** `an_order_whose_list_has_another_order_has_other_runs`, `only_a_set_has_no_order`, `a_job_whose_parts_are_lost_reaches_once_each_actor_that_lost_nothing` and `asks_may_be_made_again_only_while_all_their_receivers_know_them`.

**Cost.** It takes cluster version 21, for added fields and a timer. Runs that began before go on as they did. An open part gets a letter every 3 s.
An order whose message has a list of two or more items has other ids from version 21 on, which matters only if a salvage or a reset loses it across the upgrade.
