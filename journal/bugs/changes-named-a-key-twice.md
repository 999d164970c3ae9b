# TypeScript's `changes.updated` named a key twice

**Found by** a tester, a model.

**How it showed.** With a map whose key is an option of an option, each key came once for each changed field.

**Cause.** Each column of a patch's table reads the key anew, and the log of changes kept keys by their identity.

**Fix.** The log keeps a map's keys as the map does, by their values.

**Test.** "a key that each column of a table reads anew is named once".

**Cost.** Such a key is spelled once more for each change.
