# A try ran after its repeat had got 404

**Found by** a tester, a model, who saw it once and left it as a lead. The fix below was partial, and [keeping final failures](../final-failures.md) has replaced it.

**How it showed.** A keyed call got a final 404, and yet had run. That run wasn't kept. To force it, a try's body is held back while its repeat gets 404 and the actor is created. The try then ran, on real nodes, each time.

**The cause.** A failure leaves its key free, and the desk kept nothing of it. So a try that its caller had given up ran like a new one, however long it had been on its way from its door.
`decant actor call` also took a failure for final after a try whose connection had broken, or for which a load balancer had made up a response.

**The fix.** A door passes a call on only once the desk has answered its join, and drops it if the caller has hung up by then. So a try that joined after a failure still had its caller after that failure.
The desk counts failures, notes that count at each join, and gives 503 to a try whose key has failed since. That is safe for a caller who still waits, since it repeats the call. The command now says that such a call may have run.

**What was turned down.** To keep a failure as an answer is kept would close the gap, but the released page says that a later try may succeed. To date each try at its door needs a margin for the clocks,
in which a caller's own next try would be refused. And it misses a request that lay in a paused door's socket. To give a late try the old failure could tell a waiting caller 404 of an actor that exists.

**The tests.** `a_try_does_not_run_once_a_later_one_was_told_that_its_call_has_failed`, `a_failure_overtakes_only_the_earlier_tries_of_its_key` and `a_failure_is_not_final_after_a_try_that_no_node_has_ended`. The simulator has no desks.

**A second way in.** The tester of this fix, a model, paused a door for a second while whole tries and their callers' FINs came (desks-1). With bodies of 40 KB, 8 of 77 to 20 of 86 tries ran after their 404.
We had taken it that a door knows of a hang-up before its desk answers. But the edge reported one only when a read returned nothing, and a long body takes several passes to read.
The kernel had told it at once. So the edge now delivers no call of a connection that it knows to have ended. `a_call_is_not_delivered_if_its_caller_has_hung_up_before_it_is_read` shows it.
A caller that closes only its sending side never got an actor's answer. Now it may not get the door's own refusal either.

**What is left.** A proxy may hold a whole try, and deliver it on a connection that stays open. Its bytes and their times are then those of a caller who tries again after the 404, and that must succeed. So no node can mend it.
`known_issue_a_try_that_a_proxy_has_held_does_not_run_after_a_failure` shows it. A failure that the door gives itself, as for an expired token, never reaches the desk, and speaks only for its own request.

**The cost.** Of two tries of one key that overlap, one can get 503 if the other fails. So can one other key in 65,536. A desk has one more added field, which each join and each call changes.
