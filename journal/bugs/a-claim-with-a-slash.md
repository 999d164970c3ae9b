# An OIDC claim with a slash reached a member of another's name, and a seat's pattern covered nothing

**How it showed.** A tester, a model, set the pattern `/purse/{nick}/room/lobby`. The claim `ada/room` then covered `/purse/ada/room/room/lobby`, whose `cx.name()` is `ada`. And `/seat/{sub}/*`, which the manual gives, covered no seat at all.

**The cause.** Patterns knew only `KIND/KEY`, in which a slash means nothing. So a claim could have one, and a `*` after a slash could match none, though every anchor has one.

**The fix.** One rule: in a member's address, every part but the anchor's key ends at a slash. A claim in such a part has none, and a `*` in a later part needs no limit.

**The tests.** `a_claim_has_a_slash_only_in_the_last_part_of_an_address` and `a_members_pattern_covers_it_beside_any_anchor`. The fix costs nothing.
