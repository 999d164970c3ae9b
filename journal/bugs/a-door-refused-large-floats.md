# A door refused most floats from 2^55 to 2^64 that JavaScript writes

**Found by** the tester of the libraries, a model; libraries-4.

**How it showed.** 43 of 50 numbers like `108160000000000020` got "a number doesn't fit its float".

**The cause.** JavaScript writes the shortest digits that round to a float, and then zeros. The door made an integer of those, which no float equals.

**The fix.** A client's integer counts as a float if it is just that spelling of one. Rounding every integer was simpler, but would also round a 64-bit id that is sent to the wrong field.

**The test.** `a_large_float_may_come_as_its_shortest_digits_and_an_answer_is_never_rounded`.

**What it costs.** Nothing.
