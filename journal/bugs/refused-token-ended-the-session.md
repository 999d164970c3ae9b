# A token that the door had refused ended the session in the next drain

**How it showed.** Each library was given a bad token, got `renew_failed`, and played on. In the next drain without doors none could hand over, all were
cut just before the deadline, and their sessions ended as `denied`. The old token was still good.

**The cause.** The libraries replaced their token before any door had accepted it, and showed the bad one in every later `hello`.

**The fix.** Each library keeps the last token that was accepted, by a `welcome` or a `renewed`, and knows which token each unanswered `hello` and `renew` had.
If the newest is refused for good, it goes back. That also holds if the refusal answers a `hello`, as when the token was set between two connections: the
library reports a failed renewal and dials again. The session ends only when the accepted token is refused too.

Two relatives are mended with it. A token of over 8 KiB is refused by the library, since a door closes a `hello` of over 10 KiB without an `error`. And
TypeScript's `setToken` refuses what is no string: an `undefined` from `renewToken` made the driver throw at each `hello`.

**The tests.** The last four cases of `clients/conformance/renewing.script`, in all three libraries, and "a login service that gives no token costs only
that renewal".

**What is left.** A door gives no answer to a `renew` that a newer one overtakes while it waits for a provider's key. The library then takes the answer
for the older token's, and may show a bad token in one `hello` before it goes back.

**The cost.** Each session keeps up to three copies of its token.

**Second reading.** I only read the versions in Rust and TypeScript. A hello that is refused twice with the same token still ends the session, so nothing loops. I found nothing.
