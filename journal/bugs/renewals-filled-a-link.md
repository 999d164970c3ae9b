# Renewals filled a link

**How it showed.** Twenty accounts with 32 channels each renewed their tokens 60 times, with other claims of 4 KB each time. While the channels'
owner stood still, that grew their gateway by 186 MB. A player needs only two tokens whose claims differ, and some providers make no two alike.

**Cause.** The fix for [rights that outlasted their token](rights-outlasted-their-token.md) had brought it in. A renewal that changed the claims attached
every channel again, and each attach carries them. A player may renew 64 times in 5 s and have 64 channels, and nothing paid for those attaches, or
bounded how many were on their way. Each also became an entry in the owner's log.

**Fix.** A channel whose last attach is unanswered only notes that its bearer is new, and attaches when the answer comes. So renewals have one attach on its
way for each channel, and those in between cost nothing beyond the gateway. What the client has sent meanwhile is sent again, as after any renewal.

**Test.** `renewals_by_the_thousand_fill_no_node_and_the_last_one_holds` in `attacks/revocation.rs` fails without the fix. The gateway now grows by 3 MB.

**On the way.** Charging each attach as a resume was given up on paper: an actor hears nothing from a channel that hasn't paid, not even that it has left.

**Cost.** A renewal that comes during an attach reaches the actor one round trip between the nodes later. No format changes.

**Second reading.** Read only. The bound on what is on its way holds, and an unanswered attach is repeated under the newest token. If the owner answers at once, each renewal still costs an attach and an entry of the log
for each channel. By the limits that is about 4 MB a second for a player with claims of 5 KB, where its messages may have 1 MB. It was not measured.
