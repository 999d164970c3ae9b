# One untagged enum made each check read a whole large state

**How it showed.** We ran `heavy-state.toml` to its end, to record what the fixes cost. It failed three times of three at 2498c29c, and d22bcac passed as often. Nothing was lost, but players waited
for 6 to 7 s in the drain, and for 15 to 18 s after the kill. The lab couldn't stop the timers of its worlds, which have 48 MB each and fire every 100 ms, since it never found one that had caught up.

**The cause.** It came with [the check of replayed states](a-replay-was-not-checked.md). That reads back only the batches of elements that have changed. But the variant of an untagged enum can change while its
bytes stay the same, so a state with such an enum was read whole, and then written twice more. The lab's actors have one, in a setting of a few bytes. So each visit of a world took about a second.

**The fix.** The checker remembers the untagged enums that its read-backs have found, and a batch is known only together with their variants. The excerpt and its copy must have the same variants, as in a
whole read-back. If a read-back finds a new such enum, the check runs again. The digest has no variants, since a replay takes it without a read-back. The workload and the lab are unchanged.

**The tests.** `a_checker_reads_back_little_of_a_state_that_has_untagged_enums` read all 50,000 elements before. `a_checker_notices_a_look_alike_wherever_and_whenever_its_enum_first_occurs` holds what the whole read-back
had given. Both are in `crates/wire/tests/values.rs`. [Benchmarks](../cost-of-the-fixes.md) has the workload's runs. It passed three times of three, but a message still costs four times what it did at d22bcac.

A second reader compared the checker with a whole read-back on 2,400 random edits, of which some 45% were unsound, and they always agreed.
