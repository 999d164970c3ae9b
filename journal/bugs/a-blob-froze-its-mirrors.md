# A `Blob` in a view froze TypeScript and C# clients

**Found by** the tester of the clients, a model; clients-4.

**How it showed.** With 300 scattered changes a tick in a terrain of 1 MiB, a client's thread was blocked for up to 24 s.

**The cause.** Each splice copied the whole value, and a client that fell behind got more splices.

**The fix.** A splice that keeps the length is written in place, also by the protocol's `apply`. Only the last splice of a patch to bytes changes their length.

**The tests.** "A mirror copies its bytes only if their length changes", in both libraries.

**What it costs.** A game that keeps the bytes of an earlier view must copy them, as it must any other part.
