# The check for lost fields guessed which element had become which

**How it showed.** A tester of the earlier fixes found both halves. A release took `level` from a tagged enum's sword and gave it to the shield. With two shields in a `HashMap`,
65 of 100 actors lost the sword's level without a word. And sound releases over a `HashMap<u8, Vec<Item>>` halted actors at random: 8 of 300 for a new field with a default, and
125 for one renamed variant. A field with an alias inside a tagged enum was always refused, with the advice to give it an alias. Letters and timers had the same check.

**The cause.** The check had only the old bytes and the new ones. Those don't say which element became which, so it went by positions and by how often each name and value occurred.
[Three fixes](a-lost-field-hid-behind-a-gained-one.md) each added a count. None could be enough, since a sound release and a lossy one can leave the very same bytes.

**The fix.** The type knows, so it is asked (`crates/schema/src/pairing.rs`). The two values are walked side by side, and a part that has come back with all its names and values is done. Otherwise:

- Fields and entries are paired by their keys.
- An element, or an entry whose key has changed, gets a *trial*. The type reads the value with that element alone in its collection, and with the other collections emptied. One element has
  no order, so what is written there is what became of it. A trial counts only if that has the names and lengths of an element of the real result.
- A field that is missing inside an opaque type is put beside the new ones. Serde skips a field that it doesn't know, and refuses one that it gets twice. So it has an alias
  exactly if it can't stand beside them all, and can stand in the place of one.
- Each pair is then compared by itself, and so are the lengths of its collections. Nothing is added up, so no gain hides a loss.

The counts of facts, displaced fields, doubtful owners and lengths by place are gone. Rounded numbers are still found by counting.

**What was dropped.** Naming a map's entries by their keys mends only maps. Trying each field with a value of the wrong type needs a read of the whole value for each field.

**The tests.** `crates/schema/tests/generated.rs` sends generated values through six releases, three sorts of enum and ten collections, and demands a refusal exactly where something
is lost. All six of those tests failed before. `a_timer_waits_if_a_field_has_changed_its_variant_and_runs_if_it_has_an_alias` shows it for a message.

**What it costs.** Nothing for a value that is written again as it was, or only in another order. For 100,000 tagged elements (2.3 MB) that a release has changed, the check takes 0.3 to 0.9 s,
where it took 1.3 to 1.6 s. It holds both values as trees, at some 70 bytes for each name and value. A game's `Deserialize` runs on values that never existed, and a panic there is caught.

**What is refused though it may be sound.** Trials may read 32 MB and 32 times the value's size, and a set's type may decline to read one element. Both end in a refusal that says so. So does
a field inside an opaque type that a release no longer writes if it has its default. A list of a known shape whose elements can't be tried is paired by position, which is wrong only if its type sorts it anew.

**Superseded.** [The check now passes only what it has shown to be kept](the-check-for-losses-guessed.md), and tries names instead of elements.
