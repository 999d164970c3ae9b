# An earlier build rounded the numbers of a later one

**How it showed.** It was found by reading, while looking for other ways in which a release changes data unasked, and then shown in a
unit test. A message may widen an `f32` to an `f64`. In a roll or a rollback the earlier build then ran a letter or a timer with 0.1 as
0.10000000149. The default `migrate` did the same to a state whose number became an `f32`.

**The cause.** Serde refuses an integer that is too large for its type, but rounds any number to an `f32`. The check of what a read has
lost looked only at the names of fields.

**The fix.** `Reader::require_whole` also fails if a number of the bytes is nowhere in the value when that is written again, and its
rounding to an `f32` or an `f64` is. So it needs no shape, and sees into tagged types, lists and keys. The input is parked, as for an unknown field.

**The test.** `a_number_that_was_rounded_is_noticed` in `crates/schema/tests/changes.rs` failed before.

**What was left.** A rounded number hid if the same number was kept elsewhere in the value.

**What failed on the way.** Nothing.

**What it costs.** Two more walks of a value that is written again with other bytes, as one with a `HashMap` is. No format changed.

**Second reading.** What was left is easily met, as when a price equals its total. The check now counts each number before and after, and fails if one
has become rarer and its rounding more frequent. `a_number_that_was_rounded_is_noticed_though_another_field_has_kept_it` failed before.
