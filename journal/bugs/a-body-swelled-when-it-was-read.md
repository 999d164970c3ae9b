# Four messages of one player took 2 GB

**Found by** the tester of access and limits, a model; access-3.

**How it showed.** A body of 1 MB, with nested maps of one entry, took 650 MB as an `Opaque<Value>`. A `Vec<BTreeMap<String, String>>` took 230 MB.

**The cause.** Only a body's bytes and levels were limited, and two bytes make a tree's node of 630. An `Opaque` then held two copies.

**The fix.** Serde tells the reader the type of each value, so it adds up their sizes before they are allocated. A tree counts as at least 11 entries, and a value that is larger than its place is behind a pointer.
A client's body may take 64 times its size and 4 MiB more, or fails as `too_large`. An `Opaque` drops its first copy before it reads the second.

A fixed limit would be easier to state. But a body of 50 KB could reach it, and a player may have eighty of those under way.

**The tests.** `data/tests/memory.rs` counts the real allocations for some twenty types.

**What it costs.** An honest body with over 5,000 very small objects in an `Opaque<Value>`, such as `{"x": 1, "y": 2}`, is refused. As a `#[data]` type it fits.
What a type allocates in serde code of its own isn't seen.
