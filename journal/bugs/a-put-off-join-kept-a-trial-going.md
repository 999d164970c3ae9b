# An expired token kept its connection for good, and held a drain up

**Found by** a tester, a model; guards-8.

**How it showed.** A client with an expired token and a made-up session sent a join with the stamp 0, and never answered `again`. It outlasted its trial and `limits.resume_after_expiry_s`, and a drain waited 36 s for it.

**The cause.** A trial began anew while the connection had any channel. A join that is put off is a channel that only its client can end.

**The fix.** A trial goes on only for a channel that isn't put off, and never beyond the token's time to resume or into a drain. That also ends the trial of a resume whose actor never answers. The close says `unavailable`, so a library tries again.

The same client could ask for credit on such a join, and keep a large message in the pool of input for good. A join that is put off now gets no credit until it has come again.

**The tests** are in `gateway/tests/trials.rs`.

**The cost.** A client with an expired token whose actor takes over 10 s to answer is closed by a draining node, and dials another.
