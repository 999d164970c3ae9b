# An old build read `None` as a value

**Found by** the tester of states and releases, a model; state-2.

**How it showed.** A release wrapped a reply in an `Option`. In the roll a new chest answered `None`, and an old hero got `Paid`, or a `Loot` with its added values.
In a state, `pass: None` was `Some(Pass)` after a rollback and the release's return.

**The cause.** A client may send `null` for a struct without fields. Two places allowed that without asking whose bytes they read: the retry in `typed::decode_whole`, and the reader's unit struct.

**The fix.** The reader is given one `Source`, which alone decides what it forgives. Saved bytes and all that a Rust client gets are read without a client's spellings.
TypeScript and C# took any value for a struct without braces, and now take only an empty list or a map.

A nil could also be an earlier release's `()`, which the rules let become a struct. No reader can tell that from a later release's `None`, so one of the two changes had to go.
The documents promise only the option, so `()` to a struct is refused. A cluster that has admitted it goes on, since a new shape needn't read one that the latest doesn't.

**What stays.** Stored jobs and imported timers have their operators' spellings, so a handler still takes a nil for whatever has no contents. So does the default migration, for a `()` that has become a unit struct.
In both, the rules refuse the changes by which that nil could be a `None`. Being strict there too [broke stored data](strict-reading-broke-stored-data.md). A cluster that has admitted such a change already keeps the bug there.

**The tests.** `schema/tests/pairs` failed for 353 pairs as answers and 135 as states, with this bug among them.

**What it costs.** An answer or a `Then` that was saved as `()` is parked by a build that has a struct there.
