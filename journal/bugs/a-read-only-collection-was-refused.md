# C# refused a collection of the game's own for its `IsReadOnly`

**How it showed.** A tester of [the refusal of collections with members](libraries-sent-other-values.md) encoded 44 types. One implemented `ICollection<T>` with an automatic `IsReadOnly`, and got an `ArgumentException`. It had gone as a list before.

**The cause.** Only `Count`, `Capacity` and what the framework's own classes declare counted as part of any collection.

**The fix.** So does each property that an interface of `System.Collections` demands of the type, such as `IsFixedSize` or `SyncRoot`. The same name without that interface may be the game's data, and is still refused.

**The test.** `APropertyThatACollectionsInterfaceDemandsIsNoMemberOfItsOwn`, in `clients/csharp/tests/BodyTests.cs`, fails without the fix.
