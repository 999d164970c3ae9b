# After a migration that milder rules had admitted, a state couldn't gain a field

**Found by** a tester of the fixes, a model; mended-turns-8. The [stricter rules](a-wide-integer-lost-its-sign.md) caused it.

**How it showed.** A game's own `migrate` had turned a `u128` into a `String`. After the upgrade, its next release was refused for that old change.

**The cause.** A new shape is compared with every `VERSION`, and that comparison didn't spare what had been admitted.

**The fix.** It collects all differences, and passes over those that an admitted shape has too. Replies had a gap of the same sort, after an asker was dropped.

**The test.** `a_migration_that_milder_rules_have_admitted_holds_up_no_later_change`.

**What it costs.** Nothing.
