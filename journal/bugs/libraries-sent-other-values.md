# The TypeScript and C# libraries sent other values than they were given

**How it showed.** A tester of the clients saved an inventory as a `Map`, on real nodes. It was acknowledged, and the actor had `{}`. A `Float32Array` arrived as a list of its bytes. And of an answer
with four Steam ids as keys, one entry arrived, under an id that nobody had.

**The cause.** `@msgpack/msgpack` writes any unknown object by its own fields, of which a `Map` has none, and any typed array as bytes. Our reader rounded an integer before it made a key of it.
C# had the first mistake too: it left out a property such as `int Level { get; }` or one whose private setter is in a base class, and wrote a `KeyValuePair` or a `Tuple` as `{}`. And an `sbyte[]` with -1 arrived with 255.

**The fix.** TypeScript now writes bodies itself, and so has no dependency left. Each collection is written with its contents, and an object of another built-in class is refused. No integer in a key is rounded.
C# writes and reads automatic properties, and refuses an object whose fields are all private.

**What stays.** JavaScript rounds an integer over 2^53 that is no key, as the protocol says. A `bigint` for those alone would let one player's large number make another's arithmetic throw.

**The tests.** `body.test.ts`, which also compares the writer with the package byte for byte, and `NoObjectArrivesEmptyForWantOfSetters`.

**What it costs.** A hundred lines. A `Date` in a body now throws, where it used to fail at the actor.

**What a second tester found.** The new writer took any object with an iterator for a list, so a vector of three.js reached its struct by position, with its fields swapped. Now `toJSON` comes first, then
an object's own fields, and only then its iterator. An object that has only getters is refused. In C#, a `Stack<T>` came back upside down, and a property was left out whose override had one accessor. Each has its test.

**What a third found.** C# too sent a class with fields and an enumerator as a list. Either form can lose something there, as for a `List<T>` with a name, so it is refused.
