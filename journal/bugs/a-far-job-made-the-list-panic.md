# One far job made `decant job list` panic

**Found by** the tester who used the product in the field, a model; field-11.

**How it showed.** A job was due after the year 9999.

**Cause.** Of two functions that printed a time, only one had a bound.

**Fix.** There is one now.

**Test.** `any_time_can_be_printed`.
