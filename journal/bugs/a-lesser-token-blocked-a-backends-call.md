# A token without `backend` blocked a call that only a backend may make

**Found by** a tester, a model, who tested [the fix that caused it](a-call-ran-after-its-final-failure.md). No release had it.

**How it showed.** Such a token got 403 at version 20, and after `decant upgrade finish` the backend got that 403 too. Or the token had used the key for another call and got 422, and then so did the backend.

**Cause.** A final failure binds the twin, unless its receipt says that the token lacked `backend`. The receipts of version 20 don't say so, and neither does a 422.

**Fix.** The backend's deduplicator also decides by the message. If a player may not send that, the twin's 403 or 422 doesn't bind it. Any other outcome does, since the message may have been public in the game's last release.

**Tests.** `so_it_does_if_it_is_told_that_the_key_is_taken` and `so_it_does_if_its_refusal_is_stored_without_that_cause`.

**Cost.** No format changes. If a release takes a public message from players, a backend can make a call that got 403 or 422 without `backend` before.
