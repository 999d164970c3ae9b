# Mirrors merged and dropped rows once a map's key had gained a field

**Found by** the tester of the clients, a model; clients-2.

**How it showed.** The view had the chests `[10]`, `[10, 99]` and `[10]`. A client with the earlier types had `[10]`, `[99]` and `[]`, in all three libraries, and was never stale.

**The cause.** A patch sets a new row as it does a changed one, and the client read both keys as one. Rust didn't even notice that in a whole view, an answer or a push.

**The fix.** If a field of a key was skipped, and the patch replaces a row that the mirror has, the patch doesn't fit. The client fetches the whole view, and is stale if keys merge there.
Rust finds that by writing what it has read and counting the entries, but only if it has skipped a field or parsed a text.

Refusing every such key was simpler. But all old clients would then be stale from the release on, though their keys may never collide. A step of its own for insertions would break the clients that are out there.

**The tests.** The generated frames in `schema/tests/clients` have such keys, and each library must be stale exactly while two collide. TypeScript and C# failed at frame 39.

**What it costs.** An old client fetches the whole view each time that a row with such a key is replaced. Clients that were shipped with the old libraries keep the bug.
