# Expired tokens have budgets of their own

**Found by** a reader of the project's own pages, a model; known-38.

**A renewal no longer doubles a rate.** The connection changes its payer with its token, which `a_connection_that_renews_an_expired_token_shares_its_subjects_rate` now shows. The rest is open.

**A thief can delay an owner who has only an expired token.** If both show the same token, nothing tells them apart but a session's name, and a budget for each name is none. A budget for each token
would spare an owner with a newer one. But it multiplies an account's rates by the tokens that it has collected, which makes the next fault worse.

**A connection that has outlived its token has a second rate.** That is what keeps a thief from using up the owner's. It could be made to wait for the owner's use, by charging each message of a good token to all three budgets of its subject.
That was not built: it takes three look-ups for each message at five buckets, and gains an attacker's factor of three at one node, who has the rate of every other node anyway. The actors' nodes count a player's messages through all doors together.

**The tests** are the two `known_issue_` ones in `clients/meters.rs`.
