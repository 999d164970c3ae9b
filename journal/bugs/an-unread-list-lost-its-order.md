# A list that wasn't read came back in its default's order

**How it showed.** The author of [an earlier fix](a-build-refused-its-own-state.md) and its tester found it. A state had a shuffled deck with `skip_deserializing`, whose default has the same cards in order. Its turns were acknowledged,
and after a load the deck was in order again. A letter with such a deck was parked by the build that had sent it. And it ran with the default if the same field also had a list that is made of a hashed set.

**The cause.** The read-back compares no order, since a list may be made of a hashed set. The check of a letter asked whether an unread field varies from read to read, and not which of its lists does.

**The fix** is in `crates/wire/src/typed/orders.rs`. If a value's orders have changed, and some of it may be unread, each place with a changed list is asked two things. Is it read? A trial puts an unreadable item there, which
also sees into tagged, untagged and flattened types. And does its order change from one read to the next? If neither, the turn fails. The checker of replayed states does the same for its excerpt, and the check of a letter asks the second
question for each place.

**What was dropped.** Refusing every list that comes back in one other order would fail the turns of a game that writes a set with a fixed hasher as a list. Refusing every unread list in another order would fail those
of one that rebuilds an index from a hashed set, and only now and then if that is small.

**The tests** are in `crates/wire/tests/orders.rs`, and three in `crates/schema/tests/own_values.rs` that were expected to fail.

**What it costs.** This is on the message path. A value with an unread field, or with a tagged, untagged or flattened part, is hashed twice more when it is written. A tiny one then took 2 µs for 1, and 200 tagged items 206 for 166, on a busy machine.
If it also has a hashed collection that is written as a plain list, it is read at least once more, and took three times as long. A turn that is refused reads it up to 64 times. An index that is written, and rebuilt on a load in another order than it had, now fails its turn.
A value of over a megabyte is read fewer times, at least 8, so its turn can fail by chance if an unread list is made of a hashed set of two or three elements. No format changed.

**What a tester of the fix found.** The checker listed the orders of any excerpt with a tagged enum and a hashed map, so the first check of a large state took four to seven times as long. It now compares the sum of the orders
first, as a save does. And an unread list was blamed, now and then, for the order of a namesake that is made of a set. Before a turn fails, the value's own order at that place is now looked at
(`an_unread_list_is_not_blamed_for_a_namesake_whose_order_is_by_chance`). A state of 2 MB with a tagged enum and a set that is written as a list takes 0.17 s to save, where it takes 0.04 s without the enum.

**What is left.** A default that is shuffled anew at each read can't be told from a list that is made of a hashed set, and nothing says which maps keep an order. And the orders are first compared as one sum, so two lists
of the same elements can swap theirs (`known_issue_two_unread_lists_may_not_have_each_others_default_order`). To tell their places apart, the writer would have to do more for each field of every replayed state.
