# The check for lost fields missed those in lists, tuples and keys

**How it showed.** A bag was a list of a tagged enum. A release gave `Sword` a `level`, which `Shield` had already, and forgot to
raise `VERSION`. The old build loaded such bags without a word, and 102 swords lost their level. Letters lost a field in the same
way in a tuple, and in a struct that was a map's key.

**The cause.** A value that was read is written again, and a field that is then missing was lost. The check kept only a set of paths
without positions, because a set comes back in another order. So one element vouched for all. It didn't look into keys at all.

**The fix.** `Reader::require_whole` first looks for each field at its very position, keys included. Only a field that isn't there is
looked for in the other elements, where it must have the same name and value, and each one that is found stands for one only.

**The tests.** In `crates/schema/tests/changes.rs`, the three `a_lost_field_is_noticed_though_…` and
`a_field_that_the_key_of_a_map_has_lost_is_noticed` failed before. `a_set_that_is_read_in_another_order_has_lost_nothing` guards
against false alarms.

**What failed on the way.** Counting the paths isn't enough: a default that one element gains hides the field that another loses.
Always comparing values is too strict, since a `Deserialize` may tidy what it reads, and its actor would then halt.

A loss still hid if another element gained a field of the same name and value. [That was mended later](a-lost-field-hid-behind-a-gained-one.md).

**What it costs.** A value that is written again with other bytes is walked twice, as before, or four times if some field has
changed its position. No format changed.

**Second reading.** All lists counted as the same value. So a sword's `runes: [7]` was lost unseen if a shield gained an empty `runes` by default. A
list is now compared by its length and its elements, in any order, and `a_lost_list_is_noticed_though_another_element_has_gained_one_of_that_name`
failed before. Lists that only became shorter were not noticed either; see `a-set-merged-the-elements-of-a-list.md`.
