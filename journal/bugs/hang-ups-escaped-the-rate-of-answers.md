# A player who hung up escaped its rate of answers

**Found by** the tester of access, a model; one of its leads.

**How it showed.** A player asked for 1 MB and hung up, again and again. In 15 s it had 920 MB logged by calls, and 412 MB by WebSockets, where it may get 4 MiB a second.

**The cause.** Only a gateway counted answers, and only for a connection that it still had. A call's answer then gets no further than its desk.

**The fix.** The actor's node counts them too, as it does a player's messages, and at twice a gateway's rate. While a player is over that, its messages and calls wait at that node's actors.

**The test.** `an_account_that_hangs_up_behind_each_ask_is_held_to_its_rate_of_answers`, a story. The simulator has no desks, so no test has the calls' half.

Answers that later turns give [were counted later](late-answers-escaped-the-rate.md).

**The cost.** One more bucket to look up for each player in a visit.
