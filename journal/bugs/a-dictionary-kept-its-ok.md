# C# didn't look inside `Ok` for a dictionary

**How it showed.** A tester of the client libraries read it in the code. If a handler answered `Ok` with a map, `Ask<Dictionary<string, int>>` threw, and a dictionary of objects came back with the one key `Ok`. The README promises what is inside.

**The cause.** A dictionary counted as a type that has room for `Ok`.

**The fix.** It counts as one only if what is inside is neither a map nor nil. A plain map of maps whose only key is `Ok` can't be told from a result, as with `Err`.

**The test.** `AnAnswersDictionaryIsFoundInsideItsOk`, in `BodyTests.cs`, which failed before.
