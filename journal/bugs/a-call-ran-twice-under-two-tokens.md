# After a salvage, a call with a key ran again under the other sort of token

**Found by** a tester, a model, who tested [an earlier fix](a-call-ran-after-its-final-failure.md). The bug is older than that.

**How it showed.** A subject had tokens with and without `backend`. A salvage lost deduplicators, and each call was repeated with the other token. In 4 of 5 runs, 7 to 23 of about 100 calls ran twice at actors that had lost nothing.

**Cause.** After a salvage [only the receiver knows what has run](a-keyed-call-ran-twice-after-a-salvage.md), by the ask's id. That id hashes the deduplicator's address, so a key's two deduplicators gave one call two ids.

**Fix.** The ask also carries the id that the twin would give it. Its receiver looks for both, and keeps only the sender's own, as before.

**Not chosen.** One id for both twins is simpler. But the ids that one of them has left at receivers before the upgrade would then match no repeat.

**Test.** `a_call_runs_once_though_its_deduplicator_is_lost_and_its_repeat_has_another_token`.

**Cost.** It takes cluster version 21. A call with a key has 10 more bytes in its letter and its answer, and two more hashes and a lookup. Receivers store no more, and the ids that they have hold for both tokens.
