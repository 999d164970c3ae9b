# A closed data model

## The problem

Any serde type could be a state. So each turn wrote the whole state and read it back, and each release ran trials on values to find what it would lose. That took
some 3,600 lines, still missed losses, and made a turn cost by the size of its state. Ten known issues were cases that the checks missed or refused wrongly.

## The options

The figures are a prototype's, in µs of CPU time to change five records. Its machine was busy, so only large ratios count.

| option | 64 KB | 48 MB | verdict |
| --- | ---: | ---: | --- |
| Write and read back, as before | 810 | 618,000 | |
| A marker derive, then write and compare the bytes | 260 | 134,000 | Right, but it still costs by size. |
| Compare with a clone, standard collections | 35 | 66,000 | Kept, for small states. |
| Compare with a clone, copy-on-write trees | 4.7 | 22 | Kept. Sharing affects only speed. |
| Track changes, with an undo log | 1.5 | 12 | It logged nothing after `mem::swap`. |
| SQLite in memory | 7.0 | 26 | 79 KB for each actor, and an actor is no struct any more. |

## Decisions

- **An attribute, not a derive.** It writes the derives of serde, `Clone` and a key's order itself, so a type can have none of its own. It lets only a list of
  attributes through, since `cfg_attr` smuggled `serde(skip)` past the prototype.
- **Serde and MessagePack stay underneath,** so stored states and clients needed no change. The price is that a foreign type gives serde's errors after ours.
- **An unused added field is left out of stored bytes only.** The prototype used `skip_serializing_if`, which would have shown a JavaScript client `undefined` for
  zero. A patch sets such a field when it comes into use, and removes it afterwards, so folding needs no shape.
- **An `Opaque` is read back when it is changed,** not when the turn ends. That would need a mutable walk through shared trees after each turn. It keeps its bytes too,
  since to write the value again could lose more at each move. At first that was all, and an old build's next update dropped a newer build's field. A test
  of rollbacks had guarded against that, so a load now counts the items that the value would be written with.
- **An old build carries the root's unknown fields** as bytes and patches, and folds them only for a snapshot. Deeper ones can't be carried, since old code moves rows.
- **To retire a field of a state needs a new `VERSION`.** The first plan allowed it within one. But a snapshot isn't logged: a new build could write one without the field
  while an old one, as the target of a move, still had it and then changed it. That patch would fit no snapshot.
- **Depth is bounded from the shape.** Only the reader used to measure its stack. Now the levels times the size of the largest recursive type may be 2 MiB.
- **Traced shapes count only until a part has an exact one,** and a ported type need fit only one of them. Aliases are gone, so no type could fit both sides of a rename.

## What standard collections cost

These are µs for a patch and the shadow's advance, the best of nine rounds of an optimized build on a busy machine. One record changes.

| state | `BTreeMap` | `HashMap` | `Map` |
| --- | ---: | ---: | ---: |
| 16 records, 0.8 KB | 1.0 | 1.1 | 2.4 |
| 1,000 records, 54 KB | 45 | 61 | 2.5 to 3.9 |

A standard collection is walked twice, since the shadow may advance only after the turn is accepted. A `Vec<u8>` of 64 KB took 110 to 150 µs, element by element.
Comparing blocks of small values without branches, and copying them whole, made that 5 µs. Writing the markers of short names directly brought a snapshot from
about 1.35 times `rmp-serde`'s time to about 1.15.

## What the tests found or guard

`Some(None)` became `None` in the prototype's patches; the patch writer now counts the options around a value, as the codec does. `Option<Opaque<Option<T>>>` has the
same trap in raw bytes. `PathBuf`, `OffsetDateTime` and `SocketAddr` are no keys, since their `==` and their bytes disagree. `RangeInclusive` and a `DateTime` with an
offset are no data, since their bytes leave something out.
