# The default migration lost an added field that had its added value

**Found by** the tester of states and releases, a model; state-1.

**How it showed.** A release raised `VERSION`, and renamed `#[data(added = 100)] health` without `name` or `retired`. It was admitted, and a hero with 100 woke with 0.
With the type `Health(Option<u32>)` under the old name, it woke with `None`.

**The cause.** An unused field is in no bytes, so only the rules for shapes can miss it. They went through the later struct's fields, and so never saw one that was gone.
They also took any field but a bare `Option` for required, though serde reads a missing option through a newtype.

**The fix.** A later `VERSION` must have or retire each earlier added field, also in a variant, and if the struct has lost its braces. The rules look through names and restrictions,
so they now also see into a `Range`.

**The tests.** `schema/tests/pairs` puts types together while it runs, from 42 real ones, and draws 100,000 pairs. Each that is admitted must keep every value or fail. With the old rules
1,080 pairs failed the default migration. Two million pass now. It found more faults on its way:

- A variant that held a `None` was read as one without contents. That change is now refused.
- A `Some(None)` that becomes an `Opaque<Value>` is read as `null`. That [is still so](an-opaque-took-a-variant-for-another.md), and the test allows it.
- In a first version of the fix, an empty array dropped the fields that its outer struct had retired.

**What it costs.** A cluster can't see whether a game has its own `migrate`. So one that moves an added field must list it as `retired` too. The kit's
`a_higher_version_alone_drops_no_field_of_a_state` had such a game, and now has that line.
