# A handover went back to an older token, and stayed there

**How it showed.** A tester of the clients read that a pass can be older than a renewal, which the new door may be unable to check. A conformance case showed that, and that no library then tried the renewal again.
So the session kept the older claims until the door's next reminder.

**The cause.** A library tries again only if no door has accepted its newest token, and the old door had.

**The fix.** It also does if this connection couldn't check the accepted one.

**What is left.** Until the new door has the key, messages run with the older claims. To drop the pass at a renewal helps only if the `hello` is yet to be sent. To dial anew would keep a client that renews often from
ever handing over, and to hold its messages would stop it for as long as the provider is out. None was built. It is a known issue (`known_issue_a_handover_does_not_go_back_to_the_claims_of_an_older_token`).

**The test** is `so is one that only the connection before has accepted, since a pass may be older` in `renewing.script`.
