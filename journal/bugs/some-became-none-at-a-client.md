# `Some(())` and `Some(None)` became `None` between a Rust client and an actor

*Partly superseded: every client now [tells the two apart](../exact-values.md).*

**How it showed.** A handler took a sword away and answered `Some(())`, and its Rust client read `None`. A patch with `Some(None)` was acknowledged, and cleared nothing.
A tester of the clients found both on real nodes.

**The cause.** MessagePack has one nil. States and letters [had an extension](values-that-do-not-come-back.md) for a nil inside `Some`, but clients' bodies were kept plain, for other libraries' sake.

**The fix.** All bodies have the extension, so there is only one way to write a value. TypeScript and C# read it as null, and the JSON door did so already.

**The tests.** `a_nil_inside_some_travels_to_and_from_a_client` in the wire crate, and one in each library. `clients_get_plain_message_pack` pinned the old form of `Some(None)`, and now pins the values that are still plain.

**What it costs.** A binary client with a MessagePack library of its own must know the extension, if its game sends such values. In JSON, TypeScript and C# the two still look alike, as they do with `serde_json`.
