# A set merged the elements of a list

**How it showed.** It was found in the second reading of the check for lost fields, and shown in unit tests. A release turned a state's
`Vec` into a `BTreeSet`. The cluster admitted it under the same `VERSION`, and a bag of `[1, 1, 2]` was read as `[1, 2]` without a word.
A map lost entries in the same way if an alias, or a field that was retired from its key, made two keys equal.

**The cause.** Serde asks for a set exactly as for a list, so both had one shape, and a state of an unchanged shape is loaded unchecked.
Where the check did run, as in the default `migrate` and for messages, it looked for fields and numbers, and never counted elements.

**The fix.** The tracer knows a set by its type's name, and gives it a format of its own, so such a state needs a higher `VERSION`.
`Reader::require_whole` adds up the lengths of the lists and maps at each place, before and after the read, and fails if a sum has shrunk.
That needs no shape for a list, so it sees into tagged types too. A game that wants the merge writes a `migrate`, or retires `items[]`.

**The tests.** `a_state_may_not_change_between_a_list_and_a_set_under_one_version`, `elements_that_are_read_as_one_are_noticed` and
`a_retired_field_merges_no_entries_unless_they_are_retired_too` in `crates/schema/tests/changes.rs` failed before.

**What failed on the way.** At first a list that was also renamed by an alias slipped through, as its place had another name.
A collection that merges under another name than `…Set`, or a key whose `Eq` has changed, is noticed since [every load is checked](equal-keys-were-merged.md).

**What it costs.** Shapes have a new format, `set`. A `Deserialize` that filters a list or a map now counts as a loss wherever the check runs.
A value that is written again with other bytes is walked as often as before, with a hash for each element. This was not measured.

**Second reading.** A list that became a set was still merged unseen if its variant or its map's key was renamed too, if its tuple became a struct, or if it had been saved as bytes.
`a_list_that_becomes_a_set_is_not_merged_whatever_else_changes_around_it` failed for all four. Places now have no names of variants or keys, so the lengths of like fields in different variants
are added up. A second test shows that a retired list, or a tuple that gets names, raises no false alarm there. An alias inside a tagged type, and a flattened set, were noticed already.

Adding up all variants then let a list that one gained hide a merge in another, so lengths are now also counted for each variant. That change was read too. A renamed variant has no place afterwards, and so counts only
in the sum. An array that is left out of the count can't be read with fewer elements. I found no fault.
