# A token in a hello escaped a renewal's checks

**Found by** the tester of a connection's life, a model; resumes-2 and resumes-4. known-11 was on the project's own pages.

**How it showed.** Ann's game joined a shop without a connection, told it something, and set Bob's token. Both ran as Bob, and her other channel ended. A good token followed by a bad one brought back the rights from before both.
And a message ran with a later token's claims if its own had expired by the next connection, or beyond 128 KiB of claims.

**The cause.** A token could change by `hello` or by `renew`, and only a renewal was held against the token before. Earlier tokens were replayed as renewals too, so the library took any refusal of one for its expiry, and went on under the later one.
It also knew its tokens only by their texts, and forgot those without messages.

**The fix.** A library keeps its tokens in one numbered list, with the joins and messages of each. A refused one leaves the list, and nothing else does until it is spent. A token that no door has accepted is always put to a `renew`,
also after a `hello` has shown it. The new frame `recall` names an earlier token, for that check and for the messages that were made under it (`core/src/gateway/recall.rs`). The door goes by it as far as a `hello` could, lets the
connection's own stand in if the claims are equal, and otherwise makes those messages void: they end their channel, unless they have run. Void are also the messages beyond 128 KiB of claims, those of a join that has waited for a
token with other claims, and those whose actor ignores their expired token. The libraries' three purposes of a renewal are gone, and so is their wait during a replay.

**What was rejected.** To show only the accepted token in a `hello` leaves no check for the case that matters most, when that token's key was withdrawn. So a door reads a recalled token even without a good signature, but only to compare it.
To fail every message of an expired token would have closed the channels of each player who comes out of a tunnel with a freshly fetched token. Our first draft let an expired token be recalled at any time, which would have given its claims to
a join that was still waiting; `the_claims_of_an_expired_token_reach_no_join` guards that.

**The tests.** `core/src/gateway/tests/tokens.rs`, and two cases of `resuming.script` for all three libraries. Fourteen older cases now expect `recall`, or a join ahead of a later token.

**The cost.** A connection whose `hello` has a new token is used one round trip later, and counts as three logins. The new libraries need new nodes. Old libraries go on as before, with these bugs.
