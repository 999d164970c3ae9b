# A handover went back to an older token, and stayed there

**How it showed.** A tester of the clients read that a pass can be older than a renewal, which the new door may be unable to check. A conformance case showed that, and that no library then tried the renewal again.
So the session kept the older claims until the door's next reminder.

**The cause.** A library tries again only if no door has accepted its newest token, and the old door had.

**The fix.** It now does whenever this connection couldn't check its newest token.

**What the second reader found** was another way there, on real nodes, for 18 of 18 clients. A token was set in a stall of 2.7 s, and a spare showed it. The spare was dropped, and the node drained with a pass from before
the renewal. No `renew` followed, since the token had been in a `hello`. Now only the `hello` of a connection that is then used counts. It also found the first fix too narrow: that asked whether the token
was accepted at the time of the refusal, and a spare could accept it afterwards.

**What is left.** Until the new door has the key, messages run with the older claims. To drop the pass at a renewal helps only if the `hello` is yet to be sent. To dial anew would keep a client that renews often from
ever handing over, and to hold its messages would stop it for as long as the provider is out. None was built. It is a known issue (`known_issue_a_handover_does_not_go_back_to_the_claims_of_an_older_token`).

**The tests** are `so is one that only the connection before has accepted, since a pass may be older`, the case behind it, and `so it does if only a spare has shown it, which was dropped` in `renewing.script`.
