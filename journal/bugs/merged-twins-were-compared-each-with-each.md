# Elements that had merged were compared each with each

**How it showed.** A tester of [an earlier fix](retired-elements-lost-their-fields.md) let a list become a set, retired `items[]`, and gave its elements a new field. A letter that had each element twice
took 3 to 5 s at 4,000 elements. At 8,000 its turn was taken for hung, and its handler was quarantined. Before that fix it ran in under 0.2 s.

**The cause.** Elements are paired by those of their parts that are as frequent after a release as before it. Where twins merge, no part is. That had cost nothing while any two retired elements counted as a pair.

**The fix.** If the elements are retired, have become fewer and now all differ, only one of those with the same bytes is paired. That hides no loss: the others may go, and the one is compared in full. The tester proposed it.

**What a second reader found.** The proposal forgot the other twins. But two can both stay and come to differ, as by a default that counts, and the second then looked like the damaged remains of an element that had gone.
So the twins are offered the new elements that are left over, before any loss is reported.

**The tests** are `thousands_of_twins_may_merge_as_they_gain_a_field_but_not_as_they_lose_one`, which spends the budget without the fix, and `twins_may_both_stay_and_come_to_differ_while_another_element_goes`.

**What it costs.** A hash of each element of a retired collection that has shrunk. No format changed.

**Later.** [Members are now found by their rarest value](merging-elements-still-hung-a-turn.md), and twins are set aside only in a large collection.
