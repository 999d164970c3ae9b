# A lost field hid behind one that another element gained

**How it showed.** In a list of a tagged enum, a release took `level` from the sword and gave it to the shield, with a default. A sword of level 0 lost its field unnoticed.
In a set it was worse. If the shield was written where the sword had been, a level of 7 was lost too.

**The cause.** Inside an opaque type, a loss is found by writing the value again. A set comes back in another order, so a field that was missing from its position counted as kept
if any element had its like. And one whose position still had such a field wasn't looked at.

**The fix.** Elements are known by their contents. Those can't be compared whole, since a release may add fields with defaults, rename some and retire others. So the check counts
each *fact*, which is that a field is there or that it has some value, before and after. A fact that is as frequent as it was must be in the same elements as before. Each element
is hashed from those facts alone, in any order, and the hashes must agree. The sword with a `level` and the shield without one are then both missing.

**What was dropped.** To ask whether the type is a `Vec` would mend only lists, and serde doesn't say. To compare a field's neighbours would miss a tag that is a level above it.

**The tests** are in `crates/schema/tests/changes.rs`: `a_lost_field_is_noticed_though_another_element_gains_the_same_value`, `…_though_the_element_that_gains_it_takes_its_place`
and `elements_are_told_apart_by_whatever_they_keep`. `elements_may_gain_fields_while_they_change_places` guards against false alarms.

**What it costs.** Up to five more walks of a value that a release has changed. One that has only changed its order now takes two walks in place of four or more.

**If both variants are renamed too,** nothing that told the two elements apart is left, and the bytes before and after are those of a set whose elements have changed places.
The author of the first fix found that, and left it as a known issue. No check can tell the two cases apart, but one can refuse both. `doubtful_owner` looks for two elements
that agree in all that has stayed, and differ both in what has changed and in their displaced fields. The load then fails, and names the field.
`a_lost_field_is_noticed_though_its_variant_and_the_one_that_gains_it_are_both_renamed` was that issue's test, and now also tries a set and a nested list.

That refuses one harmless release: it renames two variants of a tagged enum that is kept in a set, and two elements differ in nothing but those variants and their own fields.
Such a state needs a `migrate`, and such a message a retired field or a new name. A list is never refused for it, as none of its fields is displaced, and
`variants_may_be_renamed_if_their_elements_keep_their_places_or_can_be_told_apart` guards that. A value with displaced fields that a release has changed takes four more walks.

**Second reading** of the first fix. Read only. Every fact of the old bytes has its count before it is looked up, and a value of the same build ends at the comparison of outlines. I found no fault.

**Superseded.** Both fixes had holes, and [elements are now tried alone](elements-were-paired-by-guesses.md).
