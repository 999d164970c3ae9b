# A spare element of a retired list hid another's loss

**How it showed.** A second reader of [an earlier fix](retired-elements-lost-their-fields.md) let two potions and a sword become a set, retired `items[]`, and took the sword's `gems` away. The letter ran without them.
With one potion it was parked. A tester also saw a retired `items[]` let a map's value be rounded from 16777217 to 16777216.

**The cause.** Retiring `items[]` excused every loss at that very place. That an element is another variant, or another number, is such a loss. So the spare potion fitted the sword that had lost its gems,
and the old sword counted as gone.

**The fix** is in `crates/schema/src/kept/members.rs`. A retired element may go, and nothing else is excused. The rule is turned round for such a collection: each new element needs an old one of its own, and must have all of that.

**What generated values then showed.** An oracle that reads each element alone found three more ways to hide a loss, and all are closed.

- A spare element with fewer fields fits the remains of one with more, since an element may gain fields. So one that seems to have gone is compared with those new ones whose partners are a part of it, or which
  have gained a field that it has. It must fit one of them, or have left no trace there.
- A trial in an element that goes changes nothing in the result, so any variant passed for an alias of any other. Where elements are retired, the trial is now also made the other way round, in the new value.
- The first form of the first point went by values, and missed an element that had changed in two fields. It goes by places now, unless the value is a zero.

They also showed sound releases that were refused, where an element had taken the partner of one with more fields. Those with more now choose first, and one that is whole gets its partner back from a spare one.

**The tests** are `an_element_that_has_merged_hides_no_loss_in_another_variant`, `an_element_or_a_value_that_stays_may_not_be_rounded` and `a_spare_element_with_fewer_fields_hides_no_loss_in_one_with_more` in
`crates/schema/tests/retired.rs`, and all of `merges.rs` beside it.

**What it costs.** A release that changes the elements themselves under cover of `items[]`, as by making texts lower case, now has its letters parked. It must retire the whole list, or use a new message.
A sound release can be refused too, if an optional field gets a default that isn't empty while elements go that are no twins. With 40,000 draws for each release and collection no loss passed, and a sound list was refused only
where a filter dropped elements whose own lists were retired too. No format changed.

**What a tester of the fix found.** Two sound letters were parked where a map's keys merged. A value that had only moved to another place, by a variant's alias, counted as gained. And a flattened field that was `None` counted as
unknown. The first is now no gain, and the second is settled by a trial. Leaving a moved value out altogether let a spare `Blade` hide a sword's lost field, as the tester showed, so it still makes a suspect, whose
other values may differ. The test is `a_value_that_goes_with_its_key_is_not_taken_for_one_that_stays`.

The tester also showed that the spare value of a merged key could stand for what was left of another key's. A key's new value is now first compared with its own, and an unknown field, a rounded number or a list that
has merged into a set is refused whatever else fits (`the_spare_value_of_a_merged_key_hides_no_merge_and_no_rounding_under_another`). That can park a sound map whose merged keys had different untagged variants, or nearly equal large numbers.
A second tester showed that on real nodes, and with sets in the values too. The fix stays, since a parked letter can be mended and a silent loss can't
(`known_issue_keys_may_merge_though_the_last_value_looks_like_the_remains_of_the_first`).

**What is left.** An element that is changed in another way into the very likeness of one that has gone can't be told from that one (`known_issue_the_spare_value_of_a_merged_key_hides_no_change_under_another`).
Refusing each changed value would park every map whose keys merge. To learn which keys have merged takes a trial for each, which wasn't built.
