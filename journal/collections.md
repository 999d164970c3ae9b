# Copy-on-write collections, and the fold

**The problem.** A turn's patch comes from [comparing the state with a clone](closed-data.md). With a `BTreeMap` that reads every row: changing five records
took 3 ms at 4 MB, and 280 ms at 256 MB.

**The choice.** `Map`, `Set`, `List` and `Blob` share one B+ tree of `Arc`s, with 16 children to a node and no `unsafe`. Nothing tracks changes.

- Each node counts its rows, and every write goes by position. So there is one insertion and one removal for all four types, a miss copies nothing, and ranks,
  `skip` and insertion in the middle of a list take logarithmic time.
- A diff matches the nodes of each level by address, and opens only the gaps between shared ones. That needs no keys, so lists use it too.
- A node merges when it is under a quarter full. At a half, a row that comes and goes could split and merge a node in each turn.
- The fold reads a snapshot once. At each container that patches reach into, it sorts their steps out by key or element, and copies the rest.

**Not chosen.** A prototype kept a list as a map from numbers, so an insertion in the middle was linear, and it had no ranks, ranges or merges. It changed five records
of 48 MB in 22 µs, with jemalloc. Its fold indexed every row, and took 650 ms for 48 MB and 10,000 patches. `imbl` compares by `PartialEq`, which is wrong for floats.

## Figures

`cargo bench -p decant-data`, with the system's allocator. A record has 50 bytes and a string. A turn's time includes its patch and advancing the clone. Each figure is the
median of three rounds of one run, on 32 cores under a load of about 50, so trust only large ratios.

| µs | 1 KB | 64 KB | 4 MB | 48 MB | 256 MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| change 5 records, `BTreeMap` | 1.3 | 40 | 3,400 | 51,000 | 280,000 |
| change 5 records, `Map` | 2.1 | 9.3 | 22 | 31 | 32 |
| a target follows that | 1.7 | 7.8 | 18 | 24 | 29 |
| top ten and one rank, `Set` | 0.14 | 0.21 | 0.33 | 0.81 | 1.3 |
| push and pop, `List` | 1.9 | 4.4 | 7.4 | 8.4 | 7.9 |
| move one element anywhere, `List` | 2.3 | 4.5 | 8.9 | 14 | 24 |
| write 256 bytes, `Blob` | 0.51 | 1.7 | 2.8 | 4.9 | 7.0 |
| look up a key, `BTreeMap` | 0.04 | 0.08 | 0.20 | 0.49 | 0.81 |
| look up a key, `Map` | 0.04 | 0.10 | 0.22 | 0.75 | 1.2 |
| read all, `BTreeMap` | 0.03 | 2.4 | 270 | 8,100 | 49,000 |
| read all, `Map` | 0.04 | 2.5 | 340 | 10,000 | 69,000 |
| change all, `Map` | 2.6 | 160 | 16,000 | 240,000 | 1,100,000 |
| write a snapshot | 1.8 | 87 | 6,300 | 110,000 | 570,000 |
| load and drop | 6.3 | 440 | 28,000 | 360,000 | 1,600,000 |
| fold no patch | 0.65 | 44 | 2,900 | 71,000 | 400,000 |
| fold 10,000 patches | 13,000 | 24,000 | 100,000 | 250,000 | 970,000 |

Three first guesses were wrong. They were changed together, but each shows in a row of its own. There was one run before and one after.

| change | row | at 4 MB | at 256 MB |
| --- | --- | --- | --- |
| Scan a node, since a binary search waits for one cache miss after another | look up a key | 0.39 → 0.22 µs | 1.9 → 1.2 µs |
| Keep a leaf's next siblings, and don't find each from the root | read all | 610 → 340 µs | 119 → 69 ms |
| Pass over numbers and short texts by their marker | fold no patch | 6.3 → 2.9 ms | 570 → 400 ms |

## A turn that changes many rows

Each turn of the `finals` in `busy-rooms.toml` changes 328 neighbouring records of 4 MB, and its patch has 11 KB. With jemalloc it takes 63 µs: 30 to copy and change
the leaves, 24 for the patch, and 9 to drop the old leaves. A target took longer to apply the patch than that, so it gained on such a room only slowly.
These are medians of 30 rounds of 500 turns, under a load of about 70.

| change | applying one patch, µs |
| --- | ---: |
| Two descents from the root for each key | 135 |
| One search for all keys of a leaf | 95 |
| Inlining the patch reader into the game's crate | 62 |

Writing integers by hand, and inlining the patch writer, gained nothing. A buffer that has room for the patch gained 2 µs, and wasn't kept.

## What remains

- A `String` is logged whole when it changes. A long text that grows belongs in a `List` or a `Blob`.
- A collection that is moved to another field is logged whole, and so is a list that is sorted.
- Between two shared nodes of a list, the diff finds one shift, insertion or removal. With more, it logs the rows between them too.
- Writing or loading a `Blob` copies it once more, since serde takes bytes in one piece.

## Tests

`crates/data/tests/turns` plays random turns on a state with every sort of data, in three releases that differ in their collections, and damages patches and
snapshots. Neither part has found a bug: 1,000 further seeds of the first (600,000 turns) and 100,000 of the second (4 million patches) passed.
