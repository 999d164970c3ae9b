# The check of a release passed what it had only guessed to be kept

**How it showed.** Testers broke the check after each of its three changes. Seven releases still lost data and passed: a field with `skip_deserializing`, a dropped field whose value
equalled a gained one's default, a default that varies, a name that is another's anagram, keys without values that merge, an array that sorts itself with ties, and a list that sorts itself
once the trials were used up. A tester of the catch-all fix found four of them, and the authors of the earlier fixes the others. Reading the check found two more: a field with
`skip_serializing`, and a new field with the name of a flattened one. Sound renames in large states were refused, or took 250 times their size in memory.

**The cause.** The check compared names, and believed trials on cut-down copies to say which part had become which. Any mistake of a trial, and any value that changed under its name, was a pass.

**The fix.** There is one rule (`crates/schema/src/kept.rs`): each old part needs a new part of its own, with the same value under the same name. So what passes is there in the new bytes.

- Which element of a set became which is only proposed (`pairing.rs`), and each pair is then compared in full. A bad proposal can cause a refusal, and never a pass.
- A trial now only answers whether one name is an alias for another (`trials.rs`), and the value under it must still be the same. The type reads the whole real value with one place changed, so
  no other variant gets to answer. A field is read if it can't be given twice. A variant's name is read if something unreadable in its place is refused.
- An answer holds wherever the same type writes the same variant, which the writer tells (`crates/wire/src/typed/labels.rs`). So the number of trials depends on the release, and not on the state.
  The labels also tell a tuple from a list, a struct from a map, and a variant from a text.

Frames, the trees of both values, the separate check for gains and the count of numbers are gone.

**What failed.** The first draft let any empty field be missing if the type reads it. The new generated test showed at once that `Some(0)` with `skip_serializing` then passes. Now the type must also say
that it has left the field out for its value. Comparing a trial's result by counts of names refused sound releases under a catch-all, so it is compared by its outline. Two hundred pairs of
random types then let no loss pass, but showed two sound releases that were refused: a renamed field that holds a tagged enum, and a rename in one untagged variant of a set. Both have tests.
The mends that were proposed for each case weren't made, since each would have left the guess in place.

**The tests.** The six `known_issue_` tests in `crates/schema/tests/changes.rs` and the five in `costs.rs` are plain ones now, and `changes.rs` has new ones for the other losses.
`attributes.rs` sends generated states through releases that change only serde's attributes, and learns what was lost from the fields in Rust. Two tests demanded the words "can't read one element
alone", and now demand the lost field's name. One demanded that a sound rename beside a large array is refused. It now demands a pass, and another test spends the trials.

**What it costs.** These sound releases are now refused, and need a `migrate`, or a new name for a message:

- A `Deserialize` that converts or tidies what it reads, as a `from` for an old form does, or renames a text that is no derived variant.
- A new `skip_serializing_if` that leaves out a value which isn't empty. In a flattened type it was always refused unless the value is `None`.
- A rename of a tag or a flattened field that lies within a struct variant of a flattened enum, since serde buffers that and hides what its texts are. It has a `known_issue_` test.
- A rename inside an untagged enum, or of a variant, beside a default whose keys or lengths are random.

A value that is written again with other bytes is written once more, with 24 bytes for each struct, map, tuple and variant. The writer has one more branch for each of those. No format changed.
A hashed map of 200,000 tagged items that comes back in another order, and a list of them, take about as long as before or less. A plain set whose 200,000 elements gain or rename a
field takes three to seven times as long, which was 1 to 2 s on a crowded machine. A large value is allowed some 50 renamed variants in one release, and a dozen if they are the elements of one set.

**Second look.** Measuring showed that each link of a chain read all those after it, which took 21 s for 5 MB, and that a large set of numbers took 20 times its size merely to come back
in another order. Both are mended, with tests in `costs.rs`. Two hundred more pairs of random types let no loss pass either. But in three, one value of 400 was refused, since a set's element had been compared with
another variant, or had taken a partner with more elements. So keys are now compared before values, and within a set a list or a map may not grow.

**What it can't see.** Order counts only in a tuple. And the old type isn't known, so bytes that come back as they were count as kept, also if another variant reads them or they have another meaning now.

**What a tester of the fix found.** Any two variants that met in a hashed set were tried as aliases, which spent the budget, and each further set then cost a pass over the whole value. So a state with
10,000 small sets of an enum was quarantined by its own build. The check now runs without trials first, so that only a rename can depend on them. A name that the new value still writes isn't
tried, and a spent budget ends the check. A flattened type needs a trial for each combination of its optional fields, so a refused trial is now charged for what it has read.
Whether a `None` may be missing there is asked once for each type. Thousands of combinations still need a `migrate` for a rename, and so does a large set whose id is renamed
while it gains a field with the same numbers. All of these have tests in `costs.rs`.

**A hole of the fix.** A third two hundred found one. In a set, a trial on one untagged variant answered for another, which had dropped that field and gained one with its value as the default. An alias
is now believed only once it has been tried on a map that has turned out to be a pair. `the_alias_of_one_untagged_variant_hides_no_field_that_another_has_lost` failed before.

**What a second tester found.** On real nodes no build refused its own states, letters or timers, with states of up to some 55 MB. A hashed map whose values hold hashed sets takes about twice the CPU time to
load that it did. Two hundred more pairs of random types lost no value's bytes. But a state of 4 MB halts if 80 of its variants are renamed with aliases, which passed before the fix. A shape lists a variant's
aliases without saying whose they are, so each takes two trials on the whole value. No mend was tried. `known_issue_a_large_state_may_have_sixty_variants_renamed` shows it.
