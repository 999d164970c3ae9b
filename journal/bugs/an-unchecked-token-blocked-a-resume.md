# A token that no node could check kept a library from resuming

**How it showed.** A tester of the client libraries renewed with a provider's new key while the nodes couldn't reach that provider, and then broke the socket. The library showed only the new token,
got `unavailable` at every door, and lost its channels after 120 s. Its old token would have worked.

**The cause.** All three libraries went back to the accepted token only after a final refusal.

**The fix.** After `unavailable` the two tokens take turns. A connection that was opened with the older one sends `renew` first. A refusal of the older one is not reported as a failed renewal.

**The tests.** In `clients/conformance/renewing.script`, `a token that no door can check takes turns with the last one that was accepted` and the next case. Both failed before.

**Not changed.** On an open connection, a renewal that got `unavailable` is tried again only at the next `expiring`, or when the game sets the token again.
