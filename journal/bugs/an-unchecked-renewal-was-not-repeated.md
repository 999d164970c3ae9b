# A renewal that the door couldn't check was not sent again

**How it showed.** A developer saw it while mending [another bug](a-renewal-was-overtaken.md). After `unavailable`, as when the socket moved while the token waited for a key, the connection kept the old claims until
the next `expiring`. That may be an hour away, and does nothing for a game that sets its tokens itself.

**The cause.** The libraries kept the token, but showed it only in the next `hello`.

**The fix.** They send it again with the first frame that they hear 5 s later, unless a token has been accepted or awaits its answer by then. What the game sends meanwhile still runs under the old token, and the failure is still reported.

**The test.** `a renewal that the door couldn't check is sent again…` in `clients/conformance/renewing.script` failed before. The three cases after it show when it isn't sent.

**The cost.** While a node can't get a provider's new key, each client with such a token sends it every 5 to 8 s, and is refused at once.
