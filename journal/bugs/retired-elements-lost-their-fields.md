# Retiring a list's elements let them lose any field

**How it showed.** A tester of the operator's tools read it in the code. The runbook says to retire `items[]` for a list that becomes a set. That build then ran a letter whose items had a field
that only a later build knows, and dropped the field. Without the retirement it parks such a letter.

**The cause.** A retired name excused every loss at its place or further in. And an element that had lost a field found no partner, and so counted as one that had merged.

**The fix.** A name that ends in `[]` excuses only a loss at that very place. If a new element is left without an old one, no old one can have merged into it whole, so the loss within it is reported.

**The tests** are in `crates/schema/tests/retired.rs`.

**What it costs.** A game that has dropped a field of the items under cover of `items[]` must now retire that field too. Its letters are parked until then.

**What a tester of the fix found.** A map whose keys merge was parked, though its entries were retired. It keeps the first key with the last value, which looked like a changed one. Now the value of a
key that stays may be that of any entry that went, and must still be whole.

The same tester found that [merging twins had become slow](merged-twins-were-compared-each-with-each.md).

**A later reader** found two more on real nodes. Elements that merge because they lose a retired field are no twins by their bytes, so 8,000 of them still hung a turn. Members that may merge are now also paired by the
scalars that both sides have at all (`thousands_of_elements_may_merge_as_they_lose_a_retired_field`).

The other was that [a spare element hid another's loss](a-spare-element-hid-a-loss.md).
