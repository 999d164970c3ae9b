# A call's final failure is kept under its key

**The problem.** A proxy could hold a try of a keyed call, while the caller's repeat got 404. The try then ran once the actor existed, though the caller had been told that the call had failed.
A test on real nodes showed it each time. [The earlier fix](bugs/a-try-ran-after-its-repeat-had-failed.md) caught only tries that had already reached a door.

**Why that fix couldn't be completed.** The documents promised that a failure leaves its key free. A held try has the same bytes as a new try, so one of the two promises had to go.

**The choice.** The deduplicator keeps a failure that says "this didn't run, and a repeat is of no use" as it keeps an answer. The count of failures and the list of awaited sessions are gone.
A failure that says "try again" still leaves the key free, since its caller can conclude nothing from it.

**What the first patch missed.** It kept only failures that came back from the actor. Two others are final as well:

- The deduplicator itself refuses an unknown message or a bad body, and a release can make the same try valid.
- A call gets 422 while another call runs under its key, and that other call can then leave the key free. This refusal is kept under the key and the call's fingerprint.

Both take room like any key. A subject without room gets 429 in their place, so failures can't grow a deduplicator beyond its limit.

**The cost.** A webhook that has met a 404 or a panic no longer heals by the provider's own repeats. The patterns show a chain of keys for that.

**What stays.** A door's own refusal, as of an expired token, never reaches a deduplicator, and speaks only for that request.
