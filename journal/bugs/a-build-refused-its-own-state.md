# A state was acknowledged, and then the same build couldn't load it

**How it showed.** A tester of the core wrote a state with a tagged enum, and with a `HashMap` that is written but rebuilt on a load, as `skip_deserializing` or `from` does it. Every turn was
acknowledged. At their next move, sleep or panic, 30 of 30 actors halted with "this build doesn't know its field". Letters of such a type were parked. The bytes were intact.

**The cause.** The save and the load had two ideas of the same value. The save's read-back lets any list, map or text come back in another order. The load refused that in a field which isn't read.
Elsewhere it paired the elements, which has a budget. A set of 4,000 elements that have the same numbers in other groups hadn't loaded after a minute.

**The fix.** A load first asks what the save has asked: whether the two values differ only in their order (`crates/schema/src/order.rs`). That takes one hash of each, and has no budget.
Tuples, fields' names and variants keep their order, as they do for the save. Only a value that differs in more is compared part by part.

A letter, or the state of an older version, may be of a build that reads more. There a field that isn't read may differ only in the order of its maps and hashed sets, which the writer now labels,
or in an order that changes from one read to the next. So a build that doesn't read a shuffled deck still refuses it.

**What a tester of the fix found.** At first a letter was treated as a state of the build's own. So one from a later build ran with the default in place of its shuffled list, where it had been parked.
That still happened if the same unread field also had a `HashSet`, since its bytes then differ from read to read. Now reads are compared without the order of hashed sets and maps. The test of that,
`a_hashed_set_does_not_excuse_a_shuffled_list_in_the_same_unread_field`, showed a second cause: the elements of a tuple had one place, so a set freed the list beside it.

**What was dropped.** Running the load's check in each save would fail the turns of sound games, and a small map would pass it by chance.

**The tests** are in `crates/schema/tests/own_values.rs`.

**What it costs.** A `Vec` that isn't read, and whose default has the same elements in another order, now comes back as that default from a state with an opaque part. It always did from
other states, and the guarantees say that this order isn't compared. No format changed.

**What was left.** That cost, and two like it for letters, [were mended later](an-unread-list-lost-its-order.md). A letter with thousands of lists that are made of sets can still spend the budget for pairing,
and has a `known_issue_` test there.
