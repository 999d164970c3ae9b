# An expired token brought a lost right back

**How it showed.** A player whose role had gone from `owner` to `player` joined an actor with its new token, and resumed that session with the old one,
which had expired. The handlers saw `owner`. That worked for an hour after the expiry, at any actor that the old token covered.

**Cause.** The fix for [rights that outlasted their token](rights-outlasted-their-token.md) had brought it in. Since then a session takes the claims of
every token that attaches, and an expired token may attach, so that a broken session can come back. Before, it could only continue what it had opened itself.

**Fix.** An attach says whether its token has expired, and the actor lets no such attach change the claims (`actor/rights.rs`). At first it only ignores
it. Once the gateway has waited for 5 s, its next attach closes the channel as `expired`, so that its messages don't hold the node's pool for good.

**Test.** `an_expired_token_brings_no_lost_right_back_and_may_still_be_renewed` in `attacks/revocation.rs`. Without the fix it gets the answer `owner`.

**On the way.** Refusing at once was given up on paper. A handover's pass may carry an expired token while the client has just renewed on its old
connection, and that client's `renew` comes a round trip after its resumes. A check at the gateway alone could be dodged, since any news of the session confirms a resume.

**Cost.** An attach is one byte longer. A client whose last renewal never reached its actor, and who comes back only after that token has expired too,
has to renew within 5 s or join again.

**Second reading.** Read only, and nothing found. A resume notes the expiry at once, and so does a socket that has moved. A repeated join can still bring its claims to a session after the expiry,
but only one that was sent while its token was good, when it could have opened that session anyway.
