# An old build respelled a text in an answer

**Found by** the tester of states and releases, a model; state-7.

**How it showed.** A reply changed from `Uuid` to `String`. A new chest answered in capitals, and an old hero got small letters with hyphens.

**The cause.** The rules refused that change for states, and allowed it for messages. A message's spelling is checked only if it has entries that could merge.

**The fix.** The change is refused for messages too, as the documents' table has always implied.

**What was tried first.** Checking every message's spelling also passed. But it writes each letter with an id or an address once more, and it would have parked stored jobs and imported timers that have an operator's spelling of a time.

**The test.** `schema/tests/pairs` failed for `IpAddr` to `String`.

**What is left.** If a cluster has admitted such a pair already, its older build still respells.
