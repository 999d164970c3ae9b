# A variant called `EOF` spoiled the C++ header

**Found by** a tester, a model; libraries-12.

**How it showed.** The generated header didn't compile.

**Cause.** Only words in lower case were escaped. The names of types and variants can meet any macro in capitals.

**Fix.** The header sets aside each macro that has the name of such a type or variant, and restores it at its end. The name also gets an alias with an underscore, by which a game can write it.

**Not chosen.** No list of macros is complete on every platform, and renaming all names in capitals would break games that compile today.

**Test.** `cpp_mirrors_and_sends_every_shape_and_refuses_a_wrong_call`, with `EOF`, `NULL` and `EINVAL`.

**Cost.** None.
