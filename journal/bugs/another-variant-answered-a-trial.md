# A catch-all variant hid a lost field

**How it showed.** A tester of [the fix that brought the trials](elements-were-paired-by-guesses.md) found it, and it was new with that fix. An enum had an untagged variant
for unknown items, and a release renamed a sword's `level` without an alias. All 20 actors of a plain roll lost the level without a word, and a timer ran without it.

**The cause.** A trial was believed though another variant had read it than the one that read the real value. Its result was compared only by its outline, which has no values.

1. The catch-all read `{}`, so a struct was taken for a map. It also gave `{level: 7}` back whole, and nothing asked whether the real result had that key.
2. A field was taken for an alias because it couldn't stand beside a gained field. The two had only selected an earlier variant together.
3. The catch-all read a frame that lacked the tag, and gave it back. That had the real outline, since one element had gained the field that another had lost.

**The fix.** A trial counts only if what it gives is in the real result with the same names and values, in any order (`crates/schema/src/pairing.rs`). Otherwise the fuller frame is used,
the field is looked for by its name or alias, or the value is refused. An alias must also have its field's value, or change what the field becomes. A random default would never
give the same values, so the outline is still enough where a second trial differs from the first.

A list whose elements can't be tried alone was paired by position, which hid a loss if its type sorted it. It is now read once more with its elements rotated, and refused if that changes nothing.

**What failed.** Reversing the list took a tuple of two equal elements for a sorted one. An existing test showed that.

**The cost.** Each trial hashes its result, and a value with a random default takes twice the trials. A sound release is refused if it changes the elements of a list that sorts itself and won't read one alone.

**The tests.** In `crates/schema/tests/changes.rs`, these failed before: `a_variant_that_reads_any_map_hides_no_lost_field`, `a_field_is_no_alias_merely_because_it_selects_another_variant`,
`a_variant_that_reads_anything_hides_no_loss_further_inside` and `a_list_that_is_sorted_anew_and_reads_no_element_alone_hides_no_loss`. `generated.rs` now puts its releases under an untagged enum with a catch-all, in four ways.

**Still open,** each with a `known_issue_` test there: a field that becomes `skip_deserializing`, and the second cause where the lost value equals the gained field's default.
A list that sorts itself is also still paired by position once the trials are used up, which has no test. Nobody else has read this fix.

**What a tester of this fix found.** Four more releases lose data and pass, each shown on real nodes, and none is mended yet. Each has a `known_issue_` test in `changes.rs`.

- Where a default varies, only a trial's outline is compared, which lacks the key's name. The trial's key should be among the real keys all the same.
- A trial is compared in any order of letters and of a tuple's parts. Comparing keys exactly would mend that too.
- In a tagged type, a map's entry whose value is nil is taken for a field that is `None`.
- An array that sorts itself with ties isn't seen to sort. It should count as sorting unless the rotated array gives the rotated result.

**Superseded.** All of these are mended, since [the check now passes only what it has shown to be kept](the-check-for-losses-guessed.md).
