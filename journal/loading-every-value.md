# Loading every value

**The problem.** A load of an `Opaque` compared where the items of a value are, and not what they are. So an older build read a new variant as `#[serde(other)]`, or rounded an `f64`, and its next update stored that.
[Two fixes were taken out again](bugs/an-opaque-took-a-variant-for-another.md). The first stopped games that retire variants on purpose, and the second lost writes.

**The wrong guess** was that a fix must tell those two games apart by their bytes. Only the game knows which it is, so it now says so with a type.

**The rule.** An `Opaque` loads only if its type writes back every value that it has read. `Lenient` has the same bytes and the old check. The hash of each item's place now covers its value too, so the order
of a hashed collection still doesn't matter. A value whose bytes come back equal is never hashed.

| choice | taken | not taken, and why |
| --- | --- | --- |
| An integer that became a float | It loads if the float holds all of it. | Hashing integers and floats apart would stop every state for which an earlier import stored `5` in an `f64`. |
| An import | Numbers are compared as `f32`, all else exactly, and the value is stored as the type writes it. | Keeping the operator's bytes stores a `0.1` that never loads as an `f32`. Taking whatever the type reads would let a restore turn a dragon into an unknown pet without a word. The price is that a text within an `Opaque` must have the type's own spelling. |
| Two names | Both are aliases of one struct with a constant parameter. | A default for that parameter on `Opaque` itself isn't used in inference, so `Opaque::new` would need annotations. A wrapper would repeat every trait. |

**The cost.** A type that changes a value each time that it reads it can no longer be in an `Opaque`, and `new` says so. States that an earlier version stored with such a difference wait until a release says `Lenient`.
