# A player whose token had expired lost the last deliveries of a sleeper

**How it showed.** A tester of the client libraries had a room answer an absent player, close her session and fall asleep. She came back in time, with an expired token that her library renewed at once. She got `expired`, and no answer.

**The cause.** An expired token wakes no sleeper, and its resume was refused at once, since a sleeper has no open session. But it may have a closed one whose last deliveries are owed.

**The fix.** The inquiry says whether its token may yet be renewed. While it may, a sleeper's node doesn't answer. After a renewal it wakes the sleeper.

**The test.** `a_client_that_renews_during_its_trial_gets_the_last_news_of_a_sleeper` fails without the fix.

**What stays.** A client that doesn't renew gets `expired`, now after 5 to 8 s. To keep such actors awake instead would keep nearly every finished match in memory for three minutes.
