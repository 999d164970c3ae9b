# Values that were acknowledged, and didn't come back

**How it showed.** A state with a `SessionId` or an `IpAddr` in a `#[serde(tag)]` enum was saved and acknowledged. At its next move it halted
for good. So did a chain of 1,100 links. `Some(None)`, and `Some` of the asker of a told message, silently came back as `None`.

**The cause.** Nothing on a node ever read what it had just written. Serde reads those enums through a buffer that always claims to be human
readable, while rmp-serde said that it wasn't, so such types were written as bytes and expected as text. rmp-serde wrote any depth and read
1,024 levels. And MessagePack has one nil.

**The fix.** `crates/wire/src/typed` has its own writer and reader. Both say that they are human readable, both stop at 2,048 levels, and a nil inside
`Some` is an extension, except for clients. `typed::keep` writes a value, reads it back, and compares fingerprints of all that the two tell serde.
States, letters, timers, effects, results, `Then`s and answers to actors go through it, so any other value that wouldn't come back fails its turn.

**What failed on the way.** Comparing the bytes of a second save would miss `Some(None)` and an untagged `Large(3)` that comes back as `Small(3)`, and
would refuse every `HashMap`. Hence the fingerprint, which ignores the order of lists and maps. Refusing `Some(None)` was dropped before it was
written: a player's `null` in an `Option<Value>` would have halted a replayed kind. The drawn values showed that serde can't read a unit struct from
`[]` in an untagged enum, nor a `u128` in a tagged one. Both are refused.
The first version also read back states of over 512 MiB, which are refused anyway, and so two tests of `hazards::large_states` ran out of time.

**Tests.** `crates/wire/tests/values.rs` draws values of some thirty types in each of serde's places, and demands that `keep` refuses exactly those that
don't come back equal by `PartialEq`. `crates/testing/tests/values.rs` sends the known cases through a state, a letter, a timer, an ask and an effect.

**What it costs.** A save now writes, reads, and walks the copy. For a map of small records that took 27 ms in place of 2 ms at 3.5 MB, and 3.7 µs
in place of 0.4 µs at 800 bytes (the best of 40 runs, with the system's allocator). Most of that is the load. Writing alone takes up to twice as long as it did, and a load a tenth longer.
Ids in a game's values are hexadecimal strings, for clients too, so their shape is that of any string. That is a new `LOG_FORMAT`.

**What is left.** A large state of a replayed kind was checked only at its snapshots, which [was mended later](a-replay-was-not-checked.md). Two variants of an untagged enum with the
same fields of the same types tell serde the same, and [in some places](untagged-variants-that-look-alike.md) the first comes back. That has a `known_issue_` test.

**Second reading.** I gave the new reader and rmp-serde 200,000 drawn bodies for each of 29 types. The new one is stricter about a few senseless bodies, such as
a negative `u128` or too many bytes for an array, and no body was read as two different values. Three things were wrong, and each has a test that failed before.
[A chain of large links overflowed the stack](large-links.md). `Host(IpAddr)` behind `Name(String)` in an untagged enum silently came back as `Name`, and so did a
`Uuid` and an address; the fingerprint now has the place in the source that writes each text, so the turn fails. And a game that writes a `HashSet` as one text had its
turns refused, though the value came back equal; on a mismatch, texts and bytes are now compared in any order, as lists are, and so they are in a load's own check.
I tried the place in the source for fields too, to tell `Offered { price }` from `Sold { price }`. It failed: serde's derive gives all fields of a type one place.
