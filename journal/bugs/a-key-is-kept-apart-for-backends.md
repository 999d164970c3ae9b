# One key ran twice, for a backend and a player of one name

**Found by** the tester of the libraries, a model; libraries-2.

**How it showed.** `shop` repeated a call with a token that lacked `backend`, and it ran again.

**Cause.** The two have desks of their own, as they have sessions and budgets of their own. The page didn't say so.

**Fix.** None in the code, so this is open. The page now says it. With one desk for both, a player who has chosen a backend's name could read its answers, or use up its keys.

**Test.** None.
