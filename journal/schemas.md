# Schemas

*Tracing and the checks of values have given way to [a closed data model](closed-data.md). The history of shapes stays.*

**Decision:** a node traces the shapes of its game from their `Deserialize`, with a tracer of our own, and joins only if they fit every
shape that the cluster has admitted. What a shape can't show is caught when a value is read.

## The problem

Nodes compared only `Actor::VERSION`, which a person had to remember to raise. A state gained a field with a default and kept its version.
Old nodes skipped the field, and 22 of 1,000 actors lost acknowledged values in a plain roll. A timer's message gained a field, and none of
200 auctions closed. Status showed no problem in either case. `testing/e2e/tests/cluster/schemas.rs` repeats both.

## Knowing a shape

| option | why not |
| --- | --- |
| `schemars` 1.2 | Every type inside a state needs another derive, and a type from a crate that lacks it doesn't compile. |
| `serde-reflection` 0.6 | Of seven small types it traced two. It failed on a nested enum that wasn't listed apart, on `flatten`, on a `serde_json::Value`, on a string that is checked as an address is, and on a generic type that is used twice. It also gives a field with a default the same shape as one without, and that is what decides whether an old message can be read. |
| **A tracer that probes one path at a time** | Chosen. It builds no whole value, so a part that can't be traced hides nothing beside it. It is 700 lines, in `crates/schema/src/trace`. |

A type that looks at its values to decide how to read them is *opaque*. Refusing such types would refuse ordinary games. So a value that was read is
written again, and [what is then missing or changed](bugs/the-check-for-losses-guessed.md) was lost. Such a state doesn't load, and such a letter or timer is [parked](../docs/runbook/parked-inputs.md).

## Whom a build is checked against

Only the last of these was built.

| option | why not |
| --- | --- |
| The live nodes | After a stop of all nodes there are none, and a sleeper or a timer can be older than any of them. |
| The last build | A timer of the build before it may still wait. And going back would be a change like any other, and could be refused. |
| **Every shape that was ever admitted** | Chosen. The list is in the directory and in each backup. A shape that is on it is never refused, so an earlier build passes. |

A build appends to the list on condition that it is as long as when it was checked. So of two builds that start at once, the second is
checked against the first. A state must keep its shape exactly, because old nodes save it again. A message need only stay readable.
