# The default migration turned a negative `i128` into a huge `u128`

**Found by** the tester of states and releases, a model; state-5.

**How it showed.** Under a new `VERSION`, -5 became 2^128 - 5. With 64 bits the actor waits.

**The cause.** Both are stored as 16 bare bytes. The generated pairs showed that those also pass for a `String`, a `Vec<u8>` and `Bytes`, and that `Bytes` pass for either integer.

**The fix.** The rules across versions refuse those pairs, also where a struct, a map or an enum has become another of the three. A sign in the bytes would be a new format for every client, and wouldn't help what is stored.

**The tests.** `schema/tests/pairs`, and `the_bytes_of_a_wide_integer_are_not_given_another_meaning`.

**What it costs.** A game whose own `migrate` makes such a change must give the field a new name.
