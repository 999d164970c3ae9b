# A session kept the rights of a token that no longer held it

**How it showed.** Somebody opened a session with a backend's token, and resumed it with a player's token of the same subject. It went on
calling the backends' handlers, also after the first token's key was revoked. Forged claims survived in the same way, and through a renewal too.

**Cause.** A session's id was made of the subject and a name, and the actor kept the `Client` of the first join for good. A revocation ended only
the sessions that were connected under that key just then.

**Fix.** A backend's session has another id than a player's. Each attach brings the claims and the key of the token that holds the session,
and the actor logs a change, so that a replay and a new owner see the same. Each message carries a keyed hash of its claims, and the actor takes
none whose hash isn't the session's. `admit` ran on the first claims, and isn't run again. So the session remembers the key of the last token that had
those, and if its claims have changed since, it ends once that key is revoked (`actor/rights.rs`).

**Tests.** Four in `attacks/revocation.rs`, each of which failed on the old node: `a_session_keeps_no_right_of_a_revoked_key…`,
`a_player_takes_no_backends_session…`, `a_session_has_the_claims_of_the_token_that_holds_it_now` and `a_session_that_forged_claims_opened_ends_with_their_key…`.

**On the way.** Three simpler designs were given up on paper. Ending a session whose claims change would hit honest players, since some providers
put a new value into every token. Ending every session that a revoked key opened would turn a routine change of keys into a reconnect for all.
And claims that travel only in attaches can be dodged: the actor ignores an attach with an old epoch, but took the messages behind it.

**Cost.** A message from a gateway is one byte longer, or up to ten if its token has claims. An attach carries the claims and the key's name, and a session
keeps that name. A renewal that changes either attaches all channels again. The log has format 5. Taking an old key out of `token.key` now closes
the channels that it opened and whose claims have changed since, even if nothing has leaked.

**Not covered.** What a handler has done or stored for the forged claims stays. A channel that `admit` let in stays open when genuine claims
change: the game sees the new ones in the next turn, and has to close it.

**Second reading.** Attacks through resumes and renewals found two bugs that this fix had brought in: [an expired token brought a lost right
back](an-expired-token-brought-a-right-back.md), and [renewals filled a link](renewals-filled-a-link.md). Both were seen on real nodes, and are mended.
